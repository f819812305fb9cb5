//! Decisions: what a bank has approved, ordered, granted or ended.
//!
//! **Guarantee.** The ledger holds each bank's last decision on each [`Subject`], and nothing else does. A
//! decision gives way only to a higher [`Revision`], to its own amendment or to its ending. So no
//! retry, late vote or restored disk lowers a revision or undoes an ending.
//!
//! **Source.** A replicated map of registers, each with one writer.
//!
//! **Departures.** The sender gives the number. With compare-and-set alone, a job that runs again
//! would read the new number, and undo the ending that came between its runs.

#[cfg(test)]
mod night_tests;
mod nights;
mod outbox;
mod own;
mod refusals;
pub(crate) mod released;
mod rules;
mod state;
#[cfg(test)]
mod tests;

pub(crate) use outbox::Outbox;
pub use own::OwnDecisions;
pub use rules::Vote;
pub use state::{Decision, Decisions, FOLDER_TOKEN, Row, Subject, UpgradeTerms, Value};

use tidewater_base::{Digest, Revision};

/// What a bank, or its node, decides.
#[derive(Clone, Debug)]
pub enum Command {
    /// Start something, under the sender's number.
    Start(Subject, Revision, Value),
    /// The same, unless the last decision on it is no longer this one.
    StartAfter(Option<Decision>, Subject, Revision, Value),
    /// Give this decision another value, unless it has changed since it was read. It keeps its revision.
    Amend(Subject, Decision, Value),
    /// End the revision that stands, for good. The node acts on that at once, even if it has not caught up.
    /// It is refused if it could be meant for an earlier decision, unless it is about a token.
    End(Subject),
    /// The same for this revision and any before it. It is refused if a later one stands.
    EndRevision(Subject, Revision),
    /// List the token that `init` made, if the folder has one. The driver repeats this until
    /// [`OwnDecisions::has_offered_token`].
    FirstToken(Option<Digest>),
}

impl Command {
    /// Ends the revision that the sender means, or else the one that stands.
    pub fn end(subject: Subject, meant: Option<Revision>) -> Self {
        match meant {
            Some(revision) => Self::EndRevision(subject, revision),
            None => Self::End(subject),
        }
    }

    /// What it ends, if it is an ending.
    pub fn ending(&self) -> Option<(&Subject, Option<Revision>)> {
        match self {
            Self::End(subject) => Some((subject, None)),
            Self::EndRevision(subject, revision) => Some((subject, Some(*revision))),
            Self::Start(..) | Self::StartAfter(..) | Self::Amend(..) | Self::FirstToken(_) => None,
        }
    }
}
