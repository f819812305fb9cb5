//! Limits and refusals, which all endpoints share.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Receipt, Refusal, orders::Setback};
use utoipa::ToSchema;

/// The largest request body, in bytes.
pub const MAX_BODY: usize = 256 << 20;
/// How much the tables that a standing order follows may change in a night, in per cent.
pub const DEFAULT_MAX_CHANGE_PERCENT: u32 = 10;
/// The longest that one request may wait, in seconds.
pub const MAX_WAIT_S: u64 = 300;
/// How long a request waits for the ledger to take its decision, in seconds, unless it says.
pub const DECISION_WAIT_S: u64 = 20;

/// The body of every refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The kind of refusal, for programs.
    pub code: Code,
    /// The cause and what to do about it, for people.
    pub message: String,
    /// The file at fault, if one is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// The first line at fault in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub line: Option<u64>,
    /// The revision that stands, if the code is `taken`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    /// The receipt of that revision, if it is a book's and has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<super::ReceiptForm>)]
    pub receipt: Option<Box<Receipt>>,
    /// The release that the owner must stage before an `unavailable` node can answer this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<u32>,
    /// Set if a book is refused that may have been filed before, and may count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_count: Option<Doubt>,
    /// The digest that another person must confirm, if the code is `unconfirmed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub pending: Option<Box<tidewater_base::Digest>>,
}

/// For how long a node cannot tell whether a book counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Doubt {
    /// Until a correction is settled, or `recover` has run. Send the book again later.
    Passing,
    /// For good, as when the result is discarded.
    Lasting,
}

/// The kinds of refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Code {
    /// The request, or a file in it, is malformed (400).
    Invalid,
    /// The token is missing or wrong (401).
    Unauthorized,
    /// The token lacks the right (403).
    Forbidden,
    /// There is no such thing (404).
    NotFound,
    /// The night or its result is still to come. Send the request again later (404).
    NotYet,
    /// The request clashes with what is already recorded (409).
    Conflict,
    /// A higher revision stands, or the same one with other contents, or it has been ended (409).
    Taken,
    /// The ledger does not have the decision yet, and may still take it. Send the request again (503).
    Pending,
    /// The session is sealed, cancelled or finished (409).
    Closed,
    /// The bank's policy forbids it (409).
    Policy,
    /// Nothing has changed, as another person must confirm the request first (428).
    Unconfirmed,
    /// The body is over the limit (413).
    TooLarge,
    /// The release to be staged has failed its check (422).
    CheckFailed,
    /// The node is catching up, changing roster or stopping. Send the request again (503).
    Unavailable,
}

impl Problem {
    /// A refusal that concerns no file.
    pub fn new(code: Code, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            file: None,
            line: None,
            revision: None,
            receipt: None,
            release: None,
            may_count: None,
            pending: None,
        }
    }

    /// The request itself is wrong.
    pub fn invalid(message: impl ToString) -> Self {
        Self::new(Code::Invalid, message)
    }

    /// The body has more than `most` bytes.
    pub fn too_large(most: usize) -> Self {
        Self::new(Code::TooLarge, format_args!("this request may hold {} MiB at most", most >> 20))
    }
}

impl From<tidewater_tables::Error> for Problem {
    fn from(error: tidewater_tables::Error) -> Self {
        Self { file: Some(error.file.clone()), line: error.line, ..Self::invalid(error) }
    }
}

/// How the API spells a variant that has no fields, such as `caught-up`.
pub fn word(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(word)) => word,
        _ => String::new(),
    }
}

impl Problem {
    /// The node stopped the request midway.
    pub fn interrupted() -> Self {
        Self::new(Code::Unavailable, "the node is stopping or changing roster; try again shortly")
    }
}

impl From<Setback> for Problem {
    fn from(setback: Setback) -> Self {
        let code = match setback {
            Setback::Unavailable(_) => Code::Unavailable,
            Setback::Invalid(_) => Code::Invalid,
            Setback::Policy(_) => Code::Policy,
            Setback::NotFound(_) => Code::NotFound,
            Setback::Conflict(_) => Code::Conflict,
        };
        Self::new(code, setback)
    }
}

impl From<Problem> for Setback {
    fn from(Problem { code, message, .. }: Problem) -> Self {
        match code {
            Code::Unavailable => Self::Unavailable(message),
            Code::Invalid => Self::Invalid(message),
            Code::Policy => Self::Policy(message),
            Code::NotFound => Self::NotFound(message),
            _ => Self::Conflict(message),
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::CatchingUp => Code::Unavailable,
            Refusal::Unknown(_) => Code::NotFound,
            Refusal::Closed(_) | Refusal::Ended(..) => Code::Closed,
            Refusal::Conflict(_) | Refusal::OtherTerms(_) => Code::Conflict,
            Refusal::Invalid(_) => Code::Invalid,
            Refusal::Taken(taken) => {
                let (revision, receipt) = (Some(taken.revision.get()), taken.receipt.clone());
                return Self {
                    revision,
                    receipt: receipt.map(Box::new),
                    ..Self::new(Code::Taken, taken)
                };
            }
            Refusal::Overruled(_, ref standing) => {
                let revision = Some(standing.revision.get());
                return Self { revision, ..Self::new(Code::Taken, refusal) };
            }
        };
        Self::new(code, refusal)
    }
}
