//! Keeps packets from getting too far ahead of one that is still missing.
//!
//! quinn takes a packet that comes more than 128 late for a duplicate. That would waste the repair
//! of a long block, and any burst that a few others overtake.

use bytes::BytesMut;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How far past a missing source a packet may be. The rest of the 128 is for unnumbered packets.
pub(super) const MAX_LEAD: i32 = 120;
/// A missing source is given up this long after a later block has begun to arrive.
pub(super) const PATIENCE: Duration = Duration::from_millis(30);
/// A serial number further away than this belongs to another numbering, or follows an outage.
pub(super) const WINDOW: i32 = 4096;
/// Everything is let go when the held packets take this many bytes.
const MAX_HELD: usize = 4 << 20;
/// What a held packet takes beyond its length.
const BOOKKEEPING: usize = 1 << 10;

/// The nearest place at or before `serial` at which a numbering may start.
pub(super) fn origin(serial: u32) -> u32 {
    serial - serial % (WINDOW as u32 / 2)
}

/// It only delays packets, so no forged frame can shut out a real one.
#[derive(Default)]
pub(super) struct Sequencer {
    /// The first source that is still awaited, and from there on whether each has come.
    gap: u32,
    came: VecDeque<bool>,
    /// In the order of their serial numbers.
    held: VecDeque<(u32, BytesMut)>,
    held_bytes: usize,
    /// When the sources before each serial number are given up.
    expiries: VecDeque<(Instant, u32)>,
}

impl Sequencer {
    /// Notes that a frame of the block that begins at `serial` has come.
    pub fn see_block(&mut self, now: Instant, serial: u32, out: &mut Vec<BytesMut>) {
        if !(-WINDOW..WINDOW).contains(&self.lead(serial)) || self.held_bytes > MAX_HELD {
            out.extend(self.held.drain(..).map(|(_, packet)| packet));
            // The first frame to come may have overtaken others, so earlier sources are awaited.
            *self = Self { gap: origin(serial), ..Self::default() };
        }
        self.expire(now, out);
        let newest = self.expiries.back().map_or(0, |&(_, newest)| self.lead(newest));
        if self.lead(serial) > newest.max(0) {
            self.expiries.push_back((now + PATIENCE, serial));
        }
    }

    /// Takes a source of the block last seen.
    pub fn take_source(&mut self, serial: u32, packet: BytesMut, out: &mut Vec<BytesMut>) {
        self.take(serial, packet, out);
        if let Ok(place) = usize::try_from(self.lead(serial)) {
            self.came.resize(self.came.len().max(place + 1), false);
            self.came[place] = true;
            self.advance(0, out);
        }
    }

    /// Takes a packet that was sent just before the source `serial`, or is that source.
    pub fn take(&mut self, serial: u32, packet: BytesMut, out: &mut Vec<BytesMut>) {
        let lead = self.lead(serial);
        if lead <= MAX_LEAD {
            return out.push(packet);
        }
        self.held_bytes += packet.len() + BOOKKEEPING;
        let place = self.held.partition_point(|&(other, _)| self.lead(other) <= lead);
        self.held.insert(place, (serial, packet));
    }

    /// When [`Self::expire`] may next let packets go.
    pub fn deadline(&self) -> Option<Instant> {
        self.held.front().and(self.expiries.front()).map(|&(time, _)| time)
    }

    /// Gives up the sources that are overdue.
    pub fn expire(&mut self, now: Instant, out: &mut Vec<BytesMut>) {
        while let Some((_, serial)) = self.expiries.pop_front_if(|&mut (time, _)| time <= now) {
            self.advance(self.lead(serial).max(0) as usize, out);
        }
    }

    /// Moves the gap past `skipped` sources and then past all that have come.
    fn advance(&mut self, skipped: usize, out: &mut Vec<BytesMut>) {
        let steps = skipped + self.came.iter().skip(skipped).take_while(|&&came| came).count();
        self.came.drain(..steps.min(self.came.len()));
        self.gap = self.gap.wrapping_add(steps as u32);
        let free =
            self.held.iter().take_while(|&&(serial, _)| self.lead(serial) <= MAX_LEAD).count();
        for (_, packet) in self.held.drain(..free) {
            self.held_bytes -= packet.len() + BOOKKEEPING;
            out.push(packet);
        }
    }

    fn lead(&self, serial: u32) -> i32 {
        serial.wrapping_sub(self.gap) as i32
    }
}
