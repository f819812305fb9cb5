//! Moves links to tunnels where UDP fails.
//!
//! UDP is dialled first. A member that has had no working UDP link for 3 s is called at its door too,
//! and then through others' doors. A node that UDP links to nobody waits half as long. While a link is
//! tunnelled, UDP is tried again about once a minute, and takes over as soon as it works.

use super::{Mesh, dialling::REDIAL};
use crate::{
    LinkError,
    link::Link,
    patience::Patience,
    settings::TUNNEL_AFTER,
    switchboard::Switchboard,
    tunnel::{Directory, Pipe},
};
use std::{
    iter,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Party, PublicKey};

/// A relay starves a link if it carries under this share of what the other tunnels do.
const STARVED_SHARE: f64 = 0.25;
/// The same if it carries fewer bytes a second than this, whatever they do.
const STARVED_RATE: f64 = 16_000.0;
/// A node that has a door turns to others' doors once a member has had neither UDP nor a direct tunnel for this long.
const OWN_DOOR_FIRST: Duration = Duration::from_secs(10);

impl Mesh {
    fn own_key(&self) -> PublicKey {
        self.peers[self.me].member.link_key
    }

    /// Adds this roster to what the tunnels know.
    pub fn enter(&self, directory: &mut Directory) {
        directory.names.insert(self.peers[self.me].member.name.clone());
        directory.add_secret(&self.link_key);
        for (_, peer) in self.peers.iter().enumerate().filter(|(party, _)| *party != self.me) {
            directory
                .former
                .extend(iter::once(&peer.member).chain(&peer.stand_ins).map(|one| one.link_key));
            if !self.retired {
                directory.members.insert((self.own_key(), peer.member.clone()));
            }
        }
    }

    /// The open pipe to a party or to one of its stand-ins that has the newest tunnel.
    pub(super) fn pipe_to(&self, party: Party, board: &Switchboard) -> Option<Arc<Pipe>> {
        let peer = &self.peers[party];
        let keys =
            Vec::from_iter(iter::once(&peer.member).chain(&peer.stand_ins).map(|one| one.link_key));
        board.wire.socket.tunnels.pipe_between(self.own_key(), &keys)
    }

    /// Opens, uses and gives up tunnels as the links call for. Says whether the node should park at others' doors.
    pub fn tend_paths(&mut self, now: Instant, board: &mut Switchboard) -> bool {
        self.watch_ways(now, board);
        let (wait, mut should_park) = (self.wait_for_udp(board), false);
        for party in (0..self.peers.len()).filter(|party| *party != self.me).collect::<Vec<_>>() {
            let needs_one = !self.retired && self.needs_tunnel(now, party, wait, board);
            let door_error = if needs_one { self.seek_tunnel(now, party, board) } else { None };
            *self.gauges[party].door_error.lock() = door_error;
            should_park |= needs_one && self.may_need_relay(now, party, board);
        }
        should_park
    }

    /// Whether a party that needs a tunnel may not get one at either end's own door.
    fn may_need_relay(&self, now: Instant, party: Party, board: &Switchboard) -> bool {
        !board.wire.socket.tunnels.has_door()
            || self.peers[party].without_udp.is_some_and(|since| now - since >= OWN_DOOR_FIRST)
                && !self.pipe_to(party, board).is_some_and(|pipe| pipe.is_direct())
    }

    /// Keeps links' addresses listed at the gateway, repeats trials, and judges relays.
    fn watch_ways(&self, now: Instant, board: &mut Switchboard) {
        let mut waiting = Vec::new();
        let mut rates = Vec::new();
        for link in board.links.iter_mut().filter(|link| link.mesh == self.id) {
            link.find_way(now, &board.wire);
            if link.trial.is_running && !link.stage.is_chosen() {
                link.send_trial(&mut board.wire);
            }
            let Some(pipe) = link.pipe().filter(|_| link.is_up()).cloned() else { continue };
            pipe.vouch(link.heard);
            waiting.extend(link.note_progress(now).map(|(since, rate)| (pipe, since, rate)));
            rates.extend(link.way.tunnel_rate().or(link.way.peak_rate()));
        }
        rates.sort_by(f64::total_cmp);
        let median = rates.get(rates.len() / 2).copied().unwrap_or(0.0);
        for (pipe, since, rate) in waiting {
            if rate < STARVED_RATE.max(STARVED_SHARE * median) {
                pipe.starved_since(since, now);
            }
        }
    }

    /// How long UDP has to bring a link up. One member's silence may be a lost handshake, which needs time for a
    /// second try. That of all members is most likely a firewall.
    fn wait_for_udp(&self, board: &Switchboard) -> Duration {
        let mut links = self.peers.iter().filter_map(|peer| board.links.get(peer.link?));
        if links.all(Link::is_tunnelled) { TUNNEL_AFTER / 2 } else { TUNNEL_AFTER }
    }

    fn needs_tunnel(
        &mut self,
        now: Instant,
        party: Party,
        wait: Duration,
        board: &Switchboard,
    ) -> bool {
        let peer = &mut self.peers[party];
        let link = peer.link.and_then(|id| board.links.get(id));
        if link.is_some_and(|link| !link.is_tunnelled() && link.carries_frames(now)) {
            peer.without_udp = None;
            return false;
        }
        let since = *peer.without_udp.get_or_insert(now);
        !self.has_udp || link.is_some_and(Link::is_tunnelled) || now - since >= wait
    }

    /// Has a tunnel opened if there is none, and dials through it. Says why the party's door fails.
    fn seek_tunnel(
        &mut self,
        now: Instant,
        party: Party,
        board: &mut Switchboard,
    ) -> Option<String> {
        let peer = &self.peers[party];
        let link = peer.link.and_then(|id| Some((id, board.links.get(id)?)));
        let pipe = self.pipe_to(party, board);
        let mut door_error = None;
        if !pipe.as_ref().is_some_and(|pipe| pipe.is_direct()) {
            for member in peer.stand_ins.iter().chain([&peer.member]) {
                door_error = board.wire.socket.tunnels.want(self.own_key(), member, pipe.is_none());
            }
        }
        match (link, pipe) {
            (None, None) if !self.has_udp || peer.member.address == crate::NO_ADDRESS => {
                if let Some(cause) = door_error.clone() {
                    self.gauges[party].status.lock().last_error = Some(LinkError::NoTunnel(cause));
                }
            }
            (None, Some(pipe)) => {
                let is_due = |last: Instant| now - last >= REDIAL || Some(last) < pipe.opened();
                if peer.tunnel_dialled.is_none_or(is_due) {
                    self.peers[party].tunnel_dialled = Some(now.max(pipe.opened().unwrap_or(now)));
                    drop(self.call(now, party, pipe.route(), Patience::TUNNELLED, board));
                }
            }
            (Some((id, link)), Some(_)) if link.drops_long_frames(now) => {
                self.end(now, id, LinkError::Closed("UDP drops long packets".into()), board);
            }
            _ => {}
        }
        door_error
    }
}
