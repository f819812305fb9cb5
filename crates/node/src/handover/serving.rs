//! One roster's epoch: it follows the engine and the peers until there is a successor to switch to.

use super::{
    approval::{proven, regain},
    consent::Consent,
    hearsay::Hearsay,
    lineage::Lineage,
    notices, retired,
    state::NodeState,
    upgrade::erase_converted,
    witnesses::Witnesses,
};
use crate::{
    Error,
    api::{Epoch, stayers},
    driver::{CandidateRoster, Part, RunningRoster},
    handover::notice::{Notice, RosterNews},
    handover::staging::{TestOrder, Tester},
    herald::Herald,
    hub::{Approved, NodeView},
    service::Service,
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity, Party, PartySet, Upgrade};
use tidewater_dkg::Charter;
use tidewater_log::{
    others,
    quota::{Alarm, Throttle},
};
use tidewater_protocol::{
    KeptPhase,
    membership::{Command, Copies, Handover, HandoverPhase, Key},
};
use tokio::{sync::mpsc, task::JoinHandle};

/// Checking the keys and signatures in a notice costs this many times its length.
const CHECK_FACTOR: usize = 64;

/// How long those that stay go on serving the old roster for a member that leaves, is linked and lacks
/// its last results. It could fetch those later, but no receipt that it has yet to gather.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(30);

/// What ends an epoch.
pub(super) enum End {
    Stop,
    Switch(Box<Epoch>),
    /// The roster in service goes on, now with the epochs that lead to it.
    Proven(Vec<Epoch>),
    /// It goes on after a test run of this release.
    Test(u32, TestOrder),
    /// This release takes the folder over.
    Release(u32),
}

/// What ends a wait within an epoch.
enum Woken {
    Stop,
    NewView,
    /// News that came under this roster.
    Heard(Digest, RosterNews),
}

/// The roster in service, and what is known of the next.
pub(super) struct ServingRoster {
    pub lineage: Lineage,
    pub running: RunningRoster,
    began: Instant,
    throttle: Throttle,
    /// The successor that this bank's approval stands for, and its founding if the bank is in it.
    approved: Option<(Digest, Option<CandidateRoster>)>,
    charter: Option<(Digest, Charter)>,
    /// Tells the engine whether that roster could serve.
    telling: Option<JoinHandle<()>>,
    next: Option<Next>,
    /// Whether it has been active in this epoch.
    has_begun: bool,
    /// Whether this node has all that earlier rosters left it.
    is_tidy: bool,
    /// Whether their keys are yet to be erased.
    has_old_keys: bool,
    /// Whether the engine has been told that this node stays behind.
    is_outdated: bool,
    consent: Consent,
    hearsay: Hearsay,
    witnesses: Witnesses,
    tester: Tester,
    herald: Herald,
    /// When a member was last asked for its notice.
    asked: Instant,
    /// When all were last asked for the file of the approved roster.
    asked_for_file: Option<Instant>,
}

/// A successor that the old quorum has signed for.
struct Next {
    epoch: Epoch,
    /// The other members that are in it too.
    stayers: PartySet,
    /// Whether this bank is.
    stays: bool,
    learnt: Instant,
    /// Whether this node has told its peers, and so that it needs no more results of them.
    is_told: bool,
    /// The peers that have shown that they know of it.
    informed: PartySet,
}

impl ServingRoster {
    /// Starts to serve the last roster of a lineage.
    pub fn start(
        node: &mut NodeState,
        lineage: Lineage,
        identity: Identity,
    ) -> Result<Self, Error> {
        node.answer_for_past(&lineage, None)?;
        let roster = identity.roster.clone();
        let bank = &roster.cards()[identity.me].name;
        let members = roster.cards().len();
        let config = &node.host.config;
        let udp = (config.network.udp && config.gateways.is_empty()).then_some(config.listen);
        let [udp, door] = [udp, config.network.door()].map(|at| at.map(tracing::field::display));
        let gateway = config.gateways.first();
        tracing::info!(bank, roster = %roster.id(), members, udp, door, gateway, "serving");
        let throttle = Throttle::new(&identity, &Default::default());
        let (ear, tester) = (node.ear(roster.id()), Tester::load(&node.hub)?);
        let running = RunningRoster::start(&node.hub, &mut node.host, identity, Part::Member, ear)?;
        Ok(Self {
            lineage,
            running,
            began: Instant::now(),
            throttle,
            approved: None,
            charter: None,
            telling: None,
            next: None,
            has_begun: false,
            is_tidy: false,
            has_old_keys: true,
            is_outdated: false,
            consent: Consent::default(),
            hearsay: Hearsay::default(),
            witnesses: Witnesses::default(),
            tester,
            herald: Herald::default(),
            asked: Instant::now(),
            asked_for_file: None,
        })
    }

    fn service(&self) -> &Arc<Service> {
        &self.running.service
    }

    fn tell_all(&self, notice: &Notice) {
        notice.send(&self.service().network, others(&self.service().identity).iter());
    }

    /// Follows the engine and the peers until the epoch ends.
    pub fn watch(
        &mut self,
        node: &mut NodeState,
        news: &mut mpsc::UnboundedReceiver<(Digest, RosterNews)>,
    ) -> Result<End, Error> {
        let (mut views, mut link_keys) = (node.hub.watch(), 0);
        loop {
            let view = views.borrow_and_update().clone();
            if std::mem::replace(&mut link_keys, view.regained_link_keys) != view.regained_link_keys
            {
                node.answer_for_past(&self.lineage, None)?;
            }
            self.herald.tend(&node.hub, &view, &self.running.service);
            let end = self.advance(node, &view)?;
            if let Some(end) = end {
                return Ok(end);
            }
            let woken = node.runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = node.hub.ended() => Woken::Stop,
                    _ = views.changed() => Woken::NewView,
                    Some((roster, news)) = news.recv() => Woken::Heard(roster, news),
                }
            });
            match woken {
                Woken::Stop => return Ok(End::Stop),
                Woken::NewView => {}
                Woken::Heard(roster, news) => {
                    node.hear(roster, &news);
                    let proven = self.hear(node, roster, news)?;
                    if let Some(epochs) = proven {
                        return Ok(End::Proven(epochs));
                    }
                }
            }
        }
    }

    /// Returns the epoch's end once it is time for that.
    fn advance(&mut self, node: &NodeState, view: &NodeView) -> Result<Option<End>, Error> {
        let handover = view.engine.handover.as_ref();
        let certified = handover.and_then(|Handover { successor, stage, .. }| {
            let HandoverPhase::Certified(signed) = stage else { return None };
            let step = Upgrade { from: view.release.own, to: signed.statement.release };
            let roster = match step.from < step.to {
                true => (&self.lineage.current().upgraded(step)).into(),
                false => view.approved(*successor)?.epoch.roster.clone(),
            };
            Some(Epoch { roster, succession: Some((**signed).clone().into()) })
        });
        let mut known = view.successor.iter().chain(view.later.first()).map(|it| &it.epoch);
        let current = Some(self.lineage.current().id());
        let brought = known.find(|it| it.succession.is_some() && it.roster.predecessor == current);
        if let Some(next) = certified.as_ref().or(brought) {
            self.learn(node, next)?;
        }
        if let Some(next) = self.time_to_switch(view) {
            let Some(needed) = node.hub.view().release.needed else {
                return Ok(Some(End::Switch(next.into())));
            };
            self.approve(node, None)?;
            if Tester::may_run(view, needed) {
                self.ask_for_notice(node);
                return Ok(self
                    .consent
                    .is_given(&node.hub, view)
                    .then_some(End::Release(needed.release)));
            }
            // Until then the old engine runs on, as it serves the bank's results.
            if !view.release.expects_verdict() && !std::mem::replace(&mut self.is_outdated, true) {
                self.service().tell(tidewater_protocol::Input::Outdated);
            }
            self.confirm_tokens(node, view);
            return Ok(None);
        }
        let due = node.runtime.block_on(self.tester.advance(view, &self.running.service));
        if let Some((release, order)) = due.filter(|_| self.next.is_none()) {
            return Ok(Some(End::Test(release, order)));
        }
        self.ask_for_notice(node);
        let standing =
            handover.filter(|own| own.stage != HandoverPhase::Withdrawing && !own.is_upgrade);
        self.approve(node, standing.map(|own| own.successor).and_then(|id| view.approved(id)))?;
        if let Some(own) = standing.filter(|own| view.approved(own.successor).is_none())
            && matches!(own.stage, HandoverPhase::Founding | HandoverPhase::Proposed)
            && self.asked_for_file.is_none_or(|at| at.elapsed() >= notices::PERIOD)
        {
            self.asked_for_file = Some(Instant::now());
            self.tell_all(&Notice::WantRoster(own.successor));
        }
        self.tell_of_readiness(node, view);
        self.hearsay.advance(&node.hub, view, &self.running.service);
        if !self.has_begun && view.engine.active {
            self.has_begun = true;
            // It may only now have the state that this epoch starts from.
            node.host.port.post(notices::board(&node.hub, &self.service().identity)?);
            erase_converted(&node.hub.folder, node.host.release)?;
        }
        // The old key unpads the private outputs of results that this bank missed.
        self.is_tidy |= view.engine.active && !view.engine.needs_old_keys;
        // It also opens the dealings from which a late member gets its kept shares.
        let is_crossing = view.engine.kept.iter().any(|night| night.phase == KeptPhase::Crossing);
        if self.is_tidy && !is_crossing && std::mem::take(&mut self.has_old_keys) {
            retired::erase_keys(&node.hub, &self.lineage, &self.service().identity)?;
            self.service().tell(tidewater_protocol::Input::KeysErased);
        }
        Ok(None)
    }

    /// Lets an outdated node that has never caught up take its bank's tokens, once it is sure that they stand.
    fn confirm_tokens(&mut self, node: &NodeState, view: &NodeView) {
        let service = &self.running.service;
        match &self.consent {
            _ if view.confirmed.is_some() => {}
            Consent::Read(row) if self.witnesses.are_enough(&service.identity) => {
                node.hub
                    .update(|view| view.confirmed = Some(view.engine.decisions.on(row.clone())));
            }
            Consent::Read(_) | Consent::Awaited => {
                self.witnesses.ask(&node.host, &node.ear(service.identity.roster.id()), service)
            }
            Consent::Unknowable => {}
        }
    }

    fn ask_for_notice(&mut self, node: &NodeState) {
        if self.asked.elapsed() >= notices::PERIOD {
            self.asked = Instant::now();
            node.ask_for_notice(self.service(), self.lineage.current());
        }
    }

    fn bank(&self) -> String {
        self.lineage.current().cards()[self.service().identity.me].name.clone()
    }

    /// Passes a proven successor on, and returns it once no member needs this node under the old roster.
    fn time_to_switch(&mut self, view: &NodeView) -> Option<Epoch> {
        let service = self.service().clone();
        let next = self.next.as_mut()?;
        let is_patient = view.engine.active && next.learnt.elapsed() < LEAVERS_PATIENCE;
        let stage = view.engine.handover.as_ref().map(|own| &own.stage);
        let has_results = matches!(stage, Some(HandoverPhase::Certified(_)));
        if !next.stays && !has_results && is_patient {
            return None;
        }
        let peers = others(&service.identity);
        if !std::mem::replace(&mut next.is_told, true) {
            Notice::Successor(next.epoch.clone()).send(&service.network, peers.iter());
        }
        let is_needed = if next.stays {
            let links = service.network.peers();
            is_patient && (peers - next.stayers - next.informed).iter().any(|peer| links[peer].up)
        } else {
            // It may hold the only honest copy of the succession, so it waits for an honest heir. If it was
            // only shown that, the heirs may be long gone, and its shares and figures must not wait for them.
            let heirs = next.stayers.len().min(service.identity.committee().t() + 1);
            (next.stayers & next.informed).len() < heirs
                && !self.lineage.is_behind
                && (has_results || next.learnt.elapsed() < LEAVERS_PATIENCE)
        };
        (!is_needed).then(|| next.epoch.clone())
    }

    /// Tells the engine whether the successor could serve, for as long as it believes otherwise.
    fn tell_of_readiness(&mut self, node: &NodeState, view: &NodeView) {
        let Some(own) = &view.engine.handover else { return };
        let is_founded = self.charter.as_ref().is_some_and(|(id, _)| *id == own.successor);
        // A bank that leaves has no link to the new roster. One that has lost the roster's file cannot tell.
        let can_tell = own.is_upgrade || view.approved(own.successor).is_some();
        let is_running = can_tell
            && view.candidate.as_ref().is_none_or(|next| {
                next.absent(self.lineage.current(), &self.service().network).len()
                    <= next.roster.committee().t()
            });
        let lacks_consent = view
            .approved(own.successor)
            .is_some_and(|next| next.lacks_consent(view, self.lineage.current()));
        let is_ready = is_founded && is_running && !lacks_consent && own.copies == Copies::Kept;
        let command = match own.stage {
            HandoverPhase::Founding if is_ready => Command::Founded(own.successor),
            HandoverPhase::Proposed if !is_running || lacks_consent => {
                Command::Unready(own.successor)
            }
            HandoverPhase::Proposed if is_ready && !own.is_confirmed => {
                Command::Founded(own.successor)
            }
            _ => return,
        };
        let is_telling = self.telling.as_ref().is_some_and(|task| !task.is_finished());
        if view.engine.active && !is_telling {
            let service = self.service().clone();
            let tell = async move { drop(service.command(command.into()).await) };
            self.telling = Some(node.runtime.spawn(tell));
        }
    }

    /// Founds the successor that this bank's approval stands for, and no other.
    pub fn approve(&mut self, node: &NodeState, approved: Option<&Approved>) -> Result<(), Error> {
        let roster = approved.map(|approved| &approved.roster);
        if self.approved.as_ref().map(|(id, _)| *id) == roster.map(|roster| roster.id()) {
            return Ok(());
        }
        let earlier = self.approved.take();
        if let Some((_, Some(candidate))) = earlier {
            candidate.stop(&node.hub, &node.runtime);
        }
        let Some(roster) = roster else { return Ok(()) };
        self.service().tell(tidewater_protocol::Input::Successor(roster.clone()));
        let start = |own| CandidateRoster::start(&node.hub, &node.host, own, node.ear(roster.id()));
        let own = node.hub.folder.next_identity(self.service().card(), roster.clone())?;
        let candidate = own.map(start).transpose()?;
        self.tell_all(&Notice::WantCharter(roster.id()));
        self.approved = Some((roster.id(), candidate));
        Ok(())
    }

    /// Takes note of a proven successor.
    fn learn(&mut self, node: &NodeState, epoch: &Epoch) -> Result<(), Error> {
        if self.next.is_some() {
            return Ok(());
        }
        let roster = Arc::new(epoch.roster.roster().map_err(Error::Start)?);
        if roster.upgrade().is_some_and(|step| step.to > node.host.release.number) {
            let Some(needed) = epoch.new_release() else { return Ok(()) };
            // Only the new release may put its roster into the lineage.
            let _writing = node.hub.writing();
            node.hub.archive.set_approved_epoch(epoch)?;
            node.hub.update(|view| {
                view.release.needed = Some(needed);
                Arc::make_mut(&mut view.epochs).push(epoch.clone());
            });
            node.host.port.post(notices::board(&node.hub, &self.service().identity)?);
            self.consent = Consent::saved(&node.hub, epoch, &self.bank())?;
            tracing::warn!(release = needed.release, version = %needed.version, "a quorum has switched releases");
        }
        tracing::info!(successor = %roster.id(), "handover certified");
        self.next = Some(Next {
            epoch: epoch.clone(),
            stayers: stayers(self.lineage.current(), &roster) & others(&self.service().identity),
            stays: node.hub.folder.next_identity(self.service().card(), roster)?.is_some(),
            learnt: Instant::now(),
            is_told: false,
            informed: PartySet::default(),
        });
        Ok(())
    }

    /// Returns the epochs that lead to the roster in service, if those were awaited and have come.
    fn hear(
        &mut self,
        node: &NodeState,
        roster: Digest,
        news: RosterNews,
    ) -> Result<Option<Vec<Epoch>>, Error> {
        match news {
            RosterNews::Founded(charter, dealt) => {
                self.service().tell(tidewater_protocol::Input::Key(Key::Rehearsed(dealt)));
                tracing::info!(successor = %roster, "the next roster is founded");
                self.tell_all(&Notice::Charter(roster, charter.clone()));
                self.charter = Some((roster, charter));
            }
            RosterNews::Answer(notice, key) => {
                if let Some(epoch) = notices::successor_in(&notice, self.lineage.current()) {
                    self.learn(node, &epoch)?;
                    self.consent.hear(&epoch, &notice, &self.bank());
                    self.witnesses.hear(&self.running.service.identity, &notice, key);
                }
            }
            _ if roster != self.lineage.current().id() => {}
            RosterNews::Up(peer) => self.greet(peer),
            RosterNews::Notice(from, bytes, _permit) => {
                let now = self.began.elapsed();
                let notice = self.admit(now, from, &bytes);
                if let Some(Notice::Bulletin(signed)) = notice {
                    self.throttle.charge(now, from, bytes.len());
                    node.hub.bulletins.keep(self.lineage.current(), from, signed);
                } else if let Some(notice) = notice {
                    let answer = self.answer(&node.hub.view(), &notice);
                    let sent = answer.map_or(0, |own| own.send(&self.service().network, [from]));
                    self.throttle.charge(now, from, bytes.len() * CHECK_FACTOR + sent);
                    return self.read(node, from, notice);
                }
            }
        }
        Ok(None)
    }

    /// Decodes a notice, unless its sender has used up its share of our work.
    fn admit(&mut self, now: Duration, from: Party, bytes: &[u8]) -> Option<Notice> {
        self.throttle.take_recovered(&mut Alarm { now, wake: None });
        let is_admitted = self.throttle.admit(now, from);
        if is_admitted { Notice::decode(bytes) } else { None }
    }

    fn greet(&self, peer: Party) {
        self.herald.greet(self.service(), peer);
        if let Some(timetables) = self.hearsay.timetables(true) {
            timetables.send(&self.service().network, [peer]);
        }
        if let Some(first) = self.lineage.open_end() {
            Notice::WantLineage(first).send(&self.service().network, [peer]);
        }
        let notice = match (&self.next, &self.approved) {
            (Some(next), _) if next.is_told => Notice::Successor(next.epoch.clone()),
            (Some(_), _) => return,
            (None, Some((successor, _))) => Notice::WantCharter(*successor),
            (None, _) => return,
        };
        notice.send(&self.service().network, [peer]);
    }

    fn answer(&self, view: &NodeView, notice: &Notice) -> Option<Notice> {
        match (notice, &self.charter) {
            (Notice::WantCharter(wanted), Some((held, charter))) if wanted == held => {
                Some(Notice::Charter(*held, charter.clone()))
            }
            (Notice::WantRoster(id), _) => {
                Some(Notice::Roster(view.approved(*id)?.epoch.roster.clone()))
            }
            (Notice::Timetables { wants_theirs: true, .. }, _) => self.hearsay.timetables(false),
            (Notice::WantLineage(first), _) => self.lineage.leading_to(*first).map(Notice::lineage),
            _ => None,
        }
    }

    fn read(
        &mut self,
        node: &NodeState,
        from: Party,
        notice: Notice,
    ) -> Result<Option<Vec<Epoch>>, Error> {
        let current = self.lineage.current().clone();
        match notice {
            Notice::Charter(successor, charter) => {
                let (view, outline) = (node.hub.view(), charter.outline(successor));
                let is_new =
                    self.charter.as_ref().is_none_or(|(of, it)| it.outline(*of) != outline);
                if is_new && view.approved(successor).is_some_and(|it| charter.is_valid(&it.roster))
                {
                    self.service().tell(tidewater_protocol::Input::Key(Key::Shown(outline)));
                    // One that stays waits for the dealings too, or nights could wait for a key that nobody has.
                    if matches!(self.approved, Some((approved, None)) if approved == successor) {
                        self.charter = Some((successor, charter));
                    }
                }
            }
            Notice::Successor(epoch) if proven(&current, &epoch).is_ok() => {
                self.learn(node, &epoch)?;
                if let Some(next) = &mut self.next {
                    next.informed.insert(from);
                }
            }
            Notice::Roster(file) => {
                self.hearsay.hear_roster(&node.hub, &self.running.service, &file);
                if self.asked_for_file.is_some() {
                    regain(node, self.service(), &file)?
                }
            }
            Notice::Timetables { timetables, .. } => self.hearsay.hear_timetables(from, timetables),
            Notice::Lineage(earlier) => return Ok(self.lineage.extended(earlier)),
            _ => {}
        }
        Ok(None)
    }
}
