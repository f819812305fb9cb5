//! What members answer, what the king publishes, and the items that follow.

use super::{Kind, Layout, Round, SliceSecret, Stage, check};
use rayon::prelude::*;
use std::ops::Range;
use tidewater_algebra::{Field, batch_inverse, lagrange, point, vector};
use tidewater_base::{Committee, Party};

const ROOTS_PER_TASK: usize = 8192;

/// The answer of member `me`, from its shares of the slice's `randoms`. It is empty unless
/// [`Round::is_valid`].
///
/// An audit calls this with a member's decoded shares and revealed secret, after comparing
/// [`SliceSecret::public`] with that member's key.
pub fn answer<F: Field>(
    committee: Committee,
    layout: &Layout,
    round: &Round<'_>,
    me: Party,
    secret: &SliceSecret,
    randoms: &[F],
) -> Vec<F> {
    if layout.items == 0 || !round.is_valid(committee, me) {
        return Vec::new();
    }
    let parts = layout.split(randoms);
    let mut values = match (round.stage, round.product) {
        (Stage::Check, Some(product)) => check::masked_h(layout, round.slice, product, &parts),
        _ => {
            let mut z = parts.r.map_or_else(|| crate::zeros(layout.items), <[F]>::to_vec);
            for (z, [a, b]) in z.chunks_mut(layout.items).zip(layout.kind.pattern().pairs()) {
                vector::mul_add(z, parts.masks[a], parts.masks[b]);
            }
            z
        }
    };
    let points: Vec<F> = round.members.iter().map(point).collect();
    vector::scale(&mut values, lagrange(&points, &[F::ZERO]).row(0)[round.position(me)]);
    round.mask(me, secret, &mut values);
    values
}

/// What the king publishes, given the sum of the members' answers.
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
/// The columns are the masks and then the products, or `[bit]`. There are none if `z` is malformed,
/// which the check rules out. Panics if `range` goes past the items.
pub fn items<F: Field>(
    layout: &Layout,
    randoms: &[F],
    z: &[F],
    range: Range<usize>,
) -> Vec<Vec<F>> {
    if z.len() != layout.products() {
        return Vec::new();
    }
    let parts = layout.split(randoms);
    let masks = parts.masks.iter().map(|mask| mask[range.clone()].to_vec());
    let Some(r) = parts.r else {
        return bits(&parts.masks[0][range.clone()], z[range].to_vec()).into_iter().collect();
    };
    let products = (0..layout.kind.pattern().products()).map(|pair| {
        let mut product = z[pair * layout.items..][range.clone()].to_vec();
        vector::sub(&mut product, &r[pair * layout.items..][range.clone()]);
        product
    });
    masks.chain(products).collect()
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
