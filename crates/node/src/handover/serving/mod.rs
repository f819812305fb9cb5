//! One roster's epoch: it follows the engine and the peers until there is a successor to switch to.

mod news;
mod successor;

use super::{
    consent::Consent,
    hearsay::Hearsay,
    lineage::Lineage,
    notice::{Notice, RosterNews},
    notices, retired,
    staging::{TestOrder, Tester},
    state::NodeState,
    upgrade::erase_converted,
    witnesses::Witnesses,
};
use crate::{
    Error,
    api::Epoch,
    driver::{CandidateRoster, Part, RunningRoster},
    herald::Herald,
    hub::NodeView,
    service::Service,
};
use std::{sync::Arc, time::Instant};
use tidewater_base::{Digest, Identity, PartySet, Upgrade};
use tidewater_dkg::Charter;
use tidewater_log::{others, quota::Throttle};
use tidewater_protocol::{
    KeptPhase,
    membership::{Handover, HandoverPhase},
};
use tokio::{sync::mpsc, task::JoinHandle};

/// What ends an epoch.
pub(super) enum End {
    Stop,
    Switch(Box<Epoch>),
    /// The roster in service goes on, now with the epochs that lead to it.
    Proven(Vec<Epoch>),
    /// The roster in service goes on after a test run of this release.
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

    fn bank(&self) -> String {
        self.lineage.current().cards()[self.service().identity.me].name.clone()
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
}
