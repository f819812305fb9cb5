//! Filers' books as the ledger has them.

use super::{docket::Entry, seats::Leaves};
use crate::{AttemptId, BlobId, DealingId, IdMark, Limits, LotId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::cipher::Cipher;
use tidewater_algebra::proof::Sizes;
use tidewater_algebra::ring::{self, Extent};
use tidewater_base::{Committee, Digest, Party, PartySet, PublicKey};
use tidewater_evidence::{FoldedBook, SeatsRoot};
use tidewater_sharing::dealing::Shape;

/// What the ledger needs to know about a job's filers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilerTerms {
    /// The length of the register.
    pub seats: u32,
    /// The sizes of a book's proof.
    pub proof: Sizes,
    /// The columns that a book shares, which are those of the sums over all books: its rows, or its key.
    pub totals: Vec<Extent>,
    /// The rows that a book encrypts. There are none if it shares them.
    pub encrypted: Vec<Extent>,
    /// Names the plan, and how the approvers' release deals and proves.
    pub method: Digest,
}

impl FilerTerms {
    /// How many incomplete books one carrier may have.
    pub(crate) fn carried_at_once(&self, limits: &Limits, committee: Committee) -> usize {
        let shares = ring::bytes(&self.totals) * (committee.n - committee.t());
        let packet = shares + self.text_bytes() + self.proof.packet_len(committee.n);
        (limits.filers.carried_bytes / packet.max(1)).clamp(1, limits.filers.places(committee.n))
    }

    /// The shape of a book in the session that has this context. It suits every carrier.
    pub fn shape(&self, session: Digest, entry: &Entry) -> Shape {
        // A release that proves otherwise could fail an honest book, and so show a figure. Its
        // headers are not well formed here, so nobody acks, complains or opens.
        let context = Digest::of("tidewater 1 book context", &(session, self.method, entry));
        let plain = Shape::plain(context, 0, self.totals.clone());
        Shape { proof: Some(self.proof.clone()), cipher: self.cipher(session), ..plain }
    }

    /// The cipher of the session that has this context, if its books are encrypted.
    pub(super) fn cipher(&self, session: Digest) -> Option<Cipher> {
        let seed = || Digest::of("tidewater 1 multipliers", &session).0;
        (!self.encrypted.is_empty()).then(|| Cipher::new(seed(), &self.encrypted))
    }

    /// The bytes of a book's ciphertext, if it has one.
    pub(super) fn text_bytes(&self) -> usize {
        self.cipher(Digest::default()).map_or(0, |cipher| cipher.text().bytes())
    }
}

/// All that members need to sign that a session was cancelled or has lapsed.
///
/// Its leaves come from the ledger alone, and not from the register: it may have been cancelled because
/// no member had its terms.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnsignedEnding {
    pub(super) root: SeatsRoot,
    pub(super) leaves: Leaves,
    /// Who has saved it with a quorum's signatures.
    pub(super) kept_by: PartySet,
}

/// A session's filers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Filers {
    /// Each seat that has had a book folded.
    pub seats: BTreeMap<u32, FoldedBook>,
    /// The keys of the filers that have had a book folded.
    pub(super) receipted: BTreeSet<PublicKey>,
    /// The *live* books, which are not folded, by the id of their dealing.
    pub books: BTreeMap<DealingId, Book>,
    /// The live books of each carrier.
    pub(super) carried: BTreeMap<Party, BTreeSet<DealingId>>,
    /// The live books that are complete, with their undo, by seat. A seat has at most one.
    pub complete: BTreeMap<u32, DealingId>,
    /// Whether those that wait made a full tranche after the last commit.
    pub(super) is_full: bool,
    /// The total of the counted books. Without one it is zero.
    pub base: Option<Base>,
    /// From the seal on, the current attempt and the base that it keeps.
    pub(super) evaluated: Option<(AttemptId, Option<Base>)>,
    /// The fold in flight.
    pub tranche: Option<Tranche>,
    /// The mask lot of the next fold.
    pub spare: Option<LotId>,
    /// Who has called for that fold.
    pub cuts: PartySet,
    /// A member may have lost its part of any mask lot below this mark, so the base must reach it.
    pub refold: Option<IdMark>,
    /// How many losses each member has logged.
    pub losses: BTreeMap<Party, u8>,
    /// The members that have lost something beyond their ration, each with who has seconded that.
    pub pleas: BTreeMap<Party, PartySet>,
}

/// A live book. It is a dealing whose dealer is its carrier.
#[derive(Clone, Serialize, Deserialize)]
pub struct Book {
    /// Whose it is.
    pub entry: Entry,
    /// The filer's commitment to its figures.
    pub label: Digest,
    /// The entry of the counted book that it replaces, whose dealing has the next id.
    pub undo: Option<Entry>,
}

/// The filers' total T, as z = T + g.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The mask lot that shares g.
    pub lot: LotId,
    /// The blob of z, and then of the sum of any ciphertexts.
    pub blob: BlobId,
}

/// The books of a fold.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tranche {
    /// The base that it will make. Its lot names it, and its blob is not yet in the ledger.
    pub next: Base,
    /// The fold's books. There may be none.
    pub books: BTreeSet<DealingId>,
    /// How many spoilt tranches those have survived.
    pub recuts: usize,
    /// The digest of each member's word on what it came to.
    pub votes: BTreeMap<Party, Digest>,
}

impl Book {
    /// The dealing of its undo, if it has one. Its own is `id`.
    pub fn undo_id(&self, id: DealingId) -> Option<DealingId> {
        self.undo.map(|_| DealingId(id.0 + 1))
    }

    /// Both its dealings.
    pub fn dealings(&self, id: DealingId) -> impl Iterator<Item = DealingId> + use<> {
        [id].into_iter().chain(self.undo_id(id))
    }
}

impl Filers {
    /// The dealings of the live books and of their undos.
    pub fn dealings(&self) -> impl Iterator<Item = DealingId> {
        self.books.iter().flat_map(|(id, book)| book.dealings(*id))
    }

    /// The live book that one of those belongs to, with its id.
    pub fn book_of(&self, dealing: DealingId) -> (DealingId, &Book) {
        let (id, book) = self.books.range(..=dealing).next_back().expect("it is a live book's");
        (*id, book)
    }

    /// The entry of one of those.
    pub fn entry_of(&self, dealing: DealingId) -> &Entry {
        let (id, book) = self.book_of(dealing);
        book.undo.as_ref().filter(|_| id != dealing).unwrap_or(&book.entry)
    }

    /// The live books of a carrier.
    pub fn carried_by(&self, carrier: Party) -> impl Iterator<Item = DealingId> {
        self.carried.get(&carrier).into_iter().flatten().copied()
    }

    /// Whether a live book is complete, and its undo too.
    pub fn is_complete(&self, id: DealingId) -> bool {
        self.complete.get(&self.books[&id].entry.seat) == Some(&id)
    }

    /// Whether a book is being folded.
    pub fn is_in_tranche(&self, id: DealingId) -> bool {
        self.tranche.as_ref().is_some_and(|tranche| tranche.books.contains(&id))
    }

    /// How many complete books wait for the next fold.
    pub fn waiting(&self) -> usize {
        self.complete.len() - self.tranche.as_ref().map_or(0, |tranche| tranche.books.len())
    }

    /// The base's mask lot, which names it.
    pub fn base_lot(&self) -> Option<LotId> {
        self.base.map(|base| base.lot)
    }

    /// The base that the current attempt evaluates, or would if the seal came now.
    pub fn evaluated_base(&self) -> Option<Base> {
        self.evaluated.map_or(self.base, |(_, base)| base)
    }

    /// Whether a logged loss already condemns this mask lot to be replaced.
    pub fn is_written_off(&self, lot: LotId) -> bool {
        self.refold.is_some_and(|mark| lot < mark)
    }

    /// Whether a loss has been logged since the base's lot was opened.
    pub fn is_refold_due(&self) -> bool {
        self.refold.is_some() && self.base.is_none_or(|base| self.is_written_off(base.lot))
    }

    /// The live mask lots, oldest first.
    pub fn mask_lots(&self) -> impl Iterator<Item = LotId> + use<> {
        let older = self.evaluated_base().filter(|evaluated| Some(*evaluated) != self.base);
        let bases = [older, self.base, self.tranche.as_ref().map(|tranche| tranche.next)];
        bases.into_iter().flatten().map(|base| base.lot).chain(self.spare)
    }

    /// Whether a blob is the z of the fold in flight. Members save their fragments before the
    /// ledger has it.
    pub fn foretells(&self, blob: BlobId) -> bool {
        self.tranche.as_ref().is_some_and(|tranche| tranche.next.blob == blob)
    }

    /// How many losses have been logged.
    pub fn losses_in_all(&self) -> usize {
        self.losses.values().map(|count| usize::from(*count)).sum()
    }

    /// How many losses a member has logged.
    pub fn losses_of(&self, member: Party) -> u8 {
        self.losses.get(&member).copied().unwrap_or(0)
    }
}
