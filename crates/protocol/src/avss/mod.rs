//! Asynchronous verifiable secret sharing (AVSS) of inputs and randomness, in batches called dealings.
//!
//! **Guarantee.** Once a dealing is complete in the ledger, every honest party can get its shares
//! without the dealer, or prove that the dealer cheated. An honest dealer's secrets stay hidden from
//! t parties.
//!
//! **Source.** Shoup and Smart's lightweight AVSS: hashes and a random linear check in place of
//! commitments to each share.
//!
//! **Departures.** The log orders only a header's digest, and the acks make the header available, in
//! place of reliable broadcast. Shares come from seeds where they can, and are dispersed only for
//! parties that do not ack. A party complains only once it has ruled out a fault of its own. A
//! [filer's](crate::filers) book has a carrier in its dealer's place, and each answers for its own faults.
//!
//! **Proofs.** A book comes with a proof of its bounds, of which each party checks its own *slip* before
//! it acks. So a quorum's acks are the verdict, and after them nobody needs a slip. Slips are never
//! saved, dispersed, exposed or repaired.
//!
//! **Long books.** A bank's Δ that is [long](crate::Limits::long_books) travels in pieces. Whoever
//! asks for such a Δ gets the list of its pieces' digests, and then asks for each [`Topic::Piece`].
//!
//! | File | Does |
//! | --- | --- |
//! | `state`, `rules`, `repair` | The ledger's part |
//! | `dealer`, `pacing`, `seeding`, `chase` | Makes and serves a dealing, and disperses what is not acked |
//! | `receiver`, `headers`, `check`, `holdings`, `acks` | Fetches, checks, saves and acks it |
//! | `download`, `piles`, `checking` | Fetches and saves a long Δ in pieces, and checks it beside the turns |
//! | `strips` | Gets this party's strip of an encrypted book |
//! | `holder` | Keeps fragments of what is dispersed |
//! | `complaints`, `judge` | Proves that a dealer cheated |
//! | `recovery` | Regains an input's shares without its dealer |

mod acks;
pub(crate) mod chase;
mod check;
mod checking;
pub(crate) mod complaints;
pub(crate) mod dealer;
mod download;
pub(crate) mod headers;
pub(crate) mod holder;
pub(crate) mod holdings;
pub(crate) mod judge;
mod pacing;
mod piles;
pub(crate) mod receiver;
pub(crate) mod recovery;
pub(crate) mod released;
pub(crate) mod repair;
pub(crate) mod rules;
pub(crate) mod seeding;
pub(crate) mod state;
mod strips;
#[cfg(test)]
mod tests;

pub use rules::{Motion, acked_by};
pub use state::{Fault, Grounds, Posted, Slot};

use crate::{DealingId, LotId, Urgency};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Party, PartySet};

/// A part of a dealing that a party can ask for.
///
/// What is asked by [`Slot`] is the answerer's newest draft for it, which the log may never name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The header of the answerer's dealing.
    Header(Slot),
    /// The asker's Δ of the answerer's dealing.
    Delta(Slot),
    /// The asker's [`Fragments`] of the Δ that the answerer disperses, but for these parties'.
    Fragments(Slot, PartySet),
    /// The header of this dealing, whoever dealt it.
    PostedHeader(DealingId),
    /// From its dealer, the asker's Δ of this dealing. It is empty if the dealer has lost it.
    PostedDelta(DealingId),
    /// From a complainer, its Δ of this dealing.
    Evidence(DealingId),
    /// The answerer's key and Δ of this dealing: a sealed input or mask whose dealer was convicted for
    /// it, or part of a burnt lot.
    Exposure(DealingId),
    /// The answerer's masked shares of the inputs that this lot repairs for the asker.
    Repair(LotId),
    /// From a book's carrier, the Δ of this party, which has complained of it.
    Carried(DealingId, Party),
    /// The asker's slip of the answerer's dealing.
    Slip(Slot),
    /// From its dealer, the asker's slip of this dealing.
    PostedSlip(DealingId),
    /// From a book's carrier, the slip of this party, which has complained of it.
    CarriedSlip(DealingId, Party),
    /// The piece of this number of something that is too long for one answer.
    Piece(Whole, u32),
    /// From an encrypted book's carrier, the asker's strip.
    Strip(DealingId),
    /// The answerer's strip of an encrypted book, from which the asker rebuilds its own.
    OwnStrip(DealingId),
}

/// What a [`Topic::Piece`] is a piece of. Each belongs to a long book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Whole {
    /// From its dealer, the asker's Δ of this dealing. A piece is empty if the dealer has lost the figures.
    Delta(DealingId),
    /// From its dealer, the asker's fragments of this dealing's blobs. Each piece is the fragment of the Δ
    /// of the party of that number.
    Fragments(DealingId),
    /// The Δ whose list answers [`Topic::Evidence`].
    Evidence(DealingId),
    /// The Δ whose list answers [`Topic::Exposure`].
    Exposed(DealingId),
    /// What [`Topic::Repair`] gives of short inputs.
    Repair(LotId),
}

/// The answer to [`Topic::Fragments`].
#[derive(Serialize, Deserialize)]
pub struct Fragments {
    /// The dealing that is in the slot.
    pub dealing: DealingId,
    /// For each of some parties, the asker's fragment of its Δ.
    pub fragments: Vec<(Party, Bytes)>,
}

impl Topic {
    /// The slot that it is asked by, ahead of the log.
    pub fn slot(self) -> Option<Slot> {
        match self {
            Self::Header(slot)
            | Self::Delta(slot)
            | Self::Slip(slot)
            | Self::Fragments(slot, _) => Some(slot),
            _ => None,
        }
    }

    /// The book whose carrier alone answers it.
    pub fn book(self) -> Option<DealingId> {
        match (self, self.slot()) {
            (_, Some(Slot::Book(id)))
            | (Self::Carried(id, _) | Self::CarriedSlip(id, _) | Self::Strip(id), _) => Some(id),
            _ => None,
        }
    }

    pub(crate) fn urgency(self) -> Urgency {
        match (self, self.slot()) {
            (_, Some(Slot::Input(_)))
            | (Self::Piece(Whole::Delta(_) | Whole::Fragments(_), _), _) => Urgency::Filing,
            _ if self.book().is_some() => Urgency::Carried,
            (Self::Delta(_), _) => Urgency::Dealing,
            _ => Urgency::Bulk,
        }
    }

    /// The topic that this one counts as, when repeats are slowed down.
    pub(crate) fn class(self) -> Self {
        match self {
            Self::Fragments(slot, _) => Self::Fragments(slot, PartySet::default()),
            _ => self,
        }
    }
}
