//! What a hand-written test may do to a world, and see of it.

use super::World;
use crate::{Breach, Machine, Milestone, Moment, Packet, Scenario, Step, Tally, plot::Plot};
use std::{collections::BTreeSet, time::Duration};
use tidewater_base::{Identity, MemoryDisk, Party, Revision};
use tidewater_protocol::{
    Command, DealingId, Delivery, Halt, Input, Message, Offence, Offer, OwnBooks, Refusal, Reply,
    Vote, ledger::Session,
};
use tidewater_sharing::dealing::Header;

impl World {
    /// Runs until these steps have been taken.
    pub fn play(&mut self, steps: impl IntoIterator<Item = Step>) -> Result<(), Breach> {
        self.plots.push(Plot { steps: steps.into_iter().collect(), since: self.now });
        self.advance_plots();
        self.run_until(|world| world.plots.is_empty())
    }

    /// Runs until a night has come so far.
    pub fn reach(&mut self, night: usize, milestone: Milestone) -> Result<(), Breach> {
        self.run_until(|world| milestone.is_reached(world.ledger(), night))
    }

    /// Shows `snare` every packet as it arrives, and holds back those for which it says so. Packets
    /// that an earlier snare held are sent on.
    pub fn set_snare(&mut self, snare: impl FnMut(&Packet) -> bool + 'static) {
        self.snare = Some(Box::new(snare));
        self.release();
    }

    /// Has all other votes overtake those for which `is_late` says so, as the log allows. They end with
    /// their process. Votes that were late before are cast.
    pub fn delay_votes(&mut self, is_late: fn(&Vote) -> bool) {
        self.is_vote_late = is_late;
        for party in 0..self.nodes.len() {
            let process = self.nodes[party].process.as_mut();
            let late = process.map(|process| std::mem::take(&mut process.late_votes));
            late.into_iter().flatten().for_each(|vote| self.offer_vote(party, vote));
        }
    }

    /// Crashes the party that makes the run's `write`th write, or `everyone`. They soon restart.
    pub fn set_tripwire(&mut self, write: u64, moment: Moment, everyone: bool) {
        self.tripwire = Some((write, moment, everyone));
    }

    /// Gives a party that is up a command, behind its client's back.
    pub fn command(&mut self, party: Party, command: Command) -> Result<Reply, Refusal> {
        let node = &mut self.nodes[party];
        let clock = node.clock(self.now);
        let engine = &mut node.process.as_mut().ok_or(Refusal::CatchingUp)?.engine;
        let reply = engine.command(clock, &mut node.disks[Machine::Engine as usize], command);
        node.commit(Machine::Engine);
        self.rouse(party, Machine::Engine, self.now);
        reply
    }

    /// The owner's book of this revision, read with the terms that a party has approved for a night.
    pub fn offer(&self, party: Party, night: usize, revision: u64, figures: Vec<i128>) -> Offer {
        let node = &self.nodes[party];
        let approved = node
            .process
            .as_ref()
            .and_then(|it| it.engine.engine().approved(&Scenario::name(night)));
        let proposal = approved.unwrap_or_else(|| self.scenario.proposal(night).digest());
        let revision = Revision::new(revision).expect("a test gives a valid revision");
        Offer::new(node.identity.roster.id(), proposal, revision, figures)
    }

    /// Submits such a book.
    pub fn submit(
        &mut self,
        party: Party,
        night: usize,
        revision: u64,
        figures: Vec<i128>,
    ) -> Result<Reply, Refusal> {
        let offer = self.offer(party, night, revision, figures);
        self.command(party, Command::Submit { session: Scenario::name(night), offer })
    }

    /// Tells a party's engine something, as its driver would.
    pub fn tell(&mut self, party: Party, input: Input) {
        if let Input::Expire(place) = input {
            self.checkers.results.note_expiry(party, place.sequence);
        }
        self.tell_engine(party, input);
    }

    /// Drops all that a party's engine says from now on. Its log runs on.
    pub fn take_over(&mut self, party: Party) {
        self.puppets.insert(party);
    }

    /// Puts a vote into a party's log, behind its engine's back.
    pub fn cast(&mut self, party: Party, vote: &Vote) {
        self.tell_log(party, tidewater_log::Input::Vote(vote.encode()));
    }

    /// Sends a message in a party's name, behind its engine's back.
    pub fn forge(&mut self, from: Party, to: Party, message: &Message) -> Result<(), Breach> {
        self.post(from, to, message)
    }

    /// A night's session, while it is in the ledger.
    pub fn session(&self, night: usize) -> Option<&Session> {
        self.ledger().session_named(&Scenario::name(night))
    }

    /// The header of a dealing of the first night, from any party that is up and has it.
    pub fn header(&mut self, dealing: DealingId) -> Option<Header> {
        let session = self.session(0)?.id;
        self.nodes.iter_mut().find_map(|node| {
            let disk = &mut node.disks[Machine::Engine as usize];
            node.process.as_ref()?.engine.engine().header(disk, session, dealing)
        })
    }

    /// The engine of a party, if it is up.
    pub fn engine(&self, party: Party) -> Option<&tidewater_protocol::Engine> {
        Some(self.nodes[party].process.as_ref()?.engine.engine())
    }

    /// The records that a party holds, if it is up.
    pub fn records(&self, party: Party) -> Option<&tidewater_protocol::records::Records> {
        Some(self.engine(party)?.records())
    }

    /// A party's keys.
    pub fn identity(&self, party: Party) -> &Identity {
        &self.nodes[party].identity
    }

    /// The limits that a party runs with from its next start, as if it had another release.
    pub fn limits(&mut self, party: Party) -> &mut tidewater_protocol::Limits {
        &mut self.nodes[party].limits
    }

    /// The disk of a party's engine.
    pub fn disk(&mut self, party: Party) -> &mut MemoryDisk {
        &mut self.nodes[party].disks[Machine::Engine as usize]
    }

    /// A night's result, once a party that is up has delivered it.
    pub fn delivery(&mut self, party: Party, night: usize) -> Option<Delivery> {
        let node = &mut self.nodes[party];
        let disk = &mut node.disks[Machine::Engine as usize];
        node.process.as_ref()?.engine.engine().delivery(disk, &Scenario::name(night))
    }

    /// What a reader gets of the result at this place from a party's disk.
    pub fn fetch(&mut self, party: Party, sequence: u64, reader: usize) -> crate::Fetched {
        let node = &mut self.nodes[party];
        let disk = &mut node.disks[Machine::Engine as usize];
        crate::reader::fetch(disk, &node.identity.roster, sequence, reader)
    }

    /// What a party that is up says of its bank's books for a night.
    pub fn books(&mut self, party: Party, night: usize) -> Option<OwnBooks> {
        let node = &mut self.nodes[party];
        let disk = &mut node.disks[Machine::Engine as usize];
        Some(node.process.as_ref()?.engine.engine().books(disk, &Scenario::name(night)))
    }

    /// The tag of the newest book for which a bank's client has a receipt.
    pub fn receipted(&self, party: Party, night: usize) -> Option<usize> {
        self.clients[party].diaries[night].receipts.keys().next_back().copied()
    }

    /// Why a party's engine stopped itself, if it has.
    pub fn halted(&self, party: Party) -> Option<Halt> {
        self.nodes[party].halted
    }

    /// Gives a party other secrets from its next start. Its checks then fail as on a faulty
    /// machine, while its log goes on signing as before.
    pub fn spoil_checks(&mut self, party: Party) {
        self.nodes[party].faulty = true;
    }

    /// Sets a party's wall clock this far ahead.
    pub fn set_clock(&mut self, party: Party, ahead: Duration) {
        self.nodes[party].skew = ahead;
        self.rouse(party, Machine::Engine, self.now);
    }

    /// Whether a liar has told its lie.
    pub fn has_lied(&self, party: Party) -> bool {
        self.nodes[party].switch.fired()
    }

    /// What a party that is up says about its log.
    pub fn log_status(&self, party: Party) -> Option<tidewater_log::Status> {
        Some(self.nodes[party].process.as_ref()?.log.status())
    }

    /// Every value that honest parties have opened in an evaluation.
    pub fn opened(&self) -> Vec<tidewater_algebra::ring::Column> {
        self.checkers.opened()
    }

    /// What honest parties have shown under each lot of masks: in repairs, and then in folds.
    pub fn under_lots(&self) -> Vec<Vec<tidewater_algebra::ring::Column>> {
        self.checkers.under_lots()
    }

    /// Everyone whom an honest party has accused, and of what.
    pub fn accused(&self) -> &BTreeSet<(Party, Offence)> {
        &self.checkers.accused
    }

    /// How often the rarer paths of the protocol have been taken.
    pub fn tally(&self) -> &Tally {
        &self.checkers.tally
    }
}
