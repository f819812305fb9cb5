//! What callers pass in and get back.

use crate::Permit;
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use std::{
    collections::BTreeSet,
    fmt, io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity, Party, PartySet, PublicKey, Roster};
use zeroize::Zeroizing;

/// The longest message, head and body together.
pub const MAX_MESSAGE: usize = (1 << 20) + 4096;

/// A class of traffic. An earlier lane goes before a later one, across all peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// The log's blocks.
    Log,
    /// Data that a round of computation waits for.
    Prompt,
    /// A bank's own input, which its receipt waits for.
    Filing,
    /// Large transfers, which yield to the others.
    Bulk,
    /// Large transfers that start new work, and so yield even to those that finish older work.
    Spare,
    /// Large transfers on behalf of outsiders, which take a fifth of the last three lanes' bytes and what the
    /// members' own work leaves.
    Carried,
}

impl Lane {
    /// Every lane, most urgent first.
    pub const ALL: [Self; 6] =
        [Self::Log, Self::Prompt, Self::Filing, Self::Bulk, Self::Spare, Self::Carried];

    /// Whether a round of some protocol waits for it.
    pub(crate) fn is_urgent(self) -> bool {
        self <= Self::Prompt
    }
}

/// How a node opens its port.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address of the node's one UDP port.
    pub listen: SocketAddr,
    /// About how many members its rosters have, which sizes the port's buffers.
    pub members: usize,
    /// The most that this node sends to all its peers together, in Mbit/s. It sends less if its
    /// uplink turns out to be narrower.
    pub mbit_s: u32,
    /// The largest IP packet that every path carries, at least 1,280. `None` discovers it.
    pub mtu: Option<u16>,
    /// What the bank's network lets the node do.
    pub access: Access,
}

/// How a node reaches its peers, and is reached. The default is its own UDP port, and no door.
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// The node opens no UDP port, and tries no UDP but its gateway's.
    pub no_udp: bool,
    /// A TCP port at which members may open tunnels.
    pub door: Option<SocketAddr>,
    /// The proxy for every tunnel that the node dials.
    pub proxy: Option<Proxy>,
    /// The inside `host:port` of each of the bank's gateways. With one, the node opens no UDP port.
    pub gateways: Vec<String>,
    /// The members' addresses that the bank's own settings give, whose names may lead into a private network.
    pub trusted: Vec<String>,
    /// What takes the outsiders' connections that come through those.
    pub visitors: Option<Visitors>,
}

/// An outsider's connection, and the address that a gateway says that it came from.
pub type Visit = (tokio::io::DuplexStream, SocketAddr);
/// Takes each [`Visit`].
pub type Visitors = tokio::sync::mpsc::Sender<Visit>;

impl Access {
    /// Whether links can use UDP, be it the gateway's.
    pub(crate) fn has_udp(&self) -> bool {
        !self.no_udp || !self.gateways.is_empty()
    }
}

/// Gives `user:password`, or says why it cannot. It may block.
pub type ProxyCredentials = Arc<dyn Fn() -> Result<Zeroizing<String>, String> + Send + Sync>;

/// An HTTP proxy through which every tunnel is dialled.
#[derive(Clone)]
pub struct Proxy {
    /// The proxy's `host:port`.
    pub address: String,
    /// For Basic authentication.
    pub credentials: Option<ProxyCredentials>,
}

impl fmt::Debug for Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Proxy").field("address", &self.address).finish_non_exhaustive()
    }
}

/// What a port has found out about its ways over TCP.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AccessStatus {
    /// The node's gateways, in their order.
    pub gateways: Vec<GatewayStatus>,
    /// One cause for each gateway that should bring filers to the node, and does not.
    pub visit_errors: Vec<String>,
    /// How many members' doors answer, while this node depends on them to be called.
    pub doors: Option<usize>,
    /// The congestion control that the last tunnel got which this node dialled.
    pub congestion_control: Option<String>,
}

impl AccessStatus {
    /// Why no gateway can be used, if the node has gateways and that is so.
    pub fn gateway_error(&self) -> Option<String> {
        let errors = Option::<Vec<_>>::from_iter(self.gateways.iter().map(|one| one.error.clone()));
        errors.filter(|errors| !errors.is_empty()).map(|errors| errors.join("; "))
    }
}

/// What a port has found out about one of its gateways.
#[derive(Clone, Debug, PartialEq)]
pub struct GatewayStatus {
    /// Its inside `host:port`.
    pub address: String,
    /// Why it cannot be reached.
    pub error: Option<String>,
    /// Whether it has brought a datagram in the last ten seconds.
    pub is_in_use: bool,
}

/// The address on the card of a member that only dials out.
pub const NO_ADDRESS: &str = "none";

/// A node to dial.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// The name of the node's bank.
    pub name: String,
    /// The node's `host:port`, for both UDP and TCP.
    pub address: String,
    /// The key that it is known by.
    pub link_key: PublicKey,
}

/// A node's place in one roster.
#[derive(Clone)]
pub struct Membership {
    /// The members.
    pub roster: Arc<Roster>,
    /// This node's number among them.
    pub me: Party,
    /// The key that proves it. No other secret is needed to answer for a retired roster.
    pub link_key: SigningKey,
    /// Each party's `host:port`, in roster order. Names are resolved on every dial.
    pub addresses: Vec<String>,
    /// A digest of all that the members must agree on. Nodes that differ in it never connect.
    pub rules: Digest,
}

impl Membership {
    /// The place that `identity` has.
    pub fn new(identity: &Identity, addresses: Vec<String>, rules: Digest) -> Self {
        let roster = identity.roster.clone();
        let link_key = identity.secrets.link_key();
        Self { roster, me: identity.me, link_key, addresses, rules }
    }
}

/// Another node that may answer this one's dials in a member's place.
pub struct StandIn {
    /// The member in whose place it answers.
    pub party: Party,
    /// The node that stands in.
    pub member: Member,
}

/// What a port tells those who ask.
pub struct NoticeBoard {
    /// The address on the node's own card.
    pub address: String,
    /// This node's key, for its own questions too.
    pub link_key: SigningKey,
    /// The link keys that may ask.
    pub readers: BTreeSet<PublicKey>,
    /// The notice for one who knows this roster. It is called on the network's thread.
    pub notice: Box<dyn Fn(Digest) -> Bytes + Send>,
}

/// A request for another node's notice.
pub(crate) struct Question {
    pub address: SocketAddr,
    pub roster: Digest,
    pub reply: Reply,
}

/// Takes a notice, with the link key that its sender has proven.
pub(crate) type Reply = Arc<dyn Fn(Bytes, PublicKey) + Send + Sync>;

/// Why the network did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A setting is out of range.
    #[error("{0}")]
    Config(&'static str),
    /// The socket could not be opened.
    #[error("cannot listen on UDP {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// A door's socket could not be opened.
    #[error("cannot listen on TCP {0}: {1}")]
    Door(SocketAddr, io::Error),
    /// The system refused a thread or a file descriptor.
    #[error("cannot start the network: {0}")]
    System(#[from] io::Error),
}

/// What the network tells its owner.
#[derive(Debug)]
pub enum Event {
    /// A fresh link carries messages. Whatever was under way on an earlier one may be lost.
    Up(Party),
    /// The link broke. `Up` and `Down` alternate for each peer.
    Down(Party),
    /// A whole message. Messages may overtake each other.
    Message {
        /// The authenticated sender.
        from: Party,
        /// The lane that the sender chose.
        lane: Lane,
        /// The head and the body, joined.
        bytes: Bytes,
        /// Drop this once the message is handled.
        permit: Permit,
    },
}

/// How a link's packets travel from this node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Path {
    /// As UDP.
    Udp,
    /// Over TCP to the bank's own gateway, and from there as UDP.
    Gateway,
    /// In a tunnel from one of the two to the other's door.
    Tcp,
    /// In a tunnel through this member's door.
    Relay(String),
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp => formatter.write_str("udp"),
            Self::Gateway => formatter.write_str("gateway"),
            Self::Tcp => formatter.write_str("tcp"),
            Self::Relay(name) => write!(formatter, "relay {name}"),
        }
    }
}

/// The state of the link to one party.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PeerStatus {
    /// Whether messages flow. A node has no link to itself.
    pub up: bool,
    /// How they travel, while the link is up.
    pub path: Option<Path>,
    /// Why no tunnel opens at the peer's door, while one is wanted.
    pub door_error: Option<String>,
    /// The bytes a second that a tunnel lately carried while data waited for it.
    pub tunnel_rate: Option<f64>,
    /// The smoothed round trip, while the link is up.
    pub rtt: Option<Duration>,
    /// How long ago any packet last came from the peer, while the link is up. An idle link has
    /// one about every 1.5 s.
    pub silent: Duration,
    /// Why the link broke or the last dial failed. Cleared when the link comes up.
    pub last_error: Option<LinkError>,
    /// A moment, and the milliseconds since the Unix epoch that the peer's clock then showed, give or take `rtt / 2`.
    /// It is no skew, since that would be wrong as soon as this host's clock was set.
    pub clock: Option<(Instant, i64)>,
    /// The release that the peer says it runs, while the link is up.
    pub release: Option<String>,
    /// QUIC packets sent on the current link.
    pub packets_sent: u64,
    /// The packets sent that parity did not repair in time.
    pub packets_lost: u64,
    /// The rate that the current link and the uplink allow, in Mbit/s.
    pub mbit_s: f64,
    /// The rate at which the peer says that it can send to us, in Mbit/s, once it has said.
    pub incoming_mbit_s: Option<f64>,
    /// The parties that the peer says it cannot reach, while the link is up. It may name any number.
    pub unreached: PartySet,
    /// The size of the link's IP packets, if it is up and yet none of that size gets through.
    pub blocked_mtu: Option<u16>,
    /// Whether the peer has said within the last minute that another node uses our key.
    pub sees_twin: bool,
}

impl PeerStatus {
    /// What the peer's clock shows now.
    pub fn unix_ms(&self) -> Option<i64> {
        self.clock.map(|(at, shown)| shown.saturating_add(at.elapsed().as_millis() as i64))
    }

    /// How far that is ahead of this host's.
    pub fn clock_skew_ms(&self) -> Option<i64> {
        Some(self.unix_ms()?.saturating_sub(tidewater_clock::unix_ms() as i64))
    }
}

/// Why there is no link to a party.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The party's address is malformed, or its host name is unknown or leads where the node does not dial.
    #[error("its address does not resolve: {0}")]
    Unresolved(String),
    /// Nothing answers.
    #[error("it does not answer: the node is down, or UDP is blocked on the way")]
    Unreachable,
    /// There is no UDP to try, and no tunnel opens for this reason.
    #[error("{0}")]
    NoTunnel(String),
    /// Another node answers at its address.
    #[error("the node at its address does not hold its link key")]
    WrongKey,
    /// The party belongs to another consortium, or has not yet taken up this roster.
    #[error("the node at its address has another roster")]
    WrongRoster,
    /// The party runs a release with other rules.
    #[error("the node at its address follows other rules: all members must run the same release")]
    WrongRules,
    /// The party did not take what we sent, and the queue for it reached its cap.
    #[error("it fell too far behind, so the link was reset")]
    Overflow,
    /// Any other end of a connection.
    #[error("the link closed: {0}")]
    Closed(String),
}

/// A socket's buffer sizes in bytes, as the kernel reports them. They are 0 if there is no UDP socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketBuffers {
    /// Capped by `net.core.rmem_max` on Linux.
    pub receive: usize,
    /// Capped by `net.core.wmem_max` on Linux.
    pub send: usize,
}

impl SocketBuffers {
    /// A smaller receive buffer drops packets when many peers send at once.
    pub const RECOMMENDED: usize = 4 << 20;
}
