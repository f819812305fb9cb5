//! The part of a client that steers a night: when it files, and how it votes.
//!
//! Banks cannot talk, so whatever must come after another bank's step waits until the bank's own
//! node shows that step.

use super::{
    api::{Liar, Session},
    client::Client,
};
use crate::{
    bank_name,
    event::{CONVICTION, Event, Vote, extension_s, now_ms},
    night_name,
};
use anyhow::Result;
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tidewater_lab::{
    driver::{Driver, Line, code},
    fault::When,
};

/// How long a bank that has filed waits for the others before it calls the cut-off.
const LINGER: Duration = Duration::from_secs(3);
/// How long it waits for filers, which is two folds and some.
const FILERS: Duration = Duration::from_secs(75);
/// Filers are done once they have been quiet for this long. One needs a few requests, a second apart, to correct its book.
const QUIET: Duration = Duration::from_secs(8);
/// How long a vote to abandon stands without a verdict.
const RELENT: Duration = Duration::from_secs(60);
/// The extension that t banks ask for. No run lasts so long, so it must not count.
const OVERLONG_S: u64 = 24 * 60 * 60;

/// What a wait is counted from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Wait {
    Filed,
    /// Every filer has a book, and none is on its way.
    FilersSettled,
    /// The bank has voted to cancel, and is going to take that back.
    Cancelled,
    /// The banks that go before this one have filed.
    Turn,
    Sealed,
}

/// The banks of a reprieved night, who are a quorum together.
struct Reprieve {
    /// The banks that vote to cancel, take it back, and only then file.
    waverers: Vec<usize>,
    /// The banks that vote to cancel after that. Even with every liar they are one short of a
    /// quorum.
    opponents: Vec<usize>,
}

impl Client<'_> {
    /// Starts a wait, unless it has begun.
    fn begin(&mut self, night: usize, wait: Wait) {
        self.waits.entry((night, wait)).or_insert_with(Instant::now);
    }

    fn has_waited(&self, night: usize, wait: Wait, time: Duration) -> bool {
        self.waits.get(&(night, wait)).is_some_and(|began| began.elapsed() > time)
    }

    /// Begins the wait for its turn, once these banks have filed.
    fn queue_behind(&mut self, night: usize, session: &Session, banks: &[usize]) {
        if have_filed(session, banks) {
            self.begin(night, Wait::Turn);
        }
    }

    /// Whether these banks filed a while ago.
    fn is_after(&self, night: usize, session: &Session, banks: &[usize]) -> bool {
        have_filed(session, banks) && self.has_waited(night, Wait::Turn, LINGER)
    }

    fn reprieve(&self, night: usize) -> Option<Reprieve> {
        let plan = self.run.plan;
        let mut waverers = Vec::from_iter(plan.honest_in(night).take(plan.quorum(night)));
        let opponents = waverers.split_off(plan.liars().count() + 1);
        plan.calendar.reprieved.contains(&night).then_some(Reprieve { waverers, opponents })
    }

    /// A liar's vote may move the cut-off by less at first. A night that opens too late for the banks'
    /// time gets no extension.
    fn awaits_extension(&self, night: usize) -> bool {
        let known = &self.bank.journal().nights[night];
        let wanted = known.cutoff_unix_s.map(|first| first + extension_s(&self.run.plan.load));
        known.extended_unix_s < wanted && Some(now_ms() / 1000 - LINGER.as_secs()) < wanted
    }

    /// Whether the bank is not to file yet.
    pub fn holds_back(&mut self, night: usize, session: Option<&Session>) -> bool {
        let plan = self.run.plan;
        let me = self.bank.index;
        let known = self.bank.journal().nights[night].clone();
        // These are too few to seal a night.
        let is_early = me < plan.t(night);
        if plan.calendar.parked.contains(&night) {
            return !is_early && !self.bank.journal().nights[night + 1].over;
        }
        // A bank that is away for the whole night still finds it sealed, and is refused.
        if known.moment >= Some(When::Evaluation) {
            return false;
        }
        if plan.calendar.extended.contains(&night) {
            return !is_early && self.awaits_extension(night);
        }
        if plan.calendar.late.contains(&night) && me == 0 {
            let others = Vec::from_iter(plan.honest_in(night).skip(1));
            let Some(session) = session else { return true };
            self.queue_behind(night, session, &others);
            // Its book would seal the night.
            let has_filers_books = self.has_waited_for_filers(night, session, Wait::Turn);
            return !(self.is_after(night, session, &others) && has_filers_books);
        }
        if plan.calendar.late.contains(&night) {
            return !is_early && known.overdue_unix_s.is_none();
        }
        let wavers = self.reprieve(night).is_some_and(|banks| banks.waverers.contains(&me));
        wavers && !known.has_voted(Vote::Reprieve)
    }

    /// What a bank does in an open night, whether or not it has filed.
    pub fn open(&mut self, line: &Line, night: usize) -> Result<()> {
        let me = self.bank.index;
        let known = self.bank.journal().nights[night].clone();
        if self.run.plan.calendar.extended.contains(&night) && self.awaits_extension(night) {
            return self.vote(line, night, Vote::Extend);
        }
        let wavers = self.reprieve(night).is_some_and(|banks| banks.waverers.contains(&me));
        if !wavers || known.has_voted(Vote::Reprieve) {
            return Ok(());
        }
        if !known.has_voted(Vote::Cancel) {
            return self.vote(line, night, Vote::Cancel);
        }
        self.begin(night, Wait::Cancelled);
        if self.has_waited(night, Wait::Cancelled, LINGER) {
            let vote = Vote::Reprieve;
            self.bank.note(Event::Voting { night, vote })?;
            line.post::<Value>("sessions?revision=2", &self.terms(night, None))?;
            self.bank.note(Event::Voted { night, disk: line.disk, vote, refused: false })?;
        }
        Ok(())
    }

    /// What a bank that has filed does to end an open night.
    ///
    /// A quorum's word is enough, so the slowest banks' corrections race with the seal.
    pub fn close(
        &mut self,
        line: &Line,
        night: usize,
        session: &Session,
        liars: &[Liar],
    ) -> Result<()> {
        let plan = self.run.plan;
        let calendar = &plan.calendar;
        let me = self.bank.index;
        // Those who filed early give up on a parked night, and are too few to end it.
        if calendar.parked.contains(&night) && me < plan.t(night) {
            self.vote(line, night, Vote::Cancel)?;
        }
        if self.diary(night).cut_off == Some(line.disk) {
            return Ok(());
        }
        if self.run.hold == Some(night) && !self.waits.contains_key(&(night, Wait::Filed)) {
            println!("bank {me} has filed, and holds night {night}");
        }
        self.begin(night, Wait::Filed);
        let has_lingered = self.has_waited(night, Wait::Filed, LINGER);
        let has_filers_books = self.has_waited_for_filers(night, session, Wait::Filed);
        if calendar.cancelled.contains(&night) {
            return if has_filers_books { self.vote(line, night, Vote::Cancel) } else { Ok(()) };
        }
        if let Some(Reprieve { waverers, opponents }) = self.reprieve(night) {
            self.queue_behind(night, session, &waverers);
            if opponents.contains(&me) && self.is_after(night, session, &waverers) {
                self.vote(line, night, Vote::Cancel)?;
            }
            // So the seal comes after every one of those votes.
            if !self.bank.journal().nights[night].has_voted(Vote::Cancel) {
                return Ok(());
            }
        }
        let is_time = if calendar.is_timed(night) {
            // A liar that never files would cost a late night five minutes.
            let honest = Vec::from_iter(plan.honest_in(night));
            session.late && have_filed(session, &honest)
        } else {
            let is_stocked =
                calendar.is_cold(night) || calendar.held.contains(&night) || session.is_stocked();
            let all_filed = session.filed.len() == plan.members(night);
            is_stocked && (all_filed || has_lingered) && has_filers_books
        };
        if is_time && !self.run.holds(night) {
            let convicts = liars.iter().filter(|liar| liar.offence == CONVICTION);
            let convicts = convicts.map(|liar| liar.bank.clone()).collect();
            self.bank.note(Event::CuttingOff { night, convicts })?;
            let is_second = self.bank.journal().nights[night].has_voted(Vote::Reprieve);
            self.cut_off(line, night, is_second.then_some(2))?;
        }
        Ok(())
    }

    /// Whether the filers are done, or have had their time since this wait began.
    fn has_waited_for_filers(&mut self, night: usize, session: &Session, since: Wait) -> bool {
        let Some(filers) = &session.filers else { return true };
        if filers.filed < filers.registered || filers.pending > 0 || self.run.is_filing(night) {
            self.waits.remove(&(night, Wait::FilersSettled));
        }
        self.begin(night, Wait::FilersSettled);
        self.has_waited(night, Wait::FilersSettled, QUIET) || self.has_waited(night, since, FILERS)
    }

    /// What a bank does in a sealed night. A node that is to be restored now is asked only after that.
    pub fn abandon(&mut self, line: &Line, night: usize) -> Result<()> {
        let is_struck_first = self.run.is_due(self.bank, night, When::Evaluation);
        let is_lost = line.disk != self.bank.journal().disk;
        if !self.run.plan.calendar.abandoned.contains(&night) || is_struck_first || is_lost {
            return Ok(());
        }
        self.begin(night, Wait::Sealed);
        let relents = self.has_waited(night, Wait::Sealed, RELENT)
            && !self.run.plan.calendar.held.contains(&night);
        self.vote(line, night, if relents { Vote::Withdraw } else { Vote::Abandon })
    }

    /// Casts a vote once. The seal or the result may come first.
    pub fn vote(&self, line: &Line, night: usize, vote: Vote) -> Result<()> {
        if self.bank.journal().nights[night].votes.contains(&(vote, line.disk)) {
            return Ok(());
        }
        let to_s = (vote == Vote::Extend).then(|| self.extension(night));
        let (method, action, body) = match vote {
            Vote::Cancel => ("POST", "cancel", String::new()),
            Vote::Extend => ("POST", "extend", json!({"cutoff_unix_s": to_s}).to_string()),
            Vote::Abandon => ("POST", "abandon", String::new()),
            Vote::Withdraw => ("DELETE", "abandon", String::new()),
            Vote::Forget => ("POST", "forget", String::new()),
            Vote::Reprieve => unreachable!("an approval does that"),
        };
        self.bank.note(Event::Voting { night, vote })?;
        let path = format!("sessions/{}/{action}", night_name(night));
        // A bank that was down may come back after the time that it meant to name.
        let has_passed = || to_s.is_some_and(|to_s| to_s <= now_ms() / 1000);
        let refused = match line.send(method, &path, &body) {
            Ok(_) => false,
            Err(error) if ["closed", "conflict"].contains(&code(&error)) => true,
            Err(error) if code(&error) == "invalid" && has_passed() => true,
            // The others' votes were enough.
            Err(error) if code(&error) == "not-found" && vote == Vote::Forget => true,
            Err(error) => return Err(error),
        };
        self.bank.note(Event::Voted { night, disk: line.disk, vote, refused })
    }

    fn extension(&self, night: usize) -> u64 {
        let plan = self.run.plan;
        let first = self.bank.journal().nights[night].cutoff_unix_s;
        let first = first.expect("a timed night is approved only once its cut-off is known");
        let is_greedy = self.bank.index < plan.t(night);
        let more_s = if is_greedy { OVERLONG_S } else { extension_s(&plan.load) };
        first + more_s
    }
}

fn have_filed(session: &Session, banks: &[usize]) -> bool {
    banks.iter().all(|bank| session.filed.contains(&bank_name(*bank)))
}
