//! Ring-LWE encryption of a filer's book, under a key that serves only that book.
//!
//! The book's rows lie end to end, are filled up with zeros, and are cut into *blocks* x. Modulo
//! X^4096 + 1 and p^6, each block's ciphertext is
//!
//! ```text
//! c = a·s + e + p²·x
//! ```
//!
//! The *multiplier* a is public, and differs from block to block. The *key* s and the *noise* e are
//! short and secret. Ciphertexts add up, and so do keys. So shares of the sum of some keys, with the
//! sum of their ciphertexts, give shares of p² times the total plus the sum of the noise.
//!
//! **Guarantee.** If Ring-LWE is hard at these parameters, a ciphertext looks uniform. That holds only
//! while no key, no noise and no sum of them is opened. No total's exactness rests on the assumption.
//!
//! **Source.** The secret-key form of the BFV scheme.
//!
//! **Departures.** The modulus is a power of the shares' prime, so decryption is linear on shares.

mod noise;
mod product;
mod statement;
mod strips;

pub use noise::Randomness;
pub use product::product;
pub use statement::{Challenge, Encrypted, NOISE_BOUND};
pub use strips::{Strips, Summary};

use crate::ring::{Column, ColumnView, Extent, Modulus, Stream};
use rayon::prelude::*;
use serde::Serialize;

/// The entries of a block, which is the degree of the ring.
pub const DEGREE: usize = crate::ring::DEGREE;
/// The modulus of keys and ciphertexts. A seventh digit would leave the standard's table of safe
/// parameters for this degree.
pub const MODULUS: Modulus = Modulus::ring(6);
/// The modulus of the entries that are encrypted. The noise has the digits below them.
pub const ENTRY: Modulus = Modulus::ring(4);
/// The extent of a key.
pub const KEY: Extent = Extent { modulus: MODULUS, len: DEGREE };

/// The public side of the cipher, which all books of a session have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Cipher {
    seed: [u8; 32],
    rows: Vec<usize>,
}

impl Cipher {
    /// The cipher for books with these rows, each of which has the modulus [`ENTRY`]. `seed` gives the
    /// multipliers, so it must be a hash that nobody can choose.
    pub fn new(seed: [u8; 32], rows: &[Extent]) -> Self {
        assert!(!rows.is_empty() && rows.iter().all(|row| row.modulus == ENTRY), "no such rows");
        Self { seed, rows: rows.iter().map(|row| row.len).collect() }
    }

    /// The extent of a ciphertext, block after block.
    pub fn text(&self) -> Extent {
        Extent { modulus: MODULUS, len: self.rows.iter().sum::<usize>().next_multiple_of(DEGREE) }
    }

    /// The multipliers, block after block.
    pub fn multipliers(&self) -> Column {
        Stream::new(self.seed).column(MODULUS, self.text().len)
    }

    /// The ciphertext of a book's rows. The randomness must serve no other rows.
    pub fn encrypt(&self, randomness: &Randomness, rows: &[Column]) -> Column {
        assert!(rows.iter().map(Column::len).eq(self.rows.iter().copied()), "other rows");
        let mut text = self.pads(randomness.key.view());
        text.add(&randomness.noise);
        let mut rest = text.view_mut();
        rows.iter().for_each(|row| rest.split_off(row.len()).add_raised(row.cut(ENTRY)));
        text
    }

    /// For each row, p² times its entries plus their noise. This is linear in the key, so shares of a
    /// key give shares of the rows. The result must never be opened, as its noise gives the key away.
    pub fn unlock(&self, mut text: Column, key: ColumnView) -> Vec<Column> {
        text.sub(&self.pads(key));
        self.cut_into_rows(text.view()).map(ColumnView::to_column).collect()
    }

    /// The part of a ciphertext's length that each row takes.
    fn cut_into_rows<'a>(&self, mut all: ColumnView<'a>) -> impl Iterator<Item = ColumnView<'a>> {
        self.rows.iter().map(move |&len| all.split_off(len))
    }

    /// Each block's multiplier times the key.
    fn pads(&self, key: ColumnView) -> Column {
        let multipliers = self.multipliers();
        let mut pads = self.text().zeros();
        let blocks = pads.view_mut().chunks_mut(DEGREE).into_par_iter();
        blocks
            .zip(multipliers.chunks(DEGREE))
            .for_each(|(mut pad, multiplier)| pad.copy_from(&product(key, multiplier)));
        pads
    }
}
