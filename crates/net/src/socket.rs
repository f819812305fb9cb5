//! The UDP socket. Packets go in one at a time and leave in as few system calls as possible.

use crate::{Config, SocketBuffers, impairment::Imitation, pacer::PACKET_OVERHEAD};
use mio::net::UdpSocket;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use std::{
    collections::BTreeMap,
    io::{self, IoSliceMut},
    mem,
    net::{IpAddr, SocketAddr},
    time::Instant,
};

/// The kernel refuses a longer send, however it is segmented.
pub(crate) const MAX_BATCH: usize = 65_507;
/// The kernel grants as much of this as it is set up to allow.
const WANTED_BUFFER: usize = 32 << 20;
const RECEIVE_SLOT: usize = 1 << 16;
const SPARE_BUFFERS: usize = 64;

/// Where a packet goes, and from which of this host's addresses.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Route {
    pub remote: SocketAddr,
    pub local: Option<IpAddr>,
}

impl From<&quinn_proto::Transmit> for Route {
    fn from(transmit: &quinn_proto::Transmit) -> Self {
        Self { remote: transmit.destination, local: transmit.src_ip }
    }
}

/// Packets for one system call. All but the last are `segment` bytes long.
struct Batch {
    route: Route,
    segment: usize,
    bytes: Vec<u8>,
}

pub(crate) struct Socket {
    pub udp: UdpSocket,
    state: UdpSocketState,
    imitation: Option<Imitation>,
    open: Option<Batch>,
    /// Batches that the imitation holds back, by arrival time and serial number.
    delayed: BTreeMap<(Instant, u64), Batch>,
    serial: u64,
    spare: Vec<Vec<u8>>,
    now: Instant,
    /// UDP payload so far, counting what the imitation dropped.
    pub bytes_sent: u64,
    packets_sent: u64,
}

impl Socket {
    pub fn bind(config: &Config, now: Instant) -> io::Result<Self> {
        let udp = UdpSocket::bind(config.listen)?;
        let state = UdpSocketState::new((&udp).into())?;
        // Linux trims the request, whereas other systems refuse one that is too large.
        let sizes = || (0..8).map(|halvings| WANTED_BUFFER >> halvings);
        sizes().find(|&size| state.set_recv_buffer_size((&udp).into(), size).is_ok());
        sizes().find(|&size| state.set_send_buffer_size((&udp).into(), size).is_ok());
        Ok(Self {
            udp,
            state,
            imitation: config.impairment.clone().map(|handle| Imitation::new(handle, now)),
            open: None,
            delayed: BTreeMap::new(),
            serial: 0,
            spare: Vec::new(),
            now,
            bytes_sent: 0,
            packets_sent: 0,
        })
    }

    pub fn buffers(&self) -> io::Result<SocketBuffers> {
        Ok(SocketBuffers {
            receive: self.state.recv_buffer_size((&self.udp).into())?,
            send: self.state.send_buffer_size((&self.udp).into())?,
        })
    }

    /// Bytes sent so far, with IP and UDP headers.
    pub fn wire_bytes(&self) -> u64 {
        self.bytes_sent + self.packets_sent * PACKET_OVERHEAD as u64
    }

    /// Moves the clock on, and sends the delayed packets that are due.
    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        if let Some(imitation) = &mut self.imitation {
            imitation.advance(now);
        }
        while let Some(entry) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let batch = entry.remove();
            self.transmit(batch);
        }
    }

    /// When the next delayed packet is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.delayed.first_key_value().map(|(key, _)| key.0)
    }

    /// Queues the packet `head ++ body` until the next [`Self::flush`] at the latest.
    pub fn push(&mut self, route: Route, head: &[u8], body: &[u8]) {
        let len = head.len() + body.len();
        self.bytes_sent += len as u64;
        self.packets_sent += 1;
        let fits = |batch: &Batch| {
            batch.route == route
                && len <= batch.segment
                && batch.bytes.len().is_multiple_of(batch.segment)
                && batch.bytes.len() + len <= MAX_BATCH
                && batch.bytes.len() < batch.segment * self.state.max_gso_segments()
        };
        if !self.open.as_ref().is_some_and(fits) {
            self.flush();
        }
        if self.imitation.as_mut().is_none_or(|imitation| imitation.passes(len)) {
            let batch = self.open.get_or_insert_with(|| Batch {
                route,
                segment: len,
                bytes: self.spare.pop().unwrap_or_else(|| Vec::with_capacity(MAX_BATCH)),
            });
            batch.bytes.extend_from_slice(head);
            batch.bytes.extend_from_slice(body);
        }
    }

    pub fn flush(&mut self) {
        let Some(mut batch) = self.open.take() else { return };
        match self.imitation.as_mut().map(Imitation::arrival).filter(|&due| due > self.now) {
            None => self.transmit(batch),
            Some(due) => {
                if batch.bytes.len() < MAX_BATCH / 2 {
                    let snug = batch.bytes.clone();
                    self.recycle(mem::replace(&mut batch.bytes, snug));
                }
                self.serial += 1;
                self.delayed.insert((due, self.serial), batch);
            }
        }
    }

    fn transmit(&mut self, batch: Batch) {
        let transmit = Transmit {
            destination: batch.route.remote,
            ecn: None,
            contents: &batch.bytes,
            segment_size: Some(batch.segment),
            src_ip: batch.route.local,
        };
        // A full buffer or a missing route is a loss like any other, and is repaired the same way.
        if let Err(error) = self.state.try_send((&self.udp).into(), &transmit) {
            tracing::trace!(%error, to = %batch.route.remote, "the kernel refused a packet");
        }
        self.recycle(batch.bytes);
    }

    fn recycle(&mut self, mut bytes: Vec<u8>) {
        if bytes.capacity() >= MAX_BATCH && self.spare.len() < SPARE_BUFFERS {
            bytes.clear();
            self.spare.push(bytes);
        }
    }

    /// Fills `inbox` with one system call, and says whether more may be waiting.
    pub fn receive(&mut self, inbox: &mut Inbox) -> bool {
        let mut slots = inbox.space.chunks_mut(RECEIVE_SLOT).map(IoSliceMut::new);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| slots.next().expect("space for every slot"));
        let received = self.state.recv((&self.udp).into(), &mut slots, &mut inbox.meta);
        let cut_off = self.imitation.as_ref().is_some_and(Imitation::is_cut_off);
        inbox.filled = if cut_off { 0 } else { *received.as_ref().unwrap_or(&0) };
        match received {
            Ok(count) => count == BATCH_SIZE,
            Err(error) => error.kind() != io::ErrorKind::WouldBlock,
        }
    }
}

/// Room for what one system call receives.
pub(crate) struct Inbox {
    space: Vec<u8>,
    meta: [RecvMeta; BATCH_SIZE],
    filled: usize,
}

impl Inbox {
    pub fn new() -> Self {
        let meta = [RecvMeta::default(); BATCH_SIZE];
        Self { space: vec![0; BATCH_SIZE * RECEIVE_SLOT], meta, filled: 0 }
    }

    /// Each run of packets from one sender, with its length in bytes.
    pub fn bursts(&self) -> impl Iterator<Item = (Route, usize, impl Iterator<Item = &[u8]>)> {
        self.meta[..self.filled].iter().zip(self.space.chunks(RECEIVE_SLOT)).map(|(meta, slot)| {
            let route = Route { remote: meta.addr, local: meta.dst_ip };
            (route, meta.len, slot[..meta.len].chunks(meta.stride.max(1)))
        })
    }
}
