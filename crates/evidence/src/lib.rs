//! Jobs, outcomes and signed statements: all that a receipt or a certificate covers.
//!
//! Digests hash the encodings of these types, and banks keep the signatures for years. So no field
//! or variant here is ever added, removed, reordered or renamed. To say something new, add a type
//! with a new hash domain.

mod annex;
mod bequest;
mod book;
mod epoch;
mod filer;
mod input;
mod job;
mod outcome;
mod proposal;
mod report;
mod seats;
mod statement;

pub use annex::{Annexed, NamedPart};
pub use bequest::{
    Bequest, LoggedTiming, LoggedWord, LoggedWords, NameTag, OrderTag, OrderTags, Usage, UsedNames,
};
pub use book::{BookAcceptance, BookPosting, Receipt};
pub use epoch::{AnyTransfer, EpochChange};
pub use filer::{Filed, Opened, Seat};
pub use input::{Label, Posting};
pub use job::Job;
pub use outcome::{Outcome, Outline, Output, OwnRows, Status};
pub use proposal::{Cutoff, Proposal};
pub use report::Reported;
pub use seats::{End, FilerReceipt, Folded, FoldedBook, Leaf, SeatProof, SeatsRoot, Unproven};
pub use statement::*;

#[cfg(test)]
tidewater_golden::pin!(
    format::<Proposal>("evidence-proposal"),
    format::<Outcome>("evidence-outcome"),
    format::<Attested<Acceptance>>("evidence-receipt"),
    format::<Receipt>("evidence-book-receipt"),
    format::<Attested<Opened>>("evidence-opened"),
    format::<Attested<Filed>>("evidence-filed"),
    format::<FilerReceipt>("evidence-folded"),
    format::<SeatProof>("evidence-seat-proof"),
    format::<Attested<Annexed>>("evidence-annex"),
    format::<Certificate>("evidence-certificate"),
    format::<Succession>("evidence-succession"),
    format::<Attested<Bequest>>("evidence-bequest"),
    format::<Attested<EpochChange>>("evidence-epoch-change")
);
