//! Filers: books from those who have a key and no node.
//!
//! A filer deals its book on its own machine, into a *packet*. Any member *carries* that through
//! [`avss`](crate::avss), as if it had dealt it. From time to time the members *fold* the complete books:
//! they add them to the filers' total T, and open z = T + g under a fresh random sharing of g. The
//! *base* is then z and g's lot, since a share of T is z less a share of g.
//!
//! A long book is [encrypted](tidewater_algebra::cipher), and only its key is shared. T is then the sum
//! of the keys, and the base also has the sum of the ciphertexts. Either way a quorum can fold.
//!
//! **Guarantee.** A book gets its receipt once it is folded, and nobody needs it after that. So the
//! seal takes the base as it stands, no filer's book is ever exposed or repaired, and a lost disk is
//! cured by a fold of no books. t members and any number of filers learn nothing of an honest book:
//! each z is uniform, as each mask hides one value.
//!
//! | File | Does |
//! | --- | --- |
//! | `state`, `rules`, `folding`, `invariants` | The ledger's part |
//! | `docket`, `packet`, `form` | What a filer makes, and how it is checked |
//! | `carrier`, `slips` | Posts and serves the packets that this member was given |
//! | `cutter` | Decides when to call for a cut |
//! | `fold` | Computes each fold |
//! | `debts` | Notices what this member vouched for and has lost |
//! | `receipts`, `confirmed` | Signs and gathers what filers are told while a session runs |
//! | `endings`, `seats` | The ledger's part in the root over a session's seats, and its leaves |
//! | `roots`, `search` | Signs that root, keeps it for good, and fetches those that are missing |
//! | `unfinished` | Notes the sessions that an upgrade must not interrupt |

pub(crate) mod carrier;
mod census;
mod confirmed;
mod cutter;
pub(crate) mod debts;
pub(crate) mod docket;
mod endings;
pub(crate) mod fold;
mod folding;
pub(crate) mod form;
mod invariants;
pub(crate) mod packet;
pub(crate) mod receipts;
pub(crate) mod roots;
pub(crate) mod rules;
pub(crate) mod seats;
mod slips;
pub(crate) mod state;
#[cfg(test)]
mod tests;

pub use confirmed::Confirmed;
pub use docket::{Docket, Entry, Posted};
pub use form::{Draft, Form, Unfit};
pub use packet::{Lengths, Packet, PacketPart, Parts, Upload};
pub use receipts::Counter;
pub use rules::{Barred, Motion};
pub use seats::{KNOWN_FILERS, SeatProver};
pub use state::FilerTerms;
pub use tidewater_evidence::{
    End, Filed, FilerReceipt, Folded, FoldedBook, Leaf, Opened, Reported, Seat, SeatProof,
    SeatsRoot,
};

use crate::SessionId;
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// A signature that a member gathers for a filer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// On the statement that this session has [`Opened`].
    Opened(SessionId),
    /// On the receipt for a seat.
    Receipt {
        /// The digest of the session's proposal.
        proposal: Digest,
        /// The filer's position in the register.
        seat: u32,
        /// The digest that the receipt must have as a [`Folded`].
        statement: Digest,
    },
    /// On the [`SeatsRoot`] of a session that ended unsealed, by a digest of its name.
    Ending(Digest),
    /// On this statement.
    Confirmation(Confirmed),
}
