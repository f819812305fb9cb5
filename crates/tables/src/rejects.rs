//! The rows that a book sets aside, since the catalogue lacks their cells.

use crate::{Field, Grid, to_csv};
use tidewater_program::InputDeclaration;

/// Rows that were set aside. They are as secret as the book.
pub struct Rejects {
    /// Every input's axes and name, each once.
    columns: Vec<String>,
    rows: Vec<Reject>,
}

pub(crate) struct Reject {
    pub file: String,
    pub line: u64,
    /// Each label, under its axis.
    pub labels: Vec<(usize, String)>,
    /// The column of its input.
    pub column: usize,
    pub amount: i128,
    pub scale: u32,
}

impl Rejects {
    pub(crate) fn new(inputs: &[InputDeclaration]) -> Self {
        let mut columns = Vec::new();
        let axes = inputs.iter().flat_map(|input| &input.array.axes);
        for name in axes.chain(inputs.iter().map(|input| &input.array.name)) {
            if !columns.contains(name) {
                columns.push(name.clone());
            }
        }
        Self { columns, rows: Vec::new() }
    }

    pub(crate) fn column(&self, name: &str) -> usize {
        self.columns.iter().position(|own| own == name).expect("every input's columns are listed")
    }

    pub(crate) fn push(&mut self, row: Reject) {
        self.rows.push(row);
    }

    /// The rows in the columns of a clean book, and then the file and line of each.
    pub fn to_csv(&self) -> String {
        String::from_utf8(to_csv(self)).expect("its fields are text")
    }
}

impl Grid for Rejects {
    fn name(&self) -> &str {
        "rejects"
    }

    fn header(&self) -> Vec<&str> {
        self.columns.iter().map(String::as_str).chain(["file", "line"]).collect()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        for row in &self.rows {
            let mut fields = vec![Field::Blank; self.columns.len()];
            for (column, label) in &row.labels {
                fields[*column] = Field::Text(label);
            }
            fields[row.column] = Field::Number(row.amount, row.scale);
            fields.extend([Field::Text(&row.file), Field::Number(row.line.into(), 0)]);
            visit(&fields);
        }
    }
}
