//! How a command fails: a kind, which is also its exit code, and a message that says what to do.

use crate::context::{Context, printable};
use serde::Serialize;
use serde_json::json;
use std::{
    io::{self, Write},
    process::ExitCode,
};
use tidewater_api::{Code, Problem};
use tidewater_client::ClientError;
use tidewater_folder::Error::File;

/// The end of `--help`.
pub const EXIT_CODES: &str = "\
Exit codes:
  0  done
  1  failed for a reason not listed here
  2  an argument or file is invalid
  3  not yet: the node, the night or its result is not ready; try again. Or a second person must confirm
  4  the node refused, or the book came too late
  5  --timeout passed first
  6  a verification or a check failed
  7  outdated: the consortium runs a release that this package lacks";

/// The kinds of failure, numbered by exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "`EXIT_CODES` describes each")]
pub enum Kind {
    Failed = 1,
    Invalid,
    Unavailable,
    Refused,
    Timeout,
    Unsound,
    Outdated,
    /// It shares its exit code with `Unavailable`, but trying again does not help.
    Unconfirmed,
}

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
struct Failure(Kind, String);

/// An outcome that is no fault, but that a script must not take for success. It exits as a refusal.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Expected(pub String);

impl Kind {
    /// An error of this kind.
    pub fn because(self, message: impl ToString) -> anyhow::Error {
        Failure(self, message.to_string()).into()
    }

    /// The kind of any error.
    pub fn of(error: &anyhow::Error) -> Self {
        if let Some(Failure(kind, _)) = error.downcast_ref() {
            *kind
        } else if error.is::<Expected>() {
            Self::Refused
        } else if let Some(error) = error.downcast_ref::<ClientError>() {
            match error.code() {
                _ if error.is_transient() => Self::Unavailable,
                _ if matches!(error, ClientError::Refused(it) if it.may_count.is_some()) => {
                    Self::Failed
                }
                Some(Code::Invalid | Code::TooLarge) => Self::Invalid,
                Some(Code::Unconfirmed) => Self::Unconfirmed,
                Some(Code::CheckFailed) => Self::Unsound,
                Some(_) => Self::Refused,
                None => Self::Failed,
            }
        } else if error.is::<tidewater_tables::Error>()
            || error.is::<tidewater_program::Error>()
            || matches!(error.downcast_ref(), Some(File { .. }))
        {
            Self::Invalid
        } else {
            Self::Failed
        }
    }
}

/// The kind of a node's or a listener's refusal, if the error is one.
pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref().and_then(ClientError::code)
}

/// Tells the user of an error, and gives its exit code.
pub fn report(error: &anyhow::Error, context: &Context) -> ExitCode {
    report_as(error, context.json)
}

/// The same, before there is a context.
pub fn report_as(error: &anyhow::Error, is_json: bool) -> ExitCode {
    let kind = Kind::of(error);
    let message = format!("{error:#}");
    let line = if is_json {
        let taken = match error.downcast_ref() {
            Some(ClientError::Refused(problem))
                if problem.code == Code::Taken && kind == Kind::Refused =>
            {
                Some(problem)
            }
            _ => None,
        };
        let (file, line) = match (error.downcast_ref(), error.downcast_ref()) {
            (Some(tidewater_tables::Error { file, line, .. }), _) => (Some(file), *line),
            (_, Some(ClientError::Refused(problem))) => (problem.file.as_ref(), problem.line),
            _ => (None, None),
        };
        let mut json = json!({ "error": kind, "message": message, "file": file, "line": line });
        if let Some(ClientError::Refused(Problem { code: Code::NotYet, .. })) = error.downcast_ref()
        {
            json["error"] = json!(Code::NotYet);
        }
        if let Some(problem) = taken {
            (json["error"], json["revision"]) = (json!(problem.code), json!(problem.revision));
        }
        if let Some(digest) = pending(error) {
            json["pending"] = json!(digest);
        }
        json.to_string()
    } else {
        let label = if error.is::<Expected>() { "note" } else { "error" };
        format!("{label}: {}", printable(&message))
    };
    drop(writeln!(io::stderr(), "{line}"));
    exit_code(error)
}

/// The exit code for an error.
pub fn exit_code(error: &anyhow::Error) -> ExitCode {
    ExitCode::from(match Kind::of(error) {
        Kind::Unconfirmed => Kind::Unavailable as u8,
        kind => kind as u8,
    })
}

/// The digest that a second person must confirm, if that is all that a command lacks.
pub fn pending(error: &anyhow::Error) -> Option<tidewater_base::Digest> {
    match error.downcast_ref() {
        Some(ClientError::Refused(problem)) => problem.pending.as_deref().copied(),
        _ => None,
    }
}
