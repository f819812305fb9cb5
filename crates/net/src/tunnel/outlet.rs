//! What waits to be written to one tunnel.

use super::wire::{MAX_MESSAGE, TAG_LEN};
use futures_util::{Sink, SinkExt};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};
use tokio::sync::Notify;
use tokio_tungstenite::tungstenite::Message;

/// Short pieces share a message up to this length. A receiver can use nothing of a message until it has all.
const SHARED_MESSAGE: usize = 16 << 10;

/// Wakes the network's thread.
pub(super) type Wake = Arc<dyn Fn() + Send + Sync>;

pub(super) struct Outlet {
    messages: Mutex<VecDeque<Vec<u8>>>,
    /// The bytes of the waiting messages, and those of the message that is being written.
    queued: AtomicUsize,
    filled: Notify,
    /// The scheduler gives no turns while this much is queued, and is woken once less is.
    enough: usize,
    wake: Wake,
}

impl Outlet {
    pub fn new(enough: usize, wake: Wake) -> Self {
        let (messages, queued, filled) = Default::default();
        Self { messages, queued, filled, enough, wake }
    }

    pub fn queued(&self) -> usize {
        self.queued.load(Ordering::Relaxed)
    }

    pub fn is_full(&self) -> bool {
        self.queued() >= self.enough
    }

    /// Queues the piece of about `len` bytes that `write` appends, unless more than `most` would then wait.
    pub fn push(&self, len: usize, most: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if len + TAG_LEN > MAX_MESSAGE || self.queued() + len > most {
            return;
        }
        let mut messages = self.messages.lock();
        if messages.back().is_none_or(|last| last.len() + len > SHARED_MESSAGE) {
            messages.push_back(Vec::with_capacity(len + TAG_LEN));
        }
        let last = messages.back_mut().expect("there is one now");
        let before = last.len();
        write(last);
        self.queued.fetch_add(last.len() - before, Ordering::Relaxed);
        drop(messages);
        self.filled.notify_one();
    }

    /// Drops all that waits.
    pub fn clear(&self) {
        let mut messages = self.messages.lock();
        messages.clear();
        self.queued.store(0, Ordering::Relaxed);
        (self.wake)();
    }

    /// Writes to the tunnel until that fails.
    pub async fn drain(&self, tunnel: impl Sink<Message> + Unpin) {
        self.drain_with(tunnel, |message| message).await;
    }

    /// The same, where `finish` may add a tag to each message.
    pub async fn drain_with(
        &self,
        mut tunnel: impl Sink<Message> + Unpin,
        mut finish: impl FnMut(Vec<u8>) -> Vec<u8>,
    ) {
        loop {
            let next = self.messages.lock().pop_front();
            let Some(message) = next else {
                self.filled.notified().await;
                continue;
            };
            let len = message.len();
            if tunnel.send(Message::binary(finish(message))).await.is_err() {
                return;
            }
            let before = self.queued.fetch_sub(len, Ordering::Relaxed);
            if (before - len..before).contains(&(self.enough - 1)) {
                (self.wake)();
            }
        }
    }
}
