//! The rows that a book sets aside, since the catalogue lacks their cells.

use crate::{Field, Grid, MAX_FILE_BYTES, to_csv};
use tidewater_program::InputDeclaration;

/// How many rows are turned into CSV at once. As CSV they take a tenth of the memory.
const BATCH: usize = 4096;

/// Rows that were set aside. They are as secret as the book.
pub struct Rejects {
    /// Every input's axes and name, each once.
    columns: Vec<String>,
    /// The earlier rows as CSV, without a header.
    written: String,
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
        Self { columns, written: String::new(), rows: Vec::new() }
    }

    pub(crate) fn column(&self, name: &str) -> usize {
        self.columns.iter().position(|own| own == name).expect("every input's columns are listed")
    }

    /// Adds a row, and says whether all still fit in a file.
    pub(crate) fn push(&mut self, row: Reject) -> bool {
        if self.written.len() > MAX_FILE_BYTES {
            return false;
        }
        self.rows.push(row);
        if self.rows.len() == BATCH {
            self.written += &self.batch().1;
            self.rows.clear();
        }
        true
    }

    /// The header and the latest rows, as CSV.
    fn batch(&self) -> (String, String) {
        let mut header = String::from_utf8(to_csv(self)).expect("its fields are text");
        let rows = header.split_off(header.find('\n').map_or(0, |end| end + 1));
        (header, rows)
    }

    /// The rows in the columns of a clean book, and then the file and line of each.
    pub fn to_csv(&self) -> String {
        let (header, latest) = self.batch();
        header + &self.written + &latest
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
