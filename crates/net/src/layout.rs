//! Which of a connection's streams carry which lane.

use crate::{Lane, MAX_MESSAGE};
use std::ops::Range;

/// Two whole messages. quinn closes a connection when one stream has over 1,024 holes, which this
/// few packets cannot have. A lane gets its window from several streams instead.
pub(crate) const STREAM_WINDOW: usize = 2 * MAX_MESSAGE + 1024;

/// The number of wide lanes that may have their windows full, and leave room for the log. Lanes
/// send in turn, so more fill up only while the receiver handles nothing, and it needs no message
/// to go on.
const FULL_LANES: usize = 2;

/// The most memory that one peer in a roster of `n` can fill with what it sends.
pub fn most_held_for_a_peer(n: usize) -> u64 {
    let layout = StreamLayout::new(n);
    // Unread bytes keep their packets' buffers. quinn copies them out once the waste is 1.5 times their length.
    let unread = u64::from(layout.window()) * 5 / 2;
    let unhandled: usize = Lane::ALL.into_iter().map(|lane| layout.allowance(lane)).sum();
    unread + unhandled as u64
}

/// Which streams carry what. Both ends derive it from the size of the roster.
#[derive(Clone, Copy)]
pub(crate) struct StreamLayout {
    /// Streams for each of the wide lanes, which are all but the log's.
    width: usize,
}

impl StreamLayout {
    /// The stream that carries the greeting.
    pub const GREETING: usize = 0;
    /// The log's two streams follow it, and then those of each wide lane in turn.
    const FIRST_WIDE: usize = 3;

    /// With few peers each link must carry more of the budget, and memory allows it.
    pub fn new(n: usize) -> Self {
        Self { width: (256 / n).clamp(4, 48) }
    }

    pub fn streams(self, lane: Lane) -> Range<usize> {
        match (lane as usize).checked_sub(1) {
            None => Self::GREETING + 1..Self::FIRST_WIDE,
            Some(wide_before) => {
                let first = Self::FIRST_WIDE + wide_before * self.width;
                first..first + self.width
            }
        }
    }

    pub fn total(self) -> usize {
        Self::FIRST_WIDE + (Lane::ALL.len() - 1) * self.width
    }

    /// What a link may have sent and not had acknowledged. It never holds a lane back.
    pub fn send_window(self) -> u32 {
        (2 * self.total() * STREAM_WINDOW) as u32
    }

    /// What a peer may have in flight or unread in all lanes together. A liar can keep that much in
    /// this node's memory, so it is less than the sum of the streams' windows.
    pub fn window(self) -> u32 {
        ((Self::FIRST_WIDE + FULL_LANES * self.width) * STREAM_WINDOW) as u32
    }

    /// The unhandled bytes from one peer at which its lane pauses.
    pub fn allowance(self, lane: Lane) -> usize {
        self.streams(lane).len() * MAX_MESSAGE
    }
}
