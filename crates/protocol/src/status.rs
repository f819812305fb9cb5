//! What a party can say about itself. None of it is secret.

use crate::{
    Cutoff, Nights, Rejected, Usage,
    decisions::{OwnDecisions, Subject},
    kept::KeptRoom,
    ledger::{Ended, Session},
    membership::{Handover, Upgrades},
    orders::OrdersStatus,
    series::SeriesStatus,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_program::Demand;

/// A party's view of the consortium.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The log has confirmed that this node is current, so it votes and answers.
    pub active: bool,
    /// Whether this node is active, and holds every result, input share and fragment that it
    /// should. After a restore, the sessions that were sealed by then have their verdicts.
    pub caught_up: bool,
    /// What it has yet to get. This is empty exactly if it is caught up.
    pub lacks: Vec<Lack>,
    /// Sessions that this bank has approved or that are open, and whose result is not yet here.
    pub sessions: Vec<SessionStatus>,
    /// How many of those are parked, and so still that its turns pass them over.
    pub resting: usize,
    /// The names of the delivered sessions, in delivery order.
    pub delivered: std::sync::Arc<Vec<String>>,
    /// The delivered sessions that still await their annexes.
    pub annexes: Vec<AnnexStatus>,
    /// The nights that keep arrays, from their opening until they are forgotten, oldest first.
    pub kept: Vec<KeptStatus>,
    /// The last sessions that had no room to keep what their terms say.
    pub unkept: Vec<String>,
    /// The open sessions that this party cannot afford, each with what it lacks.
    pub unaffordable: std::collections::BTreeMap<String, String>,
    /// The room for one more.
    #[serde(skip)]
    pub kept_room: KeptRoom,
    /// Every proposal that some member has approved, and that has not opened.
    pub approvals: Vec<Unopened>,
    /// By name, those that a quorum had approved under the last roster, unless this node cannot run them.
    pub carried: BTreeMap<String, Digest>,
    /// The names that this bank has approved terms for which this disk lacks.
    pub lacked_terms: Vec<String>,
    /// This bank's decisions.
    #[serde(skip)]
    pub decisions: OwnDecisions,
    /// The series.
    #[serde(skip)]
    pub series: SeriesStatus,
    /// How the bank's standing orders are getting on.
    #[serde(skip)]
    pub orders: Arc<OrdersStatus>,
    /// How far each night has come.
    pub names: Nights,
    /// The last sessions to end before their seals under this roster, oldest first.
    pub last_ended: Vec<Ended>,
    /// The earlier rosters whose results this bank is still fetching.
    pub awaited: Vec<Digest>,
    /// Whether the bank has left, and no member will give it its last result.
    pub has_left_without_last: bool,
    /// The sessions whose results are damaged on this disk, and being fetched again.
    pub damaged: Vec<String>,
    /// The sessions whose results this party has too little memory to fetch.
    pub too_long: Vec<String>,
    /// The disk that all sessions may take of each member, in bytes, once t+1 members have offered theirs.
    pub disk_budget: Option<u64>,
    /// The part of it that they have been given.
    pub disk_charged: u64,
    /// The disk that this party has for them, if that is known.
    pub disk_offered: Option<u64>,
    /// Whether the ledger has broken one of its invariants since this party started, which only a bug can cause.
    pub is_ledger_faulty: bool,
    /// The part of their cap that this bank's records take at each member, in percent.
    pub records_used_percent: u64,
    /// Whether those name another recovery key than this party has.
    pub doubts_recovery_key: bool,
    /// Names the one that it has.
    pub recovery_key: Option<Digest>,
    /// The sessions whose private outputs cannot be read without this bank's key of their day.
    pub needs_key: Vec<String>,
    /// The sessions whose results are neither here nor served by any member, and that the bank has not discarded.
    pub lost_results: Vec<(String, Option<u64>)>,
    /// The earlier rosters with results that it lacks, and that no member has.
    pub lost_rosters: Vec<Digest>,
    /// Whether a result of an earlier roster may yet come, and need the key of its day.
    pub needs_old_keys: bool,
    /// Parties proven to have lied. Nobody is here for being slow.
    pub liars: Vec<Accusation>,
    /// For each party that owes any, the burnt lots for which it has given no true seed.
    pub debts: BTreeMap<Party, u32>,
    /// For each party, how long the oldest request that it owes this node has waited.
    pub lag_ms: Vec<u64>,
    /// For each party, how many of its votes the ledger has ignored since this node started, and why.
    pub rejected_votes: Vec<BTreeMap<Rejected, u64>>,
    /// A change of roster, if there is one.
    pub handover: Option<Handover>,
    /// What the ledger has of the next release.
    pub upgrades: Upgrades,
}

impl Status {
    /// The session of this name, if this bank has approved it or it is open, until its result is here.
    pub fn session(&self, name: &str) -> Option<&SessionStatus> {
        self.sessions.iter().find(|session| session.name == name)
    }

    /// The digest of the terms that an unfinished session has opened on.
    pub fn opened_on(&self, name: &str) -> Option<Digest> {
        let session = self.session(name).filter(|session| session.phase != Phase::Approving);
        session.map(|session| session.proposal)
    }

    /// Whether this node takes the bank's book for an unfinished session.
    pub fn has_approved(&self, name: &str) -> bool {
        self.session(name).is_some_and(|session| session.approved)
    }

    /// Whether the bank's last word on a night that is not over is `cancel`.
    pub fn has_cancelled(&self, name: &str) -> bool {
        self.decisions.has_ended(&Subject::Approval(name.to_owned()))
    }

    /// Whether a session of this name has its verdict under an earlier roster, which this node may lack.
    pub fn ran_earlier(&self, name: &str) -> bool {
        self.names.earlier().usage(name) == Some(Usage::Sealed)
    }

    /// The night of this name that keeps arrays, from its opening until it is forgotten.
    pub fn kept_night(&self, name: &str) -> Option<&KeptStatus> {
        self.kept.iter().find(|night| night.name == name)
    }
}

/// A delivered session whose annex is not fixed. It keeps its place and its shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnexStatus {
    /// Its name.
    pub name: String,
    /// The members that vote to forget it.
    pub forgetting: Vec<Party>,
    /// What it waits for, if it has not moved for long.
    pub stall: Option<Stall>,
}

/// A night that keeps arrays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptStatus {
    /// Its name.
    pub name: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// The cut-off of its terms.
    pub cutoff: Cutoff,
    /// The night's cut-off, or if it is manual the time of its result, in seconds since the Unix
    /// epoch.
    pub time: Option<u64>,
    /// The digest of its [description](crate::kept::store::DESCRIPTIONS).
    pub description: Digest,
    /// The bytes of one member's shares.
    pub bytes: u64,
    /// When it expires, in seconds since the Unix epoch. With a manual cut-off that is known once it is kept.
    pub until: Option<u64>,
    /// Whether it can be read.
    pub phase: KeptPhase,
    /// The banks whose books counted, once it is kept.
    pub counted: Vec<Party>,
    /// The members that say that they have their shares.
    pub holders: Vec<Party>,
    /// Whether this party has its shares.
    pub is_held: bool,
    /// The name and proposal of every session that has opened on it. A query names how many they are.
    pub reads: Arc<Vec<(String, Digest)>>,
    /// The banks that vote to forget it.
    pub forgetting: Vec<Party>,
}

/// How far a night that keeps arrays has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeptPhase {
    /// The night has yet to compute or save its arrays.
    Awaited,
    /// The arrays are from before an upgrade or a change of keys, and their readers wait until they
    /// are folded.
    Crossing,
    /// The arrays can be read.
    Kept,
}

/// One reason why a party is not caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    /// What it lacks.
    pub what: Missing,
    /// The session, if it is about one.
    pub session: Option<String>,
    /// The dealers, if it is shares.
    pub from: Vec<Party>,
}

/// What a party can lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Missing {
    /// The log's word that its disk is current.
    Log,
    /// The lasting state that its epoch starts from.
    State,
    /// Results that a quorum has delivered.
    Results,
    /// An outcome that it may have reported or signed before it started, or the end of its poll for one.
    Verdict,
    /// The party's shares of inputs.
    InputShares,
    /// The party's shares of the dealings that stock is made from.
    StockShares,
    /// The party's shares of filers' books, or of their total.
    FilersShares,
    /// Fragments of blobs that it vouched for.
    Fragments,
    /// The records that members hold for each other.
    Records,
    /// The party's shares of a kept night.
    KeptShares,
    /// The disk for a kept night that it has vouched for.
    DiskForKept,
    /// The standing terms and tables that a series' nights run on.
    Tables,
    /// The proposal of a session that has opened, or that this bank and more than t others have approved.
    Terms,
}

impl Lack {
    pub(crate) fn general(what: Missing) -> Self {
        Self { what, session: None, from: Vec::new() }
    }

    pub(crate) fn of(what: Missing, session: &Session, from: PartySet) -> Self {
        Self { what, session: Some(session.terms.name.clone()), from: from.iter().collect() }
    }
}

/// How far a session has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// The session awaits a quorum of approvals.
    Approving,
    /// The session takes inputs, and makes stock.
    Open,
    /// The contributors are fixed, and the program runs.
    Evaluating,
    /// The result is computed, and awaits a quorum of signatures.
    Certifying,
}

/// One session's progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionStatus {
    /// Its name.
    pub name: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// When its inputs close, by its terms.
    pub cutoff: Cutoff,
    /// The time to which a quorum has moved that, in seconds since the Unix epoch.
    pub extended_to: Option<u64>,
    /// The members that have asked for a later cut-off still.
    pub extending: Vec<Party>,
    /// Whether its cut-off came before a quorum of books.
    pub late: bool,
    /// How far it has come.
    pub phase: Phase,
    /// Whether this bank approved it.
    pub approved: bool,
    /// The banks with an accepted input.
    pub filed: Vec<Party>,
    /// Checked triples, squares, bits and bundles made so far for this attempt.
    pub stock: Demand,
    /// The triples, squares, bits and bundles that the program needs.
    pub demand: Demand,
    /// Lots being made now.
    pub lots: usize,
    /// The attempt, from 0.
    pub attempt: u32,
    /// The openings of the evaluation that this node has finished.
    pub step: u64,
    /// Whether its next step waits for stock that this node does not have yet.
    pub awaits_stock: bool,
    /// Present when nothing has moved for a while.
    pub stall: Option<Stall>,
    /// Whether it has given up its place and its stock, until a quorum has filed.
    pub parked: bool,
    /// Whether nobody has filed for it, although a later night has run.
    pub passed_over: bool,
    /// Whether it had no room to keep what its terms say.
    pub unkept: bool,
    /// The members whose votes to cancel it stand, until it is sealed.
    pub cancelling: Vec<Party>,
    /// The members whose votes to abandon it stand.
    pub abandoning: Vec<Party>,
    /// The session's filers, if it has a register.
    pub filers: Option<FilerCounts>,
}

/// How far a session's filers have come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FilerCounts {
    /// The length of the register.
    pub registered: usize,
    /// The filers that have a folded book, and so a receipt.
    pub filed: usize,
    /// The books that members have posted, and not yet folded.
    pub pending: usize,
}

/// A proposal that awaits a quorum of approvals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unopened {
    /// The name of the proposal's session.
    pub name: String,
    /// Its digest.
    pub proposal: Digest,
    /// When its inputs close.
    pub cutoff: Cutoff,
    /// Who has approved it.
    pub by: Vec<Party>,
}

/// Why a session is not moving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stall {
    /// For how long.
    pub seconds: u64,
    /// What is missing, in words.
    pub reason: String,
    /// Who could supply it.
    pub waiting_for: Vec<Party>,
}

/// The lies that can be proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Offence {
    /// The ledger upheld a complaint about its dealing.
    BadDealing,
    /// The ledger rejected its complaint.
    FalseComplaint,
    /// The party sent a share that 2t+1 others contradict.
    WrongShare,
    /// The audit of one of this node's slices showed its answer to be wrong.
    BadPreprocessing,
    /// The party signed a result other than the certified one.
    WrongOutput,
    /// The party served data that does not match the digest or signature that it must match.
    WrongData,
    /// The party's input failed its proof of range.
    OutOfRange,
}

/// A proven lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    /// Who lied.
    pub party: Party,
    /// How.
    pub offence: Offence,
    /// Where, and what shows it. It holds digests and identifiers, never shares.
    pub evidence: String,
}
