//! Whole foundings, with absentees, crashes and cheats.

mod cluster;

use crate::{
    Charter, Purpose,
    agreement::log_name,
    dealing::Dealing,
    holder::CHARTER,
    rules::{Rejected, Tally, Vote},
    wire::Message,
};
use cluster::Cluster;
use rand::Rng;
use std::time::Duration;
use tidewater_base::{Disk, Identity, MemoryDisk, Party, PartySet};
use tidewater_log::Input;

/// A dealing whose shares for the victims are wrong.
fn rigged(dealer: &Identity, victims: &[Party]) -> Dealing {
    let mut dealing = Dealing::new(dealer, [dealer.me as u8; 32]);
    victims.iter().for_each(|victim| dealing.padded[*victim][0] ^= 1);
    dealing
}

/// The charter and the dealings on member 0's disk.
fn held(cluster: &mut Cluster, purpose: Purpose) -> (Charter, Vec<Dealing>) {
    let name = log_name(&cluster.members[0].roster, purpose);
    CHARTER.get(cluster.disk(0), &name).unwrap()
}

#[test]
fn five_of_seven_found_and_the_other_two_join_later_and_are_needed() {
    let mut cluster = Cluster::new(7, 1);
    cluster.start(0..4);
    cluster.settle();
    let status = cluster.log(0).status();
    assert!(!status.founded);
    assert_eq!(status.waiting_for, PartySet::from_iter([4, 5, 6]));
    cluster.start([4]);
    cluster.assert_founded(&[0, 1, 2, 3, 4]);
    assert!(cluster.disk(0).keys("log/blocks").iter().all(|key| {
        key.contains(&cluster.log(0).founding.charter().unwrap().digest().to_string())
    }));
    (0..2).for_each(|party| cluster.crash(party));
    cluster.start(5..7);
    cluster.assert_founded(&[2, 3, 4, 5, 6]);
}

#[test]
fn crashes_and_a_wipe_at_any_step_lead_to_one_key() {
    for seed in 0..60 {
        let mut cluster = Cluster::new(4, seed);
        cluster.start(0..4);
        for _ in 0..2 {
            (0..cluster.rng.random_range(0..200)).for_each(|_| _ = cluster.step());
            let down = [0, cluster.rng.random_range(1..4)];
            down.iter().for_each(|party| cluster.crash(*party));
            *cluster.disk(0) = MemoryDisk::default();
            cluster.start(down);
        }
        cluster.assert_founded(&[0, 1, 2, 3]);
    }
}

#[test]
fn a_bare_quorum_founds_though_no_member_runs_for_as_long_as_the_logs_wait() {
    for seed in 0..5 {
        let mut cluster = Cluster::new(4, seed);
        cluster.start(0..3);
        // Each process lives for about a dozen rounds.
        for restarts in 0.. {
            cluster.run_for(Duration::from_millis(150));
            if (0..3).all(|party| cluster.log(party).status().founded) {
                break;
            }
            assert!(restarts < 30, "seed {seed} is not founded");
            cluster.crash(restarts % 3);
            cluster.start([restarts % 3]);
        }
        cluster.assert_founded(&[0, 1, 2]);
    }
}

#[test]
fn a_second_founding_of_one_roster_makes_another_key() {
    let charters = [0, 1].map(|draws| {
        let mut cluster = Cluster::new(4, 2);
        (0..draws).for_each(|_| _ = cluster.rng.random::<u64>());
        cluster.start(0..4);
        cluster.settle();
        cluster.log(0).founding.charter().unwrap().digest()
    });
    assert_ne!(charters[0], charters[1]);
}

#[test]
fn members_that_hold_two_charters_of_rehearsals_serve_with_one_key() {
    let mut cluster = Cluster::new(4, 9);
    let rehearse = |cluster: &mut Cluster, parties: &[Party], wiped: &[Party]| {
        (0..4).for_each(|party| cluster.crash(party));
        wiped.iter().for_each(|party| *cluster.disk(*party) = MemoryDisk::default());
        cluster.start_for(Purpose::Rehearsal, parties.iter().copied());
        cluster.settle();
        let last = cluster.log(parties[parties.len() - 1]);
        assert!(last.status().founded);
        last.founding.charter().unwrap().digest()
    };
    let first = rehearse(&mut cluster, &[0, 1, 2], &[]);
    assert_ne!(rehearse(&mut cluster, &[1, 2, 3], &[1, 2]), first);
    let taken = cluster.log(3).dealt().unwrap();
    assert_eq!(rehearse(&mut cluster, &[0, 1], &[1]), first);
    // Only a block of the roster's own log has a share of a coin.
    assert!(!cluster.has_run_log);
    (0..4).for_each(|party| cluster.crash(party));
    cluster.start(0..4);
    cluster.assert_founded(&[0, 1, 2, 3]);
    (0..4).for_each(|party| cluster.crash(party));
    cluster.start_heirs(&taken, 0..4);
    cluster.assert_founded(&[0, 1, 2, 3]);
    assert!(cluster.has_run_log && cluster.log(0).dealt() == Some(taken));
}

#[test]
fn a_charter_whose_dealings_are_gone_keeps_no_latecomer_from_the_next() {
    let mut cluster = Cluster::new(4, 9);
    let [gone, next] = [(); 2].map(|()| {
        (0..3).for_each(|party| *cluster.disk(party) = MemoryDisk::default());
        cluster.start_for(Purpose::Rehearsal, 0..3);
        cluster.settle();
        (0..3).for_each(|party| cluster.crash(party));
        held(&mut cluster, Purpose::Rehearsal).0
    });
    assert_ne!(gone.digest(), next.digest());
    cluster.start_for(Purpose::Rehearsal, [3]);
    let bytes = Purpose::Rehearsal.wrap(Message::Charter(gone).encode());
    cluster.feed(3, Some(Input::Message { from: 0, bytes }));
    cluster.start_for(Purpose::Rehearsal, 1..3);
    cluster.settle();
    assert_eq!(cluster.log(3).founding.charter().map(Charter::digest), Some(next.digest()));
}

#[test]
fn nothing_of_a_rehearsal_counts_for_service() {
    let mut cluster = Cluster::new(4, 10);
    cluster.start_for(Purpose::Rehearsal, 0..3);
    cluster.start([3]);
    cluster.settle();
    let (charter, dealings) = held(&mut cluster, Purpose::Rehearsal);
    for purpose in [Purpose::Rehearsal, Purpose::Service] {
        let charter = Message::Charter(Charter { purpose, ..charter.clone() });
        for message in [charter].into_iter().chain(dealings.iter().cloned().map(Message::Dealing)) {
            cluster.feed(3, Some(Input::Message { from: 0, bytes: message.encode() }));
        }
    }
    assert!(cluster.log(3).founding.charter().is_none());
}

#[test]
fn latecomers_with_wrong_shares_are_mended_by_the_others_and_remember_it() {
    let mut cluster = Cluster::new(7, 3);
    for cheat in 0..2 {
        cluster.start_cheat(rigged(&cluster.members[cheat], &[5, 6]));
    }
    cluster.start(2..5);
    cluster.settle();
    let dealers = &cluster.log(2).founding.charter().unwrap().dealings;
    assert!(dealers.contains_key(&0) && dealers.contains_key(&1));
    (0..2).for_each(|cheat| cluster.crash(cheat));
    cluster.start(5..7);
    cluster.assert_founded(&[2, 3, 4, 5, 6]);
    assert!(cluster.seen.iter().any(|(_, it)| matches!(it, Message::Shares(s) if s.len() == 2)));
    (2..7).for_each(|party| cluster.crash(party));
    cluster.start([6]);
    assert!(cluster.log(6).status().founded);
}

#[test]
fn dealings_that_wrong_too_many_are_left_out() {
    let mut cluster = Cluster::new(7, 4);
    for cheat in 0..2 {
        cluster.start_cheat(rigged(&cluster.members[cheat], &[2, 3, 4]));
    }
    cluster.start(2..7);
    cluster.assert_founded(&[2, 3, 4, 5, 6]);
    assert!(cluster.log(2).founding.charter().unwrap().dealings.keys().all(|dealer| *dealer >= 2));
}

#[test]
fn a_false_complaint_opens_no_share() {
    let mut cluster = Cluster::new(4, 5);
    cluster.start(0..4);
    cluster.settle();
    let (_, dealings) = held(&mut cluster, Purpose::Service);
    // Its own value shows a right share, and another member's value is not its own.
    for whose in [0, 2] {
        let complaints =
            dealings.iter().map(|it| (it.dealer, it.complain(&cluster.members[whose])));
        let bytes = Message::Complaints(complaints.collect()).encode();
        cluster.feed(1, Some(Input::Message { from: 0, bytes }));
        assert_eq!(cluster.seen.pop(), Some((1, Message::Shares([].into()))));
    }
}

#[test]
fn a_charter_needs_a_quorum_of_signatures_on_its_dealings() {
    let mut cluster = Cluster::new(4, 6);
    cluster.start(0..4);
    cluster.settle();
    let genuine = cluster.log(0).founding.charter().unwrap();
    let roster = &cluster.members[0].roster;
    let mut thin = genuine.clone();
    let mut altered = genuine.clone();
    thin.signatures.pop_first();
    altered.dealings.pop_first();
    assert!(genuine.is_valid(roster) && !thin.is_valid(roster) && !altered.is_valid(roster));
    assert!(!genuine.is_valid(&Identity::for_tests(4, 7)[0].roster));
}

#[test]
fn each_refused_vote_has_its_reason() {
    let members = Identity::for_tests(4, 8);
    let mut tally = Tally::default();
    let roster = &members[0].roster;
    let deal = |party: Party, entropy| Vote::Deal(Dealing::new(&members[party], [entropy; 32]));
    let mut copied = Dealing::new(&members[0], [0; 32]);
    copied.dealer = 1;
    assert_eq!(tally.apply(roster, 1, deal(0, 0)), Err(Rejected::Malformed));
    assert_eq!(tally.apply(roster, 1, Vote::Deal(copied)), Err(Rejected::Malformed));
    assert_eq!(tally.apply(roster, 0, deal(0, 0)), Ok(()));
    assert_eq!(tally.apply(roster, 0, deal(0, 1)), Err(Rejected::Surplus));
    (1..3).for_each(|party| tally.apply(roster, party, deal(party, 2)).unwrap());
    assert_eq!(tally.apply(roster, 3, deal(3, 3)), Err(Rejected::Surplus));
    let early = Vote::Sign(members[0].sign(tally.draft.digest()));
    assert_eq!(tally.apply(roster, 0, early.clone()), Err(Rejected::WrongSignature));
    for author in [0, 0, 1, 2] {
        assert!(tally.draft.dealings.is_empty());
        tally.apply(roster, author, tally.ack_of(roster.committee().all())).unwrap();
    }
    assert!(tally.draft.dealings.keys().eq(&[0, 1]));
    assert_eq!(tally.apply(roster, 0, early), Err(Rejected::WrongSignature));
}

#[test]
fn an_ack_from_another_fork_of_a_rehearsal_counts_for_nothing() {
    let members = Identity::for_tests(4, 8);
    let roster = &members[0].roster;
    let [sound, mut other] = [&[][..], &[1, 2, 3]].map(|victims| {
        let mut tally = Tally::new(Purpose::Rehearsal);
        tally.apply(roster, 0, Vote::Deal(rigged(&members[0], victims))).unwrap();
        tally
    });
    let ack = sound.ack_of(PartySet::from_iter([0]));
    assert_eq!(other.apply(roster, 1, ack), Err(Rejected::OtherDealings));
}

#[test]
fn a_dealing_fits_a_vote_and_its_digest_saves_what_is_reckoned() {
    for n in [4, 100, tidewater_base::MAX_PARTIES] {
        let own = &Identity::for_tests(n, 0)[0];
        let bytes = tidewater_base::codec::encode(&rigged(own, &[])).len();
        let saved = (own.committee().t() + 1) * (bytes - 32);
        assert!(bytes < tidewater_log::MAX_VOTE / 2);
        assert!(saved >= crate::least_key_bytes(own.committee()));
    }
}

#[test]
fn heirs_mend_wrong_shares_and_order_votes_under_a_new_name_with_no_founding() {
    let mut cluster = Cluster::new(7, 3);
    for cheat in 0..2 {
        cluster.start_cheat(rigged(&cluster.members[cheat], &[5, 6]));
    }
    cluster.start(2..5);
    cluster.settle();
    let mut dealt = cluster.log(2).dealt().unwrap();
    assert_eq!(dealt.outline(), cluster.log(2).founding.charter().unwrap().outline(dealt.roster));
    let share = |cluster: &Cluster| cluster.log(2).founding.coin().unwrap().share(1);
    for from in [6, 7] {
        let (before, step) = (share(&cluster), tidewater_base::Upgrade { from, to: from + 1 });
        let roster = std::sync::Arc::new(cluster.members[0].roster.upgraded(step));
        cluster = Cluster::new(7, 3);
        for own in &mut cluster.members {
            *own = Identity::new(roster.clone(), own.secrets.clone()).unwrap();
        }
        cluster.start_heirs(&dealt, [6, 5, 4, 3, 2]);
        cluster.assert_founded(&[2, 3, 4, 5, 6]);
        assert!(cluster.seen.iter().any(|(_, it)| matches!(it, Message::Complaints(_))));
        assert!(cluster.seen.iter().all(|(_, it)| *it != Message::WantCharter));
        assert!(share(&cluster) != before);
        dealt = cluster.log(6).dealt().unwrap();
    }
}
