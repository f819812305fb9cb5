//! Forms blocks and decides how much parity they get.

use super::{Code, FIELDS, Frame, LOSS_UNIT, MAX_BLOCK_BYTES, MAX_SOURCES, code::Shards};
use std::mem;

/// The accepted chance that a block needs a round trip after all.
const FAILURE: f64 = 3e-5;
/// Parity is sized for at least this loss, since a quiet link cannot measure so little.
const ASSUMED_LOSS: f64 = 0.01;

/// The fewest parity packets with which a block fails less often than [`FAILURE`].
fn parities(sources: usize, loss: f64) -> usize {
    // The block gets through with exactly `extra` more packets when the last of them is the
    // `sources`th to arrive: a negative binomial distribution.
    let mut chance = (1.0 - loss).powi(sources as i32);
    let (mut success, mut extra) = (chance, 0);
    while success < 1.0 - FAILURE {
        extra += 1;
        chance *= loss * (sources + extra - 1) as f64 / extra as f64;
        success += chance;
    }
    extra
}

pub(crate) struct Sender {
    block: u32,
    shards: Shards,
    /// The loss that we see from the peer, and the loss that it sees from us.
    loss_in: u8,
    loss_out: u8,
}

impl Sender {
    /// `serial` should be random, so that two connections' blocks are not confused.
    pub fn new(serial: u32) -> Self {
        Self { block: serial, shards: Shards::default(), loss_in: 0, loss_out: 0 }
    }

    pub fn set_loss(&mut self, (loss_in, loss_out): (u8, u8)) {
        (self.loss_in, self.loss_out) = (loss_in, loss_out);
    }

    pub fn is_open(&self) -> bool {
        self.shards.count() > 0
    }

    /// Emits a packet as part of the open block.
    pub fn protect(&mut self, code: &mut Code, packet: &[u8], emit: &mut impl FnMut(&[u8], &[u8])) {
        let index = self.shards.count();
        let header = self.frame(index, 0, 0).header(packet);
        self.shards.push(index, &header[FIELDS..], packet);
        emit(&header, packet);
        if self.shards.count() == MAX_SOURCES || self.shards.size() >= MAX_BLOCK_BYTES {
            self.close(code, emit);
        }
    }

    /// Emits a packet in a frame but outside any block, as a probe of the path's packet size must be.
    pub fn wrap(&self, packet: &[u8], emit: &mut impl FnMut(&[u8], &[u8])) {
        emit(&self.frame(0, 1, 0).header(packet), packet);
    }

    /// Emits the open block's parity.
    pub fn close(&mut self, code: &mut Code, emit: &mut impl FnMut(&[u8], &[u8])) {
        let shards = mem::take(&mut self.shards);
        let Some((_, first)) = shards.iter().next() else { return };
        let sources = shards.count();
        let count = parities(sources, (f64::from(self.loss_out) * LOSS_UNIT).max(ASSUMED_LOSS));
        let mut index = sources;
        let mut emit = |shard: &[u8]| {
            emit(&self.frame(index, sources, count).fields(), shard);
            index += 1;
        };
        if sources == 1 {
            (0..count).for_each(|_| emit(first));
        } else {
            code.encode(&shards, count, emit).expect("a supported shape");
        }
        self.block = self.block.wrapping_add(index as u32);
    }

    fn frame(&self, index: usize, sources: usize, parities: usize) -> Frame {
        let (index, sources, parities) = (index as u16, sources as u16, parities as u8);
        Frame { loss: self.loss_in, block: self.block, index, sources, parities }
    }
}
