//! What a filer proves about its ciphertext, beside the statement about its rows.
//!
//! It commits to the key and the noise with its figures, and shares the key. It then shows that the
//! strips' checks are those of a·s + e + p²·x, and that the noise is short. Long noise would be a
//! figure that no gross covers. The key needs no bound, as any key cancels.
//!
//! The noise is bounded in *parts*. The sums of random subsets of a part, under random signs, are proven
//! by their bits to lie within a window. Two subsets that differ only in a coefficient of more than
//! twice the window cannot both do so.

use super::{Cipher, ENTRY, KEY, MODULUS, Strips, Summary};
use crate::ring::combinations::{self, COMBINATIONS};
use crate::ring::{Column, ColumnView, Draws, Extent, Lazy, Stream, Subsets};
use crate::statement::{Aligned, Committed, LinearForm, ProductClaim, Statement};

/// The coefficients of the noise that one window bounds.
const PART: usize = 32_768;
/// Thirteen deviations of a whole part's sum. An honest part leaves it with a chance below 2^-114.
const WINDOW: u128 = 7626;
/// No coefficient of a proven book's noise is larger in size.
pub const NOISE_BOUND: u128 = 2 * WINDOW;

// The first tree begins with these arrays. The second ends with the bits of the subsets' sums.
const KEY_ARRAY: usize = 0;
const NOISE_ARRAY: usize = 1;
const OWN_ARRAYS: usize = 2;
/// To give an entry the weights of its subsets takes about as long as so many additions.
const SPREADING_COST: usize = 16;

impl Cipher {
    /// The arrays of an encrypted book, given those of the statement about its rows.
    pub fn committed(&self, Committed([first, second]): &Committed) -> Committed {
        let bits = combinations::weights(2 * WINDOW).len() * self.sums().len;
        let bits = Extent { modulus: MODULUS, len: bits };
        Committed([[&[KEY, self.text()], &first[..]].concat(), [&second[..], &[bits]].concat()])
    }

    /// The sums that bound the noise, part by part.
    fn sums(&self) -> Extent {
        Extent { modulus: MODULUS, len: self.text().len.div_ceil(PART) * COMBINATIONS }
    }
}

/// All that the challenge after the first tree decides about a ciphertext.
pub struct Challenge {
    /// What checks its strips.
    pub summary: Summary,
    /// For each part of the noise, what chooses its subsets.
    choices: Vec<Stream>,
}

impl Challenge {
    /// `seed` must hash every strip and the first tree, and serve nothing else.
    pub fn new(n: usize, cipher: &Cipher, seed: [u8; 32]) -> Self {
        let mut seeds = vec![[0; 32]; 1 + cipher.text().len.div_ceil(PART)];
        Draws::new(seed).bytes(seeds.as_flattened_mut());
        let summary = Summary::new(Strips::new(n, cipher), seeds[0]);
        Self { summary, choices: seeds[1..].iter().copied().map(Stream::new).collect() }
    }

    /// The last array of the second tree. Noise that is too long gets bits whose proof fails.
    pub fn bits(&self, noise: ColumnView) -> Column {
        let sums = noise.chunks(PART).into_iter().zip(&self.choices).flat_map(|(part, stream)| {
            combinations::of_residues(part, true, stream).to_i128s().expect("96 bits fit")
        });
        let raised = sums.map(|sum| (sum + WINDOW as i128).max(0) as u128);
        Column::from_i128s(MODULUS, &combinations::bits(raised, 2 * WINDOW))
    }
}

/// The statement of an encrypted book. Its one shared column is the key.
pub struct Encrypted<'a> {
    cipher: &'a Cipher,
    /// The statement about the rows. Its shared columns are the rows that are encrypted.
    of_rows: &'a dyn Statement,
    challenge: Challenge,
    checks: Column,
    committed: Committed,
    products: Vec<ProductClaim>,
}

impl<'a> Encrypted<'a> {
    /// The statement that the slots of the rows' ciphertext have these `checks`.
    pub fn new(
        cipher: &'a Cipher,
        of_rows: &'a dyn Statement,
        challenge: Challenge,
        checks: Column,
    ) -> Self {
        let committed = cipher.committed(of_rows.committed());
        let moved = |sum: &Aligned| Aligned {
            terms: sum.terms.iter().map(|&(array, factor)| (array + OWN_ARRAYS, factor)).collect(),
            constant: sum.constant,
        };
        let claims = of_rows.products().iter().map(|claim| ProductClaim {
            extent: claim.extent,
            products: claim.products.iter().map(|pair| pair.each_ref().map(moved)).collect(),
            result: moved(&claim.result),
        });
        let arrays = committed.0.concat();
        let last = arrays.len() - 1;
        let bit = Aligned { terms: vec![(last, MODULUS.one())], constant: MODULUS.zero() };
        let products = vec![[bit.clone(), bit.clone()]];
        let are_bits = ProductClaim { extent: arrays[last], products, result: bit };
        let products = claims.chain([are_bits]).collect();
        Self { cipher, of_rows, challenge, checks, committed, products }
    }

    /// Gives each coefficient of the noise the weights of its subsets.
    fn spread(&self, of_sums: ColumnView) -> Lazy<'_> {
        let subsets = Vec::from_iter(of_sums.chunks(COMBINATIONS).into_iter().map(Subsets::new));
        Lazy::new(self.cipher.text(), SPREADING_COST, move |mut start, mut target| {
            while !target.is_empty() {
                let (part, skipped) = (start / PART, start % PART);
                let own = target.split_off(target.len().min(PART - skipped));
                start += own.len();
                let stream = &self.challenge.choices[part];
                combinations::spread(&subsets[part], true, stream, skipped, own);
            }
        })
    }
}

impl Statement for Encrypted<'_> {
    fn committed(&self) -> &Committed {
        &self.committed
    }

    fn products(&self) -> &[ProductClaim] {
        &self.products
    }

    fn relations(&self) -> Vec<Extent> {
        [vec![self.checks.extent(), self.cipher.sums()], self.of_rows.relations()].concat()
    }

    fn weigh(
        &self,
        challenge: [u8; 32],
        mut relations: Vec<Column>,
        shared: Vec<Column>,
    ) -> LinearForm<'_> {
        let of_others = relations.split_off(2);
        let [of_checks, of_sums] = relations.try_into().expect("these are its relations");

        // The checks of a·s + e + p²·x, less those that were stated, are zero.
        let (mut of_key, of_text) = self.challenge.summary.backward(self.cipher, of_checks.view());
        of_key.add(&shared[0]);
        let rows = self.cipher.cut_into_rows(of_text.cut(ENTRY)).map(ColumnView::to_column);
        let LinearForm { terms, constant } =
            self.of_rows.weigh(challenge, of_others, rows.collect());

        // Each subset's sum, plus the window, less its bits, is zero.
        let of_bit = |weight| {
            let mut weights = of_sums.clone();
            weights.scale(-MODULUS.unsigned(weight));
            weights
        };
        let of_bits = Vec::from_iter(combinations::weights(2 * WINDOW).into_iter().map(of_bit));
        let own_constant = of_sums.sum() * MODULUS.unsigned(WINDOW) - self.checks.dot(&of_checks);
        let own = [
            (KEY_ARRAY, of_key.into()),
            (NOISE_ARRAY, self.spread(of_sums.view()).plus(of_text.into())),
            (self.committed.0.concat().len() - 1, Column::concat(MODULUS, &of_bits).into()),
        ];

        let terms = terms.into_iter().map(|(array, weights)| (array + OWN_ARRAYS, weights));
        let top = constant.modulus().max(MODULUS);
        LinearForm {
            terms: terms.chain(own).collect(),
            constant: constant.raise(top) + own_constant.raise(top),
        }
    }
}
