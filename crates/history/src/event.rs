//! A bank's history: one line of JSON for each thing that it sent, received or suffered.

use crate::{
    plan::Load,
    series::{Edition, Filing},
};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};
use tidewater_lab::driver;

pub(crate) use driver::Fate;

/// The offence for which the log convicts a dealer.
pub(crate) const CONVICTION: &str = "bad-dealing";

/// The output in which an outcome lists the filers' seats.
pub(crate) const SEATS: &str = "filers' seats";

/// How far the banks move the cut-off of an extended night.
pub(crate) fn extension_s(load: &Load) -> u64 {
    if load.wan { 20 } else { 6 }
}

/// An event with its time, in milliseconds since the Unix epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub ms: u64,
    #[serde(flatten)]
    pub event: Event,
}

pub(crate) fn now_ms() -> u64 {
    tidewater_clock::unix_ms()
}

/// `disk` counts the data folders that the bank had lost when it made the request.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "event")]
pub(crate) enum Event {
    /// The recorder started. Any earlier one died, and took its node along.
    Booted,
    /// The plan's fault of this index is about to strike.
    Struck {
        fault: usize,
    },
    /// A node process is up, or awake, or reachable again.
    Back,
    /// The node ended by itself.
    Crashed {
        cause: String,
    },
    /// The node told a lie.
    Lied,
    /// The node's peak memory since the last such event, and its data folder's size.
    Used {
        results: usize,
        memory_bytes: u64,
        disk_bytes: u64,
    },
    /// The node takes commands after a start, and lists these results, and receipts by night and version.
    Listed {
        disk: usize,
        sessions: Vec<String>,
        receipts: Vec<(usize, u32)>,
    },
    /// The node gives a result again: the newest after a start, and each after a change of roster.
    Reread {
        disk: usize,
        result: Box<Delivery>,
    },
    /// The node takes commands under another roster than before, and shows these handovers.
    Serving {
        era: usize,
        successions: Vec<Signed<Transfer>>,
    },
    /// The next roster is about to be approved.
    ApprovingRoster,
    /// The node has taken the bank's approval of the next roster.
    ApprovedRoster {
        disk: usize,
    },
    /// The node says that its bank has left the roster.
    Left,
    /// The next release is about to be approved.
    ApprovingUpgrade,
    /// The node has given its folder to the next release, and ended.
    Switched,
    /// The bank has chosen, or learnt, when a timed night closes.
    Timed {
        night: usize,
        unix_s: u64,
    },
    /// The node shows this cut-off, which a quorum has put in place of the terms'.
    Extended {
        night: usize,
        unix_s: u64,
    },
    /// The node says that this cut-off came before a quorum of books.
    Overdue {
        night: usize,
        unix_s: u64,
    },
    /// The node says which result was sealed last.
    Latest {
        disk: usize,
        session: String,
    },
    /// The node says whether a book of its bank's counts in a finished night, and shows a receipt for this one.
    Vouched {
        night: usize,
        disk: usize,
        counts: bool,
        input: Option<String>,
    },
    /// The bank has approved a night of an earlier roster again. `answer` is the refusal's code, if any.
    Reused {
        night: usize,
        answer: Option<String>,
    },
    /// The bank has sent a draft again, after its final book's receipt. Without a version, it was refused.
    Retried {
        night: usize,
        book: usize,
        how: Retry,
        version: Option<u32>,
    },
    /// The bank has asked again for a draft's version, and got the receipt of this input, if any.
    Polled {
        night: usize,
        book: usize,
        input: Option<String>,
    },
    /// A filer is about to send a book.
    FilerSent {
        night: usize,
        filer: usize,
        book: usize,
    },
    FilerReceipted {
        night: usize,
        filer: usize,
        book: usize,
        receipt: FilersEvidence,
    },
    /// The filer's command failed for good. `closed` is the exit code of a book that came too late.
    FilerRefused {
        night: usize,
        filer: usize,
        closed: bool,
        message: String,
    },
    /// A filer has sent a book again once the night was over, in this era. Without a receipt, it was refused.
    FilerRepeated {
        night: usize,
        filer: usize,
        book: usize,
        era: usize,
        receipt: Option<FilersEvidence>,
    },
    /// The job of a filer's first book has run again, after the receipt of its last and from this
    /// folder or an old one.
    FilerReran {
        night: usize,
        filer: usize,
        is_taken: bool,
    },
    /// A filer has asked for its report on the last book that it sent, or on the one that it knows to count.
    FilerReported {
        night: usize,
        filer: usize,
        book: usize,
        answer: Result<Tables, String>,
    },
    /// A reader has asked this bank's listener alone, and run `verify` on what it got.
    Read {
        night: usize,
        reader: usize,
        disk: usize,
        era: usize,
        answer: Result<Box<Reading>, String>,
    },
    /// The node has caught up, and says whether a night that it has delivered is still kept.
    Keeps {
        night: usize,
        era: usize,
        is_kept: bool,
    },
    /// The bank has approved a new query on a night that its node no longer lists.
    Requeried {
        night: usize,
        is_accepted: bool,
    },
    /// The publisher is about to send this.
    Publishing {
        edition: Edition,
    },
    /// The publisher's command has said that this is in force, or else why it will not be.
    Published {
        edition: Edition,
        refusal: Option<String>,
    },
    /// The node has caught up, and says that this publication is in force.
    InForce {
        revision: Option<u64>,
        digest: Option<String>,
    },
    /// The bank's book for a night of the series has its receipt.
    SeriesFiled {
        session: String,
        revision: u64,
    },
    /// A job has ended with a code after which no scheduler repeats it.
    JobEnded {
        filing: Filing,
        /// The disk and the era, if the bank had the result when the job began.
        rerun: Option<(usize, usize)>,
        began_ms: u64,
        code: Option<i32>,
        message: String,
    },
    /// A reader has asked this bank's listener alone for a night of the series.
    SeriesRead {
        session: String,
        disk: usize,
        era: usize,
        answer: Result<Box<Reading>, String>,
    },
    Token {
        number: usize,
        step: TokenStep,
    },
    /// The node says that it holds all that it should.
    CaughtUp {
        disk: usize,
    },
    /// `recover` has run to its end.
    Recovered {
        disk: usize,
        refusal: Option<String>,
    },
    /// The node's proof fits these of the bank's books. Its report has these groups and cells, each with
    /// the bank's position if it knows that.
    Owned {
        night: usize,
        disk: usize,
        proven: Vec<usize>,
        positions: Vec<(String, Option<String>)>,
    },
    /// The bank has asked for its private table with each of its books, and got that with keys or a refusal's code.
    Labelled {
        night: usize,
        disk: usize,
        answers: Vec<Result<String, String>>,
    },
    /// The node shows links that are up over these kinds of path.
    Linked {
        paths: BTreeSet<String>,
    },
    /// The bank's persons have their tokens.
    Appointed,
    /// Every later life of the node has the bank's policy.
    PolicySet,
    /// One person has asked for an approval, and tried to confirm it with her second token and with one that is
    /// nobody's. `answers` are the refusals' codes.
    ActedAlone {
        answers: Vec<Option<String>>,
        /// Whether the node lists any such approval, now or of an earlier try, as the bank's decision.
        is_decided: bool,
    },
    /// The node has checked its audit log.
    Audited {
        faults: Vec<String>,
    },
    /// The bank has approved an open night that its policy forbids, and sent a book. These are the refusals' codes.
    Forbidden {
        night: usize,
        answers: [Option<String>; 2],
    },
    /// A submission is late, and the node shows receipts for the inputs with these digests.
    Standing {
        night: usize,
        disk: usize,
        inputs: Vec<String>,
    },
    /// The cut-off is about to be called. The node shows the night as open, and these as convicted.
    CuttingOff {
        night: usize,
        convicts: Vec<String>,
    },
    /// A vote is about to be cast.
    Voting {
        night: usize,
        vote: Vote,
    },
    /// The node has answered it.
    Voted {
        night: usize,
        disk: usize,
        vote: Vote,
        refused: bool,
    },
    /// The bank's first approval ran again after its `cancel`. Just before, the node showed that vote
    /// or not, if the night was open.
    ApprovalReran {
        night: usize,
        cancels: Option<bool>,
        is_accepted: bool,
    },
    /// The job that sets the bank's order has run. Just before, the node listed an order or not.
    OrderReran {
        is_listed: bool,
        is_accepted: bool,
    },
    /// The node has confirmed that the order is cleared.
    OrderCleared,
    Parked {
        night: usize,
    },
    /// The node says that the night is closed, and it has no result.
    Cancelled {
        night: usize,
    },
    /// The node shows the night as sealed, and these as not yet.
    Evaluating {
        night: usize,
        unsealed: Vec<String>,
    },
    Delivered {
        disk: usize,
        result: Box<Delivery>,
    },
    Accused {
        bank: String,
        offence: String,
        evidence: String,
    },
    /// The node shows this stall, or still does.
    Stalled {
        reason: String,
        waiting_for: Vec<String>,
    },
    /// The bank's approval, filing or cut-off. A book follows from the seed, so its hash stands for it.
    #[serde(untagged)]
    Note(Note),
}

/// How a draft was sent again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Retry {
    /// By its own job, with its revision and its key.
    Draft,
    /// With the final book's revision and key.
    OtherFigures,
    /// From another host, with its revision and no key.
    OtherHost,
}

impl Event {
    /// The night of a request, or of its answer.
    pub fn night(&self) -> Option<usize> {
        match self {
            Self::Note(note) => Some(note.night()),
            Self::Standing { night, .. }
            | Self::CuttingOff { night, .. }
            | Self::Timed { night, .. }
            | Self::Voting { night, .. }
            | Self::Voted { night, .. }
            | Self::ApprovalReran { night, .. }
            | Self::Parked { night }
            | Self::Cancelled { night }
            | Self::Evaluating { night, .. }
            | Self::Extended { night, .. }
            | Self::Overdue { night, .. }
            | Self::Vouched { night, .. }
            | Self::Owned { night, .. }
            | Self::Labelled { night, .. }
            | Self::Forbidden { night, .. }
            | Self::Reused { night, .. }
            | Self::Retried { night, .. }
            | Self::Polled { night, .. }
            | Self::FilerSent { night, .. }
            | Self::FilerReceipted { night, .. }
            | Self::FilerRepeated { night, .. }
            | Self::FilerReran { night, .. }
            | Self::FilerReported { night, .. }
            | Self::Read { night, .. }
            | Self::Keeps { night, .. }
            | Self::Requeried { night, .. }
            | Self::FilerRefused { night, .. } => Some(*night),
            _ => None,
        }
    }
}

pub(crate) type Note = driver::Note<Signed<Acceptance>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Vote {
    Cancel,
    /// Takes back the vote to cancel, by approving again.
    Reprieve,
    Extend,
    Abandon,
    /// Takes back the vote to abandon.
    Withdraw,
    Forget,
}

/// What a token's owner has done, in order, or what its holder has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum TokenStep {
    Made,
    /// The token is about to be revoked or replaced.
    Ending,
    /// The token's ending has succeeded, and a backup of the tokens is back in place.
    Ended,
    Works,
    Refused,
}

/// Each table's CSV, by name.
pub(crate) type Tables = BTreeMap<String, String>;

/// A result as a reader saved it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reading {
    pub certificate: Signed<Verdict>,
    pub tables: Tables,
    /// The members that it names for their false pads.
    pub accused: Vec<String>,
}

/// A result as a node gave it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub index: usize,
    pub session: String,
    pub certificate: Signed<Verdict>,
    /// An abandoned session has none.
    pub tables: Tables,
    /// All banks' private outputs as the evidence has them, in decimal. `None` was not opened.
    pub padded: Vec<Option<String>>,
    /// The evidence's list of the filers' seats, in decimal.
    pub seats: Vec<Option<String>>,
}

impl Delivery {
    /// All that must be the same at every bank. Any quorum's signatures will do.
    pub fn public(&self) -> impl PartialEq + '_ {
        let tables = self.tables.iter().filter(|(name, _)| *name != crate::plan::PRIVATE_TABLE);
        (&self.certificate.statement, Vec::from_iter(tables), &self.padded, &self.seats)
    }
}

/// A receipt, a certificate or a succession. Digests and signatures are in hex.
#[derive(Serialize, Deserialize)]
pub(crate) struct Signed<S> {
    pub roster: String,
    pub statement: S,
    pub signatures: Vec<(usize, String)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Acceptance {
    pub session: String,
    pub proposal: String,
    pub bank: usize,
    #[serde(default)]
    pub revision: u64,
    pub version: u32,
    #[serde(default)]
    pub label: Option<String>,
    pub input: String,
}

/// What a filer's receipt says.
#[derive(Serialize, Deserialize)]
pub(crate) struct Filed {
    pub session: String,
    pub proposal: String,
    pub position: usize,
    pub seat: FoldedBook,
}

/// What a filer's command succeeds on.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum FilersEvidence {
    Receipt(Signed<Filed>),
    Proof { root: Signed<SeatsRoot>, leaf: Leaf, path: Vec<String> },
}

impl FilersEvidence {
    pub fn book(&self) -> &FoldedBook {
        match self {
            Self::Receipt(receipt) => &receipt.statement.seat,
            Self::Proof { leaf, .. } => &leaf.seat,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SeatsRoot {
    pub session: String,
    pub proposal: String,
    pub end: End,
    pub top: String,
    pub report: Option<String>,
}

/// No command succeeds on another end.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum End {
    Result(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Leaf {
    pub position: usize,
    pub salt: String,
    pub key: String,
    pub seat: FoldedBook,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FoldedBook {
    pub revision: usize,
    pub label: String,
    #[serde(flatten)]
    pub listed: Seat,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub book: String,
    pub count: u8,
    pub status: SeatStatus,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum SeatStatus {
    Counted,
    OutOfRange,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub session: String,
    pub proposal: String,
    pub sequence: usize,
    pub previous: String,
    pub inputs: Vec<Option<String>>,
    pub outcome: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub release: u32,
    pub rulebook: String,
    /// The release's first version.
    pub version: String,
    /// The oldest release whose clients it serves.
    pub clients_from: u32,
    pub state: String,
    pub state_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub successor: String,
    pub last: String,
    /// From the fifth release on.
    #[serde(flatten)]
    pub epoch: Option<Epoch>,
    #[serde(default)]
    pub names: Option<std::collections::BTreeMap<String, String>>,
    #[serde(default)]
    pub trails: std::collections::BTreeMap<String, Vec<u8>>,
    #[serde(default)]
    pub orders: std::collections::BTreeMap<String, std::collections::BTreeMap<String, String>>,
    #[serde(default)]
    pub words: Vec<Words>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Words {
    pub last: std::collections::BTreeMap<String, Word>,
    pub floor: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Word {
    pub serial: u64,
    pub cancels: bool,
    pub timing: Option<Timing>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Timing {
    pub proposal: String,
    pub cutoff: Option<Cutoff>,
    pub extension: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Cutoff {
    Manual,
    At(u64),
}

pub(crate) fn history_path(records: &Path, bank: usize) -> PathBuf {
    records.join(crate::bank_name(bank)).with_extension("jsonl")
}

/// Where a bank's node logs.
pub(crate) fn log_path(records: &Path, bank: usize) -> PathBuf {
    history_path(records, bank).with_extension("log")
}

/// A history's entries, and the length of its whole lines. A crash may have torn the last.
pub(crate) fn read(path: &Path) -> Result<(Vec<Entry>, u64)> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let whole = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let entries = serde_json::Deserializer::from_slice(&bytes[..whole]).into_iter();
    let entries = entries.collect::<Result<_, _>>().with_context(|| path.display().to_string())?;
    Ok((entries, whole as u64))
}
