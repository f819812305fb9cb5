//! A node whose bank has left the roster. It stays up, since the night that the change waited for
//! ends only a moment before, and the bank must still be able to read its result. If it was away, it
//! first fetches that from the members that stay.

use super::{lineage::Lineage, retired::Retired, state::NodeState};
use crate::{
    Error, Exit,
    driver::{Part, RunningRoster},
    hub::View,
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
        // It has learnt of this while it upgraded, and has no part in that upgrade to wait for.
        if lineage.inherits() && node.host.trial.has_earlier_store(own)? {
            node.host.trial.erase_earlier()?;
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
        let mut views = node.hub.watch();
        let mut is_fetching = true;
        let is_done = |view: &View| view.engine.caught_up && !view.engine.needs_old_keys;
        node.runtime.block_on(async {
            loop {
                tokio::select! {
                    () = node.hub.ended() => break,
                    _ = views.wait_for(is_done), if is_fetching => {
                        is_fetching = false;
                        self.0.service.network.retire();
                    }
                    Some((roster, news)) = news.recv() => node.hear(roster, &news),
                }
            }
        });
        self.0.stop(&node.hub, &node.runtime);
        node.hub.failure().map_or(Ok(Exit::Removed), Err)
    }
}
