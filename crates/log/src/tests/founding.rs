//! The key generation.

use super::cluster::{Cluster, ms};
use crate::wire::{Charter, Dealing, Message};
use crate::{Config, store};
use tidewater_base::{Disk, Identity, MemoryDisk, PartySet, codec};

fn assert_one_charter(cluster: &mut Cluster) {
    let charters: Vec<_> =
        cluster.nodes.iter_mut().map(|node| node.disk.get(store::CHARTER)).collect();
    assert!(charters[0].is_some() && charters.iter().all(|charter| *charter == charters[0]));
}

fn assert_stalled_on(cluster: &Cluster, node: usize, parties: &[usize]) {
    let status = cluster.log(node).status();
    assert!(!status.founded && !cluster.nodes[node].caught_up);
    assert_eq!(status.waiting_for, parties.iter().copied().collect::<PartySet>());
}

/// A dealing under this party's name, with pads that nobody in this consortium can remove.
fn undecryptable(n: usize, dealer: usize) -> Dealing {
    Dealing::new(&Identity::for_tests(n, 999)[dealer])
}

#[test]
fn it_names_the_absent_member_and_ends_when_that_one_comes() {
    let mut cluster = Cluster::stopped(5, 1, Config::tiny());
    for node in [3, 0, 4, 1] {
        cluster.start(node);
        cluster.vote(node, 8);
        cluster.settle();
    }
    assert_stalled_on(&cluster, 0, &[2]);
    cluster.start(2);
    cluster.finish();
    assert_one_charter(&mut cluster);
}

#[test]
fn a_crash_or_a_wipe_at_any_step_leads_to_the_same_key() {
    for steps in (0..110).step_by(3) {
        let mut cluster = Cluster::stopped(4, steps, Config::tiny());
        (0..4).for_each(|node| cluster.start(node));
        (0..steps).for_each(|_| _ = cluster.step(ms(1000)));
        for node in [1, 2] {
            cluster.crash(node);
        }
        cluster.nodes[2].disk = MemoryDisk::default();
        for node in [2, 1] {
            cluster.start(node);
        }
        cluster.finish();
        assert_one_charter(&mut cluster);
    }
}

#[test]
fn a_bad_dealing_stalls_it_with_the_dealer_named() {
    let mut cluster = Cluster::stopped(4, 2, Config::tiny());
    let bad = Message::Dealing(undecryptable(4, 3)).encode();
    cluster.scheduler = Box::new(move |_, packet, _| {
        if (packet.from, packet.to) == (3, 0) && matches!(packet.message(), Message::Dealing(_)) {
            packet.bytes = bad.clone();
        }
        Some(ms(5))
    });
    (0..4).for_each(|node| cluster.start(node));
    cluster.settle();
    assert_stalled_on(&cluster, 0, &[3]);
    assert_stalled_on(&cluster, 1, &[0]);
    cluster.heal();
    cluster.break_link(0, 3);
    cluster.finish();
    assert_one_charter(&mut cluster);
}

#[test]
fn two_valid_dealings_by_one_dealer_found_nobody() {
    let mut cluster = Cluster::stopped(4, 3, Config::tiny());
    // Dealings follow from the secrets, so other secrets give another valid one.
    let mut other = cluster.nodes[3].identity.clone();
    other.secrets = tidewater_base::Secrets::from_seed([9; 32]);
    let second = Message::Dealing(Dealing::new(&other)).encode();
    cluster.scheduler = Box::new(move |_, packet, _| {
        if (packet.from, packet.to) == (3, 0) && matches!(packet.message(), Message::Dealing(_)) {
            packet.bytes = second.clone();
        }
        Some(ms(5))
    });
    (0..4).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.heal();
    // A restart must not let a party endorse a second sum.
    cluster.crash(0);
    cluster.start(0);
    cluster.settle();
    assert_stalled_on(&cluster, 0, &[1, 2, 3]);
    assert_stalled_on(&cluster, 1, &[0]);
}

#[test]
fn an_endorsement_shown_to_one_party_reaches_all() {
    let mut cluster = Cluster::stopped(4, 4, Config::tiny());
    cluster.scheduler = Box::new(|_, packet, _| {
        let is_dealing = matches!(packet.message(), Message::Dealing(_));
        (packet.from != 3 || packet.to == 0 || is_dealing).then_some(ms(5))
    });
    (0..4).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_complete(&[0, 1, 2]);
    assert_one_charter(&mut cluster);
}

#[test]
fn a_charter_needs_every_endorsement() {
    let mut cluster = Cluster::founded(4, 5, Config::tiny());
    let mut bytes = cluster.nodes[0].disk.get(store::CHARTER).unwrap().to_vec();
    let opens = |bytes: &[u8]| {
        codec::decode::<Charter>(bytes).unwrap().open(&cluster.nodes[1].identity).is_some()
    };
    assert!(opens(&bytes));
    *bytes.last_chunk_mut::<40>().unwrap().first_mut().unwrap() ^= 1;
    assert!(!opens(&bytes));
}
