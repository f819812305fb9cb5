//! What the engine is told about the space on its disk.

use crate::{hub::Hub, resources};
use std::time::{Duration, Instant};
use tidewater_base::Roster;
use tidewater_protocol::Vacancy;

/// A reading of the file system stands for this long, or for a hundred times as long as it took.
const READ_EVERY: Duration = Duration::from_millis(20);
/// The floor is one part in so many of the disk that sessions have, up to a limit.
const FLOOR_ONE_IN: u64 = 32;
const MAX_FLOOR: u64 = 64 << 20;

/// The bytes that the engine has given its disk.
#[derive(Clone, Copy)]
pub(super) struct Writes {
    /// Since it started.
    pub total: u64,
    /// The part of those that the file system may not have yet.
    pub pending: u64,
}

#[derive(Default)]
pub(super) struct SpaceReadings {
    vacancy: Vacancy,
    /// The bytes that the file system had been given by the last reading.
    written: u64,
    next: Option<Instant>,
}

impl SpaceReadings {
    /// Writes count at once, and erasures from the next reading on. So it never says more than there is, unless
    /// another program takes that.
    pub fn read(&mut self, hub: &Hub, roster: &Roster, writes: Writes) -> Vacancy {
        let now = Instant::now();
        if self.next.is_none_or(|next| now >= next) {
            let free = resources::free_at(&hub.folder.data_path()).unwrap_or(u64::MAX);
            let used = resources::used(&hub.folder, roster);
            let floor = (free.saturating_add(used) / FLOOR_ONE_IN).min(MAX_FLOOR);
            let allowed = resources::allowed(&hub.config).unwrap_or(u64::MAX);
            self.vacancy =
                Vacancy { free: free.saturating_sub(floor), offered: allowed.saturating_sub(used) };
            self.written = writes.total.saturating_sub(writes.pending);
            self.next = Some(now + READ_EVERY.max(100 * now.elapsed()).min(Duration::from_secs(1)));
        }
        self.vacancy.without(writes.total - self.written)
    }
}
