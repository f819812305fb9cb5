//! What the network's thread shares with the handles that callers hold.

use crate::{Event, Lane, Membership, PeerStatus, layout::Layout, meter::Meter, outgoing::Message};
use mio::Waker;
use parking_lot::Mutex;
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    thread::Thread,
    time::Instant,
};
use tidewater_base::Party;
use tokio::sync::watch;

/// Names one joining of a roster. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MeshId(pub u64);

pub(crate) type Sink = Box<dyn Fn(Event) + Send + Sync>;

/// All that the thread needs in order to serve a roster.
pub(crate) struct Joining {
    pub membership: Membership,
    pub gauges: Arc<[Gauges]>,
    pub sink: Sink,
    /// Dropped once the roster's links are closed.
    pub serving: watch::Sender<()>,
}

pub(crate) enum Command {
    Join(Box<Joining>),
    Send(Party, Lane, Message),
    Withdraw(Party, u64),
    Resolved(Party, io::Result<Vec<SocketAddr>>),
    Retire,
    Leave,
}

/// What both the driver and the callers see of a peer.
pub(crate) struct Gauges {
    pub status: Mutex<PeerStatus>,
    /// When a packet last came on the link.
    pub heard: Mutex<Instant>,
    /// When the peer last said that another node has our key.
    pub twin_seen: Mutex<Option<Instant>>,
    pub queued: [Arc<Meter>; Lane::ALL.len()],
    pub unhandled: [Arc<Meter>; Lane::ALL.len()],
}

impl Gauges {
    pub fn status(&self, now: Instant) -> PeerStatus {
        let mut status = self.status.lock().clone();
        if status.up {
            status.silent = now - *self.heard.lock();
        }
        status.sees_twin = self.twin_seen.lock().is_some_and(|at| now - at < crate::twin::MEMORY);
        status
    }

    pub fn backlog(&self) -> usize {
        self.queued.iter().map(|meter| meter.bytes()).sum()
    }
}

#[derive(Default)]
pub(crate) struct Orders {
    pub commands: Vec<(MeshId, Command)>,
    pub close: bool,
}

pub(crate) struct Shared {
    pub orders: Mutex<Orders>,
    pub bytes_sent: AtomicU64,
    pub packets_sent: AtomicU64,
    /// The rate at which the node may send at present, in bytes a second.
    pub budget: AtomicU64,
    /// The network's thread, once it runs.
    pub thread: OnceLock<Thread>,
    waker: Arc<Waker>,
}

impl Shared {
    pub fn new(waker: Waker, budget: f64) -> Self {
        Self {
            orders: Mutex::default(),
            bytes_sent: AtomicU64::new(0),
            packets_sent: AtomicU64::new(0),
            budget: AtomicU64::new(budget as u64),
            thread: OnceLock::new(),
            waker: Arc::new(waker),
        }
    }

    /// Fresh gauges for a roster of `n`.
    pub fn gauges(&self, n: usize) -> Arc<[Gauges]> {
        let meter = |cap| Meter::new(cap, &self.waker);
        let gauges = |_| Gauges {
            status: Mutex::default(),
            heard: Mutex::new(Instant::now()),
            twin_seen: Mutex::default(),
            queued: Lane::ALL.map(|_| meter(usize::MAX)),
            unhandled: Lane::ALL.map(|lane| meter(Layout::new(n).allowance(lane))),
        };
        (0..n).map(gauges).collect()
    }

    pub fn command(&self, mesh: MeshId, command: Command) {
        let mut orders = self.orders.lock();
        if orders.close {
            return;
        }
        orders.commands.push((mesh, command));
        if orders.commands.len() == 1 {
            drop(orders);
            self.wake();
        }
    }

    pub fn close(&self) {
        self.orders.lock().close = true;
        self.wake();
    }

    fn wake(&self) {
        // A failed wake-up only delays the driver until its next tick.
        let _ = self.waker.wake();
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }
}
