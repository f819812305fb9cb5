//! One bank's client: founds the consortium, then takes part in each night.

use super::{Event, collect::collect, session::Session};
use crate::{
    bank_name,
    board::{Closing, NightFacts, Span, lock},
    driver::{Line, Switchboard, code},
    fault::When,
    profile::{Tally, Trace},
    run::{Run, roster},
    site::{Place, clear_results},
    usage::Usage,
};
use anyhow::{Context, Result, bail};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    sync::{
        Mutex,
        mpsc::{self, Sender},
    },
    time::{Duration, Instant},
};
use tidewater_base::{Party, Roster};
use tidewater_node::{
    Folder,
    api::{Readiness, Stall, Status, word},
};

/// The longest that a clerk waits for one thing before it looks at the others.
pub(super) const POLL: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(50);
/// How long a founded node is given to link to its last peers, before the clock starts anyway.
const LINKING: Duration = Duration::from_secs(10);

pub(super) struct Clerk<'a> {
    pub run: &'a Run<'a>,
    pub place: &'a Place,
    pub switchboard: Switchboard,
    pub keeper: Sender<Event>,
    /// What the sampler has read tonight.
    pub trace: &'a Mutex<Trace>,
}

impl Clerk<'_> {
    pub fn work(&self) -> Result<()> {
        let roster = self.found()?;
        (0..self.run.sessions()).try_for_each(|night| self.night(night, &roster))
    }

    fn found(&self) -> Result<Roster> {
        let board = self.run.board;
        let cards =
            board.wait(|agenda| Some(agenda.cards.clone()).filter(|cards| !cards.is_empty()))?;
        let roster = roster(cards)?;
        Folder::at(&self.place.home).set_roster(&roster)?;
        self.keeper.send(Event::Found).ok().context("the run has ended")?;
        let mut active = None;
        self.persist(|line| {
            let status: Status = wait_for(line, "status", Readiness::Active, 4 * POLL)?;
            self.note(&status);
            if status.readiness < Readiness::Active {
                return Ok(None);
            }
            let waited = active.get_or_insert_with(Instant::now).elapsed();
            Ok((waited > LINKING || status.peers.iter().all(|peer| peer.up)).then_some(()))
        })?;
        board.bank(self.place.bank, |facts| facts.founded = true);
        Ok(roster)
    }

    fn night(&self, index: usize, roster: &Roster) -> Result<()> {
        let board = self.run.board;
        let bank = self.place.bank;
        board
            .wait(|agenda| agenda.night.as_ref().filter(|night| night.index == index).map(drop))?;
        let mut session = Session::new(self, index, roster)?;
        self.ask(|done| Event::Prepare(index, done))?;
        let before = self.bytes_sent()?;
        board.bank(bank, |facts| facts.night = Some(NightFacts { index, ..NightFacts::default() }));

        board.sleep_until(board.wait(|agenda| agenda.night.as_ref()?.opens_at)?);
        self.announce(When::Start)?;
        while !board.timetable().closed {
            self.attempt(|line| session.advance(line).map(Some))?;
        }
        drop(session);

        // Results are fetched last: rendering them takes processor time from nodes that still work.
        let after = self.bytes_sent()?;
        let usage = self.usage()?;
        let tallies = self.tallies();
        if index > 0 {
            clear_results(&self.place.results)?;
        }
        // A result takes much memory, so the pool lets only one bank per core hold one at a time.
        let fetch = || {
            self.persist(|line| {
                let own = (&*self.run.workload, bank);
                rayon::scope(|_| collect(line, index, roster, &self.place.results, own)).map(Some)
            })
        };
        let result = self.run.scenario.must_deliver(bank, index).then(fetch).transpose()?;
        // A restarted node counts from zero again.
        let bytes_sent = after.checked_sub(before).unwrap_or(after);
        board.night(bank, |night| {
            night.closing = Some(Closing { usage, bytes_sent, tallies, result })
        });
        Ok(())
    }

    /// Takes the trace of a night that is closed, and adds it up for each phase.
    fn tallies(&self) -> Vec<[Tally; 2]> {
        let timetable = self.run.board.timetable();
        let trace = std::mem::take(&mut *lock(self.trace));
        let tallies = |&Span { point, from, to }| {
            let passed = |night: &mut NightFacts| point.passed(night, timetable.cutoff_at);
            let own = self.run.board.night(self.place.bank, passed).unwrap_or(to);
            [to, own].map(|end| trace.tally(from, end))
        };
        timetable.spans.iter().map(tallies).collect()
    }

    pub fn usage(&self) -> Result<Usage> {
        self.ask(Event::Measure)
    }

    fn bytes_sent(&self) -> Result<u64> {
        if self.run.board.bank(self.place.bank, |facts| facts.dead) {
            return Ok(0);
        }
        let status: Status = self.persist(|line| Ok(Some(line.get("status")?)))?;
        self.note(&status);
        Ok(status.bytes_sent)
    }

    /// Lets the keeper strike, if this is the moment for it.
    pub fn announce(&self, when: When) -> Result<()> {
        self.ask(|done| Event::Moment(when, done))
    }

    pub fn ask<T>(&self, event: impl FnOnce(Sender<T>) -> Event) -> Result<T> {
        let (done, answer) = mpsc::channel();
        self.keeper
            .send(event(done))
            .ok()
            .and_then(|()| answer.recv().ok())
            .context("the run has ended")
    }

    /// Posts what the node says of stalls and liars.
    pub fn note(&self, status: &Status) {
        let party = |name: &String| status.peers.iter().position(|peer| peer.name == *name);
        let stall = status
            .stall
            .as_ref()
            .or(status.sessions.iter().find_map(|session| session.stall.as_ref()));
        self.run.board.bank(self.place.bank, |facts| {
            facts.stall = stall.map(|stall| describe(self.place.bank, stall));
            if let Some(night) = &mut facts.night {
                night.accused.extend(
                    status.liars.iter().filter_map(|liar| Some((party(&liar.bank)?, liar.offence))),
                );
                let named = status.forkers.iter().chain(&status.rationed);
                night.abusers.extend(named.filter_map(party));
            }
        });
    }

    /// Asks the node until it has an answer.
    fn persist<T>(&self, mut ask: impl FnMut(&Line) -> Result<Option<T>>) -> Result<T> {
        loop {
            if let Some(answer) = self.attempt(&mut ask)? {
                return Ok(answer);
            }
        }
    }

    /// Asks the node once. If it is down or behind, there is a short rest and no answer.
    fn attempt<T>(&self, ask: impl FnOnce(&Line) -> Result<Option<T>>) -> Result<Option<T>> {
        if self.run.board.has_ended() {
            bail!("the run has ended");
        }
        // A dead process's port may be another's now.
        let is_dead = |line: &Line| self.switchboard.line().is_none_or(|now| now.life != line.life);
        let answer = self.switchboard.call(|line| match ask(line) {
            // A node that is catching up may not know of a session or a result yet.
            Err(error) if ["not-found", "not-yet"].contains(&code(&error)) || is_dead(line) => {
                Ok(None)
            }
            answer => answer,
        });
        let answer = answer?.flatten();
        if answer.is_none() {
            self.run.board.sleep(RETRY);
        }
        Ok(answer)
    }
}

/// A long poll, which returns as soon as the node has come that far.
pub(super) fn wait_for<T: DeserializeOwned>(
    line: &Line,
    path: &str,
    until: impl Serialize,
    wait: Duration,
) -> Result<T> {
    line.get(&format!("{path}?until={}&wait_s={}", word(until), wait.as_secs_f64()))
}

fn describe(bank: Party, stall: &Stall) -> String {
    format!(
        "{} says: {} (waiting for {})",
        bank_name(bank),
        stall.reason,
        crate::brief(&stall.waiting_for)
    )
}
