//! A uniform mask whose digits can be compared with public ones by looking them up.
//!
//! A digit's 16 bits are in four or five [leaves](Leaves). Each leaf comes with a *table*: for each v
//! below its greatest value, a shared flag that says whether the leaf is above v. The leaf equals v if
//! it is above v − 1 and not above v.

use super::forest::{Fact, Run, not};
use super::{GateTurn, Price};
use std::ops::Range;
use tidewater_algebra::ring::{Column, ColumnView, Item, Leaves, Modulus};

/// How much a digit grows when its top leaf does by one.
pub(super) fn top_leaf_step(modulus: Modulus, leaves: Leaves) -> u128 {
    1 << leaves.bits(modulus).last().expect("a digit has bits").start
}

/// The number r = Σ p^i·D_i. As digit i is multiplied by p^i, it needs i digits less precision.
#[derive(Clone, Copy)]
pub(super) struct Mask {
    /// The precision of r's shares.
    pub modulus: Modulus,
    pub digits: usize,
    /// How many of its digits, from the lowest, have narrow leaves.
    pub narrow: usize,
}

/// The shares of a mask for each entry.
pub(super) struct Masks<'a> {
    /// Each digit's value, and then its leaves' tables.
    digits: Vec<Vec<ColumnView<'a>>>,
    /// From the lowest.
    leaves: Vec<Leaf>,
    base: Modulus,
}

struct Leaf {
    digit: usize,
    bits: Range<u32>,
    /// The places of the leaf's table among that digit's columns.
    table: Range<usize>,
}

impl Mask {
    fn leaves_of(self, digit: usize) -> Leaves {
        if digit < self.narrow { Leaves::Narrow } else { Leaves::Wide }
    }

    fn items(self) -> impl Iterator<Item = Item> {
        (0..self.digits).map(move |at| {
            self.leaves_of(at).digit(self.modulus.with_digits(self.modulus.digits() - at))
        })
    }

    fn leaves(self) -> impl Iterator<Item = Leaf> {
        (0..self.digits).flat_map(move |digit| {
            let leaves = self.leaves_of(digit);
            let each = leaves.bits(self.modulus).zip(leaves.tables(self.modulus));
            each.scan(1, move |next, (bits, len)| {
                *next += len;
                Some(Leaf { digit, bits, table: *next - len..*next })
            })
        })
    }

    pub fn price(self) -> Price {
        self.items().fold(Price::default(), Price::taking)
    }

    pub fn last_leaf(self) -> usize {
        self.leaves().count() - 1
    }

    pub fn draw<'a>(self, turn: &mut GateTurn<'a>) -> Masks<'a> {
        Masks {
            digits: self.items().map(|item| turn.take(item)).collect(),
            leaves: self.leaves().collect(),
            base: self.modulus.base(),
        }
    }
}

impl Masks<'_> {
    /// Adds r, at the precision of `to`.
    pub fn add_to(&self, to: &mut Column) {
        add_digits(to, &self.digits);
    }

    /// The values of one leaf of some public numbers.
    pub fn leaf_of(&self, numbers: ColumnView, leaf: usize) -> Vec<u8> {
        let Leaf { digit, bits, .. } = &self.leaves[leaf];
        numbers.bits(*digit, bits.clone())
    }

    /// The shares of "this leaf of r is above v", for every v.
    pub fn table(&self, leaf: usize) -> &[ColumnView<'_>] {
        let Leaf { digit, table, .. } = &self.leaves[leaf];
        &self.digits[*digit][table.clone()]
    }

    /// The facts about single leaves that `runs` ask for. Each tree compares r with its own public
    /// numbers.
    pub fn look_up(&self, runs: &[Run], numbers: &[ColumnView]) -> Vec<Column> {
        // Going leaf by leaf reads each table from memory once.
        let mut order: Vec<usize> = (0..runs.len()).collect();
        order.sort_by_key(|&at| (runs[at].last, runs[at].tree));
        let mut facts = vec![Column::zeros(self.base, 0); runs.len()];
        for alike in
            order.chunk_by(|&a, &b| (runs[a].last, runs[a].tree) == (runs[b].last, runs[b].tree))
        {
            let Run { tree, last, .. } = runs[alike[0]];
            let both = compare_leaf(self.table(last), &self.leaf_of(numbers[tree], last));
            let mut both = both.map(Some);
            for &at in alike {
                facts[at] =
                    both[usize::from(runs[at].fact == Fact::Differs)].take().expect("runs differ");
            }
        }
        facts
    }
}

/// Adds the number that has these items as its digits.
pub(super) fn add_digits(to: &mut Column, digits: &[Vec<ColumnView>]) {
    let modulus = to.modulus();
    for (at, digit) in digits.iter().enumerate() {
        to.add_raised(digit[0].cut(modulus.with_digits(modulus.digits() - at)));
    }
}

/// Whether the leaf with this table is greater than each public value, and whether it differs.
pub(super) fn compare_leaf(table: &[ColumnView], values: &[u8]) -> [Column; 2] {
    let [reaches, greater] = Column::steps(table, values);
    // It differs if it is below the value or above it, and it cannot be both.
    let mut differs = not(reaches);
    differs.add(&greater);
    [greater, differs]
}
