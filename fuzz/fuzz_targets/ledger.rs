//! The vote decoder, and a ledger at any moment of a night.
//!
//! Any party may cast any motion, which is more than the protocol must bear, and reaches states
//! that need a quorum. The ledger must not panic, lose track of what it refers to, or use a slice
//! twice.

#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Party;
use tidewater_fuzz::{LIAR, PARTIES, Script, night::NIGHT};
use tidewater_lies::arbitrary::Arbitrary;
use tidewater_protocol::{Ledger, Limits, Motion, Vote, ledger::Session, online};

const MAX_STEPS: usize = 64;

/// One vote, from any set of parties.
fn arbitrary_votes(script: &mut Script, ledger: &Ledger) -> Vec<(Party, Bytes)> {
    let (voters, identity) = (script.byte(), &NIGHT.identities[script.below(PARTIES)]);
    let vote = Arbitrary::new(script, identity, ledger).vote();
    // The ledger rightly trusts the sizes in these once a quorum agrees on them.
    let sized = matches!(
        vote,
        Vote::Terms(..) | Vote::In(_, Motion::Online(online::Motion::Checkpoint(..)))
    );
    let votes = |party: &Party| if sized { *party == LIAR } else { voters >> party & 1 == 1 };
    (0..PARTIES).filter(votes).map(|party| (party, vote.encode())).collect()
}

fn edited_vote(script: &mut Script) -> Option<(Party, Bytes)> {
    let votes = &NIGHT.moments[script.below(NIGHT.moments.len())].next;
    let (_, original) = votes.get(script.below(votes.len()))?;
    Some((LIAR, script.edit(original)))
}

fn check(session: &Session) {
    for dealing in session.avss.dealings.values() {
        assert_eq!(session.shape_of(dealing).dealer, dealing.dealer);
        assert!(dealing.dispersed.values().all(|blob| session.blobs.contains_key(blob)));
    }
    assert!(session.accepted().all(|input| input.complete));
    for lot in session.preprocessing.lots.values() {
        assert!(lot.dealings.values().all(|dealing| session.avss.dealings.contains_key(dealing)));
        assert!(lot.products().all(|(_, blob)| session.blobs.contains_key(&blob)));
    }
    assert!(
        session
            .online
            .attempt
            .setbacks
            .burnt
            .iter()
            .all(|lot| session.preprocessing.lots[lot].is_burnt())
    );
    let (mut used, mut ends) = (BTreeSet::new(), BTreeMap::new());
    for entry in &session.online.attempt.tape {
        assert!(used.insert(entry.lot), "a lot is on the tape twice");
        let is_barren = session
            .preprocessing
            .lots
            .get(&entry.lot)
            .is_some_and(|lot| lot.live_kings().is_empty());
        assert!(entry.spans.is_empty() || !is_barren);
        for (&item, span) in &entry.spans {
            assert_eq!(
                ends.insert(item, span.end).unwrap_or(0),
                span.start,
                "places must follow on"
            );
        }
    }
}

fuzz_target!(|data: &[u8]| {
    let mut script = Script(data);
    let moments = &NIGHT.moments[script.below(NIGHT.moments.len())..];
    let (mut ledger, mut recorded) = (moments[0].ledger.clone(), moments.iter());
    let mut votes = Vec::new();
    for _ in 0..MAX_STEPS {
        let Some(kind) = script.step(8) else { break };
        match kind % 4 {
            0 => votes.extend(arbitrary_votes(&mut script, &ledger)),
            1 => votes.extend(recorded.next().into_iter().flat_map(|moment| moment.next.clone())),
            2 => votes.extend(edited_vote(&mut script)),
            _ => votes.push((LIAR, Bytes::copy_from_slice(script.bytes()))),
        }
        // The other kinds leave the commit open, so that votes meet an unsettled ledger too.
        if kind < 4 {
            ledger.apply(&NIGHT.identities[LIAR].roster, &Limits::tiny(), &votes);
            votes.clear();
            ledger.check(NIGHT.identities[LIAR].committee(), &Limits::tiny()).unwrap();
            ledger.sessions.values().for_each(check);
        }
    }
    let snapshot = ledger.snapshot();
    assert_eq!(Ledger::restore(&snapshot).map(|restored| restored.snapshot()), Some(snapshot));
});
