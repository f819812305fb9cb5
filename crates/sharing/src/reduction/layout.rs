//! How a slice's random sharings are used.

use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use tidewater_algebra::{Extension, F61, F127, Field, FieldKind, Pattern};

/// More rows make the check open less, but compute more for each item and post more in the log.
const MAX_ROWS: usize = 32;

/// What a slice makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Random masks, and these products of them.
    Products(Pattern),
    /// A random 0 or 1.
    Bit,
}

impl Kind {
    /// Random `a` and `b`, and their product.
    pub const TRIPLE: Self = Self::Products(Pattern::TRIPLE);
    /// A random `a` and its square.
    pub const SQUARE: Self = Self::Products(Pattern::SQUARE);

    /// The shares in one item, which is also the random sharings that it consumes.
    pub fn columns(&self) -> usize {
        match self {
            Self::Products(pattern) => pattern.columns(),
            Self::Bit => 1,
        }
    }

    /// What the king multiplies for one item.
    pub(super) fn pattern(&self) -> &Pattern {
        match self {
            Self::Products(pattern) => pattern,
            Self::Bit => &Pattern::SQUARE,
        }
    }
}

/// One of a slice's two reductions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// Makes the items.
    Product,
    /// Makes the polynomial that checks them.
    Check,
}

/// The size and kind of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// What it makes.
    pub kind: Kind,
    /// The field of its sharings.
    pub field: FieldKind,
    /// How many it makes.
    pub items: usize,
}

impl Layout {
    /// The largest slice that consumes at most `randoms` sharings. It may have no items.
    pub fn fitting(kind: Kind, field: FieldKind, randoms: usize) -> Self {
        let (mut fits, mut too_many) = (0, randoms + 1);
        while too_many - fits > 1 {
            let items = fits.midpoint(too_many);
            if (Self { kind, field, items }).randoms() <= randoms {
                fits = items;
            } else {
                too_many = items;
            }
        }
        Self { kind, field, items: fits }
    }

    /// The random sharings that the slice consumes.
    pub fn randoms(&self) -> usize {
        self.kind.columns() * self.items + self.opened_len() + self.answer_len(Stage::Check)
    }

    /// The field elements in a member's answer, and in what the king publishes.
    pub fn answer_len(&self, stage: Stage) -> usize {
        match stage {
            Stage::Product => self.products(),
            Stage::Check => 2 * self.rows() * self.degree(),
        }
    }

    /// The field elements that the check opens first.
    pub fn opened_len(&self) -> usize {
        self.width() * self.degree()
    }

    /// The products in all its items. They go pair by pair, and within a pair item by item.
    pub(super) fn products(&self) -> usize {
        self.items * self.kind.pattern().products()
    }

    /// The number of rows that costs the fewest random sharings.
    pub(super) fn rows(&self) -> usize {
        let products = self.products();
        (1..=products.min(MAX_ROWS))
            .min_by_key(|&rows| products.div_ceil(rows) + 2 * rows)
            .unwrap_or(0)
    }

    pub(super) fn width(&self) -> usize {
        self.products().div_ceil(self.rows().max(1))
    }

    /// The base elements in an element of the check field.
    fn degree(&self) -> usize {
        match self.field {
            FieldKind::F61 => <F61 as Field>::Check::DEGREE,
            FieldKind::F127 => <F127 as Field>::Check::DEGREE,
        }
    }

    /// Cuts one value for each product into the rows, and fills the last ones with zeros.
    pub(super) fn grid<'a, F: Field>(&self, columns: &[&'a [F]]) -> Vec<Cow<'a, [F]>> {
        let width = self.width();
        let mut rows: Vec<Cow<[F]>> = Vec::new();
        for mut column in columns.iter().copied() {
            if let Some(last) = rows.last_mut().filter(|last| last.len() < width) {
                let (head, rest) = column.split_at(column.len().min(width - last.len()));
                last.to_mut().extend_from_slice(head);
                column = rest;
            }
            rows.extend(column.chunks(width).map(Cow::Borrowed));
        }
        rows.resize(self.rows(), Cow::Borrowed(&[]));
        for row in rows.iter_mut().filter(|row| row.len() < width) {
            row.to_mut().resize(width, F::ZERO);
        }
        rows
    }

    /// Names the parts of a party's shares. Panics if there are too few.
    pub(super) fn split<'a, F: Field>(&self, mut randoms: &'a [F]) -> Parts<'a, F> {
        assert_eq!(self.field, F::KIND, "the layout is of another field");
        let mut take = |len| randoms.split_off(..len).expect("as many randoms as the layout needs");
        Parts {
            masks: (0..self.kind.pattern().masks()).map(|_| take(self.items)).collect(),
            r: (self.kind != Kind::Bit).then(|| take(self.products())),
            hiding: take(self.opened_len()),
            check_masks: take(self.answer_len(Stage::Check)),
        }
    }
}

/// A party's shares of a slice's random values.
pub(super) struct Parts<'a, F> {
    /// Each mask of the pattern, for every item.
    pub(super) masks: Vec<&'a [F]>,
    /// Hides the products from the king. A bit's square needs no hiding.
    pub(super) r: Option<&'a [F]>,
    /// The random term of each `A_k`.
    pub(super) hiding: &'a [F],
    /// Hides `H` from the king.
    pub(super) check_masks: &'a [F],
}

impl<'a, F: Field> Parts<'a, F> {
    /// The factors `a` and `b` of every product. There is no `a` if they are all squares.
    pub(super) fn factors(&self, pattern: &Pattern) -> (Option<Vec<&'a [F]>>, Vec<&'a [F]>) {
        let side = |side: usize| pattern.pairs().map(|pair| self.masks[pair[side]]).collect();
        (pattern.pairs().any(|[a, b]| a != b).then(|| side(0)), side(1))
    }
}
