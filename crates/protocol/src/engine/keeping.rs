//! One party's work on the kept nights: it gets its shares of each base, folds, and votes on expiry.
//!
//! A night's work rests while it has its shares and nothing is under way, so a turn costs little however many are kept.

use super::night::NightWork;
use crate::{
    Cutoff, KeptPhase, KeptStatus, Lack, Ledger, LotId, MAX_DOCUMENT, Missing, SessionId, Topic,
    context::{
        cx::{Cx, Timer},
        pursuit::Pursuit,
        serving::Serve,
        storage,
        view::View,
        waits::Wait,
    },
    filers::{
        self,
        fold::{Sources, base_shares},
    },
    kept::{
        BaseId, Keeper, KeptNight, Motion,
        store::{self, DESCRIPTIONS, Shelves},
    },
    ledger::Session,
    member::proposals::Proposals,
    membership::freezes_bases,
    preprocessing::{stock::Stockroom, tape::Tape},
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
    /// The mask lot of the newest base of this epoch, and until when a switch waits for members that lack it.
    awaited: (Option<LotId>, Duration),
    /// Whether it lacks a Δ or a fragment that it vouched for. A fold in flight may need it.
    owes: bool,
    /// How many of the base's dealings it has lost, and since when none has come back.
    lost: (usize, Timer),
}

#[derive(Clone, Copy, PartialEq)]
enum KeptWorkPhase {
    /// It has not looked at the night since it started.
    Unchecked,
    Working,
    /// It lacks nothing, and has yet to erase what is of no more use.
    Tidying,
    Resting,
}

impl Keeping {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let (works, pursuits, deference, swept) = Default::default();
        let described = DESCRIPTIONS.keys(disk).into_iter().collect();
        Self { works, described, pursuits, deference, swept, is_outdated: false }
    }

    /// Call it before the sessions' work, which erases the mask lots that they have handed over.
    pub fn advance(&mut self, cx: &mut Cx, proposals: &Proposals) {
        if self.is_outdated {
            return self.sweep(cx);
        }
        let ledger = cx.ledger;
        if cx.changed {
            self.works.retain(|id, _| ledger.keeper(*id).is_some());
            self.sweep(cx);
        }
        self.describe(cx, proposals);
        let may_begin = ledger.keepers.is_empty() || !self.defers(cx);
        let mut may_check = may_begin;
        for night in &ledger.kept.nights {
            let Some(keeper) = ledger.keepers.get(&night.name) else { continue };
            let work = self.works.entry(keeper.session.id);
            let work = work.or_insert_with(|| KeptWork::new(cx, night, keeper));
            if cx.thorough || work.held != night.base {
                work.look_for_shares(cx.disk, night);
            }
            vote_on_expiry(cx, night, keeper);
            // A check takes a tenth of a second, and only peers that lack something wait for it.
            let is_checked =
                work.phase == KeptWorkPhase::Unchecked && std::mem::take(&mut may_check);
            let is_awake = matches!(work.phase, KeptWorkPhase::Working | KeptWorkPhase::Tidying);
            if is_checked || is_awake || work.held.is_none() || !keeper.is_quiet() {
                let thorough = cx.thorough || work.phase != KeptWorkPhase::Working;
                let (disk, changed) = (&mut Shelves::of(cx.disk, night), cx.changed || thorough);
                let cx = &mut Cx { disk, io: cx.io, thorough, changed, ..*cx };
                work.advance(cx, night, keeper, may_begin);
            }
            work.follow_base(cx, night, keeper);
        }
    }

    /// Whether the epoch is closed, and all members have their shares or have had the time to get them.
    ///
    /// Only plain shares cross, and a new base may have only t+1 honest holders. A liar can time a fold to the
    /// close. No base changes after that, so it cannot have this wait start again.
    pub fn may_cross(&self, cx: &mut Cx) -> bool {
        let all = cx.committee.all();
        let is_partial = |it: &&Keeper| it.session.filers.base.is_some() && it.holders != all;
        let partial = cx.ledger.keepers.values().filter(is_partial);
        let until =
            partial.filter_map(|keeper| Some(self.works.get(&keeper.session.id)?.awaited.1));
        cx.ledger.is_closed()
            && until.max().filter(|it| *it > cx.now()).inspect(|it| cx.wake_at(*it)).is_none()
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
        let now = Some((ledger.names.opened().len(), newest.chain(in_use).collect()));
        if self.swept != now {
            store::sweep(cx.disk, ledger, cx.me);
            self.swept = now;
        }
        if self.is_outdated {
            self.works.clear();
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
        let view = &mut View { disk: &mut Shelves::of(view.disk, night), ..*view };
        work.tasks.serve(view, session, None, None, topic, asker)
    }

    /// Whether this party has all that it should of a night's newest base.
    fn holds(&self, ledger: &Ledger, night: &KeptNight) -> bool {
        let work = ledger.keepers.get(&night.name).and_then(|it| self.works.get(&it.session.id));
        let work = work.filter(|work| !work.owes);
        let held = work.and_then(|work| work.held);
        held.is_some() && held == night.base && self.described.contains(&night.keeps.description)
    }

    pub fn lacks(&self, ledger: &Ledger) -> impl Iterator<Item = Lack> {
        let nights =
            ledger.kept.nights.iter().filter(|night| night.base.is_some() && !night.is_forgotten);
        nights.filter(|night| !self.holds(ledger, night)).map(|night| {
            Lack::of(Missing::KeptShares, &ledger.keepers[&night.name].session, PartySet::default())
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
    /// Takes over what the night's own session has saved of the first base.
    fn new(cx: &mut Cx, night: &KeptNight, keeper: &Keeper) -> Self {
        let session = &keeper.session;
        store::note(cx.disk, night, cx.me);
        let is_handed_over = |id: u64| {
            session.avss.dealings.contains_key(&id.into()) || session.blobs.contains_key(&id.into())
        };
        let saved =
            keeper.origin.map(|from| storage::copies(cx.disk, from, session.id, is_handed_over));
        let opened = store::take_opened(cx.disk, &night.name);
        let cx = &mut Cx { disk: &mut Shelves::of(cx.disk, night), io: cx.io, ..*cx };
        saved.into_iter().flatten().for_each(|(key, value)| cx.disk.put(&key, value));
        let mut tasks = NightWork::new(cx, session);
        let z = session.filers.base.map(|base| base.blob).zip(opened);
        tasks.blobs.adopt(cx, session, z.into_iter().collect());
        Self {
            tasks,
            phase: KeptWorkPhase::Unchecked,
            held: None,
            awaited: Default::default(),
            owes: false,
            lost: Default::default(),
        }
    }

    fn look_for_shares(&mut self, disk: &mut dyn Disk, night: &KeptNight) {
        self.held = night.base.filter(|base| store::has_shares(disk, &night.name, *base));
    }

    /// Notes a new base, and keeps the ledger told whether this party holds it.
    fn follow_base(&mut self, cx: &mut Cx, night: &KeptNight, keeper: &Keeper) {
        let Some(lot) = keeper.session.filers.base_lot() else { return };
        if self.awaited.0 != Some(lot) {
            let age = store::note_base(cx.disk, &night.name, night.base_under(lot), cx.clock.unix);
            self.awaited = (Some(lot), cx.now() + cx.wait(Wait::Holders).saturating_sub(age));
        }
        let holds = self.held.is_some();
        if holds != keeper.holders.contains(cx.me) {
            cx.motion(&keeper.session, Motion::Holds(lot, holds));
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

    /// Those of a fold are saved with the vote for it: the epoch may end in the commit that makes it the base.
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
                store::save_shares(cx.disk, night, base.lot, &shares);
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
