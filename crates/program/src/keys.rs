//! Secret keys: an axis on which each bank lists names of its own, and what a bank files for it.
//!
//! A key is filed as its *number*, which is a hash. A bank's figures end with one number for each position of the
//! axis, and then with a digest of those. The numbers start with zeros, for the blank rows, and then rise strictly.
//! The bank proves that order, so that it cannot count twice.

use crate::{Declarations, Outcome, Output, Plan};
use tidewater_algebra::ring::Modulus;
use tidewater_base::{Digest, Party};

/// The greatest number of a key. A negative gap between two numbers then has the residue of no other gap.
pub const MOST_NUMBER: i128 = (1 << 60) - 2;

/// Names the way in which a bank cleans its keys before it hashes them. It is a digest of what becomes of each
/// character, and a test of the crate that reads books holds it to that. A night's terms cover it, so banks that would
/// clean otherwise share no night.
pub const CLEANING: &str = "fbe8da52c3501f128342e75bda8897465507955ecf9303b140e5e7e8dc36106f";

/// The private output that hands each bank the digest of its list back. No program can name it.
pub const LIST_DIGEST: &str = "digest of keys";

/// What the keys of a secret axis are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// Any text.
    Text,
    /// Legal entity identifiers, with their check digits.
    Lei,
    /// International bank account numbers, with theirs.
    Iban,
}

/// A program's secret axis.
#[derive(Clone, Copy, Debug)]
pub struct SecretAxis<'a> {
    /// Its name.
    pub name: &'a str,
    /// The most keys that one bank may list.
    pub rows: usize,
    /// What they are.
    pub kind: KeyKind,
}

impl Declarations {
    /// The axis on which banks list secret keys, if there is one.
    pub fn secret_axis(&self) -> Option<SecretAxis<'_>> {
        self.axes.iter().find_map(|axis| {
            Some(SecretAxis { name: &axis.name, rows: axis.len?, kind: axis.secret? })
        })
    }

    /// Whether banks get rows along that axis, which they label with their books.
    pub fn has_rows_by_key(&self) -> bool {
        let mut axes = self.outputs.iter().flat_map(|output| &output.array.axes);
        self.secret_axis().is_some_and(|secret| axes.any(|axis| axis == secret.name))
    }
}

/// The figures that follow a bank's inputs, given the number at each position.
pub fn figures(numbers: &[i128]) -> impl Iterator<Item = i128> {
    numbers.iter().copied().chain([digest(numbers)])
}

/// Names a list of numbers. A result holds this in place of the list, whose keys could be guessed one by one.
pub fn digest(numbers: &[i128]) -> i128 {
    let hash = Digest::of("tidewater 1 list of keys", numbers).0;
    (u64::from_le_bytes(*hash.first_chunk().expect("a digest is longer than a number")) >> 4).into()
}

/// The digest of the list that a bank filed, if this outcome has that bank's private rows in the clear.
pub fn filed_digest(outcome: &Outcome, bank: Party) -> Option<i128> {
    *outcome.outputs.iter().find(|it| it.name == LIST_DIGEST && it.private)?.values.get(bank)?
}

/// The output by which a result says that its keys had the present [cleaning](CLEANING), the second. It has the name of
/// the digests, which readers of release 7 know to be no table's.
pub(crate) fn cleaning_output() -> Output {
    let (name, values) = (LIST_DIGEST.into(), vec![Some(2)]);
    Output { name, axes: Vec::new(), scale: 0, private: false, values }
}

/// Whether a result says so.
pub fn has_present_cleaning(outcome: &Outcome) -> bool {
    outcome.outputs.contains(&cleaning_output())
}

impl Plan {
    /// Why the figures that follow the inputs would fail their proof, if they would.
    pub(crate) fn fault_of_keys(&self, figures: &[i128]) -> Option<String> {
        let (digest, numbers) = figures.split_last()?;
        let name = self.declarations().secret_axis()?.name;
        let rises = |pair: &[i128]| pair[0] < pair[1] || pair == [0, 0];
        let is_sound = numbers.iter().all(|number| (0..=MOST_NUMBER).contains(number))
            && numbers.windows(2).all(rises)
            && (0..Modulus::F61.prime() as i128).contains(digest);
        (!is_sound)
            .then(|| format!("the keys of `{name}` are out of range, out of order or repeated"))
    }
}
