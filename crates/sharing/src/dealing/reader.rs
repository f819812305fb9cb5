//! Values that are a pad plus a vector, read a few at a time while they are in the cache.

use tidewater_algebra::{Field, Prg, decode_into};

pub(super) enum Reader<'a> {
    Pad(Prg),
    Plain(&'a [u8]),
    Padded(Prg, &'a [u8]),
}

impl Reader<'_> {
    /// Overwrites `target` with the next values. Panics past the end of the vector.
    pub(super) fn read<F: Field>(&mut self, target: &mut [F]) {
        let len = size_of_val(target);
        let mut decode = |bytes: &mut &[u8]| {
            decode_into(target, bytes.split_off(..len).expect("the caller checked the length"))
        };
        match self {
            Self::Pad(pad) => pad.fill(target),
            Self::Plain(bytes) => decode(bytes),
            Self::Padded(pad, bytes) => {
                decode(bytes);
                pad.add_to(target);
            }
        }
    }
}
