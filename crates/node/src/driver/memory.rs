//! When the node gives its pool of buffers back to the system.

use std::time::{Duration, Instant};

/// While no session is open, what readers of results have used is given back this often.
const IDLE: Duration = Duration::from_secs(60);

/// An open session keeps the pool, however long it waits: after its cut-off, fresh pages would
/// delay the result.
pub(super) struct Thrift {
    open_sessions: usize,
    released: Instant,
}

impl Thrift {
    pub fn new() -> Self {
        Self { open_sessions: 0, released: Instant::now() }
    }

    /// Call this after each turn.
    pub fn follow(&mut self, open_sessions: usize) {
        let has_ended = open_sessions < self.open_sessions;
        let is_idle = open_sessions == 0 && self.released.elapsed() >= IDLE;
        self.open_sessions = open_sessions;
        if has_ended || is_idle {
            tidewater_memory::release();
            self.released = Instant::now();
        }
    }
}
