//! A liar whose votes contradict the honest ones. Its log's filter makes the forks.

use crate::scene::{Lie, Scene};
use tidewater_base::{Committee, Digest, Revision};
use tidewater_protocol::{
    Effects, Motion, Vote, avss,
    decisions::{self, Decision, Subject, Value},
    membership, online, preprocessing, session,
};

pub(super) struct Equivocate;

impl Lie for Equivocate {
    /// The contradiction goes first, because the ledger often keeps an author's first word.
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        let committee = scene.identity.committee();
        let votes = effects.votes.iter().filter_map(|vote| contradiction(committee, vote));
        let mut false_votes: Vec<_> = votes.map(|vote| scene.lie(vote)).collect();
        for vote in false_votes.iter_mut().filter(|_| scene.cast.is_rash) {
            if let Vote::Decision(decisions::Vote::Decide(_, decision)) = vote {
                // Above the true one, so that it counts wherever it is ordered.
                decision.revision =
                    Revision::new(decision.revision.get() + 2).unwrap_or(Revision::MAX);
            }
        }
        effects.votes.splice(..0, false_votes);
    }
}

/// A vote that cannot be true if `vote` is, where there is one.
pub(crate) fn contradiction(committee: Committee, vote: &Vote) -> Option<Vote> {
    let mut vote = vote.clone();
    match &mut vote {
        // With as high a number, the liar's own engine would give way to it. Only a rash one risks that.
        Vote::Decision(decisions::Vote::Decide(Subject::Approval(_), decision)) => {
            let lower = Revision::try_from(decision.revision.get().checked_sub(1)?).ok()?;
            *decision = Decision::start(lower, Value::Digest(Digest::default()))
        }
        Vote::Terms(terms) => terms.proposal = Digest::default(),
        Vote::Membership(own) => own.stage = membership::Stage::Approved,
        Vote::In(_, Motion::Avss(avss::Motion::Judge { fault, .. })) => {
            *fault = if *fault == avss::Fault::Nobody {
                avss::Fault::Dealer
            } else {
                avss::Fault::Nobody
            }
        }
        Vote::In(_, Motion::Preprocessing(preprocessing::Motion::Grade(_, good, _))) => {
            *good = committee.all() - *good
        }
        Vote::In(_, Motion::Online(online::Motion::Checkpoint(.., reached))) => {
            reached.opened.digest = Digest::default()
        }
        Vote::In(_, Motion::Session(session::Motion::Computed(outcome))) => {
            *outcome = Digest::default()
        }
        _ => return None,
    }
    Some(vote)
}
