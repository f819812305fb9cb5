//! Drives each party as a real node would: inputs, a turn, the commit, and only then the effects.

use super::{Event, World};
use crate::{Breach, Loss, Machine, Moment, Promise, ms, network::up_to};
use rand::Rng;
use std::time::Duration;
use tidewater_base::Party;
use tidewater_lies::How;
use tidewater_protocol::{AttemptId, Input, Ledger, Message, Resources, Vote, kept::KeptTerms};

/// The least time from a reason for a turn to the turn, so that time always advances.
const LEAST_TURN: Duration = ms(1);
/// A chore takes up to as long as this many turns.
const CHORE_TURNS: u32 = 4;
/// How long a party stays down after it has hit the tripwire.
const REBOOT: Duration = ms(1500);

/// What changes when a night moves on. No liar can change it without end.
fn progress(ledger: &Ledger) -> Vec<(AttemptId, u64, usize, Option<u64>)> {
    let sessions = ledger.sessions.values();
    sessions
        .map(|s| {
            (
                s.online.attempt.id,
                s.online.attempt.moves,
                s.accepted().count()
                    + s.filers.seats.values().map(|seat| usize::from(seat.count)).sum::<usize>(),
                s.sequence(),
            )
        })
        .collect()
}

impl World {
    pub(super) fn tell_log(&mut self, party: Party, input: tidewater_log::Input) {
        let Some(process) = &mut self.nodes[party].process else { return };
        process.own_votes.note(&input);
        process.log_inbox.push(input);
        self.rouse(party, Machine::Log, self.now);
    }

    /// Gives an engine's vote to its log, unless it is to be late.
    pub(super) fn offer_vote(&mut self, party: Party, vote: Vote) {
        match &mut self.nodes[party].process {
            Some(process) if (self.is_vote_late)(&vote) => process.late_votes.push(vote),
            _ => self.cast(party, &vote),
        }
    }

    pub(super) fn tell_engine(&mut self, party: Party, input: Input) {
        let Some(process) = &mut self.nodes[party].process else { return };
        process.engine_inbox.push(input);
        self.rouse(party, Machine::Engine, self.now);
    }

    /// Has a machine take a turn soon after `when`, unless it is to take one by then anyway.
    pub(super) fn rouse(&mut self, party: Party, machine: Machine, when: Duration) {
        let drag = if machine == Machine::Engine { self.nodes[party].drag } else { Duration::ZERO };
        let Some(process) = &mut self.nodes[party].process else { return };
        let lag = self.network.weather.turn / if machine == Machine::Log { 4 } else { 1 };
        let due = &mut process.due[machine as usize];
        let when = when.max(self.now + drag) + LEAST_TURN;
        if due.is_none_or(|due| due > when + lag) {
            let at = *due.insert(when + up_to(&mut self.dice, lag));
            self.schedule(at - self.now, Event::Turn(party, machine));
        }
    }

    pub(super) fn turn(&mut self, party: Party, machine: Machine) -> Result<(), Breach> {
        let Some(process) = &mut self.nodes[party].process else { return Ok(()) };
        if process.due[machine as usize].take_if(|due| *due == self.now).is_none() {
            return Ok(());
        }
        self.turns += 1;
        match machine {
            Machine::Log => self.turn_log(party),
            Machine::Engine => self.turn_engine(party),
        }
    }

    fn turn_log(&mut self, party: Party) -> Result<(), Breach> {
        let effects = self.nodes[party].turn_log(self.now);
        let Some(effects) = effects.filter(|_| self.commit(party, Machine::Log)) else {
            return Ok(());
        };
        for (recipients, bytes) in effects.sends {
            for to in recipients.iter() {
                self.send(party, to, Machine::Log, bytes.clone(), None);
            }
        }
        for event in effects.events {
            let before = progress(self.ledger());
            self.follow_start(party, &event)?;
            self.checkers.read_log(party, &event)?;
            if progress(self.ledger()) != before {
                self.last_progress = self.now;
            }
            self.tell_engine(party, Input::Log(event));
        }
        effects.wake.into_iter().for_each(|wake| self.rouse(party, Machine::Log, wake));
        Ok(())
    }

    fn follow_start(&mut self, party: Party, event: &tidewater_log::Event) -> Result<(), Breach> {
        if self.scenario.corrupt.contains(party) {
            return Ok(());
        }
        if matches!(event, tidewater_log::Event::CaughtUp) {
            let mut logs = (0..self.nodes.len()).filter_map(|peer| self.log_status(peer));
            let has_forked = logs.any(|log| log.forkers.contains(party));
            self.checkers.tally.add("starts after a fork", has_forked.into());
        }
        self.nodes[party].process.as_mut().map_or(Ok(()), |it| it.own_votes.check(party, event))
    }

    /// How far the clock of each peer that a party has a link to is ahead of its own.
    fn clock_skews_ms(&self, party: Party) -> Vec<i64> {
        let unix_ms = |party: Party| self.nodes[party].clock(self.now).unix.as_millis() as i64;
        let linked =
            self.peers(party).filter(|peer| self.network.connection(party, *peer).is_some());
        linked.map(|peer| unix_ms(peer) - unix_ms(party)).collect()
    }

    fn turn_engine(&mut self, party: Party) -> Result<(), Breach> {
        if !self.nodes[party].orders.saved.documents.is_empty() {
            self.nodes[party].orders.clock_skews_ms = self.clock_skews_ms(party);
        }
        let turn = self.nodes[party].turn_engine(self.now);
        if let Some(halt) = turn.as_ref().and_then(|(effects, _)| effects.halt) {
            self.nodes[party].halted = Some(halt);
            self.crash(party);
            let why = || format!("party {party} halts: {halt}");
            return Promise::Robustness.require(self.scenario.corrupt.contains(party), why);
        }
        let Some((mut effects, replies)) = turn.filter(|_| self.commit(party, Machine::Engine))
        else {
            return Ok(());
        };
        let is_honest = self.scenario.honest().contains(party);
        let node = &mut self.nodes[party];
        if let Some(process) = node.process.as_ref().filter(|_| is_honest) {
            let (ledger, disk) = (process.engine.engine().ledger(), Machine::Engine as usize);
            node.disk_check.follow(self.scenario.committee, ledger, &mut node.disks[disk])?;
        }
        if let Some(has) = node.resources.as_ref().and_then(|it| it.disk).filter(|_| is_honest) {
            let disk = &node.disks[Machine::Engine as usize];
            let apart = if node.has_archive_apart {
                disk.size_under("archive/") + disk.size_under("secret/archive/")
            } else {
                0
            };
            let holds = (disk.size() - apart) as u64;
            let why = || format!("party {party} holds {holds} bytes on a disk of {has}");
            Promise::Robustness.require(holds <= has, why)?;
        }
        if self.puppets.contains(party) {
            effects.sends.clear();
            effects.votes.clear();
        }
        for (errand, reply) in replies {
            let says = |words| reply.as_ref().is_err_and(|it| it.to_string().contains(words));
            if says("no disk for") && self.nodes[party].may_refuse_approvals {
                continue;
            }
            // Its client tries again, until the node has blanked that flood.
            if says("no room for more of this bank's records") && self.epoch.has_flooded(party) {
                self.checkers.tally.count("refusals after a bank's own flood");
                continue;
            }
            let heard = self.clients[party].hear(&self.scenario, errand, reply);
            if let Some(why) = heard.err().filter(|_| self.scenario.honest().contains(party)) {
                return Err(Promise::Acceptance.breach(format!("bank {party}: {why}")));
            }
        }
        if let Some(uplink) = &mut self.nodes[party].uplink {
            let saved = effects.withdrawn.iter().map(|(to, ticket)| uplink.withdraw(*to, *ticket));
            self.checkers.tally.add("bytes withdrawn", saved.sum::<usize>() as u64);
        }
        for approval in effects.ordered {
            let node = &mut self.nodes[party];
            node.orders.note(approval.proposal, node.clock(self.now).unix);
        }
        for (to, message) in effects.sends {
            self.post(party, to, &message)?;
        }
        for vote in effects.votes {
            self.checkers.voted(party, &vote)?;
            if is_honest {
                let ledger = &self.checkers.agreement.ledger;
                self.checkers.readers.voted(ledger, &mut self.nodes[party], &vote)?;
                self.checkers.kept.voted(ledger, &mut self.nodes[party], &vote)?;
                crate::check::seals::voted(party, self.nodes[party].clock(self.now), &vote)?;
            }
            self.checkers.voted_with(&self.scenario, &self.nodes, party, &vote)?;
            self.offer_vote(party, vote);
        }
        if let Some(patience) = effects.awaits_vote {
            self.tell_log(party, tidewater_log::Input::AwaitVote(patience));
        }
        for receipt in effects.receipts.iter().filter(|_| is_honest) {
            self.deliver_receipt(party, receipt)?;
        }
        for (index, state) in effects.snapshots {
            self.checkers.snapshot(party, index, &state)?;
            self.tell_log(party, tidewater_log::Input::Snapshot { index, state });
        }
        let chores = &mut self.nodes[party].process.as_mut().expect("it has committed").chores;
        let longest = self.network.weather.turn * CHORE_TURNS;
        chores.extend(
            effects.chores.into_iter().map(|it| (self.now + up_to(&mut self.dice, longest), it)),
        );
        let wake = chores.iter().map(|(done, _)| *done).chain(effects.wake).min();
        wake.into_iter().for_each(|wake| self.rouse(party, Machine::Engine, wake));
        Ok(())
    }

    pub(super) fn post(&mut self, from: Party, to: Party, message: &Message) -> Result<(), Breach> {
        let answers = self.checkers.sent(from, to, message)?;
        let (head, body) = message.encode();
        self.send(from, to, Machine::Engine, [head, body].concat().into(), answers);
        Ok(())
    }

    /// Commits a turn's writes, and says whether the party lives to release its effects.
    fn commit(&mut self, party: Party, machine: Machine) -> bool {
        let node = &mut self.nodes[party];
        if !node.disks[machine as usize].is_dirty() {
            return true;
        }
        self.writes += 1;
        let tripped = self.tripwire.filter(|(write, ..)| *write == self.writes);
        let armed = node.armed.filter(|(armed, _)| *armed == machine);
        let moment = tripped.map(|(_, moment, _)| moment).or(armed.map(|(_, moment)| moment));
        if moment != Some(Moment::BeforeCommit) {
            node.commit(machine);
        }
        if let Some((_, _, everyone)) = tripped {
            for victim in (0..self.nodes.len()).filter(|other| everyone || *other == party) {
                self.crash(victim);
                self.schedule(REBOOT, Event::Restart(victim));
            }
        } else if armed.is_some() {
            // The plot that armed it counts the outage.
            self.halt(party);
        }
        if moment.is_some() {
            self.checkers.tally.count("crashes in a write");
        }
        moment.is_none()
    }

    /// Lets the checkers and the client look at a node.
    pub(super) fn poll(&mut self, party: Party) -> Result<(), Breach> {
        let Some(status) = self.status(party) else { return Ok(()) };
        self.nodes[party].recovering &= !self.has_caught_up(party, &status);
        let node = &mut self.nodes[party];
        self.checkers.inspect(&self.scenario, node, &status)?;
        let process = node.process.as_mut().expect("it has a status");
        if status.active && process.commands.is_empty() {
            process.commands = self.clients[party].act(
                &self.scenario,
                self.now,
                &mut self.dice,
                process.engine.engine(),
                &mut node.disks[Machine::Engine as usize],
                &status,
            );
            if !process.commands.is_empty() {
                self.rouse(party, Machine::Engine, self.now);
            }
        }
        Ok(())
    }

    pub(crate) fn cramp(&mut self, party: Party) {
        let needs = self.disk_needs();
        let largest = needs.iter().max_by_key(|it| it.whole()).expect("a night");
        let others = needs.iter().map(|it| it.empty).sum::<u64>() - largest.empty;
        // Earlier nights leave their results, and a flood of records takes its bank's whole cap.
        let floods = self.scenario.lies.iter().any(|(_, how)| *how == How::LyingKeeper);
        self.nodes[party].has_archive_apart = needs.len() > 1 || floods;
        // The ledger charges a kept night apart.
        let last = self.scenario.proposal(needs.len() - 1);
        let plan =
            self.scenario.limits().compile(&last, self.nodes.len()).expect("a drawn program");
        let members = Vec::from_iter(self.nodes[party].identity.roster.names());
        let kept = KeptTerms::of(&last.job, &plan, &members).keeps.map_or(0, |it| it.charge());
        let earlier = self.ledger().kept.nights.iter().filter(|night| night.name != last.name);
        let kept = kept + earlier.map(|night| night.keeps.charge()).sum::<u64>();
        // Half a run is for the terms of whatever else its bank approves.
        self.set_disk(
            party,
            largest.whole() + (largest.run / 2 + others).max(largest.empty) + kept,
        );
    }

    fn disk_needs(&self) -> Vec<tidewater_program::DiskNeeds> {
        let needs = |night| {
            let proposal = self.scenario.proposal(night);
            let plan = self.scenario.limits().compile(&proposal, self.nodes.len());
            plan.expect("a drawn program").disk_needs(proposal.cold)
        };
        Vec::from_iter((0..self.scenario.nights.len()).map(needs))
    }

    /// Gives every party the least disk that admits all the nights, and this part of the largest more.
    pub(crate) fn tighten(&mut self, percent: u64) {
        let needs = self.disk_needs();
        let largest = needs.iter().map(|it| it.whole() - it.empty).max().unwrap_or(0);
        let disk = needs.iter().map(|it| it.empty).sum::<u64>() + largest * (100 + percent) / 100;
        // Each needs room for the terms of another like it.
        let disk = needs.iter().map(|night| night.whole() + night.empty).fold(disk, u64::max);
        self.nodes.iter_mut().for_each(|node| node.has_archive_apart = true);
        self.allow_refused_approvals();
        (0..self.nodes.len()).for_each(|party| self.set_disk(party, disk));
    }

    /// Has clients try an approval again that is refused for want of disk. Otherwise that is a breach.
    pub fn allow_refused_approvals(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.may_refuse_approvals = true);
    }

    /// Gives a party's engine so many bytes of disk for the rest of the run. It must never hold more.
    pub fn set_disk(&mut self, party: Party, bytes: u64) {
        let resources = Resources { disk: Some(bytes), ..Resources::default() };
        self.nodes[party].resources = Some(resources.clone());
        self.tell_engine(party, Input::Resources(resources));
    }

    /// Has a party's disk be full at so many bytes from now on, as if another program had taken the rest.
    pub fn set_capacity(&mut self, party: Party, bytes: Option<u64>) {
        self.nodes[party].capacity = bytes;
        self.tell_engine(party, Input::ChoreDone);
    }

    fn halt(&mut self, party: Party) {
        self.nodes[party].stop();
        self.deciders[party].note_stop();
        self.network.forget(party);
        self.peers(party).for_each(|peer| self.sever(party, peer));
    }

    pub(crate) fn crash(&mut self, party: Party) {
        self.nodes[party].outages += 1;
        self.halt(party);
    }

    pub(crate) fn lose(&mut self, party: Party, loss: Loss) {
        assert!(self.nodes[party].process.is_none(), "party {party} must be down to lose a disk");
        self.nodes[party].lose(loss);
        self.clients[party].note_loss();
        self.deciders[party].note_loss();
        self.checkers.note_loss(party, loss);
    }

    pub(crate) fn restart(&mut self, party: Party) {
        self.nodes[party].outages -= 1;
        if self.nodes[party].outages > 0 {
            return;
        }
        self.nodes[party].start(&self.scenario, &self.epoch, self.now, self.dice.random());
        self.rouse(party, Machine::Log, self.now);
        for peer in self.peers(party) {
            let delay = self.network.delay(&mut self.dice, party, peer);
            self.schedule(delay, Event::Connect(party, peer));
        }
    }
}
