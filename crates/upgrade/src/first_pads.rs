//! The pads on the first release's private outputs, which were elements of one of two prime fields.

use ctr::cipher::{KeyIvInit, StreamCipher};
use tidewater_base::{Digest, Party};
use tidewater_evidence::{Job, Outcome, OwnRows};
use tidewater_program::declarations;

const NARROW: u128 = (1 << 61) - 1;
const WIDE: u128 = (1 << 127) - 1;

/// Takes a bank's pads, which have this seed, off its rows of a certified outcome.
///
/// It needs no compiler. A padded value is uniform in its field, so one of the wide field is below
/// 2^61 once in 2^65 times. The declared type says whether the plain value has a sign.
pub fn unpad(job: &Job, outcome: &Outcome, bank: Party, seed: [u8; 32]) -> Option<OwnRows> {
    let declared = declarations(&job.source).ok()?.outputs;
    let private = || outcome.outputs.iter().enumerate().filter(|(_, output)| output.private);
    let mut values = private().flat_map(|(_, output)| output.values.iter().flatten());
    let is_wide = values.any(|value| value.unsigned_abs() > NARROW);
    let (modulus, width) = if is_wide { (WIDE, 16) } else { (NARROW, 8) };
    let unpad_row = |((number, _), row): ((usize, _), Vec<Option<i128>>)| {
        let wraps = declared.get(number)?.wrapping;
        let mut stream = vec![0; row.len() * width];
        let key = Digest::of("tidewater 1 output pad", &(seed, number)).0;
        ctr::Ctr64LE::<aes::Aes256>::new(&key.into(), &[0; 16].into()).apply_keystream(&mut stream);
        let plain = row.into_iter().zip(stream.chunks(width)).map(|(padded, word)| {
            // The word is little-endian.
            let pad = word.iter().rev().fold(0, |pad, byte| pad << 8 | u128::from(*byte)) % modulus;
            let plain = (padded?.rem_euclid(modulus as i128) as u128 + modulus - pad) % modulus;
            // The upper half of the field stands for the negative numbers.
            let is_negative = !wraps && plain > modulus / 2;
            Some(plain as i128 - if is_negative { modulus as i128 } else { 0 })
        });
        Some(plain.collect())
    };
    private().zip(outcome.own_rows(bank)).map(unpad_row).collect()
}
