//! What goes into a computation and what comes out.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A program with all its public data. This is what the banks approve.
///
/// Arrays are flat and row-major, in the order of their declared axes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The program's text.
    pub source: String,
    /// The labels of each axis that the source gives no length.
    pub axes: BTreeMap<String, Vec<String>>,
    /// For each map, the position on its target axis of each position on its source axis.
    pub maps: BTreeMap<String, Vec<u32>>,
    /// The public parameters, each multiplied by ten to its declared scale.
    pub params: BTreeMap<String, Vec<i128>>,
}

/// What became of one bank's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// It is part of the result.
    Counted,
    /// Its proof of the declared bounds failed, so it counts as zeros.
    OutOfRange,
    /// It had no accepted input at the cut-off, so it counts as zeros.
    Absent,
}

impl std::fmt::Display for Status {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Counted => "counted",
            Self::OutOfRange => "out-of-range",
            Self::Absent => "absent",
        })
    }
}

/// The result of a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// One for each bank.
    pub statuses: Vec<Status>,
    /// In the order of the source.
    pub outputs: Vec<Output>,
}

/// One output array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// As declared, such as `cells.alert`.
    pub name: String,
    /// As declared. The first axis of a private output is `bank`.
    pub axes: Vec<String>,
    /// The number of decimal places.
    pub scale: u32,
    /// Whether each bank's row is hidden under that bank's pad. See [`crate::Plan::unpad`].
    pub private: bool,
    /// Row-major and multiplied by ten to the scale. `None` is a suppressed value.
    pub values: Vec<Option<i128>>,
}

/// A kind of preprocessed item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// Random a and b with their product.
    Triple,
    /// Random a with its square.
    Square,
    /// A random 0 or 1.
    Bit,
    /// Random masks with the products of the plan's [pattern](crate::Plan::pattern).
    Bundle,
}

impl Item {
    /// Every kind, in the order of a [`Demand`].
    pub const ALL: [Self; 4] = [Self::Triple, Self::Square, Self::Bit, Self::Bundle];
}

/// How many items of each kind, indexed by `Item as usize`.
pub type Demand = [u64; Item::ALL.len()];

/// What a run costs at most, whichever banks contribute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// The preprocessed items that it uses.
    pub demand: Demand,
    /// The products in all its bundles.
    pub bundled: u64,
    /// The products that each bank proves about its own input.
    pub proved: u64,
    /// The openings that must follow one another, if none is too wide for one step.
    pub layers: u64,
    /// The field elements opened.
    pub opened: u64,
}

impl Cost {
    /// The multiplications in its stock. A random bit takes one.
    pub fn multiplications(&self) -> u64 {
        let [triples, squares, bits, _] = self.demand;
        triples + squares + bits + self.bundled
    }
}

/// Why a program or a bank's figures were refused. It never quotes a secret figure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct Error {
    /// The source line at fault, from 1.
    pub line: u32,
    /// What is wrong there.
    pub cause: String,
}

impl Error {
    pub(crate) fn new(line: u32, cause: impl Into<String>) -> Self {
        Self { line, cause: cause.into() }
    }
}
