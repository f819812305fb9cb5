//! Serves one roster after another.

use super::{
    left::LeftRoster,
    lineage::Lineage,
    notices,
    serving::{End, ServingRoster},
    settle::{settle_at_own_key, switch},
    state::NodeState,
};
use crate::{
    Config, Error, Exit, driver::Host, folder::release, handover::notice::RosterNews,
    handover::staging::Tester, hooks::Hooks, hub::Hub,
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Identity, Release};
use tokio::{runtime::Handle, sync::mpsc};

/// All of a node that deals with rosters.
pub(crate) struct Supervisor {
    node: NodeState,
    role: Role,
    news: mpsc::UnboundedReceiver<(Digest, RosterNews)>,
}

enum Role {
    Member(Box<ServingRoster>),
    Left(LeftRoster),
}

impl Role {
    /// Starts to serve the last roster of a lineage, or an earlier one's results if that is the bank's last.
    fn start(node: &mut NodeState, lineage: Lineage, place: Identity) -> Result<Self, Error> {
        node.hub.audit.sign_with(&place.secrets);
        node.host.port.post(notices::board(&node.hub, &place)?);
        Ok(match place.roster.id() == lineage.current().id() {
            true => Self::Member(ServingRoster::start(node, lineage, place)?.into()),
            false => Self::Left(LeftRoster::start(node, &lineage, place)?),
        })
    }
}

impl Supervisor {
    /// Opens the node's port, and starts the roster in service.
    pub fn start(
        hub: &Arc<Hub>,
        config: Config,
        hooks: Hooks,
        own: Release,
        runtime: &Handle,
    ) -> Result<Self, Error> {
        let (lineage, identity) =
            settle_at_own_key(hub, own, |place, roster| notices::ask_as(place, &config, roster))?;
        let identity = match identity {
            Some(identity) => identity,
            None => {
                // A bank that the roster still names has not left, but lacks its key.
                let last = lineage.last_place(&hub.folder)?.filter(|last| !lineage.names(last));
                last.map_or_else(|| hub.folder.identity(), Ok)?
            }
        };
        hub.audit.sign_with(&identity.secrets);
        runtime.block_on(hub.changes.audit_unfinished(&hub.audit))?;
        let visitors = hub.visitors.get().cloned();
        let host = Host::open(config, hooks, own, identity.committee().n, visitors)?;
        let (ears, news) = mpsc::unbounded_channel();
        let hub = hub.clone();
        let runtime = runtime.clone();
        let retired = BTreeMap::new();
        let mut node = NodeState { hub, runtime, host, retired, ears };
        Ok(Self { role: Role::start(&mut node, lineage, identity)?, node, news })
    }

    /// Runs until the node is stopped or fails.
    pub fn run(self) -> Result<Exit, Error> {
        let Self { mut node, role, news } = self;
        let exit = Self::serve_all(&mut node, role, news);
        node.runtime.block_on(node.host.port.close());
        exit
    }

    fn serve_all(
        node: &mut NodeState,
        mut role: Role,
        mut news: mpsc::UnboundedReceiver<(Digest, RosterNews)>,
    ) -> Result<Exit, Error> {
        loop {
            let mut epoch = match role {
                Role::Member(epoch) => *epoch,
                Role::Left(left) => return left.run(node, &mut news),
            };
            let end = epoch.watch(node, &mut news);
            let hub = node.hub.clone();
            let roster = epoch.lineage.current().id();
            epoch.approve(node, None)?;
            if let Ok(End::Test(..)) = end {
                let last = crate::status::status(&hub, &hub.view()).ok();
                hub.update(|view| view.release.testing = last.map(Arc::new));
            }
            let is_sound = epoch.running.stop(&hub, &node.runtime).is_some();
            hub.failure().map_or(Ok(()), Err)?;
            match (end?, is_sound) {
                (End::Stop, _) | (_, false) => return Ok(Exit::Stopped),
                (End::Switch(next), true) => switch(&hub, roster, *next)?,
                (End::Proven(epochs), true) => hub.archive.set_epochs(&epochs)?,
                (End::Test(release, order), true) => {
                    node.retired.clear();
                    node.runtime.block_on(node.host.port.close());
                    node.runtime.block_on(Tester::run(&hub, release, &order))?;
                    if hub.has_ended() {
                        return hub.failure().map_or(Ok(Exit::Stopped), Err);
                    }
                    node.host.reopen(epoch.lineage.current().committee().n)?;
                }
                (End::Release(next), true) => {
                    release::set(hub.folder.path(), next)?;
                    return Ok(Exit::Upgraded(next));
                }
            }
            let Host { release: own, port, config, .. } = &node.host;
            let (lineage, _) =
                settle_at_own_key(&hub, *own, |_, roster| notices::ask_on(port, config, roster))?;
            let place =
                lineage.last_place(&hub.folder)?.map_or_else(|| hub.folder.identity(), Ok)?;
            // It is about links that are closed, and holds permits of theirs.
            while let Ok((roster, stale)) = news.try_recv() {
                node.hear(roster, &stale);
            }
            role = Role::start(node, lineage, place)?;
            hub.update(|view| view.release.testing = None);
        }
    }
}
