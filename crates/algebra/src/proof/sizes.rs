//! The dimensions of a proof.

use super::odds::{self, BLOWUP, Odds};
use crate::cipher::KEY;
use crate::ring::{self, Extent, Forms, Joined, Modulus};
use crate::statement::Committed;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The bytes of a column's salt.
pub const SALT_LEN: usize = 16;
/// The bytes of a digest in a path.
const DIGEST_LEN: usize = 32;
/// The blinding rows of each base: one for the code's test, and two for each other.
pub(super) const BLINDING_ROWS: usize = 5;
/// Every width is a multiple of this, so it has small factors for the transform.
const WIDTH_STEP: usize = 42;
const MAX_WIDTH: usize = 5040;
const SOME_CODE: &str = "some code suits every committee";

/// The dimensions of a proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    /// The entries in a row, K.
    pub width: usize,
    /// The random coefficients of a row, P. So many columns of a tree show nothing.
    pub pad: usize,
    /// The columns of a tree, M. It is a multiple of the width.
    pub spots: usize,
    /// The spots that each party checks, q.
    pub queries: usize,
    /// A party's answers to each test, r. The code's test takes one more.
    pub mixes: usize,
    /// The array that links the shares to the others.
    pub link: Extent,
    /// For each tree, how many rows it has of each precision, from the lowest.
    pub tables: [Vec<Extent>; 2],
}

impl Sizes {
    /// The sizes with the shortest slip among `n` parties, for these arrays and shared columns.
    pub fn new(n: usize, arrays: &Committed, shared: &[Extent]) -> Self {
        Self::all(n, arrays, shared).into_iter().min_by_key(Self::slip_len).expect(SOME_CODE)
    }

    /// The sizes of an encrypted book, whose one shared column is its key. The columns are most of its filer's upload,
    /// so a byte of that counts as a fourteenth of one in a slip.
    pub fn encrypted(n: usize, arrays: &Committed) -> Self {
        let cost = |sizes: &Self| 14 * sizes.slip_len() + sizes.packet_len(n);
        Self::all(n, arrays, &[KEY]).into_iter().min_by_key(cost).expect(SOME_CODE)
    }

    /// The bytes of the answers, and of all `n` parties' columns.
    pub fn packet_len(&self, n: usize) -> usize {
        self.answers_len() + n * self.columns_len()
    }

    /// All that are sound.
    fn all(n: usize, arrays: &Committed, shared: &[Extent]) -> Vec<Self> {
        let t = (n - 1) / 3;
        let top = ring::widest(arrays.0.iter().flatten().chain(shared));
        let link = Extent { modulus: ring::widest(shared), len: Forms::needed(n, top) };
        let counts = arrays.0.each_ref().map(|arrays| {
            let mut counts = BTreeMap::<Extent, usize>::new();
            arrays.iter().for_each(|&array| *counts.entry(array).or_default() += 1);
            Vec::from_iter(counts)
        });
        let sizes = |Odds { mixes, queries }, width: usize| {
            let later = [&counts[1][..], &[(link, 1), (blinding(top, width), 1)]].concat();
            let tables = [&counts[0], &later].map(|counts| tables(counts, width));
            let pad = t * queries;
            let spots = (BLOWUP * (width + pad)).next_multiple_of(width);
            Self { width, pad, spots, queries, mixes, link, tables }
        };
        // A prime for tests has no code. It gets the sizes of the usual one, and they serve no proof.
        let usual = if top == Modulus::F61 { top } else { Modulus::ring(1) };
        let order = usual.roots_of_unity();
        let widths = (WIDTH_STEP..=MAX_WIDTH).step_by(WIDTH_STEP);
        let widths = widths.filter(|&width| order.is_multiple_of(width));
        (Odds::all(n, usual).into_iter())
            .flat_map(|odds| widths.clone().map(move |width| sizes(odds, width)))
            // With fewer places than t parties have spots, the blinding would not cover the answers.
            .filter(|sizes| sizes.width >= t * sizes.queries && sizes.width + sizes.spots <= order)
            .collect()
    }

    /// The precision of the answers.
    pub fn top(&self) -> Modulus {
        ring::widest(&self.tables[1])
    }

    /// How many sets of weights the dealer answers. They are as good as one over the extension.
    pub fn bases(&self) -> usize {
        self.top().degree()
    }

    /// How many groups of a party's first spots take the linear test, and how many spots each has.
    pub fn linear_spots(&self) -> (usize, usize) {
        odds::linear_spots(self.queries, self.mixes, self.top().prime())
    }

    /// The coefficients of a row, D.
    pub fn coefficients(&self) -> usize {
        self.width + self.pad
    }

    /// The bytes of all rows' coefficients.
    pub fn coefficient_bytes(&self) -> usize {
        ring::bytes(&self.tables.concat()).saturating_mul(self.coefficients())
    }

    /// The bytes of all bases' answers.
    pub fn answers_len(&self) -> usize {
        ring::bytes(&self.answers([self.bases(); 3]))
    }

    /// The bytes of one party's answers.
    pub fn mixed_len(&self) -> usize {
        ring::bytes(&self.answers(self.mixes_by_test()))
    }

    /// The bytes of one column of a tree, with its salt and path.
    pub fn opening_len(&self, tree: usize) -> usize {
        let depth = self.spots.next_power_of_two().ilog2() as usize;
        ring::bytes(&self.tables[tree]) + SALT_LEN + depth * DIGEST_LEN
    }

    /// The bytes of one party's columns of both trees.
    pub fn columns_len(&self) -> usize {
        self.queries * (self.opening_len(0) + self.opening_len(1))
    }

    /// The bytes of one party's answers and columns.
    pub fn slip_len(&self) -> usize {
        self.mixed_len() + self.columns_len()
    }

    /// All bases' answers, unless the length is wrong.
    pub fn read_answers(&self, bytes: &[u8]) -> Option<Joined> {
        Joined::from_bytes(self.answers([self.bases(); 3]).into(), bytes)
    }

    /// One party's answers, unless the length is wrong. A longer answer could fit any spots.
    pub fn read_mixed(&self, bytes: &[u8]) -> Option<Joined> {
        Joined::from_bytes(self.answers(self.mixes_by_test()).into(), bytes)
    }

    /// The values of the blinding rows at the places.
    pub(super) fn blinding(&self) -> Extent {
        blinding(self.top(), self.width)
    }

    /// How many answers a party gets for the code, the products and the linear relations.
    pub(super) fn mixes_by_test(&self) -> [usize; 3] {
        [self.mixes + 1, self.mixes, self.mixes]
    }

    /// The coefficients of an answer to each of those tests.
    pub(super) fn answer_lens(&self) -> [usize; 3] {
        [0, self.pad, self.width].map(|more| self.coefficients() + more)
    }

    /// The columns that hold so many answers to each.
    pub(super) fn answers(&self, counts: [usize; 3]) -> [Extent; 3] {
        let lens = self.answer_lens();
        std::array::from_fn(|test| Extent { modulus: self.top(), len: counts[test] * lens[test] })
    }
}

fn blinding(top: Modulus, width: usize) -> Extent {
    Extent { modulus: top, len: BLINDING_ROWS * top.degree() * width }
}

/// The rows of each precision that so many arrays of each extent take.
fn tables(counts: &[(Extent, usize)], width: usize) -> Vec<Extent> {
    let mut rows = BTreeMap::<Modulus, usize>::new();
    for &(Extent { modulus, len }, count) in counts.iter().filter(|(array, _)| array.len > 0) {
        *rows.entry(modulus).or_default() += count * len.div_ceil(width);
    }
    rows.into_iter().map(|(modulus, len)| Extent { modulus, len }).collect()
}
