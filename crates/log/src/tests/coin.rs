//! The coin, and a scheduler that uses it against the commit rule.

use super::cluster::{Cluster, Packet, ms};
use crate::coin::Coin;
use crate::rule::REACH;
use crate::wire::{Body, CoinShare, Message};
use crate::{Config, Leaders};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Party, PartySet};

fn coins(cluster: &Cluster) -> Vec<Coin> {
    cluster.nodes.iter().map(|node| super::coin(&node.identity)).collect()
}

fn shares(
    coins: &[Coin],
    round: u64,
    parties: impl Iterator<Item = Party>,
) -> BTreeMap<Party, CoinShare> {
    parties.map(|party| (party, coins[party].share(round))).collect()
}

#[test]
fn any_t_plus_one_good_shares_elect_the_same_party_and_t_elect_nobody() {
    let mut coins = coins(&Cluster::started(7, 1, Config::tiny()));
    let mut leaders = BTreeSet::new();
    for round in 1..40 {
        let [low, high, few] = [0..3, 4..7, 2..4].map(|parties| shares(&coins, round, parties));
        let leader = coins[0].toss(round, &low).unwrap();
        assert_eq!(coins[1].toss(round, &high), Some(leader));
        assert_eq!(coins[2].toss(round, &few), None);
        let mut mixed = high;
        mixed.extend([(0, coins[0].share(round + 1)), (1, CoinShare([round as u8; 48]))]);
        assert_eq!(coins[3].toss(round, &mixed), Some(leader));
        leaders.insert(leader);
    }
    assert_eq!(leaders.len(), 7);
}

/// Each of these rounds holds the anchor of the one before, so they are the ones to attack.
const STRIDE: u64 = 6;
const ROUNDS: u64 = 40 * STRIDE;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Aim {
    /// In each attacked round it shows t parties' blocks so late that they may miss the last round,
    /// and starves t others so that it can still steer them. The moment that it learns the leader,
    /// it hides that block instead. It holds no message for longer than a stride.
    Anchors,
    /// In every other attacked round it keeps one slot open instead, so that the order needs the
    /// anchor that it attacks next.
    SlotsAndAnchors,
    /// The adversary hides the leader of every round, and holds any message for as long as it has
    /// another.
    EveryLeader,
}

/// Delivers every message by hand.
struct Adversary {
    aim: Aim,
    coins: Vec<Coin>,
    /// The adversary learns round r's leader from the first honest block of round r + `notice`.
    notice: u64,
    leaders: BTreeMap<u64, Party>,
    /// For each block, the newest round of each author in its history.
    clocks: BTreeMap<(u64, Party), Vec<u64>>,
}

impl Adversary {
    fn t(&self) -> usize {
        (self.coins.len() - 1) / 3
    }

    fn top(&self) -> u64 {
        self.clocks.keys().next_back().map_or(0, |(round, _)| *round)
    }

    fn observe(&mut self, body: &Body) {
        let mut clock = vec![0; self.coins.len()];
        for slot in body.parent_slots() {
            clock.iter_mut().zip(&self.clocks[&slot]).for_each(|(a, b)| *a = *b.max(a));
        }
        clock[body.author] = body.round;
        self.clocks.insert((body.round, body.author), clock);
        let round = body.round.saturating_sub(self.notice);
        if body.author >= self.t() && !self.leaders.contains_key(&round) {
            let coin_round = round + REACH as u64;
            let known = shares(&self.coins, coin_round, (0..self.t()).chain([body.author]));
            assert!(body.round != coin_round || known[&body.author] == body.share);
            self.leaders.insert(round, self.coins[0].toss(coin_round, &known).unwrap());
        }
    }

    /// How much it would rather not deliver this now.
    fn reluctance(&self, cluster: &Cluster, packet: &Packet) -> u32 {
        let Message::Block(hinted) = packet.message() else { return u32::MAX };
        let body = &hinted.block.body;
        let n = self.coins.len();
        let at = cluster.log(packet.to).status().round;
        // Half of the parties will support a hidden block, and half will not.
        let shows = |round: u64, party: Party| {
            party != packet.to
                && at < round + 3 + (packet.to % 2) as u64
                && self.clocks[&(body.round, body.author)][party] >= round
        };
        if self.aim == Aim::EveryLeader {
            let open = self.leaders.range(at.saturating_sub(REACH as u64)..);
            return open.filter(|(round, leader)| shows(**round, **leader)).count() as u32;
        }
        let attacked = body.round / STRIDE * STRIDE;
        if self.aim == Aim::SlotsAndAnchors && (attacked / STRIDE) % 2 == 1 {
            let victim = (attacked / STRIDE / 2) as usize % n;
            let kept = kept_back(n, victim, body.round - attacked, packet.to);
            return 8 * u32::from(at <= body.round && kept.contains(body.author));
        }
        let exposes = |party: Party| shows(attacked, party);
        let group = |shift: usize| {
            (0..self.t()).map(move |i| (i + shift + (attacked / STRIDE) as usize) % n)
        };
        let hides_leader = self.leaders.get(&attacked).is_some_and(|leader| exposes(*leader));
        let starves = group(self.t()).any(|party| party == packet.to);
        4 * u32::from(hides_leader) + 2 * u32::from(group(0).any(exposes)) + u32::from(starves)
    }

    /// The share of leaders in the history of every block in their last round of support.
    fn hit_rate(&self) -> f64 {
        let hits = self.leaders.range(1..=ROUNDS).filter(|&(&round, &leader)| {
            let last = round + REACH as u64;
            let mut clocks = self.clocks.range((last, 0)..(last + 1, 0));
            round.is_multiple_of(STRIDE)
                && self.clocks.contains_key(&(round, leader))
                && clocks.all(|(_, clock)| clock[leader] >= round)
        });
        hits.count() as f64 / (ROUNDS / STRIDE) as f64
    }
}

struct Outcome {
    hit_rate: f64,
    /// Each party's commits under attack, from the fewest up.
    commits: Vec<u64>,
    /// The most commits that one message released.
    burst: u64,
}

fn attack(n: usize, notice: u64, aim: Aim) -> Outcome {
    let mut cluster = Cluster::started(n, 6, Config::default());
    let coins = coins(&cluster);
    let mut adversary =
        Adversary { aim, coins, notice, leaders: Default::default(), clocks: Default::default() };
    cluster.scheduler = Box::new(|_, _, _| None);
    let mut pool = Vec::<(u64, Packet)>::new();
    let mut voted = 0;
    let mut burst = 0;
    while voted < ROUNDS + 10 {
        if adversary.top() >= voted {
            voted += 1;
            (0..n).for_each(|node| _ = cluster.vote(node, 8));
        }
        cluster.run_for(ms(2 * n as u64));
        for packet in std::mem::take(&mut cluster.held) {
            if let Message::Block(hinted) = packet.message() {
                adversary.observe(&hinted.block.body);
            }
            pool.push((voted, packet));
        }
        let best = pool.iter().enumerate().min_by_key(|(_, (sent, packet))| {
            (aim == Aim::EveryLeader || sent + STRIDE >= voted)
                .then(|| adversary.reluctance(&cluster, packet))
        });
        let (_, packet) = pool.remove(best.expect("the cluster is stuck").0);
        let to = packet.to;
        let before = cluster.nodes[to].app.index;
        cluster.deliver(packet);
        burst = burst.max(cluster.nodes[to].app.index - before);
    }
    let mut commits: Vec<_> = cluster.nodes.iter().map(|node| node.app.index).collect();
    commits.sort_unstable();
    cluster.held.extend(pool.into_iter().map(|(_, packet)| packet));
    cluster.heal();
    cluster.finish();
    let hit_rate = adversary.hit_rate();
    println!(
        "n {n}, coin known at +{notice}: {hit_rate:.2} held, {commits:?} commits, {burst} at once"
    );
    Outcome { hit_rate, commits, burst }
}

#[test]
fn trap_a_scheduler_that_learns_the_coin_as_early_as_it_can_does_not_stop_the_order() {
    for n in [4, 7] {
        let Outcome { hit_rate, commits, .. } = attack(n, REACH as u64, Aim::Anchors);
        assert!(hit_rate > 0.5 && commits[0] > ROUNDS * 2 / 3);
    }
}

#[test]
fn a_scheduler_that_keeps_slots_open_and_attacks_their_anchors_does_not_stop_the_order() {
    for n in [4, 7] {
        let Outcome { hit_rate, commits, burst } = attack(n, REACH as u64, Aim::SlotsAndAnchors);
        // Each round makes up to two commits.
        assert!(burst > 2 * STRIDE, "no round had to wait for its anchor");
        assert!(hit_rate > 0.5 && commits[0] > ROUNDS * 2 / 3);
    }
}

/// A party whose requests are never delivered may fall behind, but a quorum must not.
#[test]
fn a_scheduler_that_hides_every_leader_and_holds_requests_does_not_stop_a_quorum() {
    for (n, t) in [(4, 1), (7, 2)] {
        let Outcome { commits, .. } = attack(n, REACH as u64, Aim::EveryLeader);
        assert!(commits[t] > ROUNDS * 2 / 3);
    }
}

/// Shows that the scheduler has teeth.
#[test]
fn the_same_scheduler_defeats_a_coin_that_leaks() {
    assert!(attack(4, 0, Aim::Anchors).hit_rate < 0.5);
}

/// The authors whose blocks, `depth` rounds after a slot of `victim`, are kept from a party until it
/// has made its next. In each round one party then certifies a fate for that slot, and all others
/// back the opposite.
fn kept_back(n: usize, victim: Party, depth: u64, party: Party) -> PartySet {
    let last_odd_one = (victim + depth.saturating_sub(1) as usize) % n;
    let is_odd_one = party == (last_odd_one + 1) % n;
    if depth == 0 || is_odd_one {
        return PartySet::from_iter([last_odd_one]);
    }
    (0..n).filter(|author| ![party, last_odd_one].contains(author)).take((n - 1) / 3).collect()
}

#[test]
fn a_slot_that_the_scheduler_keeps_open_is_settled_by_the_coin() {
    let mut cluster = Cluster::started(4, 1, Config::default());
    cluster.scheduler = Box::new(|_, _, _| None);
    (0..4).for_each(|node| _ = cluster.vote(node, 8));
    let mut late = Vec::new();
    for round in 2..=12 {
        assert!(cluster.nodes.iter().all(|node| node.app.index == 0), "a commit by round {round}");
        let blocks = std::mem::take(&mut cluster.held);
        let is_kept = |packet: &Packet| {
            round <= 6 && kept_back(4, 0, round - 2, packet.to).contains(packet.from)
        };
        let (kept, passed): (Vec<_>, Vec<_>) = blocks.into_iter().partition(is_kept);
        cluster.frozen = true;
        late.drain(..).chain(passed).for_each(|packet| cluster.deliver(packet));
        cluster.frozen = false;
        late = kept;
        (0..4).for_each(|node| cluster.feed(node, None));
        cluster.run_for(ms(20));
    }
    assert!(cluster.nodes.iter().all(|node| node.app.votes.len() == 4));
    cluster.heal();
    cluster.finish();
}

/// Keeps one slot open, as above, and then each slot that a hash would elect as the next anchor. No
/// block is late by more than five rounds. Returns whether the first votes are ordered in 120 rounds.
fn outlasts_foreseen_anchors(has_coin: bool) -> bool {
    let name = Digest::default();
    let mut cluster = Cluster::stopped(4, 1, Config::default());
    cluster.hashed = (!has_coin).then_some(name);
    (0..4).for_each(|node| cluster.start_without_wait(node));
    cluster.settle();
    let committee = cluster.nodes[0].identity.committee();
    cluster.scheduler = Box::new(|_, _, _| None);
    (0..4).for_each(|node| _ = cluster.vote(node, 8));
    let mut late = Vec::new();
    for round in 1..=20 * STRIDE {
        let depth = (round - 1) % STRIDE;
        let coin_round = round - depth + REACH as u64;
        let leader = Leaders::Hashed(name).elect(committee, coin_round, [].into_iter()).unwrap();
        // In the last round that has a say, two parties have seen the leader's block and two have not.
        let is_hidden = |to| depth < 3 || depth == 3 && to != (leader + 1) % 4;
        let is_kept = |packet: &Packet| match round {
            ..STRIDE => kept_back(4, 0, depth, packet.to).contains(packet.from),
            _ => round > STRIDE && packet.from == leader && is_hidden(packet.to),
        };
        let due = if round <= STRIDE { std::mem::take(&mut late) } else { Vec::new() };
        let waiting = late.into_iter().chain(std::mem::take(&mut cluster.held));
        let (kept, passed): (Vec<_>, Vec<_>) = waiting.partition(is_kept);
        cluster.frozen = true;
        due.into_iter().chain(passed).for_each(|packet| cluster.deliver(packet));
        cluster.frozen = false;
        late = kept;
        (0..4).for_each(|node| cluster.feed(node, None));
        cluster.run_for(ms(20));
        if cluster.nodes.iter().any(|node| !node.app.votes.is_empty()) {
            return true;
        }
        assert!((0..4).all(|node| cluster.log(node).status().round == round + 1));
    }
    cluster.held.extend(late);
    cluster.heal();
    cluster.finish();
    false
}

#[test]
fn a_scheduler_that_guesses_the_anchors_does_not_stop_a_log_with_a_coin() {
    assert!(outlasts_foreseen_anchors(true));
}

/// A limit: a founding has no coin yet, so the network can know its anchors in advance.
#[test]
#[should_panic(expected = "the founding is held up")]
fn no_scheduler_stops_the_log_of_a_founding() {
    assert!(outlasts_foreseen_anchors(false), "the founding is held up");
}
