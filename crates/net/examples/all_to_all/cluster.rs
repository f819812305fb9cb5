//! Starts the nodes and accounts for what they cost.

use crate::Settings;
use bytes::Bytes;
use std::{
    fs,
    net::UdpSocket,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
        mpsc::{Receiver, channel},
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity, Party};
use tidewater_net::{
    Conditions, Config, Event, Impairment, Lane, MAX_MESSAGE, Membership, Network, Port,
};

/// A message with this tag stops its receiver's network thread for [`PAUSE`], as SIGSTOP would.
pub const STOP: u64 = u64::MAX;
pub const PAUSE: Duration = Duration::from_secs(2);

/// A message that arrived.
pub struct Arrival {
    pub from: Party,
    pub tag: u64,
    pub len: usize,
    pub at: Instant,
}

pub struct Node {
    pub me: Party,
    pub delay: Duration,
    pub impairment: Impairment,
    pub network: Network,
    pub arrivals: Mutex<Receiver<Arrival>>,
}

pub struct Cluster {
    /// The live nodes.
    pub nodes: Vec<Node>,
    filler: Bytes,
    pub breaks: Arc<AtomicUsize>,
}

impl Cluster {
    pub fn start(settings: &Settings) -> Self {
        let n = settings["n"] as usize;
        let start = Instant::now();
        let live = n - settings["dead"] as usize;
        let sockets: Vec<_> = (0..n).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        let addresses: Vec<_> = sockets.iter().map(|udp| udp.local_addr().unwrap()).collect();
        let breaks = Arc::new(AtomicUsize::new(0));
        let mut sockets = sockets.into_iter();
        let start_node = |identity: Identity| {
            let me = identity.me;
            let spread = (settings["far"] - settings["near"]) * me as f64 / (live - 1) as f64;
            let conditions = Conditions {
                delay: Duration::from_secs_f64((settings["near"] + spread) / 1e3),
                jitter: Duration::from_secs_f64(settings["jitter"] / 1e3),
                packet_jitter: Duration::from_secs_f64(settings["packet_jitter"] / 1e3),
                loss_percent: settings["loss"],
                mbit_s: Some(settings["mbit"] as u32),
                down_mbit_s: Some(settings["down"] as u32)
                    .filter(|_| me == 0 && settings["down"] > 0.0),
                queue: Some(Duration::from_secs_f64(settings["queue"] / 1e3)),
                ..Conditions::default()
            };
            let impairment = Impairment::new(conditions);
            let config = Config {
                listen: addresses[me],
                members: n,
                mbit_s: settings["budget"] as u32,
                mtu: Some(settings["mtu"] as u16).filter(|&mtu| mtu > 0),
                access: Default::default(),
            };
            let (sender, arrivals) = channel();
            let breaks = breaks.clone();
            let sink = move |event| match event {
                Event::Message { from, bytes, .. } => {
                    let tag = u64::from_le_bytes(*bytes.first_chunk().unwrap());
                    let _ =
                        sender.send(Arrival { from, tag, len: bytes.len(), at: Instant::now() });
                    if tag == STOP {
                        thread::sleep(PAUSE);
                    }
                }
                Event::Down(_) => _ = breaks.fetch_add(1, Ordering::Relaxed),
                Event::Up(_) => {}
            };
            drop(sockets.next());
            let addresses = addresses.iter().map(ToString::to_string).collect();
            let membership = Membership::new(&identity, addresses, Digest([0; 32]));
            let port = Port::open_impaired(config, impairment.clone()).unwrap();
            let network = port.join(membership, sink).unwrap();
            Node {
                me,
                delay: conditions.delay,
                impairment,
                network,
                arrivals: Mutex::new(arrivals),
            }
        };
        let nodes: Vec<_> =
            Identity::for_tests(n, 1).into_iter().take(live).map(start_node).collect();
        // The dead keep their ports, so that no other program gets their packets.
        sockets.for_each(std::mem::forget);
        for node in &nodes {
            while node.network.peers().iter().filter(|peer| peer.up).count() < live - 1 {
                thread::sleep(Duration::from_millis(20));
            }
        }
        // Let the links' set-up end, and a quiet spell begin.
        let linked = start.elapsed();
        thread::sleep(Duration::from_secs(3));
        println!("linked in {:.1} s", linked.as_secs_f64());
        Self { nodes, filler: vec![7; MAX_MESSAGE].into(), breaks }
    }

    /// The other live nodes, starting after `node`.
    pub fn peers(&self, node: &Node) -> impl Iterator<Item = Party> {
        (node.me + 1..self.nodes.len()).chain(0..node.me)
    }

    /// The one-way delay from a node.
    pub fn delay(&self, from: Party) -> Duration {
        self.nodes[from].delay
    }

    pub fn send(&self, from: &Node, to: Party, lane: Lane, tag: u64, len: usize) {
        let head = Bytes::copy_from_slice(&tag.to_le_bytes());
        from.network.send(to, lane, head, self.filler.slice(8..len));
    }

    /// Runs `work` for every node at once.
    pub fn each<T: Send>(&self, work: impl Fn(&Node) -> T + Sync) -> Vec<T> {
        thread::scope(|scope| {
            let threads: Vec<_> =
                self.nodes.iter().map(|node| scope.spawn(|| work(node))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    /// Runs a workload that returns the bytes it delivered, and prints its cost.
    pub fn measure(&self, workload: impl FnOnce() -> usize) {
        let sent = || self.nodes.iter().map(|node| node.network.bytes_sent()).sum::<u64>();
        let datagrams = || self.nodes.iter().map(|node| node.network.packets_sent()).sum::<u64>();
        let datagrams_before = datagrams();
        let start = Instant::now();
        let cpu_before = cpu_seconds();
        let sent_before = sent();
        let delivered = workload() as f64;
        let cpu = cpu_seconds() - cpu_before;
        let sent = (sent() - sent_before) as f64;
        print!("{:.2} cores", cpu / start.elapsed().as_secs_f64());
        if delivered > 0.0 {
            print!(", {:.2} CPU s/GB, {:.3} bytes a byte", cpu / delivered * 1e9, sent / delivered);
            print!(
                ", {:.0} packets a MB",
                (datagrams() - datagrams_before) as f64 / delivered * 1e6
            );
        }
        let links: Vec<_> = self
            .nodes
            .iter()
            .flat_map(|node| node.network.peers())
            .filter(|peer| peer.up)
            .collect();
        let packets: u64 = links.iter().map(|link| link.packets_sent).sum();
        let lost: u64 = links.iter().map(|link| link.packets_lost).sum();
        println!(
            ", {packets} QUIC packets, {:.2}% resent, slowest link {:.1} Mbit/s, {} breaks",
            100.0 * lost as f64 / packets as f64,
            links.iter().map(|link| link.mbit_s).fold(f64::INFINITY, f64::min),
            self.breaks.load(Ordering::Relaxed),
        );
    }
}

/// User and system time of this process, on Linux.
fn cpu_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
