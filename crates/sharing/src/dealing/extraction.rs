//! Random sharings from many dealings.

use super::{Key, STRIPE};
use bytes::Bytes;
use rayon::prelude::*;
use tidewater_algebra::{Extractor, Field};

/// Extracts t fewer vectors than there are dealings, concatenated, from the first `len` shares of
/// each. A dealing is a party's key and its checked delta, which is empty if it is seeded.
///
/// The shares are made a stripe at a time, as together they are larger than the result.
pub fn extract<F: Field>(dealings: &[(Key, Bytes)], len: usize, t: usize) -> Vec<F> {
    let extractor = Extractor::new(dealings.len(), t);
    let mut output = crate::zeros((dealings.len() - t) * len);
    let scratch = || crate::zeros(dealings.len() * STRIPE.min(len));
    let stripes = super::stripes(output.chunks_mut(len.max(1)), len).into_par_iter();
    stripes.with_min_len(8).for_each_init(scratch, |scratch, (stripe, mut outputs)| {
        let rows = scratch.chunks_mut(stripe.len()).zip(dealings).map(|(row, (key, delta))| {
            key.reader::<F>(delta, stripe.start).read(row);
            &*row
        });
        extractor.apply_into(&rows.collect::<Vec<_>>(), &mut outputs);
    });
    output
}
