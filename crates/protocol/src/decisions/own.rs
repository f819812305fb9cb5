//! One bank's decisions, as its own node acts on them.

use super::{Decision, Row, Subject};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Revision};

/// The decisions that a node has taken from its bank, and that the ledger has yet to take or refuse.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Pending {
    pub votes: BTreeMap<Subject, Decision>,
    /// The endings that came before the node had caught up, each with the highest revision that it knew of.
    pub unnumbered: BTreeMap<Subject, Revision>,
}

/// A bank's row of the ledger, and what is on its way there. The row is current only once the node is active.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnDecisions {
    pub(super) row: Arc<Row>,
    pub(super) pending: Arc<Pending>,
}

impl OwnDecisions {
    /// Whether neither has changed since one was cloned from the other. It takes no time.
    pub(crate) fn is_copy_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.row, &other.row) && Arc::ptr_eq(&self.pending, &other.pending)
    }

    /// What is on its way, over another row of the bank's that is known to be the current one.
    pub fn on(&self, row: Arc<Row>) -> Self {
        Self { row, pending: self.pending.clone() }
    }

    /// The decision that the ledger has.
    pub fn logged(&self, subject: &Subject) -> Option<Decision> {
        self.row.get(subject)
    }

    /// The decision that is on its way, unless the ledger has it or a later one.
    pub fn pending(&self, subject: &Subject) -> Option<Decision> {
        self.pending.votes.get(subject).copied().filter(|it| it.replaces(self.logged(subject)))
    }

    /// The decision that will stand once the ledger has all that is on its way.
    pub fn latest(&self, subject: &Subject) -> Option<Decision> {
        self.pending(subject).or(self.logged(subject))
    }

    /// Whether the bank's last word is an ending, in the ledger or not.
    pub fn has_ended(&self, subject: &Subject) -> bool {
        self.pending.unnumbered.contains_key(subject)
            || self.latest(subject).is_some_and(|it| it.ended)
    }

    /// The digest of the document to act on. A grant needs the ledger, and an ending does not.
    pub fn in_force(&self, subject: &Subject) -> Option<Digest> {
        self.logged(subject)?.in_force().filter(|_| !self.has_ended(subject))
    }

    /// Every subject, with its [latest](Self::latest) decision.
    pub fn all(&self) -> impl Iterator<Item = (&Subject, Decision)> {
        let new = self.pending.votes.keys().filter(|subject| self.logged(subject).is_none());
        let subjects = self.row.iter().map(|(subject, _)| subject).chain(new);
        subjects.filter_map(|subject| Some((subject, self.latest(subject)?)))
    }

    /// The names of the nights that the bank takes books for, each with the digest of its proposal.
    pub fn approvals(&self) -> impl Iterator<Item = (&str, Digest)> {
        self.all().filter_map(|(subject, decision)| match subject {
            Subject::Approval(name) => Some((&**name, decision.value.digest()?)),
            _ => None,
        })
    }

    /// Whether the ledger has the bank's one vote on the token that `init` made.
    pub fn has_offered_token(&self) -> bool {
        self.row.has_offered_token
    }
}
