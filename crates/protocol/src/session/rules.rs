//! The rules of a session: its approval, its inputs and its seal.

use super::{
    Stance,
    state::{Session, Terms},
};
use crate::{
    MAX_APPROVALS, MAX_NAME, Rejected,
    ledger::{Env, Ledger},
    limits::{MAX_SECTIONS, MAX_TERMS},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Party, PartySet, codec};

impl Terms {
    /// Whether the ledger would keep them.
    pub(super) fn fit(&self) -> bool {
        self.name.len() <= MAX_NAME
            && self.sections.len() <= MAX_SECTIONS
            && codec::encode(self).len() <= MAX_TERMS
    }
}

/// A vote on which sessions there are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// Open a session on these terms.
    Approve(Terms),
    /// Cancel the author's approval of this name. It does nothing to a session that has opened.
    Cancel(String),
}

/// A vote on a session itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// The cut-off has come.
    Seal,
    /// The author has delivered the certified result.
    Done,
    /// The author's clock was wrong: the cut-off has not come.
    Unseal,
    /// The author is for, or no longer for, abandoning the sealed session.
    Abandon(Stance),
    /// The author is for, or no longer for, cancelling the session before its seal.
    Cancel(Stance),
}

impl Session {
    pub(crate) fn is_over(&self, committee: Committee) -> bool {
        let votes = if self.sequence.is_some() { self.done } else { self.cancels.voters() };
        votes.len() >= committee.quorum()
    }

    pub(crate) fn apply_session(&mut self, author: Party, motion: Motion) -> Result<(), Rejected> {
        match motion {
            Motion::Seal => _ = self.seals.insert(author),
            Motion::Unseal => self.seals.remove(author),
            Motion::Abandon(stance) => {
                Rejected::WrongPhase.unless(self.sequence.is_some() && !self.abandoned)?;
                self.abandons.take(author, stance)?;
            }
            Motion::Cancel(stance) => {
                Rejected::WrongPhase.unless(self.sequence.is_none())?;
                self.cancels.take(author, stance)?;
            }
            Motion::Done => _ = self.done.insert(author),
        }
        Ok(())
    }

    /// The common subset: a quorum of seal votes, and every input complete by then.
    pub(crate) fn seal(&mut self, env: &mut Env) {
        let quorum = env.committee.quorum();
        let has_books = self.accepted().count() >= quorum;
        self.parked &= !has_books;
        if self.sequence.is_some() || self.seals.len() < quorum || !has_books {
            return;
        }
        self.sequence = Some(env.record.sealed);
        env.record.sealed += 1;
        let late: Vec<_> = self.filings.values().filter_map(|filing| filing.pending).collect();
        late.into_iter().for_each(|id| self.remove_dealing(id));
        let contributors: PartySet = self.accepted().map(|input| input.dealer).collect();
        let filers: PartySet = self.filings.keys().copied().collect();
        env.record.late_dealers = (env.record.late_dealers | filers) - contributors;
    }
}

impl Ledger {
    pub(crate) fn apply_session(&mut self, author: Party, vote: Vote) -> Result<(), Rejected> {
        match vote {
            Vote::Approve(terms) => self.approve(author, terms)?,
            Vote::Cancel(name) => self.withdraw(author, &name),
        }
        Ok(())
    }

    fn approve(&mut self, author: Party, terms: Terms) -> Result<(), Rejected> {
        Rejected::Malformed.unless(terms.fit())?;
        Rejected::NameTaken.unless(!self.names.contains(&terms.name))?;
        self.withdraw(author, &terms.name);
        let own: Vec<_> = self.approvals.iter().filter(|(_, by)| by.contains(author)).collect();
        if own.len() >= MAX_APPROVALS {
            let oldest = own[0].0.name.clone();
            self.withdraw(author, &oldest);
        }
        match self.approvals.iter_mut().find(|(known, _)| *known == terms) {
            Some((_, by)) => _ = by.insert(author),
            None => self.approvals.push((terms, [author].into_iter().collect())),
        }
        Ok(())
    }

    fn withdraw(&mut self, author: Party, name: &str) {
        self.approvals.retain_mut(|(terms, by)| {
            if terms.name == name {
                by.remove(author);
            }
            !by.is_empty()
        });
    }
}
