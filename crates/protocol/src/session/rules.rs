//! The rules of a session: its approval, its inputs and its seal.

use super::{
    Ending, Stance, Votes, Word,
    state::{Session, SessionPhase, Terms},
};
use crate::{
    Cutoff, MAX_NAME, Rejected,
    ledger::{Env, Ledger},
    limits::{MAX_SECTIONS, MAX_TERMS},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Digest, Party, PartySet, codec};
use tidewater_evidence::End;

impl Terms {
    /// Whether the ledger would keep them.
    pub(crate) fn fit(&self) -> bool {
        self.name.len() <= MAX_NAME
            && self.sections.len() <= MAX_SECTIONS
            && codec::encode(self).len() <= MAX_TERMS
    }
}

/// A vote on which sessions there are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// Open a session on these terms. It is the author's [`Word`] with this serial number.
    Approve(Terms, u64),
    /// Cancel the author's approval of this name, likewise. It does not end a session that has opened.
    Cancel(String, u64),
    /// Drop the author's approval of this name to make room. That is no word of the bank's.
    Shed(String),
    /// The same as `Approve`, from a bank that has voted on this session already, as under an earlier roster.
    ApproveWith(Terms, u64, Votes),
}

/// A vote on a session itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// This cut-off has come.
    Seal(Cutoff),
    /// The author has delivered the certified result, and saved any signed root of the filers' seats.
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
    /// The author has saved the outcome with this digest, and would sign it.
    Computed(Digest),
    /// Later sessions should give their stock up, as some member has no disk for this one beside it.
    MakeWay,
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
                Rejected::WrongPhase.unless(self.is_undecided())?;
                self.abandons.take(author, stance)?;
            }
            Motion::Cancel(stance) => {
                Rejected::WrongPhase.unless(!self.is_sealed())?;
                self.cancels.take(author, stance)?;
            }
            Motion::Computed(outcome) => self.note_computed(env.committee, author, outcome)?,
            Motion::MakeWay => {
                Rejected::WrongPhase.unless(self.is_undecided())?;
                Rejected::Repeated.unless(self.preprocessing.wants_way.insert(author))?;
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
        env.record.spoilage.forgive(env.record.sealed);
        let late: Vec<_> = self.filings.values().filter_map(|filing| filing.pending).collect();
        late.into_iter().for_each(|id| self.remove_dealing(id));
        let contributors: PartySet = self.accepted().map(|input| input.dealer).collect();
        // A bank that began a book and did not finish it is likely to be late with its lots too.
        let begun: PartySet = self.filings.keys().copied().collect();
        env.record.late_dealers = (env.record.late_dealers | begun) - contributors;
    }
}

impl Ledger {
    pub(crate) fn apply_session(&mut self, author: Party, vote: Vote) -> Result<(), Rejected> {
        match vote {
            Vote::Approve(terms, serial) => {
                self.take_approval(author, terms, serial, Votes::default())?
            }
            Vote::ApproveWith(terms, serial, votes) => {
                self.take_approval(author, terms, serial, votes)?
            }
            Vote::Cancel(name, serial) => {
                self.take_word(author, &name, Word { serial, proposal: None })?;
                self.withdraw(author, &name);
            }
            Vote::Shed(name) => self.withdraw(author, &name),
        }
        self.trim_words(author);
        Ok(())
    }

    fn take_approval(
        &mut self,
        author: Party,
        terms: Terms,
        serial: u64,
        votes: Votes,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(terms.fit())?;
        self.take_word(author, &terms.name, Word { serial, proposal: Some(terms.proposal) })?;
        let words = &mut self.words[author];
        words.opposed.extend(votes.cancels.then(|| terms.name.clone()));
        words.timings.extend(votes.timing.map(|timing| (terms.name.clone(), timing)));
        if !self.names.contains(&terms.name) {
            self.approve(author, terms);
        }
        Ok(())
    }

    /// Drops the sessions that a quorum has delivered or cancelled.
    pub(crate) fn end_sessions(&mut self, committee: Committee) {
        for (_, session) in self.sessions.extract_if(.., |_, session| session.is_over(committee)) {
            if !session.is_sealed() {
                self.record.end_for_filers(&session, End::Cancelled);
                self.record.note_end(session.terms.name.clone(), session.terms.proposal);
                self.names.end(session.terms.name, Ending::Cancelled);
            }
        }
    }
}
