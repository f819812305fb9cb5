//! On a [`Bench`] of seven parties that have upgraded: t is 2 and a quorum is 5.

use super::{Name, Vote, names::KnownNames};
use crate::{
    Ending, NameTag, Refusal, Rejected, Usage,
    archive::{ENDED, LISTING, Listed, Place},
    bench::{Bench, Station},
    name_digest,
    results::Results,
};
use std::sync::Arc;
use tidewater_base::{Digest, Identity, Party, Upgrade};

fn upgraded() -> Bench {
    let mut bench = Bench::open(0);
    let roster = Arc::new(bench.members[0].roster.upgraded(Upgrade { from: 4, to: 5 }));
    for member in &mut bench.members {
        *member = Identity::new(roster.clone(), member.secrets.clone()).unwrap();
    }
    bench
}

fn bring(author: Party, name: &str) -> (Party, crate::Vote) {
    (author, Vote::Names(vec![(Name::Plain(name.into()), Usage::Sealed)]).into())
}

#[test]
fn an_epoch_leaves_what_it_used_and_what_t_plus_one_brought_in_time() {
    let mut bench = upgraded();
    let lies = bench.commit(["a", "b", "c"].map(|name| bring(6, name)));
    assert_eq!(lies, [Rejected::Rationed]);
    bench.commit([bring(5, "a"), bring(5, "b"), bring(0, "b")]);
    bench.cancel("night", 0..5);
    bench.choose_successor();
    assert_eq!(bench.commit([bring(0, "a")]), [Rejected::WrongPhase]);
    let left = [("b".into(), Usage::Sealed), ("night".into(), Usage::Cancelled)];
    assert_eq!(bench.ledger.lasting().unwrap().names.plain, left.into());
}

#[test]
fn a_name_from_before_the_upgrade_is_taken_on_the_word_of_t_plus_one() {
    let mut bench = upgraded();
    bench.approve("b", 0..4);
    bench.commit([bring(6, "a"), bring(6, "b"), bring(5, "a"), bring(5, "b"), bring(0, "b")]);
    assert_eq!(bench.approve("a", 0..5), []);
    assert_eq!(bench.approve("b", 0..5), [Rejected::NameTaken; 10]);
    assert!(bench.ledger.session_named("a").is_some() && bench.ledger.session_named("b").is_none());
    assert!(bench.ledger.approvals.is_empty());

    // A witness that comes too late leaves the session as it is.
    bench.commit([bring(0, "a")]);
    assert!(bench.ledger.names.earlier().usage("a").is_none());
    assert!(bench.approve("a", 5..6).len() == 1, "only its terms come too late");
}

#[test]
fn a_member_refuses_a_name_that_it_saw_end_until_the_others_have_opened_it() {
    let mut bench = upgraded();
    let disk = &mut Station::new(&bench, 0).disk;
    ENDED.put(disk, &name_digest("old"), &("old".into(), Ending::Cancelled));
    let known = KnownNames::load(disk);
    assert_eq!(
        known.refusal(&bench.ledger, "old"),
        Some(Refusal::Ended("old".into(), Ending::Cancelled))
    );
    assert_eq!(known.refusal(&bench.ledger, "new"), None);
    bench.approve("old", 1..6);
    assert_eq!(known.refusal(&bench.ledger, "old"), None);
}

/// Three members joined at days 0, 3 and 4, and a transfer lists day 7. The founder alone has the oldest
/// results, which must not use its room up.
#[test]
fn members_bring_the_names_that_t_plus_one_know_and_no_others() {
    let mut bench = upgraded();
    let mut members = [0, 3, 4].map(|first| {
        let mut station = Station::new(&bench, first);
        for (index, sequence) in (0..).zip(first as u64..8) {
            let place = Place { roster: Digest([1; 32]), sequence };
            let listed = Listed { name: format!("day-{sequence}"), place, abandoned: false };
            LISTING.put(&mut station.disk, &index, &listed);
        }
        let results = Results::load(&mut station.disk, &bench.members[first]);
        let mut known = KnownNames::load(&mut station.disk);
        known.learn([(NameTag::of("day-7"), Usage::Sealed)].into(), Default::default());
        (station, results, known)
    });
    let mut is_done = [false; 3];
    for _ in 0..10 {
        for (at, (station, results, known)) in members.iter_mut().enumerate() {
            is_done[at] = station.turn(&bench, |cx, _| known.advance(cx, results));
            station.order(&mut bench);
        }
    }
    assert_eq!(is_done, [true; 3], "names without witnesses hold the inheritance up");
    let is_used =
        |day| bench.ledger.names.earlier().usage(&format!("day-{day}")) == Some(Usage::Sealed);
    assert_eq!(Vec::from_iter((0..8).filter(|day| is_used(*day))), [4, 5, 6, 7]);
}
