//! Records: what a bank leaves with every other member, so that a lost disk loses nothing of its own.
//!
//! **Guarantee.** A record that a quorum has stored reaches every honest member, the bank itself and
//! later newcomers, as long as at most t members lie or have yet to catch up. An input is acked only
//! once its record is stored, so a receipt implies that. Only the bank can make or replace its records,
//! and only its recovery key opens those that hold its secrets.
//!
//! **Source.** Anti-entropy over a map of signed last-writer-wins registers.
//!
//! **Departures.** A bank's new records come straight from it, on a request that waits for them. Parties
//! compare all that they hold only when a link is made. No record passes through the log.
//!
//! | File | Does |
//! | --- | --- |
//! | `content` | What a record holds once it is opened, and the driver's seal |
//! | `piece`, `signers` | Names, cuts, signs and checks records |
//! | `store`, `usage`, `room` | Keeps every bank's pieces, up to its caps |
//! | `arriving`, `receiving` | Keeps a long record's old version until all of the new one is here |
//! | `wire`, `serve`, `follow`, `comparison` | The exchange |
//! | `own` | Makes this bank's records, and blanks those that it no longer needs |
//! | `discards` | Records each discard, and repeats it after a lost disk |
//! | `floor` | Signs them again, and has all that is older dropped |
//! | `parting` | Says what members take from a bank that has left |
//! | `results` | Seals whole results, and puts them back |
//! | `copied`, `copies` | Encrypts a result for its other members and its readers, and opens such copies |
//!
//! # When a quorum has each record
//!
//! - What proves a book and opens its private outputs, and its positions in the groups: Before the
//!   book has a receipt.
//! - Its positions in the report's cells: A round trip after the result. So too those in the groups of a long
//!   catalogue, of which only the breached ones are recorded.
//! - A note for the report's warnings. Members can tell from its time that a book came late: A
//!   round trip after the book, or seconds after an order's approval.
//! - A standing order: Before `schedule set` exits 0, and before the ledger names it in place of another.
//! - An earlier roster's results: Once fewer than 2t+1 of that roster's members remain, or would
//!   under a roster that the bank has approved. Here t is the greater of the two rosters'.
//! - Its copies of such results: Before its node is ready for that roster.

mod arriving;
mod comparison;
mod content;
mod copied;
mod copies;
mod discards;
mod floor;
mod follow;
mod own;
mod parting;
mod piece;
mod receiving;
mod results;
mod room;
mod serve;
mod signers;
mod stand_ins;
mod store;
mod task;
#[cfg(test)]
mod tests;
mod usage;
mod wire;

pub use content::{Amounts, Content, Sealer};
pub use copied::Copied;
pub(crate) use follow::max_len;
pub use piece::{
    Bucket, DELIVERY_NOTE, Head, Kind, Name, Piece, Spot, Tagged, Version, reader_mark,
};
pub use room::MAX_COPY;
pub(crate) use serve::answer_from;
pub use stand_ins::stand_ins;
pub use store::read_whole;
pub(crate) use store::{CopyIndex, Store};
pub use task::Records;
pub use wire::{Batch, Lane, Listing, News, Request, Summary};
