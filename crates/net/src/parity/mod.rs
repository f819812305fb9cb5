//! Frames beneath QUIC: they cut its packets to the path's size, and repair losses.
//!
//! QUIC's packets are packed into shards, one to a frame. A run of such sources forms a block, which
//! is followed by Reed-Solomon parity. A lone source is simply repeated. The receiver rebuilds the
//! lost shards, and hands QUIC its packets in order. What parity cannot repair QUIC sends again, so
//! there is no second fallback.
//!
//! Frames are not authenticated, but the packets in them are. Forging a frame takes the link's tag,
//! which only someone who sees the link's traffic knows, and can at worst lose packets.
//!
//! A frame has 13 bytes of header. On a link of 8 Mbit/s or more, QUIC's packets are 16 KiB long
//! and span several frames, which saves CPU. They shrink to one frame while the link has lost data
//! to resend.
//!
//! Frames are sent in blocks of up to 214, each followed by Reed-Solomon parity, so that a lost
//! frame costs no round trip. A block of `Log` or `Prompt` fails less than once in 500,000, and any
//! other less than once in 30,000. Parity is sized for the loss that the link has shown, at least
//! 1% and at most 25%.
//!
//! A link that loses frames in [runs] gets enough more to outlast one or two of those.
//!
//! At 1% loss a full block has 10 or 12 frames of parity, and a single frame has 2. QUIC resends
//! whatever parity does not repair. Below 1.2 Mbit/s, a long transfer has parity only at its end.
//!
//! The receiver puts frames in order. It waits for a missing one for an eighth of the round trip:
//! at least 30 ms, and at most 100. It also measures the path's *disorder*: the longest that a
//! frame has come after a later one in the last 10 to 20 s, up to 500 ms. A queue reorders nothing,
//! so that is jitter. The receiver waits 1.25 times the disorder longer, and counts no frame as
//! lost before then. The sender takes the disorder off each delay.

mod code;
mod disorder;
mod field;
mod frame;
mod packing;
mod receiver;
mod runs;
mod sender;
mod sequencer;
mod sightings;
#[cfg(test)]
mod tests;

pub(crate) use disorder::MAX_DISORDER;
pub(crate) use frame::{FIELDS, Frame, MAX_FRAME};
pub(crate) use packing::{MAX_PACKET, RECORD, whole_packets};
pub(crate) use receiver::{Receiver, Reception};
pub(crate) use runs::{LONGEST_RUN, LossRuns};
pub(crate) use sender::{BurstPlan, Guard, Sender};
pub(crate) use sightings::Sightings;
