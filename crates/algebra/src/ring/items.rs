//! The kinds of correlated randomness that gates use up.

use super::{Blind, Column, Modulus, Shape};
use crate::Pattern;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

/// The bits in a digit's lowest leaf. The test that a digit is below the prime reads its table.
const LOWEST_LEAF_BITS: u32 = 4;

/// How a digit's bits are cut into *leaves*, each of which comes with a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaves {
    /// Four bits each.
    Wide,
    /// Three bits each, above the lowest. A comparison has more leaves to join, but the table of three
    /// bits takes 4 products, and that of four takes 11.
    Narrow,
}

impl Leaves {
    /// The bits of each leaf in a digit of this prime, from the lowest. The highest may have fewer.
    pub fn bits(self, modulus: Modulus) -> impl Iterator<Item = Range<u32>> {
        let (all, each) = (modulus.digit_bits(), if self == Self::Wide { 4 } else { 3 });
        let higher = (LOWEST_LEAF_BITS..all).step_by(each as usize);
        let higher = higher.map(move |first| first..all.min(first + each));
        std::iter::once(0..all.min(LOWEST_LEAF_BITS)).chain(higher)
    }

    /// How many shares each of their tables has.
    pub fn tables(self, modulus: Modulus) -> impl Iterator<Item = usize> {
        self.bits(modulus).map(|bits| (1 << bits.len()) - 1)
    }

    /// The digit that has them.
    pub fn digit(self, modulus: Modulus) -> Item {
        if self == Self::Wide { Item::Digit(modulus) } else { Item::NarrowDigit(modulus) }
    }
}

/// A kind of preprocessed item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Item {
    /// Random masks, and then the pattern's products of them.
    Products {
        /// The ring that they lie in.
        modulus: Modulus,
        /// Which masks are multiplied.
        pattern: Pattern,
    },
    /// A random element.
    Random(Modulus),
    /// A random number below the prime. Then, with one digit each, whether each of its
    /// [wide leaves](Leaves::Wide) is above v, from the lowest leaf and for each v below that leaf's greatest value.
    Digit(Modulus),
    /// A random number below the prime, and then its highest bit.
    Bare(Modulus),
    /// A random number below 10. Then, with one digit each, whether it is above v, for v below 9.
    Decimal(Modulus),
    /// The powers of a random element, from the first.
    Powers {
        /// The prime that they lie in.
        modulus: Modulus,
        /// The highest power, from 2.
        degree: u8,
    },
    /// The same. Then another random element, and its products with those powers.
    Multiples {
        /// The prime that they lie in.
        modulus: Modulus,
        /// The highest power, from 1.
        degree: u8,
    },
    /// Two random matrices and then their product, all in one column. It is counted in elements, a
    /// [`unit`](Item::unit) at a time.
    Matrices {
        /// The ring that they lie in.
        modulus: Modulus,
        /// The matrices' sizes.
        shape: Shape,
    },
    /// A random unit μ, and then each of its [blinds](Item::blinds).
    Blinded {
        /// The prime that they lie in.
        modulus: Modulus,
        /// The highest power in the blinds after the second. With 1 there are none.
        degree: u8,
        /// Whether the second blind is a pair.
        paired: bool,
    },
    /// A [digit](Item::Digit) with [narrow leaves](Leaves::Narrow).
    NarrowDigit(Modulus),
    /// The lowest and the highest bit of a random number below the prime. Then, with one digit, that number.
    Parity(Modulus),
}

impl Item {
    /// The parts of an [`Item::Blinded`]: one of degree 1, a pair or else one of degree 2, and then two
    /// of each degree from 2 to `degree`.
    pub fn blinds(degree: u8, paired: bool) -> impl Iterator<Item = Blind> {
        let second = if paired { Blind::Pair } else { Blind::Powers(2) };
        let rest = (2..=degree).flat_map(|degree| [Blind::Powers(degree); 2]);
        [Blind::Powers(1), second].into_iter().chain(rest)
    }

    /// The modulus of each share that a party holds of one item.
    pub fn columns(self) -> Vec<Modulus> {
        let tabled = |modulus: Modulus, len| [vec![modulus], vec![modulus.base(); len]].concat();
        match self {
            Self::Products { modulus, pattern } => vec![modulus; pattern.columns()],
            Self::Random(modulus) | Self::Matrices { modulus, .. } => vec![modulus],
            Self::Digit(modulus) => tabled(modulus, Leaves::Wide.tables(modulus).sum()),
            Self::NarrowDigit(modulus) => tabled(modulus, Leaves::Narrow.tables(modulus).sum()),
            Self::Bare(modulus) => vec![modulus; 2],
            Self::Parity(modulus) => vec![modulus, modulus, modulus.base()],
            Self::Decimal(modulus) => tabled(modulus, 9),
            Self::Powers { modulus, degree } => vec![modulus; degree.into()],
            Self::Multiples { modulus, degree } => vec![modulus; 2 * usize::from(degree) + 1],
            Self::Blinded { modulus, degree, paired } => {
                let own = |blind: Blind| blind.masks() + blind.multiples().count();
                vec![modulus; 1 + Self::blinds(degree, paired).map(own).sum::<usize>()]
            }
        }
    }

    /// How many are made and used together.
    pub fn unit(self) -> usize {
        match self {
            Self::Matrices { shape, .. } => shape.elements(),
            Self::Products { .. }
            | Self::Random(_)
            | Self::Digit(_)
            | Self::NarrowDigit(_)
            | Self::Bare(_)
            | Self::Parity(_)
            | Self::Decimal(_)
            | Self::Powers { .. }
            | Self::Multiples { .. }
            | Self::Blinded { .. } => 1,
        }
    }

    /// The bytes of a party's shares of one item.
    pub fn bytes(self) -> u64 {
        self.columns().into_iter().map(|modulus| modulus.bytes() as u64).sum()
    }
}

/// How many items of each kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demand(BTreeMap<Item, u64>);

impl Demand {
    /// How many of this kind.
    pub fn get(&self, item: Item) -> u64 {
        self.0.get(&item).copied().unwrap_or(0)
    }

    /// Asks for `count` more of this kind.
    pub fn add(&mut self, item: Item, count: u64) {
        if count > 0 {
            let total = self.0.entry(item).or_default();
            *total = total.saturating_add(count);
        }
    }

    /// Asks for `times` as many more as `other` does.
    pub fn add_all(&mut self, other: &Self, times: u64) {
        other.iter().for_each(|(item, count)| self.add(item, count.saturating_mul(times)));
    }

    /// Each kind that is asked for, in order, with its count.
    pub fn iter(&self) -> impl Iterator<Item = (Item, u64)> + '_ {
        self.0.iter().map(|(&item, &count)| (item, count))
    }

    /// Whether nothing is asked for.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes of a party's shares of it all.
    pub fn bytes(&self) -> u64 {
        let each = self.iter().map(|(item, count)| item.bytes().saturating_mul(count));
        each.fold(0, u64::saturating_add)
    }
}

impl FromIterator<(Item, u64)> for Demand {
    fn from_iter<I: IntoIterator<Item = (Item, u64)>>(counts: I) -> Self {
        let mut demand = Self::default();
        counts.into_iter().for_each(|(item, count)| demand.add(item, count));
        demand
    }
}

/// A party's shares of some items. They are moved and never copied, since each may serve only once.
#[derive(Debug, Default)]
pub struct Stock(BTreeMap<Item, Pile>);

/// The items of one kind.
#[derive(Debug)]
struct Pile {
    columns: Vec<Column>,
    /// The items at the front that are gone.
    taken: usize,
}

impl Pile {
    fn left(&self) -> usize {
        self.columns[0].len() - self.taken
    }
}

impl Stock {
    /// Adds items of a kind that it does not hold yet. Panics unless they have that kind's
    /// [columns](Item::columns), all of one length.
    pub fn put(&mut self, item: Item, columns: Vec<Column>) {
        assert!(columns.iter().map(Column::modulus).eq(item.columns()), "not that item's columns");
        assert!(columns.iter().all(|column| column.len() == columns[0].len()), "ragged columns");
        let earlier = self.0.insert(item, Pile { columns, taken: 0 });
        assert!(earlier.is_none(), "held already");
    }

    /// How many items it holds.
    pub fn counts(&self) -> Demand {
        self.0.iter().map(|(&item, pile)| (item, pile.left() as u64)).collect()
    }

    /// Removes the first `count` items of a kind, and returns their columns. Taking all at once
    /// copies nothing. Panics if there are too few.
    pub fn take(&mut self, item: Item, count: usize) -> Vec<Column> {
        let Some(mut pile) = self.0.remove(&item) else {
            assert_eq!(count, 0, "too little stock");
            return item.columns().into_iter().map(|modulus| Column::zeros(modulus, 0)).collect();
        };
        if pile.taken == 0 && pile.left() == count {
            return pile.columns;
        }
        let range = pile.taken..pile.taken + count;
        let taken = pile.columns.iter().map(|all| all.part(range.clone()).to_column()).collect();
        pile.taken += count;
        if pile.left() > 0 {
            self.0.insert(item, pile);
        }
        taken
    }
}
