//! The disk budget: one figure, within which the ledger keeps what all sessions take of a member's disk.
//!
//! Books stand behind receipts, so they cannot be given back. Stock can. A session is therefore charged
//! for all the books that it may come to have once a quorum has filed, and before that for those that it
//! has. Until then it opens, and takes each book, only if the whole of it fits beside the others' charges,
//! with the largest run. So whichever session seals first can run, once the others have
//! [given their stock up](super::places). And the last to take a book can take them all, so sessions that
//! are filed for together never wait for each other in a circle.
//!
//! That must hold also if a night that had no book gets its quorum after all, since its terms then stay. So a session
//! opens only if it is not [crowded](Ledger::crowding), and leaves no other so that is still awaited.
//!
//! A query may have no book at all, so its seal waits as a book would.
//!
//! A night that no quorum submits for may never end. So it takes a book only if all such nights then still
//! leave the disk for a whole one. Those without any book [lapse](super::lapsing) when that needs their disk.
//!
//! A reader's seal may wait for a night that it reads. So it takes no disk that this night needs, for as long as the
//! night may yet be waited for.

use crate::{
    Cutoff, Ledger, Terms,
    kept::Keeps,
    ledger::{Session, SessionPhase},
};
use tidewater_base::Committee;

/// A sum of sizes from terms, which the ledger does not bound.
fn total(bytes: impl IntoIterator<Item = u64>) -> u64 {
    bytes.into_iter().fold(0, u64::saturating_add)
}

impl Terms {
    fn reads(&self, night: &str) -> bool {
        self.kept.reads.iter().any(|read| read.names(night))
    }
}

impl Session {
    /// Whether a quorum's books are in the ledger. Pending ones count, as nothing more is asked before they complete.
    pub(crate) fn is_filled(&self, committee: Committee) -> bool {
        let filed = self.filings.values().filter(|it| it.accepted.or(it.pending).is_some());
        self.is_sealed() || filed.count() >= committee.quorum()
    }

    /// Whether it will run without any further word of a bank's.
    pub(super) fn is_wanted(&self, committee: Committee) -> bool {
        self.terms.kept.is_query || self.submitters().len() >= committee.quorum()
    }

    fn has_filers(&self) -> bool {
        !self.filers.seats.is_empty() || !self.filers.books.is_empty()
    }

    /// Whether a session on these terms reads what this one keeps.
    pub(super) fn is_read_by(&self, terms: &Terms) -> bool {
        self.keeps().is_some() && !self.is_abandoned() && terms.reads(&self.terms.name)
    }

    /// Whether it reads that night, and has the time to wait for it. Until its own cut-off, the night may still be
    /// extended or filed for. A query deals no pads while it waits.
    pub(super) fn can_wait_for(&self, committee: Committee, night: &Session) -> bool {
        !self.terms.kept.is_query && !self.is_overdue(committee) && night.is_read_by(&self.terms)
    }

    /// Whether it has a cut-off to come, and is to run before a session on these terms. A night runs before its
    /// readers, however far it is extended.
    fn is_due_before(&self, committee: Committee, terms: &Terms, cutoff: Cutoff) -> bool {
        let Cutoff::At(own) = self.closing.cutoff else { return false };
        let is_earlier = matches!(cutoff, Cutoff::At(theirs) if own < theirs);
        !self.is_overdue(committee)
            && (self.is_read_by(terms) || is_earlier && !self.terms.reads(&terms.name))
    }

    /// The disk that it cannot be made to give back.
    pub(crate) fn charge(&self, committee: Committee) -> u64 {
        let needs = &self.terms.disk;
        if self.is_abandoned() {
            return needs.empty;
        } else if self.is_filled(committee) {
            return needs.full;
        }
        let held = total([
            needs.empty,
            needs.banks_book.saturating_mul(self.input_ids().count() as u64),
            needs.filers_book.saturating_mul(self.filers.dealings().count() as u64),
            if self.has_filers() { needs.folds } else { 0 },
        ]);
        held.min(needs.full)
    }

    /// Before its seal, that and the room for what it is to keep.
    pub(super) fn held(&self, committee: Committee) -> u64 {
        total([self.charge(committee), self.keeps().map_or(0, Keeps::charge)])
    }

    /// The stocks that it has disk for: its own, and a refill if it has one.
    pub(crate) fn stocks(&self) -> u64 {
        1 + u64::from(self.preprocessing.refill.is_some())
    }

    /// The disk for those and for its evaluation.
    pub fn run_bytes(&self) -> u64 {
        self.terms.disk.run.saturating_mul(self.stocks())
    }

    /// What it needs beyond its charge to run to its end.
    pub(crate) fn to_run(&self, committee: Committee) -> u64 {
        total([self.terms.disk.full.saturating_sub(self.charge(committee)), self.run_bytes()])
    }
}

impl Ledger {
    /// The charges of all sessions and kept nights.
    pub(crate) fn charges(&self, committee: Committee) -> u64 {
        total(self.sessions.values().map(|it| it.charge(committee)).chain([self.kept.charge()]))
    }

    /// The same, without the sessions that would lapse if their disk were needed.
    pub(crate) fn firm_charges(&self, committee: Committee) -> u64 {
        self.charges(committee).saturating_sub(self.held_by_deserted(committee))
    }

    pub(super) fn held_by_deserted(&self, committee: Committee) -> u64 {
        total(self.deserted(committee).map(|session| session.held(committee)))
    }

    /// Whether the budget lets a session take another book now.
    pub fn has_disk_for_book(&self, committee: Committee, session: &Session) -> bool {
        session.is_filled(committee)
            || self.fits_with_books(committee, session)
                && (self.leaves_a_night(committee, session) || session.is_wanted(committee))
    }

    /// Whether a session may be sealed once that is due.
    pub(crate) fn may_seal(&self, committee: Committee, session: &Session) -> bool {
        !self.awaits_a_night(committee, session)
            && (!session.terms.kept.is_query || self.has_disk_for_book(committee, session))
    }

    /// Whether the whole of a session fits.
    fn fits_with_books(&self, committee: Committee, session: &Session) -> bool {
        let (terms, cutoff) = (&session.terms, session.closing.cutoff);
        let goes_first = |other: &Session| {
            other.is_due_before(committee, terms, cutoff) || session.can_wait_for(committee, other)
        };
        self.excess_beside(committee, terms, goes_first) == 0
    }

    /// Whether only the disk that it leaves for such a night keeps a session from taking books.
    pub(crate) fn yields_to_its_night(&self, committee: Committee, session: &Session) -> bool {
        !session.is_filled(committee)
            && !self.fits_with_books(committee, session)
            && self.excess(committee, &session.terms, session.closing.cutoff) == 0
    }

    /// Whether the budget lets a session open on these terms.
    pub fn has_disk_to_open(&self, committee: Committee, terms: &Terms) -> bool {
        let may_lapse = self.deserted(committee).filter(|night| !night.is_read_by(terms));
        self.excess(committee, terms, terms.cutoff) <= self.held_by_deserted(committee)
            && self.crowding(committee, terms)
                <= total(may_lapse.map(|night| night.held(committee)))
    }

    /// By how much the budget falls short of letting a session on these terms, and each other that is awaited, run whole
    /// beside the charges that do not end by themselves. Those are the kept nights', and those of the sessions that lack
    /// a quorum of books.
    ///
    /// A night that is past its cut-off is awaited only if a quorum has submitted for it, or these terms read it. Nor
    /// is one that does not fit even without these terms, as after the budget has fallen. Either would hold up every
    /// later night.
    pub(super) fn crowding(&self, committee: Committee, terms: &Terms) -> u64 {
        let Some(budget) = self.budget.bytes(committee) else { return 0 };
        let others = self
            .sessions
            .values()
            .filter(|other| other.terms.name != terms.name && !other.is_filled(committee));
        let lasting =
            total(others.clone().map(|other| other.charge(committee)).chain([self.kept.charge()]));
        let is_awaited = |other: &&Session| {
            !other.is_overdue(committee) || other.is_wanted(committee) || other.is_read_by(terms)
        };
        let rests = others
            .filter(is_awaited)
            .map(|other| other.terms.disk.whole().saturating_sub(other.charge(committee)));
        let fitting = rests.filter(|rest| total([lasting, *rest]) <= budget);
        let for_others = fitting.map(|rest| total([lasting, rest, terms.disk.empty]));
        // A deserted night that it reads either runs first, or lapses at the reader's cut-off.
        let read = self.deserted(committee).filter(|night| night.is_read_by(terms));
        let in_its_way = lasting.saturating_sub(total(read.map(|night| night.held(committee))));
        for_others.fold(total([in_its_way, terms.disk.whole()]), u64::max).saturating_sub(budget)
    }

    /// Whether another whole night would fit, if this session took one more book and none that lacks a quorum ever ended.
    fn leaves_a_night(&self, committee: Committee, session: &Session) -> bool {
        let Some(budget) = self.budget.bytes(committee) else { return true };
        let (needs, own) = (&session.terms.disk, session.charge(committee));
        let folds = if session.has_filers() { 0 } else { needs.folds };
        let book = needs.banks_book.max(total([needs.filers_book, folds]));
        let mut held = total([self.kept.charge(), book.min(needs.full.saturating_sub(own))]);
        let mut night = needs.whole().max(self.budget.usual_night(committee));
        for other in self.sessions.values().filter(|it| !it.is_filled(committee)) {
            held = total([held, other.charge(committee)]);
            if !other.is_overdue(committee) && !other.is_parked() {
                night = night.max(other.terms.disk.whole());
            }
        }
        total([held, night]) <= budget
    }

    /// By how much the whole of a session passes the budget beside the others. It leaves the disk for those that
    /// are due before it.
    pub(super) fn excess(&self, committee: Committee, terms: &Terms, cutoff: Cutoff) -> u64 {
        self.excess_beside(committee, terms, |other| other.is_due_before(committee, terms, cutoff))
    }

    fn excess_beside(
        &self,
        committee: Committee,
        terms: &Terms,
        goes_first: impl Fn(&Session) -> bool,
    ) -> u64 {
        let Some(budget) = self.budget.bytes(committee) else { return 0 };
        let (mut books, mut largest_run, mut sealed_runs) = (terms.disk.full, terms.disk.run, 0);
        for other in self.sessions.values().filter(|other| other.terms.name != terms.name) {
            if (goes_first(other) || other.is_filled(committee)) && !other.is_abandoned() {
                books = total([books, other.terms.disk.full]);
                largest_run = largest_run.max(other.terms.disk.run);
            } else {
                books = total([books, other.charge(committee)]);
            }
            // No book takes the stock of an evaluation that has begun.
            if matches!(other.phase(), SessionPhase::Sealed(_)) && other.is_running() {
                sealed_runs = total([sealed_runs, other.run_bytes()]);
            }
        }
        total([books, self.kept.charge(), largest_run.max(sealed_runs)]).saturating_sub(budget)
    }
}
