//! The node's UDP port.
//!
//! The kernel caps each socket's buffer at what a busy node receives in a few dozen milliseconds,
//! and a thread can stall for longer. So on Linux several sockets share the port, and the kernel
//! spreads the peers over them.
//!
//! Up to 48 sockets share the port, one for every two peers, and their buffers keep what arrives
//! while the node is stopped. With buffers of 4 MiB, that is about 1 MB from each of 99 peers. A
//! peer that does not acknowledge is probed four times a second, so anything that did not fit is
//! resent within about two round trips of its return.

use crate::{SocketBuffers, batching::Batching};
use mio::{Interest, Registry, Token, net::UdpSocket};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    iter,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

/// The kernel grants as much of this as it is set up to allow.
const WANTED_BUFFER: usize = 32 << 20;
const MAX_SOCKETS: usize = 48;
const PEERS_PER_SOCKET: usize = 2;
/// As many packets as Linux sends at once, which a gateway can then pass on whole.
const BATCH_WITHOUT_SOCKET: usize = 64;
const RECEIVE_SLOT: usize = 1 << 16;

/// The first half of the addresses that stand for tunnels. No network carries `100::/64` (RFC 6666).
pub(crate) const MADE_UP: u128 = 0x100 << 112;

pub(crate) fn is_made_up(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.to_bits() >> 64 == MADE_UP >> 64)
}

/// What UDP and the IP version of this address take of each packet.
pub(crate) fn headers(ip: IpAddr) -> usize {
    if ip.is_ipv4() { 28 } else { 48 }
}

/// Where a packet goes, and from which of this host's addresses. A made-up one stands for a gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub remote: SocketAddr,
    pub local: Option<IpAddr>,
}

impl From<&quinn_proto::Transmit> for Route {
    fn from(transmit: &quinn_proto::Transmit) -> Self {
        Self { remote: transmit.destination, local: transmit.src_ip }
    }
}

struct BoundSocket {
    udp: UdpSocket,
    state: UdpSocketState,
}

impl BoundSocket {
    fn bind(address: SocketAddr, shared: bool) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        #[cfg(target_os = "linux")]
        socket.set_reuse_port(shared)?;
        socket.bind(&address.into())?;

        ask_for_buffer(|size| socket.set_recv_buffer_size(size));
        ask_for_buffer(|size| socket.set_send_buffer_size(size));
        // This also makes the socket non-blocking.
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { udp: UdpSocket::from_std(socket.into()), state })
    }
}

/// Linux trims a request, whereas other systems refuse one that is too large. So it is halved.
fn ask_for_buffer(set_size: impl Fn(usize) -> io::Result<()>) {
    for halvings in 0..8 {
        let outcome = set_size(WANTED_BUFFER >> halvings);
        if outcome.is_ok() {
            return;
        }
    }
}

/// Sends from a port, on any thread.
pub(crate) struct Sender(Arc<BoundSocket>);

impl Sender {
    /// Sends packets of `segment` bytes each, but for the last, in one system call if it can.
    pub fn send_batch(
        &self,
        now: Instant,
        batching: &mut Batching,
        route: Route,
        bytes: &[u8],
        segment: usize,
    ) {
        let send = |contents: &[u8]| {
            let transmit = Transmit {
                destination: route.remote,
                ecn: None,
                contents,
                segment_size: Some(segment),
                src_ip: route.local,
            };
            self.0.state.try_send((&self.0.udp).into(), &transmit)
        };
        // A full buffer or a missing route is a loss like any other, and is repaired the same way.
        if let Err(error) = batching.send(now, bytes, segment, send) {
            tracing::trace!(%error, to = %route.remote, "the kernel refused a packet");
        }
    }
}

/// The default has no socket, for a node that has no UDP of its own.
#[derive(Default)]
pub(crate) struct Udp {
    /// Each is registered under its position. The first does the sending.
    members: Vec<Arc<BoundSocket>>,
    readable: VecDeque<usize>,
}

impl Udp {
    pub fn bind(address: SocketAddr, peers: usize, registry: &Registry) -> io::Result<Self> {
        // An exclusive bind fails if another node holds the port, where a shared one would join it.
        let mut members = vec![BoundSocket::bind(address, false)?];
        let count = (peers / PEERS_PER_SOCKET).min(MAX_SOCKETS);
        if cfg!(target_os = "linux") && count > 1 {
            let address = members.remove(0).udp.local_addr()?;
            members =
                (0..count).map(|_| BoundSocket::bind(address, true)).collect::<Result<_, _>>()?;
        }
        for (index, member) in members.iter_mut().enumerate() {
            registry.register(&mut member.udp, Token(index), Interest::READABLE)?;
        }
        Ok(Self { members: members.into_iter().map(Arc::new).collect(), readable: VecDeque::new() })
    }

    pub fn buffers(&self) -> io::Result<SocketBuffers> {
        let Some(first) = self.members.first() else {
            return Ok(SocketBuffers { receive: 0, send: 0 });
        };
        let socket = socket2::SockRef::from(&first.udp);
        Ok(SocketBuffers { receive: socket.recv_buffer_size()?, send: socket.send_buffer_size()? })
    }

    /// How many packets one send may hold. It is only good before the first, see [`crate::batching`].
    pub fn max_segments(&self) -> usize {
        self.members.first().map_or(BATCH_WITHOUT_SOCKET, |first| first.state.max_gso_segments())
    }

    pub fn sender(&self) -> Option<Sender> {
        self.members.first().cloned().map(Sender)
    }

    /// Notes an event, if it is for one of the sockets.
    pub fn notify(&mut self, Token(index): Token) {
        if index < self.members.len() && !self.readable.contains(&index) {
            self.readable.push_back(index);
        }
    }

    pub fn is_readable(&self) -> bool {
        !self.readable.is_empty()
    }

    /// Fills `inbox` with one system call, from each readable socket in turn.
    pub fn receive(&mut self, inbox: &mut ReceiveBuffer) {
        inbox.filled = 0;
        let Some(index) = self.readable.pop_front() else { return };
        let mut slots = inbox.space.chunks_mut(RECEIVE_SLOT).map(IoSliceMut::new);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| slots.next().expect("space for every slot"));
        let BoundSocket { udp, state } = &*self.members[index];
        let received = state.recv(udp.into(), &mut slots, &mut inbox.meta);
        inbox.filled = *received.as_ref().unwrap_or(&0);
        let failed = received.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock);
        if inbox.filled == BATCH_SIZE || failed {
            self.readable.push_back(index);
        }
    }
}

/// Room for what one system call receives.
pub(crate) struct ReceiveBuffer {
    space: Vec<u8>,
    meta: [RecvMeta; BATCH_SIZE],
    filled: usize,
}

impl ReceiveBuffer {
    pub fn new() -> Self {
        let meta = [RecvMeta::default(); BATCH_SIZE];
        Self { space: vec![0; BATCH_SIZE * RECEIVE_SLOT], meta, filled: 0 }
    }

    /// Each run of packets from one sender, whether or not the kernel has joined them, with the
    /// times at which the kernel got them.
    pub fn bursts(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (Route, impl Iterator<Item = (Instant, &[u8])>)> {
        let route = |meta: &RecvMeta| Route { remote: meta.addr, local: meta.dst_ip };
        #[expect(clippy::disallowed_methods, reason = "the kernel stamps packets by the raw clock")]
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let arrival = move |meta: &RecvMeta| {
            let age = meta.timestamp.map_or(Duration::ZERO, |stamp| clock.saturating_sub(stamp));
            now.checked_sub(age).unwrap_or(now)
        };
        let mut rest = &self.space[..];
        self.meta[..self.filled].chunk_by(move |a, b| route(a) == route(b)).map(move |run| {
            let slots = rest.chunks(RECEIVE_SLOT).zip(run);
            rest = &rest[run.len() * RECEIVE_SLOT..];
            let packets = slots.flat_map(move |(slot, meta)| {
                iter::repeat(arrival(meta)).zip(slot[..meta.len].chunks(meta.stride.max(1)))
            });
            (route(&run[0]), packets)
        })
    }
}
