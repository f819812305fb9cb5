//! Checking and filing books.

use super::TextFile;
use serde::{Deserialize, Serialize};
use tidewater_protocol as protocol;
use tidewater_protocol::Receipt;
use tidewater_tables::{Rejects, Totals};
use utoipa::ToSchema;

/// The header in which a client that sends a book again says how many milliseconds ago it first
/// tried. The book keeps that place in time, so it undoes no correction that was sent meanwhile.
pub const AGE_HEADER: &str = "tidewater-age-ms";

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

impl BookCheck {
    /// What the bank is told of a book.
    pub fn of(book: &tidewater_tables::Book) -> Self {
        Self { totals: book.totals.clone(), rejects: book.rejects.as_ref().map(Rejects::to_csv) }
    }
}

/// A book that the node has saved and will deal.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// Its version. Of a bank's accepted versions, the highest counts.
    pub version: u32,
    /// Its id, which the [`Submission`] of that version must have too.
    #[serde(default)]
    pub id: Option<String>,
    /// What the node read in it.
    pub book: BookCheck,
}

/// One of this bank's submissions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// Its version.
    pub version: u32,
    /// A lost disk may give a version out twice, but never an id. Earlier releases' have none.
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

/// Which of this bank's books counts in a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnBook {
    /// Whether one does: the result names it, or it is accepted while there is no result yet.
    pub counts: bool,
    /// That book, with its receipt. It is null if this node lacks the receipt, as after a restore.
    pub counted: Option<Submission>,
    /// The last submission, if it has no receipt: it is being dealt, was late, or was interrupted.
    pub later: Option<Submission>,
    /// The last book with a receipt, if an upgrade interrupted the session. It binds nobody.
    #[serde(default)]
    pub interrupted: Option<Submission>,
    /// All this in one sentence.
    pub note: String,
}

/// Where a submission stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SubmissionState {
    /// It is being dealt.
    Dealing,
    /// It has a receipt. It counts unless a later version has one too.
    Accepted,
    /// A later version took its place before it got a receipt, or one that this disk has lost did,
    /// or the bank left its terms.
    Replaced,
    /// The session closed first.
    Late,
    /// Its roster or session ended before this node had its receipt. The result, if any, says
    /// whether the bank was counted.
    Interrupted,
}

impl From<(u32, protocol::Submission)> for Submission {
    fn from((version, submission): (u32, protocol::Submission)) -> Self {
        let withdrawn = submission == protocol::Submission::Withdrawn;
        let (state, receipt) = match submission {
            protocol::Submission::Dealing => (SubmissionState::Dealing, None),
            protocol::Submission::Accepted { receipt } => {
                (SubmissionState::Accepted, Some(receipt))
            }
            protocol::Submission::Replaced | protocol::Submission::Withdrawn => {
                (SubmissionState::Replaced, None)
            }
            protocol::Submission::Interrupted => (SubmissionState::Interrupted, None),
            protocol::Submission::Late => (SubmissionState::Late, None),
        };
        Self { version, id: None, state, withdrawn, later: None, receipt }
    }
}
