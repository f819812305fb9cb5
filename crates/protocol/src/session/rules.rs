//! The rules of a session: its approval, its inputs and its seal.

use super::{
    Ending, Stance,
    state::{Session, SessionPhase, Terms},
};
use crate::{
    Cutoff, Limits, MAX_APPROVALS, MAX_NAME, NameTag, Rejected, Usage,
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
    /// An earlier roster used this name so, and no transfer lists it.
    Recall(NameTag, Usage),
}

/// A vote on a session itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// This cut-off has come.
    Seal(Cutoff),
    /// The author has delivered the certified result.
    Done,
    /// The author's clock was wrong: this cut-off has not come.
    Unseal(Cutoff),
    /// The author is for, or no longer for, abandoning the sealed session.
    Abandon(Stance),
    /// The author is for, or no longer for, cancelling the session before its seal.
    Cancel(Stance),
    /// The session is late for this cut-off, and the remaining books have had their time.
    Close(Cutoff),
    /// Move the cut-off to this many seconds since the Unix epoch, or to any earlier time.
    Extend(u64),
    /// The author may have signed the outcome. No rule reads this: the block that carries it is what a
    /// backup from before the signature lacks.
    Signed,
}

impl Session {
    fn is_over(&self, committee: Committee) -> bool {
        let votes = if self.is_sealed() { self.done } else { self.cancels.voters() };
        votes.len() >= committee.quorum()
    }

    pub(crate) fn apply_session(
        &mut self,
        env: &Env,
        author: Party,
        motion: Motion,
    ) -> Result<(), Rejected> {
        match motion {
            Motion::Seal(cutoff) => {
                self.closing.about(cutoff)?.seals.insert(author);
            }
            Motion::Unseal(cutoff) => self.closing.about(cutoff)?.seals.remove(author),
            Motion::Close(cutoff) => {
                self.closing.about(cutoff)?.closes.insert(author);
            }
            Motion::Extend(time) => {
                Rejected::WrongPhase.unless(!self.is_sealed())?;
                self.closing.extend(env.committee, author, time)?;
            }
            Motion::Abandon(stance) => {
                Rejected::WrongPhase.unless(matches!(self.phase(), SessionPhase::Sealed(_)))?;
                self.abandons.take(author, stance)?;
            }
            Motion::Cancel(stance) => {
                Rejected::WrongPhase.unless(!self.is_sealed())?;
                self.cancels.take(author, stance)?;
            }
            Motion::Signed => {
                self.signers.insert(author);
            }
            Motion::Done => {
                self.done.insert(author);
            }
        }
        Ok(())
    }

    /// The common subset: a quorum of seal votes, and every input complete by then.
    pub(crate) fn seal(&mut self, env: &mut Env) {
        if self.is_sealed() {
            return;
        }
        let books = self.accepted().count();
        if books >= env.committee.quorum() {
            self.enter_phase(SessionPhase::Open);
        }
        self.closing.note_lateness(env.committee, books);
        // A convict can file no book.
        let expected = env.committee.n - env.record.convicts.len();
        if !self.closing.is_due(env.committee, books, expected) {
            return;
        }
        self.enter_phase(SessionPhase::Sealed(env.record.sealed));
        env.record.sealed += 1;
        let late: Vec<_> = self.filings.values().filter_map(|filing| filing.pending).collect();
        late.into_iter().for_each(|id| self.remove_dealing(id));
        let contributors: PartySet = self.accepted().map(|input| input.dealer).collect();
        // A bank that began a book and did not finish it is likely to be late with its lots too.
        let begun: PartySet = self.filings.keys().copied().collect();
        env.record.late_dealers = (env.record.late_dealers | begun) - contributors;
    }
}

impl Ledger {
    pub(crate) fn apply_session(
        &mut self,
        committee: Committee,
        limits: &Limits,
        author: Party,
        vote: Vote,
    ) -> Result<(), Rejected> {
        match vote {
            Vote::Approve(terms) => self.approve(author, terms)?,
            Vote::Cancel(name) => self.withdraw(author, &name),
            Vote::Recall(name, usage) => self.recall(committee, limits, author, name, usage)?,
        }
        Ok(())
    }

    /// Drops the sessions that a quorum has delivered or cancelled.
    pub(crate) fn end_sessions(&mut self, committee: Committee) {
        for (_, session) in self.sessions.extract_if(.., |_, session| session.is_over(committee)) {
            if !session.is_sealed() {
                self.ended.insert(session.terms.name, Ending::Cancelled);
            }
        }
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
            Some((_, by)) => {
                by.insert(author);
            }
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
