//! Earlier rosters, under which a node only tells callers what came next.

use super::lineage::{Lineage, Retirement};
use crate::{
    Error,
    api::Term,
    driver::Host,
    hub::Hub,
    notice::{Notice, RosterEar, is_notice},
};
use tidewater_base::{Identity, Party};
use tidewater_net::{Event, Network};

pub(super) struct Retired {
    pub network: Network,
    pub news: Vec<Term>,
}

impl Retired {
    /// Starts to answer for a roster, if this bank was a member of it.
    pub fn answer(
        hub: &Hub,
        host: &Host,
        Retirement { roster, like, news }: Retirement,
        ear: RosterEar,
    ) -> Result<Option<Self>, Error> {
        let whole = hub.folder.identity_in(roster.clone())?;
        let whole = whole.map(|own| (own.me, own.secrets.link_key()));
        let kept = hub.archive.link_key(like)?.map(|(me, key)| (me, key.into()));
        let Some((me, link_key)) = whole.or(kept) else { return Ok(None) };
        // Callers under a stray upgrade may know that it was certified after all.
        let listens = like != roster.id();
        let network = host.join(&roster, me, link_key, move |event| match event {
            Event::Up(peer) => ear.link_up(peer),
            Event::Message { from, bytes, permit, .. } if listens && is_notice(&bytes) => {
                ear.notice(from, bytes, permit)
            }
            _ => {}
        })?;
        network.retire();
        Ok(Some(Self { network, news }))
    }

    pub fn greet(&self, caller: Party) {
        for term in &self.news {
            Notice::Successor(term.clone()).send(&self.network, [caller]);
        }
    }

    pub async fn close(self) {
        self.network.close().await;
    }
}

/// Erases the keys that rotations have replaced. Of each it keeps the link key, which opens no
/// share and signs nothing, so that a member that was away still finds someone to ask.
pub(super) fn erase_keys(hub: &Hub, lineage: &Lineage, present: &Identity) -> Result<(), Error> {
    let mut spent = Vec::new();
    for (roster, _) in lineage.past() {
        let old = hub.folder.identity_in(roster.clone())?;
        if let Some(old) = old.filter(|old| old.secrets.seed() != present.secrets.seed()) {
            hub.archive.set_link_key(roster.id(), old.me, old.secrets.link_key().to_bytes())?;
            spent.push(old.secrets);
        }
    }
    spent.iter().try_for_each(|secrets| hub.folder.erase_key(secrets))
}
