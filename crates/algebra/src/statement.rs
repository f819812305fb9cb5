//! What a dealer proves about its secrets, in the terms that a compiler and a proof have in common.
//!
//! The dealer commits to some *arrays*, gets a challenge, and commits to some more. They are numbered
//! through both lists. It then shows that they satisfy claims with products and linear relations, and
//! that the columns which it shares are a given linear function of them. All have one prime.

use crate::ring::{Column, Extent, Lazy, Scalar};
use serde::{Deserialize, Serialize};

/// The extents of the arrays that are committed before the challenge, and after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed(pub [Vec<Extent>; 2]);

/// A sum of whole arrays, each with a factor, and of a constant that meets every entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aligned {
    /// Each array's number and factor.
    pub terms: Vec<(usize, Scalar)>,
    /// The constant, which is added to every entry.
    pub constant: Scalar,
}

/// A claim that some products add up to a result, entry by entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProductClaim {
    /// Every array in it has just this length. They and its scalars have at least this precision.
    pub extent: Extent,
    /// Pairs of factors.
    pub products: Vec<[Aligned; 2]>,
    /// The sum of the products.
    pub result: Aligned,
}

/// A linear function of the arrays, plus a constant.
///
/// Each term is worked out at its own precision, which is at most its array's. The terms and the
/// constant are then [raised](Scalar::raise) to one precision, and added.
pub struct LinearForm<'a> {
    /// An array's number, and a weight for each of its entries. An array may have any number of terms.
    pub terms: Vec<(usize, Lazy<'a>)>,
    /// The constant, which is no wider than the widest array.
    pub constant: Scalar,
}

/// What must hold of the arrays.
pub trait Statement: Sync {
    /// The arrays.
    fn committed(&self) -> &Committed;

    /// The claims with products.
    fn products(&self) -> &[ProductClaim];

    /// The columns of linear relations. Each entry is a linear function of the arrays, plus a
    /// constant, and must be zero. It may depend on the challenge.
    fn relations(&self) -> Vec<Extent>;

    /// The sum of all relations and of all shared entries under these weights, as a function of the
    /// arrays. The weights have the extents of what they weigh, and each column's sum is raised.
    fn weigh(
        &self,
        challenge: [u8; 32],
        relations: Vec<Column>,
        shared: Vec<Column>,
    ) -> LinearForm<'_>;
}

/// A dealer's secrets. Each method is called at most once, in this order. They must depend on nothing
/// but the figures and the challenge.
pub trait Witness {
    /// The columns that are shared.
    fn shared(&mut self) -> Vec<Column>;

    /// The arrays that are committed before the challenge.
    fn first(&mut self) -> Vec<Column>;

    /// The arrays that are committed after the challenge.
    fn second(&mut self, challenge: [u8; 32]) -> Vec<Column>;
}
