//! Settles on one connection for each member.
//!
//! The party with the lower number picks among the connections that both ends' dials have made, by
//! sending its greeting on one. The other answers it, and then the link is up.
//!
//! While a tunnel is open, a UDP connection is picked only once it has carried a long frame each way.
//! It then takes the place of any tunnelled link.

use super::Mesh;
use crate::{
    Event, LinkError, PeerStatus,
    greeting::Greeting,
    layout::StreamLayout,
    link::{Link, Stage, Turn},
    outgoing::Outgoing,
    switchboard::Switchboard,
    twin::{self, RunId},
};
use std::time::Instant;
use tidewater_base::Party;

impl Mesh {
    /// Takes an authenticated connection towards being the party's link.
    pub(super) fn negotiate(
        &mut self,
        now: Instant,
        id: usize,
        party: Party,
        board: &mut Switchboard,
    ) -> Result<(), LinkError> {
        if self.peers[party].errand == Some(id) {
            return Ok(());
        }
        let rival = self.peers[party].link.and_then(|rival| board.links.get(rival));
        let rival = rival.map(|rival| (rival.heard, rival.is_tunnelled()));
        let is_rival_tunnelled = rival.is_some_and(|(_, is_tunnelled)| is_tunnelled);
        let has_tunnel =
            is_rival_tunnelled || rival.is_none() && self.pipe_to(party, board).is_some();
        let link = board.links.get_mut(id).expect("the caller has just used it");
        board.chosen.insert((link.connection.remote_address(), link.take_tag()), id);
        let greeting = link.incoming.greeting(&mut link.connection)?;
        let greeting = greeting.as_ref().map(Greeting::parse);
        if !link.stage.is_chosen() {
            let is_udp = !link.is_tunnelled();
            if self.me > party && std::mem::take(&mut link.trial.has_heard) {
                link.send_trial(&mut board.wire);
            } else if self.me < party && is_udp && has_tunnel && !link.trial.has_heard {
                if !std::mem::replace(&mut link.trial.is_running, true) {
                    link.send_trial(&mut board.wire);
                }
                return Ok(());
            }
            let rival_heard =
                rival.filter(|_| !(is_udp && is_rival_tunnelled)).map(|(heard, _)| heard);
            // A link that has been silent for a whole handshake belongs to a peer that restarted.
            if self.me < party && rival_heard.is_some_and(|heard| heard >= link.began) {
                // The run that has the link stopped dialling before that came up.
                // A tunnel may have held one of its dials up, but says which run it is from.
                let is_same_run =
                    link.pipe().is_some_and(|pipe| Some(RunId(pipe.run)) == self.peers[party].run);
                if !is_same_run
                    && self.peers[party].up_since.is_some_and(|since| link.began > since)
                {
                    self.warn_of_twin(now, party, board);
                }
                return Err(twin::yielding("another connection is in use", self.peers[party].run));
            }
            if self.me < party || greeting.is_some() {
                self.choose(now, id, party, greeting.as_ref().map(|theirs| theirs.run), board)?;
            }
        }
        let Some(greeting) = greeting else { return Ok(()) };
        let Some(link) = board.links.get_mut(id) else { return Ok(()) };
        // This repeats our greeting, which must not be late: it carries the time.
        link.send(now, Turn::Chores, &mut board.wire);
        link.open(now, greeting.unix_ms);
        self.peers[party].run = Some(greeting.run);
        self.peers[party].greeted.note(greeting.run);
        self.peers[party].up_since = Some(now);
        (self.peers[party].vain_dials, self.vain_calls) = (0, 0);
        let mut status =
            PeerStatus { up: true, release: Some(greeting.release), ..PeerStatus::default() };
        link.measure(now, board.wire.budget.rate, &mut status);
        *self.gauges[party].heard.lock() = link.heard;
        *self.gauges[party].status.lock() = status;
        tracing::debug!(party, tunnelled = link.is_tunnelled(), "link up");
        (self.sink)(Event::Up(party));
        self.advance(now, id, board)
    }

    /// Ends the last call to the run that has the link, and makes the next. A reason is lost unless the
    /// handshake has finished at both ends, so each call waits for the twin's next.
    fn warn_of_twin(&mut self, now: Instant, party: Party, board: &mut Switchboard) {
        if let Some(errand) = self.peers[party].errand {
            self.end(now, errand, twin::warning(), board);
        }
        let kept = self.link(party, board).map(|(_, link)| link.route());
        self.peers[party].errand =
            kept.and_then(|at| self.call(now, party, at, Default::default(), board).ok());
    }

    /// Greets the party on this connection, and ends the one before it and our other dials.
    fn choose(
        &mut self,
        now: Instant,
        id: usize,
        party: Party,
        run: Option<RunId>,
        board: &mut Switchboard,
    ) -> Result<(), LinkError> {
        // A UDP dial goes on beside a tunnelled link, which it may yet replace.
        let is_tunnelled = board.links.get(id).is_some_and(Link::is_tunnelled);
        let is_needless = |link: &Link| link.is_tunnelled() || !is_tunnelled;
        let superseded = |link: &Link| {
            link.mesh == self.id
                && link.party == Some(party)
                && (link.stage.is_chosen() || link.connection.is_handshaking() && is_needless(link))
        };
        for other in board.links.find(superseded) {
            let reason = match self.peers[party].greeted.take_turns() {
                true => twin::warning(),
                false => twin::yielding("a new connection replaced it", run),
            };
            self.end(now, other, reason, board);
        }
        let link = board.links.get_mut(id).expect("only others were ended");
        let layout = StreamLayout::new(self.peers.len());
        link.connection.set_receive_window(layout.window().into());
        let outgoing = Outgoing::open(&mut link.connection, layout, &Greeting::ours(board.run));
        let outgoing = outgoing.ok_or(LinkError::Closed("the peer allows no streams".into()))?;
        link.stage = Stage::Chosen(outgoing);
        self.peers[party].link = Some(id);
        self.peers[party].run = run;
        self.peers[party].up_since = None;
        Ok(())
    }
}
