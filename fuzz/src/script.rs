//! The fuzzer's bytes, read as a sequence of choices.

use bytes::Bytes;
use rand_core::{RngCore, impls};

/// One input. Past its end it reads as zeros.
pub struct Script<'a>(pub &'a [u8]);

impl<'a> Script<'a> {
    /// The next step's kind, below `kinds`, until the input ends.
    pub fn step(&mut self, kinds: usize) -> Option<usize> {
        (!self.0.is_empty()).then(|| self.below(kinds))
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// A number below `bound`, from as few bytes as that needs.
    pub fn below(&mut self, bound: usize) -> usize {
        let low = usize::from(self.byte());
        (if bound > 256 { low | usize::from(self.byte()) << 8 } else { low }) % bound.max(1)
    }

    /// Up to 255 raw bytes.
    pub fn bytes(&mut self) -> &'a [u8] {
        let length = usize::from(self.byte()).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }

    /// A real message with a few edits, which reaches further than raw bytes would.
    pub fn edit(&mut self, message: &[u8]) -> Bytes {
        let mut edited = message.to_vec();
        for _ in 0..self.below(4) {
            let start = self.below(edited.len());
            let end = edited.len().min(start + self.below(256));
            match self.below(4) {
                0 => edited.truncate(start),
                1 => _ = edited.splice(start..end, self.bytes().iter().copied()),
                _ => edited.iter_mut().skip(start).take(1).for_each(|byte| *byte = self.byte()),
            }
        }
        edited.into()
    }
}

/// One byte for each choice, so that one mutation changes one choice.
impl RngCore for Script<'_> {
    fn next_u32(&mut self) -> u32 {
        self.byte().into()
    }

    fn next_u64(&mut self) -> u64 {
        impls::next_u64_via_u32(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.fill_with(|| self.byte());
    }
}
