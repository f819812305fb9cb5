//! QUIC links between the parties.
//!
//! A [`Network`] keeps one mutually authenticated connection to every other party, on one UDP
//! port and one thread. It carries whole, unordered messages. A message is lost only when its
//! link breaks, and then both ends see [`Event::Up`] again before anything else flows.
//!
//! The thread drives `quinn-proto` itself, because three things must sit between QUIC and the
//! socket: a scheduler that spends one rate budget across all peers, most urgent lane first; parity
//! packets that repair losses before QUIC notices them; and the [`Impairment`] used by tests.

mod api;
mod congestion;
mod driver;
mod impairment;
mod incoming;
mod link;
mod links;
mod meter;
mod network;
mod outgoing;
mod pacer;
mod parity;
mod peers;
mod port;
mod scheduler;
mod settings;
mod socket;
mod tls;

pub use api::{Config, Event, Lane, LinkError, MAX_MESSAGE, PeerStatus, SocketBuffers, StartError};
pub use impairment::{Conditions, Impairment};
pub use meter::Permit;
pub use network::Network;
