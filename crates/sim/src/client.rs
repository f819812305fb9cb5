//! A bank's client. It knows only what its node tells it, and repeats what may have been lost.

use crate::{Dice, Fate, Habits, Scenario};
use rand::Rng;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Disk, Party, Revision};
use tidewater_protocol::{
    Command, Cutoff, Engine, Offer, OwnSubmission, Receipt, Refusal, Reply, Sender, Status,
    Submission, decisions,
};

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
    Rerun(Rerun),
    CutOff,
    Cancel,
}

/// The job of a book that has had a receipt, or of one before it, which runs again on another host.
#[derive(Clone, Copy, Debug)]
struct Rerun {
    tag: usize,
    /// The highest tag that had a receipt by then.
    receipted: usize,
    has_key: bool,
    sender: Sender,
    /// Whether its export has other figures by now.
    differs: bool,
}

/// What the node's present disk has been told about one night.
#[derive(Debug, Default)]
struct Told {
    /// The tag of each replaced version, which gets a receipt if it counts after all.
    replaced: BTreeMap<u32, usize>,
    approved: bool,
    cut_off: bool,
    cancelled: bool,
    /// The tag of each submission, by version.
    versions: BTreeMap<u32, usize>,
}

/// A client's record of one night.
#[derive(Debug, Default)]
pub(crate) struct Diary {
    began: Option<Duration>,
    seen_open: Option<Duration>,
    told: Told,
    /// Whether a job has run again since the night ended, on the node's present disk.
    has_rerun_late: bool,
    /// How many reruns were known as repeats, and how many were refused as taken.
    pub reruns: [u64; 2],
    /// The revision of its approval.
    approval: Revision,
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
    /// Whether a plot has called the cut-off.
    pub is_urged: bool,
}

pub(crate) struct Client {
    me: Party,
    pub diaries: Vec<Diary>,
    /// Whether its node has ever lost a disk.
    pub has_lost: bool,
}

impl Diary {
    fn is_answered(&self, tag: usize) -> bool {
        self.settled >= tag || self.told.versions.values().any(|told| *told == tag)
    }

    fn read(&mut self, submissions: Vec<OwnSubmission>) {
        for OwnSubmission { version, state: submission, .. } in submissions {
            if let (Some(tag), Submission::Accepted { receipt }) =
                (self.told.replaced.get(&version), &submission)
            {
                self.receipts.entry(*tag).or_insert_with(|| receipt.clone());
            }
            let Some(&tag) = self.told.versions.get(&version) else { continue };
            match submission {
                Submission::Dealing => continue,
                Submission::Accepted { receipt } => _ = self.receipts.insert(tag, receipt),
                Submission::Late => self.late.push(tag),
                Submission::Replaced
                | Submission::Withdrawn
                | Submission::Interrupted
                | Submission::Certified => {
                    // A restored node may find its draft overtaken by one that it has forgotten.
                    self.told.versions.remove(&version);
                    self.told.replaced.insert(version, tag);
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
            diary.has_rerun_late = false;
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
                diary.read(engine.books(disk, &name).submissions);
            }
            if !is_over || diary.settled < diary.sent {
                let tasks = self.tasks(scenario, index, now, dice);
                commands.extend(
                    tasks.into_iter().map(|task| self.command(scenario, engine, index, task)),
                );
            } else if !std::mem::replace(&mut diary.has_rerun_late, true) {
                let rerun = rerun(&night.banks[self.me], diary, dice);
                commands.extend(rerun.map(|task| self.command(scenario, engine, index, task)));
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
            && !night.kept.is_query
            && (is_due(habits.cuts_off) || diary.is_urged)
            && !diary.awaits_filers
            && (!habits.patient || diary.is_urged || diary.settled == habits.books.len());
        let cancels = matches!(night.fate, Fate::Cancelled(by, after)
            if by.contains(self.me) && diary.seen_open.is_some_and(|seen| seen + after <= now));
        let tasks = [
            (!told.approved).then_some(Task::Approve),
            (!diary.is_answered(newest)).then_some(Task::Submit(newest)),
            (habits.repeats && dice.random_bool(0.1)).then(|| rerun(habits, diary, dice)).flatten(),
            (cuts_off && !told.cut_off).then_some(Task::CutOff),
            (cancels && !told.cancelled).then_some(Task::Cancel),
        ];
        tasks.into_iter().flatten().collect()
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
        // A book's tag is its revision. A job with a key needs no right to read.
        let offer = |tag: usize, has_key: bool, sender| {
            let revision = Revision::new(tag as u64).expect("tags start at 1");
            let figures = habits.books[tag - 1].1.clone();
            let key = has_key.then_some([tag as u8; 16]);
            Offer {
                key,
                sender,
                ..engine.offer(scenario.proposal(night).digest(), revision, figures)
            }
        };
        // It means the approval that its node shows.
        let approval = decisions::Subject::Approval(session.clone());
        let meant = engine.decisions().latest(&approval).map(|it| it.revision);
        let command = match task {
            Task::Approve => Command::Approve(scenario.proposal(night), diary.approval),
            Task::Submit(tag) => {
                diary.sent = tag;
                let sender = if habits.keyed { Sender::Blind } else { Sender::Reader };
                Command::Submit { session, offer: offer(tag, habits.keyed, sender) }
            }
            Task::Rerun(Rerun { tag, has_key, sender, differs, .. }) => {
                let mut offer = offer(tag, has_key, sender);
                // The first figure is the tag, which the result shows.
                offer.figures[0] -= i128::from(differs);
                Command::Submit { session, offer }
            }
            Task::CutOff => Command::CutOff(session, meant),
            Task::Cancel => decisions::Command::end(approval, meant).into(),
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
        let keyed = scenario.nights[night].banks[self.me].keyed;
        match (task, &reply) {
            (_, Err(Refusal::CatchingUp)) => {}
            (Task::Approve, Ok(_) | Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.told.approved = true
            }
            // An operator has spoken meanwhile. The bank approves anew only if that left it without terms.
            (Task::Approve, Err(Refusal::Overruled(_, standing))) => {
                diary.told.approved =
                    standing.value.digest() == Some(scenario.proposal(night).digest());
                if !diary.told.approved {
                    diary.approval = standing.revision.next().unwrap_or(Revision::MAX);
                }
            }
            (Task::Submit(_) | Task::CutOff, Err(Refusal::Unknown(_))) if !diary.told.approved => {}
            (Task::Submit(tag), Ok(Reply::Submitted(version))) => {
                diary.told.versions.insert(*version, tag);
            }
            // A lost disk has dealt it, and the job has no key to show that it is the same.
            (Task::Submit(tag), Err(Refusal::Taken(taken)))
                if self.has_lost && !keyed && taken.revision.get() == tag as u64 =>
            {
                if let Some(receipt) = &taken.receipt {
                    diary.receipts.insert(tag, receipt.clone());
                    diary.settled = tag;
                }
            }
            (Task::Submit(tag), Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.settled = tag
            }
            (Task::Rerun(job), Ok(Reply::Submitted(_))) if job.may_succeed(keyed) => {
                diary.reruns[0] += 1
            }
            (Task::Rerun(job), Err(Refusal::Taken(taken)))
                if job.may_be_taken(taken.revision.get() as usize, keyed, self.has_lost) =>
            {
                diary.reruns[1] += 1
            }
            (Task::Rerun(_), Err(Refusal::Ended(..))) => {}
            (Task::Rerun(_), Err(Refusal::Unknown(_))) if self.has_lost => {}
            (Task::CutOff, Ok(_)) => diary.told.cut_off = true,
            (Task::Cancel, Ok(_) | Err(Refusal::Closed(_) | Refusal::Ended(..))) => {
                diary.told.cancelled = true
            }
            _ => return Err(format!("{task:?} in night {night} was answered with {reply:?}")),
        }
        Ok(())
    }
}

fn rerun(habits: &Habits, diary: &Diary, dice: &mut Dice) -> Option<Task> {
    let receipted = *diary.receipts.keys().next_back().filter(|_| habits.repeats)?;
    Some(Task::Rerun(Rerun {
        tag: dice.random_range(1..=receipted),
        receipted,
        has_key: dice.random_bool(0.5),
        sender: if dice.random_bool(0.5) { Sender::Blind } else { Sender::Reader },
        differs: dice.random_bool(0.25),
    }))
}

impl Rerun {
    /// `keyed` says whether the job's first run had its key.
    fn may_succeed(self, keyed: bool) -> bool {
        let may_compare = self.sender > Sender::Blind || (keyed && self.has_key);
        self.tag == self.receipted && !self.differs && may_compare
    }

    /// A lost disk leaves only the key by which to know a repeat.
    fn may_be_taken(self, standing: usize, keyed: bool, has_lost: bool) -> bool {
        let is_known = self.may_succeed(keyed) && (!has_lost || (keyed && self.has_key));
        standing >= self.receipted && !(is_known && standing == self.tag)
    }
}
