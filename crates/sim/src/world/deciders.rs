//! Banks' jobs that decide, change their minds and run again, beside whatever else the run does.

use super::World;
use crate::{Breach, Dice, Promise, Scenario};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Revision};
use tidewater_protocol::{
    Command, Cutoff, Proposal, Refusal, Reply,
    decisions::{self, Decision, OwnDecisions, Subject, Value},
};

/// The requests that one bank makes in a run, at most.
const BUDGET: usize = 40;

/// One bank's jobs. They know only what the node has answered.
pub(crate) struct Decider {
    dice: Dice,
    subjects: [Subject; 3],
    left: usize,
    /// Every start that was ever sent. Any of them may run again.
    starts: Vec<(Subject, Revision)>,
    /// The requests that await the ledger.
    waiting: Vec<(Subject, Decision)>,
    /// On each subject, the last decision that the node has said the ledger to have.
    confirmed: BTreeMap<Subject, Decision>,
    /// The revisions that this disk has been told to end.
    ended_here: BTreeMap<Subject, Revision>,
    /// Whether the node has yet to catch up from a lost disk.
    has_forgotten: bool,
    /// The revisions that this run of such a node has been told to end. Its disk may not know of them.
    ended_in_run: BTreeMap<Subject, Revision>,
}

impl Decider {
    pub fn new(scenario: &Scenario, party: Party) -> Self {
        let mut dice = Dice::seed_from_u64(scenario.seed);
        dice.set_stream(1000 + party as u64);
        // No other bank approves this night, so it never opens.
        let night = Subject::Approval(format!("side-{party}"));
        Self {
            dice,
            subjects: [night, Subject::Order("nightly".into()), Subject::Token("job".into())],
            left: if scenario.decides && scenario.honest().contains(party) { BUDGET } else { 0 },
            starts: Vec::new(),
            waiting: Vec::new(),
            confirmed: BTreeMap::new(),
            ended_here: BTreeMap::new(),
            has_forgotten: false,
            ended_in_run: BTreeMap::new(),
        }
    }

    /// What no quorum has heard is lost with the disk, and so are the requests that waited on it.
    pub fn note_loss(&mut self) {
        self.waiting.clear();
        self.ended_here.clear();
        self.has_forgotten = true;
    }

    /// The disk could now be a backup, whose ending must spare the revisions that it does not know of.
    pub fn note_stop(&mut self) {
        self.ended_in_run.clear();
    }

    /// An ending outlasts a stop as far as the node has read, and wholly once that has caught up.
    fn follow_endings(&mut self, own: &OwnDecisions, is_active: bool) {
        for (subject, meant) in &self.ended_in_run {
            let read = own.latest(subject).map_or(Revision::FIRST, |it| it.revision);
            let ended = self.ended_here.entry(subject.clone()).or_insert(Revision::FIRST);
            *ended = if is_active { *meant } else { read }.max(*ended);
        }
        if is_active {
            self.has_forgotten = false;
            self.ended_in_run.clear();
        }
    }

    /// Whether a confirmed decision rules out a start of this revision.
    fn bars(&self, subject: &Subject, revision: Revision) -> bool {
        let confirmed = self.confirmed.get(subject);
        confirmed.is_some_and(|it| revision < it.revision || it.ended && revision == it.revision)
    }

    /// Checks what a node that has caught up acts on.
    fn check(&self, party: Party, own: &OwnDecisions) -> Result<(), Breach> {
        self.subjects.iter().try_for_each(|subject| {
            let acts_on = own.in_force(subject).and(own.logged(subject)).map(|it| it.revision);
            let is_ended_here = |revision| self.ended_here.get(subject) >= Some(&revision);
            let is_stale = acts_on.is_some_and(|it| self.bars(subject, it) || is_ended_here(it));
            let is_lost = self.confirmed.contains_key(subject) && own.logged(subject).is_none();
            let why = || format!("party {party} has {:?} as its {subject}", own.logged(subject));
            Promise::Decisions.require(!is_stale && !is_lost, why)
        })
    }
}

impl World {
    /// Lets a bank's jobs hear their answers, and perhaps make a request.
    pub(super) fn poll_decider(&mut self, party: Party) -> Result<(), Breach> {
        let Some(process) = self.nodes[party].process.as_ref().filter(|_| self.scenario.decides)
        else {
            return Ok(());
        };
        let engine = process.engine.engine();
        let own = engine.decisions();
        let is_active = self.status(party).is_some_and(|status| status.active);
        let decider = &mut self.deciders[party];
        for (subject, posted) in std::mem::take(&mut decider.waiting) {
            match engine.outcome(&subject, posted) {
                None => decider.waiting.push((subject, posted)),
                Some(Ok(())) => {
                    self.checkers.tally.count("decisions confirmed");
                    if posted.replaces(decider.confirmed.get(&subject).copied()) {
                        decider.confirmed.insert(subject, posted);
                    }
                }
                Some(Err(_)) => self.checkers.tally.count("decisions overtaken"),
            }
        }
        decider.follow_endings(&own, is_active);
        if is_active {
            decider.check(party, &own)?;
        }
        let night = decider.subjects[0].clone();
        if self.plots.is_empty() && self.ledger().record.sealed > 0 {
            self.deciders[party].left = 0;
        }
        let decider = &mut self.deciders[party];
        if decider.left == 0 {
            // A run ends only once its banks have no session left.
            if is_active && own.latest(&night).is_some_and(|it| !it.ended) {
                self.end(party, night);
            }
            return Ok(());
        }
        let odds = if decider.left > BUDGET / 2 { 4 } else { 40 };
        if !decider.dice.random_ratio(1, odds) {
            return Ok(());
        }
        decider.left -= 1;
        let subject = decider.subjects.choose(&mut decider.dice).expect("a choice").clone();
        match (decider.dice.random_range(0..6), decider.starts.choose(&mut decider.dice).cloned()) {
            (0 | 1, Some((subject, revision))) => self.start(party, subject, revision, true)?,
            (2, _) => self.end(party, subject),
            (3, _) if let Some(read) = own.latest(&subject) => self.amend(party, subject, read),
            _ => {
                let sent = decider.starts.iter().filter(|(other, _)| *other == subject);
                let last = sent.map(|(_, revision)| revision.get()).max().unwrap_or(0);
                let revision =
                    Revision::new(last + decider.dice.random_range(1..3)).expect("it is small");
                decider.starts.push((subject.clone(), revision));
                self.start(party, subject, revision, false)?;
            }
        }
        Ok(())
    }

    /// Terms that differ with the number.
    fn side_proposal(&self, name: &str, number: u64) -> Proposal {
        Proposal {
            name: name.into(),
            cutoff: Cutoff::At(1 << 30 | number),
            ..self.scenario.proposal(0)
        }
    }

    fn start(
        &mut self,
        party: Party,
        subject: Subject,
        revision: Revision,
        is_rerun: bool,
    ) -> Result<(), Breach> {
        let value = Value::Digest(Digest::of("tidewater 1 simulated document", &revision));
        let command = match &subject {
            Subject::Approval(name) => {
                Command::Approve(self.side_proposal(name, revision.get()), revision)
            }
            _ => decisions::Command::Start(subject.clone(), revision, value).into(),
        };
        let reply = self.request(party, command);
        let is_refused = matches!(reply, Err(Refusal::Overruled(..)));
        self.checkers.tally.add("reruns refused", (is_rerun && is_refused).into());
        self.checkers.tally.add("reruns repeated", (is_rerun && reply.is_ok()).into());
        let why = || format!("party {party} takes revision {revision} of its {subject} again");
        Promise::Decisions
            .require(reply.is_err() || !self.deciders[party].bars(&subject, revision), why)
    }

    /// The node changes a decision that it has read, as an order does when the terms change.
    fn amend(&mut self, party: Party, subject: Subject, read: Decision) {
        let number = 1 << 20 | u64::from(read.serial);
        let value = Value::Digest(Digest::of("tidewater 1 simulated document", &number));
        let command = match &subject {
            Subject::Approval(name) => {
                Command::ApproveByOrder(self.side_proposal(name, number), Some(read))
            }
            _ => decisions::Command::Amend(subject, read, value).into(),
        };
        let is_taken = self.request(party, command).is_ok();
        self.checkers.tally.add("decisions amended", is_taken.into());
    }

    fn end(&mut self, party: Party, subject: Subject) {
        // A job names the approval or the order that it means. Only a token ends without that.
        let sent = self.deciders[party].starts.iter().filter(|(other, _)| *other == subject);
        let meant = sent
            .map(|(_, revision)| *revision)
            .max()
            .filter(|_| !matches!(subject, Subject::Token(_)));
        match self.request(party, decisions::Command::end(subject.clone(), meant).into()) {
            Ok(Reply::Posted(_, ending)) => {
                _ = self.deciders[party].ended_here.insert(subject, ending.revision)
            }
            // It must end at least what the bank knows to stand.
            _ => {
                self.checkers.tally.count("endings before catching up");
                let decider = &mut self.deciders[party];
                let known = decider.confirmed.get(&subject).map(|it| it.revision);
                if let Some(process) = self.nodes[party]
                    .process
                    .as_ref()
                    .filter(|_| decider.has_forgotten && meant.is_none())
                {
                    decider.ended_in_run.insert(subject, known.unwrap_or(Revision::FIRST));
                    decider.follow_endings(&process.engine.engine().decisions(), false);
                } else {
                    decider.ended_here.extend(known.map(|revision| (subject, revision)));
                }
            }
        }
    }

    fn request(&mut self, party: Party, command: Command) -> Result<Reply, Refusal> {
        let reply = self.command(party, command);
        if let Ok(Reply::Posted(subject, decision)) = &reply {
            self.deciders[party].waiting.push((subject.clone(), *decision));
        }
        reply
    }

    /// Whether the ledger has answered every request of the banks that are up. A closed one answers none.
    pub(super) fn are_deciders_settled(&self) -> bool {
        self.ledger().is_closed()
            || self.present().iter().all(|party| self.deciders[party].waiting.is_empty())
    }
}
