//! This release's test run, as the child of a node of an earlier one.
//!
//! It is an ordinary node in a scratch folder, driven through its API. It has the bank's key and port, under a
//! fingerprint of its own, so nothing that it signs or deals means anything to a real roster.

use super::{
    probe::{check_archive, check_room, nights},
    sample::shortened,
};
use crate::{
    Client, ClientError, Config, Error, Folder, Node,
    api::{Code, Milestone, Phase, Program, Readiness, SessionRequest, Status},
    files::exists,
    handover::staging::{TestEvent, TestOrder},
};
use std::{
    cell::Cell,
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Revision, Roster};
use tidewater_program::{Job, compile};
use tidewater_protocol::{Cutoff, Proposal, TOLERATED_SKEW_MS, decisions::Subject};

const POLL: Duration = Duration::from_millis(100);
/// How long members have to approve their own jobs, before each takes up the commonest.
const CANVASS: Duration = Duration::from_secs(10);
/// How long a night waits for staged members that have not filed, once a quorum has.
const STRAGGLERS: Duration = Duration::from_secs(20);
/// How long a member waits for a quorum of links. The others begin by their own clocks, which may be that far apart.
const ALONE: Duration = Duration::from_millis(TOLERATED_SKEW_MS + 10_000);
/// How long a member that has passed stays for the others.
const STAY: Duration = Duration::from_secs(60);
/// What a member leaves of its time when it gives up a long night. A request about one may take that long.
const RESERVE: Duration = Duration::from_secs(60);
/// The job of a consortium that has no series, and of a series that has none yet.
const SAMPLE: &str = "input x: integer in 0 .. 9\noutput large: integer = sum(x) * sum(x) > 1\n";

/// Founds a consortium with the folder's cards, and runs a night of each series on made-up books. It goes
/// on trying for as long as a quorum does, or until the process is ended. A long night must end in a shortened form,
/// and then runs at its true size for the time that is left.
///
/// It fails if this member could not follow, but only at the end, as the others may need it for their quorum.
pub fn test_run(
    folder: &Folder,
    scratch: &Path,
    order: &TestOrder,
    tell: impl Fn(TestEvent),
) -> Result<(), Error> {
    let ends_at = Instant::now() + Duration::from_secs(order.seconds).saturating_sub(RESERVE);
    let (own, real) = (folder.identity()?, folder.config()?);
    if exists(scratch)? {
        return Err(Error::file(scratch, "it exists; name a new folder"));
    }
    // The disk and the staging may have changed since the probe.
    let (room, is_a_nodes) = (check_room(folder), scratch.starts_with(folder.data_path()));
    let network = real.network.for_scratch().map_err(Error::start)?;
    let Config {
        listen,
        gateways,
        mbit_s,
        mtu,
        compute_threads,
        keep_positions,
        memory_mib,
        addresses,
        ..
    } = real;
    let config = Config {
        listen,
        gateways,
        network,
        mbit_s,
        mtu,
        compute_threads,
        keep_positions,
        memory_mib,
        addresses,
        ..Config::default()
    };
    let scratch = Folder::borrowing(scratch, own.secrets, &config)?;
    folder.recovery_keys()?.map_or(Ok(()), |keys| scratch.set_recovery_keys(&keys))?;
    scratch.set_roster(&test_roster(&own.roster, order.approval))?;

    let (node, client) = (Node::start(&scratch)?, Client::for_folder(&scratch));
    let run = Run { node, client, order, alone_since: Cell::new(None), ends_at: Cell::new(None) };
    run.node.hub().is_test_run.get_or_init(|| ());
    // Only now, as the others do not wait for a member that is slow to read its archive.
    let nights = nights(folder)?;
    let own_folder = folder.clone();
    let check = thread::spawn(move || {
        room?;
        check_archive(&own_folder)
    });
    let explain = |halt| match halt {
        Halt::Failed(error) => error,
        Halt::Left => {
            tell(TestEvent::Alone);
            Error::start("too few members are in the test run for a quorum")
        }
    };
    run.until(|status| Ok(status.readiness >= Readiness::Active)).map_err(explain)?;
    tell(TestEvent::Linked);
    run.nights(nights, own.roster.committee().n, ends_at).map_err(explain)?;
    let checked = check.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    if checked.is_ok() {
        tell(TestEvent::Passed);
    }
    run.stay(own.me).map_err(explain)?;
    run.node.stop()?;
    if is_a_nodes && !exists(&folder.staged_path())? {
        return Err(Error::start("this bank has unstaged the release during its test run"));
    }
    checked
}

/// A series' night in a shortened form, if it is long. A program that needs the labels that would go has none.
fn short_form(night: &Proposal, banks: usize) -> Option<Proposal> {
    let job = Arc::new(shortened(&night.job, banks)?);
    compile(job.clone(), banks).ok()?;
    // The longest nights are cold, and a cold one takes no more disk than its true night would.
    Some(Proposal { job, cold: true, ..night.clone() })
}

fn sample() -> Job {
    Job { source: SAMPLE.into(), ..Job::default() }
}

/// The same cards, under a fingerprint that is this approval's alone.
fn test_roster(real: &Roster, approval: Digest) -> Roster {
    let name = format!("test run {}", Digest::of("tidewater 1 test run", &(real.id(), approval)));
    Roster::new(&name, None, real.cards().to_vec()).expect("they are a roster's cards")
}

/// Why a step was not done.
enum Halt {
    Failed(Error),
    /// The others seem to have left for good, or the time is up.
    Left,
}

struct Run<'a> {
    node: Node,
    client: Client,
    order: &'a TestOrder,
    /// Since when too few members have been linked.
    alone_since: Cell<Option<Instant>>,
    /// When the present night is given up, if it need not end.
    ends_at: Cell<Option<Instant>>,
}

impl Run<'_> {
    /// Repeats a step until it says that it is done, or fails for good.
    fn until(&self, mut step: impl FnMut(Status) -> Result<bool, ClientError>) -> Result<(), Halt> {
        loop {
            self.node.hub().failure().map_or(Ok(()), Err).map_err(Halt::Failed)?;
            let status = self.client.status();
            if self.is_alone(status.as_ref().is_ok_and(|status| status.margin >= 0))
                || self.ends_at.get().is_some_and(|at| Instant::now() >= at)
            {
                return Err(Halt::Left);
            }
            match status.and_then(&mut step) {
                Ok(true) => return Ok(()),
                Err(cause) if !cause.is_transient() => {
                    return Err(Halt::Failed(Error::start(cause)));
                }
                _ => thread::sleep(POLL),
            }
        }
    }

    /// Whether the others seem to have left for good. They may be serving again, and need this bank for that.
    fn is_alone(&self, has_quorum: bool) -> bool {
        let since = (!has_quorum).then(|| self.alone_since.get().unwrap_or_else(Instant::now));
        self.alone_since.set(since);
        since.is_some_and(|since| since.elapsed() >= ALONE)
    }

    /// Runs a night of each series, given this bank's own by their prefixes, and then the long ones at their true size.
    fn nights(
        &self,
        mut own: BTreeMap<String, Proposal>,
        banks: usize,
        ends_at: Instant,
    ) -> Result<(), Halt> {
        if self.order.series.is_empty() {
            let (name, job) = ("sample", sample().into());
            let night = Proposal { name: name.into(), job, cutoff: Cutoff::Manual, cold: false };
            return self.night(name, Some(night));
        }
        let mut long = Vec::new();
        for (at, prefix) in self.order.series.iter().enumerate() {
            let night = own.remove(prefix);
            let short = night.as_ref().and_then(|it| short_form(it, banks));
            long.extend(night.clone().filter(|_| short.is_some()).map(|it| (at, it)));
            self.night(prefix, short.or(night))?;
        }
        self.ends_at.set(Some(ends_at));
        for (at, night) in long {
            self.attempt(&format!("{}-{at}", self.mark("whole")), night)?;
        }
        self.ends_at.set(None);
        self.alone_since.set(None);
        Ok(())
    }

    /// Runs a long night as far as it gets. It fails only if the night or the node does, so that no switch needs a
    /// fast consortium, nor room for this night beside those that the old release has open.
    fn attempt(
        &self,
        name: &str,
        Proposal { name: series, job, cold, .. }: Proposal,
    ) -> Result<(), Halt> {
        let program = Program::Job(Arc::unwrap_or_clone(job));
        if let Err(Halt::Failed(cause)) = self.until(|_| self.approve(name, program.clone(), cold))
        {
            tracing::warn!(series, %cause, "a night of the true size is not tried");
            return Ok(());
        }
        match self.night(name, None) {
            Ok(()) => tracing::info!(series, "a night of the true size has ended"),
            Err(Halt::Left) => {
                tracing::warn!(series, "a night of the true size is left unfinished")
            }
            failed => return failed,
        }
        Ok(())
    }

    /// The start of some names that no series has.
    fn mark(&self, word: &str) -> String {
        format!("{word}-{:.16}", self.order.approval.to_string())
    }

    fn night(&self, name: &str, own: Option<Proposal>) -> Result<(), Halt> {
        self.open(name, own)?;
        let is_open = |status: &Status| {
            status.sessions.iter().any(|it| it.name == name && it.phase == Phase::Open)
        };
        let mut is_query = false;
        self.until(|status| match self.node.hub().view().plans.get(name) {
            // It runs by itself, and finds its nights missing.
            Some((_, plan)) if plan.declarations().is_query() => {
                is_query = true;
                Ok(true)
            }
            Some((proposal, plan)) => unless_late(self.client.submit_figures(
                name,
                // Shares hide them, so a night costs the same with any.
                plan.least_figures(),
                (*proposal, status.roster),
                None,
            )),
            None => Ok(!is_open(&status)),
        })?;
        let mut had_quorum = None;
        self.until(|status| {
            let Some(session) = status.sessions.iter().find(|it| it.name == name) else {
                return Ok(true);
            };
            let has_waited = session.filed.len() >= status.quorum
                && had_quorum.get_or_insert_with(Instant::now).elapsed() >= STRAGGLERS;
            let have_all = self.order.members.iter().all(|bank| session.filed.contains(bank));
            Ok(is_query || !is_open(&status) || (has_waited || have_all) && self.cut_off(name)?)
        })?;
        self.until(|_| Ok(self.client.session(name)?.has_reached(Milestone::Delivered)))?;
        self.until(|_| self.client.overview(name).map(|_| true))
    }

    /// The revision of this member's last word on a night's terms.
    fn approval(&self, name: &str) -> Option<Revision> {
        let decisions = &self.node.hub().view().engine.decisions;
        decisions.latest(&Subject::Approval(name.into())).map(|it| it.revision)
    }

    /// Whether the vote was taken. It names its approval, since this member may have given several.
    fn cut_off(&self, name: &str) -> Result<bool, ClientError> {
        let client = self.client.clone().with_revision(self.approval(name).unwrap_or_default());
        match client.cut_off(name) {
            Err(cause) if cause.code() == Some(Code::Conflict) => Ok(false),
            answer => unless_late(answer),
        }
    }

    fn approve(&self, name: &str, program: Program, cold: bool) -> Result<bool, ClientError> {
        let next = self.approval(name).and_then(Revision::next);
        // A test run has made-up books, so no output gives anything away.
        let client = self.client.clone().allowing_unaggregated(true);
        let request = SessionRequest { name: name.into(), program, cutoff_unix_s: None, cold };
        unless_late(client.with_revision(next.unwrap_or_default()).approve(&request))
    }

    /// Brings a quorum to one job, although their orders may differ and some may have none.
    fn open(&self, name: &str, own: Option<Proposal>) -> Result<(), Halt> {
        let approve = |program, cold| self.approve(name, program, cold);
        if let Some(Proposal { job, cold, .. }) = own {
            self.until(|_| approve(Program::Job(Arc::unwrap_or_clone(job.clone())), cold))?;
        }
        let began = Instant::now();
        self.until(|status| {
            let session = status.sessions.iter().find(|it| it.name == name);
            let rivals =
                status.proposals.iter().filter(|it| it.name == name && began.elapsed() >= CANVASS);
            let leader = match session.filter(|it| it.phase >= Phase::Open) {
                Some(open) if open.approved || open.phase > Phase::Open => return Ok(true),
                Some(open) => Some(open.proposal),
                None => rivals
                    .max_by_key(|it| (it.approved_by.len(), it.proposal))
                    .map(|it| it.proposal),
            };
            if let Some(leader) =
                leader.filter(|it| session.is_none_or(|own| !own.approved || own.proposal != *it))
            {
                approve(Program::Proposed(leader), false)?;
            } else if leader.is_none() && session.is_none() && began.elapsed() >= CANVASS {
                // Nobody has the job of a publisher's series before its first night.
                approve(Program::Job(sample()), false)?;
            }
            Ok(self.node.hub().view().result(name).is_some())
        })
    }

    /// Stays until every staged member has passed. Each says so by approving a name that no other does.
    fn stay(&self, me: usize) -> Result<(), Halt> {
        let (began, mark) = (Instant::now(), self.mark("passed"));
        let program = Program::Job(sample());
        let word = SessionRequest {
            name: format!("{mark}-{me}"),
            program,
            cutoff_unix_s: None,
            cold: false,
        };
        drop(self.client.approve(&word));
        self.until(|status| {
            let words = status.proposals.iter().filter(|it| it.name.starts_with(&mark));
            let passed = Vec::from_iter(words.flat_map(|it| &it.approved_by));
            let have_all = self.order.members.iter().all(|bank| passed.contains(&bank));
            // Those that saw the last word first may have taken the quorum with them.
            Ok(have_all || status.margin < 0 || began.elapsed() >= STAY)
        })
    }
}

/// The others may have gone on without this member, which then still gets the result.
fn unless_late<T>(answer: Result<T, ClientError>) -> Result<bool, ClientError> {
    match answer {
        Err(cause)
            if !matches!(cause.code(), Some(Code::Closed | Code::Conflict | Code::NotFound)) =>
        {
            Err(cause)
        }
        _ => Ok(true),
    }
}
