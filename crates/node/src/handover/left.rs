//! A node whose bank has left the roster. It stays up, since the night that the change waited for
//! ends only a moment before, and the bank must still be able to read its result. If it was away, it
//! first fetches that from the members that stay. It keeps its links to them, as its disk may lose a result later.

use super::{lineage::Lineage, notices, retired::Retired, settle::settle, state::NodeState};
use crate::{
    Error, Exit,
    driver::{Part, RunningRoster},
    folder::release,
    notice::RosterNews,
    staging::Tester,
};
use std::sync::Arc;
use tidewater_base::{Digest, Identity, Roster};
use tokio::sync::mpsc;

/// Serves the archive under the bank's last roster, and takes no command. It has the newest roster that it knows of.
pub(super) struct LeftRoster(RunningRoster, Arc<Roster>);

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
        node.host.trial.erase_converted()?;
        let (part, ear) = (Part::Left(unhelpful), node.ear(own));
        let running = RunningRoster::start(&node.hub, &mut node.host, last, part, ear)?;
        node.retired.insert(own, Retired::over(running.service.network.clone(), ended.news));
        Ok(Self(running, lineage.last_certain().clone()))
    }

    /// Tells members that call what came next, until the node is stopped or follows them to a later release.
    pub fn run(
        self,
        node: &NodeState,
        news: &mut mpsc::UnboundedReceiver<(Digest, RosterNews)>,
    ) -> Result<Exit, Error> {
        let Self(running, mut newest) = self;
        let next = node.runtime.block_on(async {
            let mut ticks = tokio::time::interval(notices::PERIOD);
            ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            loop {
                let needed = node.hub.view().release.needed;
                tokio::select! {
                    () = node.hub.ended() => break None,
                    Some((roster, news)) = news.recv() => match news {
                        RosterNews::Answer(notice, _) if needed.is_none() => follow(node, &mut newest, &notice),
                        news => node.hear(roster, &news),
                    },
                    _ = ticks.tick() => match needed {
                        Some(needed) if Tester::may_run(&node.hub.view(), needed) => break Some(needed.release),
                        Some(_) => {}
                        None => node.ask_for_notice(&running.service, newest.id()),
                    },
                }
            }
        });
        running.stop(&node.hub, &node.runtime);
        node.hub.failure().map_or(Ok(()), Err)?;
        let Some(next) = next else { return Ok(Exit::Removed) };
        release::set(node.hub.folder.path(), next)?;
        Ok(Exit::Upgraded(next))
    }
}

/// Takes one step along the rosters that came after the bank, to learn whether they lead to a later release.
fn follow(node: &NodeState, newest: &mut Arc<Roster>, notice: &[u8]) {
    let Some(next) = notices::successor_in(notice, newest) else { return };
    *newest = next.roster.roster().expect("it is proven").into();
    node.hub.update(|view| {
        view.release.needed = next.new_release().filter(|it| it.release > view.release.own)
    });
}
