//! The banks' decisions, as the ledger has them. They outlast rosters, so nothing here names a `Party`.

use crate::{limits::MAX_IDLE_DECISIONS, series::state::Order};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, sync::Arc};
use tidewater_base::{Digest, Manifest, Precedence, Revision, Roster};

/// What a decision is about. Those of a night all go when it is over.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The terms of the session of this name, by their proposal's digest. Its ending is the vote to cancel.
    Approval(String),
    /// The word that the cut-off of the approved terms has come. A timed cut-off is its revision.
    Cutoff(String),
    /// A later cut-off for those terms, whose time is its revision.
    Extension(String),
    /// The vote to abandon the sealed session.
    Abandonment(String),
    /// The revision of the newest book that the bank has filed for it.
    Book(String),
    /// The approval of the next roster or release, which goes with its epoch.
    Roster,
    /// The standing order of this prefix, by its document's digest.
    Order(String),
    /// The token of this name, likewise.
    Token(String),
    /// The release that the bank's node may switch to.
    Staging,
    /// The vote to give up the annex of the sealed session of this name, and what it keeps.
    Forget(String),
    /// The word that a series' night is due for approval, by the digest of the standing terms.
    /// Without a publisher it is by that of the bank's order, whose approval the node has refused
    /// for now, or by nothing if that has made way.
    Due(String),
    /// The word that an order's night has not opened by its cut-off, whose time is its revision.
    Missed(String),
}

/// The name of the token in a folder's file of that name.
pub const FOLDER_TOKEN: &str = "token";

/// What was decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// No more than the subject says.
    Nothing,
    /// A document, which is on the bank's disk.
    Digest(Digest),
    /// The next roster.
    Roster {
        /// The next roster's fingerprint.
        successor: Digest,
        /// From when later nights wait for it, in seconds since the Unix epoch.
        at: Option<u64>,
        /// The next roster's release, if that is another.
        upgrade: Option<UpgradeTerms>,
    },
    /// A release.
    Release(Manifest),
    /// A standing order.
    Order(Order),
    /// The next roster, with the bank's consent that it ends the kept nights.
    ForgettingRoster {
        /// The next roster's fingerprint.
        successor: Digest,
        /// As for any roster.
        at: Option<u64>,
    },
}

/// What banks approve of an upgrade, beside its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeTerms {
    /// The new release.
    pub to: Manifest,
    /// How many members must pass its test run.
    pub need: usize,
    /// Whether the old release goes on even so.
    pub test_only: bool,
}

/// A bank's word on one subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// The sender's number.
    pub revision: Revision,
    /// A counter that rises with each decision on its subject that its node knew of. Only an
    /// amendment's is odd, so that no start passes for an amendment of another.
    pub serial: u32,
    /// What was decided.
    pub value: Value,
    /// Whether this revision has been ended, which is final.
    pub ended: bool,
}

/// One bank's decisions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// Each with the count of `taken` at which it came.
    pub(super) entries: BTreeMap<Subject, (Decision, u64)>,
    pub(super) taken: u64,
    /// Whether the bank has cast its one vote on the token that `init` made.
    pub(super) has_offered_token: bool,
}

/// Every bank's decisions, by the bank's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decisions(pub(super) BTreeMap<String, Arc<Row>>);

impl Subject {
    /// The session that it is about, if any.
    pub fn night(&self) -> Option<&str> {
        match self {
            Self::Approval(name)
            | Self::Cutoff(name)
            | Self::Extension(name)
            | Self::Abandonment(name)
            | Self::Forget(name)
            | Self::Due(name)
            | Self::Missed(name)
            | Self::Book(name) => Some(name),
            Self::Roster | Self::Order(_) | Self::Token(_) | Self::Staging => None,
        }
    }

    pub(super) fn name(&self) -> &str {
        match self {
            Self::Order(name) | Self::Token(name) => name,
            _ => self.night().unwrap_or_default(),
        }
    }

    /// Whether a job may have started what was imported. `init` makes the folder's token, and no job.
    pub(super) fn is_a_jobs_import(&self) -> bool {
        match self {
            Self::Token(name) => name != FOLDER_TOKEN,
            other => matches!(other, Self::Order(_)),
        }
    }

    /// Whether an ending must name its revision once there has been a second decision, so that a job which
    /// runs again ends no later one. A token's need not, as it may be urgent. Only the node ends the others.
    pub(super) fn is_ended_by_revision(&self) -> bool {
        use Subject::*;
        matches!(self, Approval(_) | Abandonment(_) | Forget(_) | Order(_) | Roster)
    }

    /// Whether a decision on it means nothing under the next roster.
    pub(super) fn ends_with_epoch(&self) -> bool {
        matches!(self, Self::Roster | Self::Abandonment(_))
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Approval(name) => write!(f, "approval of {name:?}"),
            Self::Cutoff(name) => write!(f, "cut-off of {name:?}"),
            Self::Extension(name) => write!(f, "extension of {name:?}"),
            Self::Abandonment(name) => write!(f, "vote to abandon {name:?}"),
            Self::Forget(name) => write!(f, "vote to forget {name:?}"),
            Self::Book(name) => write!(f, "book for {name:?}"),
            Self::Due(name) => write!(f, "word that {name:?} is due"),
            Self::Missed(name) => write!(f, "word that {name:?} was missed"),
            Self::Roster => write!(f, "approval of the next roster or release"),
            Self::Staging => write!(f, "staging of a release"),
            Self::Order(prefix) => write!(f, "standing order for {prefix:?}"),
            Self::Token(name) => write!(f, "token {name:?}"),
        }
    }
}

impl Value {
    /// The digest of its document, if it has one.
    pub fn digest(self) -> Option<Digest> {
        match self {
            Self::Nothing | Self::Release(_) => None,
            Self::Order(order) => Some(order.document),
            Self::Digest(digest)
            | Self::Roster { successor: digest, .. }
            | Self::ForgettingRoster { successor: digest, .. } => Some(digest),
        }
    }
}

impl Decision {
    /// A decision that starts something.
    pub fn start(revision: Revision, value: Value) -> Self {
        Self { revision, serial: 0, value, ended: false }
    }

    /// The ending of a revision.
    pub fn end(revision: Revision) -> Self {
        Self { revision, serial: 0, value: Value::Nothing, ended: true }
    }

    /// The same decision, made in the knowledge of that one.
    pub fn after(self, known: Option<Self>) -> Self {
        Self { serial: known.map_or(0, |it| it.serial.saturating_add(2) & !1), ..self }
    }

    /// The decision's next amendment.
    pub(super) fn amended(self, value: Value) -> Self {
        Self { serial: self.serial.saturating_add(1) | 1, value, ..self }
    }

    /// Whether a word that names no revision could be about an earlier one.
    pub(crate) fn follows_another(self) -> bool {
        self.revision > Revision::FIRST && self.serial > 2 * u32::from(self.ended)
    }

    /// Whether its subject was ever started. The ending of a mistyped name is in the ledger too.
    pub fn has_stood(self) -> bool {
        !self.ended || self.serial > 0 || self.value != Value::Nothing
    }

    /// The digest of its document, unless it has ended.
    pub fn in_force(self) -> Option<Digest> {
        self.value.digest().filter(|_| !self.ended)
    }

    /// Why a request that it stands in the way of is refused, and what to do.
    pub(crate) fn overrules(self, subject: &Subject) -> String {
        let revision = self.revision;
        let how = if self.ended { "was ended" } else { "stands otherwise" };
        let cause =
            format!("this bank's {subject} {how} at revision {revision}, so nothing has changed");
        match (subject, revision.next()) {
            (Subject::Extension(_), _) => {
                format!(
                    "this bank has asked for a later {subject}, to {revision} seconds since 1970"
                )
            }
            (_, Some(next)) => format!(
                "{cause}; if this is a new decision and no retry, give a higher revision, such as `--revision {next}`"
            ),
            (_, None) => cause,
        }
    }

    /// Whether it takes the place of the one that stands. Under one revision, only the next amendment or the ending does.
    /// A start follows an ending only if its node knew of that, which one that waited in a backup did not.
    pub fn replaces(self, standing: Option<Self>) -> bool {
        match (self.revision.against(standing.map(|it| it.revision), true), standing) {
            (Precedence::New, Some(old)) if old.ended => self.ended || self.serial > old.serial,
            (Precedence::New, _) => true,
            (Precedence::Repeat, Some(old)) => {
                !old.ended
                    && (self.ended || self.serial > old.serial && self == old.amended(self.value))
            }
            (Precedence::Repeat | Precedence::Taken(_), _) => false,
        }
    }
}

impl Row {
    /// The decision on a subject.
    pub fn get(&self, subject: &Subject) -> Option<Decision> {
        self.entries.get(subject).map(|(decision, _)| *decision)
    }

    /// All of them, ended ones too.
    pub fn iter(&self) -> impl Iterator<Item = (&Subject, Decision)> {
        self.entries.iter().map(|(subject, (decision, _))| (subject, *decision))
    }

    pub(super) fn put(&mut self, subject: Subject, decision: Decision) {
        self.entries.insert(subject, (decision, self.taken));
        self.taken += 1;
    }

    /// Drops the oldest idle decisions beyond [`MAX_IDLE_DECISIONS`], so that no ending is refused for lack of room.
    pub(super) fn trim(&mut self, is_idle: impl Fn(&Subject, Decision) -> bool) {
        if self.entries.len() <= MAX_IDLE_DECISIONS {
            return;
        }
        let idle = self.entries.iter().filter(|(subject, (it, _))| is_idle(subject, *it));
        let mut idle = Vec::from_iter(idle.map(|(subject, (_, came))| (*came, subject)));
        idle.sort_unstable();
        let excess = &idle[..idle.len().saturating_sub(MAX_IDLE_DECISIONS)];
        for subject in Vec::from_iter(excess.iter().map(|(_, subject)| (*subject).clone())) {
            self.entries.remove(&subject);
        }
    }
}

impl Decisions {
    /// A bank's row.
    pub fn of(&self, bank: &str) -> Arc<Row> {
        self.0.get(bank).cloned().unwrap_or_default()
    }

    /// A bank's decision on a subject.
    pub fn get(&self, bank: &str, subject: &Subject) -> Option<Decision> {
        self.0.get(bank)?.get(subject)
    }

    /// Every bank that has decided anything, with its row.
    pub fn rows(&self) -> impl Iterator<Item = (&str, &Row)> {
        self.0.iter().map(|(bank, row)| (&**bank, &**row))
    }

    pub(super) fn row_mut(&mut self, bank: &str) -> &mut Row {
        Arc::make_mut(self.0.entry(bank.to_owned()).or_default())
    }

    /// Drops a bank's words on the cut-off of a night, unless they are on these terms.
    pub(super) fn keep_timing(&mut self, bank: &str, name: &str, terms: Value) {
        for subject in [Subject::Cutoff, Subject::Extension].map(|kind| kind(name.to_owned())) {
            if self.get(bank, &subject).is_some_and(|it| it.value != terms) {
                self.row_mut(bank).entries.remove(&subject);
            }
        }
    }

    /// Drops the decisions on a night that is over. Its name is used, so none can come again.
    pub(crate) fn end_night(&mut self, name: &str) {
        self.end_night_but(name, |_| false);
    }

    /// The same, but for some.
    pub(crate) fn end_night_but(&mut self, name: &str, stays: impl Fn(&Subject) -> bool) {
        for row in self.0.values_mut() {
            Arc::make_mut(row).entries.retain(|it, _| it.night() != Some(name) || stays(it));
        }
    }

    /// Drops what means nothing under the next roster. Call it when the lasting state is fixed.
    pub fn end_epoch(&mut self) {
        for row in self.0.values_mut() {
            Arc::make_mut(row).entries.retain(|subject, _| !subject.ends_with_epoch());
        }
    }

    /// Drops the decisions of the banks that have left, so that one which joins under such a name starts
    /// afresh. It cannot offer a first token again, which could be a revoked one from its backup.
    pub fn keep_members(&mut self, roster: &Roster) {
        for (bank, row) in &mut self.0 {
            if roster.cards().iter().all(|card| card.name != *bank) {
                *row = Arc::new(Row { has_offered_token: row.has_offered_token, ..Row::default() });
            }
        }
    }
}
