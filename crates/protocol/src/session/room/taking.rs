//! Whose books this party takes.
//!
//! Shares that it has acked stand behind receipts, so it can never give them back. It therefore keeps
//! the disk for a whole session in reserve, and takes books freely only beside that. The first sealed
//! session may use the reserve. So may an open one whose books do not complete without this party, but
//! only if every session that may seal before it could still run. Otherwise it stands aside: the
//! dealers disperse its shares, and it fetches them when their session's turn has come.

use super::{
    Room,
    books::{Books, Need},
};
use crate::{Cutoff, Means, Terms, ledger::Session, runtime::context::Cx};
use tidewater_base::Committee;

impl Room {
    /// Counts the lacking books of these sessions as held, where it has the disk for them.
    pub(super) fn take_books(
        &mut self,
        cx: &mut Cx,
        means: &Means,
        sessions: &[&Session],
        holders: &[&Session],
        unopened: &[&Terms],
    ) {
        let mut needs = std::mem::take(&mut self.need);
        needs.retain(|id, _| self.books.contains_key(id));
        let first = sessions.first().filter(|it| it.is_sealed()).map(|it| it.id);
        for session in sessions {
            let books = self.books[&session.id];
            if books.lacking == 0 {
                continue;
            }
            self.books.insert(
                session.id,
                Books { held: books.held + books.lacking, lacking: 0, ..books },
            );
            let spare = self.disk_for(means, session).checked_sub(self.taken());
            let leaves = |kept: u64| spare.is_some_and(|spare| kept <= spare);
            if leaves(self.reserve(sessions, holders, unopened)) {
                continue;
            }
            let mut is_needed = first == Some(session.id);
            if !session.is_sealed() {
                let need = Need::after(needs.remove(&session.id), cx, books.wanted);
                is_needed = matches!(need, Some(Need::Shown));
                needs.extend(need.map(|need| (session.id, need)));
            }
            let stock = holders.iter().map(|it| self.rest(it)).fold(0, u64::saturating_add);
            let others = sessions.iter().filter(|it| it.id != session.id);
            let ahead = others.filter(|it| self.may_precede(cx.committee, it, session));
            let ahead = ahead.map(|it| self.least(it));
            let unopened = unopened.iter().filter(|_| books.filled.is_none());
            let unopened = unopened.map(|terms| self.needs_of(terms).least);
            let kept = ahead.chain(unopened).fold(self.rest(session).max(stock), u64::max);
            if !is_needed || !leaves(kept) {
                self.books.insert(session.id, books);
            }
        }
        self.need = needs;
    }

    /// The disk that it keeps while it has the choice: for one more session like the largest, and for
    /// the stock that is being made beside any other session's books. The bank's figures will come too.
    fn reserve(&self, sessions: &[&Session], holders: &[&Session], unopened: &[&Terms]) -> u64 {
        let all = sessions.iter().map(|it| &it.terms).chain(unopened.iter().copied());
        let largest = all.clone().map(|terms| self.needs_of(terms).estimate.disk).max();
        let stock = holders.iter().map(|it| self.to_run(it)).fold(0, u64::saturating_add);
        let others = sessions.iter().filter(|it| holders.iter().all(|holder| holder.id != it.id));
        let books = others.map(|it| self.books[&it.id]).map(|it| it.lacking + it.to_come).max();
        let figures: u64 = all.map(|terms| self.needs_of(terms).figures_to_come).sum();
        largest.unwrap_or(0).max(stock.saturating_add(books.unwrap_or(0))).saturating_add(figures)
    }

    /// Whether `session` must leave the disk that `other` needs. Of those with a quorum's books, all
    /// parties favour the same one, or each could take another's and none complete.
    fn may_precede(&self, committee: Committee, other: &Session, session: &Session) -> bool {
        if session.is_sealed() {
            return false;
        }
        let [theirs, own] = [other, session].map(|it| self.books[&it.id]);
        let time =
            |it: &Session| if let Cutoff::At(time) = it.closing.cutoff { time } else { u64::MAX };
        let is_expected = !other.is_overdue(committee);
        let is_due_first = time(other) < time(session) && time(session) < u64::MAX && is_expected;
        let has_stake = theirs.wanted.is_some() || theirs.held > 0 && is_expected;
        let is_filled_first =
            theirs.filled.is_some() && (time(other), theirs.filled) < (time(session), own.filled);
        own.filled.is_none() || other.is_sealed() || is_due_first || has_stake && is_filled_first
    }
}
