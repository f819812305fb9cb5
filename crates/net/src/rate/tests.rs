//! The uplink's rule, on a model of 100 members in which liars report what they like.

use super::{tally::Sample, *};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::{Duration, Instant};

const PEERS: usize = 99;
const T: usize = 33;
const CEILING: f64 = 125e6;
const STEP: Duration = Duration::from_millis(50);
/// A report comes this many steps after its frames left.
const LAG: usize = 8;
const QUEUE: f64 = 0.05;
/// The bytes of a link's turn.
const STINT: f64 = 300e3;

/// A node that always has data for everyone, behind a bottleneck with a short queue.
struct Model {
    now: Instant,
    uplink: Uplink,
    ballots: Vec<UplinkBallot>,
    serials: Vec<u32>,
    in_flight: Vec<Vec<(usize, Sample)>>,
    queue: f64,
    sent: f64,
    rng: StdRng,
}

impl Model {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            now,
            uplink: Uplink::new(now, CEILING),
            ballots: (0..PEERS).map(|_| UplinkBallot::default()).collect(),
            serials: vec![0; PEERS],
            in_flight: vec![Vec::new(); LAG],
            queue: 0.0,
            sent: 0.0,
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// Returns the mean budget. Every third peer lies.
    fn run(&mut self, seconds: usize, capacity: f64, lie: impl Fn(Sample) -> Sample) -> f64 {
        let steps = seconds * 20;
        let mut step = |_| {
            self.send(capacity, &lie);
            self.hear();
            self.uplink.budget
        };
        (0..steps).map(&mut step).sum::<f64>() / steps as f64
    }

    fn send(&mut self, capacity: f64, lie: impl Fn(Sample) -> Sample) {
        let budget = self.uplink.budget;
        let bytes = budget * STEP.as_secs_f64();
        let queue = self.queue;
        let wanted = queue + (budget / capacity - 1.0) * STEP.as_secs_f64();
        self.queue = wanted.clamp(0.0, QUEUE);
        let loss = 0.01 + 0.99 * (wanted - QUEUE).max(0.0) * capacity / bytes;
        let end = self.sent + bytes;
        let mut samples = Vec::new();
        while self.sent < end {
            let stint = (self.sent / STINT).floor();
            let peer = stint as usize % PEERS;
            let until = end.min((stint + 1.0) * STINT);
            let frames = ((until - self.sent) / 1500.0).ceil() as u32;
            let sample = Sample {
                first: self.serials[peer],
                frames,
                lost: (0..frames).filter(|_| self.rng.random_bool(loss)).count() as u32,
                node_pace: budget,
                is_data: true,
                queue: Duration::from_secs_f64(self.queue),
                noise: 0.01,
                ..Sample::default()
            };
            samples.push((peer, if peer.is_multiple_of(3) { lie(sample) } else { sample }));
            self.ballots[peer].sent(frames);
            self.serials[peer] += frames;
            self.sent = until;
        }
        self.uplink.strain(bytes as usize);
        self.in_flight.push(samples);
    }

    fn hear(&mut self) {
        self.now += STEP;
        for (peer, sample) in self.in_flight.remove(0) {
            self.ballots[peer].hear(self.now, &sample);
        }
        if let Some(change) = self.uplink.review(self.now, T, &Vec::from_iter(&self.ballots)) {
            self.ballots
                .iter_mut()
                .zip(&self.serials)
                .for_each(|(it, &next)| it.renew(next, change));
            if let BudgetChange::Fell { pause, .. } = change {
                self.queue = (self.queue - pause.as_secs_f64()).max(0.0);
            }
        }
    }
}

fn truth(sample: Sample) -> Sample {
    sample
}

fn all_lost(sample: Sample) -> Sample {
    Sample { lost: sample.frames, queue: Duration::from_secs(9), ..sample }
}

fn queued(sample: Sample) -> Sample {
    Sample { queue: Duration::from_secs(9), ..sample }
}

fn flattering(sample: Sample) -> Sample {
    Sample { lost: 0, queue: Duration::ZERO, ..sample }
}

const LIES: [fn(Sample) -> Sample; 4] = [truth, all_lost, queued, flattering];

#[test]
fn t_liars_cannot_lower_a_healthy_budget() {
    for lie in LIES {
        assert_eq!(Model::new().run(60, 1.02 * CEILING, lie), CEILING);
    }
}

#[test]
fn receivers_that_overflow_do_not_lower_it_however_many_they_are() {
    for (lagged, falls) in [(true, false), (false, true)] {
        let mut model = Model::new();
        let overflow =
            Sample { frames: 200, lost: 150, node_pace: CEILING, lagged, ..Sample::default() };
        model.in_flight[0] = (0..PEERS).map(|peer| (peer, overflow)).collect();
        model.hear();
        assert_eq!(model.uplink.budget < CEILING, falls);
    }
}

#[test]
fn a_small_cut_does_not_silence_word_of_a_swamped_uplink() {
    let mut model = Model::new();
    model.run(3, CEILING / 2.0, truth);
    let budget = model.uplink.budget;
    let serials = model.serials.clone();
    let sample =
        |peer: usize| Sample { first: serials[peer], node_pace: budget, ..Sample::default() };
    // Small messages meet the queue and are reported first. The data before them was mostly lost.
    let queued = (0..PEERS).map(|peer| (peer, queued(Sample { frames: 1, ..sample(peer) })));
    let swamped = (0..PEERS).map(|peer| (peer, Sample { frames: 200, lost: 180, ..sample(peer) }));
    model.in_flight = vec![queued.collect(), swamped.collect()];
    model.serials.iter_mut().for_each(|next| *next += 201);
    model.hear();
    assert!((0.7 * budget..budget).contains(&model.uplink.budget));
    model.hear();
    assert!(model.uplink.budget < 0.2 * budget);
}

#[test]
fn losses_from_before_a_deep_cut_do_not_count_after_a_slight_one() {
    let mut ballot = UplinkBallot::default();
    for (next, slightly) in [(1000, false), (1100, true)] {
        ballot.renew(next, BudgetChange::Fell { pause: Duration::ZERO, slightly });
    }
    let lost = |first| Sample { first, frames: 90, lost: 90, ..Sample::default() };
    assert!(!ballot.hear(Instant::now(), &lost(500)));
    assert!(ballot.hear(Instant::now(), &lost(1000)));
}

#[test]
fn a_narrow_uplink_is_found_whatever_t_liars_say() {
    for capacity in [1.25e6, 2.5e6, 12.5e6, 60e6] {
        for (index, lie) in LIES.into_iter().enumerate() {
            let mut model = Model::new();
            model.run(40, capacity, lie);
            let used = model.run(120, capacity, lie) / capacity;
            let bounds = if index == 0 { 0.93..1.02 } else { 0.8..1.1 };
            assert!(bounds.contains(&used), "{used} of {capacity} under lie {index}");
        }
    }
}

#[test]
fn the_budget_returns_when_the_uplink_widens_although_t_liars_object() {
    for (index, lie) in LIES.into_iter().enumerate() {
        let mut model = Model::new();
        model.run(40, 12.5e6, lie);
        model.run(60, 1.02 * CEILING, lie);
        assert_eq!(model.uplink.budget, CEILING, "under lie {index}");
    }
}

/// What becomes of a learnt budget when every link reports these delays, one after the other.
fn after_delays(delays_ms: [u64; 2]) -> [Option<BudgetChange>; 2] {
    let mut model = Model::new();
    model.run(3, 2.5e6, |sample| sample);
    delays_ms.map(|delay| {
        let queue = Duration::from_millis(delay);
        let sample = Sample { frames: 100, is_data: true, queue, ..Sample::default() };
        let mut ballots: Vec<_> = (0..PEERS).map(|_| UplinkBallot::default()).collect();
        for (peer, ballot) in ballots.iter_mut().enumerate() {
            // Among so many, some link always loses more than usual.
            let lost = if peer == 0 { 10 } else { 0 };
            ballot.sent(sample.frames);
            ballot.hear(model.now, &Sample { lost, node_pace: model.uplink.budget, ..sample });
        }
        model.uplink.review(model.now, T, &Vec::from_iter(&ballots))
    })
}

#[test]
fn a_delay_that_a_cut_does_not_shorten_is_a_longer_route() {
    let changes = after_delays([800, 800]);
    assert!(matches!(
        changes,
        [Some(BudgetChange::Fell { .. }), Some(BudgetChange::Rerouted { .. })]
    ));
    let changes = after_delays([800, 300]);
    assert!(matches!(changes, [Some(BudgetChange::Fell { .. }), Some(BudgetChange::Fell { .. })]));
}

/// What becomes of the budget a second later, if every link reports this delay and no loss.
fn after_delay(model: &mut Model, delay_ms: u64) -> Option<BudgetChange> {
    model.now += Duration::from_secs(1);
    let queue = Duration::from_millis(delay_ms);
    let sample = Sample { frames: 100, is_data: true, queue, ..Sample::default() };
    let mut ballot = UplinkBallot::default();
    ballot.sent(sample.frames);
    ballot.hear(model.now, &sample);
    model.uplink.strain(model.uplink.budget as usize);
    model.uplink.review(model.now, T, &[&ballot; PEERS])
}

/// A learnt budget that short queues have taken down as far as it can go.
fn at_its_minimum() -> Model {
    let mut model = Model::new();
    model.run(3, 2.5e6, truth);
    while after_delay(&mut model, 50).is_some() {}
    model
}

#[test]
fn a_budget_at_its_minimum_finds_a_longer_route_and_rises_again() {
    let mut model = at_its_minimum();
    let minimum = model.uplink.budget;
    assert!(matches!(after_delay(&mut model, 1500), Some(BudgetChange::Fell { .. })));
    assert!(matches!(after_delay(&mut model, 1500), Some(BudgetChange::Rerouted { .. })));
    assert_eq!(model.uplink.budget, minimum);
    let rose = (0..2).filter_map(|_| after_delay(&mut model, 0));
    assert_eq!(rose.collect::<Vec<_>>().first(), Some(&BudgetChange::Rose));
    assert!(model.uplink.budget > 1.1 * minimum);
}

#[test]
fn long_delays_pause_a_budget_at_its_minimum_seldom_and_a_healthy_one_never() {
    for (mut model, pauses) in [(at_its_minimum(), 3), (Model::new(), 0)] {
        let changes = (0..30).filter_map(|_| after_delay(&mut model, 1500));
        let fell = changes.filter(|change| matches!(change, BudgetChange::Fell { .. }));
        assert_eq!(fell.count(), pauses);
    }
}

#[test]
fn a_full_queue_is_trouble_while_its_losses_are_still_in_doubt() {
    let queue = Duration::from_millis(45);
    let sample = Sample { frames: 200, lost: 7, queue, noise: 0.01, ..Sample::default() };
    assert!(UplinkBallot::default().hear(Instant::now(), &sample));
}

/// What becomes of the budget a second later, if these links report these samples.
fn after(model: &mut Model, links: usize, samples: &[Sample]) -> Option<BudgetChange> {
    model.now += Duration::from_secs(1);
    let mut ballot = UplinkBallot::default();
    for sample in samples {
        ballot.sent(sample.frames);
        ballot.hear(model.now, &Sample { node_pace: model.uplink.budget, ..*sample });
    }
    model.uplink.strain(2 * model.uplink.budget as usize);
    model.uplink.review(model.now, T, &vec![&ballot; links])
}

#[test]
fn one_timed_sounding_sets_the_budget_and_t_liars_cannot_time_an_outage() {
    let lossy = Sample { frames: 80, lost: 79, node_pace: CEILING, ..Sample::default() };
    let timed = |rate| Sample { timed: Some(rate), ..lossy };
    let beside_liars = |honest: Sample| {
        let now = Instant::now();
        let [mut false_one, mut true_one] = <[UplinkBallot; 2]>::default();
        false_one.hear(now, &timed(1.0));
        true_one.hear(now, &honest);
        let mut uplink = Uplink::new(now, CEILING);
        uplink.review(now, T, &[vec![&false_one; T], vec![&true_one]].concat());
        uplink.budget
    };
    let budgets = [Sample { lost: 0, ..lossy }, lossy, timed(1e6)].map(beside_liars);
    assert_eq!(budgets, [CEILING, CEILING / 16.0, 0.98e6]);
}

fn transfer(lost: u32, queue_ms: u64) -> Sample {
    let queue = Duration::from_millis(queue_ms);
    Sample { frames: 100, lost, is_data: true, queue, ..Sample::default() }
}

/// A budget that was just cut to about a tenth.
fn deeply_cut() -> Model {
    let mut model = Model::new();
    after(&mut model, PEERS, &[transfer(90, 50)]);
    model
}

#[test]
fn frames_that_were_clear_before_a_queue_showed_prove_no_rate() {
    let [clear, queued] = [transfer(0, 0), transfer(0, 33)];
    assert_eq!(after(&mut deeply_cut(), 1, &[clear, clear, queued]), None);
    assert_eq!(after(&mut deeply_cut(), 1, &[queued, clear, clear]), Some(BudgetChange::Rose));
}

#[test]
fn a_queue_that_is_left_from_before_a_deep_cut_does_not_put_off_the_search() {
    let mut model = deeply_cut();
    assert!(matches!(after(&mut model, 1, &[transfer(0, 30)]), Some(BudgetChange::Fell { .. })));
    assert_eq!(after(&mut model, 1, &[transfer(0, 0)]), Some(BudgetChange::Rose));
}

#[test]
fn steps_are_short_near_what_the_uplink_last_delivered_and_long_beyond() {
    let mut model = deeply_cut();
    let cut = model.uplink.budget;
    let mut rise = |_| {
        let before = model.uplink.budget;
        after(&mut model, 1, &[transfer(0, 0)]);
        (before / cut, model.uplink.budget / before)
    };
    let rises: Vec<_> = (0..9).map(&mut rise).collect();
    assert!(rises.iter().all(|(from, step)| *from > 1.9 || *step < 1.21), "{rises:?}");
    assert!(rises.iter().any(|(_, step)| *step > 1.7), "{rises:?}");
}

#[test]
fn a_minimum_above_what_the_uplink_delivered_yields_to_a_standing_queue() {
    let mut model = Model::new();
    after(&mut model, PEERS, &[transfer(50, 50)]);
    // Too few links for the minimum to follow.
    after(&mut model, 1, &[transfer(70, 50)]);
    let minimum = model.uplink.budget;
    assert_eq!(after(&mut model, 1, &[transfer(0, 45)]), None);
    after(&mut model, PEERS, &[transfer(0, 45)]);
    assert!(model.uplink.budget < minimum);
}

/// Bytes a second, on a line of 1 Mbit/s.
const THIN: f64 = 125e3;

/// A budget for such a line that was just given up.
fn started_afresh() -> Model {
    let mut model = Model::new();
    model.uplink.budget = THIN;
    model.now += Duration::from_secs(15);
    assert!(model.uplink.start_afresh(model.now));
    model
}

/// The budget once so many links have lost nearly all, twice.
fn after_swamping(model: &mut Model, links: usize) -> f64 {
    after(model, links, &[transfer(99, 50)]);
    after(model, links, &[transfer(99, 50)]);
    model.uplink.budget
}

#[test]
fn a_fresh_start_that_meets_congestion_returns_on_one_links_word_and_does_not_search() {
    let mut model = started_afresh();
    after(&mut model, PEERS, &[transfer(90, 50)]);
    let budget = after_swamping(&mut model, 1);
    assert!((THIN / 2.0..=THIN).contains(&budget), "{budget}");
    assert_eq!(after(&mut model, 1, &[transfer(0, 0)]), None);
}

#[test]
fn a_queue_that_a_fresh_start_refills_is_no_longer_route() {
    let mut model = started_afresh();
    after(&mut model, PEERS, &[transfer(90, 50)]);
    for _ in 0..2 {
        assert!(matches!(after_delay(&mut model, 500), Some(BudgetChange::Fell { .. })));
    }
}

#[test]
fn a_search_at_a_crawl_never_doubles() {
    let mut model = Model::new();
    after(&mut model, PEERS, &[Sample { timed: Some(THIN / 4.0), ..transfer(90, 50) }]);
    while model.uplink.budget < 2.0 * THIN {
        let before = model.uplink.budget;
        after(&mut model, 1, &[transfer(0, 0)]);
        assert!(model.uplink.budget < 1.5 * before);
    }
}

#[test]
fn t_liars_cannot_undo_a_fresh_start_nor_a_rate_that_it_has_proven() {
    let mut model = started_afresh();
    assert_eq!(after_swamping(&mut model, T), CEILING);
    after(&mut model, PEERS, &[transfer(90, 50)]);
    assert_eq!(after(&mut model, PEERS, &[transfer(0, 0)]), Some(BudgetChange::Rose));
    after(&mut model, PEERS, &[transfer(30, 50)]);
    assert!(after_swamping(&mut model, T) > CEILING / 40.0);
}

/// A known issue.
#[test]
#[should_panic(expected = "the liars lowered the budget")]
fn t_liars_cannot_lower_a_budget_beside_one_narrow_peer() {
    let mut model = Model::new();
    let ballot = |lost| {
        let mut ballot = UplinkBallot::default();
        ballot.sent(100);
        ballot.hear(model.now, &Sample { node_pace: CEILING, ..transfer(lost, 0) });
        ballot
    };
    let [lying, narrow, clear] = [100, 50, 0].map(ballot);
    let ballots = [vec![&lying; T], vec![&narrow], vec![&clear; PEERS - T - 1]].concat();
    model.uplink.review(model.now, T, &ballots);
    assert!(model.uplink.budget == CEILING, "the liars lowered the budget");
}
