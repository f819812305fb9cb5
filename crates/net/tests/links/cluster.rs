//! Nodes on the loopback interface, and ways to wait for them.

use bytes::Bytes;
use std::{
    net::UdpSocket,
    sync::{
        atomic::{AtomicU8, Ordering},
        mpsc::{Receiver, channel},
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity, Party};
use tidewater_net::{
    Access, Conditions, Config, Event, Impairment, Lane, Member, Membership, Network, Permit, Port,
};

pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Node {
    pub network: Network,
    pub events: Receiver<Event>,
    pub impairment: Impairment,
}

impl Node {
    pub fn send(&self, to: Party, lane: Lane, bytes: Bytes) {
        self.network.send(to, lane, Bytes::new(), bytes);
    }

    pub fn event(&self) -> Event {
        self.events.recv_timeout(PATIENCE).expect("an event")
    }

    /// The next event, which must be a message.
    pub fn message(&self) -> (Party, Lane, Bytes, Permit) {
        match self.event() {
            Event::Message { from, lane, bytes, permit } => (from, lane, bytes, permit),
            other => panic!("expected a message, not {other:?}"),
        }
    }

    pub fn expect_up(&self, party: Party) {
        let event = self.event();
        assert!(matches!(event, Event::Up(up) if up == party), "{event:?}");
    }

    pub fn expect_down(&self, party: Party) {
        let event = self.event();
        assert!(matches!(event, Event::Down(down) if down == party), "{event:?}");
    }

    /// Joins another roster on the same port.
    pub fn also(&self, membership: Membership) -> Self {
        join(self.network.port(), membership, self.impairment.clone())
    }

    pub fn close(&self) {
        tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap()
            .block_on(self.network.port().close());
    }
}

pub struct Cluster {
    pub identities: Vec<Identity>,
    pub addresses: Vec<String>,
    pub mtu: Option<u16>,
}

impl Cluster {
    pub fn new() -> Self {
        Self::of(4)
    }

    /// Each cluster has its own loopback address, so that a port which a stopped node
    /// has left cannot be taken by another test.
    pub fn of(n: usize) -> Self {
        static CLUSTERS: AtomicU8 = AtomicU8::new(1);
        let [a, b, ..] = std::process::id().to_le_bytes();
        Self::at(&format!("127.{}.{a}.{}", b | 1, CLUSTERS.fetch_add(1, Ordering::Relaxed)), n)
    }

    pub fn at(host: &str, n: usize) -> Self {
        let sockets: Vec<_> = (0..n).map(|_| UdpSocket::bind((host, 0)).unwrap()).collect();
        let addresses = sockets.iter().map(|udp| udp.local_addr().unwrap().to_string()).collect();
        Self { identities: Identity::for_tests(n, 1), addresses, mtu: Some(1500) }
    }

    pub fn config(&self, party: Party) -> Config {
        Config {
            listen: self.addresses[party].parse().unwrap(),
            members: self.addresses.len(),
            mbit_s: 1000,
            mtu: self.mtu,
            access: Access::default(),
        }
    }

    /// A party, as the others dial it.
    pub fn callee(&self, party: Party) -> Member {
        let card = &self.identities[party].roster.cards()[party];
        Member {
            name: card.name.clone(),
            address: self.addresses[party].clone(),
            link_key: card.link_key,
        }
    }

    pub fn member(&self, party: Party) -> Membership {
        Membership::new(&self.identities[party], self.addresses.clone(), Digest([0; 32]))
    }

    pub fn start(&self, party: Party, conditions: Conditions) -> Node {
        start(self.member(party), self.config(party), conditions)
    }

    /// Parties 0 and 1, linked.
    pub fn pair(&self, conditions: Conditions) -> (Node, Node) {
        let a = self.start(0, conditions);
        let b = self.start(1, conditions);
        a.expect_up(1);
        b.expect_up(0);
        (a, b)
    }
}

pub fn start(membership: Membership, config: Config, conditions: Conditions) -> Node {
    let impairment = Impairment::new(conditions);
    let port = Port::open_impaired(config, impairment.clone()).unwrap();
    join(&port, membership, impairment)
}

pub fn join(port: &Port, membership: Membership, impairment: Impairment) -> Node {
    let (sender, events) = channel();
    let network = port.join(membership, move |event| drop(sender.send(event))).unwrap();
    Node { network, events, impairment }
}

pub fn wan(delay_ms: u64, loss_percent: f64) -> Conditions {
    Conditions { delay: Duration::from_millis(delay_ms), loss_percent, ..Conditions::default() }
}

pub fn cut_off() -> Conditions {
    Conditions { cut_off: true, ..Conditions::default() }
}

/// Bytes that differ with their position and with `len`.
pub fn pattern(len: usize) -> Bytes {
    (0..len).map(|i| ((i + len).wrapping_mul(0x9e37_79b1) >> 13) as u8).collect()
}

pub fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "never saw: {what}");
        thread::sleep(Duration::from_millis(10));
    }
}
