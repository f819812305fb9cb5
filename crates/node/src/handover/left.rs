//! A node whose bank has left the roster. It stays up, since the night that the change waited for
//! ends only a moment before, and the bank must still be able to read its result. If it was away, it
//! first fetches that from today's members. It keeps its links to them, as its disk may lose a result later.

use super::{
    later, lineage::Lineage, notices, retired::Retired, state::NodeState, upgrade::erase_converted,
};
use crate::{
    Error, Exit,
    driver::{Part, RunningRoster},
    folder::release,
    handover::notice::RosterNews,
    handover::staging::Tester,
    hub::Approved,
};
use std::sync::Arc;
use tidewater_base::{Card, Digest, Identity, Party, PartySet, Roster};
use tidewater_net::StandIn;
use tidewater_protocol::{Input, records::stand_ins};
use tokio::sync::mpsc;

/// Serves the archive under the bank's last roster, and takes no command.
pub(super) struct LeftRoster {
    running: RunningRoster,
    /// The rosters of its lineage, and the later ones that it has followed.
    rosters: Vec<Arc<Roster>>,
    /// The places in which members answer it.
    places: PartySet,
}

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
        erase_converted(&node.hub.folder, node.host.release)?;
        let places = last.committee().all() - unhelpful;
        let (part, ear) = (Part::Left(unhelpful), node.ear(own));
        let running = RunningRoster::start(&node.hub, &mut node.host, last, part, ear)?;
        node.retired.insert(own, Retired::over(running.service.network.clone(), ended.news));
        let rosters = lineage.rosters.clone();
        let mut left = Self { running, rosters, places };
        left.follow(node);
        left.turn_to_newest(node);
        Ok(left)
    }

    fn newest(&self) -> &Arc<Roster> {
        self.rosters.last().expect("there is an epoch")
    }

    /// Goes along the rosters that came after the bank, up to a later release. Says whether there was one.
    fn follow(&mut self, node: &NodeState) -> bool {
        let known = self.rosters.len();
        for next in node.hub.view().later.iter() {
            if next.roster.predecessor() == Some(self.newest().id())
                && node.hub.view().release.needed.is_none()
            {
                self.rosters.push(next.roster.clone());
                let release = next.epoch.new_release();
                node.hub.update(|view| {
                    view.release.needed = release.filter(|it| it.release > view.release.own)
                });
            }
        }
        self.rosters.len() > known
    }

    /// Has the links and the engine count on the members of the newest roster, and on their keys.
    fn turn_to_newest(&self, node: &NodeState) {
        let service = &self.running.service;
        let stand_in =
            |(party, card): (Party, &Card)| StandIn { party, member: node.host.member(card) };
        let all = stand_ins(&service.identity.roster, self.places, self.newest());
        service.tell(Input::Lineage(self.rosters.clone()));
        service.tell(Input::Successor(self.newest().clone()));
        service.network.set_stand_ins(all.into_iter().map(stand_in).collect());
    }

    /// Tells members that call what came next, until the node is stopped or follows them to a later release.
    pub fn run(
        mut self,
        node: &NodeState,
        news: &mut mpsc::UnboundedReceiver<(Digest, RosterNews)>,
    ) -> Result<Exit, Error> {
        let next = node.runtime.block_on(async {
            let mut ticks = tokio::time::interval(notices::PERIOD);
            ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            loop {
                if self.follow(node) {
 self.turn_to_newest(node);
}
                let needed = node.hub.view().release.needed;
                tokio::select! {
                    () = node.hub.ended() => break Ok(None),
                    Some((roster, news)) = news.recv() => match news {
                        RosterNews::Answer(notice, _) if needed.is_none() => {
                            if let Err(cause) = hear(node, self.newest(), &notice) {
                                break Err(cause);
                            }
                        }
                        news => node.hear(roster, &news),
                    },
                    _ = ticks.tick() => match needed {
                        Some(needed) if Tester::may_run(&node.hub.view(), needed) => break Ok(Some(needed.release)),
                        Some(_) => {}
                        None => node.ask_for_notice(&self.running.service, self.newest()),
                    },
                }
            }
        });
        self.running.stop(&node.hub, &node.runtime);
        node.hub.failure().map_or(Ok(()), Err)?;
        let Some(next) = next? else { return Ok(Exit::Removed) };
        release::set(node.hub.folder.path(), next)?;
        Ok(Exit::Upgraded(next))
    }
}

/// Saves the epoch in an untrusted notice that follows the newest roster.
fn hear(node: &NodeState, newest: &Roster, notice: &[u8]) -> Result<(), Error> {
    let Some(epoch) = notices::successor_in(notice, newest) else { return Ok(()) };
    let roster = epoch.roster.roster().expect("it is proven").into();
    Ok(later::add(&node.hub, Approved { roster, epoch }.into())?)
}
