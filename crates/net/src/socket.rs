//! The way out. Packets go in one at a time and leave in as few system calls as possible.

use crate::{
    batching::Batching,
    impairment::{DelayLine, Imitation, Impairment},
    lateness::{LATE, Lateness},
    pacer::PACKET_OVERHEAD,
    tunnel::Tunnels,
    udp::{Route, Sender, Udp, is_made_up},
};
use std::{mem, sync::Arc, time::Instant};

/// The kernel refuses a longer send, however it is segmented.
pub(crate) const MAX_BATCH: usize = 65_507;
const SPARE_BUFFERS: usize = 64;

/// Packets for one system call. All but the last are `segment` bytes long.
struct PacketBatch {
    route: Route,
    made: Instant,
    segment: usize,
    bytes: Vec<u8>,
}

pub(crate) struct Socket {
    pub udp: Udp,
    sender: Option<Sender>,
    pub tunnels: Arc<Tunnels>,
    batching: Batching,
    imitation: Option<Imitation>,
    open: Option<PacketBatch>,
    /// Batches that the imitation holds back.
    delayed: DelayLine<PacketBatch>,
    /// From when to when those were made that left late, since one left in time.
    late: Option<(Instant, Instant)>,
    spare: Vec<Vec<u8>>,
    now: Instant,
    pub lateness: Lateness,
    /// UDP payload so far, counting what the imitation dropped.
    pub bytes_sent: u64,
    pub packets_sent: u64,
}

impl Socket {
    pub fn new(
        udp: Udp,
        tunnels: Arc<Tunnels>,
        impairment: Option<Impairment>,
        now: Instant,
    ) -> Self {
        Self {
            batching: Batching::new(udp.max_segments()),
            sender: udp.sender(),
            udp,
            tunnels,
            imitation: impairment.map(|handle| Imitation::new(handle, now)),
            open: None,
            delayed: DelayLine::new(),
            late: None,
            spare: Vec::new(),
            now,
            lateness: Lateness::default(),
            bytes_sent: 0,
            packets_sent: 0,
        }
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
        while let Some((due, batch)) = self.delayed.pop(now) {
            let (from, to) = self.late.unwrap_or((batch.made, batch.made));
            self.late = (now - due > LATE).then(|| (from.min(batch.made), to.max(batch.made)));
            self.late.inspect(|&(from, to)| self.lateness.note_span(from, to));
            self.transmit(batch, due);
        }
    }

    /// When the next delayed packet is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.delayed.deadline()
    }

    /// Queues the packet `head ++ body` until the next [`Self::flush`] at the latest.
    pub fn push(&mut self, route: Route, head: &[u8], body: &[u8]) {
        let len = head.len() + body.len();
        self.bytes_sent += len as u64;
        self.packets_sent += 1;
        let fits = |batch: &PacketBatch| {
            batch.route == route
                && len <= batch.segment
                && batch.bytes.len().is_multiple_of(batch.segment)
                && batch.bytes.len() + len <= MAX_BATCH
                && batch.bytes.len() < batch.segment * self.batching.limit(self.now)
        };
        if !self.open.as_ref().is_some_and(fits) {
            self.flush();
        }
        let passes =
            self.imitation.as_mut().is_none_or(|imitation| imitation.passes(route.remote, len));
        if passes {
            let batch = self.open.get_or_insert_with(|| PacketBatch {
                route,
                made: self.now,
                segment: len,
                bytes: self.spare.pop().unwrap_or_else(|| Vec::with_capacity(MAX_BATCH)),
            });
            batch.bytes.extend_from_slice(head);
            batch.bytes.extend_from_slice(body);
        }
        if self.imitation.as_ref().is_some_and(Imitation::scatters) {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        let Some(mut batch) = self.open.take() else { return };
        let fate =
            self.imitation.as_mut().map(|it| (it.arrival(), it.uplink_time(batch.bytes.len())));
        match fate.filter(|&(due, _)| due > self.now) {
            None => self.transmit(batch, self.now),
            Some((due, uplink_time)) => {
                if batch.bytes.len() < MAX_BATCH / 2 {
                    let snug = batch.bytes.clone();
                    self.recycle(mem::replace(&mut batch.bytes, snug));
                }
                self.delayed.push(due, uplink_time, batch);
            }
        }
    }

    fn transmit(&mut self, batch: PacketBatch, due: Instant) {
        let PacketBatch { route, made, segment, bytes } = batch;
        if is_made_up(route.remote.ip()) {
            self.tunnels.pipe_at(route.remote).inspect(|pipe| pipe.send(&bytes, segment));
        } else if let Some(sender) = &self.sender {
            sender.send_batch(self.now, &mut self.batching, route, &bytes, segment);
        } else {
            self.tunnels.send_by_gateway(route, &bytes, segment, [made, due]);
        }
        self.recycle(bytes);
    }

    fn recycle(&mut self, mut bytes: Vec<u8>) {
        if bytes.capacity() >= MAX_BATCH && self.spare.len() < SPARE_BUFFERS {
            bytes.clear();
            self.spare.push(bytes);
        }
    }

    /// When a packet of `len` bytes that reached the host at `at` counts as arriving, if it does.
    pub fn admit(&mut self, len: usize, at: Instant) -> Option<Instant> {
        self.imitation.as_mut().map_or(Some(at), |imitation| imitation.admit(len, at))
    }
}
