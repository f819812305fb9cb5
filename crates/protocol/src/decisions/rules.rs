//! Which decisions the ledger takes.

use super::{Decision, FOLDER_TOKEN, Subject, Value};
use crate::{Ledger, MAX_LASTING_NAMES, MAX_NAME, MAX_ORDERS, MAX_TOKENS, Rejected};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, mem::discriminant};
use tidewater_base::{Digest, Party, Revision, Roster};

/// A vote on the author's own row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// The author's decision on a subject.
    Decide(Subject, Decision),
    /// The token that `init` made before there was a ledger, if its folder has one. Only the bank's first such vote
    /// counts, since a later one could revive the token in a backup.
    FirstToken(Option<Digest>),
}

impl Vote {
    /// The session that it is a vote to abandon, if it is one.
    pub(crate) fn abandons(&self) -> Option<&str> {
        match self {
            Self::Decide(Subject::Abandonment(name), decision) if !decision.ended => Some(name),
            _ => None,
        }
    }
}

impl Subject {
    /// How many of its kind a bank may have in force, if they stay for as long as that.
    pub(super) fn cap(&self) -> Option<usize> {
        match self {
            Self::Order(_) => Some(MAX_ORDERS),
            Self::Token(_) => Some(MAX_TOKENS),
            _ => None,
        }
    }
}

impl Ledger {
    /// Whether a decision that is ordered now would reach the next roster.
    pub(crate) fn takes_decisions(&self) -> bool {
        !self.is_closed()
    }

    pub(crate) fn apply_decision(
        &mut self,
        roster: &Roster,
        author: Party,
        vote: Vote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_decisions())?;
        let bank = &roster.cards()[author].name;
        match vote {
            Vote::Decide(subject, decision) => {
                self.admit_decision(bank, &subject, decision)?;
                self.decisions.row_mut(bank).put(subject.clone(), decision);
                self.enact(roster, author, &subject);
                if let Subject::Order(prefix) = &subject {
                    self.deposits.follow(&self.decisions, bank, prefix);
                }
                self.follow_series(roster, &subject, decision.value);
                let open = self.all_sessions().map(|session| &session.terms);
                let busy = BTreeSet::from_iter(
                    open.chain(self.listed_by(author)).map(|it| it.name.clone()),
                );
                let is_idle = |subject: &Subject, it: Decision| {
                    let lasts = subject.cap().is_some() && it.has_stood();
                    subject.night().map_or(it.ended && !lasts, |name| !busy.contains(name))
                };
                self.decisions.row_mut(bank).trim(is_idle);
            }
            Vote::FirstToken(token) => {
                Rejected::Repeated.unless(!self.decisions.of(bank).has_offered_token)?;
                let (row, subject) =
                    (self.decisions.row_mut(bank), Subject::Token(FOLDER_TOKEN.into()));
                row.has_offered_token = true;
                let first =
                    token.map(|token| Decision::start(Revision::IMPORTED, Value::Digest(token)));
                if let Some(first) =
                    first.filter(|first| self.admit_decision(bank, &subject, *first).is_ok())
                {
                    self.decisions.row_mut(bank).put(subject, first);
                }
            }
        }
        Ok(())
    }

    /// Why a decision would not count, whichever epoch ordered it.
    pub(super) fn admit_decision(
        &self,
        bank: &str,
        subject: &Subject,
        new: Decision,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(subject.name().len() <= MAX_NAME)?;
        Rejected::WrongPhase.unless(*subject != Subject::Roster || self.successor.is_none())?;
        self.admit_in_night(bank, subject, new)?;
        let row = self.decisions.of(bank);
        Rejected::Repeated.unless(new.replaces(row.get(subject)))?;
        let Some(cap) = subject.cap() else { return Ok(()) };
        let is_alike = |other: &Subject| discriminant(other) == discriminant(subject);
        let others = || row.iter().filter(|(it, _)| is_alike(it) && *it != subject);
        let names = others().filter(|(_, own)| own.has_stood()).count();
        Rejected::Rationed.unless(!new.has_stood() || names < MAX_LASTING_NAMES)?;
        Rejected::Full.unless(new.ended || others().filter(|(_, own)| !own.ended).count() < cap)
    }
}
