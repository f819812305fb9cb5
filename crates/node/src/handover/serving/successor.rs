//! The successor of the roster in service: its founding, its proof, and the time to switch to it.

use super::{Next, ServingRoster};
use crate::{
    Error,
    api::{Epoch, stayers},
    driver::CandidateRoster,
    handover::{consent::Consent, notice::Notice, notices, state::NodeState},
    hub::{Approved, NodeView},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::PartySet;
use tidewater_log::others;
use tidewater_protocol::membership::{Command, Copies, HandoverPhase};

/// How long those that stay go on serving the old roster for a member that leaves, is linked and lacks
/// its last results. It could fetch those later, but no receipt that it has yet to gather.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(30);

impl ServingRoster {
    /// Passes a proven successor on, and returns it once no member needs this node under the old roster.
    pub(super) fn time_to_switch(&mut self, view: &NodeView) -> Option<Epoch> {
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
    pub(super) fn tell_of_readiness(&mut self, node: &NodeState, view: &NodeView) {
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
    pub(super) fn learn(&mut self, node: &NodeState, epoch: &Epoch) -> Result<(), Error> {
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
}
