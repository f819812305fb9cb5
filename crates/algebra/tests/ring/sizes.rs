//! The dimensions of proofs, against a calculation in floating point.

use crate::*;
use tidewater_algebra::{proof::Sizes, statement::Committed};

/// For a book with about so many bytes in sixteen arrays, some of them wide.
fn sizes(n: usize, bytes: usize) -> Sizes {
    let narrow = Extent { modulus: Modulus::ring(4), len: bytes / 8 / 12 };
    let wide = Extent { modulus: Modulus::ring(12), len: 100 };
    Sizes::new(n, &Committed([vec![narrow; 12], vec![wide; 4]]), &[narrow, wide])
}

/// The chance of `least` or more successes in `count` trials.
fn tail(count: usize, chance: f64, least: usize) -> f64 {
    let ways = |i: usize| (0..i).map(|j| (count - j) as f64 / (j + 1) as f64).product::<f64>();
    let exactly = |i| ways(i) * chance.powi(i as i32) * (1.0 - chance).powi((count - i) as i32);
    (least..=count).map(exactly).sum()
}

#[test]
fn a_long_book_among_a_hundred_has_a_slip_of_under_250_kb() {
    let found = sizes(100, 10_011_416);
    assert_eq!((found.pad, found.queries, found.mixes), (231, 7, 1));
    assert!((200_000..250_000).contains(&found.slip_len()), "{}", found.slip_len());
}

#[test]
fn every_committee_gets_a_sound_and_private_code() {
    let field = Extent { modulus: Modulus::F61, len: 5000 };
    for n in 4..=256 {
        let t = (n - 1) / 3;
        let of_field = Sizes::new(n, &Committed([vec![field], vec![]]), &[field]);
        let of_ring = [96, 200_000, 10_000_000, 1 << 32].map(|bytes| sizes(n, bytes));
        let text = Extent { modulus: Modulus::ring(6), len: 1 << 20 };
        let encrypted = Sizes::encrypted(n, &Committed([vec![text; 2], vec![]]));
        for sizes in of_ring.into_iter().chain([of_field, encrypted]) {
            let Sizes { width, pad, spots, queries, mixes, .. } = sizes;
            assert!(pad >= t * queries && width >= t * queries, "{n}: {sizes:?}");
            assert!(spots + width <= sizes.top().roots_of_unity());

            // A cheat can hash for lucky mixes first, and then for lucky spots and blends.
            let prime = sizes.top().prime() as f64;
            let is_rare = |count, chance, least| tail(count, chance, least) < 2f64.powi(-101);
            let luck = 1.5 / prime.powi(mixes as i32);
            let lucky = (0..n).find(|lucky| is_rare(n - t, luck, lucky + 1)).unwrap();
            // With false answers to the code's test, or no code at all, only that test counts.
            let radius = (spots - width - pad) / 2;
            let of_code =
                ((spots - radius - 1).max(radius + width + pad - 1)) as f64 / spots as f64;
            // With true ones, a spot passes only where a false answer meets the true one.
            let of_answer = 2.0 * (width + pad) as f64 / spots as f64;
            let (groups, len) = sizes.linear_spots();
            assert!(groups * len <= queries);
            let blend = if mixes > 1 { 1.0 / prime } else { 0.0 };
            let of_linear = (blend + of_answer.powi(len as i32)).powi(groups as i32);
            let passes = of_code.max(of_answer).powi(queries as i32).max(of_linear);
            assert!(is_rare(n - t - lucky, passes, n - 2 * t - lucky), "{n}: {sizes:?}");
        }
    }
}
