//! Whose books this party takes.
//!
//! Shares that it has acked stand behind receipts, so it can never give them back. It therefore keeps
//! the disk for a whole session in reserve, and takes books freely only beside that. The first sealed
//! session may use the reserve. So may an open one that does not come to rest without this party, but
//! only if every session that may seal before it could still run. Otherwise it stands aside: the
//! dealers disperse its shares, and it fetches them when their session's turn has come.
//!
//! A correction lies beside its draft until it is accepted. The estimate has room for them all, but
//! where other sessions have taken some of that, they take turns.

use super::{
    Room,
    books::{Lacks, Need, unfinished},
};
use crate::{Cutoff, DealingId, Means, SessionId, Terms, context::cx::Cx, ledger::Session};
use std::collections::BTreeMap;
use tidewater_base::Committee;

impl Room {
    /// Takes the books of these sessions out of `lacks`, and counts them as held, where it has the disk.
    pub(super) fn take_books(
        &mut self,
        cx: &mut Cx,
        means: &Means,
        sessions: &[&Session],
        holders: &[&Session],
        unopened: &[&Terms],
        lacks: &mut BTreeMap<SessionId, Lacks>,
    ) {
        self.need.retain(|id, _| self.books.contains_key(id));
        for (nth, session) in sessions.iter().enumerate() {
            let Some(lacks) = lacks.get_mut(&session.id).filter(|it| !it.is_empty()) else {
                continue;
            };
            let lacking = self.books[&session.id].lacking;
            let reserve = |room: &Self| room.reserve(sessions, holders, unopened);
            if self.take(means, session, lacking, reserve) {
                lacks.clear();
                continue;
            }
            let is_needed =
                if session.is_sealed() { nth == 0 } else { self.is_needed(cx, session) };
            if !is_needed {
                continue;
            }
            let kept = |room: &Self| room.kept(cx.committee, session, sessions, holders, unopened);
            let corrections = corrections(cx, session);
            let later: u64 = corrections.iter().filter_map(|id| lacks.get(id)).sum();
            if later < lacking && !self.take(means, session, lacking - later, kept) {
                continue;
            }
            lacks.retain(|id, _| corrections.contains(id));
            for (place, id) in corrections.iter().enumerate() {
                let Some(&bytes) = lacks.get(id) else { continue };
                // Beyond the estimate, the others leave the run its disk, and the first its own.
                let spare = if place == 0 { 0 } else { self.needs_of(&session.terms).rest + bytes };
                let kept = |room: &Self| kept(room).max(spare.min(room.to_run(session)));
                if !self.take(means, session, bytes, kept) {
                    break;
                }
                lacks.remove(id);
            }
        }
    }

    /// Counts so much more of a session's books as held, if that leaves the disk that must be `kept`.
    fn take(
        &mut self,
        means: &Means,
        session: &Session,
        bytes: u64,
        kept: impl Fn(&Self) -> u64,
    ) -> bool {
        let books = self.books[&session.id];
        self.books.insert(session.id, books.taking(bytes));
        let spare = self.disk_for(means, session).checked_sub(self.taken());
        let fits = spare.is_some_and(|spare| kept(self) <= spare);
        if !fits {
            self.books.insert(session.id, books);
        }
        fits
    }

    fn is_needed(&mut self, cx: &mut Cx, session: &Session) -> bool {
        let need = Need::after(self.need.remove(&session.id), cx, session);
        self.need.extend(need.map(|need| (session.id, need)));
        matches!(need, Some(Need::Shown))
    }

    /// The disk that it keeps even from a session that needs it: for that one's run, for the stock that
    /// is being made, and for each session that may come first.
    fn kept(
        &self,
        committee: Committee,
        session: &Session,
        sessions: &[&Session],
        holders: &[&Session],
        unopened: &[&Terms],
    ) -> u64 {
        let stock = holders.iter().map(|it| self.rest(it)).fold(0, u64::saturating_add);
        let others = sessions.iter().filter(|it| it.id != session.id);
        let ahead = others.filter(|it| self.may_precede(committee, it, session));
        let ahead = ahead.map(|it| self.least(it));
        let unopened = unopened.iter().filter(|_| self.books[&session.id].filled.is_none());
        let unopened = unopened.map(|terms| self.needs_of(terms).least);
        ahead.chain(unopened).fold(self.rest(session).max(stock), u64::max)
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
        let has_stake =
            theirs.held > 0 && is_expected || theirs.lacking > 0 && unfinished(other).is_some();
        let is_filled_first =
            theirs.filled.is_some() && (time(other), theirs.filled) < (time(session), own.filled);
        own.filled.is_none() || other.is_sealed() || is_due_first || has_stake && is_filled_first
    }
}

/// The pending books that would replace accepted ones. All parties take the oldest first, or each could
/// take another and none complete. One whose dealer is gone holds up no other.
fn corrections(cx: &Cx, session: &Session) -> Vec<DealingId> {
    let gone = cx.gone();
    let filings = session.filings.values();
    let mut pending = Vec::from_iter(filings.filter_map(|it| it.accepted.and(it.pending)));
    pending.sort_by_key(|id| (gone.contains(session.avss.dealings[id].dealer), *id));
    pending
}
