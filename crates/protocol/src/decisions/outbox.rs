//! The bank's decisions on their way to the ledger.
//!
//! They are saved, so that an ending acts at once and also after a restart, and so that it counts
//! the node's votes that the log may yet order. A backup's are merely late votes, which undo no ending. Nothing is read back
//! from the ledger to the disk.

use super::{
    Command, Decision, OwnDecisions, Subject, Value, Vote, own::Pending, refusals::answer,
};
use crate::{Ledger, MAX_NAME, Refusal, Rejected, Reply};
use std::{collections::BTreeSet, mem::take, sync::Arc};
use tidewater_base::{Digest, Disk, Identity, Precedence, Revision, Roster, Table};

/// With the fingerprint of the roster in service. It outlasts that roster, whose ledger may close first.
const PENDING: Table<(), (Digest, Pending)> = Table::public("archive/pending-decisions", 1);

pub(crate) struct Outbox {
    bank: String,
    roster: Arc<Roster>,
    pending: Arc<Pending>,
    /// The unnumbered endings that were given since this start, and so are no backup's.
    recent: BTreeSet<Subject>,
    /// The tokens and orders whose votes an earlier process left, and that nobody has asked for since.
    inherited: BTreeSet<Subject>,
    /// The vote on the folder's first token, from when the driver offers that until the next turn.
    first_token: Option<Vote>,
}

impl Outbox {
    pub fn load(disk: &mut dyn Disk, identity: &Identity) -> Self {
        let (saved_under, mut pending) = PENDING.get(disk, &()).unwrap_or_default();
        let roster = identity.roster.clone();
        if saved_under != roster.id() {
            pending.votes.retain(|subject, _| !subject.ends_with_epoch());
            pending.unnumbered.retain(|subject, _| !subject.ends_with_epoch());
        }
        let bank = identity.roster.cards()[identity.me].name.clone();
        let is_inherited = |it: &&Subject| it.cap().is_some() && saved_under == roster.id();
        let inherited = pending.votes.keys().filter(is_inherited).cloned().collect();
        Self {
            bank,
            roster,
            pending: pending.into(),
            recent: BTreeSet::new(),
            inherited,
            first_token: None,
        }
    }

    pub fn own(&self, ledger: &Ledger) -> OwnDecisions {
        OwnDecisions { row: ledger.decisions.of(&self.bank), pending: self.pending.clone() }
    }

    fn change(&mut self, disk: &mut dyn Disk, change: impl FnOnce(&mut Pending)) {
        change(Arc::make_mut(&mut self.pending));
        PENDING.put(disk, &(), &(self.roster.id(), Pending::clone(&self.pending)));
    }

    /// Takes a command, once the node has caught up.
    pub fn command(
        &mut self,
        disk: &mut dyn Disk,
        ledger: &Ledger,
        command: Command,
    ) -> Result<Reply, Refusal> {
        let own = self.own(ledger);
        let (subject, decision) = match command {
            Command::StartAfter(read, subject, ..) if own.latest(&subject) != read => {
                return Err(Refusal::CatchingUp);
            }
            Command::Start(subject, revision, value)
            | Command::StartAfter(_, subject, revision, value) => {
                let decision = start(&own, &subject, revision, value)?;
                (subject, decision)
            }
            Command::Amend(subject, read, value) => {
                let decision = amend(&own, &subject, read, value)?;
                (subject, decision)
            }
            Command::End(subject) => return self.end(disk, ledger, subject, None),
            Command::EndRevision(subject, meant) => {
                return self.end(disk, ledger, subject, Some(meant));
            }
            Command::FirstToken(token) => {
                self.first_token = Some(Vote::FirstToken(token));
                return Ok(Reply::Done);
            }
        };
        self.post(disk, ledger, subject, decision)
    }

    fn end(
        &mut self,
        disk: &mut dyn Disk,
        ledger: &Ledger,
        subject: Subject,
        meant: Option<Revision>,
    ) -> Result<Reply, Refusal> {
        let mut ending = ending(self.own(ledger).latest(&subject), &subject, meant)?;
        // Once a session has opened this is only a vote, and the bank keeps its terms and its book.
        if let Subject::Approval(name) = &subject
            && ledger.session_named(name).is_none()
            && !ledger.names.is_carried(name)
            && self.own(ledger).latest(&subject) != Some(ending)
        {
            ending.value = Value::Nothing;
        }
        self.post(disk, ledger, subject, ending)
    }

    /// Saves a decision, to be cast until the ledger takes or refuses it.
    fn post(
        &mut self,
        disk: &mut dyn Disk,
        ledger: &Ledger,
        subject: Subject,
        new: Decision,
    ) -> Result<Reply, Refusal> {
        self.inherited.remove(&subject);
        match ledger.admit_decision(&self.bank, &subject, new) {
            Ok(()) if self.pending.votes.get(&subject) != Some(&new) => {
                self.change(disk, |it| _ = it.votes.insert(subject.clone(), new))
            }
            Ok(()) | Err(Rejected::Repeated) => {}
            Err(why) => return answer(ledger, &subject, new, why).map(|()| Reply::Done),
        }
        Ok(Reply::Posted(subject, new))
    }

    /// Notes an ending that comes before the node has caught up.
    pub fn end_later(
        &mut self,
        disk: &mut dyn Disk,
        ledger: &Ledger,
        subject: &Subject,
        meant: Option<Revision>,
    ) {
        let ending = ending(self.own(ledger).latest(subject), subject, meant).ok();
        let Some(ending) = ending.filter(|_| subject.name().len() <= MAX_NAME) else { return };
        if self.pending.unnumbered.get(subject) < Some(&ending.revision) {
            self.change(disk, |it| _ = it.unnumbered.insert(subject.clone(), ending.revision));
        }
        if meant.is_none() {
            self.recent.insert(subject.clone());
        }
    }

    /// Has this run's endings cover what it has since read of the log, in case it stops before it has caught up.
    pub fn follow_endings(&mut self, disk: &mut dyn Disk, ledger: &Ledger) {
        self.recent.clone().iter().for_each(|subject| self.end_later(disk, ledger, subject, None));
    }

    /// Gives those endings back, now that their revisions can be read. One that was read from the disk
    /// may be a backup's, so it ends no revision that the disk did not know of.
    pub fn take_unnumbered(&mut self, disk: &mut dyn Disk, ledger: &Ledger) -> Vec<Command> {
        if self.pending.unnumbered.is_empty() {
            return Vec::new();
        }
        let (own, recent) = (self.own(ledger), take(&mut self.recent));
        self.change(disk, |it| it.unnumbered.clear());
        let known = own.pending.unnumbered.iter().map(|(subject, known)| {
            let standing = own.latest(subject).map_or(*known, |it| it.revision);
            Command::EndRevision(subject.clone(), standing.min(*known))
        });
        known.chain(recent.into_iter().map(Command::End)).collect()
    }

    /// Drops what the ledger has taken or never will, and returns the votes for the rest.
    pub fn due(&mut self, disk: &mut dyn Disk, ledger: &Ledger) -> Vec<Vote> {
        let mut votes = self.pending.votes.clone();
        votes.retain(|subject, it| ledger.admit_decision(&self.bank, subject, *it).is_ok());
        // This disk may be a backup. If the bank has ended such a name once more since, the ledger does not show it.
        let has_ended = |it| ledger.decisions.get(&self.bank, it).is_some_and(|it| it.ended);
        for subject in self.inherited.iter().filter(|it| has_ended(it)) {
            votes.retain(|own, it| own != subject || it.ended);
        }
        if votes.len() < self.pending.votes.len() {
            self.change(disk, |it| it.votes = votes.clone());
        }
        let votes = votes.into_iter().map(|(subject, it)| Vote::Decide(subject, it));
        let first_token = self.first_token.take().filter(|_| !self.own(ledger).has_offered_token());
        votes.chain(first_token).filter(|_| ledger.takes_decisions()).collect()
    }

    /// What has become of a posted decision, unless it is still on its way.
    pub fn outcome(
        &self,
        ledger: &Ledger,
        subject: &Subject,
        posted: Decision,
    ) -> Option<Result<(), Refusal>> {
        let own = self.own(ledger);
        // An amendment since leaves its revision standing, and a later ending ends it too.
        let stands = |it: Decision| match (posted.ended, it.ended) {
            (true, true) => it.revision >= posted.revision,
            (false, false) => {
                it == posted || it.revision == posted.revision && it.serial > posted.serial
            }
            _ => false,
        };
        if own.logged(subject).is_some_and(stands) {
            return Some(Ok(()));
        }
        match (ledger.admit_decision(&self.bank, subject, posted), own.latest(subject)) {
            (Ok(()), Some(latest)) if latest == posted => None,
            (Ok(()) | Err(Rejected::Repeated), Some(latest)) => {
                Some(Err(Refusal::Overruled(subject.clone(), latest.into())))
            }
            (Ok(()), None) => Some(Err(Refusal::CatchingUp)),
            (Err(why), _) => Some(answer(ledger, subject, posted, why)),
        }
    }
}

/// The ending that a sender's request comes to: a new one, or the one that it repeats.
fn ending(
    standing: Option<Decision>,
    subject: &Subject,
    meant: Option<Revision>,
) -> Result<Decision, Refusal> {
    let Some(it) = standing else { return Ok(Decision::end(meant.unwrap_or(Revision::FIRST))) };
    let is_approval = matches!(subject, Subject::Approval(_));
    let is_unclear = subject.is_ended_by_revision() && it.follows_another();
    let is_later = meant.map_or(is_unclear, |meant| meant < it.revision);
    // A job that runs again, or has yet to land, means revision 1.
    let is_a_jobs = is_approval || subject.is_a_jobs_import();
    let least = meant.max(is_a_jobs.then_some(Revision::FIRST));
    let revision = least.map_or(it.revision, |least| least.max(it.revision));
    match it.ended {
        true => Ok(Decision { revision, ..it }),
        false if is_later => Err(it.is_not_meant(subject)),
        false => Ok(Decision { revision, ended: true, ..it }.after(standing)),
    }
}

/// The decision that a sender's request comes to: a new one, or the one that it repeats.
fn start(
    own: &OwnDecisions,
    subject: &Subject,
    revision: Revision,
    value: Value,
) -> Result<Decision, Refusal> {
    let new = Decision::start(revision, value);
    let Some(standing) = own.latest(subject) else { return Ok(new) };
    match revision.against(Some(standing.revision), !standing.ended && standing.value == value) {
        // Otherwise what the ending has stopped would be in force again until the ledger has this.
        Precedence::New if standing.ended && own.pending(subject).is_some() => {
            Err(Refusal::CatchingUp)
        }
        // What the ledger lacks does not count, as a node that loses this disk will not count it either.
        Precedence::New => Ok(new.after(own.logged(subject).or(Some(new)))),
        Precedence::Repeat => Ok(standing),
        Precedence::Taken(_) => Err(Refusal::Overruled(subject.clone(), standing.into())),
    }
}

/// Votes may overtake each other, so an amendment waits until the ledger has what it amends.
fn amend(
    own: &OwnDecisions,
    subject: &Subject,
    read: Decision,
    value: Value,
) -> Result<Decision, Refusal> {
    match own.latest(subject) {
        Some(standing) if standing.ended => {
            Err(Refusal::Overruled(subject.clone(), standing.into()))
        }
        Some(standing) if standing == read && standing.value == value => Ok(standing),
        _ if own.logged(subject) == Some(read) && own.pending(subject).is_none() => {
            Ok(read.amended(value))
        }
        _ => Err(Refusal::CatchingUp),
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(PENDING));
