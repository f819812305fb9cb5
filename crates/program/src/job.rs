//! What a computation costs.

use serde::{Serialize, Serializer};
use std::collections::BTreeMap;
use tidewater_algebra::Pattern;
use tidewater_algebra::ring::{Blind, Demand, Item};

/// What a run costs, whichever banks contribute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Cost {
    /// The preprocessed items that it uses.
    #[serde(serialize_with = "serialize_by_kind")]
    pub demand: Demand,
    /// The products that each bank proves about its own input.
    pub proved: u64,
    /// The openings that must follow one another after the cut-off, if none is too wide for one
    /// step.
    pub layers: u64,
    /// The elements opened.
    pub opened: u64,
    /// The bytes of the elements opened.
    pub opened_bytes: u64,
}

impl Cost {
    /// The multiplications in its stock. A random bit takes one.
    pub fn multiplications(&self) -> u64 {
        self.demand.iter().map(|(item, count)| multiplications(item, count)).sum()
    }

    /// The same for each [kind](by_kind) of item.
    pub fn multiplications_by_kind(&self) -> BTreeMap<&'static str, u64> {
        by_kind(self.demand.iter().map(|(item, count)| (item, multiplications(item, count))))
    }
}

/// Adds up counts by the name that users see, which leaves out an item's precision. Clients rely on
/// `triples`, `squares` and `bundles`, so those are there even at zero.
pub fn by_kind(counts: impl IntoIterator<Item = (Item, u64)>) -> BTreeMap<&'static str, u64> {
    let mut sums = BTreeMap::from(["triples", "squares", "bundles"].map(|kind| (kind, 0)));
    counts.into_iter().for_each(|(item, count)| *sums.entry(kind(item)).or_default() += count);
    sums
}

fn serialize_by_kind<S: Serializer>(demand: &Demand, to: S) -> Result<S::Ok, S::Error> {
    by_kind(demand.iter()).serialize(to)
}

fn kind(item: Item) -> &'static str {
    match item {
        Item::Products { pattern: Pattern::TRIPLE, .. } => "triples",
        Item::Products { pattern: Pattern::SQUARE, .. } => "squares",
        Item::Products { .. } => "bundles",
        Item::Matrices { .. } => "matrix_entries",
        Item::Random(_) => "masks",
        Item::Powers { .. } | Item::Multiples { .. } | Item::Blinded { .. } => "powers",
        Item::Digit(_)
        | Item::NarrowDigit(_)
        | Item::Bare(_)
        | Item::Parity(_)
        | Item::Decimal(_) => "digits",
    }
}

fn multiplications(item: Item, count: u64) -> u64 {
    // A leaf has a random bit, or a product of such, for each of its table's entries.
    let tabled = item.columns().len() as u64 - 1;
    let each = match item {
        Item::Matrices { shape, .. } => (shape.lens()[2] * shape.inner) as u64,
        Item::Products { pattern, .. } => pattern.products() as u64,
        Item::Random(_) => 0,
        Item::Digit(_) | Item::NarrowDigit(_) | Item::Powers { .. } => tabled,
        // Two of its columns are plainly random.
        Item::Multiples { .. } => tabled - 1,
        Item::Blinded { degree, paired, .. } => blinded_products(degree, paired),
        // It is made as a leaf of four bits, though it keeps only a part of that table.
        Item::Decimal(_) => 15,
        Item::Bare(modulus) | Item::Parity(modulus) => modulus.digit_bits().into(),
    };
    each * (count / item.unit() as u64)
}

/// One shows that μ is a unit, and the rest make the blinds.
pub(crate) fn blinded_products(degree: u8, paired: bool) -> u64 {
    1 + Item::blinds(degree, paired).flat_map(Blind::products).count() as u64
}
