//! Spends the node's rate budget: the most urgent lane first, and within a lane a stint for each
//! link in turn.
//!
//! Were the links to share the budget evenly, every message of a round would end with the last.
//! Sent one after another, and along the longest paths first, most travel while the rest are sent.
//!
//! A link carries its messages in six *lanes*, so that a long transfer does not hold up an urgent
//! message. The most urgent is first.
//!
//! | Lane | Carries |
//! | --- | --- |
//! | `Log` | Blocks of the log |
//! | `Prompt` | Data that a round of computation waits for |
//! | `Filing` | A bank's own input |
//! | `Bulk` | Reductions, blobs and results |
//! | `Spare` | The dealings of lots |
//! | `Carried` | Filers' books |
//!
//! The node's *budget* is the most that it sends a second, to all peers together. The scheduler
//! serves the lanes in that order, across all peers. Within a lane, queues of up to 16 KiB go
//! first. The other links take turns to send whole messages, 256 KiB or more in a turn. Idle and
//! dead peers take no share. A message that has not begun to leave can be withdrawn.
//!
//! The one exception is that `Carried` gets a fifth of what the last three lanes send. A long stock keeps a link
//! full for minutes, and no filer would get its receipt meanwhile.
//!
//! A round of a protocol needs only the nearest n−t parties, by round trip. So the node serves
//! those first, and the other t last. In `Log` and `Prompt` it begins with the farthest of those
//! n−t, since that message travels longest. A caller should therefore queue a whole round at once.
//! In the other lanes each node begins at a different one of them, so that they do not all swamp
//! one receiver. A peer that owes an answer and has been silent for half a second counts for no
//! quorum, and is served after all others.
//!
//! Resends belong to their lane. So a message waits for no later lane's data or resends, beyond the
//! 5 ms burst that is leaving and the one packet that it shares with them.

use crate::{
    Lane,
    link::{Link, Rank, Turn, Wire},
    links::Links,
    pacer::mbit_s,
    rate::{BudgetChange, Sounding, Uplink},
    shared::MeshId,
};
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    time::{Duration, Instant},
};
use tidewater_base::{Committee, Party};

/// The kinds of turn in order, with how far each may run ahead of the rates. The log and the
/// acknowledgements are small, and should not wait for the debt of a bulk burst. Chores come last
/// because most of them have left with the data by then.
const CLASSES: [(Turn, Duration); 8] = [
    (Turn::Lane(Lane::Log), Duration::from_millis(10)),
    (Turn::Lane(Lane::Prompt), Duration::ZERO),
    (Turn::Lane(Lane::Filing), Duration::ZERO),
    (Turn::Lane(Lane::Bulk), Duration::ZERO),
    (Turn::Lane(Lane::Spare), Duration::ZERO),
    (Turn::Lane(Lane::Carried), Duration::ZERO),
    (Turn::Padding, Duration::ZERO),
    (Turn::Chores, Duration::from_millis(10)),
];

/// The lanes send this much at most before the driver reads the socket again, and so do the chores.
const MAX_RUN: usize = 512 << 10;

/// `Bulk` and `Spare` send so many bytes for each that `Carried` may send ahead of them.
const OWN_PER_CARRIED: usize = 4;
/// `Carried` saves up this many before it goes ahead, so that it cuts few blocks of parity short. It saves no more.
const CARRIED_STINT: usize = 256 << 10;

/// Round trips are compared in steps of this many milliseconds.
const RTT_STEP: u128 = 10;

/// How many of the nearest peers a round waits for. A few spare ones count, in case one fails.
fn needed(committee: Committee) -> usize {
    // The node itself is one of the quorum.
    let peers = committee.quorum() - 1;
    let spares = committee.t().div_ceil(8);
    peers + spares
}

/// The order in which `me` serves peers with these round trips, in the urgent lanes.
///
/// A round waits only for the nearest quorum, so that goes first, from its far end. Equals follow in
/// a circle from `me`, so that the nodes do not all pick the same receiver at once.
fn urgent_order(me: Party, committee: Committee, mut peers: Vec<(Party, Duration)>) -> Vec<Party> {
    peers.sort_by_key(|&(_, rtt)| rtt);
    let step = |rtt: Duration| rtt.as_millis() / RTT_STEP;
    let edge = peers.iter().take(needed(committee)).next_back().map_or(0, |&(_, rtt)| step(rtt));
    peers.sort_by_key(|&(party, rtt)| {
        let is_beyond_quorum = step(rtt) > edge;
        let from_edge = step(rtt).abs_diff(edge);
        // Lower numbers than ours wrap, and so come after the higher ones.
        let in_circle = party.wrapping_sub(me);
        (is_beyond_quorum, from_edge, in_circle)
    });
    peers.into_iter().map(|(party, _)| party).collect()
}

/// The same for long transfers, which every node begins at about the same time. Were they all to
/// start at the quorum's far end, they would swamp one downlink after another, and those links' caps
/// would be cut. So each starts elsewhere in the quorum, and likewise among the rest.
fn bulk_order(me: Party, committee: Committee, mut peers: Vec<(Party, Duration)>) -> Vec<Party> {
    peers.sort_by_key(|&(_, rtt)| rtt);
    let mut order: Vec<_> = peers.into_iter().map(|(party, _)| party).collect();
    let near = needed(committee).min(order.len());
    let (quorum, rest) = order.split_at_mut(near);
    for group in [quorum, rest] {
        group.sort_unstable();
        // The n senders' starts are spread evenly over the group.
        group.rotate_left(me * group.len() / committee.n);
    }
    order
}

/// Orders a roster's links by their present round trips. No round can count on an absent peer.
pub(crate) fn rank(now: Instant, mesh: MeshId, me: Party, committee: Committee, links: &mut Links) {
    let up =
        links.iter().filter(|(_, link)| link.is_up() && link.mesh == mesh && !link.is_absent(now));
    let peers: Vec<_> = up.filter_map(|(_, link)| Some((link.party?, link.least_rtt()))).collect();
    let mut ranks = vec![Rank { urgent: committee.n, bulk: committee.n }; committee.n];
    for (rank, party) in urgent_order(me, committee, peers.clone()).into_iter().enumerate() {
        ranks[party].urgent = rank;
    }
    for (rank, party) in bulk_order(me, committee, peers).into_iter().enumerate() {
        ranks[party].bulk = rank;
    }
    for link in links.iter_mut().filter(|link| link.mesh == mesh) {
        link.rank = link.party.map_or(Rank::default(), |party| ranks[party]);
    }
}

/// A link's place in the queue for a kind of turn.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum QueuePlace {
    Stint {
        absent: bool,
        long: bool,
        round: u64,
        rank: usize,
    },
    /// QUIC's own packets go first from the link that has been quiet for longest.
    Quiet(Instant),
}

/// What the members' own transfers owe to `Carried`.
#[derive(Default)]
struct CarriedShare {
    owed: usize,
    /// Whether it goes ahead of them, which it does until it has had all that.
    is_ahead: bool,
}

impl CarriedShare {
    /// The kinds of turn in their present order.
    fn classes(&self) -> [(Turn, Duration); CLASSES.len()] {
        let mut classes = CLASSES;
        if self.is_ahead {
            classes[Lane::Bulk as usize..=Lane::Carried as usize].rotate_right(1);
        }
        classes
    }

    /// Notes a burst, and says whether that changes the order.
    fn note(&mut self, turn: Turn, bytes: usize) -> bool {
        self.owed = match turn {
            Turn::Lane(Lane::Bulk | Lane::Spare) => {
                CARRIED_STINT.min(self.owed + bytes / OWN_PER_CARRIED)
            }
            Turn::Lane(Lane::Carried) => self.owed.saturating_sub(bytes),
            _ => self.owed,
        };
        let is_ahead = if self.is_ahead { self.owed > 0 } else { self.owed == CARRIED_STINT };
        std::mem::replace(&mut self.is_ahead, is_ahead) != is_ahead
    }
}

pub(crate) struct Scheduler {
    carried: CarriedShare,
    uplink: Uplink,
    sounding: Sounding,
    /// For each lane, the round before the latest one served. No link may lag further, or it could
    /// save up turns.
    minimums: [u64; Lane::ALL.len()],
}

impl Scheduler {
    pub fn new(budget: f64, now: Instant) -> Self {
        Self {
            carried: CarriedShare::default(),
            uplink: Uplink::new(now, budget),
            sounding: Sounding::default(),
            minimums: Default::default(),
        }
    }

    /// Moves the budget, if the links of a roster call for it.
    pub fn review(
        &mut self,
        now: Instant,
        mesh: MeshId,
        committee: Committee,
        links: &mut Links,
        wire: &mut Wire,
    ) {
        let voters = links.iter().filter(|(_, link)| link.is_up() && link.mesh == mesh);
        let ballots: Vec<_> = voters.map(|(_, link)| &link.flow.ballot).collect();
        let change = self.uplink.review(now, committee.t(), &ballots);
        if let Some(change) = change {
            tracing::debug!(?change, mbit_s = mbit_s(self.uplink.budget), "uplink");
            wire.budget.rate = self.uplink.budget;
            if let BudgetChange::Fell { pause, .. } | BudgetChange::Rerouted { pause } = change {
                wire.budget.pause(now + pause);
                self.sounding.fell(now);
            }
            for id in links.find(|_| true) {
                links.get_mut(id).expect("just found").rebudget(now, change);
            }
        }
        if self.sounding.is_due(now, wire.has_lost_much) {
            wire.has_lost_much = false;
            self.sound(now, mesh, committee, links, wire);
        }
    }

    /// Has the uplink sounded again, unless transfers on more links than can lie have lately tried it.
    /// A very low budget is given up, and learnt afresh as after a start.
    pub fn expect_transfers(
        &mut self,
        now: Instant,
        committee: Committee,
        links: &mut Links,
        wire: &mut Wire,
    ) {
        if self.uplink.start_afresh(now) {
            tracing::debug!("learning the uplink afresh");
            wire.budget.rate = self.uplink.budget;
            self.sounding = Sounding::default();
            for id in links.find(|_| true) {
                links.get_mut(id).expect("just found").start_afresh(now);
            }
        } else if links.iter().filter(|(_, link)| link.is_tried(now)).count() <= committee.t() {
            self.sounding.renew(now);
        }
    }

    /// Begins a sounding, if enough links can show a queue: those whose delay has been read.
    fn sound(
        &mut self,
        now: Instant,
        mesh: MeshId,
        committee: Committee,
        links: &mut Links,
        wire: &Wire,
    ) {
        let ready = links.find(|link| link.mesh == mesh && link.knows_delay());
        if ready.len() < committee.quorum() - 1 {
            return;
        }
        let frames = self.sounding.begin(now, ready.len());
        tracing::debug!(links = ready.len(), frames, "sounding the uplink");
        for id in ready {
            links.get_mut(id).expect("just found").sound(frames, wire);
        }
    }

    /// Sends what the rates allow, and says when they allow more of what is waiting.
    pub fn run(&mut self, now: Instant, links: &mut Links, wire: &mut Wire) -> Option<Instant> {
        let mut wake = None;
        let mut sent = 0;
        let mut backlog = false;
        for (turn, lead) in self.carried.classes() {
            let mut sent_in_class = 0;
            if turn == Turn::Chores {
                sent = 0;
            }
            let mut turns = self.line_up(now, turn, links);
            while let Some(Reverse((place, id))) = turns.pop() {
                let link = links.get_mut(id).expect("no link ends during a run");
                let free_at = wire.budget.free_at.max(link.flow.pacer.free_at);
                if free_at <= now + lead && sent < MAX_RUN {
                    let bytes = link.send(now, turn, wire);
                    sent += bytes;
                    sent_in_class += bytes;
                    if matches!(turn, Turn::Lane(lane) if !lane.is_urgent()) {
                        self.sounding.transferred(bytes);
                    }
                    self.note_served(turn, place);
                    if self.carried.note(turn, bytes) {
                        // The next run begins at once, in the new order.
                        sent = MAX_RUN;
                    }
                    if link.wants(turn) && link.has_room(turn) {
                        turns.push(Reverse((self.place(now, turn, link), id)));
                    }
                    continue;
                }
                backlog |= turn != Turn::Chores;
                // If the budget is in the way, it is for every link. Otherwise the next may go.
                let strained = wire.budget.free_at > now + lead;
                let free_at = if strained { wire.budget.free_at } else { free_at };
                let due = now + free_at.saturating_duration_since(now + lead);
                wake = Some(wake.map_or(due, |wake: Instant| wake.min(due)));
                if strained {
                    if let Turn::Lane(_) = turn {
                        self.uplink.strain(sent_in_class);
                    }
                    break;
                }
            }
        }
        wire.budget.backlog = backlog;
        wake
    }

    /// Raises a lane's minimum after a link has had its turn from this place.
    fn note_served(&mut self, turn: Turn, place: QueuePlace) {
        if let Turn::Lane(lane) = turn
            && let QueuePlace::Stint { absent: false, round, .. } = place
        {
            let minimum = &mut self.minimums[lane as usize];
            *minimum = round.saturating_sub(1).max(*minimum);
        }
    }

    /// The links that want such a turn.
    fn line_up(
        &mut self,
        now: Instant,
        turn: Turn,
        links: &mut Links,
    ) -> BinaryHeap<Reverse<(QueuePlace, usize)>> {
        let wanting = links.find_busy(|link| link.wants(turn) && link.has_room(turn));
        if let Turn::Lane(lane) = turn
            && wanting.is_empty()
        {
            // No link is further ahead than this, so all start level again.
            self.minimums[lane as usize] += 2;
        }
        let entry = |id| Some(Reverse((self.place(now, turn, links.get_mut(id)?), id)));
        wanting.into_iter().filter_map(entry).collect()
    }

    fn place(&self, now: Instant, turn: Turn, link: &mut Link) -> QueuePlace {
        match (turn, link.stage.outgoing_mut()) {
            (Turn::Lane(lane), Some(outgoing)) => {
                let (long, round) = outgoing.place(lane, self.minimums[lane as usize]);
                let rank = if lane.is_urgent() { link.rank.urgent } else { link.rank.bulk };
                QueuePlace::Stint { absent: link.is_absent(now), long, round, rank }
            }
            _ => QueuePlace::Quiet(link.flow.pacer.free_at),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order_of(me: Party, n: usize, rtts_ms: &[u64]) -> Vec<Party> {
        let peers = rtts_ms.iter().map(|&ms| Duration::from_millis(ms)).enumerate();
        urgent_order(me, Committee { n }, peers.filter(|&(party, _)| party != me).collect())
    }

    #[test]
    fn the_nearest_quorum_and_a_spare_go_first_from_their_far_end() {
        let rtts = [0, 100, 200, 300, 400, 500, 600, 700, 800, 900];
        assert_eq!(order_of(0, 10, &rtts), [7, 6, 5, 4, 3, 2, 1, 8, 9]);
        assert_eq!(order_of(0, 10, &rtts[..7]), [6, 5, 4, 3, 2, 1]);
    }

    #[test]
    fn few_of_a_hundred_nodes_send_bulk_to_one_receiver_at_once() {
        let committee = Committee { n: 100 };
        let order_of = |me: Party| {
            let rtt = |party: Party| Duration::from_micros(3500 * (me + party) as u64);
            let peers = (0..100).filter(|party| *party != me).map(|party| (party, rtt(party)));
            bulk_order(me, committee, peers.collect())
        };
        let orders: Vec<_> = (0..100).map(order_of).collect();
        assert!(orders.iter().all(|order| order[..71].iter().all(|party| *party <= 71)));
        for (turn, receiver) in (0..99).flat_map(|turn| (0..100).map(move |to| (turn, to))) {
            assert!(orders.iter().filter(|order| order[turn] == receiver).count() <= 8);
        }
    }

    #[test]
    fn equals_follow_in_a_circle() {
        assert_eq!(order_of(2, 5, &[1, 3, 0, 4, 2]), [3, 4, 0, 1]);
    }
}
