//! The sampler's distribution, and its output for one seed. No result would show a fault in either.

use crate::cipher;
use tidewater_algebra::cipher::{Cipher, DEGREE, ENTRY, MODULUS, Randomness};
use tidewater_algebra::ring::{Column, ColumnView, Extent};

const VARIANCE: f64 = 10.5;

fn numbers(values: ColumnView) -> Vec<f64> {
    values.to_i128s().unwrap().into_iter().map(|value| value as f64).collect()
}

fn mean_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum::<f64>() / left.len() as f64
}

/// Whether a block's mean, variance and neighbours' covariance are each within five deviations.
pub fn is_noise(block: ColumnView) -> bool {
    let values = numbers(block);
    let error = 5.0 / (DEGREE as f64).sqrt();
    mean_product(&values, &[1.0; DEGREE]).abs() < error * VARIANCE.sqrt()
        && (mean_product(&values, &values) - VARIANCE).abs() < error * VARIANCE * 2f64.sqrt()
        && mean_product(&values[1..], &values).abs() < error * VARIANCE
}

fn blocks(randomness: &Randomness) -> Vec<ColumnView<'_>> {
    [randomness.key.chunks(DEGREE), randomness.noise.chunks(DEGREE)].concat()
}

#[test]
fn the_key_and_every_block_have_their_own_noise_of_the_right_size() {
    let books = [5, 6].map(|seed| Randomness::new(&cipher(), [seed; 32]));
    let blocks = Vec::from_iter(books.iter().flat_map(blocks));
    assert_eq!(blocks.len(), 8);
    for (nth, block) in blocks.iter().enumerate() {
        assert!(is_noise(*block), "block {nth}");
        for earlier in &blocks[..nth] {
            let covariance = mean_product(&numbers(*block), &numbers(*earlier));
            assert!(covariance.abs() < 5.0 * VARIANCE / (DEGREE as f64).sqrt());
        }
    }
}

#[test]
fn noise_that_is_missing_short_biased_or_repeated_is_noticed() {
    let true_noise = Randomness::new(&cipher(), [5; 32]).key.to_i128s().unwrap();
    let faults: [fn(&[i128], usize) -> i128; 5] = [
        |_, _| 0,
        |noise, at| if at < DEGREE / 2 { noise[at] } else { 0 },
        |noise, at| noise[at] / 2,
        |noise, at| noise[at].abs(),
        |noise, at| noise[at / 2],
    ];
    for fault in faults {
        let planted = Vec::from_iter((0..DEGREE).map(|at| fault(&true_noise, at)));
        assert!(!is_noise(Column::from_i128s(MODULUS, &planted).view()));
    }
}

#[test]
fn a_million_coefficients_follow_the_binomial_distribution() {
    let len = 1 << 20;
    let cipher = Cipher::new([1; 32], &[Extent { modulus: ENTRY, len }]);
    let mut counts = [0.0; 43];
    for value in Randomness::new(&cipher, [7; 32]).noise.to_i128s().unwrap() {
        counts[(value + 21) as usize] += 1.0;
    }
    let mut expected = len as f64 / 2f64.powi(42);
    for (ones, count) in counts.into_iter().enumerate() {
        assert!((count - expected).abs() < 5.0 * expected.sqrt() + 2.0, "{ones}: {count}");
        expected *= (42 - ones) as f64 / (ones + 1) as f64;
    }
}

/// The numbers come from OpenSSL's AES-256, with the bits counted apart from this code.
#[test]
fn the_sampler_is_pinned() {
    let Randomness { key, noise } = Randomness::new(&cipher(), [5; 32]);
    let ends = |all: &Column| {
        [0..6, all.len() - 6..all.len()].map(|range| all.part(range).to_i128s().unwrap())
    };
    assert_eq!(ends(&key), [[1, -7, -6, 6, -6, -5], [-1, 1, -3, 4, 1, 6]]);
    assert_eq!(ends(&noise), [[-7, 2, -1, 1, -3, -1], [-3, 3, 0, -4, -3, -2]]);
}
