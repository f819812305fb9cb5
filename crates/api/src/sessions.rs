//! Approving sessions, and following them.

use super::exact::JobForm;
use super::{Problem, TextFile};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Digest;
use tidewater_program::{
    Demand, Job, by_kind,
    kept::Period,
    library::{Disclosure, FilerReport, Floor},
};
use tidewater_protocol::Cutoff;
use utoipa::ToSchema;

/// What a session computes.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[expect(clippy::large_enum_variant, reason = "a request has one")]
pub enum Program {
    /// The clearing job.
    Clearing {
        /// The catalogue, with columns `cell,group,limit`. An order with a publisher may leave it out.
        #[serde(default)]
        catalogue: TextFile,
        /// `alerts`, `groups` (the default) or `cells`. Without it, a standing order at `alerts` stays there.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<super::forms::DisclosureForm>)]
        disclose: Option<Disclosure>,
        /// An amount, such as `"1000000.00"`, or `"none"`. With an amount, `concentrated` is given only for a
        /// group in which some position is above it, or which t+3 banks hold. Without it, a standing order keeps its own.
        /// New terms with a publisher or over 4,096 groups must give it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        concentrated_above: Option<Floor>,
        /// The filers, who run no node, with columns `filer,key`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        register: Option<TextFile>,
        /// The currency of its limits and of every book, such as `USD`. A new series needs one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        currency: Option<String>,
        /// The MiB of stock that a cold session makes ahead, from 352, which is the default, to 65,536.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        window_mib: Option<u32>,
        /// Lets groups that only look alike, such as `acme` and `Acme`, count as two. It is part of the terms.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_lookalikes: bool,
        /// The readers, who run no node, with columns `reader,key,gets`. Each gets `public`, `group-nets` or `nets`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        readers: Option<TextFile>,
        /// What each counted filer gets: `none` (the default), `alerts` or `public`.
        #[serde(default)]
        #[schema(value_type = super::forms::FilerReportForm)]
        filer_report: FilerReport,
        /// For how long the cells' nets and the banks' positions stay on shares, such as `7d`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        keep: Option<Period>,
    },
    /// Any program.
    Custom {
        /// Its source.
        source: TextFile,
        /// CSV tables with its axes, maps and parameters.
        #[serde(default)]
        tables: Vec<TextFile>,
        /// The readers, with columns `reader,key`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        readers: Option<TextFile>,
        /// The nights that its `kept` lines read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        read: Option<super::Nights>,
    },
    /// The terms with this digest, which another member has approved. They have their own cut-off.
    #[schema(value_type = String)]
    Proposed(Digest),
    /// A program whose tables are already read, as in a result's evidence.
    #[serde(with = "JobForm")]
    #[schema(value_type = JobForm)]
    Job(Job),
    /// That of the session of this name, which an upgrade interrupted. The bank submits its book anew.
    Interrupted(String),
    /// That of this prefix's standing order, or else of a quorum's. An order that is set with it keeps
    /// those standing terms, and reviews nothing. For a session, an empty prefix stands for that in its name.
    Order(String),
}

/// A session to preview or approve. It opens when a quorum has approved exactly the same.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"name": "monday", "program": {"clearing": {"catalogue":
    {"name": "catalogue.csv", "text": "cell,group,limit\nacme/fx,acme,1000.00\n"}}}}))]
pub struct SessionRequest {
    /// Its name, which a consortium can use only once.
    pub name: String,
    /// What it computes.
    pub program: Program,
    /// When inputs close, in seconds since the Unix epoch. Without it, the cut-off is manual.
    pub cutoff_unix_s: Option<u64>,
    /// Make stock only a bounded window ahead of evaluation, rather than all before the cut-off.
    /// That bounds the disk however long the program is, but the result comes later. Set it if a
    /// member's node refuses the job for lack of disk.
    // It is off because most of the stock is then made after the cut-off, while the banks wait, and
    // no bundles are used. 100 million multiplications peak at 790 MiB of disk, where a warm session
    // is reckoned at 3,820. See `journal/cold-sessions.md` and `journal/footprint.md`.
    #[serde(default)]
    pub cold: bool,
}

/// A vote to move a session's timed cut-off.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExtendRequest {
    /// The new cut-off, in seconds since the Unix epoch.
    pub cutoff_unix_s: u64,
}

/// What a session reveals and costs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// The session's name.
    pub name: String,
    /// The digest of the proposal. Banks that approve the same session see the same digest.
    #[schema(value_type = String)]
    pub proposal: Digest,
    /// When inputs close, in seconds since the Unix epoch, unless the cut-off is manual.
    pub cutoff_unix_s: Option<u64>,
    /// Whether stock is made only a bounded window ahead of evaluation.
    pub cold: bool,
    /// The program's source.
    pub source: String,
    /// What it takes in, reveals and costs, in words.
    pub explanation: String,
    /// What it costs, in numbers.
    pub cost: Cost,
    /// Likely slips that do not make it invalid: the summary's warnings, and groups that look alike.
    pub warnings: Vec<String>,
    /// The outputs that show a single bank's data to another party. An approval then needs `allow_unaggregated`.
    #[serde(default)]
    pub unaggregated: Vec<String>,
    /// In the preview of a standing order, the digest of what the request comes to. Give it as `order` to set just that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub order: Option<Digest>,
}

impl Preview {
    /// Refuses terms with an output that is not aggregated, unless the approver has allowed that.
    pub fn check_aggregated(&self, is_allowed: bool) -> Result<(), Problem> {
        if is_allowed || self.unaggregated.is_empty() {
            return Ok(());
        }
        Err(Problem::invalid(format_args!(
            "nothing was approved, as these outputs are not known to be aggregated, and so can show this \
             bank's own figures to others: {}. If that is meant, give --allow-unaggregated \
             (`allow_unaggregated` in the API and in Python)",
            self.unaggregated.join(", ")
        )))
    }
}

/// What a program costs.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Cost {
    /// The size of its widest share, in bits.
    pub field_bits: u32,
    /// The figures that each bank shares.
    pub figures: u64,
    /// The preprocessed items that it uses.
    pub demand: Stock,
    /// The rounds of openings that depend on one another.
    pub layers: u64,
    /// The elements that it opens, masked ones included.
    pub opened: u64,
    /// An estimate of a node's peak memory, in bytes.
    pub memory_bytes: u64,
    /// The disk that a node needs for it, in bytes: an estimate of its peak use, and room for the next night's terms.
    pub disk_bytes: u64,
    /// An estimate of the bytes that a node sends.
    pub sent_bytes: u64,
    /// The most bytes that the encoded result can take.
    pub result_bytes: u64,
}

/// Counts of preprocessed items, by kind. `triples`, `squares` and `bundles` are always there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stock(pub BTreeMap<String, u64>);

impl Stock {
    /// How many of this kind.
    pub fn get(&self, kind: &str) -> u64 {
        self.0.get(kind).copied().unwrap_or(0)
    }

    /// All items together.
    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }

    /// How many of the items in `demand` are here.
    pub fn towards(&self, demand: &Self) -> u64 {
        demand.0.iter().map(|(kind, &count)| count.min(self.get(kind))).sum()
    }

    /// Whether there is enough of each kind.
    pub fn covers(&self, demand: &Self) -> bool {
        self.towards(demand) == demand.total()
    }

    /// The part of `stock` that meets `demand`. A surplus at one precision is no use at another.
    pub fn of(stock: &Demand, demand: &Demand) -> Self {
        let counts = by_kind(demand.iter().map(|(item, count)| (item, count.min(stock.get(item)))));
        Self(counts.into_iter().map(|(kind, count)| (kind.into(), count)).collect())
    }
}

impl From<&Demand> for Stock {
    fn from(demand: &Demand) -> Self {
        Self::of(demand, demand)
    }
}

/// How far a session has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// It awaits a quorum of approvals.
    Approving,
    /// It takes inputs, and makes stock.
    Open,
    /// The contributors are fixed, and the program runs.
    Evaluating,
    /// The result is computed, and awaits a quorum of signatures.
    Certifying,
}

/// A point in a session's life that a request can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Milestone {
    /// A quorum has approved it.
    Open,
    /// It is open and its stock is full, or it is past its cut-off.
    Stocked,
    /// Its contributors are fixed.
    Evaluating,
    /// Its result is computed.
    Certifying,
    /// Its certified result is on this node's disk.
    Delivered,
}

/// Why something is not moving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stall {
    /// For how long.
    pub seconds: u64,
    /// What is missing, in words.
    pub reason: String,
    /// Who could supply it.
    pub waiting_for: Vec<String>,
}

/// An unfinished session.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// Its name.
    pub name: String,
    /// The digest of its proposal.
    #[schema(value_type = String)]
    pub proposal: Digest,
    /// When inputs close, in seconds since the Unix epoch, unless the cut-off is manual.
    pub cutoff_unix_s: Option<u64>,
    /// The cut-off of its terms, if a quorum has moved it to the one above.
    #[serde(default)]
    pub extended_from_unix_s: Option<u64>,
    /// The banks that have voted for a later cut-off still.
    #[serde(default)]
    pub extending: Vec<String>,
    /// Whether its cut-off came before a quorum of books. It then seals once every member has
    /// filed, or five minutes after a quorum has.
    #[serde(default)]
    pub late: bool,
    /// How far it has come.
    pub phase: Phase,
    /// Whether this bank approved it.
    pub approved: bool,
    /// The banks with an accepted input.
    pub filed: Vec<String>,
    /// The checked items made so far for this attempt, up to the demand.
    pub stock: Stock,
    /// The items that the program needs.
    pub demand: Stock,
    /// The lots of items being made now.
    pub lots: usize,
    /// The attempt, from 0.
    pub attempt: u32,
    /// The openings of the evaluation that this node has finished.
    pub step: u64,
    /// Present when nothing has moved for a while.
    pub stall: Option<Stall>,
    /// Whether it has given its place and its stock up to a later session. It keeps its books, takes
    /// more, and runs once a quorum has filed.
    #[serde(default)]
    pub parked: bool,
    /// Whether nobody has filed for it, although a later night has run. It raises no alert, and still takes books until it lapses.
    #[serde(default)]
    pub passed_over: bool,
    /// Whether it runs without keeping what its terms say, as there was no room for that.
    #[serde(default)]
    pub not_kept: bool,
    /// The banks whose votes to cancel it stand, until it is sealed.
    #[serde(default)]
    pub cancelling: Vec<String>,
    /// The banks whose votes to abandon it stand.
    #[serde(default)]
    pub abandoning: Vec<String>,
    /// Its filers, if it has a register and has opened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filers: Option<FilerCounts>,
}

/// How far a session's filers have come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct FilerCounts {
    /// The length of the register.
    pub registered: u64,
    /// The filers that can get a receipt.
    pub filed: u64,
    /// The books that members have posted, and not yet added up.
    pub pending: u64,
}

/// Where a session stands.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
#[expect(clippy::large_enum_variant, reason = "an answer has one")]
pub enum Progress {
    /// It is unfinished.
    Running(Session),
    /// Its result is here.
    Delivered(super::ResultSummary),
}

impl Progress {
    /// Whether the session has come at least this far.
    pub fn has_reached(&self, milestone: Milestone) -> bool {
        let Self::Running(Session { phase, stock, demand, .. }) = self else { return true };
        match milestone {
            Milestone::Open => *phase >= Phase::Open,
            Milestone::Stocked => {
                *phase > Phase::Open || (*phase == Phase::Open && stock.covers(demand))
            }
            Milestone::Evaluating => *phase >= Phase::Evaluating,
            Milestone::Certifying => *phase >= Phase::Certifying,
            Milestone::Delivered => false,
        }
    }
}

/// The time of a cut-off, unless it is manual.
pub fn cutoff_unix_s(cutoff: Cutoff) -> Option<u64> {
    if let Cutoff::At(unix_s) = cutoff { Some(unix_s) } else { None }
}
