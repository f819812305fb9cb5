//! Lets filers talk to members, as they would through their listeners.

use super::World;
use crate::{
    Breach, Filer, Machine, Promise, Scenario,
    filer::{Command, Materials},
    ms,
};
use std::time::Duration;
use tidewater_base::Party;
use tidewater_protocol::{
    Input, Limits,
    filers::{FilerReceipt, Form, SeatProof, SeatProver, Upload},
};

/// How often a filer talks to its carrier.
const ROUND: Duration = ms(1000);

/// The filers of one night.
pub(crate) struct Register {
    /// The night as a filer sees it. It is here once some carrier has shown that the night has
    /// opened.
    pub form: Option<Form>,
    pub commands: Vec<Command>,
    proposal: tidewater_base::Digest,
    next_round: Duration,
}

impl Register {
    pub fn new(scenario: &Scenario, night: usize) -> Self {
        let commands = scenario.nights[night].filers.iter().map(|_| Command::default()).collect();
        let proposal = scenario.proposal(night).digest();
        Self { form: None, commands, proposal, next_round: Duration::ZERO }
    }
}

impl World {
    /// Gives a member that is up a filer's packets, as its listener would.
    pub fn upload(&mut self, carrier: Party, upload: Upload) {
        if self.nodes[carrier].process.is_some() {
            let input = self.nodes[carrier].spool.keep(upload);
            self.tell_engine(carrier, input);
        }
    }

    /// The receipt of the highest count that a filer has.
    pub fn filer_receipt(&self, night: usize, seat: usize) -> Option<&FilerReceipt> {
        self.registers[night].commands[seat].receipt.as_ref()
    }

    /// Every packet that a filer has made, oldest first.
    pub fn packets(&self, night: usize, seat: usize) -> Vec<tidewater_protocol::filers::Packet> {
        let packets = &self.registers[night].commands[seat].packets;
        packets.iter().map(|(_, packet)| packet.clone()).collect()
    }

    /// Whether every honest filer of a night has the receipt of its last book, or can file no more.
    pub fn have_filers_filed(&self, night: usize) -> bool {
        let most = Limits::tiny().filers.books_per_seat;
        let mut filers =
            self.scenario.nights[night].filers.iter().zip(&self.registers[night].commands);
        filers.all(|(filer, command)| filer.cheat.is_some() || command.is_done(filer, most))
    }

    /// The proof of a night's end that a filer has.
    pub fn filer_proof(&self, night: usize, seat: usize) -> Option<&SeatProof> {
        self.registers[night].commands[seat].proof.as_ref()
    }

    /// What a member proves to a filer, if it is up and has the night's seats.
    pub fn prove_seat(&mut self, member: Party, night: usize, seat: usize) -> Option<SeatProof> {
        let (node, name) = (&mut self.nodes[member], Scenario::name(night));
        node.process.as_ref().filter(|process| process.engine.engine().has_seats(&name))?;
        let build = SeatProver::read(&mut node.disks[Machine::Engine as usize], &name)?;
        Some(build().prove(Filer::secrets(seat as u32).public_key()))
    }

    /// Whether every filer, and every honest member that is up, has the signed root of each night that has one.
    pub(super) fn are_filers_settled(&self) -> bool {
        let is_settled = |(night, register): (usize, &Register)| {
            let name = Scenario::name(night);
            let honest = self.present();
            let mut up = honest.iter().filter_map(|member| self.nodes[member].process.as_ref());
            !self.ledger().seats_roots.contains_key(&name)
                || register.commands.iter().all(|command| command.proof.is_some())
                    && up.all(|process| process.engine.engine().has_seats(&name))
        };
        self.registers.iter().enumerate().all(is_settled)
    }

    fn lacks_receipt(&self, night: usize, seat: usize) -> bool {
        let live = self.ledger().session_named(&Scenario::name(night));
        let folded = live.and_then(|session| session.filers.seats.get(&(seat as u32)).copied());
        folded.is_some() && folded != self.registers[night].commands[seat].seat()
    }

    /// Has a filer ask a member for the proof of its seat, and says whether it has one.
    fn seek_proof(&mut self, member: Party, night: usize, seat: usize) -> Result<bool, Breach> {
        if self.filer_proof(night, seat).is_none()
            && let Some(proof) = self.prove_seat(member, night, seat)
        {
            let key = Filer::secrets(seat as u32).public_key();
            let holds = proof.verify(&self.nodes[member].identity.roster, key).is_ok();
            Promise::Acceptance.require(holds, || format!("party {member} proves {proof:?}"))?;
            self.registers[night].commands[seat].proof = Some(proof);
            self.checkers.tally.count("filers' proofs");
        }
        Ok(self.filer_proof(night, seat).is_some())
    }

    pub(super) fn poll_filers(&mut self) -> Result<(), Breach> {
        for night in 0..self.registers.len() {
            let has_filed =
                self.have_filers_filed(night) || !self.scenario.nights[night].awaits_filers;
            self.clients.iter_mut().for_each(|bank| bank.diaries[night].awaits_filers = !has_filed);
            let has_opened = self.ledger().names.contains(&Scenario::name(night));
            if has_opened && self.now >= self.registers[night].next_round {
                self.registers[night].next_round = self.now + ROUND;
                let seats = 0..self.registers[night].commands.len();
                seats.into_iter().try_for_each(|seat| self.poll_filer(night, seat))?;
            }
        }
        Ok(())
    }

    fn poll_filer(&mut self, night: usize, seat: usize) -> Result<(), Breach> {
        let lacks_receipt = self.lacks_receipt(night, seat);
        let anyone = (self.now.as_secs() as usize + seat) % self.nodes.len();
        if self.seek_proof(anyone, night, seat)? {
            return Ok(());
        }
        let filer = &self.scenario.nights[night].filers[seat];
        let register = &mut self.registers[night];
        let (command, proposal) = (&mut register.commands[seat], register.proposal);
        if filer.books.is_empty() {
            return Ok(());
        }
        let carrier = command.carrier(filer, self.now);
        let node = &self.nodes[carrier];
        let Some(engine) = node.process.as_ref().map(|process| process.engine.engine()) else {
            return Ok(());
        };
        let mut counters = engine.counters().into_iter();
        let counter = counters.find(|it| it.opened.statement.proposal == proposal && it.is_open);
        let mut uploads = Vec::new();
        if let Some(counter) = counter {
            let roster = &node.identity.roster;
            if register.form.is_none() {
                let proposal = self.scenario.proposal(night);
                let form = Form::verify(roster.clone(), &node.limits, &counter.opened, &proposal);
                let unfit = |why| Promise::Acceptance.breach(format!("a filer finds that {why}"));
                register.form = Some(form.map_err(unfit)?);
            }
            let form = register.form.as_ref().expect("it was just made");
            let secrets = Filer::secrets(seat as u32);
            let desk = Materials { filer, secrets, form, hint: counter.hint };
            uploads = command.uploads(&desk, self.now, &mut self.dice);
        }
        uploads.into_iter().for_each(|upload| self.upload(carrier, upload));
        // A filer would ask in vain until then, and so keep the consortium from falling quiet.
        if lacks_receipt {
            self.tell_engine(carrier, Input::SeekReceipt { proposal, seat: seat as u32 });
        }
        Ok(())
    }

    /// Hands a receipt that a member has gathered to its filer.
    pub(super) fn deliver_receipt(
        &mut self,
        member: Party,
        receipt: &FilerReceipt,
    ) -> Result<(), Breach> {
        let filed = &receipt.statement;
        let register = self.registers.iter_mut().find(|it| it.proposal == filed.proposal);
        let command = register.and_then(|it| it.commands.get_mut(filed.position as usize));
        let is_valid = receipt.verify(&self.nodes[member].identity.roster).is_ok();
        let command =
            command.filter(|command| is_valid && command.packet(filed.seat.book).is_some());
        let why =
            || Promise::Acceptance.breach(format!("party {member} has the receipt {filed:?}"));
        command.ok_or_else(why)?.hear(receipt);
        self.checkers.tally.count("filers' receipts");
        Ok(())
    }
}
