//! The node's state as its API, its schedule and its supervisor see it.

use crate::{
    api::{ApiCertificate, Code, Epoch, Problem, ResultSummary},
    fates::{Fate, Fates},
    loaded::Brief,
    service::{CandidateView, Service},
    standing::OrdersView,
};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Manifest, Roster};
use tidewater_program::Plan;
use tidewater_protocol::{
    Accusation, Ending, Phase, Refusal, SessionStatus, Status, Usage,
    orders::{Delivered, OrderView, date_in},
};

/// An engine that has published nothing for this long is stuck. A sound one does so every second.
const FROZEN: Duration = Duration::from_secs(20);

/// The published state of the node. It holds only what is durable, and is cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct NodeView {
    /// The roster in service, except during a switch.
    pub service: Option<Arc<Service>>,
    /// When this process opened the folder.
    pub started: Option<Instant>,
    pub engine: Arc<Status>,
    /// When the engine took in the last of the inputs that this shows.
    pub published: Option<Instant>,
    /// The plans of the sessions that this bank approved, each with its proposal's digest, so that
    /// checking a book needs no engine.
    pub plans: Arc<BTreeMap<String, (Digest, Plan)>>,
    /// In the order in which they arrived here.
    pub results: Arc<Vec<ResultSummary>>,
    /// The fingerprints of the rosters that this node knows of, oldest first.
    pub rosters: Arc<Vec<Digest>>,
    /// The earlier ones whose transfers list no names.
    pub unlisted: Arc<Vec<Digest>>,
    /// A result in brief, with its index.
    pub last_brief: Option<(u64, Arc<Brief>)>,
    /// The same for the last result up to that one which is no query's.
    pub last_with_books: Option<Arc<Brief>>,
    pub orders: OrdersView,
    /// The successor of the roster in service that this bank last approved.
    pub successor: Option<Arc<Approved>>,
    /// What the other members have told it of their rosters and timetables.
    pub heard: Arc<crate::control::heard::Heard>,
    /// The proven epochs after the last that this node has switched to.
    pub later: Arc<Vec<Arc<Approved>>>,
    /// The next roster's founding, while this node takes part in that.
    pub candidate: Option<Arc<CandidateView>>,
    /// Whether the roster in service lacks the proof that its predecessor handed over.
    pub awaits_transfer: bool,
    pub api_certificate: Option<ApiCertificate>,
    pub filers_certificate: Option<ApiCertificate>,
    /// The URL at which outsiders reach this node's listener, if it has one.
    pub listener_url: Option<String>,
    /// The bank's decisions when this process last had caught up. Only this node changes them, so they
    /// hold during a switch, and after the bank has left.
    pub confirmed: Option<tidewater_protocol::decisions::OwnDecisions>,
    /// Whether the bank has left, and its node has long waited in vain for a result that it lacks.
    pub is_unanswered: bool,
    /// How many link keys of earlier rosters the bank's records have given back.
    pub regained_link_keys: u64,
    /// What has become of the sessions that an upgrade interrupted.
    pub fates: Arc<Fates>,
    /// The lies that earlier releases had proven of this roster's members.
    pub old_liars: Arc<Vec<Accusation>>,
    /// What notices are made from: the lineage, and any later release's epoch that is proven to follow it.
    pub epochs: Arc<Vec<Epoch>>,
    pub release: ReleaseView,
}

/// What tells one file from the next at its path: its inode, and when that last changed.
pub(crate) type Stamp = (u64, i64, i64);

/// This node's release, and the next.
#[derive(Clone, Default)]
pub(crate) struct ReleaseView {
    pub own: u32,
    /// What the owner has staged, once this process has checked that binary.
    pub staged: Option<(Manifest, Stamp)>,
    /// Whether the folder has a staging that this process has yet to check.
    pub is_checking: bool,
    /// What the last check said although it passed, or why it came to no verdict.
    pub check_said: Option<String>,
    /// Whether the last check that passed asked for the gate before the switch.
    pub needs_gate: bool,
    /// Whether the owner gave the staging to this very process, so that it is no backup's.
    pub is_owners_word: bool,
    /// Why the node has ended that staging.
    pub unstaged_because: Option<String>,
    /// The release that a quorum has switched to.
    pub needed: Option<Manifest>,
    /// The last status before a test run, while that lasts.
    pub testing: Option<Arc<crate::api::Status>>,
}

impl ReleaseView {
    /// Notes how a check has come out, or that none is needed any more.
    pub fn set_staged(&mut self, staged: Option<(Manifest, Stamp)>, why_not: Option<String>) {
        (self.staged, self.unstaged_because, self.is_checking) = (staged, why_not, false);
        self.is_owners_word &= staged.is_some();
        self.check_said = None;
    }

    /// Has the staging wait for another check, with the cause if the last came to no verdict.
    pub fn check_again(&mut self, cause: Option<String>) {
        (self.staged, self.is_checking, self.check_said) = (None, true, cause);
    }

    /// Whether a check is under way that is worth holding anything back for.
    pub fn expects_verdict(&self) -> bool {
        self.is_checking && self.check_said.is_none()
    }
}

/// A roster, and the epoch that it came in.
pub(crate) struct Approved {
    pub roster: Arc<Roster>,
    pub epoch: Epoch,
}

impl Delivered for NodeView {
    fn has(&self, name: &str) -> bool {
        self.result(name).is_some()
    }

    fn by_seal(&self) -> Vec<&String> {
        self.in_seal_order().into_iter().map(|result| &result.name).collect()
    }
}

impl NodeView {
    /// What the bank's orders go by, as they do in the engine.
    pub fn order_view(&self) -> OrderView<'_> {
        OrderView {
            status: &self.engine,
            identity: self.service.as_ref().map(|service| &service.identity),
            orders: &self.orders.for_engine,
            results: self,
            now_s: tidewater_clock::unix_ms() / 1000,
        }
    }

    /// The age of the engine's status, if that is too old to say how things stand.
    pub fn frozen_for(&self) -> Option<Duration> {
        self.published.map(|at| at.elapsed()).filter(|age| *age >= FROZEN)
    }

    /// The roster that this bank last approved, if it has this fingerprint.
    pub fn approved(&self, id: Digest) -> Option<&Approved> {
        self.successor.as_deref().filter(|approved| approved.roster.id() == id)
    }

    pub fn service(&self) -> Result<&Arc<Service>, Problem> {
        let testing =
            "the node has made way for the next release's test run, for ten minutes at most";
        self.service.as_ref().ok_or_else(|| match self.release.testing {
            Some(_) => Problem::new(Code::Unavailable, testing),
            None => Problem::interrupted(),
        })
    }

    /// Refuses unless this view has all that the ledger had decided when the node came to serve its roster. Only then
    /// can it say that something does not exist. A bank that has left gets no later ledger.
    pub fn current(&self) -> Result<(), Problem> {
        self.service()?;
        if self.engine.active || self.has_left() { Ok(()) } else { Err(self.inactive()) }
    }

    /// The release that a roster ran, if this node knows that roster.
    pub fn release_of(&self, roster: Digest) -> Option<u32> {
        let mut since = self.epochs.iter().skip_while(|it| it.roster.predecessor != Some(roster));
        let upgrade = since.find_map(|it| it.roster.step());
        self.rosters.contains(&roster).then(|| upgrade.map_or(self.release.own, |step| step.from))
    }

    /// Refuses if the bank has left. During a switch that is not known.
    pub fn check_membership(&self) -> Result<(), Problem> {
        self.service.iter().try_for_each(|service| service.check_membership())
    }

    /// Refuses what only a node of the release in service can do. That comes with a staging, so jobs may wait.
    pub fn check_release(&self) -> Result<(), Problem> {
        let Some(Manifest { release, version, .. }) =
            self.release.needed.filter(|_| !self.has_left())
        else {
            return Ok(());
        };
        let cause = format!(
            "this node needs release {release}; install version {version}, and run `tidewater upgrade stage {release}`"
        );
        Err(Problem::new(Code::Unavailable, cause))
    }

    pub fn session(&self, name: &str) -> Option<&SessionStatus> {
        self.engine.session(name)
    }

    /// Whether a session of this name has opened under this roster.
    pub fn has_opened(&self, name: &str) -> bool {
        self.engine.names.has_opened(name)
    }

    /// Whether no result is being worked out, so that chores hold up none.
    pub fn is_quiet(&self) -> bool {
        self.engine.sessions.iter().all(|session| session.phase <= Phase::Open)
    }

    /// Whether a session takes no more books.
    pub fn is_sealed(&self, name: &str) -> bool {
        self.session(name)
            .map_or(self.result(name).is_some(), |session| session.phase > Phase::Open)
    }

    pub fn has_approved(&self, name: &str) -> bool {
        self.engine.has_approved(name)
    }

    /// Whether the bank's last word on a night that is not over is `cancel`.
    pub fn has_cancelled(&self, name: &str) -> bool {
        self.engine.has_cancelled(name)
    }

    pub fn result(&self, name: &str) -> Option<&ResultSummary> {
        self.results.iter().rfind(|result| result.name == name)
    }

    /// The results in the order of their seals. One that no peer could serve at first has arrived
    /// after newer ones.
    pub fn in_seal_order(&self) -> Vec<&ResultSummary> {
        let mut results: Vec<_> = self.results.iter().collect();
        results.sort_by_cached_key(|result| self.seal_of(result));
        results
    }

    /// The result that was sealed last.
    pub fn latest(&self) -> Option<&ResultSummary> {
        // Each roster's are listed in their order.
        let last = self.results.last().filter(|it| self.rosters.last() == Some(&it.roster));
        last.or_else(|| self.results.iter().max_by_key(|result| self.seal_of(result)))
    }

    fn seal_of(&self, result: &ResultSummary) -> (Option<usize>, u64) {
        (self.rosters.iter().rposition(|roster| *roster == result.roster), result.sequence)
    }

    /// How a session ended, if it did before its seal.
    pub fn ending(&self, name: &str) -> Option<Ending> {
        self.order_view().ending(name)
    }

    /// Whether the bank has left the roster, so that its node only serves its results.
    pub fn has_left(&self) -> bool {
        self.service.as_ref().is_some_and(|service| service.has_left)
    }

    /// The refusal of a node whose engine is not active yet. A newcomer's may wait for days, on other banks.
    pub fn inactive(&self) -> Problem {
        if !self.awaits_transfer {
            return Refusal::CatchingUp.into();
        }
        let cause = "this node is waiting for the switch to its roster, which a quorum of the banks must \
                     approve; try again once `tidewater roster wait` has returned";
        Problem::new(Code::Unavailable, cause)
    }

    /// The refusal for what may be among the results that this node lacks. A member gets them for sure.
    /// Those who could serve a bank that has left may all be gone, so its clients are not kept waiting.
    pub fn behind(&self) -> Problem {
        if !self.is_unanswered && !self.engine.has_left_without_last {
            return Refusal::CatchingUp.into();
        }
        let message = "this bank has left the roster, and no member gives this node its last result; \
                       it keeps asking, and meanwhile serves by name the results that it has";
        Problem::new(Code::Conflict, message)
    }

    /// Whether a session of this name has its verdict under an earlier roster, which this node may lack.
    pub fn ran_earlier(&self, name: &str) -> bool {
        self.engine.ran_earlier(name)
    }

    /// The interrupted sessions that await this bank's word. None is sure to be so until every
    /// result from before the upgrade is here.
    pub fn interrupted_sessions(&self) -> impl Iterator<Item = &String> {
        let is_sure = self.engine.active && self.engine.awaited.is_empty();
        let waits = move |(name, fate): &(&String, &Fate)| {
            is_sure && self.is_undecided(fate) && !self.has_run(name)
        };
        self.fates.iter().filter(waits).map(|(name, _)| name)
    }

    /// A rerun decides nothing if it has ended unsealed, or the bank withdrew from it before it opened.
    fn is_undecided(&self, fate: &Fate) -> bool {
        match fate {
            Fate::Waiting => true,
            Fate::Rerun(new) => {
                let stands =
                    self.session(new).is_some() || self.has_run(new) || self.ran_earlier(new);
                !stands || self.ending(new).is_some()
            }
            Fate::Settled => false,
        }
    }

    /// Whether a session of this name has a result, or has opened under the roster in service. Two
    /// quorums share an honest member, so one that has opened since an upgrade had not before it.
    pub fn has_run(&self, name: &str) -> bool {
        self.order_view().has_run(name)
    }

    /// The refusal for a name that an interrupted session has used up.
    pub fn interruption(&self, name: &str) -> Option<Problem> {
        let is_listed = self.engine.names.earlier().usage(name) == Some(Usage::Interrupted);
        let fate = self.fates.get(name).or(is_listed.then_some(&Fate::Settled));
        let has_ended = fate == Some(&Fate::Settled) && self.ending(name).is_some();
        let advice = match fate.filter(|_| !self.has_run(name) && !has_ended)? {
            _ if !self.engine.active || !self.engine.awaited.is_empty() => {
                return Some(self.behind());
            }
            fate if self.is_undecided(fate) => format!(
                "; a standing order goes on with the following night, and `tidewater approve NEW \
                 --from {name}` runs this one again"
            ),
            Fate::Rerun(new) => format!(", and this bank has approved it again as {new:?}"),
            Fate::Waiting | Fate::Settled => String::new(),
        };
        let message = format!("session {name:?} was interrupted by the upgrade{advice}");
        Some(Problem::new(Code::Closed, message))
    }

    /// The refusal for a session that is not here. A node that is catching up cannot yet be sure.
    pub fn missing(&self, name: &str) -> Problem {
        if let Some(refusal) = self.interruption(name) {
            return refusal;
        }
        if let Some(ending) = self.ending(name) {
            return Refusal::Ended(name.to_owned(), ending).into();
        }
        if let Err(refusal) = self.service().and_then(|service| service.check_membership()) {
            // A bank that has left may still be fetching its last results.
            let may_come = self.service.is_some() && !self.engine.caught_up;
            return if may_come { self.behind() } else { refusal };
        }
        if !self.engine.active || (self.has_opened(name) && self.session(name).is_none()) {
            return Refusal::CatchingUp.into();
        }
        if self.ran_earlier(name) {
            if !self.engine.awaited.is_empty() {
                return Refusal::CatchingUp.into();
            }
            let message =
                format!("an earlier roster ran {name:?}, and this node has no result of it");
            return Problem::new(Code::Closed, message);
        }
        // The ledger has the approval, and the node is fetching its terms.
        let is_approved = self.engine.decisions.approvals().any(|(own, _)| own == name);
        if is_approved && self.session(name).is_some() {
            return Refusal::CatchingUp.into();
        }
        self.unapproved(name)
    }

    /// The refusal for a session whose terms this bank has not approved. Its order may be about to.
    pub fn unapproved(&self, name: &str) -> Problem {
        if let Some(shortfall) = self.engine.unaffordable.get(name) {
            return Refusal::too_small(name, shortfall).into();
        }
        let is_lost = self.lost_orders().iter().any(|prefix| date_in(name, prefix).is_some());
        let lost = (is_lost && !self.has_cancelled(name))
            .then(|| ("is not on this disk; run `tidewater recover`".to_owned(), true));
        if lost.is_none()
            && self.engine.lacked_terms.iter().any(|own| own == name)
            && !self.has_cancelled(name)
        {
            let message = format!(
                "this bank has approved {name:?}, but this disk lacks those terms; unless a member gives \
                 them, run `tidewater recover`, or approve them again"
            );
            return Problem::new(Code::NotYet, message);
        }
        let Some((when, may_come)) = lost.or_else(|| self.awaited_approval(name)) else {
            let is_unfit = self.engine.decisions.approvals().any(|(own, _)| own == name)
                && self.session(name).is_none()
                && !self.has_cancelled(name);
            if !is_unfit {
                return Refusal::Unknown(name.to_owned()).into();
            }
            let message = format!(
                "the terms that this bank approved for {name:?} cannot run under this roster, as the \
                 node's log says; approve new ones with a higher `--revision`"
            );
            return Problem::new(Code::NotFound, message);
        };
        let message = format!("this bank has approved no session named {name:?} yet");
        let code = if may_come { Code::NotYet } else { Code::NotFound };
        Problem::new(code, format_args!("{message}; its standing order {when}"))
    }
}
