//! QUIC links between the parties.
//!
//! A [`Network`] keeps one mutually authenticated connection to every other party of a roster. A
//! node's networks share one [`Port`] and its thread. A network carries whole, unordered messages.
//! A message is lost only when its link breaks, and then both ends see [`Event::Up`] again before
//! anything else flows.
//!
//! The thread drives `quinn-proto` itself, because three things must sit between QUIC and the
//! socket: a scheduler that spends one rate budget across all peers, most urgent lane first; parity
//! packets that repair losses before QUIC notices them; and the imitation of a bad network, which tests
//! turn on through the feature `impairment`.
//!
//! Where a bank's network passes no UDP, the same packets travel over TCP: see the module `tunnel`.
//!
//! # Bounds for each peer
//!
//! | | Bound for each peer |
//! | --- | --- |
//! | A message | 1 MiB + 4 KiB |
//! | Queued to send | 512 MiB, then the link is reset. Peers that lag on the same data share it. |
//! | In flight or waiting to be read, in each lane but `Log` | w × 2 MiB |
//! | The same in all lanes together | (2w + 3) × 2 MiB. If two lanes are full, the log still has room |
//! | Read but not yet handled, in each of those lanes | w × 1 MiB, then that lane pauses |
//! | In flight, and not yet handled, in `Log` | 4 MiB and 2 MiB |
//!
//! Here w is 256 / n, but at least 4 and at most 48. Unread bytes can take 2.5 times their length
//! in memory, so a peer can fill (15w + 17) MiB. A node allows for t such peers before it approves
//! a job.
//!
//! # Limits
//!
//! - A link must lose a few runs of packets before parity outlasts them. Runs of over 48, or that take
//!   over a quarter of its frames, pass for congestion.
//! - Stalls that lose packets pass for congestion on a link that sends under about 2 Mbit/s.
//! - A queue that is shorter than the path's disorder shows only by its losses. A receiver holds at
//!   most 4 MiB for each link, which limits a link to about 4 MiB per disorder.
//! - A new link assumes 1% loss. At 5% its first rounds take 1 to 2 s.
//! - What a node sends in the round trip after its uplink narrows is mostly lost, and must be
//!   resent even if it was withdrawn since.
//! - A node sends up to about 13 ms of its rate at once. A bottleneck whose queue holds much less
//!   is only half used.
//! - If t+1 peers have narrow downlinks, the node takes that for its own uplink.
//! - In the urgent lanes, nodes pick the same receivers first. A downlink much narrower than its
//!   peers' uplinks will lose packets until their links to it have slowed down.
//! - One thread does all of a node's network work, and one more serves its tunnels.

mod api;
mod batching;
mod callers;
mod driver;
mod files;
mod greeting;
#[cfg_attr(not(feature = "impairment"), expect(dead_code, reason = "nothing can turn it on"))]
mod impairment;
mod incoming;
mod lateness;
mod layout;
mod link;
mod links;
#[cfg(feature = "impairment")]
mod lockstep;
mod mesh;
mod meter;
mod names;
mod network;
mod notices;
mod outgoing;
mod pacer;
mod parity;
mod patience;
mod rate;
mod rest;
mod scheduler;
mod settings;
mod shared;
mod socket;
mod switchboard;
mod tls;
mod tunnel;
mod twin;
mod udp;

pub use api::{
    Access, AccessStatus, Config, Event, GatewayStatus, Lane, LinkError, MAX_MESSAGE, Member,
    Membership, NO_ADDRESS, NoticeBoard, Path, PeerStatus, Proxy, ProxyCredentials, SocketBuffers,
    StandIn, StartError, Visit, Visitors,
};
pub use ed25519_dalek::SigningKey;
pub use files::{affordable, most_files};
#[cfg(feature = "impairment")]
pub use impairment::{Conditions, Impairment, Traffic};
pub use layout::most_held_for_a_peer;
#[cfg(feature = "impairment")]
pub use lockstep::Lockstep;
pub use meter::Permit;
pub use network::{Network, Port};
pub use tls::seed_tls;
pub use tunnel::{Gateway, GatewayConfig};
