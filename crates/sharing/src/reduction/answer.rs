//! What members answer, what the king publishes, and the items that follow.

use super::{Kind, Layout, Stage, check};
use rayon::prelude::*;
use std::ops::Range;
use tidewater_algebra::{Field, batch_inverse, vector};
use tidewater_base::Digest;

const ROOTS_PER_TASK: usize = 8192;

/// A party's answer, from its shares of the slice's `randoms` and `masks`. It is for
/// [`Stage::Check`] if given the digest of the `product` that the log ordered. No other digest may
/// ever be answered, since the mask is the same.
pub fn answer<F: Field>(
    layout: &Layout,
    slice: Digest,
    product: Option<Digest>,
    randoms: &[F],
    masks: &[F],
) -> Vec<F> {
    if layout.items == 0 {
        return Vec::new();
    }
    let parts = layout.split(randoms);
    let (mut values, stage) = match product {
        Some(product) => (check::masked_h(layout, slice, product, &parts), Stage::Check),
        None => {
            let mut z = parts.r.map_or_else(|| crate::zeros(layout.items), <[F]>::to_vec);
            vector::mul_add(&mut z, parts.a, parts.b);
            (z, Stage::Product)
        }
    };
    vector::add(&mut values, &masks[layout.mask_span(stage)]);
    values
}

/// What the king publishes, given the answers' values at zero.
///
/// For bits that is a square root of each product. Where there is none it is zero, and the slice
/// fails its check.
pub fn publish<F: Field>(layout: &Layout, stage: Stage, mut sum: Vec<F>) -> Vec<F> {
    if layout.kind == Kind::Bit && stage == Stage::Product {
        sum.par_chunks_mut(ROOTS_PER_TASK).for_each(|squares| _ = vector::sqrt(squares));
    }
    sum
}

/// This party's shares of some items of a good slice, from the whole published product `z`.
///
/// The columns are `[a, b, a*b]`, `[a, a*a]` or `[bit]`. There are none if `z` is malformed, which
/// the check rules out. Panics if `range` goes past the items.
pub fn items<F: Field>(
    layout: &Layout,
    randoms: &[F],
    z: &[F],
    range: Range<usize>,
) -> Vec<Vec<F>> {
    if z.len() != layout.items {
        return Vec::new();
    }
    let parts = layout.split(randoms);
    let (a, mut last) = (&parts.a[range.clone()], z[range.clone()].to_vec());
    let Some(r) = parts.r else {
        return bits(a, last).into_iter().collect();
    };
    vector::sub(&mut last, &r[range.clone()]);
    match layout.kind {
        Kind::Triple => vec![a.to_vec(), parts.b[range].to_vec(), last],
        _ => vec![a.to_vec(), last],
    }
}

/// `a` over a root of its square is 1 or -1, and nobody knows which.
fn bits<F: Field>(a: &[F], mut roots: Vec<F>) -> Option<Vec<F>> {
    let half = F::from_u128(F::MODULUS.div_ceil(2));
    batch_inverse(&mut roots).then(|| {
        vector::scale(&mut roots, half);
        let mut bits = vec![half; a.len()];
        vector::mul_add(&mut bits, a, &roots);
        bits
    })
}
