//! Frames beneath QUIC: they cut its packets to the path's size, and repair losses.
//!
//! QUIC's packets are packed into shards, one to a frame. A run of such sources forms a block, which
//! is followed by Reed-Solomon parity. A lone source is simply repeated. The receiver rebuilds the
//! lost shards, and hands QUIC its packets in order. What parity cannot repair QUIC sends again, so
//! there is no second fallback.
//!
//! Frames are not authenticated, but the packets in them are. Forging a frame takes the link's tag,
//! which only someone who sees the link's traffic knows, and can at worst lose packets.

mod code;
mod disorder;
mod field;
mod frame;
mod packing;
mod receiver;
mod sender;
mod sequencer;
#[cfg(test)]
mod tests;

pub(crate) use disorder::MAX_DISORDER;
pub(crate) use frame::{FIELDS, Frame, MAX_FRAME};
pub(crate) use packing::{MAX_PACKET, RECORD, whole_packets};
pub(crate) use receiver::{Receiver, Reception};
pub(crate) use sender::{BurstPlan, Guard, Sender};
