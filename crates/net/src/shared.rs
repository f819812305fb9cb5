//! What the network's thread shares with the handles that callers hold.

use crate::{
    Event, Lane, Membership, PeerStatus,
    api::{Member, NoticeBoard, Question, Reply},
    layout::StreamLayout,
    meter::Meter,
    outgoing::QueuedMessage,
};
use mio::Waker;
use parking_lot::Mutex;
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    thread::Thread,
    time::Instant,
};
use tidewater_base::{Digest, Party};
use tokio::sync::watch;

/// Names one joining of a roster. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MeshId(pub u64);

pub(crate) type Sink = Box<dyn Fn(Event) + Send + Sync>;

/// All that the thread needs in order to serve a roster.
pub(crate) struct JoinRequest {
    pub membership: Membership,
    pub gauges: Arc<[PeerGauges]>,
    pub sink: Sink,
    /// Dropped once the roster's links are closed.
    pub serving: watch::Sender<()>,
}

pub(crate) enum MeshCommand {
    Join(Box<JoinRequest>),
    Send(Party, Lane, QueuedMessage),
    Withdraw(Party, u64),
    Resolved(Party, io::Result<Vec<SocketAddr>>),
    ExpectTransfers,
    StandIns(Vec<crate::StandIn>),
    Retire,
    Leave,
}

/// What both the driver and the callers see of a peer.
pub(crate) struct PeerGauges {
    pub status: Mutex<PeerStatus>,
    /// When a packet last came on the link.
    pub heard: Mutex<Instant>,
    /// When the peer last said that another node has our key.
    pub twin_seen: Mutex<Option<Instant>>,
    /// Why no tunnel opens at its door, while one is wanted.
    pub door_error: Mutex<Option<String>>,
    pub queued: [Arc<Meter>; Lane::ALL.len()],
    pub unhandled: [Arc<Meter>; Lane::ALL.len()],
}

impl PeerGauges {
    pub fn status(&self, now: Instant) -> PeerStatus {
        let mut status = self.status.lock().clone();
        if status.up {
            status.silent = now - *self.heard.lock();
        }
        status.sees_twin = self.twin_seen.lock().is_some_and(|at| now - at < crate::twin::MEMORY);
        status.door_error = self.door_error.lock().clone();
        status
    }

    pub fn backlog(&self) -> usize {
        self.queued.iter().map(|meter| meter.bytes()).sum()
    }
}

#[derive(Default)]
pub(crate) struct CommandQueue {
    pub commands: Vec<(MeshId, MeshCommand)>,
    pub board: Option<NoticeBoard>,
    pub questions: Vec<Question>,
    /// Questions that are to go through tunnels, each with its roster.
    pub tunnelled_questions: Vec<(Member, Digest, Reply)>,
    pub close: bool,
}

pub(crate) struct PortState {
    pub queue: Mutex<CommandQueue>,
    pub bytes_sent: AtomicU64,
    pub packets_sent: AtomicU64,
    /// The rate at which the node may send at present, in bytes a second.
    pub budget: AtomicU64,
    /// The network's thread, once it runs.
    pub thread: OnceLock<Thread>,
    waker: Arc<Waker>,
}

impl PortState {
    pub fn new(waker: Waker, budget: f64) -> Self {
        Self {
            queue: Mutex::default(),
            bytes_sent: AtomicU64::new(0),
            packets_sent: AtomicU64::new(0),
            budget: AtomicU64::new(budget as u64),
            thread: OnceLock::new(),
            waker: Arc::new(waker),
        }
    }

    /// Fresh gauges for a roster of `n`.
    pub fn gauges(&self, n: usize) -> Arc<[PeerGauges]> {
        let meter = |cap| Meter::new(cap, &self.waker);
        let gauges = |_| PeerGauges {
            status: Mutex::default(),
            heard: Mutex::new(Instant::now()),
            twin_seen: Mutex::default(),
            door_error: Mutex::default(),
            queued: Lane::ALL.map(|_| meter(usize::MAX)),
            unhandled: Lane::ALL.map(|lane| meter(StreamLayout::new(n).allowance(lane))),
        };
        (0..n).map(gauges).collect()
    }

    pub fn command(&self, mesh: MeshId, command: MeshCommand) {
        let mut queue = self.queue.lock();
        if queue.close {
            return;
        }
        queue.commands.push((mesh, command));
        if queue.commands.len() == 1 {
            drop(queue);
            self.wake();
        }
    }

    pub fn ask(&self, question: Question) {
        self.queue.lock().questions.push(question);
        self.wake();
    }

    pub fn close(&self) {
        self.queue.lock().close = true;
        self.wake();
    }

    /// Wakes the thread as a packet on its socket would, which ends no nap.
    pub fn wake_for_packets(&self) {
        // A failed wake-up only delays the driver until its next tick.
        let _ = self.waker.wake();
    }

    pub fn wake(&self) {
        self.wake_for_packets();
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }
}
