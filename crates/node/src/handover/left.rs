//! A node whose bank has left the roster. It stays up, since the night that the change waited for
//! ends only a moment before, and the bank must still be able to read its result.

use super::{lineage::Lineage, state::NodeState};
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
        node.answer_for_past(lineage)?;
        let roster = lineage.current().id();
        tracing::warn!(%roster, "this bank is not in the roster, so its node only serves what it has");
        let part = Part::Left(node.retired[&last.roster.id()].network.clone());
        RunningRoster::start(&node.hub, &mut node.host, last, part).map(Self)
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
