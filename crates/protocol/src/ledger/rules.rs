//! Applies a commit: hands each vote to its protocol's rules, then draws the consequences.

use super::{Env, Ledger, Session};
use crate::{Limits, Motion, Rejected, Vote};
use bytes::Bytes;
use tidewater_base::{Committee, Party, Roster};

impl Ledger {
    /// Applies one commit of the log, and returns the author of each ignored vote, with the reason.
    pub fn apply(
        &mut self,
        roster: &Roster,
        limits: &Limits,
        votes: &[(Party, Bytes)],
    ) -> Vec<(Party, Rejected)> {
        let committee = roster.committee();
        let mut allowances = vec![limits.votes_per_party * committee.n; committee.n];
        let (mut rejected, was_closed) = (Vec::new(), self.is_closed());
        for &(author, ref vote) in votes {
            if let Err(reason) = self.count(roster, limits, author, &mut allowances[author], vote) {
                rejected.push((author, reason));
            }
        }
        self.end_sessions(committee);
        self.follow_roster_decisions(roster);
        self.open_sessions(roster, limits);
        self.settle_sessions(committee, limits);
        self.list_seats_roots(roster);
        self.list_annexes(roster);
        self.open_lots(committee, limits);
        self.settle_membership(roster);
        self.settle_carried(committee);
        self.settle_kept(committee, limits);
        if self.is_closed() && !was_closed {
            self.leave_bases(roster);
        }
        rejected
    }

    /// A session's seal may wait for a night that it reads, or for disk, so each sees what this commit has done to the older ones.
    fn settle_sessions(&mut self, committee: Committee, limits: &Limits) {
        let with_books = self.sessions.values().filter(|session| session.has_receipts()).count();
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            let may_seal = self.may_seal(committee, &self.sessions[&id]);
            let env = &mut Env { committee, limits, record: &mut self.record };
            let session = self.sessions.get_mut(&id).expect("only older ones end here");
            let was_sealed = session.is_sealed();
            session.settle(env, with_books, may_seal);
            let just_sealed = session.is_sealed() && !was_sealed;
            self.note_overtaking(committee, id, just_sealed);
        }
    }

    /// Counts one vote against its author's allowance for the commit, which bounds the work that
    /// junk can cause. An honest party that runs out casts the rest again.
    fn count(
        &mut self,
        roster: &Roster,
        limits: &Limits,
        author: Party,
        allowance: &mut usize,
        vote: &[u8],
    ) -> Result<(), Rejected> {
        let committee = roster.committee();
        *allowance = allowance.checked_sub(1).ok_or(Rejected::Rationed)?;
        let vote = Vote::decode(vote).ok_or(Rejected::Undecodable)?;
        // These look at what every party has approved.
        if !matches!(vote, Vote::In(..)) {
            *allowance = allowance.saturating_sub(committee.n);
        }
        match vote {
            Vote::Terms(terms) => self.list_terms(author, &roster.cards()[author].name, terms),
            Vote::Decision(vote) => self.apply_decision(roster, author, vote),
            Vote::Membership(vote) => self.apply_membership(author, vote),
            Vote::Coin(successor, vote) => self.apply_coin(committee, author, successor, vote),
            Vote::KeptEnding(name) => self.note_kept_ending(committee, author, &name),
            Vote::Tested(approval, finding) => self.note_finding(author, approval, finding),
            Vote::Offer(bytes) => self.budget.offer(author, bytes),
            Vote::Series(prefix, vote) => self.apply_series(roster, author, &prefix, vote),
            Vote::In(id, motion) if !self.sessions.contains_key(&id) => {
                self.apply_to_keeper((committee, limits), author, id, motion)
            }
            Vote::In(id, motion) => {
                if let Some(session) = self.sessions.get(&id).filter(|_| motion.adds_book()) {
                    Rejected::Full.unless(self.has_disk_for_book(committee, session))?;
                }
                let session = self.sessions.get_mut(&id).ok_or(Rejected::NoSession)?;
                let mut env = Env { committee, limits, record: &mut self.record };
                session.apply(&mut env, author, motion)?;
                self.begin_keeping(roster, id);
                Ok(())
            }
        }
    }
}

impl Session {
    fn apply(&mut self, env: &mut Env, author: Party, motion: Motion) -> Result<(), Rejected> {
        match motion {
            Motion::Avss(motion) => self.apply_avss(env, author, motion),
            Motion::Dispersal(motion) => self.apply_dispersal(author, motion),
            Motion::Preprocessing(motion) => self.apply_preprocessing(env, author, motion),
            Motion::Filers(motion) => self.apply_filers(env, author, motion),
            Motion::Annex(motion) => self.apply_annex(env, author, motion),
            Motion::Kept(_) => Err(Rejected::WrongPhase),
            Motion::Online(motion) => self.apply_online(env, author, motion),
            Motion::Session(motion) => self.apply_session(env, author, motion),
        }
    }

    /// Draws the consequences of the votes so far. So many sessions have books.
    fn settle(&mut self, env: &mut Env, with_books: usize, may_seal: bool) {
        self.drop_convicts(env);
        self.complete_dealings(env);
        self.settle_books(env);
        self.seal(env, may_seal);
        self.settle_lots(env);
        self.narrow_window(env);
        self.settle_attempt(env);
        self.settle_folds(env);
        self.open_repairs(env, with_books);
    }
}
