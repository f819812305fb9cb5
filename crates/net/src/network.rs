//! The handles that the rest of a node holds.

use crate::{
    Config, Event, Lane, MAX_MESSAGE, Membership, PeerStatus, SocketBuffers, StartError,
    api::{AccessStatus, Member, NO_ADDRESS, NoticeBoard, Question, Reply},
    driver::Driver,
    impairment::Impairment,
    outgoing::QueuedMessage,
    pacer::{bytes_per_second, mbit_s},
    settings::MIN_MTU,
    shared::{JoinRequest, MeshCommand, MeshId, PeerGauges, PortState},
    socket::Socket,
    tunnel::Tunnels,
    twin::RunId,
    udp::Udp,
};
use bytes::Bytes;
use mio::{Poll, Token, Waker};
use rand::seq::IteratorRandom;
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Instant,
};
use tidewater_base::{Digest, Party, PublicKey};
use tokio::sync::watch;

const WAKER: Token = Token(usize::MAX);

/// A node's UDP port, on which it may serve several rosters with one rate budget. Clones share it.
/// It closes when the last of them and of its networks is dropped.
#[derive(Clone)]
pub struct Port(Arc<OpenPort>);

struct OpenPort {
    shared: Arc<PortState>,
    buffers: SocketBuffers,
    ipv6: bool,
    has_udp: bool,
    tunnels: Arc<Tunnels>,
    joinings: AtomicU64,
    /// A channel that tells when the port has closed. Its sender is dropped once the socket is
    /// closed.
    running: watch::Receiver<()>,
}

impl Drop for OpenPort {
    fn drop(&mut self) {
        self.shared.close();
    }
}

/// What is to serve a port.
pub(crate) struct Unstarted {
    pub driver: Driver,
    pub poll: Poll,
    alive: watch::Sender<()>,
}

impl Port {
    /// Opens the socket and starts the network's thread.
    pub fn open(config: Config) -> Result<Self, StartError> {
        Self::start(config, None)
    }

    /// The same, behind an imitation of a bad network.
    #[cfg(feature = "impairment")]
    pub fn open_impaired(config: Config, impairment: Impairment) -> Result<Self, StartError> {
        Self::start(config, Some(impairment))
    }

    fn start(config: Config, impairment: Option<Impairment>) -> Result<Self, StartError> {
        let (port, Unstarted { driver, poll, alive }) =
            Self::bind(config, impairment, Instant::now())?;
        thread::Builder::new().name("network".into()).spawn(move || {
            driver.run(poll);
            drop(alive);
        })?;
        Ok(port)
    }

    pub(crate) fn bind(
        config: Config,
        impairment: Option<Impairment>,
        now: Instant,
    ) -> Result<(Self, Unstarted), StartError> {
        if config.mbit_s == 0 {
            return Err(StartError::Config("the rate budget must be at least 1 Mbit/s"));
        } else if config.mtu.is_some_and(|mtu| mtu < MIN_MTU) {
            return Err(StartError::Config("the MTU must be at least 1280"));
        }
        let poll = Poll::new()?;
        let udp = match config.access.no_udp || !config.access.gateways.is_empty() {
            true => Udp::default(),
            false => Udp::bind(config.listen, config.members.saturating_sub(1), poll.registry())
                .map_err(|error| StartError::Listen(config.listen, error))?,
        };
        let buffers = udp.buffers()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let shared = Arc::new(PortState::new(waker, bytes_per_second(config.mbit_s)));
        let ipv6 = config.listen.is_ipv6();
        let has_udp = config.access.has_udp();
        let (run, woken) = (RunId::new(), shared.clone());
        let tunnels =
            Arc::new(Tunnels::open(&config, run.0, Arc::new(move || woken.wake_for_packets()))?);
        let socket = Socket::new(udp, tunnels.clone(), impairment, now);
        let driver = Driver::new(config, socket, run, shared.clone(), now);
        let (alive, running) = watch::channel(());
        let open = OpenPort {
            shared,
            buffers,
            ipv6,
            has_udp,
            tunnels,
            joinings: AtomicU64::new(0),
            running,
        };
        Ok((Self(Arc::new(open)), Unstarted { driver, poll, alive }))
    }

    /// Starts to dial a roster's members and to answer them. This ends any earlier network of the
    /// same roster. `sink` is called on the network's own thread, so it must not block.
    pub fn join(
        &self,
        membership: Membership,
        sink: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Network, StartError> {
        let n = membership.roster.committee().n;
        if membership.addresses.len() != n {
            return Err(StartError::Config("the network needs one address for each member"));
        }
        let names = self.0.tunnels.names();
        names.note_own(&membership.addresses[membership.me]);
        names.note_members(membership.roster.committee().t(), &membership.addresses);
        let id = MeshId(self.0.joinings.fetch_add(1, Ordering::Relaxed));
        let gauges = self.0.shared.gauges(n);
        let (serving, served) = watch::channel(());
        let joining =
            JoinRequest { membership, gauges: gauges.clone(), sink: Box::new(sink), serving };
        self.0.shared.command(id, MeshCommand::Join(Box::new(joining)));
        Ok(Network(Arc::new(OpenNetwork { port: self.clone(), id, gauges, served })))
    }

    /// Gives these notices from now on, to members of any release.
    pub fn post(&self, board: NoticeBoard) {
        self.0.tunnels.names().note_own(&board.address);
        self.0.shared.queue.lock().board = Some(board);
        self.0.shared.wake();
    }

    /// Asks a member for its notice since a roster, with the key of the posted board.
    /// If one comes, `reply` gets its untrusted bytes on the network's thread, with the link key that the sender has proven.
    pub fn ask(
        &self,
        member: Member,
        roster: Digest,
        reply: impl Fn(Bytes, PublicKey) + Send + Sync + 'static,
    ) {
        let (shared, ipv6) = (self.0.shared.clone(), self.0.ipv6);
        let (address, reply): (_, Reply) = (member.address.clone(), Arc::new(reply));
        shared.queue.lock().tunnelled_questions.push((member, roster, reply.clone()));
        shared.wake();
        if !self.0.has_udp || address == NO_ADDRESS {
            return;
        }
        let usable = move |address| match address {
            SocketAddr::V4(v4) if ipv6 => Some((v4.ip().to_ipv6_mapped(), v4.port()).into()),
            address => Some(address).filter(|it| it.is_ipv6() == ipv6),
        };
        let names = self.0.tunnels.names().clone();
        // The system's resolver blocks, at times for many seconds.
        drop(thread::Builder::new().name("resolver".into()).spawn(move || {
            let found = names.resolve(&address).into_iter().flatten().filter_map(usable);
            if let Some(address) = found.choose(&mut rand::rng()) {
                shared.ask(Question { address, roster, reply });
            }
        }));
    }

    /// What the port has found out about its ways over TCP.
    pub fn access(&self) -> AccessStatus {
        self.0.tunnels.status()
    }

    /// Says goodbye to every peer of every roster, drops what is queued, and returns once the port
    /// is free.
    pub async fn close(&self) {
        self.0.shared.close();
        let _ = self.0.running.clone().changed().await;
    }
}

/// A node's links to its peers in one roster. Clones share them, and they close when the last is
/// dropped.
#[derive(Clone)]
pub struct Network(Arc<OpenNetwork>);

struct OpenNetwork {
    port: Port,
    id: MeshId,
    gauges: Arc<[PeerGauges]>,
    served: watch::Receiver<()>,
}

impl Drop for OpenNetwork {
    fn drop(&mut self) {
        self.port.0.shared.command(self.id, MeshCommand::Leave);
    }
}

impl Network {
    /// Queues the message `head ++ body`. The head is copied and the body is shared. This never
    /// blocks. The message is dropped if the link is down, or if it is longer than [`MAX_MESSAGE`].
    pub fn send(&self, to: Party, lane: Lane, head: Bytes, body: Bytes) {
        self.queue(to, lane, None, &head, body);
    }

    /// Like [`Self::send`], but [`Self::withdraw`] can take the message back.
    pub fn offer(&self, to: Party, lane: Lane, ticket: u64, head: Bytes, body: Bytes) {
        self.queue(to, lane, Some(ticket), &head, body);
    }

    /// Drops every message that was offered to a party under `ticket` and has not begun to leave.
    pub fn withdraw(&self, to: Party, ticket: u64) {
        if self.backlog(to) > 0 {
            self.command(MeshCommand::Withdraw(to, ticket));
        }
    }

    /// Says that large transfers may soon begin, so that an idle uplink's rate is checked before they do.
    pub fn expect_transfers(&self) {
        self.command(MeshCommand::ExpectTransfers);
    }

    fn queue(&self, to: Party, lane: Lane, ticket: Option<u64>, head: &[u8], body: Bytes) {
        let len = head.len() + body.len();
        if len > MAX_MESSAGE {
            return tracing::error!(to, len, "dropped a message that is too long to send");
        }
        if let Some(peer) = self.0.gauges.get(to).filter(|peer| peer.status.lock().up) {
            let message =
                QueuedMessage::new(head, body, ticket, peer.queued[lane as usize].charge(len));
            self.command(MeshCommand::Send(to, lane, message));
        }
    }

    /// The bytes queued for a party that have not yet been sent once.
    pub fn backlog(&self, party: Party) -> usize {
        self.0.gauges.get(party).map_or(0, PeerGauges::backlog)
    }

    /// The bytes queued for a party in one lane that have not yet been sent once.
    pub fn backlog_in(&self, party: Party, lane: Lane) -> usize {
        self.0.gauges.get(party).map_or(0, |peer| peer.queued[lane as usize].bytes())
    }

    /// The state of the link to each party, in roster order.
    pub fn peers(&self) -> Vec<PeerStatus> {
        let now = Instant::now();
        self.0.gauges.iter().map(|peer| peer.status(now)).collect()
    }

    /// The rate at which the port sends at most, at present, in Mbit/s.
    pub fn uplink_mbit_s(&self) -> f64 {
        mbit_s(self.shared().budget.load(Ordering::Relaxed) as f64)
    }

    /// All UDP payload that the port has sent, with resends, parity and acknowledgements.
    pub fn bytes_sent(&self) -> u64 {
        self.shared().bytes_sent.load(Ordering::Relaxed)
    }

    /// The number of packets that held it.
    pub fn packets_sent(&self) -> u64 {
        self.shared().packets_sent.load(Ordering::Relaxed)
    }

    /// The buffer sizes that the kernel granted.
    pub fn socket_buffers(&self) -> SocketBuffers {
        self.0.port.0.buffers
    }

    /// The port that it is on.
    pub fn port(&self) -> &Port {
        &self.0.port
    }

    /// Dials these too while their parties have no link, in place of those that were given before.
    pub fn set_stand_ins(&self, stand_ins: Vec<crate::StandIn>) {
        self.command(MeshCommand::StandIns(stand_ins));
    }

    /// Ends the roster's links and dials no more, but goes on answering members that call.
    pub fn retire(&self) {
        self.command(MeshCommand::Retire);
    }

    /// Says goodbye to the roster's members and drops what is queued for them. Once it returns, the
    /// sink is not called again. The port stays open.
    pub async fn close(&self) {
        self.command(MeshCommand::Leave);
        let _ = self.0.served.clone().changed().await;
    }

    fn shared(&self) -> &PortState {
        &self.0.port.0.shared
    }

    fn command(&self, command: MeshCommand) {
        self.shared().command(self.0.id, command);
    }
}
