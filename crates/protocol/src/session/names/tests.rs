//! On a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::{Endings, Results, Vote};
use crate::{
    Command, Cutoff, NameTag, Proposal, Refusal, Rejected, Terms, Usage, UsedNames,
    archive::{LISTING, Listed, Place},
    bench::{Bench, Station},
    member::{desk::Desk, proposals::Proposals},
    membership::{self, Approval},
    session::{Motion, Stance},
};
use tidewater_base::{Digest, Party};
use tidewater_program::Job;

fn recall(author: Party, name: &str) -> (Party, crate::Vote) {
    (author, Vote::Recall(NameTag::of(name), Usage::Sealed).into())
}

fn used(names: &[(&str, Usage)]) -> UsedNames {
    names.iter().map(|(name, usage)| (NameTag::of(name), *usage)).collect()
}

#[test]
fn a_transfer_lists_what_its_roster_used_and_what_t_plus_one_recalled_in_time() {
    let mut bench = Bench::open(0);
    let lies = bench.commit(["a", "b", "c"].map(|name| recall(6, name)));
    assert_eq!(lies, [Rejected::Rationed]);
    bench.commit([recall(5, "a"), recall(5, "b"), recall(0, "b")]);
    bench.cast(0..5, Motion::Cancel(Stance(1)));
    let approval = Some(Approval { successor: Digest([7; 32]), until: 1 });
    bench.commit((0..5).map(|author| (author, membership::Vote { serial: 0, approval }.into())));
    assert_eq!(bench.commit([recall(0, "a")]), [Rejected::WrongPhase]);
    assert_eq!(
        bench.ledger.used_names(),
        used(&[("b", Usage::Sealed), ("night", Usage::Cancelled)])
    );
}

#[test]
fn a_name_from_an_earlier_roster_is_taken_on_the_word_of_t_plus_one() {
    let mut bench = Bench::open(0);
    let night = bench.session().terms.clone();
    let approve = |name: &str, author| {
        (author, Vote::Approve(Terms { name: name.into(), ..night.clone() }, 1).into())
    };
    bench.commit((0..4).map(|author| approve("b", author)));
    bench.commit([recall(6, "a"), recall(6, "b"), recall(5, "a"), recall(5, "b"), recall(0, "b")]);
    assert_eq!(bench.commit((0..5).map(|author| approve("a", author))), []);
    assert_eq!(bench.commit((0..5).map(|author| approve("b", author))), [Rejected::NameTaken; 5]);
    assert!(bench.ledger.session_named("a").is_some() && bench.ledger.session_named("b").is_none());
    assert!(bench.ledger.approvals.is_empty());

    // A recall that comes too late leaves the session as it is.
    bench.commit([recall(0, "a")]);
    assert!(bench.ledger.recalls.is_empty() && bench.ledger.session_named("a").is_some());
    assert_eq!(bench.commit([approve("a", 5)]), []);
}

#[test]
fn a_desk_refuses_a_recalled_or_listed_name_and_drops_its_earlier_approval() {
    let mut bench = Bench::open(0);
    let mut station = Station::new(&bench, 0);
    let mut desk = Desk::load(&mut station.disk);
    let results = Results::load(&mut station.disk, &bench.members[0]);
    let mut proposals = Proposals::open(&mut station.disk);
    let mut approve = |bench: &Bench, station: &mut Station, desk: &mut Desk, name: &str| {
        let source = "input x: integer in 0 .. 9\noutput total: integer = sum(x)".into();
        let job = Job { source, ..Job::default() }.into();
        let proposal = Proposal { name: name.into(), job, cutoff: Cutoff::Manual, cold: false };
        let command = Command::Approve(proposal);
        station.turn(bench, |cx, _| desk.command(cx, &mut proposals, &results, command)).map(drop)
    };
    desk.endings.inherit(used(&[("listed", Usage::Sealed)]));
    bench.commit([recall(5, "recalled"), recall(6, "recalled")]);
    approve(&bench, &mut station, &mut desk, "recalled").unwrap();
    approve(&bench, &mut station, &mut desk, "free").unwrap();

    bench.commit([recall(1, "recalled")]);
    station.turn(&bench, |cx, _| desk.advance(cx, &results));
    station.order(&mut bench);
    for name in ["recalled", "listed"] {
        let refusal = approve(&bench, &mut station, &mut desk, name);
        assert!(matches!(refusal, Err(Refusal::Closed(_))), "{name}: {refusal:?}");
    }
    assert_eq!(Vec::from_iter(desk.orders.approvals.keys()), ["free"]);
    assert_eq!(Vec::from_iter(bench.ledger.approvals.iter().map(|it| &it.0.name)), ["free"]);
}

/// Three members joined at days 0, 3 and 4, and a transfer lists day 7.
fn after_recalls() -> Bench {
    let mut bench = Bench::open(0);
    let mut members = [0, 3, 4].map(|first| {
        let mut station = Station::new(&bench, first);
        for (index, sequence) in (0..).zip(first as u64..8) {
            let place = Place { roster: Digest([1; 32]), sequence };
            let listed = Listed { name: format!("day-{sequence}"), place, abandoned: false };
            LISTING.put(&mut station.disk, &index, &listed);
        }
        let results = Results::load(&mut station.disk, &bench.members[first]);
        let mut endings = Endings::default();
        endings.inherit(used(&[("day-7", Usage::Sealed)]));
        (station, results, endings)
    });
    for _ in 0..10 {
        for (station, results, endings) in &mut members {
            station.turn(&bench, |cx, _| endings.advance(cx, results));
            station.order(&mut bench);
        }
    }
    bench
}

/// The founder alone has the oldest results, which must not use its room up.
#[test]
fn members_recall_the_results_that_no_transfer_lists() {
    let bench = after_recalls();
    assert_eq!(
        bench.ledger.recalled,
        used(&["day-4", "day-5", "day-6"].map(|it| (it, Usage::Sealed)))
    );
    assert_eq!(Endings::default().usage(&bench.ledger, "day-4"), Some(Usage::Sealed));
}

/// A known issue. Only its verdict could prove the name, and that is not for later members to see.
#[test]
#[should_panic(expected = "the name is free")]
fn a_name_from_before_an_upgrade_is_barred_although_only_t_members_have_its_result() {
    assert!(
        Endings::default().usage(&after_recalls().ledger, "day-3").is_some(),
        "the name is free"
    );
}
