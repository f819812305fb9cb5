//! The exchange that all releases share.

use crate::cluster::{Cluster, PATIENCE};
use bytes::Bytes;
use std::{sync::mpsc, time::Duration};
use tidewater_base::{Digest, Identity, PublicKey};
use tidewater_net::{Config, Membership, Network, NoticeBoard, Port};

/// A node under rules of its own, whose notice is the caller's roster, repeated so often.
fn node(cluster: &Cluster, party: usize, key_of: &Identity, repeats: usize) -> Network {
    let (own, listen) = (&cluster.identities[party], cluster.addresses[party].parse().unwrap());
    let port = Port::open(Config {
        listen,
        members: 4,
        mbit_s: 100,
        mtu: None,
        access: Default::default(),
    })
    .unwrap();
    port.post(NoticeBoard {
        address: tidewater_net::NO_ADDRESS.into(),
        link_key: key_of.secrets.link_key(),
        readers: own.roster.cards().iter().map(|card| card.link_key).collect(),
        notice: Box::new(move |roster| roster.0.repeat(repeats).into()),
    });
    let rules = Digest([party as u8; 32]);
    port.join(Membership::new(own, cluster.addresses.clone(), rules), drop).unwrap()
}

/// What comes, if anything does before the exchange is over.
fn ask(cluster: &Cluster, from: &Network, to: usize) -> Option<(Bytes, PublicKey)> {
    let (reply, notices) = mpsc::channel();
    from.port().ask(cluster.callee(to), Digest([7; 32]), move |notice, key| {
        drop(reply.send((notice, key)))
    });
    let notice = notices.recv_timeout(PATIENCE + Duration::from_secs(30));
    assert_ne!(notice, Err(mpsc::RecvTimeoutError::Timeout));
    notice.ok()
}

#[test]
fn a_member_under_other_rules_gets_the_notice_from_any_key_and_a_stranger_gets_none() {
    let (cluster, strangers) = (Cluster::new(), Identity::for_tests(4, 99));
    let member = node(&cluster, 0, &cluster.identities[0], 1);
    let stranger = node(&cluster, 1, &strangers[1], 30_000);
    let key = strangers[1].roster.cards()[1].link_key;
    assert_eq!(ask(&cluster, &member, 1), Some((vec![7; 960_000].into(), key)));
    assert_eq!(ask(&cluster, &stranger, 0), None);
    assert!(member.peers().iter().all(|peer| !peer.up));
}

#[test]
fn an_endless_notice_is_dropped() {
    let cluster = Cluster::new();
    let nodes = [0, 1].map(|party| node(&cluster, party, &cluster.identities[party], 70_000));
    assert_eq!(ask(&cluster, &nodes[0], 1), None);
}
