//! Earlier rosters, under which a node tells callers what came next, and gives those that have left
//! their results.

use super::lineage::{Lineage, Retirement};
use crate::{
    Error,
    api::Epoch,
    driver::{Call, Host, start_library},
    handover::notice::{Notice, RosterEar},
    hub::Hub,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};
use tidewater_base::{Identity, Party};
use tidewater_net::{Event, Lane, Network};
use tidewater_protocol::membership::Readers;

pub(super) struct Retired {
    network: Network,
    news: Epoch,
    readers: Readers,
    /// Whether it answers with the bank's present key, as a stand-in.
    stands_in: bool,
    _library: Option<RunningLibrary>,
}

/// The library's running thread. It stops when it is dropped, and so lets go of the archive.
struct RunningLibrary(mpsc::Sender<Call>, Option<JoinHandle<Option<()>>>);

impl Drop for RunningLibrary {
    fn drop(&mut self) {
        drop(self.0.send(None));
        drop(self.1.take().map(JoinHandle::join));
    }
}

impl Retired {
    /// Starts to answer for a roster, if this bank was a member of it or stands in for one.
    pub fn answer(
        hub: &Arc<Hub>,
        host: &Host,
        retirement: Retirement,
        ear: RosterEar,
    ) -> Result<Option<Self>, Error> {
        let stand_in =
            retirement.stand_in(&hub.folder)?.map(|(me, own)| (me, own.secrets.link_key()));
        let Retirement { roster, news, readers, .. } = retirement;
        let whole = hub.folder.identity_in(roster.clone())?;
        let whole = whole.map(|own| (own.me, own.secrets.link_key()));
        let own = whole.or(hub.archive.link_key(roster.id())?.map(|(me, key)| (me, key.into())));
        let stands_in = own.is_none();
        let Some((me, link_key)) = own.or(stand_in) else { return Ok(None) };
        let (library, calls) = mpsc::channel();
        let (to_library, leavers) = (library.clone(), readers.clone());
        let network = host.join(&roster, me, link_key, move |event| match event {
            Event::Up(peer) => {
                ear.link_up(peer);
                drop(leavers.contains_key(&peer).then(|| to_library.send(Some(event))));
            }
            Event::Message { lane: Lane::Log, .. } => {}
            Event::Message { from, .. } | Event::Down(from) if leavers.contains_key(&from) => {
                drop(to_library.send(Some(event)))
            }
            _ => {}
        })?;
        network.retire();
        let start = || start_library(hub, network.clone(), roster.clone(), readers.clone(), calls);
        let thread = (!readers.is_empty()).then(start).transpose()?;
        let _library = thread.map(|thread| RunningLibrary(library, Some(thread)));
        Ok(Some(Self { network, news, readers, stands_in, _library }))
    }

    /// Answers over the links of a bank that has left, under its last roster.
    pub fn over(network: Network, news: Epoch) -> Self {
        Self { network, news, readers: BTreeMap::new(), stands_in: false, _library: None }
    }

    /// Whether it does all that it should, and no more. A stand-in may have another place by now, or its own key back.
    pub fn serves(&self, now: &Retirement) -> bool {
        self.news == now.news && self.readers == now.readers && !self.stands_in
    }

    pub fn greet(&self, caller: Party) {
        Notice::Successor(self.news.clone()).send(&self.network, [caller]);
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
    Ok(spent.iter().try_for_each(|secrets| hub.folder.erase_key(secrets))?)
}
