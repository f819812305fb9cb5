//! An early seal drops no book, and comes at most a second early.

use super::{Breach, Promise, Tally};
use bytes::Bytes;
use std::time::Duration;
use tidewater_base::{Party, Roster};
use tidewater_protocol::{Clock, Cutoff, Ledger, Limits, Motion, Vote, session};

fn early(vote: &Vote) -> Option<u64> {
    match vote {
        Vote::In(_, Motion::Session(session::Motion::Early(Cutoff::At(time)))) => Some(*time),
        _ => None,
    }
}

/// Takes a vote of an honest party.
pub(crate) fn voted(party: Party, clock: Clock, vote: &Vote) -> Result<(), Breach> {
    let is_near = |time: u64| clock.unix >= Duration::from_secs(time.saturating_sub(1));
    let why = || format!("party {party} casts {vote:?} at {:?}", clock.unix);
    Promise::Acceptance.require(early(vote).is_none_or(is_near), why)
}

/// The ledger as it would be after a commit if nobody had voted early, if anybody has.
pub(super) fn without_early_votes(
    roster: &Roster,
    before: &Ledger,
    votes: &[(Party, Bytes)],
) -> Option<Ledger> {
    let is_early = |vote: &Bytes| Vote::decode(vote).as_ref().and_then(early).is_some();
    let mut open = before.sessions.values().filter(|session| !session.is_sealed());
    let stands = open.any(|session| session.closing.early != session.closing.seals);
    (stands || votes.iter().any(|(_, vote)| is_early(vote))).then(|| {
        let (mut ledger, mut votes) = (before.clone(), votes.to_vec());
        ledger.sessions.values_mut().for_each(|it| it.closing.early = it.closing.seals);
        // Junk takes as much of its author's allowance.
        votes.iter_mut().filter(|(_, vote)| is_early(vote)).for_each(|(_, vote)| vote.clear());
        ledger.apply(roster, &Limits::tiny(), &votes);
        ledger
    })
}

/// Holds the ledger against that one. A book with even one ack is pending, so none of those is left out.
pub(super) fn compare(
    patient: &Ledger,
    real: &Ledger,
    quorum: usize,
    tally: &mut Tally,
) -> Result<(), Breach> {
    for open in patient.sessions.values().filter(|session| !session.is_sealed()) {
        let Some(session) = real.sessions.get(&open.id) else { continue };
        let has_pending = open.filings.values().any(|filing| filing.pending.is_some())
            || !open.filers.books.is_empty();
        if session.is_sealed() {
            tally.count("early seals");
            let is_sound =
                !has_pending && !open.closing.is_late && open.closing.extensions.is_empty();
            let why =
                || format!("{} is sealed early, and a book may have missed it", open.terms.name);
            Promise::Acceptance.require(is_sound, why)?;
        } else if has_pending && session.closing.early.len() >= quorum && !open.closing.is_late {
            tally.count("early seals held off");
        }
    }
    Ok(())
}
