//! What a node says about itself and its peers.

use super::{HandoverStatus, ResultSummary, Session, Stall};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Digest;
use tidewater_protocol::{Missing, Offence};
use utoipa::ToSchema;

/// A delivered session that keeps its shares, and holds up a change of roster, until its readers have their parts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OwedParts {
    /// Its name.
    pub name: String,
    /// The banks that vote to give those up.
    pub forgetting: Vec<String>,
    /// Present when it has not moved for a while.
    pub stall: Option<Stall>,
}

/// A node's view of the consortium.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node's release.
    pub release: String,
    /// Its clock, in milliseconds since the Unix epoch.
    pub now_unix_ms: u64,
    /// The consortium's name.
    pub consortium: String,
    /// The fingerprint of the roster in service.
    #[schema(value_type = String)]
    pub roster: Digest,
    /// This bank's name.
    pub bank: String,
    /// How ready it is.
    pub readiness: Readiness,
    /// Why it is not caught up. This is empty exactly if it is.
    pub lacks: Vec<Lack>,
    /// The members needed to make progress.
    pub quorum: usize,
    /// Linked members not proven to lie, this one included, less the quorum.
    pub margin: i64,
    /// The log's round.
    pub round: u64,
    /// Present when the log waits for peers or is far behind them, which holds up every session.
    pub stall: Option<Stall>,
    /// The disk that all sessions may take of each member: the most that all but t members offer.
    pub disk_budget_bytes: Option<u64>,
    /// The part of it that the open sessions have been given.
    #[serde(default)]
    pub disk_charged_bytes: u64,
    /// This node's offer. With less than the budget, it may have to leave sessions to the others.
    pub disk_offered_bytes: Option<u64>,
    /// The unfinished sessions.
    pub sessions: Vec<Session>,
    /// The sessions that have their results, and whose readers' parts are still to come.
    #[serde(default)]
    pub owed_parts: Vec<OwedParts>,
    /// The terms that await a quorum of approvals, with who has approved them.
    pub proposals: Vec<super::Proposed>,
    /// The rosters and upgrades that await this bank's vote, and what it is warned of.
    #[serde(default)]
    pub awaiting: super::Awaiting,
    /// Every member in roster order, this one included.
    pub peers: Vec<Peer>,
    /// Proven lies. Nobody is here for being slow.
    pub liars: Vec<Liar>,
    /// Members that gave no true seed when spoilt stock was audited. One that was down then is here too.
    pub debtors: Vec<String>,
    /// Members seen with two blocks in one round. A restored node can do that innocently.
    pub forkers: Vec<String>,
    /// Members that have used most of their ration of bytes in the log, as no honest night does.
    pub rationed: Vec<String>,
    /// The members that say that another node has linked to them with this bank's key, within the
    /// last minute. It is sure to be so if more than t say it.
    pub twin_seen_by: Vec<String>,
    /// The certificate of the API's port, if that speaks TLS.
    pub api_certificate: Option<ApiCertificate>,
    /// The same for the filers' listener.
    #[serde(default)]
    pub filers_certificate: Option<ApiCertificate>,
    /// UDP payload sent since the node started, resends included.
    pub bytes_sent: u64,
    /// The rate that this node has found its uplink to carry, in Mbit/s.
    pub uplink_mbit_s: f64,
    /// Why the node can use none of its gateways.
    #[serde(default)]
    pub gateway_error: Option<String>,
    /// The node's gateways, in the order of its settings.
    #[serde(default)]
    pub gateways: Vec<Gateway>,
    /// One cause for each gateway that should bring filers to the node's listener, and does not.
    #[serde(default)]
    pub gateway_filers_errors: Vec<String>,
    /// How many members' doors answer, while the node has no port of its own and some link needs a tunnel.
    #[serde(default)]
    pub doors_answering: Option<usize>,
    /// The congestion control of the last TCP connection that the node dialled, such as `bbr`.
    #[serde(default)]
    pub tcp_congestion_control: Option<String>,
    /// The size of the UDP socket's receive buffer, which `net.core.rmem_max` caps on Linux. It is 0 if
    /// the node has no such socket.
    pub receive_buffer_bytes: u64,
    /// The size of its send buffer, which `net.core.wmem_max` caps.
    pub send_buffer_bytes: u64,
    /// The number of delivered results, under all rosters.
    pub results: u64,
    /// The newest of them. It is null while the node is catching up, and may lack a newer one.
    pub last_result: Option<ResultSummary>,
    /// The last session that has ended without a result since that was sealed.
    #[serde(default)]
    pub last_ended: Option<EndedNight>,
    /// The fingerprints of the earlier rosters whose results this node lacks, and some member may have.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub awaited_rosters: Vec<Digest>,
    /// The bank's earlier rosters with results that neither this node nor any member has.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub lost_rosters: Vec<Digest>,
    /// The sessions whose results are damaged on this disk, and being fetched again from peers.
    pub damaged: Vec<String>,
    /// The sessions whose private tables cannot be read until the bank's key of their day is back in
    /// `keys/`.
    pub needs_key: Vec<String>,
    /// The sessions whose results are neither here nor served by any member, and that the bank has not discarded.
    #[serde(default)]
    pub lost_results: Vec<String>,
    /// The sessions whose results a member has offered, and that this node had too little memory to fetch.
    #[serde(default)]
    pub too_large_results: Vec<String>,
    /// What became of this bank's input to it.
    pub last_contribution: Option<super::Contribution>,
    /// The sessions that an upgrade interrupted, until this bank runs them again or cancels them.
    pub interrupted: Vec<String>,
    /// The first of `orders`.
    pub scheduled: Option<Scheduled>,
    /// The next session of each standing order, the earliest first.
    pub orders: Vec<Scheduled>,
    /// The prefixes of the orders that stand and that this disk lacks. They approve nothing until they are recovered or set again.
    #[serde(default)]
    pub lost_orders: Vec<String>,
    /// Whether the bank's records name other recovery keys than the node has. It then refuses new books and orders.
    #[serde(default)]
    pub doubts_recovery_key: bool,
    /// The digest of the recovery keys that the node has read.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub recovery_keys: Option<Digest>,
    /// A change of roster, if one is under way.
    pub handover: Option<HandoverStatus>,
    /// Its release's number, and how things stand with the next.
    #[serde(default)]
    pub upgrade: super::UpgradeStatus,
}

impl Status {
    /// Whether this bank has left the roster. Its node then has no log, so `readiness` says nothing.
    pub fn has_left(&self) -> bool {
        self.handover.as_ref().is_some_and(|next| next.stage == super::HandoverStage::Left)
    }
}

/// One of a node's gateways.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gateway {
    /// Its inside `host:port`.
    pub address: String,
    /// Why the node cannot reach it.
    pub error: Option<String>,
    /// Whether it has brought the node any UDP in the last ten seconds.
    pub in_use: bool,
}

/// The certificate that the API's port serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiCertificate {
    /// When it expires, in seconds since the Unix epoch.
    pub expires_unix_s: u64,
    /// Why the node does not serve the one that is in the files now.
    pub refused: Option<String>,
}

/// Something that a node should hold, and does not yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lack {
    /// `log`, `results`, `verdict`, `input-shares`, `stock-shares`, `filers-shares` or `fragments`.
    #[schema(value_type = String)]
    pub what: Missing,
    /// The session, if it is about one.
    pub session: Option<String>,
    /// The members that dealt the shares, if they are known.
    pub from: Vec<String>,
    /// What is missing and how it will come, in words.
    pub reason: String,
}

/// How ready a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Readiness {
    /// The consortium has switched to a release that this node does not run, so it only serves what it has.
    Outdated,
    /// It has made way for the next release's test run, for ten minutes at most.
    Upgrading,
    /// The roster's key generation is not finished here.
    Founding,
    /// It has not yet confirmed that its disk is current, so it refuses commands.
    Joining,
    /// It votes and takes commands, and is still fetching something that it should hold.
    Active,
    /// It holds every result and share that it should.
    CaughtUp,
}

/// One member, as this node sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    /// Its name.
    pub name: String,
    /// The address that this node dials.
    pub address: String,
    /// Whether the link is up. This node's own entry always is.
    pub up: bool,
    /// How the link travels from this node, while it is up: `udp`, `gateway`, `tcp`, or `relay` and the
    /// name of the member whose door it passes.
    #[serde(default)]
    pub path: Option<String>,
    /// Why no tunnel opens at its door, while this node wants one.
    #[serde(default)]
    pub door_error: Option<String>,
    /// The bytes a second that its tunnel lately carried, while data waited for it.
    #[serde(default)]
    pub tcp_bytes_per_s: Option<f64>,
    /// Its release, as it said when the link last came up.
    pub release: Option<String>,
    /// The link's round trip in milliseconds, while it is up.
    pub rtt_ms: Option<f64>,
    /// How far its clock was ahead of this node's when the link came up.
    pub clock_skew_ms: Option<i64>,
    /// Packets sent to it on the present link.
    pub packets_sent: u64,
    /// Those of them that were lost.
    pub packets_lost: u64,
    /// Why the link last failed.
    pub last_error: Option<String>,
    /// The members that it says it cannot reach, while the link is up.
    pub unreached: Vec<String>,
    /// The size of the link's IP packets, if the path drops them. It then carries no long message.
    pub blocked_mtu: Option<u16>,
    /// Bytes queued for it.
    pub backlog_bytes: u64,
    /// How long the oldest request that it owes this node has waited.
    pub lag_ms: u64,
    /// How many rounds its newest block is behind this node's log.
    pub rounds_behind: u64,
    /// How many of its votes were ignored since this node started, by reason. Honest votes are too,
    /// when they come late.
    pub refused_votes: BTreeMap<String, u64>,
}

/// A proven lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Liar {
    /// Who lied.
    pub bank: String,
    /// How.
    #[schema(value_type = String)]
    pub offence: Offence,
    /// Where, and what shows it. It holds digests and identifiers, never shares.
    pub evidence: String,
}

/// The next session of a standing order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Scheduled {
    /// The order's prefix.
    pub prefix: String,
    /// Its name.
    pub name: String,
    /// When this node approves it, in seconds since the Unix epoch.
    pub approval_unix_s: u64,
    /// When its inputs close, in seconds since the Unix epoch.
    pub cutoff_unix_s: u64,
    /// What the order waits for.
    pub note: Option<String>,
    /// Why the node cannot approve it, or what else somebody must look into.
    pub error: Option<String>,
    /// The order's first session since its last result, if that one's cut-off has passed.
    pub missing: Option<MissingNight>,
    /// The order's latest session that was due and has ended without a result, unless a later one has one.
    #[serde(default)]
    pub ended: Option<EndedNight>,
    /// The banks whose orders for the prefix name other standing terms than this bank's.
    #[serde(default)]
    pub differing: Vec<String>,
}

/// A session of a standing order that will never have a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedNight {
    /// Its name.
    pub name: String,
    /// Why, such as that a quorum cancelled it.
    pub cause: String,
    /// Whether it ended after the newest result of any name was sealed, or may have.
    pub is_last: bool,
}

/// A session of a standing order whose cut-off has passed, and that has no result yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingNight {
    /// Its name.
    pub name: String,
    /// Its cut-off, in seconds since the Unix epoch.
    pub cutoff_unix_s: u64,
}
