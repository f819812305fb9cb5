//! The handle that the rest of a node holds.

use crate::{
    Config, Event, Lane, MAX_MESSAGE, PeerStatus, SocketBuffers, StartError,
    driver::Driver,
    meter::Meter,
    outgoing::Message,
    port::Port,
    settings::{Layout, MIN_MTU},
};
use bytes::Bytes;
use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};
use tidewater_base::{Identity, Party};
use tokio::sync::watch;

/// A link is reset when this much is queued for it. Bodies are shared, so many peers that lag on
/// the same data hold it only once.
const MAX_BACKLOG: usize = 512 << 20;

const WAKER: Token = Token(usize::MAX);

pub(crate) enum Command {
    Send(Party, Lane, Message),
    Resolved(Party, io::Result<Vec<SocketAddr>>),
    Close,
}

/// What both the driver and the callers see of a peer.
pub(crate) struct Gauges {
    pub status: Mutex<PeerStatus>,
    pub queued: Arc<Meter>,
    pub unhandled: [Arc<Meter>; 3],
}

pub(crate) struct Shared {
    pub commands: Mutex<Vec<Command>>,
    pub peers: Vec<Gauges>,
    pub bytes_sent: AtomicU64,
    pub packets_sent: AtomicU64,
    waker: Arc<Waker>,
}

impl Shared {
    fn new(n: usize, waker: Arc<Waker>) -> Self {
        let gauges = |_| Gauges {
            status: Mutex::default(),
            queued: Meter::new(MAX_BACKLOG, &waker),
            unhandled: Lane::ALL.map(|lane| Meter::new(Layout::new(n).allowance(lane), &waker)),
        };
        let peers = (0..n).map(gauges).collect();
        let (commands, bytes_sent, packets_sent) = Default::default();
        Self { commands, peers, bytes_sent, packets_sent, waker }
    }

    pub fn command(&self, command: Command) {
        let mut commands = self.commands.lock();
        commands.push(command);
        if commands.len() == 1 {
            drop(commands);
            // A failed wake-up only delays the driver until its next tick.
            let _ = self.waker.wake();
        }
    }
}

/// A node's links to all its peers. Clones share them, and they close when the last is dropped.
#[derive(Clone)]
pub struct Network(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    buffers: SocketBuffers,
    /// Its sender is dropped once the socket is closed.
    running: watch::Receiver<()>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.command(Command::Close);
    }
}

impl Network {
    /// Opens the socket and starts to dial every peer. `sink` is called on the network's own
    /// thread, so it must not block.
    pub fn start(
        identity: Identity,
        config: Config,
        sink: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        let n = identity.committee().n;
        check(&config, n).map_err(StartError::Config)?;
        let poll = Poll::new()?;
        let port = Port::bind(config.listen, n - 1, poll.registry())
            .map_err(|error| StartError::Listen(config.listen, error))?;
        let buffers = port.buffers()?;
        let shared = Arc::new(Shared::new(n, Arc::new(Waker::new(poll.registry(), WAKER)?)));
        let driver = Driver::new(&identity, &config, port, shared.clone(), Box::new(sink));
        let (alive, running) = watch::channel(());
        thread::Builder::new().name("network".into()).spawn(move || {
            driver.run(poll);
            drop(alive);
        })?;
        Ok(Self(Arc::new(Handle { shared, buffers, running })))
    }

    /// Queues the message `head ++ body`. The head is copied and the body is shared. This never
    /// blocks. The message is dropped if the link is down, or if it is longer than [`MAX_MESSAGE`].
    pub fn send(&self, to: Party, lane: Lane, head: Bytes, body: Bytes) {
        let len = head.len() + body.len();
        if len > MAX_MESSAGE {
            return tracing::error!(to, len, "dropped a message that is too long to send");
        }
        let shared = &self.0.shared;
        if let Some(peer) = shared.peers.get(to).filter(|peer| peer.status.lock().up) {
            let message = Message::new(&head, body, peer.queued.charge(len));
            shared.command(Command::Send(to, lane, message));
        }
    }

    /// The bytes queued for a party that have not yet been sent once.
    pub fn backlog(&self, party: Party) -> usize {
        self.0.shared.peers.get(party).map_or(0, |peer| peer.queued.bytes())
    }

    /// The state of the link to each party, in roster order.
    pub fn peers(&self) -> Vec<PeerStatus> {
        self.0.shared.peers.iter().map(|peer| peer.status.lock().clone()).collect()
    }

    /// All UDP payload sent so far, with resends, parity and acknowledgements.
    pub fn bytes_sent(&self) -> u64 {
        self.0.shared.bytes_sent.load(Ordering::Relaxed)
    }

    /// The number of packets that held it.
    pub fn packets_sent(&self) -> u64 {
        self.0.shared.packets_sent.load(Ordering::Relaxed)
    }

    /// The buffer sizes that the kernel granted.
    pub fn socket_buffers(&self) -> SocketBuffers {
        self.0.buffers
    }

    /// Says goodbye to every peer, drops what is queued, and returns once the port is free.
    pub async fn close(&self) {
        self.0.shared.command(Command::Close);
        let _ = self.0.running.clone().changed().await;
    }
}

fn check(config: &Config, n: usize) -> Result<(), &'static str> {
    if config.addresses.len() != n {
        Err("the network needs one address for each member")
    } else if config.mbit_s == 0 {
        Err("the rate budget must be at least 1 Mbit/s")
    } else if config.mtu.is_some_and(|mtu| mtu < MIN_MTU) {
        Err("the MTU must be at least 1280")
    } else {
        Ok(())
    }
}
