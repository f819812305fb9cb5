//! What a supervisor keeps from one epoch to the next.

use super::{lineage::Lineage, notices, retired::Retired};
use crate::{
    Error,
    driver::Host,
    handover::notice::{RosterEar, RosterNews},
    hub::Hub,
    service::Service,
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Roster};
use tokio::{runtime::Handle, sync::mpsc};

/// What outlives epochs.
pub(super) struct NodeState {
    pub hub: Arc<Hub>,
    pub runtime: Handle,
    pub host: Host,
    pub retired: BTreeMap<Digest, Retired>,
    pub ears: mpsc::UnboundedSender<(Digest, RosterNews)>,
}

impl NodeState {
    pub fn ear(&self, roster: Digest) -> RosterEar {
        RosterEar { roster, supervisor: self.ears.clone() }
    }

    /// Answers for the earlier rosters of this lineage, and for no others. A bank that has left does
    /// so for its `own` last roster itself.
    pub fn answer_for_past(&mut self, lineage: &Lineage, own: Option<Digest>) -> Result<(), Error> {
        let mut past = lineage.retirements();
        past.retain(|retirement| Some(retirement.roster.id()) != own);
        // Callers call again if one is closed.
        let is_stale = |id: &Digest, retired: &mut Retired| {
            !past.iter().any(|now| now.roster.id() == *id && retired.serves(now))
        };
        for (_, stale) in self.retired.extract_if(.., is_stale) {
            self.runtime.block_on(stale.close());
        }
        for retirement in past {
            let id = retirement.roster.id();
            if !self.retired.contains_key(&id) {
                let retired = Retired::answer(&self.hub, &self.host, retirement, self.ear(id))?;
                self.retired.extend(retired.map(|retired| (id, retired)));
            }
        }
        Ok(())
    }

    /// Asks a member that has no link, as it may have gone on to a later release. To wait until there is no
    /// quorum would not do, since liars could keep one up.
    pub fn ask_for_notice(&self, service: &Service, since: &Roster) {
        let (links, ear) = (service.network.peers(), self.ear(service.identity.roster.id()));
        let peers = tidewater_log::others(&service.identity);
        // A leaver's links tell it nothing of later rosters, which a member without a link may have left.
        let asks_all = service.has_left && peers.iter().any(|peer| !links[peer].up);
        let asked = peers.iter().filter(|peer| asks_all || !links[*peer].up);
        let mut cards = Vec::from_iter(asked.map(|peer| &service.identity.roster.cards()[peer]));
        if asks_all {
            cards.extend(since.cards());
        }
        if let Some(card) = notices::any(&cards) {
            self.host.port.ask(self.host.member(card), since.id(), move |notice, key| {
                ear.answer(notice, key)
            });
        }
    }

    /// Greets a member that calls under an earlier roster.
    pub fn hear(&self, roster: Digest, news: &RosterNews) {
        if let RosterNews::Up(caller) = news
            && let Some(retired) = self.retired.get(&roster)
        {
            retired.greet(*caller);
        }
    }
}
