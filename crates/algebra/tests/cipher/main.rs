//! The cipher of filers' books: its product, its sampler, and what adds up.

mod noise;
mod product;

use tidewater_algebra::cipher::{Cipher, DEGREE, ENTRY, KEY, MODULUS, Randomness};
use tidewater_algebra::ring::{self, Column, Draws, Extent};

/// The rows of a book of three blocks, of which the last is mostly filling.
const ROWS: [Extent; 2] =
    [Extent { modulus: ENTRY, len: DEGREE + 5 }, Extent { modulus: ENTRY, len: DEGREE }];

fn cipher() -> Cipher {
    Cipher::new([1; 32], &ROWS)
}

#[test]
fn shares_of_the_keys_sum_unlock_the_sum_of_the_books() {
    let (cipher, mut draws) = (cipher(), Draws::new([2; 32]));
    let (mut text, mut key) = (cipher.text().zeros(), KEY.zeros());
    let mut expected = cipher.text().zeros();
    for book in 0..3 {
        let rows = ROWS.map(|row| draws.column(ENTRY, row.len));
        let randomness = Randomness::new(&cipher, [book; 32]);
        text.add(&cipher.encrypt(&randomness, &rows));
        key.add(&randomness.key);
        expected.add(&randomness.noise);
        expected.part_mut(0..2 * DEGREE + 5).add_raised(&Column::concat(ENTRY, &rows));
    }
    let unlock =
        |share: &Column| Column::concat(MODULUS, &cipher.unlock(text.clone(), share.view()));
    let shares = Vec::from_iter(ring::share(key.view(), 4, 1, &mut draws).iter().map(unlock));
    let found = ring::reconstruct(&[1, 3], &[shares[1].view(), shares[3].view()]);
    assert!(found.view() == expected.part(0..2 * DEGREE + 5));
}

/// Two blocks with one multiplier would show the difference of their figures.
#[test]
fn no_two_blocks_or_sessions_have_one_multiplier() {
    let both = [cipher(), Cipher::new([2; 32], &ROWS)].map(|cipher| cipher.multipliers());
    let blocks = Vec::from_iter(both.iter().flat_map(|all| all.chunks(DEGREE)));
    for (nth, block) in blocks.iter().enumerate() {
        for earlier in &blocks[..nth] {
            let pairs = block.planes().flatten().zip(earlier.planes().flatten());
            assert!(pairs.filter(|(own, other)| own == other).count() < 10);
        }
    }
}

/// With no noise, the lowest digits of a book of zeros are a multiple of its key.
#[test]
fn a_ciphertext_has_all_of_its_noise_in_every_block() {
    let cipher = cipher();
    let randomness = Randomness::new(&cipher, [3; 32]);
    let mut text = cipher.encrypt(&randomness, &ROWS.map(Extent::zeros));
    let multipliers = cipher.multipliers();
    for (mut block, multiplier) in
        text.view_mut().chunks_mut(DEGREE).into_iter().zip(multipliers.chunks(DEGREE))
    {
        block.sub(&product::by_library(multiplier, randomness.key.view()));
    }
    assert!(text == randomness.noise);
    assert!(text.chunks(DEGREE).into_iter().all(noise::is_noise));
}
