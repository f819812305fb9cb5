//! Which sessions this party has room for, as its disk and memory must cover them all together.
//!
//! Books cannot be given back, so it takes a session's only while that session and each one ahead of
//! it could still run alone. A refusal may stall a session, so that is judged by the least that each
//! takes, and not by its estimate. Stock can be given back, but only by the ledger's leave and at the
//! cost of making it again. It makes stock and evaluates in the sessions that fit together. Results
//! are delivered in order, so if the first sealed one does not fit, it votes for the later ones to
//! make way.

/// Books count at their bare size. So beside another session's, they leave one part in so many of the
/// disk for the log and the store's own overhead.
const MARGIN: u64 = 12;
use super::{Motion, means::Means};
use crate::{
    Cutoff, DealingId, Ledger, Limits, SessionId, Terms,
    ledger::Session,
    runtime::{
        context::{Cx, Timer},
        waits::Wait,
    },
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{self, Extent};
use tidewater_base::{Committee, Digest, Disk, Table};
use tidewater_program::{Footprint, Plan};
use tidewater_sharing::blob;

const HOLDERS: Table<(), BTreeSet<SessionId>> = Table::public("room", 1);

#[derive(Default)]
pub(crate) struct Room {
    holders: BTreeSet<SessionId>,
    /// The sessions whose further books it has no disk for.
    full: BTreeSet<SessionId>,
    /// The disk that each session's books take, or are about to.
    books: BTreeMap<SessionId, u64>,
    /// The needs of each proposal that is approved or open, once its plan is here.
    needs: BTreeMap<Digest, Needs>,
    /// For each session, runs from the first vote to make way for it.
    pleas: BTreeMap<SessionId, Timer>,
}

#[derive(Clone, Copy, Default)]
struct Needs {
    estimate: Footprint,
    /// The disk for the shares that the other banks send.
    books: u64,
    /// The least disk that a run takes besides the books.
    rest: u64,
}

/// The disk that a party's shares and fragments of a session's books take, counting the books that
/// `counts` holds for.
fn disk_for_books(cx: &Cx, session: &Session, counts: impl Fn(DealingId) -> bool) -> u64 {
    let of = |id: DealingId, sections: &[Vec<Extent>]| {
        let dealing = &session.avss.dealings[&id];
        let shares: usize = sections.iter().map(|columns| ring::bytes(columns)).sum();
        let fragments = dealing.dispersed.len() * blob::fragment_len(cx.committee, shares as u64);
        (fragments + if dealing.seeded.contains(cx.me) { 0 } else { shares }) as u64
    };
    let of_banks = session.input_ids().map(|id| (id, &session.terms.sections));
    let of_filers = (session.terms.filers.iter())
        .flat_map(|terms| session.filers.dealings().map(|id| (id, &terms.sections)));
    let books = of_banks.chain(of_filers).filter(|(id, _)| counts(*id));
    books.map(|(id, sections)| of(id, sections)).sum()
}

impl Room {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { holders: HOLDERS.get(disk, &()).unwrap_or_default(), ..Self::default() }
    }

    pub fn takes_books(&self, session: &Session) -> bool {
        !self.full.contains(&session.id)
    }

    pub fn has(&self, session: &Session) -> bool {
        self.holders.contains(&session.id)
    }

    /// Whether a session waits for room, and not for its plan.
    pub fn is_short_for(&self, session: &Session) -> bool {
        !self.has(session) && self.needs.contains_key(&session.terms.proposal)
    }

    /// What a proposal needs. It is estimated only once.
    pub fn weigh(&mut self, limits: &Limits, terms: &Terms, plan: &Plan) -> Footprint {
        let needs = self.needs.entry(terms.proposal).or_insert_with(|| {
            let estimate = plan.footprint().when(terms.cold);
            let rest = plan.least_disk(estimate.disk, limits.checkpoint_bytes);
            Needs { estimate, books: plan.input_bytes(), rest }
        });
        needs.estimate
    }

    fn needs_of(&self, terms: &Terms) -> Footprint {
        self.needs.get(&terms.proposal).copied().unwrap_or_default().estimate
    }

    /// The least that a session takes of the disk beyond so much for its `books`.
    fn least(&self, session: &Session, committee: Committee, books: u64) -> u64 {
        let needs = self.needs.get(&session.terms.proposal).copied().unwrap_or_default();
        let awaits_books = !session.is_sealed() && !session.is_overdue(committee);
        let to_come = if awaits_books { needs.books.saturating_sub(books) } else { 0 };
        needs.rest.saturating_add(to_come).min(needs.estimate.disk.saturating_sub(books))
    }

    /// What a session may take of the disk beyond the books that are counted for it.
    fn to_run(&self, session: &Session) -> u64 {
        let books = self.books.get(&session.id).copied().unwrap_or(0);
        self.needs_of(&session.terms).disk.saturating_sub(books)
    }

    /// The disk for all books, and for the rest of what these sessions need.
    fn disk_with<'s>(&self, running: impl IntoIterator<Item = &'s Session>) -> u64 {
        let rest = running.into_iter().map(|session| self.to_run(session));
        self.books.values().copied().chain(rest).fold(0, u64::saturating_add)
    }

    /// The disk that is held by sessions which could seal after a new one of this name. An overdue
    /// one gives its stock up, when that opens or when it needs the disk.
    pub fn ahead_of(&self, ledger: &Ledger, committee: Committee, name: &str) -> u64 {
        let held = |session: &Session| {
            let has_stock = self.has(session) && !session.is_overdue(committee);
            let books = self.books.get(&session.id).copied().unwrap_or(0);
            books + if has_stock { self.to_run(session) } else { 0 }
        };
        let others = ledger.sessions.values().filter(|it| !it.is_sealed() && it.terms.name != name);
        others.map(held).fold(0, u64::saturating_add)
    }

    /// Gives room to the `undelivered` sessions in the ledger's order, which all parties share, for as
    /// long as they fit. Each comes with whether this party works for it.
    pub fn share(
        &mut self,
        cx: &mut Cx,
        means: &Means,
        approvals: &BTreeMap<String, Terms>,
        undelivered: &[(&Session, bool)],
        holds: impl Fn(SessionId, DealingId) -> bool,
    ) {
        let known = undelivered.iter().map(|(it, _)| &it.terms).chain(approvals.values());
        let live: BTreeSet<_> = known.map(|terms| terms.proposal).collect();
        self.needs.retain(|proposal, _| live.contains(proposal));
        // A disk that has filled up since the bank's approval is no reason to stop: the estimate
        // may be high, and the quorum may need this party.
        let is_approved = |it: &Session| approvals.get(&it.terms.name) == Some(&it.terms);
        let disk_for = |room: &Self, session: &Session| {
            let least = if is_approved(session) { room.needs_of(&session.terms).disk } else { 0 };
            means.disk.unwrap_or(u64::MAX).max(least)
        };

        let sessions = undelivered.iter().filter(|(it, works)| *works || self.has(it));
        let mut sessions: Vec<_> = sessions.map(|(session, _)| *session).collect();
        sessions.sort_by_cached_key(|session| (session.is_parked(), session.rank(cx.committee)));
        let running: Vec<_> = sessions.iter().copied().filter(|it| it.is_running()).collect();
        let first = running.first().copied().filter(|it| it.is_sealed());
        let (mut holders, waiting): (Vec<&Session>, Vec<_>) =
            running.into_iter().partition(|it| self.has(it));

        let committee = cx.committee;
        let held = |it: &Session| disk_for_books(cx, it, |id| holds(it.id, id));
        let named: BTreeMap<_, _> =
            sessions.iter().map(|it| (it.id, disk_for_books(cx, it, |_| true))).collect();
        self.books = sessions.iter().map(|it| (it.id, held(it))).collect();
        self.books.extend(holders.iter().map(|it| (it.id, named[&it.id])));
        let least = |room: &Self, it: &Session| room.least(it, committee, named[&it.id]);
        // The cut-offs that this bank has promised to meet, and the disk that each may yet take.
        let promised = sessions.iter().filter(|it| is_approved(it) && !it.is_sealed());
        let promised = promised.filter(|it| !it.is_parked() && !it.is_overdue(committee));
        let promised = promised.filter_map(|it| match it.closing.cutoff {
            Cutoff::At(time) => Some((time, self.to_run(it))),
            Cutoff::Manual => None,
        });
        let promised: Vec<_> = promised.collect();
        let mut full = BTreeSet::new();
        // The most that a session which is ahead still needs, and the stock that is being made.
        let mut ahead = 0;
        let mut taken = self.disk_with([]);
        let stock = holders.iter().map(|it| least(self, it)).fold(0, u64::saturating_add);
        for session in &sessions {
            let more = named[&session.id] - self.books[&session.id];
            let alone = least(self, session);
            let is_earlier = |time| matches!(session.closing.cutoff, Cutoff::At(own) if time < own);
            let earlier = promised.iter().filter(|it| !session.is_sealed() && is_earlier(it.0));
            let kept = earlier.map(|it| it.1).fold(alone.max(ahead).max(stock), u64::max);
            let disk = disk_for(self, session);
            let has_company = taken > self.books[&session.id];
            let spare = (disk - if has_company { disk / MARGIN } else { 0 }).saturating_sub(taken);
            if more > 0 && more.saturating_add(kept) > spare {
                full.insert(session.id);
                continue;
            }
            taken += more;
            self.books.insert(session.id, named[&session.id]);
            let is_expected = !session.is_parked() && !session.is_overdue(committee);
            if is_expected && named[&session.id] > 0 && alone <= spare - more {
                ahead = ahead.max(alone);
            }
        }

        for session in waiting {
            if !self.needs.contains_key(&session.terms.proposal) {
                continue;
            }
            let with_it = || holders.iter().copied().chain([session]);
            let memory = with_it().map(|it| self.needs_of(&it.terms).memory);
            let memory = memory.fold(0, u64::saturating_add);
            let mut all =
                Footprint { memory, disk: self.disk_with(with_it()), ..Footprint::default() };
            if !session.is_sealed() {
                // It leaves disk for any other, which may seal first.
                let is_other = |name: &String| with_it().all(|it| it.terms.name != *name);
                let open = sessions.iter().filter(|it| is_other(&it.terms.name));
                let unopened = approvals.values().filter(|it| !cx.ledger.names.contains(&it.name));
                let unopened = unopened.map(|terms| self.needs_of(terms).disk);
                let largest = open.map(|it| self.to_run(it)).chain(unopened).max();
                all.disk = all.disk.saturating_add(largest.unwrap_or(0));
            }
            // Every later result waits for the first, so that does not wait for memory.
            if first.is_some_and(|first| first.id == session.id) {
                let disk = disk_for(self, session);
                if all.disk > disk {
                    // Books do not make way, so beside them it runs if it can at all.
                    let refused = named[&session.id] - self.books[&session.id];
                    let books = self.disk_with([]).saturating_add(refused);
                    if books.saturating_add(least(self, session)) > disk {
                        break;
                    }
                    if !holders.is_empty() {
                        ask_for_way(cx, session);
                        break;
                    }
                }
            } else if means.shortfall(&all).is_some() {
                break;
            }
            full.remove(&session.id);
            holders.push(session);
        }

        self.second_pleas(cx);
        self.settle(cx, holders.iter().map(|session| session.id).collect(), full);
    }

    /// Joins a vote to make way once the session has not ended without that. So a liar's vote alone
    /// costs no stock, and nor does that of a member which the session can do without.
    fn second_pleas(&mut self, cx: &mut Cx) {
        let mut before = std::mem::take(&mut self.pleas);
        let undecided = cx.ledger.sessions.values().filter(|it| it.is_undecided());
        for session in undecided.filter(|it| !it.preprocessing.wants_way.is_empty()) {
            let mut timer = before.remove(&session.id).unwrap_or_default();
            if cx.after(&mut timer, cx.wait(Wait::MakeWay)) {
                ask_for_way(cx, session);
            }
            self.pleas.insert(session.id, timer);
        }
    }

    fn settle(&mut self, cx: &mut Cx, holders: BTreeSet<SessionId>, full: BTreeSet<SessionId>) {
        if holders == self.holders && full == self.full {
            return;
        }
        cx.changed = true;
        cx.epoch += 1;
        // Stock that was given up is erased before other stock takes its place.
        cx.thorough |= !self.holders.is_subset(&holders);
        self.full = full;
        self.holders = holders;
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
