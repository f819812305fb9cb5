//! What tunnels have brought, until the network's thread takes it.

use super::outlet::Wake;
use crate::udp::Route;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a delivery takes of its tunnel's room beside its bytes, so that empty ones are bounded too.
const OVERHEAD: usize = 128;
const AT_ONCE: usize = 256;

/// Datagrams that came by one route. All but the last are `segment` bytes long.
pub(crate) struct Delivery {
    pub route: Route,
    /// When they count as having arrived.
    pub at: Instant,
    pub segment: usize,
    /// A copy, since a slice would keep its whole message in memory and take room only for itself.
    pub bytes: Box<[u8]>,
}

pub(super) struct Inbox {
    waiting: Mutex<VecDeque<(Delivery, OwnedSemaphorePermit)>>,
    pub wake: Wake,
}

impl Inbox {
    pub fn new(wake: Wake) -> Self {
        Self { waiting: Mutex::default(), wake }
    }

    /// Waits while the tunnel's earlier deliveries fill its `room`. The tunnel is not read meanwhile, so
    /// TCP slows the sender.
    pub async fn deliver(&self, room: &Arc<Semaphore>, delivery: Delivery) {
        let permit =
            room.clone().acquire_many_owned((delivery.bytes.len() + OVERHEAD) as u32).await;
        let mut waiting = self.waiting.lock();
        waiting.push_back((delivery, permit.expect("the room is never closed")));
        if waiting.len() == 1 {
            drop(waiting);
            (self.wake)();
        }
    }

    /// The oldest deliveries, up to about what one read of a socket gives.
    pub fn take(&self) -> Vec<Delivery> {
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(AT_ONCE);
        waiting.drain(..count).map(|(delivery, _)| delivery).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.lock().is_empty()
    }
}
