//! How a slice's random sharings are used.

use serde::{Deserialize, Serialize};
use std::{borrow::Cow, ops::Range};
use tidewater_algebra::{Extension, F61, F127, Field, FieldKind};

/// More rows make the check open less, but compute more for each item and post more in the log.
const MAX_ROWS: usize = 32;

/// What a slice makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Random `a` and `b`, and their product.
    Triple,
    /// A random `a` and its square.
    Square,
    /// A random 0 or 1.
    Bit,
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
    /// The largest slice that consumes at most so many sharings of each sort. It may have no items.
    pub fn fitting(kind: Kind, field: FieldKind, randoms: usize, masks: usize) -> Self {
        let (mut fits, mut too_many) = (0, randoms + 1);
        while too_many - fits > 1 {
            let items = fits.midpoint(too_many);
            if (Self { kind, field, items }).fits(randoms, masks) {
                fits = items;
            } else {
                too_many = items;
            }
        }
        Self { kind, field, items: fits }
    }

    /// Whether so many sharings of each sort are enough.
    pub fn fits(&self, randoms: usize, masks: usize) -> bool {
        self.randoms() <= randoms && self.masks() <= masks
    }

    /// The sharings of zero that the slice consumes.
    pub fn masks(&self) -> usize {
        self.items + self.answer_len(Stage::Check)
    }

    /// Those of them that hide the answers of a stage.
    pub fn mask_span(&self, stage: Stage) -> Range<usize> {
        match stage {
            Stage::Product => 0..self.items,
            Stage::Check => self.items..self.masks(),
        }
    }

    /// The random sharings that the slice consumes.
    pub fn randoms(&self) -> usize {
        let per_item = match self.kind {
            Kind::Triple => 3,
            Kind::Square => 2,
            Kind::Bit => 1,
        };
        per_item * self.items + self.opened_len() + self.answer_len(Stage::Check)
    }

    /// The field elements in a member's answer, and in what the king publishes.
    pub fn answer_len(&self, stage: Stage) -> usize {
        match stage {
            Stage::Product => self.items,
            Stage::Check => 2 * self.rows() * self.degree(),
        }
    }

    /// The field elements that the check opens first.
    pub fn opened_len(&self) -> usize {
        self.width() * self.degree()
    }

    /// The number of rows that costs the fewest random sharings.
    pub(super) fn rows(&self) -> usize {
        let choices = 1..=self.items.min(MAX_ROWS);
        choices.min_by_key(|&rows| self.items.div_ceil(rows) + 2 * rows).unwrap_or(0)
    }

    pub(super) fn width(&self) -> usize {
        self.items.div_ceil(self.rows().max(1))
    }

    /// The base elements in an element of the check field.
    fn degree(&self) -> usize {
        match self.field {
            FieldKind::F61 => <F61 as Field>::Check::DEGREE,
            FieldKind::F127 => <F127 as Field>::Check::DEGREE,
        }
    }

    /// Cuts one value for each item into the rows, and fills the last ones with zeros.
    pub(super) fn grid<'a, F: Field>(&self, values: &'a [F]) -> Vec<Cow<'a, [F]>> {
        let width = self.width();
        let mut rows: Vec<_> = values.chunks(width).map(Cow::Borrowed).collect();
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
        let a = take(self.items);
        Parts {
            a,
            b: if self.kind == Kind::Triple { take(self.items) } else { a },
            r: (self.kind != Kind::Bit).then(|| take(self.items)),
            hiding: take(self.opened_len()),
            check_masks: take(self.answer_len(Stage::Check)),
        }
    }
}

/// A party's shares of a slice's random values.
pub(super) struct Parts<'a, F> {
    pub(super) a: &'a [F],
    /// The same as `a`, except for triples.
    pub(super) b: &'a [F],
    /// Hides the products from the king. A bit's square needs no hiding.
    pub(super) r: Option<&'a [F]>,
    /// The random term of each `A_k`.
    pub(super) hiding: &'a [F],
    /// Hides `H` from the king.
    pub(super) check_masks: &'a [F],
}
