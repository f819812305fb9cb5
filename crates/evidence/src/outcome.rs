//! What comes out of a computation.

use serde::{Deserialize, Serialize};

/// What became of one bank's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The input is part of the result.
    Counted,
    /// The input's proof of the declared bounds failed, so it counts as zeros.
    OutOfRange,
    /// The bank had no accepted input at the cut-off, so its input counts as zeros.
    Absent,
}

impl Status {
    /// How results spell it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Counted => "counted",
            Self::OutOfRange => "out-of-range",
            Self::Absent => "absent",
        }
    }
}

impl std::fmt::Display for Status {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.word())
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
    /// Whether each bank's row is hidden under that bank's pad.
    pub private: bool,
    /// Row-major and multiplied by ten to the scale. `None` is a suppressed value.
    pub values: Vec<Option<i128>>,
}

/// An encoded [`Outcome`], read so that its values take a byte each.
#[derive(Deserialize)]
pub struct Outline {
    statuses: Vec<Status>,
    outputs: Vec<OutputOutline>,
}

#[derive(Deserialize)]
struct OutputOutline {
    _declared: (String, Vec<String>, u32),
    private: bool,
    values: Vec<IsShown>,
}

#[derive(Deserialize)]
#[serde(from = "Option<i128>")]
struct IsShown(bool);

impl From<Option<i128>> for IsShown {
    fn from(value: Option<i128>) -> Self {
        Self(value.is_some())
    }
}

impl Outline {
    /// An empty row for each private output, if none has a value for this bank.
    pub fn blank_rows(&self, bank: usize) -> Option<OwnRows> {
        let row = |output: &OutputOutline| {
            let len = output.values.len().checked_div(self.statuses.len())?;
            output.values[bank * len..][..len].iter().all(|it| !it.0).then(Vec::new)
        };
        self.outputs.iter().filter(|output| output.private).map(row).collect()
    }

    /// The bytes that the values take once they are decoded.
    pub fn decoded_bytes(&self) -> u64 {
        let values: usize = self.outputs.iter().map(|output| output.values.len()).sum();
        (values * size_of::<Option<i128>>()) as u64
    }
}

/// One bank's row of each private output, in order, as plain integers.
pub type OwnRows = Vec<Vec<Option<i128>>>;

impl Outcome {
    /// What is certified in place of a result when a quorum abandons a sealed session. Every real
    /// outcome has a status for each bank.
    pub const ABANDONED: Self = Self { statuses: Vec::new(), outputs: Vec::new() };

    /// This bank's rows of the private outputs.
    pub fn own_rows(&self, bank: usize) -> OwnRows {
        let row = |output: &Output| {
            // Its first axis is `bank`, and each bank has a status.
            let len = output.values.len() / self.statuses.len();
            output.values[bank * len..][..len].to_vec()
        };
        self.outputs.iter().filter(|output| output.private).map(row).collect()
    }

    /// The outcome as a bank may read it: every private value is blank, but for its own `rows`.
    pub fn with_own_rows(mut self, bank: usize, rows: OwnRows) -> Self {
        let mut rows = rows.into_iter();
        for output in self.outputs.iter_mut().filter(|output| output.private) {
            output.values.fill(None);
            let row = rows.next().unwrap_or_default();
            let own = output.values.iter_mut().skip(bank * row.len());
            own.zip(row).for_each(|(value, plain)| *value = plain);
        }
        self
    }
}
