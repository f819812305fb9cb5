//! The names and shapes that a program declares: what a file reader needs to know.

use crate::Error;
use crate::circuit::Author;
use crate::keys::{KeyKind, LIST_DIGEST};
use crate::syntax::{Statement, StatementKind, parse};

/// Reads a program's declarations, without needing its public data. Only the syntax is checked.
pub fn declarations(source: &str) -> Result<Declarations, Error> {
    Ok(Declarations::of(&parse(source).map_err(|error| error.quoting(source))?))
}

/// Whether text has the form of a currency's code, as `USD` has.
pub fn is_currency_code(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// A program's declarations, each list in the order of the source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Declarations {
    /// The currency of every amount, if the program names one. A layout must name the same.
    pub currency: Option<String>,
    /// The MiB of stock that a cold session makes ahead, if the program says.
    pub window_mib: Option<u32>,
    /// Whether groups that only look alike, such as `acme` and `Acme`, may count as two.
    pub allows_lookalikes: bool,
    /// The declared axes. The built-in `bank` and `peer`, with one position per bank, are left out.
    pub axes: Vec<AxisDeclaration>,
    /// The public maps from one axis to another.
    pub maps: Vec<MapDeclaration>,
    /// The public parameters.
    pub params: Vec<ArrayDeclaration>,
    /// What each bank submits. Its figures are these arrays, flat and in this order, and then any [keys](crate::keys).
    pub inputs: Vec<InputDeclaration>,
    /// What each filer submits, likewise. It is empty unless the job has a register.
    pub filer_inputs: Vec<InputDeclaration>,
    /// What the program reveals to the banks.
    pub outputs: Vec<OutputDeclaration>,
    /// The readers that it names. The job has their keys, and may have more readers.
    pub readers: Vec<String>,
    /// What it reveals only to some of those.
    pub reader_outputs: Vec<OutputDeclaration>,
    /// For how long it keeps arrays, if it does.
    pub keep_seconds: Option<u64>,
    /// The arrays that the program keeps.
    pub keeps: Vec<ArrayDeclaration>,
    /// What it reads of earlier nights.
    pub kept: Vec<KeptDeclaration>,
    /// Whether some input has the type `field` or some axis is secret, so that all arithmetic is modulo 2^61−1.
    pub wrapping: bool,
}

impl Declarations {
    /// Whether it reads kept nights, and nobody files anything.
    pub fn is_query(&self) -> bool {
        !self.kept.is_empty() && self.inputs.is_empty() && self.filer_inputs.is_empty()
    }

    /// Whether an axis that has no table takes the labels of the newest night that is read. One of an input
    /// never does, or a missing night would leave nothing to file for.
    pub fn may_borrow(&self, axis: &str) -> bool {
        let mut filed = self.inputs.iter().chain(&self.filer_inputs).flat_map(|it| &it.array.axes);
        self.is_read_along(axis) && filed.all(|own| own != axis)
    }

    /// Whether a kept array that it reads has this axis.
    pub fn is_read_along(&self, axis: &str) -> bool {
        self.kept.iter().flat_map(KeptDeclaration::axes).any(|own| own == axis)
    }

    /// Whether some of a bank's figures go by the members' positions.
    pub fn has_input_by_member(&self) -> bool {
        let mut axes = self.inputs.iter().flat_map(|input| &input.array.axes);
        axes.any(|axis| crate::MEMBER_AXES.contains(&axis.as_str()))
    }

    /// Whether the reader of this name has outputs of its own.
    pub fn has_outputs_for(&self, reader: &str) -> bool {
        self.reader_outputs.iter().flat_map(|output| &output.readers).any(|name| name == reader)
    }

    /// The names of the outputs in the filers' report. Without any, there is no report.
    pub fn reported(&self) -> Vec<String> {
        let outputs = self.outputs.iter().filter(|output| output.to_filers);
        outputs.map(|output| output.array.name.clone()).collect()
    }

    pub(crate) fn of(statements: &[Statement]) -> Self {
        let mut all = Self::default();
        for statement in statements {
            match &statement.kind {
                StatementKind::Axis(axis) => {
                    let twin = all.axes.iter().find(|twin| axis.like.as_ref() == Some(&twin.name));
                    let len = twin.map_or(axis.len, |twin| twin.len);
                    all.wrapping |= axis.secret.is_some();
                    all.axes.push(AxisDeclaration { len, ..axis.clone() });
                }
                StatementKind::Currency(code) => all.currency = Some(code.clone()),
                StatementKind::Window(mib) => all.window_mib = Some(*mib),
                StatementKind::AllowLookalikes => all.allows_lookalikes = true,
                StatementKind::Map(map) => all.maps.push(map.clone()),
                StatementKind::Param(param) => all.params.push(param.clone()),
                StatementKind::Input(input) => {
                    all.wrapping |= input.wrapping;
                    match input.author {
                        Author::Bank => all.inputs.push(input.declaration.clone()),
                        Author::Filer => all.filer_inputs.push(input.declaration.clone()),
                    }
                }
                StatementKind::Output(output) => {
                    let list = match output.readers.is_empty() {
                        true => &mut all.outputs,
                        false => &mut all.reader_outputs,
                    };
                    list.push(OutputDeclaration {
                        array: output.array.clone(),
                        private: output.private,
                        conditional: output.when.is_some(),
                        wrapping: output.wrapping,
                        to_filers: output.to_filers,
                        readers: output.readers.clone(),
                    });
                }
                StatementKind::Reader(name) => all.readers.push(name.clone()),
                StatementKind::KeepFor(period) => all.keep_seconds = Some(period.seconds()),
                StatementKind::Keep(keep) => all.keeps.push(keep.array.clone()),
                StatementKind::Kept(kept) => all.kept.push(kept.clone()),
                _ => {}
            }
        }
        if all.has_rows_by_key() {
            let axes = vec![crate::MEMBER_AXES[0].into()];
            all.outputs.push(OutputDeclaration {
                array: ArrayDeclaration { name: LIST_DIGEST.into(), axes, scale: 0 },
                private: true,
                conditional: false,
                wrapping: true,
                to_filers: false,
                readers: Vec::new(),
            });
        }
        all
    }
}

/// A named axis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AxisDeclaration {
    /// Its name.
    pub name: String,
    /// The axis's length if the source fixes one. It then has no labels, and positions count
    /// from 0.
    pub len: Option<usize>,
    /// An earlier axis whose labels or length it takes.
    pub like: Option<String>,
    /// What its keys are, if it is [secret](crate::keys). Its length is then the most that one bank may list.
    pub secret: Option<KeyKind>,
}

/// A public map from the positions of one axis to those of another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MapDeclaration {
    /// Its name.
    pub name: String,
    /// The source axis.
    pub from: String,
    /// The target axis.
    pub to: String,
}

/// An array of exact decimals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayDeclaration {
    /// Its name.
    pub name: String,
    /// The array's axes, outermost first. A single number has none.
    pub axes: Vec<String>,
    /// The number of decimal places.
    pub scale: u32,
}

/// An array that earlier nights have kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeptDeclaration {
    /// The array's name in those nights, and its shape here.
    pub array: ArrayDeclaration,
    /// The array's name here, if that is another.
    pub alias: Option<String>,
}

impl KeptDeclaration {
    /// The axes that it has in one night.
    pub fn axes(&self) -> impl Iterator<Item = &str> {
        self.array.axes.iter().map(String::as_str).filter(|axis| *axis != crate::kept::NIGHT_AXIS)
    }
}

/// An array that each bank submits. All bounds are multiplied by ten to the scale.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InputDeclaration {
    /// One bank's array, so without the `bank` axis.
    pub array: ArrayDeclaration,
    /// The least value of an entry.
    pub min: i128,
    /// The greatest value of an entry.
    pub max: i128,
    /// The bound on the sum of the entries' absolute values, if there is one.
    pub gross: Option<i128>,
    /// What the rows of a bank's file must meet.
    pub rows: RowRules,
}

/// How rows make an input's entries. By default they add up, and an entry without one is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowRules {
    /// No entry has two rows.
    pub unique: bool,
    /// Every entry has a row.
    pub required: bool,
}

/// An array that the program reveals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputDeclaration {
    /// The array's name and shape.
    pub array: ArrayDeclaration,
    /// Whether each bank learns only its own row.
    pub private: bool,
    /// Whether a `when` condition may suppress entries.
    pub conditional: bool,
    /// Whether it has the type `field`, whose values have no sign.
    pub wrapping: bool,
    /// Whether it is also in the filers' report.
    pub to_filers: bool,
    /// The readers that alone learn it, if any do.
    pub readers: Vec<String>,
}
