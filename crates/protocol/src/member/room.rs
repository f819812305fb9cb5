//! Which of the running sessions this party has the memory for, and the disk if that is below the
//! [budget](crate::session::Budget).
//!
//! The ledger keeps all sessions within the budget, so a party that has as much refuses nothing for want of
//! disk. One that has less stays within its own, and counts among the t for the sessions that it leaves out.
//! Results are delivered in order, so if the first sealed one is among those, it votes for the rest to make way.

use super::resources::Resources;
use crate::{
    SessionId,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::{Dealing, Session},
    session::Motion,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring;
use tidewater_base::{Disk, Table};
use tidewater_program::Footprint;

const HOLDERS: Table<(), BTreeSet<SessionId>> = Table::public("room", 1);

/// What a party has room for in one session.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Space {
    /// The party only deals its own book.
    Nothing,
    /// The party keeps its shares of its own book too. To disperse them would make its bank's
    /// receipt the last.
    OwnBook,
    OnlyBooks,
    ForOneStock,
    /// The old stock, and a refill beside it.
    ForTwoStocks,
}

#[derive(Default)]
pub(crate) struct Room {
    /// The sessions that it makes stock and evaluates in.
    holders: BTreeSet<SessionId>,
    /// The sessions in `holders` that need a refill, and have the disk for it.
    refills: BTreeSet<SessionId>,
    /// What it has for the other sessions, if their books no longer fit beside those.
    cramped: Option<Space>,
    /// For each session, runs from the first vote to make way for it.
    pleas: BTreeMap<SessionId, Timer>,
    /// The sessions whose next books or lot the disk has no free space for.
    pub starved: BTreeSet<SessionId>,
    /// The charges of the kept nights that this party has left out. They take none of its disk.
    pub left_out: u64,
}

/// A running session that this party works for, or has stock of.
pub(crate) struct Claim<'a> {
    pub session: &'a Session,
    /// The session's estimated memory with faults, once its plan is here.
    pub memory: Option<u64>,
    pub is_approved: bool,
}

impl Room {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { holders: HOLDERS.get(disk, &()).unwrap_or_default(), ..Self::default() }
    }

    pub fn has(&self, session: &Session) -> bool {
        self.holders.contains(&session.id)
    }

    pub fn holders(&self) -> impl Iterator<Item = SessionId> {
        self.holders.iter().copied()
    }

    pub fn space(&self, session: &Session) -> Space {
        match (self.has(session), self.refills.contains(&session.id)) {
            (false, _) => self.cramped.unwrap_or(Space::OnlyBooks),
            (true, false) => Space::ForOneStock,
            (true, true) => Space::ForTwoStocks,
        }
    }

    /// Whether a session is on this disk. One that it leaves out is not, unless it had stored some of its books by then.
    fn takes_disk(&self, cx: &Cx, session: &Session) -> bool {
        let has_stored = |it: &Dealing| (it.acks - it.seeded).contains(cx.me);
        self.has(session) || session.avss.dealings.values().any(has_stored)
    }

    /// What the sessions leave of this disk, and how much more of that a usual night would take. From a party
    /// that has the budget, the ledger keeps them away.
    pub fn left_for_kept(&self, cx: &Cx, disk: u64) -> (u64, u64) {
        if cx.ledger.budget.bytes(cx.committee).is_some_and(|budget| budget <= disk) {
            return (disk, 0);
        }
        let own = cx.ledger.sessions.values().filter(|it| self.takes_disk(cx, it));
        let taken = own.map(|session| {
            let run = if self.has(session) { session.to_run(cx.committee) } else { 0 };
            session.charge(cx.committee).saturating_add(run)
        });
        let left = taken.fold(disk, u64::saturating_sub);
        let usual = Some(cx.ledger.budget.usual_night(cx.committee)).filter(|it| *it <= disk);
        (left, usual.unwrap_or(0).saturating_sub(disk - left))
    }

    /// Gives room to the claims in the ledger's order, which all parties share, for as long as they fit.
    pub fn share(&mut self, cx: &mut Cx, resources: &Resources, mut claims: Vec<Claim>) {
        let (ledger, committee) = (cx.ledger, cx.committee);
        let budget = ledger.budget.bytes(committee).unwrap_or(u64::MAX);
        // A disk that has filled up since the bank's approval is no reason to stop: the estimate may be
        // high, and the quorum may need this party.
        let approved = claims.iter().filter(|it| it.is_approved);
        let approved = approved.map(|it| it.session.terms.disk.whole()).max().unwrap_or(0);
        let small_disk =
            resources.disk.filter(|disk| *disk < budget).map(|disk| disk.max(approved));
        // Refills at most double what the ledger has given out, so a disk that holds that needs no look at each session.
        let small_disk = small_disk.filter(|disk| *disk < ledger.budget.used.saturating_mul(2));
        // A session that is not on this disk takes only its terms.
        let taken = |session: &Session| match self.takes_disk(cx, session) {
            true => session.charge(committee),
            false => session.terms.disk.empty,
        };
        let on_disk = small_disk.iter().flat_map(|_| ledger.sessions.values());
        let taken = BTreeMap::from_iter(on_disk.map(|session| (session.id, taken(session))));
        let own = ledger.kept.charge().saturating_sub(self.left_out) + taken.values().sum::<u64>();
        let fits = |holders: &[&Claim], refills: u64| {
            let rest = |it: &&Claim| it.session.terms.disk.whole() - taken[&it.session.id];
            small_disk
                .is_none_or(|disk| own + holders.iter().map(rest).sum::<u64>() + refills <= disk)
        };

        claims.sort_by_cached_key(|it| it.session.rank(committee));
        let (mut holders, waiting): (Vec<_>, Vec<_>) =
            claims.iter().partition(|it| self.has(it.session));
        for claim in waiting.into_iter().filter(|it| it.memory.is_some()) {
            // Every later result waits for the first, so that does not wait for memory.
            let is_first = claim.session.is_sealed() && claim.session.id == claims[0].session.id;
            holders.push(claim);
            let memory = holders.iter().filter_map(|it| it.memory).fold(0, u64::saturating_add);
            if !(fits(&holders, 0) && (is_first || resources.has_memory_for(memory))) {
                if is_first && fits(&[claim], 0) {
                    ask_for_way(cx, claim.session);
                }
                holders.pop();
                break;
            }
        }

        let (mut refills, mut refilled) = (BTreeSet::new(), 0);
        for Claim { session, .. } in &holders {
            let more = refilled + session.terms.disk.run;
            let is_allowed = session.preprocessing.refill.is_some()
                || session.may_refill() && ledger.budget.used.saturating_add(more) <= budget;
            if is_allowed && (self.refills.contains(&session.id) || fits(&holders, more)) {
                refills.insert(session.id);
                refilled = more;
            }
        }

        let cramped = small_disk.and_then(|disk| {
            let is_held = |session: &Session| holders.iter().any(|it| it.session.id == session.id);
            let (mut own_books, mut least) = (0, refilled);
            let mut with_books = ledger.charges(committee).saturating_sub(self.left_out) + refilled;
            for session in ledger.sessions.values() {
                let needs = session.terms.disk;
                let own = Footprint::stored(ring::bytes(&session.terms.shared) as u64);
                own_books += if is_held(session) { 0 } else { own };
                least += if is_held(session) { needs.whole() } else { needs.empty };
                with_books +=
                    if is_held(session) { needs.whole() - session.charge(committee) } else { 0 };
            }
            let space = if least + own_books <= disk { Space::OwnBook } else { Space::Nothing };
            (with_books > disk).then_some(space)
        });
        let holders = holders.iter().map(|it| it.session.id).collect();
        self.settle(cx, holders, refills, cramped);
        self.second_pleas(cx, &claims);
    }

    /// Joins a vote to make way once the session has not ended without that. So a liar's vote alone
    /// costs no stock, and nor does that of a member which the session can do without.
    fn second_pleas(&mut self, cx: &mut Cx, claims: &[Claim]) {
        let mut before = std::mem::take(&mut self.pleas);
        let undecided = claims.iter().map(|it| it.session).filter(|it| it.is_undecided());
        for session in undecided.filter(|it| !it.preprocessing.wants_way.is_empty()) {
            let mut timer = before.remove(&session.id).unwrap_or_default();
            if cx.after(&mut timer, cx.wait(Wait::MakeWay)) {
                ask_for_way(cx, session);
            }
            self.pleas.insert(session.id, timer);
        }
    }

    fn settle(
        &mut self,
        cx: &mut Cx,
        holders: BTreeSet<SessionId>,
        refills: BTreeSet<SessionId>,
        cramped: Option<Space>,
    ) {
        if (&holders, &refills, cramped) == (&self.holders, &self.refills, self.cramped) {
            return;
        }
        cx.changed = true;
        cx.epoch += 1;
        // Stock that was given up is erased before other stock takes its place.
        cx.thorough |= !self.holders.is_subset(&holders);
        (self.holders, self.refills, self.cramped) = (holders, refills, cramped);
        if self.holders.is_empty() {
            HOLDERS.remove(cx.disk, &());
        } else {
            HOLDERS.put(cx.disk, &(), &self.holders);
        }
    }
}

fn ask_for_way(cx: &mut Cx, session: &Session) {
    if session.is_undecided() && !session.preprocessing.wants_way.contains(cx.me) {
        cx.motion(session, Motion::MakeWay);
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(HOLDERS));
