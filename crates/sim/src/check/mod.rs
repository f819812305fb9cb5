//! The checkers. They see everything, trust only honest parties, and never change a run.
//!
//! - Agreement: Honest parties read the same commits, make the same snapshots, give lots the same
//!   grades and deliver the same results. No vote of an earlier process is ordered once a party has
//!   caught up.
//! - Correctness: Each delivery, private outputs included, equals a separate computation in plain
//!   integers over at least n−t published contributors.
//! - Acceptance: The newest book with a receipt counts, unless a later one of its bank does. No
//!   commit lowers a revision, and no rerun is filed. Every book carries a tag that the program
//!   reveals, so the result says which one counted.
//! - Filers: The result counts each receipted book once, and lists it as the signed root does. No
//!   revision falls. Every honest member ends with every root. No honest filer is struck.
//! - Readers: Each reader reads exact outputs from every honest member, and names only liars. No
//!   member's disk or answer has a run of its values. A pad lot keeps its dealers, reader and
//!   attempt, and an abandoned night opens no annex.
//! - Decisions: No commit lowers a revision or undoes an ending, and sessions count exactly the
//!   votes that stand.
//! - Order: Results come in the order of their seals and are never withdrawn. Their certificates
//!   verify and chain.
//! - Completion: Every honest party that is up gets every result and learns the fate of its last
//!   book. It has 30 virtual minutes from the last fault, 20 without progress, and two hours in
//!   all. A long series of restores on slow links gets 65 s and 30 message delays for each, if that
//!   is more.
//! - Fairness: No honest party is accused by an honest one, or blamed by the ledger.
//! - Records: No honest party acks a book without its record. In the end each holds every bank's,
//!   none of a book that does not count, and each bank proves its books from them.
//! - Kept values: Each read, and each honest member's shares, match the plain arrays. Every z of an
//!   attempt or a fold joins the search for reused masks. A night goes only when it may, and then
//!   no disk has any of it.
//! - Erasure: Shares and figures go when the result is delivered, and any annex fixed. At the end
//!   only results, receipts, proposals and settings remain.
//! - Privacy: No lot is on a tape twice, or once it is burnt. No answer to a request changes,
//!   across restarts and lost disks. Confessions, exposures and repairs are given only with cause.
//!   No two masked values on the wire are close, as they would be under one mask.
//! - Disks: The ledger's count of each stock is within the session's terms, and each disk is within
//!   that count. A party that is given a disk never holds more.
//! - Quiet: A consortium with nothing to do stops sending within five minutes.
//! - Robustness: No party panics, no honest one halts, and the ledger keeps its invariants after
//!   every commit.
//!
//! The tests in `checkers.rs` plant faults, such as a reused triple, and show that the checkers
//! catch them. Those in `privacy.rs` compare by statistics all that a corrupt party sees in two
//! worlds with different honest inputs and equal outputs. Those in `reruns.rs` look for two opened
//! digits that move together, as they would under one mask.

mod agreement;
mod decisions;
pub(crate) mod disks;
mod filers;
pub(crate) mod kept;
mod masks;
pub(crate) mod own_votes;
mod privacy;
mod readers;
pub mod records;
mod results;
mod revisions;
pub mod seals;
pub(crate) mod series;
mod verdicts;

use crate::{
    Loss, Machine, Scenario, client::Client, epochs::Epoch, node::Node, world::filers::Register,
};
use agreement::Agreement;
use bytes::Bytes;
use privacy::Privacy;
use results::Results;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};
use tidewater_base::{Disk, Party, PartySet};
use tidewater_log::Event;
use tidewater_protocol::{Message, Offence, Request, SHARES, Status, Vote};

/// What a finished party may still have on its engine's disk.
const LASTING: &[&str] = &[
    "archive/",
    "secret/archive/outcome/",
    "secret/archive/own-rows/",
    "secret/archive/book-opening/",
    "secret/archive/submissions/",
    tidewater_protocol::kept::store::PREFIX,
    "desk@",
    "reputation@",
    "membership@",
];

/// What Tidewater promises to honest parties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// All read the same log, make the same ledger of it, and deliver the same results.
    Agreement,
    /// A result is the program's function of the published contributors, who are a quorum.
    Correctness,
    /// An input with a receipt counts, unaltered, unless a later one of its bank does.
    Acceptance,
    /// A decision that the ledger has gives way only to a higher revision, its amendment or its ending.
    Decisions,
    /// A series' nights open, each on one job, whose totals are of groups that an honest bank has reviewed.
    Series,
    /// Results are delivered in session order, each with a valid certificate.
    Order,
    /// Every session completes.
    Completion,
    /// No honest party is accused or convicted.
    Fairness,
    /// Shares and figures are erased once their result is certified, and any annex is fixed.
    Erasure,
    /// A bank's records are stored before an ack, outlast lost disks, and go when they are of no use.
    Records,
    /// No mask is used twice, no answer changes, and no secret is revealed without cause.
    Privacy,
    /// A consortium with nothing to do sends nothing.
    Quiet,
    /// No party panics, and no sound one halts.
    Robustness,
}

/// A broken promise.
#[derive(Clone)]
pub struct Breach {
    /// Which one.
    pub promise: Promise,
    /// How, in one line.
    pub detail: String,
    /// The state of the world at the time.
    pub context: String,
}

impl Promise {
    pub(crate) fn breach(self, detail: String) -> Breach {
        Breach { promise: self, detail, context: String::new() }
    }

    pub(crate) fn require(self, holds: bool, why: impl FnOnce() -> String) -> Result<(), Breach> {
        if holds { Ok(()) } else { Err(self.breach(why())) }
    }
}

impl Breach {
    pub(crate) fn with_context(self, context: String) -> Self {
        Self { context, ..self }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

impl fmt::Debug for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}\n{}", self.context)
    }
}

/// Counts of what happened, by name. They show that a clean run was not an idle one.
#[derive(Clone, Debug, Default)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    pub(crate) fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(crate) fn add(&mut self, what: &'static str, count: u64) {
        if count > 0 {
            *self.0.entry(what).or_default() += count;
        }
    }

    /// How often this happened.
    pub fn of(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }
}

pub(crate) struct Checkers {
    honest: PartySet,
    pub agreement: Agreement,
    pub privacy: Privacy,
    pub results: Results,
    pub readers: readers::Readers,
    pub kept: kept::KeptCheck,
    filers: filers::Filers,
    revisions: revisions::Revisions,
    verdicts: verdicts::Verdicts,
    pub accused: BTreeSet<(Party, Offence)>,
    /// The nights that a party has delivered, and whose shares it may keep until their annexes are fixed.
    unerased: BTreeSet<(Party, String)>,
    pub tally: Tally,
}

impl Checkers {
    pub fn new(scenario: &Scenario, epoch: &Epoch) -> Self {
        let roster = epoch.members[0].roster.clone();
        let filers = filers::Filers::new(scenario);
        Self {
            honest: scenario.honest(),
            agreement: Agreement::new(roster, scenario.limits(), epoch.ledger.clone()),
            privacy: Privacy::new(scenario, epoch, filers.cheats.clone()),
            filers,
            revisions: Default::default(),
            readers: Default::default(),
            kept: epoch.kept.clone(),
            results: Results::new(scenario),
            verdicts: verdicts::Verdicts::new(scenario.committee, scenario.corrupt),
            accused: BTreeSet::new(),
            unerased: BTreeSet::new(),
            tally: Tally::default(),
        }
    }

    pub fn read_log(&mut self, party: Party, event: &Event) -> Result<(), Breach> {
        if !self.honest.contains(party) {
            return Ok(());
        }
        let has_moved = self.agreement.read(party, event, &mut self.tally)?;
        if has_moved {
            let record = &self.agreement.ledger.record;
            for blamed in record.convicts.keys().chain(record.false_complainers.keys()) {
                let why = || format!("the ledger blames party {blamed}");
                Promise::Fairness.require(!self.honest.contains(*blamed), why)?;
            }
            self.verdicts.follow(&self.agreement.ledger)?;
            self.readers.follow(&self.agreement.ledger, &mut self.tally)?;
            self.kept.follow(&self.agreement.ledger, &mut self.tally)?;
            self.revisions.follow(&self.agreement.ledger)?;
            self.filers.follow(&self.agreement.ledger, &mut self.tally)?;
            self.privacy.follow(&self.agreement.ledger, &mut self.tally)?;
        }
        Ok(())
    }

    pub fn snapshot(&mut self, party: Party, index: u64, state: &Bytes) -> Result<(), Breach> {
        if self.honest.contains(party) { self.agreement.check(party, index, state) } else { Ok(()) }
    }

    pub fn voted(&mut self, party: Party, vote: &Vote) -> Result<(), Breach> {
        if self.honest.contains(party) {
            self.agreement.voted(party, vote)?;
            self.privacy.voted(party, vote, &mut self.tally)?;
        }
        Ok(())
    }

    /// Returns the request that the message answers.
    pub fn sent(&mut self, from: Party, to: Party, m: &Message) -> Result<Option<Request>, Breach> {
        let request = self.privacy.sent(from, to, m, &mut self.tally)?;
        if let (Some(request), Message::Part(_, answer), true) =
            (&request, m, self.honest.contains(from))
        {
            let ledger = &self.agreement.ledger;
            self.readers.answered(ledger, from, request, answer);
            self.verdicts.answered(ledger, (from, request, answer), &mut self.tally)?;
        }
        Ok(request)
    }

    pub fn opened(&self) -> Vec<tidewater_algebra::ring::Column> {
        self.privacy.opened()
    }

    pub fn under_lots(&self) -> Vec<Vec<tidewater_algebra::ring::Column>> {
        self.privacy.under_lots()
    }

    pub fn note_loss(&mut self, party: Party, loss: Loss) {
        self.tally.count(if loss == Loss::Empty { "empty disks" } else { "old disks" });
        self.results.note_loss(party);
    }

    /// Looks at what a node shows its operator.
    pub fn inspect(
        &mut self,
        s: &Scenario,
        node: &mut Node,
        status: &Status,
    ) -> Result<(), Breach> {
        let party = node.identity.me;
        if !self.honest.contains(party) {
            return Ok(());
        }
        for liar in &status.liars {
            let why = || format!("party {party} accuses an honest one: {liar:?}");
            Promise::Fairness.require(!self.honest.contains(liar.party), why)?;
            let is_new = self.accused.insert((liar.party, liar.offence));
            self.tally.add("liars caught", is_new.into());
        }
        for name in self.results.inspect(s, &self.agreement.sealed, &mut self.kept, node, status)? {
            self.tally.add("results before catching up", (!status.active).into());
            self.unerased.insert((party, name));
        }
        let has_annex = |it: &crate::Night| it.readers > 0 || it.kept.seconds.is_some();
        let is_due = |(own, name): &(Party, String)| {
            let mut nights = s.nights.iter().enumerate();
            *own == party
                && (status.annexes.iter().all(|annex| annex.name != *name)
                    || nights.any(|(at, night)| Scenario::name(at) == *name && !has_annex(night)))
        };
        for (_, name) in self.unerased.extract_if(.., is_due) {
            let mut left = SHARES.keys(&mut node.disks[Machine::Engine as usize]);
            left.retain(|((session, _), _)| *session == self.agreement.ids[&name].0);
            let why = || format!("party {party} has delivered {name} and keeps {left:?}");
            Promise::Erasure.require(left.is_empty() || !status.caught_up, why)?;
        }
        // Until its ledger is current, it cannot know which annexes are fixed.
        let with_annex = s.nights.iter().filter(|it| has_annex(it)).count();
        let awaited = if status.active { status.annexes.len() } else { with_annex };
        let books = node.disks[Machine::Engine as usize].keys("secret/figures/").len();
        let why = || format!("party {party} keeps the figures of a delivered night");
        Promise::Erasure.require(books + status.delivered.len() <= s.nights.len() + awaited, why)
    }

    /// Looks at a node that has nothing left to do.
    pub fn close(&mut self, node: &mut Node) -> Result<(), Breach> {
        let mut left = node.disks[Machine::Engine as usize].keys("");
        left.extend(node.spool.uploads().iter().map(|it| format!("{:?}", it.book.docket.entry)));
        left.retain(|key| !LASTING.iter().any(|prefix| key.starts_with(prefix)));
        let why = || format!("party {} has finished and keeps {left:?}", node.identity.me);
        Promise::Erasure.require(left.is_empty(), why)
    }

    /// The checks that need the whole history.
    pub fn conclude(
        &mut self,
        scenario: &Scenario,
        clients: &[Client],
        registers: &[Register],
    ) -> Result<(), Breach> {
        self.results.conclude(scenario, clients, registers, &self.agreement, &mut self.tally)?;
        self.readers.conclude(|| self.privacy.opened(), &mut self.tally)?;
        let annexes = self.readers.parts.clone().into_iter().chain(self.kept.opened.clone());
        self.privacy.conclude(&annexes.collect(), &mut self.tally)
    }
}
