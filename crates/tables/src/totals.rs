//! A book's control totals.

use crate::decimal::with_point;
use ethnum::I256;
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// What a bank compares with its own ledger to see that a file was read as meant. They are secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// The input's name.
    pub input: String,
    /// The rows that make up the entries.
    pub rows: u64,
    /// The other rows, which `where` left out.
    #[serde(default)]
    pub left_out: u64,
    /// The titles above a header and the notices below a table, in lines.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub passed_over: u64,
    /// The entries that are not zero, once rows have been added up.
    pub entries: u64,
    /// The sum of the entries, as an exact decimal.
    pub net: String,
    /// The sum of their absolute values, as an exact decimal.
    pub gross: String,
    /// The rows with unknown cells, if they were to be set aside.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<SetAside>,
    /// The sheets that were read, of any workbooks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sheets: Vec<String>,
    /// Their other sheets that have rows or are hidden.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread_sheets: Vec<String>,
    /// The lines that were set aside for their secret keys, and why.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// The totals of the rows whose cells the catalogue lacks.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetAside {
    /// How many they are.
    pub rows: u64,
    /// The sum of their amounts, as an exact decimal.
    pub net: String,
    /// The sum of those amounts' absolute values, as an exact decimal.
    pub gross: String,
}

/// A sum of units as an exact decimal.
pub(crate) fn spell(sum: I256, scale: u32) -> String {
    with_point(&sum.to_string(), scale, &mut String::new()).into()
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { input, rows, left_out, entries, net, gross, .. } = self;
        write!(f, "{input}: {rows} rows, {entries} non-zero entries, net {net}, gross {gross}")?;
        if *left_out > 0 {
            write!(f, "; {left_out} other rows were left out")?;
        }
        if self.passed_over > 0 {
            write!(f, "; {} lines of titles or notices were passed over", self.passed_over)?;
        }
        if let Some(SetAside { rows, net, gross }) = &self.set_aside {
            write!(f, "; {rows} unknown rows were set aside, with net {net} and gross {gross}")?;
        }
        let quoted = |names: &[String]| {
            names.iter().map(|name| format!("{name:?}")).collect::<Vec<_>>().join(", ")
        };
        if !self.sheets.is_empty() {
            write!(f, "; from the sheet {}", quoted(&self.sheets))?;
        }
        if !self.unread_sheets.is_empty() {
            write!(f, "; not read: {}", quoted(&self.unread_sheets))?;
        }
        self.warnings.iter().try_for_each(|warning| write!(f, "\nWARNING: {warning}"))
    }
}

impl fmt::Debug for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Totals").field("input", &self.input).finish_non_exhaustive()
    }
}
