//! A bank's client. It knows only what its node tells it, and repeats what may have been lost.

use crate::{Dice, Fate, Habits, Scenario};
use rand::Rng;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Disk, Party};
use tidewater_protocol::{Command, Cutoff, Engine, Receipt, Refusal, Reply, Status, Submission};

/// What a command was for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Errand {
    night: usize,
    task: Task,
}

#[derive(Clone, Copy, Debug)]
enum Task {
    Approve,
    /// The book with this tag.
    Submit(usize),
    /// The same again, which must get this version.
    Repeat(u32),
    CutOff,
    Cancel,
}

/// What the node's present disk has been told about one night.
#[derive(Debug, Default)]
struct Told {
    /// The tag of each replaced version, which gets a receipt if it counts after all.
    replaced: BTreeMap<u32, usize>,
    approved: bool,
    cut_off: bool,
    cancelled: bool,
    /// The tag and key of each submission, by version.
    versions: BTreeMap<u32, (usize, Option<String>)>,
}

/// A client's record of one night.
#[derive(Debug, Default)]
pub(crate) struct Diary {
    began: Option<Duration>,
    seen_open: Option<Duration>,
    told: Told,
    /// Counts the times that the newest book had to be submitted under a new key.
    renewals: u32,
    /// The highest tag that was sent to the node.
    pub sent: usize,
    /// The highest tag whose fate is known.
    pub settled: usize,
    /// The receipts, by tag.
    pub receipts: BTreeMap<usize, Receipt>,
    /// The tags that the node called late.
    pub late: Vec<usize>,
    /// Whether it holds its cut-off back for the filers.
    pub awaits_filers: bool,
}

pub(crate) struct Client {
    me: Party,
    pub diaries: Vec<Diary>,
    /// Whether its node has ever lost a disk.
    pub has_lost: bool,
}

impl Diary {
    fn key(&self, habits: &Habits, tag: usize) -> Option<String> {
        habits.keyed.then(|| format!("book {tag}.{}", self.renewals))
    }

    fn is_answered(&self, tag: usize) -> bool {
        self.settled >= tag || self.told.versions.values().any(|(told, _)| *told == tag)
    }

    fn read(&mut self, submissions: Vec<(u32, Submission)>) {
        for (version, submission) in submissions {
            if let (Some(tag), Submission::Accepted { receipt }) =
                (self.told.replaced.get(&version), &submission)
            {
                self.receipts.entry(*tag).or_insert_with(|| receipt.clone());
            }
            let Some(&(tag, _)) = self.told.versions.get(&version) else { continue };
            match submission {
                Submission::Dealing => continue,
                Submission::Accepted { receipt } => _ = self.receipts.insert(tag, receipt),
                Submission::Late => self.late.push(tag),
                Submission::Replaced | Submission::Withdrawn | Submission::Interrupted => {
                    // A restored node may find its draft overtaken by one that it has forgotten.
                    self.told.versions.remove(&version);
                    self.told.replaced.insert(version, tag);
                    self.renewals += u32::from(tag == self.sent);
                    continue;
                }
            }
            self.settled = self.settled.max(tag);
        }
    }
}

impl Client {
    pub fn new(scenario: &Scenario, me: Party) -> Self {
        let diaries = scenario.nights.iter().map(|_| Diary::default()).collect();
        Self { me, diaries, has_lost: false }
    }

    /// The operator has restored or replaced the node's disk.
    pub fn note_loss(&mut self) {
        self.has_lost = true;
        // To cancel a session that the node has yet to see open would take back its approval.
        for diary in &mut self.diaries {
            diary.told = Told::default();
            diary.seen_open = None;
        }
    }

    /// Whether it knows what became of everything that it submitted.
    pub fn is_settled(&self) -> bool {
        self.diaries.iter().all(|diary| diary.settled == diary.sent)
    }

    /// Looks at the node, and says what to send it now.
    pub fn act(
        &mut self,
        scenario: &Scenario,
        now: Duration,
        dice: &mut Dice,
        engine: &Engine,
        disk: &mut dyn Disk,
        status: &Status,
    ) -> Vec<(Errand, Command)> {
        let mut commands = Vec::new();
        let mut previous_is_over = true;
        for (index, night) in scenario.nights.iter().enumerate() {
            let name = Scenario::name(index);
            let diary = &mut self.diaries[index];
            let opened = engine.ledger().names.contains(&name);
            let is_open = engine.ledger().session_named(&name);
            let is_over = status.delivered.contains(&name) || opened && is_open.is_none();
            if diary.began.is_none() && (previous_is_over || !night.follows) {
                diary.began = Some(if night.follows { now } else { Duration::ZERO });
            }
            previous_is_over = is_over;
            if opened {
                diary.seen_open.get_or_insert(now);
            }
            if diary.settled < diary.sent {
                diary.read(engine.submissions(disk, &name));
            }
            if !is_over || diary.settled < diary.sent {
                let tasks = self.tasks(scenario, index, now, dice);
                commands.extend(
                    tasks.into_iter().map(|task| self.command(scenario, engine, index, task)),
                );
            }
        }
        commands
    }

    fn tasks(
        &self,
        scenario: &Scenario,
        index: usize,
        now: Duration,
        dice: &mut Dice,
    ) -> Vec<Task> {
        let night = &scenario.nights[index];
        let diary = &self.diaries[index];
        let habits = &night.banks[self.me];
        let told = &diary.told;
        let is_due = |after| diary.began.is_some_and(|began| began + after <= now);
        if !habits.approves.is_some_and(is_due) {
            return Vec::new();
        }
        let newest = habits.books.iter().take_while(|(when, _)| is_due(*when)).count();
        let cuts_off = night.cutoff == Cutoff::Manual
            && is_due(habits.cuts_off)
            && !diary.awaits_filers
            && (!habits.patient || diary.settled == habits.books.len());
        let cancels = matches!(night.fate, Fate::Cancelled(by, after)
            if by.contains(self.me) && diary.seen_open.is_some_and(|seen| seen + after <= now));
        let tasks = [
            (!told.approved).then_some(Task::Approve),
            (!diary.is_answered(newest)).then_some(Task::Submit(newest)),
            self.repeat(habits, diary, dice).filter(|_| diary.is_answered(newest)),
            (cuts_off && !told.cut_off).then_some(Task::CutOff),
            (cancels && !told.cancelled).then_some(Task::Cancel),
        ];
        tasks.into_iter().flatten().collect()
    }

    /// A retry that was held up somewhere. With a key it may even arrive after a correction.
    fn repeat(&self, habits: &Habits, diary: &Diary, dice: &mut Dice) -> Option<Task> {
        (habits.repeats && !self.has_lost && dice.random_bool(0.1)).then_some(())?;
        let mut versions = diary.told.versions.keys().copied();
        if habits.keyed { versions.next() } else { versions.next_back() }.map(Task::Repeat)
    }

    fn command(
        &mut self,
        scenario: &Scenario,
        engine: &Engine,
        night: usize,
        task: Task,
    ) -> (Errand, Command) {
        let habits = &scenario.nights[night].banks[self.me];
        let diary = &mut self.diaries[night];
        let session = Scenario::name(night);
        let submit = |session, tag: usize, key| {
            let figures = habits.books[tag - 1].1.clone();
            let origin = engine.origin(scenario.proposal(night).digest());
            Command::Submit { session, key, figures, origin, overtakes: Vec::new() }
        };
        let command = match task {
            Task::Approve => Command::Approve(scenario.proposal(night)),
            Task::Submit(tag) => {
                diary.sent = tag;
                submit(session, tag, diary.key(habits, tag))
            }
            Task::Repeat(version) => {
                let (tag, key) = diary.told.versions[&version].clone();
                submit(session, tag, key)
            }
            Task::CutOff => Command::CutOff(session),
            Task::Cancel => Command::Cancel(session),
        };
        (Errand { night, task }, command)
    }

    /// Takes a reply, or says why no node should have given it.
    pub fn hear(
        &mut self,
        scenario: &Scenario,
        errand: Errand,
        reply: Result<Reply, Refusal>,
    ) -> Result<(), String> {
        let Errand { night, task } = errand;
        let diary = &mut self.diaries[night];
        match (task, &reply) {
            (_, Err(Refusal::CatchingUp)) => {}
            (Task::Approve, Ok(_) | Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.told.approved = true
            }
            (Task::Submit(tag), Ok(Reply::Submitted(version))) => {
                let key = diary.key(&scenario.nights[night].banks[self.me], tag);
                diary.told.versions.insert(*version, (tag, key));
            }
            (Task::Submit(tag), Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.settled = tag
            }
            (Task::Repeat(version), Ok(Reply::Submitted(again))) if version == *again => {}
            (Task::Repeat(_), Err(Refusal::Closed(_) | Refusal::Ended(..))) => {}
            (Task::CutOff, Ok(_)) => diary.told.cut_off = true,
            (Task::Cancel, Ok(_) | Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.told.cancelled = true
            }
            _ => return Err(format!("{task:?} in night {night} was answered with {reply:?}")),
        }
        Ok(())
    }
}
