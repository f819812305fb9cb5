//! Checking and filing books.

use super::{Problem, TextFile};
use serde::{Deserialize, Serialize};
use tidewater_base::Revision;
use tidewater_protocol::{self as protocol, OwnSubmission, Receipt};
use tidewater_tables::{Rejects, Totals};
use utoipa::ToSchema;

/// Reads a book's key: a UUID, or 32 hex digits. Anything else could be guessed, and so is no key.
pub fn parse_key(text: &str) -> Option<[u8; 16]> {
    let mut key = [0; 16];
    hex::decode_to_slice(text.replace('-', ""), &mut key).ok().map(|()| key)
}

/// A bank's input as JSON. A single file can also be sent as it is, as `text/csv`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Book {
    /// Files that together hold the program's inputs. Their rows add up.
    Files(Vec<TextFile>),
    /// Every figure as a scaled integer, with the inputs in the order of their declarations.
    Figures(Vec<i128>),
}

/// What the node read in a book. It is told only to the bank that sent it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct BookCheck {
    /// One for each input. Empty for bare figures.
    pub totals: Vec<Totals>,
    /// The rows that were set aside, as CSV, if `rejects` asked for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejects: Option<String>,
}

/// A layout that was made from a sample.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct NewLayout {
    /// Its text, with the notes as comments.
    pub layout: String,
    /// What the columns that it does not read may hold. A person should look at these once.
    pub notes: Vec<String>,
    /// What it reads in the sample.
    pub totals: Vec<Totals>,
}

impl BookCheck {
    /// What the bank is told of a book.
    pub fn of(book: &tidewater_tables::Book) -> Self {
        Self { totals: book.totals.clone(), rejects: book.rejects.as_ref().map(Rejects::to_csv) }
    }
}

/// A book that the node has saved and will deal.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// The sender's number for it. The highest accepted one counts. It is 0 before version 0.4.0.
    #[serde(default = "unnumbered")]
    #[schema(value_type = u64)]
    pub revision: Revision,
    /// The node's count of its dealings, by which the submission is looked up.
    pub version: u32,
    /// Its id, which the [`Submission`] of that version must have too.
    #[serde(default)]
    pub id: Option<String>,
    /// What the node read in it.
    pub book: BookCheck,
    /// The publication that the night runs on, if its series has a publisher.
    #[serde(default)]
    pub publication: Option<super::Edition>,
}

/// One of this bank's submissions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The sender's number for it. The highest accepted one counts. It is 0 before version 0.4.0.
    #[serde(default = "unnumbered")]
    #[schema(value_type = u64)]
    pub revision: Revision,
    /// The node's count of its dealings.
    pub version: u32,
    /// The digest of its label. A lost disk may give a version to another book, but never an id.
    #[serde(default)]
    pub id: Option<String>,
    /// Where it stands.
    pub state: SubmissionState,
    /// Whether it is `replaced` because the bank left its terms, and not by another book.
    #[serde(default)]
    pub withdrawn: bool,
    /// The newest later version that counts or is being dealt, and so takes its place.
    #[serde(default)]
    pub later: Option<u32>,
    /// A quorum's signatures on its acceptance.
    #[schema(value_type = Option<super::ReceiptForm>)]
    pub receipt: Option<Receipt>,
}

fn unnumbered() -> Revision {
    Revision::IMPORTED
}

impl Submission {
    /// What people call it, such as `Revision 2`.
    pub fn title(&self) -> String {
        match self.revision {
            Revision::IMPORTED => format!("Version {}", self.version),
            revision => format!("Revision {revision}"),
        }
    }
}

impl From<OwnSubmission> for Submission {
    fn from(OwnSubmission { version, revision, label, later, state }: OwnSubmission) -> Self {
        use protocol::Submission::{
            Accepted, Certified, Dealing, Interrupted, Late, Replaced, Withdrawn,
        };
        let withdrawn = state == Withdrawn;
        let (state, receipt) = match state {
            Dealing => (SubmissionState::Dealing, None),
            Accepted { receipt } => (SubmissionState::Accepted, Some(receipt)),
            Certified => (SubmissionState::Accepted, None),
            Replaced | Withdrawn => (SubmissionState::Replaced, None),
            Interrupted => (SubmissionState::Interrupted, None),
            Late => (SubmissionState::Late, None),
        };
        let id = label.map(|label| match revision {
            // A client may have kept the id that the book had before the upgrade.
            Revision::IMPORTED => {
                let number = label.0.first_chunk().expect("a digest is longer than a number");
                format!("{:016x}", u64::from_le_bytes(*number))
            }
            _ => label.to_string(),
        });
        Self { revision, version, id, state, withdrawn, later, receipt }
    }
}

/// Which of this bank's books counts in a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnBook {
    /// Whether one does: the result names it, or it is accepted while there is no result yet.
    pub counts: bool,
    /// Its revision, if this node knows that.
    #[serde(default)]
    #[schema(value_type = Option<u64>)]
    pub revision: Option<Revision>,
    /// That book, with its receipt. It is null if this node lacks the receipt, as after a restore.
    pub counted: Option<Submission>,
    /// The last submission, if it has no receipt: it is being dealt, was late, or was interrupted.
    pub later: Option<Submission>,
    /// The last book with a receipt, if an upgrade interrupted the session. It binds nobody. With `or_last`, it
    /// may also be one of which a bank that has left cannot tell whether it counted.
    #[serde(default)]
    pub interrupted: Option<Submission>,
    /// Whether the node lacks the receipt of the book that counts, and may still get it from its peers.
    #[serde(default)]
    pub awaits_receipt: bool,
    /// All this in one sentence.
    pub note: String,
}

/// Where a submission stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SubmissionState {
    /// It is being dealt.
    Dealing,
    /// It has a receipt, or else the result's certificate names it. It counts unless a higher revision does.
    Accepted,
    /// Another book took its place, or the bank left its terms.
    Replaced,
    /// The session closed first.
    Late,
    /// Its roster or session ended before this node had its receipt, and no result here counts it.
    Interrupted,
}

/// Whether a book counts, and what the job that sent it does next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BookVerdict {
    /// The answer.
    pub verdict: Counting,
    /// Its cause in a word, such as `late`, unless the book has counted.
    pub reason: Option<String>,
    /// What to do.
    pub next: NextStep,
    /// What a job that goes no further should fail with, if the book has not counted.
    pub refusal: Option<Problem>,
    /// The submission with any receipt, unless the node has lost it or cannot vouch for its state.
    pub submission: Option<Submission>,
}

/// Whether a book counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Counting {
    /// The result's certificate names it.
    Counted,
    /// It does not count, and will not unless it is filed again.
    NotCounted,
    /// That is not settled yet.
    Pending,
    /// The node cannot tell without the book itself.
    Unknown,
}

/// What a job does about its book's verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NextStep {
    /// It asks again.
    Wait,
    /// It sends the same book again, with `Tidewater-Resent: true`.
    Resend,
    /// It ends, and fails if there is a refusal.
    Stop,
}

/// Whether a job knows that the node has taken its book's revision before. The node may have lost all trace of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Resent {
    /// It knows of no such book.
    #[default]
    No,
    /// The node may have taken one from an earlier try of the job, whose file may have been another. This is the
    /// revision that the bank's order had then, if the job knows it.
    Restarted(Option<u64>),
    /// The node took this very book, in this run. The revision is as above.
    Same(Option<u64>),
}

impl Resent {
    const HEADER: &str = "tidewater-resent";
    /// It goes with `true`, after which a node of version 0.6.0 takes no more words.
    const ORDER: &str = "tidewater-order";

    /// The headers that say so.
    pub fn headers(self) -> Vec<(&'static str, String)> {
        let says = |value: &str| (Self::HEADER, value.to_owned());
        match self {
            Self::No => Vec::new(),
            Self::Restarted(None) => vec![says("restarted")],
            Self::Restarted(Some(order)) => vec![says(&format!("restarted; order={order}"))],
            Self::Same(None) => vec![says("true")],
            Self::Same(Some(order)) => vec![says("true"), (Self::ORDER, order.to_string())],
        }
    }

    /// What a request with these headers says.
    pub fn of<'a>(header: impl Fn(&str) -> Option<&'a str>) -> Self {
        let value = header(Self::HEADER);
        match value.and_then(|value| value.strip_prefix("restarted")) {
            Some(rest) => {
                Self::Restarted(rest.split_once("order=").and_then(|it| it.1.parse().ok()))
            }
            None if value == Some("true") => {
                Self::Same(header(Self::ORDER).and_then(|it| it.parse().ok()))
            }
            None => Self::No,
        }
    }

    /// The revision that the bank's order had at the first try, if the job knows it.
    pub fn order(self) -> Option<u64> {
        match self {
            Self::No => None,
            Self::Restarted(order) | Self::Same(order) => order,
        }
    }
}

/// The standing order whose layout reads a session's book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BookOrder {
    /// Its revision. It is null if the bank has never had an order for that session.
    #[schema(required)]
    pub revision: Option<u64>,
}

/// How far a job follows its book.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BookGoal {
    /// Until it has its receipt.
    Receipt,
    /// Until the result shows whether it counted.
    #[default]
    Result,
}
