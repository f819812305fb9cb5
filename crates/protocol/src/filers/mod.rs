//! Filers: books from those who have a key and no node.
//!
//! A filer deals its book on its own machine, into a *packet*. Any member *carries* that through
//! [`avss`](crate::avss), as if it had dealt it. From time to time the members *fold* the complete books:
//! they add them to the filers' total T, and open z = T + g under a fresh random sharing of g. The
//! *base* is then z and g's lot, since a share of T is z less a share of g.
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
//! | `carrier` | Posts and serves the packets that this member was given |
//! | `cutter` | Decides when to call for a cut |
//! | `fold` | Computes each fold |
//! | `debts` | Notices what this member vouched for and has lost |
//! | `receipts`, `agenda`, `gathering` | Signs and gathers what filers are told |
//! | `archived`, `vouchers` | Finds a seat in a delivered result, here or at t+1 others |
//! | `misgivings` | Notes the sessions that this member has voted to end |
//! | `unfinished` | Notes the sessions that an upgrade must not interrupt |

mod agenda;
mod archived;
pub(crate) mod carrier;
mod cutter;
pub(crate) mod debts;
pub(crate) mod docket;
pub(crate) mod fold;
mod folding;
pub(crate) mod form;
mod gathering;
mod invariants;
mod misgivings;
pub(crate) mod packet;
pub(crate) mod receipts;
pub(crate) mod rules;
pub(crate) mod state;
#[cfg(test)]
mod tests;
pub(crate) mod unfinished;
mod vouchers;

pub use docket::{Docket, Entry, Posted};
pub use form::{Form, Unfit};
pub use packet::{Deltas, Packet, Upload};
pub use receipts::Counter;
pub use rules::{Barred, Motion};
pub use state::FilerTerms;
pub use tidewater_evidence::{
    Agenda, Confirmation, Current, Filed, FilerReceipt, Listed, Opened, Seat, Span,
};

use crate::SessionId;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, PublicKey};

/// A filer asks about its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question {
    /// The digest of the session's proposal.
    pub proposal: Digest,
    /// The filer's position in the register.
    pub seat: u32,
    /// What a confirmation must repeat. A receipt has no use for it.
    pub challenge: Digest,
}

/// A filer asks which sessions take its books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Inquiry {
    /// Its key.
    pub filer: PublicKey,
    /// What the answer must repeat.
    pub challenge: Digest,
}

/// A signature that a member gathers for a filer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// On the statement that this session has [`Opened`].
    Opened(SessionId),
    /// On the receipt for a seat, if that has this digest as a [`Filed`].
    Receipt(Question, Digest),
    /// On the answer to a filer's question, if that has this digest as a [`Current`].
    Confirmation(Question, Digest),
    /// On the answer to a filer's inquiry, if that has this digest as an [`Agenda`].
    Agenda(Inquiry, Digest),
    /// On a voucher, if a delivered result gives a receipt or a confirmation with this digest.
    Voucher(Question, Digest),
}
