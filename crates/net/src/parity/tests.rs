use super::{
    sender::parities,
    sequencer::{MAX_LEAD, PATIENCE},
    *,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{collections::BTreeSet, time::Instant};

fn random_bytes(rng: &mut StdRng, len: usize) -> Vec<u8> {
    (0..len).map(|_| rng.random()).collect()
}

fn frames(sender: &mut Sender, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    let mut emit = |head: &[u8], body: &[u8]| frames.push([head, body].concat());
    packets.iter().for_each(|packet| sender.protect(packet, &mut emit));
    sender.close(&mut emit);
    frames
}

/// What comes out at once, and what only after the wait for missing packets.
fn receive_in_order(receiver: &mut Receiver, frames: &[Vec<u8>]) -> [Vec<Vec<u8>>; 2] {
    let (now, mut prompt, mut late) = (Instant::now(), Vec::new(), Vec::new());
    for (frame, shard) in frames.iter().filter_map(|frame| Frame::parse(frame)) {
        receiver.take(now, frame, shard, &mut prompt);
    }
    receiver.expire(now + PATIENCE, &mut late);
    [prompt, late].map(|packets| packets.into_iter().map(Vec::from).collect())
}

fn receive(receiver: &mut Receiver, frames: &[Vec<u8>]) -> BTreeSet<Vec<u8>> {
    receive_in_order(receiver, frames).into_iter().flatten().collect()
}

/// The frames of packets that hold their numbers.
fn numbered_frames(count: u16) -> Vec<Vec<u8>> {
    let packets: Vec<_> = (0..count).map(|number| number.to_le_bytes().to_vec()).collect();
    frames(&mut Sender::new(1 << 31), &packets)
}

#[test]
fn no_rebuilt_or_overtaken_packet_is_too_late_for_quic() {
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..50 {
        let frames = numbered_frames(1000);
        let mut bursts: Vec<_> = frames.chunks(44).collect();
        bursts[1..].shuffle(&mut rng);
        let mut frames = bursts.concat();
        frames.retain(|_| rng.random_bool(0.99));
        let [packets, late] = receive_in_order(&mut Receiver::new(), &frames);
        assert!(BTreeSet::from_iter(&packets).len() == 1000 && late.is_empty());
        let (mut newest, mut seen) = (0, BTreeSet::new());
        for number in packets.iter().map(|packet| i32::from(packet[0]) + 256 * i32::from(packet[1]))
        {
            newest = number.max(newest);
            assert!(!seen.insert(number) || newest - number <= MAX_LEAD, "{number} after {newest}");
        }
    }
}

#[test]
fn a_links_first_block_may_be_overtaken_too() {
    let mut frames = numbered_frames(500);
    frames.rotate_left(300);
    let [packets, late] = receive_in_order(&mut Receiver::new(), &frames);
    assert!(packets[0] == [0, 0] && packets.len() >= 500 && late.is_empty());
}

#[test]
fn what_waits_for_a_failed_repair_goes_on_in_the_end() {
    let frames = &numbered_frames(300)[MAX_PARITIES..];
    let [prompt, late] = receive_in_order(&mut Receiver::new(), frames);
    assert_eq!(prompt.len(), MAX_LEAD as usize + 1 - MAX_PARITIES);
    assert_eq!(late.len(), 300 - MAX_LEAD as usize - 1);
}

#[test]
fn any_frames_in_any_order_rebuild_a_block_if_there_are_enough() {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut sender, mut receiver) = (Sender::new(u32::MAX - 500), Receiver::new());
    for sources in (1..=MAX_SOURCES).chain([1, 2, MAX_SOURCES].repeat(20)) {
        sender.set_loss((0, rng.random_range(0..=MAX_LOSS)));
        let lengths: Vec<_> = (0..sources).map(|_| rng.random_range(20..1500)).collect();
        let packets: Vec<_> = lengths.into_iter().map(|len| random_bytes(&mut rng, len)).collect();
        let mut frames = frames(&mut sender, &packets);
        frames.shuffle(&mut rng);
        frames.truncate(sources);
        frames.insert(1, frames[0].clone());
        assert!(receive(&mut receiver, &frames) == packets.into_iter().collect(), "{sources}");
    }
}

#[test]
fn parity_grows_with_the_block_and_the_loss() {
    assert_eq!([1, 2, 44, 120, 214].map(|sources| parities(sources, 0)), [2, 2, 5, 8, 10]);
    assert!((17..MAX_PARITIES).contains(&parities(120, 20)));
    assert!(parities(MAX_SOURCES, MAX_LOSS) < MAX_PARITIES);
}

#[test]
fn the_receiver_measures_random_loss_and_ignores_outages() {
    let mut rng = StdRng::seed_from_u64(2);
    let (mut sender, mut receiver) = (Sender::new(7), Receiver::new());
    sender.set_loss((9, 0));
    let mut frames = frames(&mut sender, &vec![vec![1; 30]; 10_000]);
    frames.drain(8000..9000);
    frames.retain(|_| rng.random_bool(0.95));
    receive(&mut receiver, &frames);
    let (seen, reported) = receiver.loss();
    assert!((16..=24).contains(&seen) && reported == 9, "{seen} {reported}");
}

#[test]
fn forged_frames_neither_panic_nor_hide_real_packets() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut receiver = Receiver::new();
    let forge = |_| {
        let mut small = || if rng.random() { rng.random_range(0..4) } else { rng.random() };
        let fields = [small(), small() % 12, 0, 0, 0, small(), small(), small()];
        let len = rng.random_range(0..80);
        [&fields[..], &random_bytes(&mut rng, len)].concat()
    };
    receive(&mut receiver, &(0..200_000).map(forge).collect::<Vec<_>>());
    let packets = [vec![1; 50], vec![2; 60]];
    let received = receive(&mut receiver, &frames(&mut Sender::new(0), &packets));
    assert!(packets.iter().all(|packet| received.contains(packet)));
}
