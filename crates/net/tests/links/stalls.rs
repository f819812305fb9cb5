//! A host that stands still again and again is not taken for a narrow link, by itself or by its peers.

use crate::{
    cluster::{Cluster, Node, pattern, wan},
    lockstep::{eventually, now, sleep, start, stop},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    ops::Range,
    time::{Duration, Instant},
};
use tidewater_net::{Conditions, Config, Event, Lane, NO_ADDRESS};

const MS: Duration = Duration::from_millis(1);
/// A stalled path holds the packets of this long, if it overflows.
const ROOM: Duration = Duration::from_millis(12);

/// What becomes of a host's packets while it stands still.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stall {
    /// Its process neither sends nor reads.
    Stopped,
    /// All are lost, both ways.
    Lost,
    /// Those that it sends wait for the stall's end.
    Held,
    /// The first of those wait, and the rest are lost.
    Overflow,
}

/// What the hub sends to each peer, beside a block of the log every 0.3 s.
#[derive(Clone, Copy, Debug)]
enum Load {
    /// Bulk without end.
    Bulk,
    /// Urgent messages of so many bytes, and the next once two thirds have arrived.
    Rounds(usize),
    /// So many bytes four times a second, as from an engine that cannot fill the uplink.
    Pieces(usize),
    /// Nothing, while every peer sends it bulk.
    Gather,
}

/// Node 0, the hub, and peers that have no links to each other. Their delays are those of the standard WAN.
struct Star {
    nodes: Vec<Node>,
    paths: Vec<Conditions>,
    /// How each node stalls, if it does, and its present or next stall.
    stalls: Vec<Option<(Stall, Range<Instant>)>>,
    rng: StdRng,
}

/// What a run has come to, in Mbit/s.
struct Rates {
    /// What has reached each node.
    arrived: Vec<f64>,
    /// What the load's senders have sent, and the mean of the hub's budget.
    sent: f64,
    budget: f64,
    /// The mean of the rate that the hub has allowed each link.
    allowed: Vec<f64>,
}

impl Star {
    fn new(n: usize, mbit_s: u32, hub: Conditions) -> Self {
        let cluster = Cluster::of(n);
        let spoke = |party: usize| wan(50 + 350 * party as u64 / n as u64, 1.0);
        let paths: Vec<_> = [hub].into_iter().chain((1..n).map(spoke)).collect();
        let node = |party| {
            let mut membership = cluster.member(party);
            let mut config = Config { mbit_s, ..cluster.config(party) };
            if party > 0 {
                membership.addresses[1..].fill(NO_ADDRESS.into());
                config.members = 2;
            }
            start(membership, config, paths[party])
        };
        let nodes: Vec<_> = (0..n).map(node).collect();
        let told = || nodes[0].network.peers().into_iter().filter_map(|peer| peer.incoming_mbit_s);
        eventually("a report on every link", || told().count() == n - 1);
        sleep(Duration::from_secs(3));
        Self { nodes, paths, stalls: vec![None; n], rng: StdRng::seed_from_u64(1) }
    }

    fn set_path(&mut self, party: usize, path: Conditions) {
        self.paths[party] = path;
        self.nodes[party].impairment.set(path);
    }

    /// Has these nodes stand still for half of the time, about 0.1 s at once.
    fn stall(&mut self, parties: Range<usize>, how: Stall) {
        self.stalls[parties].fill(Some((how, now()..now())));
    }

    fn pass_a_millisecond(&mut self) {
        for (party, stall) in self.stalls.iter_mut().enumerate() {
            let Some((how, span)) = stall else { continue };
            if span.end <= now() {
                let start = now() + MS * self.rng.random_range(30..170);
                *span = start..start + MS * self.rng.random_range(30..170);
            }
            let mut path = self.paths[party];
            match how {
                _ if !span.contains(&now()) => {}
                Stall::Stopped => stop(party, span.end - now()),
                Stall::Lost => path.cut_off = true,
                Stall::Overflow if now() - span.start > ROOM => path.loss_percent = 100.0,
                Stall::Held | Stall::Overflow => path.delay += span.end - now(),
            }
            self.nodes[party].impairment.set(path);
        }
        sleep(MS);
    }

    fn run(&mut self, load: Load, seconds: u32) -> Rates {
        let (n, steps) = (self.nodes.len(), 100 * seconds);
        let mbit_s = |bytes: usize| bytes as f64 * 8e-6 / f64::from(seconds);
        let sent = |nodes: &[Node]| nodes.iter().map(|node| node.network.bytes_sent()).sum::<u64>();
        let senders = if let Load::Gather = load { 1..n } else { 0..1 };
        let sent_before = sent(&self.nodes[senders.clone()]);
        let mut rates =
            Rates { arrived: vec![0.0; n], sent: 0.0, budget: 0.0, allowed: vec![0.0; n] };
        let message = pattern(50_000);
        let lane = if let Load::Rounds(_) = load { Lane::Prompt } else { Lane::Bulk };
        let (mut rounds, mut received) = (0, vec![0; n]);
        for step in 0..steps {
            let hub = &self.nodes[0];
            let is_round_over = 3 * received.iter().filter(|&&it| it >= rounds).count() >= 2 * n;
            if let Load::Rounds(len) = load
                && is_round_over
            {
                rounds += len / message.len();
            }
            for (to, peer) in hub.network.peers().iter().enumerate().skip(1) {
                let wanted = match load {
                    Load::Bulk => 20usize.saturating_sub(hub.network.backlog(to) / message.len()),
                    Load::Rounds(len) if is_round_over => len / message.len(),
                    Load::Pieces(len) if step % 25 == 0 => len / message.len(),
                    Load::Rounds(_) | Load::Pieces(_) | Load::Gather => 0,
                };
                (0..wanted).for_each(|_| hub.send(to, lane, message.clone()));
                let spoke = &self.nodes[to];
                if matches!(load, Load::Gather) && spoke.network.backlog(0) < 20 * message.len() {
                    (0..10).for_each(|_| spoke.send(0, Lane::Bulk, message.clone()));
                }
                if step % 30 == 0 {
                    hub.send(to, Lane::Log, pattern(300));
                }
                rates.allowed[to] += peer.mbit_s / f64::from(steps);
            }
            rates.budget += hub.network.uplink_mbit_s() / f64::from(steps);
            (0..10).for_each(|_| self.pass_a_millisecond());
            for (party, node) in self.nodes.iter().enumerate() {
                for event in node.events.try_iter() {
                    let Event::Message { bytes, lane: its_lane, .. } = event else { continue };
                    rates.arrived[party] += mbit_s(bytes.len());
                    received[party] += usize::from(its_lane == lane);
                }
            }
        }
        rates.sent = mbit_s((sent(&self.nodes[senders]) - sent_before) as usize);
        rates
    }
}

impl Rates {
    fn total(&self) -> f64 {
        self.arrived.iter().sum()
    }
}

/// The Mbit/s that every node may send.
const CEILING: u32 = 200;

/// Whether the rates pass a test in any five seconds from ten to forty after such stalls have begun. The first
/// stall may still cut a rate, which must then recover.
fn holds_beside_stalls(
    n: usize,
    stalled: Range<usize>,
    how: Stall,
    test: fn(&Rates) -> bool,
) -> bool {
    let mut star = Star::new(n, CEILING, wan(100, 1.0));
    star.stall(stalled, how);
    star.run(Load::Bulk, 10);
    (0..6).any(|_| test(&star.run(Load::Bulk, 5)))
}

/// Whether the hub has most of its budget, and over half of what its stalls leave of that arrives.
fn is_unslowed(rates: &Rates) -> bool {
    rates.budget > 120.0 && rates.total() > 50.0
}

#[test]
fn a_host_that_stalls_keeps_its_budget_among_seven() {
    for how in [Stall::Lost, Stall::Overflow] {
        assert!(holds_beside_stalls(7, 0..1, how, is_unslowed), "{how:?}");
    }
}

#[test]
fn a_host_keeps_its_budget_among_a_hundred_where_a_stall_swallows_whole_stints() {
    assert!(holds_beside_stalls(100, 0..1, Stall::Lost, is_unslowed));
}

#[test]
fn a_host_that_sends_only_short_pieces_regains_its_budget() {
    let mut star = Star::new(25, 1000, wan(100, 1.0));
    star.stall(0..1, Stall::Held);
    star.run(Load::Pieces(100_000), 15);
    assert!((0..12).any(|_| star.run(Load::Pieces(100_000), 5).budget > 700.0));
}

#[test]
fn a_peer_that_stalls_still_gets_its_share() {
    let has_its_share = |rates: &Rates| rates.arrived[1] > 0.3 * rates.arrived[6];
    assert!(holds_beside_stalls(7, 1..2, Stall::Lost, has_its_share));
}

#[test]
fn stalls_of_an_idle_host_leave_its_budget_alone() {
    let mut star = Star::new(7, CEILING, wan(100, 1.0));
    star.stall(0..1, Stall::Lost);
    star.run(Load::Rounds(0), 20);
    let rates = star.run(Load::Rounds(0), 5);
    assert!(rates.budget > 150.0, "{} Mbit/s", rates.budget);
}

#[test]
fn an_uplink_that_narrows_is_found_although_its_host_has_stalled() {
    let mut star = Star::new(7, CEILING, wan(100, 1.0));
    star.stall(0..1, Stall::Lost);
    star.run(Load::Bulk, 5);
    star.stalls.fill(None);
    star.set_path(0, Conditions { mbit_s: Some(20), ..wan(100, 1.0) });
    star.run(Load::Bulk, 8);
    let rates = star.run(Load::Bulk, 5);
    assert!(rates.sent < 30.0, "{} Mbit/s are sent", rates.sent);
}

#[test]
fn a_budget_that_has_sunk_recovers_on_urgent_rounds_alone() {
    let mut star = Star::new(7, CEILING, wan(100, 1.0));
    let rounds = Load::Rounds(3_000_000);
    star.set_path(0, Conditions { mbit_s: Some(20), ..wan(100, 1.0) });
    star.run(rounds, 10);
    assert!(star.run(rounds, 2).budget < 50.0);
    star.set_path(0, wan(100, 1.0));
    assert!((0..10).any(|_| star.run(rounds, 5).budget > 60.0));
}

/// A known issue.
#[test]
#[should_panic(expected = "known issue 290")]
fn a_thin_host_that_stalls_keeps_its_budget() {
    let mut star = Star::new(7, 2, wan(100, 1.0));
    star.stall(0..1, Stall::Lost);
    star.run(Load::Bulk, 30);
    assert!(star.run(Load::Bulk, 30).budget > 1.7, "known issue 290");
}

/// Prints the hub's budget every five seconds, and what arrives, in the case that `CASE` describes.
///
/// That begins with the members and their `mbit_s`, as in `100 200 Lost`. Any of these may follow.
///
/// | Word | Meaning |
/// | --- | --- |
/// | A [`Stall`], and `peers` | The hub stalls so, or else its first peers do |
/// | `line=`, `in=`, `down=` | The Mbit/s of the hub's uplink, its downlink, and those peers' downlinks |
/// | `queue=`, `delay=` | The milliseconds of their queues, and the hub's delay |
/// | `narrows`, `widens` | The hub's line holds only from the start on, or only until then |
/// | `rounds=`, `pieces=`, `gather` | The [`Load`], in kB |
#[test]
#[ignore = "a benchmark"]
fn survey() {
    let case = std::env::var("CASE").unwrap();
    let words: Vec<_> = case.split(' ').collect();
    let (n, mbit_s): (usize, u32) = (words[0].parse().unwrap(), words[1].parse().unwrap());
    let has = |word: &str| words.contains(&word);
    let number =
        |name: &str| words.iter().find_map(|it| it.strip_prefix(name)?.parse::<u32>().ok());
    let plain = wan(number("delay=").unwrap_or(100).into(), 1.0);
    let narrow = Conditions {
        mbit_s: number("line="),
        down_mbit_s: number("in="),
        queue: number("queue=").map(|ms| MS * ms),
        ..plain
    };
    let load = match (number("rounds="), number("pieces=")) {
        (Some(kb), _) => Load::Rounds(1000 * kb as usize),
        (_, Some(kb)) => Load::Pieces(1000 * kb as usize),
        _ if has("gather") => Load::Gather,
        _ => Load::Bulk,
    };
    let mut star =
        Star::new(n, mbit_s, if has("narrows") || has("widens") { plain } else { narrow });
    if has("narrows") {
        star.run(Load::Bulk, 4);
        star.set_path(0, narrow);
    } else if has("widens") {
        star.set_path(0, narrow);
        star.run(Load::Rounds(mbit_s as usize * 100_000 / n), 12);
        star.set_path(0, plain);
    }
    let peers = 1..2 + n / 25;
    for party in peers.clone() {
        star.set_path(
            party,
            Conditions { down_mbit_s: number("down="), queue: narrow.queue, ..star.paths[party] },
        );
    }
    for how in [Stall::Stopped, Stall::Lost, Stall::Held, Stall::Overflow] {
        if has(&format!("{how:?}")) {
            star.stall(if has("peers") { peers.clone() } else { 0..1 }, how);
        }
    }
    let runs: Vec<_> = (0..6).map(|_| star.run(load, 5)).collect();
    let mean = |of: &dyn Fn(&Rates) -> f64| runs.iter().map(of).sum::<f64>() / 6.0;
    let budgets: Vec<_> = runs.iter().map(|it| format!("{:4.0}", it.budget)).collect();
    let of_peers = |all: &[f64]| all[peers.clone()].iter().sum::<f64>() / peers.len() as f64;
    println!(
        "| {case:42} | {} | got {:5.1} sent {:5.1} | first: got {:5.2} cap {:5.1} | last: got {:5.2} cap {:5.1}",
        budgets.join(""),
        mean(&Rates::total),
        mean(&|it| it.sent),
        mean(&|it| of_peers(&it.arrived)),
        mean(&|it| of_peers(&it.allowed)),
        mean(&|it| it.arrived[n - 1]),
        mean(&|it| it.allowed[n - 1]),
    );
}
