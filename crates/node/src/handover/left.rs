//! A node whose bank has left the roster. It stays up, since the night that the change waited for
//! ends only a moment before, and the bank must still be able to read its result. If it was away, it
//! first fetches that from the members that stay. It keeps its links to them, as its disk may lose a result later.

use super::{lineage::Lineage, retired::Retired, settle::settle, state::NodeState};
use crate::{
    Error, Exit,
    driver::{Part, RunningRoster},
    notice::RosterNews,
};
use tidewater_base::{Digest, Identity};
use tokio::sync::mpsc;

/// Serves the archive under the bank's last roster, and takes no command.
pub(super) struct LeftRoster(RunningRoster);

impl LeftRoster {
    pub fn start(node: &mut NodeState, lineage: &Lineage, last: Identity) -> Result<Self, Error> {
        let own = last.roster.id();
        node.answer_for_past(lineage, Some(own))?;
        let roster = lineage.current().id();
        tracing::warn!(%roster, "this bank is not in the roster, so its node only serves its results");
        let ended = lineage.retirements().into_iter().find(|it| it.roster.id() == own);
        let ended = ended.expect("a roster that has handed over is retired");
        // Nobody serves the old key of a bank that has moved to a new folder.
        let unhelpful = match ended.readers.contains_key(&last.me) {
            true => ended.readers.into_keys().collect(),
            false => last.committee().all(),
        };
        // It has no part in an upgrade to wait for. Only then may it write its roster and its history.
        if lineage.inherits() {
            node.host.trial.erase_earlier()?;
            settle(&node.hub, &node.host.trial)?;
        }
        let (part, ear) = (Part::Left(unhelpful), node.ear(own));
        let running = RunningRoster::start(&node.hub, &mut node.host, last, part, ear)?;
        node.retired.insert(own, Retired::over(running.service.network.clone(), ended.news));
        Ok(Self(running))
    }

    /// Tells members that call what came next, until the node is stopped.
    pub fn run(
        self,
        node: &NodeState,
        news: &mut mpsc::UnboundedReceiver<(Digest, RosterNews)>,
    ) -> Result<Exit, Error> {
        node.runtime.block_on(async {
            loop {
                tokio::select! {
                    () = node.hub.ended() => break,
                    Some((roster, news)) = news.recv() => node.hear(roster, &news),
                }
            }
        });
        self.0.stop(&node.hub, &node.runtime);
        node.hub.failure().map_or(Ok(Exit::Removed), Err)
    }
}
