//! The one sampler of keys and noise.
//!
//! Noise that is zero, short or biased leaves every total exact and every book readable. So no test
//! of results can find a fault here, and `tests/cipher/noise.rs` tests the distribution itself.

use super::{Cipher, DEGREE, MODULUS};
use crate::ring::{Column, Draws};

/// A coefficient is the number of ones among so many random bits, less that among as many more. Its
/// variance is half of this, so its deviation is 3.24.
const TOSSES: u32 = 21;

/// The secrets under which one book is encrypted.
pub struct Randomness {
    /// The key.
    pub key: Column,
    /// The noise of each block, with that of the last one's filling.
    pub noise: Column,
}

impl Randomness {
    /// Draws both. `seed` must be secret, and must differ whenever the figures do: two books under one
    /// key would show their difference.
    pub fn new(cipher: &Cipher, seed: [u8; 32]) -> Self {
        let mut draws = Draws::new(seed);
        Self { key: sample(&mut draws, DEGREE), noise: sample(&mut draws, cipher.text().len) }
    }
}

/// Coefficients of the centred binomial distribution. No branch or address depends on one.
fn sample(draws: &mut Draws, len: usize) -> Column {
    let mut words = vec![[0; size_of::<u64>()]; len];
    draws.bytes(words.as_flattened_mut());
    let ones = |word: u64| i128::from((word & ((1 << TOSSES) - 1)).count_ones());
    let words = words.into_iter().map(u64::from_le_bytes);
    let coefficients = Vec::from_iter(words.map(|word| ones(word) - ones(word >> TOSSES)));
    Column::from_i128s(MODULUS, &coefficients)
}
