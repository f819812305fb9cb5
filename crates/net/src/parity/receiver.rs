//! Collects blocks, rebuilds their lost shards, and gives the packets in them.

use super::{
    code::{MAX_PARITIES, MAX_SOURCES, Sums},
    disorder::{Disorder, Position},
    frame::{FIELDS, Frame, FrameKind, MAX_FRAME},
    packing::{Joiner, whole_packets},
    sequencer::Sequencer,
    sightings::Sightings,
};
use bytes::BytesMut;
use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

/// The oldest blocks are forgotten beyond this many, or beyond the memory of eight of the largest.
const MAX_BLOCKS: usize = 128;
const MAX_BLOCK_BYTES: usize = 8 * MAX_PARITIES * MAX_FRAME;
/// The most loose frames that wait for sources which they have overtaken.
const MAX_LOOSE: usize = 64;
/// The number of sources in a row that are seldom lost by chance.
const GAP: u32 = 2;

struct ArrivingBlock {
    serial: u32,
    /// Without rows once the block is whole.
    sums: Sums,
    /// Which sources and which parity rows have come.
    sources: [bool; MAX_SOURCES],
    parities: [bool; MAX_PARITIES],
    /// The number of sources, which the first parity frame tells.
    count: Option<usize>,
}

/// What has come so far. The counts wrap.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reception {
    /// The sources that were let go or given up, and those of them that came by themselves.
    pub passed: u32,
    pub arrived: u32,
    /// The sources up to the furthest, and those up to the end of the last gap.
    pub seen: Sightings,
    pub seen_to_gap: Sightings,
    /// The sources that were lost in [runs](super::runs), the serial number after the last run, and
    /// the longest run of late.
    pub lost_in_runs: u32,
    pub run_end: u32,
    pub longest_run: u8,
    /// The serial number of the furthest source that came, and when it did.
    pub newest: Option<(u32, Instant)>,
    /// Likewise the last source before the first run of missing ones since this was last taken.
    pub before_gap: Option<(u32, Instant)>,
    /// How long frames overtake each other by.
    pub disorder: Duration,
    /// The longest probe since this was last taken.
    pub longest_probe: usize,
}

#[derive(Default)]
pub(crate) struct Receiver {
    blocks: VecDeque<ArrivingBlock>,
    sequencer: Sequencer,
    joiner: Joiner,
    seen: Sightings,
    seen_to_gap: Sightings,
    newest: Option<(u32, Instant)>,
    before_gap: Option<(u32, Instant)>,
    disorder: Disorder,
    /// Each with the serial number of the first source that was sent after it.
    loose: Vec<(u32, Box<[u8]>)>,
    longest_probe: usize,
}

impl Receiver {
    /// Fits the wait for missing sources to the path.
    pub fn fit(&mut self, round_trip: Duration) {
        self.sequencer.round_trip = round_trip;
    }

    /// Takes a frame that came at `at`, and gives the packets that it brings or lets go on.
    pub fn take(
        &mut self,
        now: Instant,
        at: Instant,
        frame: Frame,
        shard: &[u8],
        out: &mut Vec<BytesMut>,
    ) {
        self.sequencer.expect(now, frame.serial);
        self.measure(at, frame);
        self.add(now, frame, shard, out);
        self.release_loose(out);
    }

    fn measure(&mut self, at: Instant, frame: Frame) {
        let source = |index: u8| frame.serial.wrapping_add(index.into());
        let (position, source) = match frame.kind {
            FrameKind::Loose | FrameKind::Probe => return,
            FrameKind::Lone { copy: true } => (Position::after_source(source(0)), Some(source(0))),
            FrameKind::Lone { copy: false } => (Position::of_source(source(0)), Some(source(0))),
            FrameKind::Source { index, .. } => {
                (Position::of_source(source(index)), Some(source(index)))
            }
            FrameKind::Parity { sources, .. } => {
                (Position::after_source(source(sources - 1)), None)
            }
        };
        // A frame that leads has met the least jitter, so its delay tells most of the queue.
        if self.disorder.see(at, position)
            && let Some(serial) = source
            && self.newest.is_none_or(|(newest, _)| newest != serial)
        {
            let before_gap = self.newest.filter(|(newest, _)| serial.wrapping_sub(*newest) > GAP);
            self.before_gap = self.before_gap.or(before_gap);
            if before_gap.is_some() {
                self.seen.gaps = self.seen.gaps.wrapping_add(1);
                self.seen_to_gap = Sightings { end: serial, ..self.seen };
            }
            self.seen.end = serial.wrapping_add(1);
            self.newest = Some((serial, at));
        }
        let is_original = source.is_some() && !matches!(frame.kind, FrameKind::Lone { copy: true });
        self.seen.sources = self.seen.sources.wrapping_add(is_original.into());
        self.sequencer.disorder = self.disorder.get();
    }

    fn add(&mut self, now: Instant, frame: Frame, shard: &[u8], out: &mut Vec<BytesMut>) {
        let serial = |index: usize| frame.serial.wrapping_add(index as u32);
        // If a loose frame went ahead of sources that are only late, QUIC would take those for lost.
        // If it went far ahead of those that are held, QUIC would drop them as duplicates.
        let must_keep_order = !self.disorder.get().is_zero() || self.sequencer.holds_many();
        let mut join = |serial, shard: &[u8]| self.joiner.take(serial, shard, out);
        let block = match frame.kind {
            FrameKind::Loose if must_keep_order && self.loose.len() < MAX_LOOSE => {
                return self.loose.push((frame.serial, shard.into()));
            }
            FrameKind::Loose => return out.extend(whole_packets(shard)),
            FrameKind::Probe => {
                self.longest_probe = self.longest_probe.max(FIELDS + shard.len());
                return;
            }
            FrameKind::Lone { copy } => {
                return self.sequencer.take(now, frame.serial, shard, !copy, &mut join);
            }
            FrameKind::Source { rows, index } => {
                let block = find_or_add(&mut self.blocks, frame.serial, rows);
                if !block.lacks_source(index.into()) {
                    return;
                }
                block.add_source(index.into(), shard);
                self.sequencer.take(now, serial(index.into()), shard, true, &mut join);
                block
            }
            FrameKind::Parity { rows, row, sources } => {
                if self.sequencer.is_past(serial(usize::from(sources) - 1)) {
                    // No parity is taken for it any more, so sums that have none can repair nothing.
                    let block = self.blocks.iter_mut().find(|block| block.serial == frame.serial);
                    if let Some(block) = block.filter(|block| block.count.is_none()) {
                        block.sums = Sums::default();
                    }
                    return;
                }
                self.sequencer.expect(now, serial(sources.into()));
                let block = find_or_add(&mut self.blocks, frame.serial, rows);
                block.add_parity(row.into(), sources.into(), shard);
                block
            }
        };
        block.repair(|index, shard| {
            self.sequencer.take(now, serial(index), shard, false, &mut join)
        });
    }

    fn release_loose(&mut self, out: &mut Vec<BytesMut>) {
        let is_due = |(next, _): &mut (u32, _)| self.sequencer.is_past(next.wrapping_sub(1));
        self.loose.extract_if(.., is_due).for_each(|(_, shard)| out.extend(whole_packets(&shard)));
    }

    /// The rows of sums that it keeps.
    #[cfg(test)]
    pub fn rows(&self) -> usize {
        self.blocks.iter().map(|block| block.sums.rows()).sum()
    }

    /// When missing sources are due to be given up.
    pub fn deadline(&self) -> Option<Instant> {
        self.sequencer.deadline()
    }

    /// Gives the packets that have waited long enough.
    pub fn expire(&mut self, now: Instant, out: &mut Vec<BytesMut>) {
        self.sequencer.expire(now, &mut |serial, shard| self.joiner.take(serial, shard, out));
        self.release_loose(out);
    }

    pub fn progress(&self) -> Reception {
        let passed = self.sequencer.passed;
        let arrived = self.sequencer.arrived;
        Reception {
            passed,
            arrived,
            seen: self.seen,
            seen_to_gap: self.seen_to_gap,
            lost_in_runs: self.sequencer.runs.lost,
            run_end: self.sequencer.runs.end,
            longest_run: self.sequencer.runs.longest(),
            newest: self.newest,
            before_gap: self.before_gap,
            disorder: self.disorder.get(),
            longest_probe: self.longest_probe,
        }
    }

    /// The progress for a report, after which probes and gaps count afresh.
    pub fn take_progress(&mut self) -> Reception {
        let (longest_probe, before_gap) =
            (mem::take(&mut self.longest_probe), self.before_gap.take());
        Reception { longest_probe, before_gap, ..self.progress() }
    }
}

fn find_or_add(blocks: &mut VecDeque<ArrivingBlock>, serial: u32, rows: u8) -> &mut ArrivingBlock {
    let position = blocks.iter().position(|block| block.serial == serial).unwrap_or_else(|| {
        // The blocks that are kept may yet grow to their full size.
        let mut bytes = 0;
        let fits = |block: &&ArrivingBlock| {
            bytes += block.sums.rows() * MAX_FRAME;
            bytes <= MAX_BLOCK_BYTES
        };
        blocks.truncate(blocks.iter().take(MAX_BLOCKS - 1).take_while(fits).count());
        blocks.push_front(ArrivingBlock {
            serial,
            sums: Sums::new(rows.into()),
            sources: [false; MAX_SOURCES],
            parities: [false; MAX_PARITIES],
            count: None,
        });
        0
    });
    &mut blocks[position]
}

impl ArrivingBlock {
    /// Whether a block can have a source with this index, and it has not yet come.
    fn lacks_source(&self, index: usize) -> bool {
        self.sources.get(index) == Some(&false)
    }

    /// Adds a source that it lacks.
    fn add_source(&mut self, index: usize, shard: &[u8]) {
        self.sources[index] = true;
        if self.sums.rows() > 0 {
            self.sums.add_source(index, shard);
        }
    }

    /// Adds a parity row, unless it is repeated or malformed.
    fn add_parity(&mut self, row: usize, count: usize, shard: &[u8]) {
        if count <= MAX_SOURCES && row < self.sums.rows() && !self.parities[row] {
            self.parities[row] = true;
            self.sums.add_parity(row, shard);
            self.count = Some(count);
        }
    }

    /// Gives the missing sources with their indices, if enough parity has come.
    fn repair(&mut self, deliver: impl FnMut(usize, &[u8])) {
        let Some(count) = self.count else { return };
        let missing: Vec<_> = (0..count).filter(|&i| !self.sources[i]).collect();
        let rows: Vec<_> = (0..MAX_PARITIES).filter(|&j| self.parities[j]).collect();
        if let Some(rows) = rows.get(..missing.len()) {
            mem::take(&mut self.sums).solve(&missing, rows, deliver);
            self.count = None;
        }
    }
}
