//! Links as the transport promises them: whole messages in any order, and a fresh link-up at both
//! ends whenever one may have been lost.

use crate::{Dice, Machine, ms};
use bytes::Bytes;
use rand::Rng;
use std::time::Duration;
use tidewater_base::{Party, PartySet};
use tidewater_protocol::{Batch, Request, Topic, avss, dispersal, preprocessing, session};
use tidewater_sharing::opening::Hop;

/// How the network and the hosts behave when no plot interferes.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Each directed link has its own delay, from a fifth of this up to this.
    pub delay: Duration,
    /// Each message takes up to this much longer.
    pub jitter: Duration,
    /// The chance that a message takes up to `spike` longer still.
    pub spikes: f64,
    /// See `spikes`.
    pub spike: Duration,
    /// The chance that a message arrives twice.
    pub duplicates: f64,
    /// The chance that a message breaks its link, which loses all that is in flight on it.
    pub resets: f64,
    /// An engine takes its turn up to this long after it has reason to.
    pub turn: Duration,
    /// The parties whose messages take a tenth of the time.
    pub quick: PartySet,
}

impl Weather {
    /// A wide-area network on a good day.
    pub fn calm() -> Self {
        Self {
            delay: ms(100),
            jitter: ms(20),
            spikes: 0.0,
            spike: ms(0),
            duplicates: 0.0,
            resets: 0.0,
            turn: ms(20),
            quick: PartySet::default(),
        }
    }
}

/// A message in flight.
#[derive(Clone, Debug)]
pub struct Packet {
    /// Its sender.
    pub from: Party,
    /// Its recipient.
    pub to: Party,
    /// The state machines that it goes between.
    pub machine: Machine,
    /// Its encoding.
    pub bytes: Bytes,
    /// The request that it answers, if any.
    pub answers: Option<Request>,
    /// The connection that carries it.
    pub(crate) connection: u64,
}

/// A kind of message that an adversary can single out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Every message.
    All,
    /// The messages of one machine.
    Of(Machine),
    /// Shares and fragments from dealers.
    Dealings,
    /// Blobs and their fragments.
    Blobs,
    /// Members' answers to kings.
    Reductions,
    /// The openings of checks.
    Checks,
    /// Evidence, audits, exposures and repairs.
    Remedies,
    /// The openings of evaluations.
    Steps,
    /// The openings of folds.
    Folds,
    /// Only their second hops.
    SecondHops,
    /// The openings of annexes.
    Annexes,
    /// Testimonies, warrants, signatures, outcomes, certificates and proposals.
    Documents,
    /// The answers to the poll that follows a start.
    Polls,
}

impl Traffic {
    /// Whether the packet is of this kind.
    pub fn includes(self, packet: &Packet) -> bool {
        let is_second_hop = matches!(
            packet.answers,
            Some(Request::In(
                _,
                Topic::Opening { batch: Batch::FoldTotal(_), hop: Hop::Second, .. }
            ))
        );
        self == Self::All
            || self == Self::SecondHops && is_second_hop
            || self == Self::Of(packet.machine)
            || packet.answers.as_ref().is_some_and(|request| self == Self::answering(request))
    }

    fn answering(request: &Request) -> Self {
        let topic = match request {
            Request::In(_, topic) => topic,
            Request::Session(session::Request::Poll(_)) => return Self::Polls,
            _ => return Self::Documents,
        };
        match topic {
            Topic::Avss(
                avss::Topic::Evidence(_)
                | avss::Topic::Exposure(_)
                | avss::Topic::Repair(_)
                | avss::Topic::Piece(
                    avss::Whole::Evidence(_) | avss::Whole::Exposed(_) | avss::Whole::Repair(_),
                    _,
                )
                | avss::Topic::Carried(..)
                | avss::Topic::CarriedSlip(..),
            ) => Self::Remedies,
            Topic::Avss(_) => Self::Dealings,
            Topic::Dispersal(dispersal::Topic::Fragment(_))
            | Topic::Preprocessing(
                preprocessing::Topic::Product(_) | preprocessing::Topic::Draft(_),
            ) => Self::Blobs,
            Topic::Preprocessing(preprocessing::Topic::Answer { .. }) => Self::Reductions,
            Topic::Opening { batch: Batch::Check(..), .. } => Self::Checks,
            Topic::Opening { batch: Batch::Step(..), .. } => Self::Steps,
            Topic::Opening { batch: Batch::Annex(..), .. } => Self::Annexes,
            Topic::Opening { batch: Batch::FoldTotal(_) | Batch::FoldText(_), .. } => Self::Folds,
        }
    }
}

/// The link between two parties, as one of them has it.
#[derive(Clone, Copy, Default)]
struct End {
    delay: Duration,
    /// The connection that exists, which is the same at both ends.
    live: Option<u64>,
    /// The connection that this end believes in.
    known: Option<u64>,
}

pub(crate) struct Network {
    pub weather: Weather,
    ends: Vec<Vec<End>>,
    connections: u64,
}

/// Up to `limit`, at random.
pub(crate) fn up_to(dice: &mut Dice, limit: Duration) -> Duration {
    Duration::from_micros(dice.random_range(0..=limit.as_micros() as u64))
}

impl Network {
    pub fn new(n: usize, weather: Weather, dice: &mut Dice) -> Self {
        let mut end = || End {
            delay: weather.delay / 5 + up_to(dice, weather.delay * 4 / 5),
            ..End::default()
        };
        let ends = (0..n).map(|_| (0..n).map(|_| end()).collect()).collect();
        Self { weather, ends, connections: 0 }
    }

    pub fn delay(&self, dice: &mut Dice, from: Party, to: Party) -> Duration {
        let Weather { jitter, spikes, spike, quick, .. } = self.weather;
        let extra = if dice.random_bool(spikes) { up_to(dice, spike) } else { Duration::ZERO };
        let delay = self.ends[from][to].delay + up_to(dice, jitter) + extra;
        if quick.contains(from) { delay / 10 } else { delay }
    }

    /// Makes a connection, unless there is one. Neither end knows of it yet.
    pub fn connect(&mut self, a: Party, b: Party) {
        if self.ends[a][b].live.is_none() {
            self.connections += 1;
            self.ends[a][b].live = Some(self.connections);
            self.ends[b][a].live = Some(self.connections);
        }
    }

    /// Breaks the connection. Neither end knows of it yet.
    pub fn sever(&mut self, a: Party, b: Party) {
        self.ends[a][b].live = None;
        self.ends[b][a].live = None;
    }

    /// A party that crashes knows of no connection.
    pub fn forget(&mut self, party: Party) {
        self.ends[party].iter_mut().for_each(|end| end.known = None);
    }

    /// Lets `party` learn the state of its link to `peer`. Returns whether it is up, if that is news.
    pub fn notice(&mut self, party: Party, peer: Party) -> Option<bool> {
        let end = &mut self.ends[party][peer];
        (std::mem::replace(&mut end.known, end.live) != end.live).then_some(end.live.is_some())
    }

    /// The connection on which `from` would send.
    pub fn connection(&self, from: Party, to: Party) -> Option<u64> {
        self.ends[from][to].known
    }

    pub fn carries(&self, packet: &Packet) -> bool {
        self.ends[packet.from][packet.to].live == Some(packet.connection)
    }
}
