//! The rules of filers' books: who may carry one, when it is complete, and when it is dropped.

use super::{
    docket::{Entry, Posted},
    state::Book,
};
use crate::{
    DealingId, Limits, LotId, Purpose, RATION, Rejected,
    ledger::{Counters, Dealing, Env, Session},
};
use serde::{Deserialize, Serialize};
use tidewater_algebra::cipher::{Cipher, Strips};
use tidewater_base::{Committee, Party, Precedence, PublicKey, Revision};
use tidewater_sharing::blob::Root;

/// A vote on filers' books.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// The author carries this book, and the counted one that it replaces.
    Carry(Box<Posted>, Option<Box<Posted>>),
    /// It is time for the fold under this mask lot.
    Cut(LotId),
    /// The author has computed a fold, and saved its fragment of z.
    Folded {
        /// The fold's mask lot.
        lot: LotId,
        /// The blob of z.
        root: Root,
    },
    /// The author has lost something of the filers' that it vouched for, after this many losses.
    Lost(u8),
    /// This member has waited long enough for a loss beyond its ration to be taken, after this many.
    Second(Party, u8),
}

/// Why a book can never count in a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    /// The session is sealed or over.
    #[error("it is too late: the night's cut-off has passed")]
    Closed,
    /// The register is shorter, or there is none.
    #[error("this filer is not in the night's register")]
    NoSeat,
    /// A book under its key was proven to be dealt inconsistently.
    #[error("this key was struck off for a bad dealing")]
    Struck,
    /// The seat's newest book has this revision, which is no lower.
    #[error("this filer's revision {0} stands")]
    Taken(Revision),
    /// The book does not replace the seat's newest book.
    #[error("another book of this filer's counts now; a correction must replace that one")]
    Stale,
    /// The seat has had all its books.
    #[error("this filer has had as many books as one night takes")]
    Exhausted,
    /// The book lacks the undo that it needs, or has one that it should not.
    #[error("a correction comes with the book that it replaces, exactly if that one is counted")]
    WrongUndo,
}

impl Session {
    /// The cipher of its filers' books, if they are encrypted.
    pub fn cipher(&self) -> Option<Cipher> {
        self.terms.filers.as_ref()?.cipher(self.context)
    }

    /// The code of their ciphertexts.
    pub fn strips(&self, committee: Committee) -> Option<Strips> {
        self.cipher().map(|cipher| Strips::new(committee.n, &cipher))
    }

    /// Whether any further book from this seat and key may come to count.
    pub fn takes_from(
        &self,
        record: &Counters,
        limits: &Limits,
        position: u32,
        key: PublicKey,
    ) -> Result<(), Barred> {
        let seats = self.terms.filers.as_ref().map_or(0, |terms| terms.seats);
        let seat = self.filers.seats.get(&position);
        Err(if !self.takes_books() {
            Barred::Closed
        } else if position >= seats {
            Barred::NoSeat
        } else if record.struck.contains(&key) {
            Barred::Struck
        } else if seat.is_some_and(|seat| seat.count >= limits.filers.books_per_seat) {
            Barred::Exhausted
        } else {
            return Ok(());
        })
    }

    /// Whether a book with this entry may.
    pub fn admits(&self, record: &Counters, limits: &Limits, entry: &Entry) -> Result<(), Barred> {
        self.takes_from(record, limits, entry.seat, entry.key)?;
        let seat = self.filers.seats.get(&entry.seat);
        match entry.revision.against(seat.map(|seat| seat.revision), false) {
            Precedence::Taken(standing) => Err(Barred::Taken(standing)),
            _ if entry.replaces != seat.map(|seat| seat.book) => Err(Barred::Stale),
            _ => Ok(()),
        }
    }

    /// Whether a book that is admitted needs an undo.
    pub fn needs_undo(&self, entry: &Entry) -> bool {
        self.filers.seats.contains_key(&entry.seat)
    }

    /// [`Session::admits`] for a book that comes with this undo.
    pub(crate) fn admits_with(
        &self,
        record: &Counters,
        limits: &Limits,
        book: &Posted,
        undo: Option<&Posted>,
    ) -> Result<(), Barred> {
        self.admits(record, limits, &book.entry)?;
        let wanted = book.entry.replaces.filter(|_| self.needs_undo(&book.entry));
        if undo.map(Posted::digest) == wanted { Ok(()) } else { Err(Barred::WrongUndo) }
    }

    /// How many more books the ledger would now take from a carrier. Once a full tranche waits, its
    /// books among those count too, which bounds the live ones. Books that are being folded never
    /// count, so the links carry the next tranche meanwhile.
    pub(crate) fn places_of(&self, limits: &Limits, committee: Committee, carrier: Party) -> usize {
        let Some(terms) = &self.terms.filers else { return 0 };
        let filers = &self.filers;
        let takes_a_place = |id: &DealingId| {
            !filers.is_complete(*id) || (filers.is_full && !filers.is_in_tranche(*id))
        };
        let taken = filers.carried_by(carrier).filter(takes_a_place);
        let taken = taken.map(|id| self.weight_of(limits, id)).sum();
        terms.carried_at_once(limits, committee).saturating_sub(taken)
    }

    /// How many books a live one counts as. Its blobs can be most of what the ledger keeps of it.
    pub(super) fn weight_of(&self, limits: &Limits, id: DealingId) -> usize {
        let dealings = self.filers.books[&id].dealings(id);
        let blobs: usize = dealings.map(|id| self.avss.dealings[&id].dispersed.len()).sum();
        1 + blobs / limits.filers.blobs_per_book
    }

    /// Whether a seat has no complete book, and none that this carrier carries.
    pub(crate) fn is_seat_free(&self, carrier: Party, seat: u32) -> bool {
        let is_its = |id: DealingId| self.filers.books[&id].entry.seat == seat;
        !self.filers.complete.contains_key(&seat) && !self.filers.carried_by(carrier).any(is_its)
    }

    pub(crate) fn apply_filers(
        &mut self,
        env: &mut Env,
        author: Party,
        motion: Motion,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(self.terms.filers.is_some())?;
        match motion {
            Motion::Carry(book, undo) => self.carry(env, author, &book, undo.as_deref()),
            Motion::Cut(lot) => self.call_cut(author, lot),
            Motion::Folded { lot, root } => self.folded(env, author, lot, root),
            Motion::Lost(before) => self.log_loss(env, author, before),
            Motion::Second(member, before) => self.second_loss(env, author, member, before),
        }
    }

    fn carry(
        &mut self,
        env: &mut Env,
        carrier: Party,
        book: &Posted,
        undo: Option<&Posted>,
    ) -> Result<(), Rejected> {
        Rejected::Discredited.unless(!env.record.convicts.contains_key(&carrier))?;
        Rejected::Rationed.unless(self.places_of(env.limits, env.committee, carrier) > 0)?;
        Rejected::WrongPhase
            .unless(self.admits_with(env.record, env.limits, book, undo).is_ok())?;
        Rejected::Repeated.unless(self.is_seat_free(carrier, book.entry.seat))?;
        for Posted { seeded, .. } in [book].into_iter().chain(undo) {
            let is_seeded =
                seeded.is_subset(env.committee.all()) && seeded.len() == env.committee.t();
            Rejected::Malformed.unless(is_seeded)?;
        }

        let id = env.record.next_id.id();
        let live = Book { entry: book.entry, label: book.label, undo: undo.map(|undo| undo.entry) };
        self.filers.books.insert(id, live);
        self.filers.carried.entry(carrier).or_default().insert(id);
        for posted in [book].into_iter().chain(undo) {
            let id = env.record.take_id();
            let digest = posted.digest();
            let dealing =
                Dealing::new(id, carrier, Purpose::Book(id), posted.seeded, posted.header, digest);
            self.avss.dealings.insert(id, dealing);
        }
        Ok(())
    }

    /// Whether the ledger would now hear this member's word that it lost something. Beyond the ration that
    /// needs [leave](crate::context::pleas). A sealed session hears no such plea, as each loss may cost it an attempt.
    pub(crate) fn hears_loss(&self, member: Party) -> bool {
        self.filers.losses_of(member) < RATION
            || !self.is_sealed() && !self.filers.pleas.contains_key(&member)
    }

    fn log_loss(&mut self, env: &Env, author: Party, before: u8) -> Result<(), Rejected> {
        Rejected::Repeated.unless(before == self.filers.losses_of(author))?;
        Rejected::Rationed.unless(self.hears_loss(author))?;
        match before < RATION {
            true => self.take_loss(env, author),
            false => _ = self.filers.pleas.insert(author, Default::default()),
        }
        Ok(())
    }

    fn second_loss(
        &mut self,
        env: &Env,
        author: Party,
        member: Party,
        before: u8,
    ) -> Result<(), Rejected> {
        Rejected::Repeated.unless(before == self.filers.losses_of(member))?;
        let seconds = self.filers.pleas.get_mut(&member).ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless(seconds.insert(author))?;
        if seconds.len() > env.committee.t() {
            self.filers.pleas.remove(&member);
            self.take_loss(env, member);
        }
        Ok(())
    }

    /// The member's stale votes must complete no book. A complete one leaves the ledger by itself.
    fn take_loss(&mut self, env: &Env, author: Party) {
        self.filers.losses.insert(author, self.filers.losses_of(author).saturating_add(1));
        self.filers.refold = Some(env.record.next_id);
        for id in self.incomplete_books() {
            if self.avss.dealings[&id].dealer == author {
                self.drop_book(id);
                continue;
            }
            for id in self.filers.books[&id].dealings(id) {
                let dealing =
                    self.avss.dealings.get_mut(&id).expect("a live book has its dealings");
                dealing.acks.remove(author);
                dealing.complete = false;
                for blob in dealing.dispersed.values() {
                    self.blobs.entry(*blob).and_modify(|blob| blob.holders.remove(author));
                }
            }
        }
    }

    fn incomplete_books(&self) -> Vec<DealingId> {
        self.filers.books.keys().copied().filter(|id| !self.filers.is_complete(*id)).collect()
    }

    /// Whether a complaint about a live book, or about its undo, was upheld.
    pub fn is_condemned(&self, id: DealingId) -> bool {
        self.filers.books[&id].dealings(id).any(|id| self.avss.dealings[&id].upheld)
    }

    /// Drops the books that can no longer count, and notes those that have become complete. A book
    /// in the tranche stays whatever is found: if liars could void a tranche with one cheat, they
    /// would keep every fold from finishing.
    pub(crate) fn settle_books(&mut self, env: &Env) {
        let is_void = |id: &DealingId| {
            let is_barred =
                self.admits(env.record, env.limits, &self.filers.books[id].entry).is_err();
            let is_convicts = env.record.convicts.contains_key(&self.avss.dealings[id].dealer);
            !self.filers.is_in_tranche(*id) && (is_barred || is_convicts || self.is_condemned(*id))
        };
        let void: Vec<_> = self.filers.books.keys().copied().filter(is_void).collect();
        void.into_iter().for_each(|id| self.drop_book(id));

        for id in self.incomplete_books() {
            let book = &self.filers.books[&id];
            if !book.dealings(id).all(|id| self.avss.dealings[&id].complete) {
                continue;
            }
            let first = *self.filers.complete.entry(book.entry.seat).or_insert(id);
            if first != id {
                self.drop_book(id);
            }
        }
    }

    pub(super) fn drop_live_books(&mut self) {
        for id in Vec::from_iter(self.filers.books.keys().copied()) {
            self.drop_book(id);
        }
    }

    /// Removes a live book, with its undo.
    pub(super) fn drop_book(&mut self, id: DealingId) {
        let carrier = self.avss.dealings[&id].dealer;
        if self.filers.is_complete(id) {
            self.filers.complete.remove(&self.filers.books[&id].entry.seat);
        }
        self.filers.carried.entry(carrier).or_default().remove(&id);
        let book = self.filers.books.remove(&id).expect("it is live");
        book.dealings(id).for_each(|id| self.remove_dealing(id));
    }
}
