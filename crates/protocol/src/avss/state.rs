//! Dealings, complaints and repairs as the ledger has them.

use crate::{BlobId, BookAcceptance, BookPosting, DealingId, LotId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, Revision};
use tidewater_sharing::dealing::Reveal;

/// A session's dealings, and what is under way about them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Avss {
    /// The live dealings, of inputs and lots alike.
    pub dealings: BTreeMap<DealingId, Dealing>,
    /// The open complaints, by complainer and dealing.
    pub complaints: BTreeMap<(Party, DealingId), Complaint>,
    /// The repairs of shares of its inputs.
    pub repairs: Repairs,
}

/// What a dealing is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The dealer's input.
    Input {
        /// Counts the dealer's inputs, so that peers can ask for the next ahead of the log.
        version: u32,
    },
    /// The dealer's part of a lot.
    Lot {
        /// The lot.
        lot: LotId,
        /// Fresh entropy. With its long-term secret, the dealer can regenerate the dealing from it.
        nonce: [u8; 16],
    },
    /// A filer's book, or an undo, which the dealer only carries. This is the dealing's own id.
    Book(DealingId),
}

/// Names a dealing of each dealer before the log has. A dealer has at most one live in each slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slot {
    /// The dealer's input of this version.
    Input(u32),
    /// The dealer's part of this lot.
    Lot(LotId),
    /// A book that it carries. Only the log names one.
    Book(DealingId),
}

impl Purpose {
    /// The slot of a dealing with this purpose.
    pub fn slot(self) -> Slot {
        match self {
            Self::Input { version } => Slot::Input(version),
            Self::Lot { lot, .. } => Slot::Lot(lot),
            Self::Book(id) => Slot::Book(id),
        }
    }
}

impl Slot {
    /// One of its purposes. They all have shapes of the same lengths.
    pub fn purpose(self) -> Purpose {
        match self {
            Self::Input(version) => Purpose::Input { version },
            Self::Lot(lot) => Purpose::Lot { lot, nonce: [0; 16] },
            Self::Book(id) => Purpose::Book(id),
        }
    }
}

/// What the log says of a bank's input. The digest that receipts and certificates name covers all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Posted {
    /// The sender's number for the book.
    pub revision: Revision,
    /// The dealer's count of its inputs.
    pub version: u32,
    /// The digest of the dealing's header.
    pub header: Digest,
    /// The digest of its [`Label`](crate::Label).
    pub label: Digest,
}

impl Posted {
    /// The input's digest.
    pub fn digest(&self) -> Digest {
        BookPosting::digest_of(self.revision, self.version, self.header, self.label)
    }

    /// What its receipt says.
    pub fn acceptance(&self, session: &str, proposal: Digest, bank: Party) -> BookAcceptance {
        let Self { revision, version, label, .. } = *self;
        let (session, label, input) = (session.to_owned(), Some(label), self.digest());
        BookAcceptance { session, proposal, bank, revision, version, label, input }
    }
}

impl From<BookPosting> for Posted {
    fn from(BookPosting { revision, version, header, label }: BookPosting) -> Self {
        Self { revision, version, header, label: label.digest() }
    }
}

/// One dealer's batch of sharings.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dealing {
    /// Its id.
    pub id: DealingId,
    /// Who dealt it, or who carries it.
    pub dealer: Party,
    /// What it is for.
    pub purpose: Purpose,
    /// The parties that get no Δ.
    pub seeded: PartySet,
    /// The digest of its header, which commits to every party's shares and slip.
    pub header: Digest,
    /// The revision of a bank's input, and the digest of its label.
    pub(super) book: Option<(Revision, Digest)>,
    /// The dealing's name in receipts and certificates.
    pub digest: Digest,
    /// Who has checked and saved its shares.
    pub acks: PartySet,
    /// Whether the dealing has had a quorum of acks, so its proof holds and nobody needs a slip any
    /// more. This stays so if a logged loss takes acks back.
    pub proven: bool,
    /// The blob of the Δ of each party that has not acked, where the dealer has dispersed it.
    pub dispersed: BTreeMap<Party, BlobId>,
    /// Every honest party can get its shares without the dealer, or prove that it cheated.
    pub complete: bool,
    /// A complaint was upheld.
    pub upheld: bool,
}

impl Dealing {
    /// One that the log has just named, by its header's digest and its own.
    pub(crate) fn new(
        id: DealingId,
        dealer: Party,
        purpose: Purpose,
        seeded: PartySet,
        header: Digest,
        digest: Digest,
    ) -> Self {
        let acks = PartySet::default();
        let dispersed = BTreeMap::new();
        Self {
            id,
            dealer,
            purpose,
            seeded,
            header,
            book: None,
            digest,
            acks,
            proven: false,
            dispersed,
            complete: false,
            upheld: false,
        }
    }

    /// Whether a filer dealt it.
    pub fn is_book(&self) -> bool {
        matches!(self.purpose, Purpose::Book(_))
    }

    /// What was posted, if this is a bank's input.
    pub fn posted(&self) -> Option<Posted> {
        let (revision, label) = self.book?;
        Some(Posted { revision, version: self.version(), header: self.header, label })
    }

    /// The revision of a bank's input.
    pub fn revision(&self) -> Option<Revision> {
        self.book.map(|(revision, _)| revision)
    }

    /// The version of an input, or else 0.
    pub fn version(&self) -> u32 {
        match self.purpose {
            Purpose::Input { version } => version,
            Purpose::Lot { .. } | Purpose::Book(_) => 0,
        }
    }

    /// Its slot.
    pub fn slot(&self) -> Slot {
        self.purpose.slot()
    }

    /// Whether it has its quorum of acks, and waits only for more acks or for dispersals.
    pub fn is_winding_up(&self, committee: Committee) -> bool {
        !self.complete && self.acks.len() >= committee.quorum()
    }

    /// The parties that need a Δ and have not acked.
    pub fn unacked(&self, committee: Committee) -> PartySet {
        committee.all() - self.seeded - self.acks
    }
}

/// The parties whose acks more than t dealers, and so an honest one, still lacked when they had a
/// quorum and went on to disperse. Seeded parties count too, as they ack like any other.
pub(crate) fn awaited_in_vain<'a>(
    dealings: impl Iterator<Item = &'a Dealing>,
    committee: Committee,
) -> PartySet {
    let mut waiters = vec![PartySet::default(); committee.n];
    for dealing in dealings.filter(|dealing| !dealing.dispersed.is_empty()) {
        let missing = if dealing.acks.len() >= committee.quorum() {
            committee.all() - dealing.acks
        } else {
            dealing.dispersed.keys().copied().collect()
        };
        for party in missing.iter() {
            waiters[party].insert(dealing.dealer);
        }
    }
    (0..committee.n).filter(|party| waiters[*party].len() > committee.t()).collect()
}

/// A claim that a party was cheated of its shares, or of its slip.
#[derive(Clone, Serialize, Deserialize)]
pub struct Complaint {
    /// What it rests on.
    pub grounds: Grounds,
    /// Who has found each [`Fault`].
    pub(super) findings: [PartySet; 3],
}

impl Complaint {
    /// Who has judged it.
    pub fn judges(&self) -> PartySet {
        self.findings.into_iter().fold(PartySet::default(), |all, some| all | some)
    }
}

/// What a complaint rests on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Grounds {
    /// The complainer's shares are bad, and this is its key, with its proof.
    Key(Box<Reveal>),
    /// This blob of a book is not the complainer's Δ. The filer may be honest, so no key is shown.
    Blob(BlobId),
    /// The slip that a book's header names fails the proof's check, and this is the complainer's key.
    Slip(Box<Reveal>),
}

/// Who is to blame for a complaint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// The complaint is false.
    Nobody,
    /// Whoever dealt: the member, or a book's filer.
    Dealer,
    /// A book's carrier, which dispersed other bytes than the filer's.
    Carrier,
}

/// A session's repairs. Each party has at most one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Repairs {
    /// The inputs of each repair that waits for its lot.
    pub asked: BTreeMap<Party, Vec<DealingId>>,
    /// Who has seconded each party's latest request, if that needs leave.
    pub(super) seconds: BTreeMap<Party, PartySet>,
    /// The lot of each party's latest repair, which may be gone.
    pub(super) lots: BTreeMap<Party, LotId>,
    /// The first piece of the stage that each party's latest repair has come to, if that is past its first stage.
    pub(super) stages: BTreeMap<Party, u32>,
}
