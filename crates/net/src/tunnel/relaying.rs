//! Shares a door's rate for relaying evenly among the members that send.
//!
//! Liars can open many tunnels to each other, and send the longest messages. So turns go to members and
//! not to tunnels, and a long message takes several. Nothing is charged before its turn has come, so a
//! tunnel that is ended while it waits leaves no debt.

use super::wire::Key;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::Mutex as Queue,
    time::{Instant, sleep_until},
};

/// The most bytes that one turn pays for.
const TURN: usize = 16 << 10;
/// Timers are coarse, so a turn may run this far ahead of the rate.
const LEAD: Duration = Duration::from_millis(5);

pub(super) struct Relaying {
    /// A member's messages wait here, so that only one of them at a time competes with the others'.
    senders: Mutex<BTreeMap<Key, Arc<Queue<()>>>>,
    /// When all that was relayed is paid for.
    free_at: Queue<Instant>,
}

impl Relaying {
    pub fn new() -> Self {
        Self { senders: Mutex::default(), free_at: Instant::now().into() }
    }

    /// Forgets all senders but these.
    pub fn retain(&self, stays: impl Fn(&Key) -> bool) {
        self.senders.lock().retain(|sender, _| stays(sender));
    }

    /// Returns once this member's message may go, at `rate` bytes a second for all members together.
    pub async fn pay(&self, sender: Key, bytes: usize, rate: u64) {
        let own = self.senders.lock().entry(sender).or_default().clone();
        let _first_of_its_own = own.lock().await;
        for paid in (0..bytes).step_by(TURN) {
            let mut free_at = self.free_at.lock().await;
            if *free_at > Instant::now() + LEAD {
                sleep_until(*free_at - LEAD).await;
            }
            let cost = TURN.min(bytes - paid) as f64 / rate.max(1) as f64;
            *free_at = Instant::now().max(*free_at) + Duration::from_secs_f64(cost);
        }
    }
}
