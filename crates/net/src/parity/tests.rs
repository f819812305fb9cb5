use super::{
    code::{MAX_PARITIES, MAX_SOURCES},
    frame::FrameKind,
    sequencer::PATIENCE,
    *,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::time::{Duration, Instant};

const PLAN: BurstPlan = BurstPlan {
    guard: Guard::Parity,
    frame_len: 1472,
    loss: 0.01,
    runs: LossRuns { share: 0.0, len: 0 },
    whole: false,
    thrifty: false,
    to_come: 0,
};

fn random_bytes(rng: &mut StdRng, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes[..]);
    bytes
}

/// Sends packets in bursts of four.
fn frames(sender: &mut Sender, packets: &[Vec<u8>], plan: BurstPlan) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    let mut to_come = packets.iter().map(Vec::len).sum();
    let mut emit = |head: &[u8], body: &[u8]| frames.push([head, body].concat());
    for burst in packets.chunks(4) {
        to_come -= burst.iter().map(Vec::len).sum::<usize>();
        sender.send(burst, BurstPlan { to_come, ..plan }, &mut emit);
    }
    assert!(frames.iter().all(|frame| frame.len() <= plan.frame_len) && !sender.is_open());
    frames
}

/// What comes out at once, and what only after the wait for missing sources.
fn receive(receiver: &mut Receiver, frames: &[Vec<u8>]) -> [Vec<Vec<u8>>; 2] {
    let now = Instant::now();
    let mut prompt = Vec::new();
    let mut late = Vec::new();
    for (frame, shard) in frames.iter().filter_map(|frame| Frame::parse(frame)) {
        receiver.take(now, now, frame, shard, &mut prompt);
    }
    receiver.expire(now + PATIENCE, &mut late);
    assert_eq!(receiver.deadline(), None);
    [prompt, late].map(|packets| packets.into_iter().map(Vec::from).collect())
}

fn long_packets(rng: &mut StdRng, count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|_| random_bytes(rng, MAX_PACKET)).collect()
}

fn is_parity(frame: &[u8]) -> bool {
    matches!(
        Frame::parse(frame).unwrap().0.kind,
        FrameKind::Parity { .. } | FrameKind::Lone { copy: true }
    )
}

#[test]
fn a_block_that_lost_nothing_keeps_no_sums() {
    let packets = long_packets(&mut StdRng::seed_from_u64(1), 4);
    let frames = frames(&mut Sender::default(), &packets, PLAN);
    let (parities, sources): (Vec<_>, Vec<_>) = frames.into_iter().partition(|it| is_parity(it));
    let mut receiver = Receiver::default();
    assert_eq!(receive(&mut receiver, &sources)[0], packets);
    assert!(receiver.rows() > 0);
    receive(&mut receiver, &parities[..1]);
    assert_eq!(receiver.rows(), 0);
}

#[test]
fn packets_come_out_in_order_through_loss_and_reordering() {
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..50 {
        let packets = long_packets(&mut rng, 90);
        let frames = frames(&mut Sender::default(), &packets, PLAN);
        let mut bursts: Vec<_> = frames.chunks(44).collect();
        bursts.shuffle(&mut rng);
        let mut frames = bursts.concat();
        frames.retain(|_| rng.random_bool(0.99));
        let [mut prompt, late] = receive(&mut Receiver::default(), &frames);
        // A source that comes after it was rebuilt can repeat a packet, but only one that it holds whole.
        prompt.dedup();
        assert!(prompt == packets && late.is_empty());
    }
}

#[test]
fn a_failed_repair_costs_only_the_packets_that_it_touches() {
    let packets = long_packets(&mut StdRng::seed_from_u64(5), 12);
    let mut frames = frames(&mut Sender::default(), &packets, PLAN);
    // These hold the end of the second packet, the third, and the start of the fourth.
    frames.drain(20..36);
    let mut receiver = Receiver::default();
    let [prompt, late] = receive(&mut receiver, &frames);
    assert!(prompt == packets[..1] && late == packets[4..]);
    let progress = receiver.progress();
    assert_eq!(progress.passed - progress.arrived, 16);
}

#[test]
fn a_burst_that_comes_after_it_was_given_up_still_counts() {
    let packets = long_packets(&mut StdRng::seed_from_u64(6), 12);
    let mut sender = Sender::default();
    let mut receiver = Receiver::default();
    let bursts: Vec<_> = packets.chunks(4).map(|burst| frames(&mut sender, burst, PLAN)).collect();
    assert!(receive(&mut receiver, &bursts[2]).concat() == packets[8..]);
    assert!(receive(&mut receiver, &bursts[..2].concat()).concat() == packets[..8]);
    assert_eq!(receiver.progress().passed, receiver.progress().arrived);
}

#[test]
fn any_frames_in_any_order_rebuild_a_block_if_there_are_enough() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut sender = Sender::default();
    let mut receiver = Receiver::default();
    for _ in 0..2000 {
        let plan = BurstPlan {
            runs: LossRuns::default(),
            guard: if rng.random() { Guard::Urgent } else { Guard::Parity },
            frame_len: [1232, 1472, 8972][rng.random_range(0..3)],
            loss: rng.random_range(0.01..0.07),
            whole: rng.random(),
            thrifty: rng.random(),
            to_come: 0,
        };
        let longest = if plan.whole || rng.random() { 1200 } else { MAX_PACKET };
        let lengths: Vec<_> =
            (0..rng.random_range(1..12)).map(|_| rng.random_range(20..=longest)).collect();
        let packets: Vec<_> = lengths.into_iter().map(|len| random_bytes(&mut rng, len)).collect();
        let mut frames = frames(&mut sender, &packets, plan);
        let serial = |frame: &Vec<u8>| Frame::parse(frame).unwrap().0.serial;
        assert!(frames.iter().all(|frame| serial(frame) == serial(&frames[0])), "one block");
        let sources = frames.iter().filter(|frame| !is_parity(frame)).count();
        frames.shuffle(&mut rng);
        frames.truncate(sources);
        frames.insert(1, frames[0].clone());
        assert!(receive(&mut receiver, &frames) == [packets, Vec::new()]);
    }
}

#[test]
fn parity_grows_with_the_block_the_loss_and_the_urgency() {
    let sizes = [1, 2, 44, 120, MAX_SOURCES];
    assert_eq!(sizes.map(|sources| PLAN.parities(sources)), [2, 2, 5, 8, 10]);
    let urgent = BurstPlan { guard: Guard::Urgent, ..PLAN };
    assert_eq!(sizes.map(|sources| urgent.parities(sources)), [2, 3, 6, 9, 12]);
    assert!(BurstPlan { loss: 0.08, ..PLAN }.parities(MAX_SOURCES) < MAX_PARITIES);
}

#[test]
fn heavy_loss_gets_shorter_blocks_that_still_hold() {
    let mut rng = StdRng::seed_from_u64(7);
    let packets = long_packets(&mut rng, 200);
    let mut frames = frames(&mut Sender::default(), &packets, BurstPlan { loss: 0.2, ..PLAN });
    frames.retain(|_| rng.random_bool(0.8));
    let mut receiver = Receiver::default();
    assert!(receive(&mut receiver, &frames) == [packets, Vec::new()]);
    let progress = receiver.progress();
    assert!((0.77..0.83).contains(&(f64::from(progress.arrived) / f64::from(progress.passed))));
}

#[test]
fn frames_and_parity_add_little() {
    let mut rng = StdRng::seed_from_u64(8);
    let mut overhead = |count, len, plan| {
        let packets: Vec<_> = (0..count).map(|_| random_bytes(&mut rng, len)).collect();
        frames(&mut Sender::default(), &packets, plan).concat().len() as f64 / (count * len) as f64
    };
    assert!(overhead(64, MAX_PACKET, PLAN) < 1.065);
    assert!(overhead(1, 1400, PLAN) > 3.0);
    assert!(overhead(1, 1400, BurstPlan { thrifty: true, guard: Guard::Urgent, ..PLAN }) < 1.85);
    assert!(overhead(4, 1400, BurstPlan { guard: Guard::Bare, whole: true, ..PLAN }) < 1.01);
}

#[test]
fn forged_frames_cause_no_panic_and_no_overlong_packet() {
    let mut rng = StdRng::seed_from_u64(3);
    let forge = |_| {
        let mut small = || if rng.random() { rng.random_range(0..8) } else { rng.random() };
        let mut frame =
            vec![small(), 0, 0, 0, 0, small(), small() % 20, 0, small() / 250, small(), small()];
        let len = rng.random_range(1..4000u16);
        frame.extend((len | rng.random_range(0..4) << 14).to_le_bytes());
        frame.extend(random_bytes(&mut rng, usize::from(len) + 3));
        frame
    };
    let packets = receive(&mut Receiver::default(), &(0..50_000).map(forge).collect::<Vec<_>>());
    assert!(packets[0].len() > 1000);
    assert!(packets.concat().iter().all(|packet| packet.len() <= MAX_PACKET));
}

/// Sends a packet of `len` bytes every 5 ms. Each frame takes up to `jitter` longer, or is lost.
/// Returns the share of sources that were counted lost, having checked that all came out in order.
fn counted_loss(len: usize, jitter: Duration, loss: f64) -> f64 {
    let mut rng = StdRng::seed_from_u64(9);
    let start = Instant::now();
    let packets: Vec<_> = (0..2000).map(|_| random_bytes(&mut rng, len)).collect();
    let mut sender = Sender::default();
    let mut arrivals = Vec::new();
    for (packet, sent) in packets.chunks(1).zip((0..).map(|at| Duration::from_millis(5 * at))) {
        for frame in frames(&mut sender, packet, BurstPlan { guard: Guard::Urgent, ..PLAN }) {
            let at = start + sent + jitter.mul_f64(rng.random());
            arrivals.extend((!rng.random_bool(loss)).then_some((at, frame)));
        }
    }
    arrivals.sort_by_key(|(at, _)| *at);
    let mut receiver = Receiver::default();
    let mut out = Vec::new();
    for (at, frame) in &arrivals {
        receiver.expire(*at, &mut out);
        let (frame, shard) = Frame::parse(frame).unwrap();
        receiver.take(*at, *at, frame, shard, &mut out);
    }
    assert!(out.into_iter().map(Vec::from).eq(packets), "packets are lost or out of order");
    let Reception { passed, arrived, .. } = receiver.progress();
    1.0 - f64::from(arrived) / f64::from(passed)
}

#[test]
fn jitter_is_not_counted_as_loss_and_hides_none() {
    for (len, jitter_ms) in [(100, 2), (100, 350), (6000, 50), (6000, 350)] {
        let jitter = Duration::from_millis(jitter_ms);
        assert_eq!(counted_loss(len, jitter, 0.0), 0.0, "{len} bytes, {jitter:?}");
        let counted = counted_loss(len, jitter, 0.01);
        assert!((0.005..0.015).contains(&counted), "{len} bytes, {jitter:?}: {counted}");
    }
}

#[test]
fn a_loose_packet_does_not_overtake_a_transfer_that_waits_for_a_lost_probe() {
    let mut rng = StdRng::seed_from_u64(9);
    let mut sender = Sender::default();
    let mut packets: Vec<_> = (0..200).map(|_| random_bytes(&mut rng, 1400)).collect();
    let whole = BurstPlan { whole: true, ..PLAN };
    frames(&mut sender, &packets[..1], BurstPlan { guard: Guard::Bare, ..whole });
    let mut sent = frames(&mut sender, &packets, whole);
    packets.push(random_bytes(&mut rng, 40));
    sent.extend(frames(&mut sender, &packets[200..], BurstPlan { guard: Guard::Loose, ..whole }));
    assert!(receive(&mut Receiver::default(), &sent).concat() == packets);
}
