//! Forms blocks and decides how much parity they get.

use super::{
    code::{MAX_PARITIES, MAX_SOURCES, Sums},
    frame::{FIELDS, Frame, FrameKind},
    packing::{RECORD, pack},
    runs::LossRuns,
};
use std::mem;

/// A thrifty burst of more bytes than this is cut into at least so many shards.
const WORTH_CUTTING: usize = 500;
const PIECES: usize = 4;

/// What is done against the loss of a burst's frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Guard {
    /// Nothing, and they are not counted either. Each packet must fit a frame.
    Loose,
    /// Nothing.
    Bare,
    /// Parity for a block to need a round trip less than once in 30,000.
    Parity,
    /// The same for once in 500,000. A round among 100 members has up to 9,900 messages.
    Urgent,
}

/// How a burst is sent. While a block is open, the burst joins it whatever its guard.
#[derive(Clone, Copy)]
pub(crate) struct BurstPlan {
    pub guard: Guard,
    /// The longest frame that the path carries, and the share of frames that it loses by chance.
    pub frame_len: usize,
    pub loss: f64,
    /// The runs of losses that parity should also outlast.
    pub runs: LossRuns,
    /// No packet is cut that fits a frame, so a lost frame costs no other's bytes.
    pub whole: bool,
    /// A short burst is cut into more frames than it needs, which makes its parity shorter.
    pub thrifty: bool,
    /// About how many more bytes will join the block. With none, it ends.
    pub to_come: usize,
}

impl BurstPlan {
    /// The fewest parity frames for a block, or more than a block can have.
    pub(super) fn parities(&self, sources: usize) -> usize {
        let failure = if self.guard == Guard::Urgent { 2e-6 } else { 3e-5 };
        // The block needs exactly `extra` more frames when the last of them is the `sources`th to
        // arrive: a negative binomial distribution.
        let mut chance = (1.0 - self.loss).powi(sources as i32);
        let mut success = chance;
        let mut extra = 0;
        while success < 1.0 - failure && extra <= MAX_PARITIES {
            extra += 1;
            chance *= self.loss * (sources + extra - 1) as f64 / extra as f64;
            success += chance;
        }
        // Those for chance also help against a run, and a run and many other losses seldom meet.
        extra.max((self.runs.parities(sources) + extra.min(2)).min(MAX_PARITIES))
    }
}

#[derive(Default)]
pub(crate) struct Sender {
    pub tag: u32,
    block: u32,
    sources: usize,
    /// The sources that the open block has parity rows for.
    capacity: usize,
    sums: Sums,
    shard: Vec<u8>,
}

impl Sender {
    pub fn is_open(&self) -> bool {
        self.sources > 0
    }

    /// The serial number of the open block, or else of the next source.
    pub fn block(&self) -> u32 {
        self.block
    }

    /// The serial number of the next source.
    pub fn next(&self) -> u32 {
        self.block.wrapping_add(self.sources as u32)
    }

    /// Emits the frames of a burst, which may have no packets.
    pub fn send(
        &mut self,
        packets: &[Vec<u8>],
        plan: BurstPlan,
        emit: &mut impl FnMut(&[u8], &[u8]),
    ) {
        let mut room = plan.frame_len - FIELDS;
        let len: usize = packets.iter().map(|packet| RECORD + packet.len()).sum();
        // The burst would be a block by itself.
        let alone = !self.is_open() && plan.to_come == 0;
        let guarded = matches!(plan.guard, Guard::Parity | Guard::Urgent);
        let cut_up = guarded && alone && plan.thrifty && len > WORTH_CUTTING;
        // The parity of one shard is the shard itself, so that is repeated and not coded.
        let is_lone = alone && len <= room;
        let coded = self.is_open() || cut_up || (guarded && !is_lone);
        // Shards of one length make parity short, and leave with it in one system call.
        let even = coded && alone && (!plan.whole || packets.len() == 1);
        if even {
            // Each cut adds a record, and may leave a shard's end too short for another.
            let count = len.div_ceil(room - 2 * RECORD).max(if cut_up { PIECES } else { 1 });
            room = room.min(len.div_ceil(count) + 2 * RECORD);
        }
        let mut expected = (len + plan.to_come) / (room - 2 * RECORD) + 1;
        if !even {
            // Whole packets and the ends of bursts leave shards part empty.
            expected = 2 * expected + 8;
        }
        let mut shard = mem::take(&mut self.shard);
        pack(packets, room, plan.whole || plan.guard == Guard::Loose, &mut shard, |shard| {
            if even {
                shard.resize(room, 0);
            }
            match plan.guard {
                _ if coded => self.add_source(shard, plan, expected, emit),
                Guard::Loose => emit(&self.fields(FrameKind::Loose), shard),
                Guard::Bare => self.repeat(shard, 0, emit),
                Guard::Parity | Guard::Urgent => self.repeat(shard, plan.parities(1), emit),
            }
            expected = expected.saturating_sub(1);
        });
        self.shard = shard;
        if plan.to_come == 0 {
            self.close(plan, emit);
        }
    }

    /// Emits padding of a frame's length.
    pub fn probe(&self, frame_len: usize, emit: &mut impl FnMut(&[u8], &[u8])) {
        emit(&self.fields(FrameKind::Probe), &vec![0; frame_len - FIELDS]);
    }

    /// Emits sources with no packets, whose loss the receiver reports. No block may be open.
    pub fn pad(&mut self, frame_len: usize, emit: &mut impl FnMut(&[u8], &[u8])) {
        self.repeat(&vec![0; frame_len - FIELDS], 0, emit);
    }

    fn repeat(&mut self, shard: &[u8], copies: usize, emit: &mut impl FnMut(&[u8], &[u8])) {
        (0..=copies).for_each(|copy| emit(&self.fields(FrameKind::Lone { copy: copy > 0 }), shard));
        self.block = self.block.wrapping_add(1);
    }

    fn add_source(
        &mut self,
        shard: &[u8],
        plan: BurstPlan,
        expected: usize,
        emit: &mut impl FnMut(&[u8], &[u8]),
    ) {
        if !self.is_open() {
            self.capacity = expected.clamp(1, MAX_SOURCES);
            while self.capacity > 1 && plan.parities(self.capacity) > MAX_PARITIES {
                self.capacity /= 2;
            }
            self.sums = Sums::new(plan.parities(self.capacity));
        }
        self.sums.add_source(self.sources, shard);
        let rows = self.sums.rows() as u8;
        let index = self.sources as u8;
        emit(&self.fields(FrameKind::Source { rows, index }), shard);
        self.sources += 1;
        if self.sources == self.capacity {
            self.close(plan, emit);
        }
    }

    /// Emits the open block's parity.
    fn close(&mut self, plan: BurstPlan, emit: &mut impl FnMut(&[u8], &[u8])) {
        if !self.is_open() {
            return;
        }
        let sums = mem::take(&mut self.sums);
        let sources = mem::take(&mut self.sources);
        for row in 0..plan.parities(sources).min(sums.rows()) {
            let kind = FrameKind::Parity {
                rows: sums.rows() as u8,
                row: row as u8,
                sources: sources as u8,
            };
            emit(&self.fields(kind), sums.row(row));
        }
        self.block = self.block.wrapping_add(sources as u32);
    }

    fn fields(&self, kind: FrameKind) -> [u8; FIELDS] {
        Frame { kind, tag: self.tag, serial: self.block }.fields()
    }
}
