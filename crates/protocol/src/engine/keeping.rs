//! One party's work on the kept nights: it gets its shares of each base, folds, and votes on expiry.
//!
//! A night's work rests while it has its shares and nothing is under way, so a turn costs little however many are kept.
//!
//! A party takes a night up only if its own disk holds that, and then stays with it. Of any other it saves no share,
//! vouches for nothing, and only votes on the expiry. It counts among the t for that night.

use super::{
    former::{FormerWork, open_base},
    night::NightWork,
};
use crate::{
    Cutoff, KeptPhase, KeptStatus, Lack, Ledger, MAX_DOCUMENT, Missing, SessionId, Topic,
    context::{
        cx::{Cx, Timer},
        pursuit::Pursuit,
        serving::Serve,
        view::View,
        waits::Wait,
    },
    filers::{
        self,
        fold::{Sources, base_shares},
    },
    kept::{
        BaseId, Keeper, KeptNight, Motion,
        first_lot::{self, FirstLots},
        store::{self, DESCRIPTIONS, KeeperDisk},
    },
    ledger::Session,
    member::{desk::Desk, proposals::Proposals},
    membership::freezes_bases,
    preprocessing::{stock::Stockroom, tape::Tape},
    results::Results,
    session::Request,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tidewater_base::{Digest, Disk, Party, PartySet, codec};
use tidewater_program::kept::Description;

/// The nights and their bases, and the bases that sessions read.
type Bases = Vec<(String, Option<BaseId>)>;

pub(crate) struct Keeping {
    works: BTreeMap<SessionId, KeptWork>,
    /// The keepers that it has no work for, for want of disk.
    left_out: BTreeSet<SessionId>,
    pub first_lots: FirstLots,
    /// The descriptions on the disk.
    described: BTreeSet<Digest>,
    pursuits: BTreeMap<Digest, Pursuit>,
    /// Runs while a timed cut-off is near.
    deference: Timer,
    /// With the count of used names, what the ledger had at the last sweep of the disk.
    swept: Option<(usize, Bases)>,
    /// Whether the others have gone on without this party. No work is then left but to erase what expires.
    pub is_outdated: bool,
}

struct KeptWork {
    tasks: NightWork,
    phase: KeptWorkPhase,
    /// The newest base, if this party has its shares of that.
    held: Option<BaseId>,
    former: Option<FormerWork>,
    /// Whether it lacks a Δ or a fragment that it vouched for. A fold in flight may need it.
    owes: bool,
    /// How many of the base's dealings it has lost, and since when none has come back.
    lost: (usize, Timer),
}

#[derive(Clone, Copy, PartialEq)]
enum KeptWorkPhase {
    /// This party has not looked at the night since it started.
    Unchecked,
    Working,
    /// This party lacks nothing, and has yet to erase what is of no more use.
    Tidying,
    Resting,
}

impl Keeping {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let (works, left_out, first_lots, pursuits, deference, swept) = Default::default();
        let described = DESCRIPTIONS.keys(disk).into_iter().collect();
        Self {
            works,
            left_out,
            first_lots,
            described,
            pursuits,
            deference,
            swept,
            is_outdated: false,
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, desk: &Desk, proposals: &Proposals, results: &Results) {
        if self.is_outdated {
            return self.sweep(cx);
        }
        let ledger = cx.ledger;
        if cx.changed {
            self.works.retain(|id, _| ledger.keeper(*id).is_some());
            self.left_out.retain(|id| ledger.keeper(*id).is_some());
            self.sweep(cx);
        }
        if cx.thorough {
            self.first_lots.sweep(cx);
        }
        self.describe(cx, proposals);
        self.take_up(cx, desk);
        let may_begin = ledger.keepers.is_empty() || !self.defers(cx);
        let mut may_check = may_begin;
        for night in &ledger.kept.nights {
            let Some(keeper) = ledger.keepers.get(&night.name) else { continue };
            vote_on_expiry(cx, night, keeper);
            let Some(work) = self.works.get_mut(&keeper.session.id) else {
                follow_base(cx, keeper, false);
                continue;
            };
            if cx.thorough || work.held != night.base {
                work.look_for_shares(cx.disk, night);
            }
            work.follow_former(cx, night, keeper, results);
            // A check takes a tenth of a second, and only peers that lack something wait for it.
            let is_checked =
                work.phase == KeptWorkPhase::Unchecked && std::mem::take(&mut may_check);
            let is_awake = matches!(work.phase, KeptWorkPhase::Working | KeptWorkPhase::Tidying);
            if is_checked || is_awake || work.held.is_none() || !keeper.is_quiet() {
                let thorough = cx.thorough || work.phase != KeptWorkPhase::Working;
                let (disk, changed) = (&mut KeeperDisk::of(cx.disk, night), cx.changed || thorough);
                let cx = &mut Cx { disk, io: cx.io, thorough, changed, ..*cx };
                // The cut-off that it would make way for may be that of a session which waits for it.
                let is_awaited = || night.readable().is_none() && ledger.has_reader(&night.name);
                work.advance(cx, night, keeper, may_begin || is_awaited());
            }
            follow_base(cx, keeper, work.held.is_some());
        }
    }

    /// Starts the work on each night that it has begun to save, and on as many others as its disk holds.
    fn take_up(&mut self, cx: &mut Cx, desk: &Desk) {
        let ledger = cx.ledger;
        if self.works.len() == ledger.keepers.len() {
            return;
        }
        let nights = ledger.kept.nights.iter();
        let nights = nights.filter_map(|night| Some((night, ledger.keepers.get(&night.name)?)));
        let (begun, others): (Vec<_>, Vec<_>) = nights.partition(|(night, keeper)| {
            let id = &keeper.session.id;
            self.works.contains_key(id)
                || !self.left_out.contains(id) && has_begun(cx, night, keeper)
        });
        let charges = begun.iter().map(|(night, _)| night.keeps.charge());
        let (room, for_a_night) = desk.disk_for_kept(cx);
        let mut room = charges.fold(room, u64::saturating_sub);
        let fitting = others.into_iter().filter(|(night, keeper)| {
            let left = room.checked_sub(night.keeps.charge());
            let left = left.filter(|left| *left >= for_a_night || keeper.counts_on(cx.me));
            if left.is_none() && self.left_out.insert(keeper.session.id) {
                tracing::warn!(session = night.name, "this node has no disk for a kept night");
            }
            room = left.unwrap_or(room);
            left.is_some()
        });
        for (night, keeper) in Vec::from_iter(begun.into_iter().chain(fitting)) {
            self.left_out.remove(&keeper.session.id);
            self.works.entry(keeper.session.id).or_insert_with(|| KeptWork::new(cx, night, keeper));
        }
    }

    /// What the ledger charges for the nights that this party has left out.
    pub fn charge_left_out(&self, ledger: &Ledger) -> u64 {
        let keepers = self.left_out.iter().filter_map(|id| ledger.keeper(*id));
        let nights = keepers.filter_map(|it| ledger.kept.named(&it.session.terms.name));
        let charges = nights.filter(|it| !it.is_forgotten).map(|it| it.keeps.charge());
        charges.fold(0, u64::saturating_add)
    }

    /// Whether work that can wait does so for a timed cut-off. Nights in quick succession hold it up only once.
    fn defers(&mut self, cx: &mut Cx) -> bool {
        let (now, margin) = (cx.clock.unix.as_secs(), cx.wait(Wait::Restock));
        let is_near = |session: &Session| {
            let is_due = !session.terms.kept.is_query && session.chosen_outcome().is_none();
            matches!(session.closing.cutoff, Cutoff::At(time) if is_due && time.abs_diff(now) < margin.as_secs())
        };
        if !cx.ledger.sessions.values().any(is_near) {
            self.deference = Timer::default();
            return false;
        }
        !cx.after(&mut self.deference, 2 * margin)
    }

    /// Erases what the ledger has left behind. That needs no current ledger.
    pub fn sweep(&mut self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let newest = ledger.kept.nights.iter().map(|night| (night.name.clone(), night.base));
        let in_use = ledger.bases_in_use().map(|(name, base)| (name.to_owned(), Some(base)));
        let now = Some((ledger.names.count_opened(), newest.chain(in_use).collect()));
        if self.swept != now {
            store::sweep(cx.disk, ledger, cx.me);
            self.swept = now;
        }
        if self.is_outdated {
            self.works.clear();
            first_lot::erase_all(cx.disk);
            if let Some(left) = store::erase_expired(cx.disk, ledger, cx.clock.unix) {
                cx.wake_at(cx.now() + left.min(cx.wait(Wait::Longest)));
            }
        }
    }

    /// Saves each night's description: from its plan while that is here, or else from a peer.
    fn describe(&mut self, cx: &mut Cx, proposals: &Proposals) {
        let nights = &cx.ledger.kept.nights;
        if cx.thorough && !self.described.is_empty() {
            self.described = DESCRIPTIONS.keys(cx.disk).into_iter().collect();
            let is_unused = |it: &Digest| nights.iter().all(|night| night.keeps.description != *it);
            self.described
                .extract_if(.., is_unused)
                .for_each(|it| DESCRIPTIONS.remove(cx.disk, &it));
        }
        let mut before = std::mem::take(&mut self.pursuits);
        for night in nights {
            let digest = night.keeps.description;
            if self.described.contains(&digest) || self.pursuits.contains_key(&digest) {
                continue;
            }
            let is_right = |description: &Description| description.digest() == digest;
            let plan = proposals.plan(night.proposal).filter(|_| !before.contains_key(&digest));
            if plan.is_none() && night.base.is_none() && !before.contains_key(&digest) {
                continue;
            }
            let members = || Vec::from_iter(cx.identity.roster.names());
            let own = plan.and_then(|plan| plan.description(&members())).filter(is_right);
            let found = own.or_else(|| {
                let pursuit = before.remove(&digest).unwrap_or_default();
                let pursuit = self.pursuits.entry(digest).or_insert(pursuit);
                let check = |bytes: Bytes| codec::decode(&bytes).filter(is_right);
                pursuit.answer(cx, Request::Description(digest), cx.others(), MAX_DOCUMENT, check)
            });
            if let Some(description) = found {
                DESCRIPTIONS.put(cx.disk, &digest, &description);
                self.described.insert(digest);
            }
        }
    }

    pub fn serve(&mut self, view: &mut View, keeper: &Keeper, topic: Topic, asker: Party) -> Serve {
        let session = &keeper.session;
        let night = view.ledger.kept.named(&session.terms.name);
        let Some((work, night)) = self.works.get_mut(&session.id).zip(night) else {
            return Serve::Later;
        };
        let view = &mut View { disk: &mut KeeperDisk::of(view.disk, night), ..*view };
        work.tasks.serve(view, session, None, None, topic, asker)
    }

    pub fn serve_former(
        &mut self,
        view: &mut View,
        keeper: &Keeper,
        topic: Topic,
        asker: Party,
    ) -> Serve {
        let work = self.works.get_mut(&keeper.session.id).and_then(|it| it.former.as_mut());
        let night = view.ledger.kept.named(&keeper.session.terms.name);
        let about = night.zip(keeper.former.as_ref().map(|it| &it.session));
        work.zip(about).map_or(Serve::Later, |(work, about)| work.serve(view, about, topic, asker))
    }

    /// Whether this party has all that it should of a night's newest base.
    fn holds(&self, ledger: &Ledger, night: &KeptNight) -> bool {
        let work = ledger.keepers.get(&night.name).and_then(|it| self.works.get(&it.session.id));
        let work = work.filter(|work| !work.owes);
        let held = work.and_then(|work| work.held);
        held.is_some() && held == night.base && self.described.contains(&night.keeps.description)
    }

    /// Others count on a night that it has left out only if it had vouched for that, before it lost its disk.
    pub fn lacks(&self, ledger: &Ledger, me: Party) -> impl Iterator<Item = Lack> {
        let nights =
            ledger.kept.nights.iter().filter(|night| night.base.is_some() && !night.is_forgotten);
        let lacked = nights.filter(|night| !self.holds(ledger, night));
        lacked.filter_map(move |night| {
            let keeper = &ledger.keepers[&night.name];
            let what = match self.left_out.contains(&keeper.session.id) {
                true => keeper.counts_on(me).then_some(Missing::DiskForKept)?,
                false => Missing::KeptShares,
            };
            Some(Lack::of(what, &keeper.session, PartySet::default()))
        })
    }

    pub fn status(&self, ledger: &Ledger) -> Vec<KeptStatus> {
        let status = |night: &KeptNight| {
            let keeper = ledger.keepers.get(&night.name);
            let base = keeper.and_then(|it| it.session.filers.base);
            KeptStatus {
                name: night.name.clone(),
                proposal: night.proposal,
                cutoff: night.cutoff,
                time: match night.cutoff {
                    crate::Cutoff::At(time) => Some(time),
                    crate::Cutoff::Manual => {
                        night.until.map(|it| it.saturating_sub(night.keeps.seconds))
                    }
                },
                description: night.keeps.description,
                bytes: night.keeps.bytes(),
                until: night.until,
                phase: match (keeper, base) {
                    (None, _) => KeptPhase::Awaited,
                    (_, None) => KeptPhase::Crossing,
                    _ => KeptPhase::Kept,
                },
                counted: (0..night.counted.len()).filter(|bank| night.counted[*bank]).collect(),
                holders: keeper.iter().flat_map(|it| it.holders.iter()).collect(),
                is_held: self.holds(ledger, night),
                reads: night.reads.clone(),
                forgetting: keeper.iter().flat_map(|it| it.forgets.iter()).collect(),
            }
        };
        ledger.kept.nights.iter().filter(|night| !night.is_forgotten).map(status).collect()
    }
}

/// Whether the disk has anything of a night that others may count on.
fn has_begun(cx: &mut Cx, night: &KeptNight, keeper: &Keeper) -> bool {
    store::is_noted(cx.disk, night)
        || keeper.counts_on(cx.me) && first_lot::has_copy(cx.disk, &night.name)
}

/// Keeps the ledger told whether this party holds the base.
fn follow_base(cx: &mut Cx, keeper: &Keeper, holds: bool) {
    let Some(lot) = keeper.session.filers.base_lot() else { return };
    if holds != keeper.holders.contains(cx.me) {
        cx.motion(&keeper.session, Motion::Holds(lot, holds));
    }
}

/// A vote of a clock that was wrong is taken back, so that passing errors never add up to a quorum.
fn vote_on_expiry(cx: &mut Cx, night: &KeptNight, keeper: &Keeper) {
    let until = Duration::from_secs(night.until.expect("it has had a base"));
    let left = until.saturating_sub(cx.clock.unix);
    if !left.is_zero() {
        // The wall clock may be set meanwhile.
        cx.wake_at(cx.now() + left.min(cx.wait(Wait::Longest)));
    }
    if left.is_zero() != keeper.expired.contains(cx.me) && !cx.ledger.is_closed() {
        cx.motion(&keeper.session, Motion::Expired(left.is_zero()));
    }
}

impl KeptWork {
    fn new(cx: &mut Cx, night: &KeptNight, Keeper { session, origin, .. }: &Keeper) -> Self {
        Self {
            tasks: open_base(cx, night, session, (night.epoch, session.id), *origin),
            phase: KeptWorkPhase::Unchecked,
            held: None,
            former: None,
            owes: false,
            lost: Default::default(),
        }
    }

    fn look_for_shares(&mut self, disk: &mut dyn Disk, night: &KeptNight) {
        self.held = night.base.filter(|base| store::has_shares(disk, &night.name, *base));
    }

    fn follow_former(
        &mut self,
        cx: &mut Cx,
        night: &KeptNight,
        keeper: &Keeper,
        results: &Results,
    ) {
        let work = self.former.take();
        let Some(session) = keeper.former.as_ref().map(|it| &it.session) else { return };
        self.former = work.or_else(|| FormerWork::new(cx, night, session, results));
        if let Some(work) = &mut self.former {
            work.advance(cx, night, session, self.held.is_some());
        }
    }

    fn advance(&mut self, cx: &mut Cx, night: &KeptNight, keeper: &Keeper, may_begin: bool) {
        let (session, filers) = (&keeper.session, &keeper.session.filers);
        // Once an honest member has dealt for a fold, the rest follow.
        let spare = filers.spare.map(|lot| &session.preprocessing.lots[&lot]);
        self.tasks.dealer.is_paused =
            !may_begin && spare.is_some_and(|lot| lot.dealings.len() <= cx.committee.t());
        self.tasks.advance_lots(cx, session, None);
        if !cx.ledger.is_closed() && (night.is_forgotten || !freezes_bases(cx)) {
            if let Some(lot) = filers.spare.filter(|_| may_begin && !filers.cuts.contains(cx.me)) {
                cx.motion(session, filers::Motion::Cut(lot));
            }
            self.fold(cx, night, session);
            self.report_loss(cx, session);
        }
        self.save_shares(cx, night, session);

        let has_lost = |dealing| self.tasks.holdings.has_lost(cx.me, dealing);
        self.owes = self.tasks.blobs.has_loss() || session.avss.dealings.values().any(has_lost);
        let has_masks =
            filers.base_lot().is_some_and(|lot| self.tasks.tape.stock.masks(lot).is_some());
        let is_idle = has_masks && self.held.is_some() && keeper.is_quiet() && !self.owes;
        let next = match (is_idle, cx.thorough) {
            (false, _) => KeptWorkPhase::Working,
            (true, false) => KeptWorkPhase::Tidying,
            (true, true) => KeptWorkPhase::Resting,
        };
        if std::mem::replace(&mut self.phase, next) != next {
            cx.again();
        }
        if next == KeptWorkPhase::Resting {
            self.tasks.tape = Tape::new(Stockroom::open(cx.disk, session.id));
        }
    }

    /// A fold starts from the saved shares, as after a crossing nothing else is left of the old base.
    fn fold(&mut self, cx: &mut Cx, night: &KeptNight, session: &Session) {
        let NightWork { folder, holdings, tape, blobs, .. } = &mut self.tasks;
        let from = &mut Sources { holdings, stock: &tape.stock, blobs };
        let old = |cx: &mut Cx, _: &mut Sources| store::shares(cx.disk, night, night.base?);
        folder.follow_tranche(cx, session, &night.keeps.columns, from, &old);
    }

    /// Saves this party's shares of each base. Those of a fold are saved with the vote for it: the
    /// epoch may end in the commit that makes it the base.
    fn save_shares(&mut self, cx: &mut Cx, night: &KeptNight, session: &Session) {
        let NightWork { holdings, tape, blobs, .. } = &mut self.tasks;
        let next = session.filers.tranche.as_ref().map(|tranche| tranche.next);
        let next = next.filter(|next| blobs.wholes.has(next.blob));
        let from = &mut Sources { holdings, stock: &tape.stock, blobs };
        for base in session.filers.base.into_iter().chain(next) {
            if store::has_shares(cx.disk, &night.name, night.base_under(base.lot)) {
                continue;
            }
            from.blobs.obtain(cx, session, base.blob);
            if let Some(shares) = base_shares(cx, session, Some(base), &night.keeps.columns, from) {
                tracing::info!(session = night.name, lot = %base.lot, "saved its kept shares");
                store::save_shares(cx.disk, night, night.base_under(base.lot), &shares);
            }
        }
        self.look_for_shares(cx.disk, night);
    }

    /// The dealers are asked again for what this party has lost. If one fails, only a fold helps.
    fn report_loss(&mut self, cx: &mut Cx, session: &Session) {
        let Some(lot) = session.filers.base_lot() else { return };
        let dealings = session.preprocessing.lots[&lot].dealings.values();
        let lost = dealings.filter(|id| !self.tasks.holdings.holds(**id)).count();
        let would_count = cx.ledger.check_kept_loss(cx.limits, cx.me, &session.terms.name, lot);
        let is_cut_off = cx.io.reachable.len() < cx.committee.quorum();
        if lost != self.lost.0 || would_count.is_err() || is_cut_off {
            self.lost = (lost, Timer::default());
        }
        if lost == 0 || would_count.is_err() || is_cut_off {
            return;
        }
        let shape = session.shape(cx.me, crate::avss::Slot::Lot(lot).purpose());
        let transfer = cx.links.time_for(lost * shape.delta_len(cx.committee));
        if cx.after(&mut self.lost.1, cx.wait(Wait::Overdue) + transfer) {
            cx.motion(session, Motion::Lost(lot));
        }
    }
}
