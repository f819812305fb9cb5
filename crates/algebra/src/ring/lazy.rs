//! Long columns that are worked out a stretch at a time, where they are read.
//!
//! Writing a column to memory, reading it back and wiping it cost more than most ways of making it.

use super::{Column, ColumnViewMut, Extent, Held, Scalar};
use std::{ops::Range, sync::Arc};

/// The elements that are worked out together, while they are in the cache.
const STRETCH: usize = 1 << 14;
/// A column that costs more is listed before it is read twice.
const CHEAP: usize = 4;
/// A column that would cost more is listed, so that no chain of operations keeps all its operands.
const DEAREST: usize = 64;

/// Overwrites its second argument with the elements from this one on.
type Fill<'a> = dyn Fn(usize, ColumnViewMut) + Send + Sync + 'a;

/// A column, or a way to work out any part of one.
pub struct Lazy<'a>(Source<'a>);

#[derive(Clone)]
enum Source<'a> {
    Listed(Column),
    Derived { extent: Extent, cost: usize, fill: Arc<Fill<'a>> },
}

impl From<Column> for Lazy<'_> {
    fn from(column: Column) -> Self {
        Self(Source::Listed(column))
    }
}

impl<'a> Lazy<'a> {
    /// `fill` overwrites its second argument with the elements from its first on. That takes about as
    /// long as `cost` additions of them.
    pub fn new(
        extent: Extent,
        cost: usize,
        fill: impl Fn(usize, ColumnViewMut) + Send + Sync + 'a,
    ) -> Self {
        let lazy = Self(Source::Derived { extent, cost, fill: Arc::new(fill) });
        if cost > DEAREST { lazy.into_column().into() } else { lazy }
    }

    /// The modulus and the length.
    pub fn extent(&self) -> Extent {
        match &self.0 {
            Source::Listed(column) => column.extent(),
            Source::Derived { extent, .. } => *extent,
        }
    }

    /// The elements in a range.
    pub fn part(&self, range: Range<usize>) -> Held<'_> {
        match &self.0 {
            Source::Listed(column) => Held::Borrowed(column.part(range)),
            Source::Derived { extent, fill, .. } => {
                assert!(range.end <= extent.len, "no such elements");
                let mut part = Column::zeros(extent.modulus, range.len());
                fill(range.start, part.view_mut());
                Held::Owned(part)
            }
        }
    }

    /// All the elements.
    pub fn into_column(self) -> Column {
        match self.0 {
            Source::Listed(column) => column,
            Source::Derived { extent, fill, .. } => {
                let mut column = extent.zeros();
                let parts = column.view_mut().chunks_mut(STRETCH);
                stretches(extent).zip(parts).for_each(|(at, part)| fill(at.start, part));
                column
            }
        }
    }

    /// The sum of the elements.
    pub fn sum(&self) -> Scalar {
        let extent = self.extent();
        stretches(extent).fold(extent.modulus.zero(), |sum, at| sum + self.part(at).view().sum())
    }

    /// Two of it.
    pub fn twice(self) -> [Self; 2] {
        let source = match self.0 {
            Source::Derived { cost, .. } if cost > CHEAP => Source::Listed(self.into_column()),
            source => source,
        };
        [Self(source.clone()), Self(source)]
    }

    /// The negative of each element.
    pub fn negated(self) -> Self {
        match self.0 {
            Source::Listed(mut column) => {
                column.negate();
                column.into()
            }
            Source::Derived { extent, cost, fill } => {
                Self::new(extent, cost + 1, move |at, mut to| {
                    fill(at, (&mut to).into());
                    to.negate();
                })
            }
        }
    }

    /// The sums with another's elements. The narrower is [raised](Column::raise).
    pub fn plus(self, other: Self) -> Self {
        assert_eq!(self.extent().len, other.extent().len, "vectors differ in length");
        let rank = |lazy: &Self| (lazy.extent().modulus, matches!(lazy.0, Source::Listed(_)));
        let (wide, other) = if rank(&self) < rank(&other) { (other, self) } else { (self, other) };
        match (wide.0, &other.0) {
            (Source::Derived { extent, cost, fill }, &Source::Derived { cost: more, .. }) => {
                Self::new(extent, cost + more + 1, move |at, mut to| {
                    fill(at, (&mut to).into());
                    to.add_raised(&other.part(at..at + to.len()));
                })
            }
            (wide, _) => {
                let mut sums = Self(wide).into_column();
                for at in stretches(other.extent()) {
                    sums.part_mut(at.clone()).add_raised(&other.part(at));
                }
                sums.into()
            }
        }
    }
}

fn stretches(Extent { len, .. }: Extent) -> impl Iterator<Item = Range<usize>> {
    (0..len).step_by(STRETCH).map(move |start| start..len.min(start + STRETCH))
}
