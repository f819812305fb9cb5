//! An authenticated member writes what it likes on its streams, over real QUIC in memory.

use super::*;
use crate::{Config, Membership, layout::STREAM_WINDOW, settings, shared::MeshId, tls::Tls};
use mio::{Poll, Token, Waker};
use quinn_proto::{ClientConfig, DatagramEvent, Endpoint, ServerConfig};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity};

const N: usize = 4;
const RULES: Digest = Digest([0; 32]);
const TOO_LONG: &str = "the peer's message is too long";

struct Side {
    endpoint: Endpoint,
    connection: Option<Connection>,
    address: SocketAddr,
}

impl Side {
    fn connection(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("a connection")
    }

    fn send_to(&mut self, other: &mut Self, now: Instant) {
        let Some(connection) = &mut self.connection else { return };
        connection.handle_timeout(now);
        let mut packet = Vec::new();
        let mut reply = Vec::new();
        while connection.poll_transmit(now, 1, &mut packet).is_some() {
            let bytes = mem::take(&mut packet)[..].into();
            match other.endpoint.handle(now, self.address, None, None, bytes, &mut reply) {
                Some(DatagramEvent::NewConnection(call)) => {
                    let (_, accepted) = other.endpoint.accept(call, now, &mut reply, None).unwrap();
                    other.connection = Some(accepted);
                }
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    other.connection().handle_event(event);
                }
                _ => panic!("a packet belongs to no connection"),
            }
        }
    }
}

/// A rogue member's connection to an honest one, with the honest one's readers.
struct Pair {
    rogue: Side,
    honest: Side,
    now: Instant,
    streams: Vec<StreamId>,
    incoming: Incoming,
    unhandled: [Arc<Meter>; Lane::ALL.len()],
    delivered: Vec<(Lane, Bytes, Permit)>,
    _poll: Poll,
}

impl Pair {
    fn new() -> Self {
        let identities = Identity::for_tests(N, 1);
        let layout = StreamLayout::new(N);
        let now = Instant::now();
        let member = |party: usize| Membership::new(&identities[party], Vec::new(), RULES);
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let config = Config {
            listen: address(1),
            members: N,
            mbit_s: 1000,
            mtu: Some(9000),
            access: Default::default(),
        };
        let transport = settings::transport(settings::link(&config, MeshId(0), N));
        let side = |port, server| Side {
            endpoint: Endpoint::new(settings::endpoint(), server, false, None),
            connection: None,
            address: address(port),
        };
        let mut server = ServerConfig::with_crypto(Tls::new(&member(0)).server());
        server.transport_config(transport.clone());
        let mut client = ClientConfig::new(Tls::new(&member(1)).client(0));
        client.transport_config(transport);
        let honest = side(1, Some(Arc::new(server)));
        let mut rogue = side(2, None);
        let (_, dialled) =
            rogue.endpoint.connect(now, client, honest.address, "tidewater").unwrap();
        rogue.connection = Some(dialled);

        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let mut pair = Self {
            rogue,
            honest,
            now,
            streams: Vec::new(),
            incoming: Incoming::new(layout),
            unhandled: Lane::ALL.map(|lane| Meter::new(layout.allowance(lane), &waker)),
            delivered: Vec::new(),
            _poll: poll,
        };
        pair.exchange();
        pair.honest.connection().set_receive_window(layout.window().into());
        pair.exchange();
        // All that the honest side allows, which must be no more than it has readers for.
        let mut streams = pair.rogue.connection().streams();
        pair.streams = std::iter::from_fn(|| streams.open(Dir::Uni)).collect();
        assert_eq!((pair.streams.len(), streams.open(Dir::Bi)), (layout.total(), None));
        pair
    }

    /// Lets a second's packets flow.
    fn exchange(&mut self) {
        for _ in 0..500 {
            self.now += Duration::from_millis(2);
            self.rogue.send_to(&mut self.honest, self.now);
            self.honest.send_to(&mut self.rogue, self.now);
        }
    }

    fn stream(&mut self, index: usize) -> quinn_proto::SendStream<'_> {
        self.rogue.connection().send_stream(self.streams[index])
    }

    fn write(&mut self, index: usize, bytes: &[u8]) {
        assert_eq!(self.stream(index).write(bytes), Ok(bytes.len()));
    }

    /// Reads what has been written, and says whether an allowance held some of it back.
    fn read(&mut self) -> Result<bool, &'static str> {
        self.exchange();
        self.incoming.notify(None);
        let deliver = |lane, bytes, permit| self.delivered.push((lane, bytes, permit));
        let outcome = self.incoming.read(self.honest.connection(), &self.unhandled, deliver);
        outcome.map_err(|violation| violation.0)
    }

    fn greeting(&mut self) -> Result<Option<[u8; greeting::LEN]>, &'static str> {
        self.exchange();
        self.incoming.greeting(self.honest.connection()).map_err(|violation| violation.0)
    }

    fn messages(&self) -> Vec<(Lane, &[u8])> {
        self.delivered.iter().map(|(lane, bytes, _)| (*lane, &bytes[..])).collect()
    }

    /// The memory that the readers hold for unfinished messages.
    fn reserved(&self) -> usize {
        self.incoming.readers.iter().map(|reader| reader.bytes.capacity()).sum()
    }
}

fn first_stream(lane: Lane) -> usize {
    StreamLayout::new(N).streams(lane).start
}

fn prefix(len: usize) -> [u8; 4] {
    (len as u32).to_le_bytes()
}

fn frame(body: &[u8]) -> Vec<u8> {
    [&prefix(body.len()), body].concat()
}

#[test]
fn an_overlong_message_is_refused_before_anything_is_reserved() {
    for lane in Lane::ALL {
        for len in [MAX_MESSAGE + 1, u32::MAX as usize] {
            let mut pair = Pair::new();
            pair.write(first_stream(lane), &[frame(b"ok"), prefix(len).into()].concat());
            assert_eq!(pair.read(), Err(TOO_LONG));
            assert_eq!((pair.messages(), pair.reserved()), (vec![(lane, &b"ok"[..])], 0));
        }
    }
}

#[test]
fn a_stream_that_ends_anywhere_is_a_violation_and_yields_no_part_of_a_message() {
    let whole = frame(b"abc");
    let index = first_stream(Lane::Prompt);
    for cut in 0..whole.len() {
        for reset in [false, true] {
            let mut pair = Pair::new();
            pair.write(index, &whole[..cut]);
            assert_eq!(pair.read(), Ok(false));
            match reset {
                true => pair.stream(index).reset(0u32.into()).unwrap(),
                false => pair.stream(index).finish().unwrap(),
            }
            assert_eq!(pair.read(), Err(ENDED.0), "cut at {cut}");
            assert_eq!(pair.messages(), []);
        }
    }
}

#[test]
fn a_short_greeting_is_none_and_a_long_one_is_read_no_further() {
    let mut pair = Pair::new();
    pair.write(StreamLayout::GREETING, &[7; greeting::LEN - 1]);
    assert_eq!(pair.greeting(), Ok(None));
    pair.stream(StreamLayout::GREETING).finish().unwrap();
    assert_eq!(pair.greeting(), Err(ENDED.0));

    let mut pair = Pair::new();
    pair.write(StreamLayout::GREETING, &[&[7; greeting::LEN], &frame(&[0; 5000])[..]].concat());
    assert_eq!((pair.greeting(), pair.read()), (Ok(Some([7; greeting::LEN])), Ok(false)));
    assert_eq!((pair.messages(), pair.reserved()), (vec![], greeting::LEN));
}

#[test]
fn a_trickled_message_arrives_whole_and_holds_up_no_other_stream() {
    let mut pair = Pair::new();
    let index = first_stream(Lane::Log);
    for (count, byte) in frame(b"slow").into_iter().enumerate() {
        assert_eq!(pair.messages(), vec![(Lane::Log, &b""[..]); count]);
        pair.write(index + 1, &frame(b""));
        pair.write(index, &[byte]);
        assert_eq!(pair.read(), Ok(false));
    }
    assert!(pair.messages().contains(&(Lane::Log, b"slow")));
}

#[test]
fn messages_that_never_finish_reserve_no_more_than_the_allowances() {
    let mut pair = Pair::new();
    let layout = StreamLayout::new(N);
    for index in first_stream(Lane::Log)..layout.total() {
        pair.write(index, &prefix(MAX_MESSAGE));
    }
    assert!(pair.read().is_ok() && pair.delivered.is_empty());
    let allowances: usize = Lane::ALL.map(|lane| layout.allowance(lane)).iter().sum();
    assert!((1..=allowances).contains(&pair.reserved()));
    drop(pair.incoming);
    assert!(pair.unhandled.iter().all(|meter| meter.bytes() == 0));
}

#[test]
fn all_lanes_together_take_no_more_unread_bytes_than_two_and_the_log() {
    let mut pair = Pair::new();
    let layout = StreamLayout::new(N);
    let junk = vec![0; STREAM_WINDOW];
    let mut fill = |index| pair.stream(index).write(&junk).unwrap_or(0);
    for lane in [Lane::Filing, Lane::Bulk, Lane::Log] {
        assert!(layout.streams(lane).all(|index| fill(index) == STREAM_WINDOW));
    }
    let rest: usize = layout.streams(Lane::Carried).map(fill).sum();
    assert!(rest <= STREAM_WINDOW, "{rest}");
}

#[test]
fn a_flood_of_empty_messages_pauses_only_its_lane_until_they_are_handled() {
    const FLOOD: usize = 20_000;
    let mut pair = Pair::new();
    pair.write(first_stream(Lane::Log), &frame(b"").repeat(FLOOD));
    pair.write(first_stream(Lane::Bulk), &frame(b"other"));
    assert_eq!(pair.read(), Ok(true));
    assert_eq!(pair.messages().last(), Some(&(Lane::Bulk, &b"other"[..])));
    let admitted = pair.delivered.len() - 1;
    assert_eq!((pair.read(), pair.delivered.len()), (Ok(true), admitted + 1));
    pair.delivered.clear();
    assert_eq!((pair.read(), admitted + pair.delivered.len()), (Ok(false), FLOOD));
}

#[test]
fn noise_is_cut_exactly_as_its_prefixes_say() {
    for seed in 0..40 {
        let mut pair = Pair::new();
        let mut rng = StdRng::seed_from_u64(seed);
        // Mostly zeros, or nearly every prefix would be too long.
        let mut byte = || if rng.random_bool(0.97) { 0 } else { rng.random() };
        let noise: Vec<u8> = (0..2000).map(|_| byte()).collect();
        let mut rest = &noise[..];
        let mut expected = Vec::new();
        let mut outcome = Ok(false);
        while let Some((prefix, tail)) = rest.split_first_chunk() {
            let len = u32::from_le_bytes(*prefix) as usize;
            if len > MAX_MESSAGE {
                outcome = Err(TOO_LONG);
            }
            let Some((body, tail)) = tail.split_at_checked(len) else { break };
            expected.push((Lane::Bulk, body));
            rest = tail;
        }
        pair.write(first_stream(Lane::Bulk), &noise);
        assert_eq!((pair.read(), pair.messages()), (outcome, expected), "seed {seed}");
    }
}
