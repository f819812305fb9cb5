//! What a quorum has signed about a filer's seat: how it is checked, kept and read.

use super::{Filer, FilingError, Night, folder::read_if_there};
use serde::de::DeserializeOwned;
use std::path::Path;
use tidewater_base::{Digest, Revision, Roster};
use tidewater_folder::Error;
use tidewater_protocol::{
    Attested, Statement,
    filers::{End, Filed, FilerReceipt, Seat, SeatProof},
};

/// A book that its night has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// The book's digest and its status.
    pub seat: Seat,
    /// The filer's number for the book. That is [`Revision::IMPORTED`] for a book from before
    /// revisions.
    pub revision: Revision,
    /// Who says so.
    pub evidence: Evidence,
    pub(super) label: Digest,
}

/// A quorum's word on a book.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// If the night has a result, that has this book or a higher revision.
    Receipt(FilerReceipt),
    /// The same from before revisions. Its night has no root.
    EarlierReceipt(Attested<Filed>),
    /// The night has a result, and that has this book.
    Root(SeatProof),
}

impl Accepted {
    /// The fingerprint of the signers' roster.
    pub fn roster(&self) -> Digest {
        match &self.evidence {
            Evidence::Receipt(receipt) => receipt.roster,
            Evidence::EarlierReceipt(receipt) => receipt.roster,
            Evidence::Root(proof) => proof.root.roster,
        }
    }

    /// The book that a proof finds in a result, or why there is none.
    pub(super) fn under(proof: SeatProof) -> Result<Self, FilingError> {
        let night = &proof.root.statement.session;
        let again = "so no book counts in it; file for the night that takes its place";
        let Some(book) = proof.book() else {
            return Err(FilingError::Refused(match proof.root.statement.end {
                End::Result(_) => format!(
                    "it is too late: {night} has its result, and no book of this filer's is in it"
                ),
                End::Abandoned(_) => format!("a quorum abandoned {night}, {again}"),
                End::Cancelled => format!("a quorum cancelled {night}, {again}"),
                End::Lapsed => format!("{night} has lapsed, {again}"),
            }));
        };
        let (revision, label) = (book.revision, book.label);
        Ok(Self { seat: book.into(), revision, label, evidence: Evidence::Root(proof) })
    }
}

impl From<FilerReceipt> for Accepted {
    fn from(receipt: FilerReceipt) -> Self {
        let book = receipt.statement.seat;
        let (revision, label) = (book.revision, book.label);
        Self { seat: book.into(), revision, label, evidence: Evidence::Receipt(receipt) }
    }
}

impl Filer {
    /// The best evidence that the folder has of a night, if any verifies. It fails if that shows that no
    /// book counted.
    pub fn kept_evidence(&self, session: &str) -> Result<Option<Accepted>, FilingError> {
        match self.kept_proof(session)? {
            Some(proof) => Accepted::under(proof).map(Some),
            None => Ok(self.kept_receipt(&self.kept_night(session)?)?),
        }
    }

    /// Whether an accepted book has these figures.
    pub fn is_for(
        &self,
        night: &Night,
        book: &Accepted,
        figures: &[i128],
    ) -> Result<bool, FilingError> {
        if let Evidence::EarlierReceipt(_) = book.evidence {
            return Ok(self.has_earlier_book(night, book.seat.book, figures)?);
        }
        let known = match self.opens(night, (book.revision, book.label), figures)? {
            None => self.has_fifth_book(night, book, figures)?,
            known => known,
        };
        known.ok_or_else(|| FilingError::OtherSalt(night.name().into(), book.revision))
    }

    /// The saved proof of how a night ended, if it is sound. The folder's files get no more trust than
    /// a listener, as they may be another folder's.
    pub fn kept_proof(&self, session: &str) -> Result<Option<SeatProof>, Error> {
        let Some(proof) = read::<SeatProof>(&self.proof_path(session))? else { return Ok(None) };
        Ok(self.signers_of(session, &proof)?.and(Some(proof)))
    }

    pub(super) fn kept_receipt(&self, night: &Night) -> Result<Option<Accepted>, Error> {
        let path = self.receipt_path(night.name());
        if let Some(receipt) = read::<FilerReceipt>(&path)? {
            return Ok(self.is_own(night, &receipt)?.then(|| receipt.into()));
        }
        self.kept_earlier_receipt(night, &path)
    }

    /// The roster that signed a proof, if this filer trusts it and the proof settles its seat in that night.
    pub(super) fn signers_of(
        &self,
        name: &str,
        proof: &SeatProof,
    ) -> Result<Option<Roster>, Error> {
        let root = &proof.root.statement;
        // A liar could leave the leaf out to hide that a book counted.
        let is_whole = proof.leaf.is_some() || !matches!(root.end, End::Result(_));
        let holds = |signers: &Roster| proof.verify(signers, self.secrets().public_key()).is_ok();
        Ok(self
            .trusted(proof.root.roster)?
            .filter(|it| root.session == name && is_whole && holds(it)))
    }

    /// Whether a quorum signed this as the filer's receipt for a night.
    pub(super) fn is_own(&self, night: &Night, receipt: &FilerReceipt) -> Result<bool, Error> {
        self.is_signed_for(night, receipt, (receipt.statement.proposal, receipt.statement.position))
    }

    /// The signers may be any roster from the night's to the pinned one.
    pub(super) fn is_signed_for<S: Statement>(
        &self,
        night: &Night,
        receipt: &Attested<S>,
        (proposal, position): (Digest, u32),
    ) -> Result<bool, Error> {
        let Some(signers) = self.heir(night.form().roster(), receipt.roster)? else {
            return Ok(false);
        };
        Ok(self.heir(&signers, self.pins()?.roster)?.is_some()
            && proposal == night.proposal()
            && night.form().seat_of(self.secrets().public_key()) == Ok(position)
            && receipt.verify(&signers).is_ok())
    }
}

/// One that does not parse can be had again.
pub(super) fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    Ok(read_if_there(path)?.and_then(|text| serde_json::from_slice(&text).ok()))
}
