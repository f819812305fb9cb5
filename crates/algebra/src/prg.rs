//! Pseudorandom field elements from a key.

use crate::kernel::Task;
use crate::vector::{self, CHUNK};
use crate::{Extension, Field};
use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};

/// The AES-256-CTR key stream, read as field elements. The output depends only on the position,
/// however the reads are split.
///
/// Each element is a word of the stream, reduced. That is within 1/p of uniform, and rejecting
/// nothing is what lets a reader start anywhere.
pub struct Prg(ctr::Ctr64LE<aes::Aes256>);

impl Prg {
    /// The stream of `key`, from its start.
    pub fn new(key: [u8; 32]) -> Self {
        Self(ctr::Ctr64LE::new(&key.into(), &[0; 16].into()))
    }

    /// The stream of `key`, after `element_offset` elements.
    pub fn at<F: Field>(key: [u8; 32], element_offset: usize) -> Self {
        let mut prg = Self::new(key);
        prg.0.seek(element_offset as u128 * F::BYTES as u128);
        prg
    }

    /// Overwrites `target` with the next bytes.
    pub fn bytes(&mut self, target: &mut [u8]) {
        self.0.write_keystream(target);
    }

    /// Overwrites `target` with the next elements.
    pub fn fill<F: Field>(&mut self, target: &mut [F]) {
        for chunk in target.chunks_mut(CHUNK) {
            self.bytes(bytemuck::cast_slice_mut(chunk));
            F::run(Task::Reduce(chunk));
        }
    }

    /// The next `len` elements.
    pub fn vector<F: Field>(&mut self, len: usize) -> Vec<F> {
        let mut values = bytemuck::zeroed_vec(len);
        self.fill(&mut values);
        values
    }

    /// Adds the next elements to `target`.
    pub fn add_to<F: Field>(&mut self, target: &mut [F]) {
        self.combine(target, vector::add);
    }

    /// Subtracts the next elements from `target`.
    pub fn sub_from<F: Field>(&mut self, target: &mut [F]) {
        self.combine(target, vector::sub);
    }

    /// The next element of the challenge field.
    pub fn check<F: Field>(&mut self) -> F::Check {
        F::Check::from_coefficients(&self.vector(F::Check::DEGREE))
    }

    fn combine<F: Field>(&mut self, target: &mut [F], operation: fn(&mut [F], &[F])) {
        let mut buffer = [F::ZERO; CHUNK];
        for chunk in target.chunks_mut(CHUNK) {
            let drawn = &mut buffer[..chunk.len()];
            self.fill(drawn);
            operation(chunk, drawn);
        }
    }
}
