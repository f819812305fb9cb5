//! Writes rows of typed fields as CSV or as a workbook.

use crate::{cells::SHEET_DIGITS, decimal::write_decimal};
use rust_xlsxwriter::{Format, Workbook, Worksheet, XlsxError};
use std::{borrow::Cow, io, path::Path};

/// A sheet's rows below its header.
const SHEET_ROWS: u32 = (1 << 20) - 1;

/// One value of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'a> {
    /// An identifier or a word.
    Text(&'a str),
    /// A label on an axis that is only numbered. It is written as text.
    Position(usize),
    /// A count of 10^-scale, and that scale.
    Number(i128, u32),
    /// A value that is suppressed or unknown.
    Blank,
}

impl Field<'_> {
    /// The value as text, unless it is blank. `buffer` is for a number.
    pub fn spell<'a>(&'a self, buffer: &'a mut String) -> Option<&'a str> {
        match *self {
            Self::Text(text) => Some(text),
            Self::Number(value, scale) => Some(write_decimal(value, scale, buffer)),
            Self::Position(at) => Some(write_decimal(at as i128, 0, buffer)),
            Self::Blank => None,
        }
    }
}

/// Rows under a header, which are made as they are written.
pub trait Grid {
    /// What its file or sheet is called.
    fn name(&self) -> &str;
    /// The names of its columns.
    fn header(&self) -> Vec<&str>;
    /// Visits each row in order.
    fn each_row(&self, visit: &mut dyn FnMut(&[Field]));
}

/// A grid as a CSV file.
pub fn to_csv(grid: &dyn Grid) -> Vec<u8> {
    const FITS: &str = "rows of equal length can be written to memory";
    let mut writer = csv::Writer::from_writer(Vec::new());
    let mut buffer = String::new();
    writer.write_record(grid.header()).expect(FITS);
    grid.each_row(&mut |row| {
        for field in row {
            match field {
                Field::Text(label) => writer.write_field(as_text(label).as_bytes()),
                other => writer.write_field(other.spell(&mut buffer).unwrap_or("")),
            }
            .expect(FITS);
        }
        writer.write_record(None::<&str>).expect(FITS);
    });
    writer.into_inner().expect(FITS)
}

/// Puts an apostrophe before whatever a spreadsheet would run as a formula: the label, or a part of
/// it where the spreadsheet splits at semicolons, tabs or line breaks. Parts that already look guarded get one
/// more, so that no two labels are written alike.
fn as_text(label: &str) -> Cow<'_, str> {
    let parts = || label.split_inclusive([';', '\t', '\n', '\r']);
    let runs = |part: &str| {
        let bare = part.trim_start_matches(|c: char| matches!(c, '\'' | '"') || c.is_whitespace());
        bare.starts_with(['=', '+', '-', '@'])
    };
    if !parts().any(runs) {
        return label.into();
    }
    parts().flat_map(|part| [if runs(part) { "'" } else { "" }, part]).collect::<String>().into()
}

/// Grids as the sheets of an xlsx workbook. Text stays text, and a number is a number unless a
/// spreadsheet would drop some of its digits. Rows wait in unnamed files in `scratch`.
pub fn to_xlsx(grids: &[&dyn Grid], scratch: &Path) -> io::Result<Vec<u8>> {
    let mut writer = Writer { workbook: Workbook::new(), names: Vec::new(), formats: Vec::new() };
    writer.workbook.set_tempdir(scratch).map_err(io::Error::other)?;
    grids.iter().try_for_each(|grid| writer.add(*grid)).map_err(io::Error::other)?;
    writer.workbook.save_to_buffer().map_err(io::Error::other)
}

struct Writer {
    workbook: Workbook,
    names: Vec<String>,
    /// The format of numbers, by scale.
    formats: Vec<Format>,
}

impl Writer {
    fn add(&mut self, grid: &dyn Grid) -> Result<(), XlsxError> {
        self.begin_sheet(grid)?;
        let mut line = 0;
        let mut written = Ok(());
        let mut buffer = String::new();
        let mut write = |row: &[Field]| {
            if line == SHEET_ROWS {
                self.begin_sheet(grid)?;
                line = 0;
            }
            line += 1;
            let sheet = self.workbook.worksheet_from_index(self.names.len() - 1)?;
            for (column, field) in (0..).zip(row) {
                write_field(sheet, line, column, field, &mut self.formats, &mut buffer)?;
            }
            Ok(())
        };
        grid.each_row(&mut |row| {
            if written.is_ok() {
                written = write(row);
            }
        });
        written
    }

    fn begin_sheet(&mut self, grid: &dyn Grid) -> Result<(), XlsxError> {
        // A name has 31 characters at most, and a spreadsheet keeps `History` for itself.
        // That leaves seven for a number in brackets.
        let stem = format!("{:.24}", grid.name());
        let header = grid.header();
        let taken = |name: &String| {
            self.names
                .iter()
                .map(|own| &**own)
                .chain(["History"])
                .any(|own| own.eq_ignore_ascii_case(name))
        };
        let mut names =
            [stem.clone()].into_iter().chain((2..).map(|part| format!("{stem} ({part})")));
        let name = names.find(|name| !taken(name)).expect("there is no end of names");
        let sheet = self.workbook.add_worksheet_with_constant_memory()?.set_name(&name)?;
        let last = header.len().saturating_sub(1) as u16;
        sheet.set_freeze_panes(1, 0)?.set_column_range_width(0, last, 22)?;
        sheet.write_row_with_format(0, 0, header, &Format::new().set_bold())?;
        self.names.push(name);
        Ok(())
    }
}

fn write_field(
    sheet: &mut Worksheet,
    line: u32,
    column: u16,
    field: &Field,
    formats: &mut Vec<Format>,
    buffer: &mut String,
) -> Result<(), XlsxError> {
    let Some(text) = field.spell(buffer) else { return Ok(()) };
    // Zeros at either end cost a spreadsheet no precision.
    let digits = || text.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count();
    match (field, text.parse::<f64>()) {
        (Field::Number(_, scale), Ok(number)) if digits() <= SHEET_DIGITS => {
            for places in formats.len()..=*scale as usize {
                let fraction = if places == 0 { String::new() } else { format!(".{:0places$}", 0) };
                formats.push(Format::new().set_num_format(format!("#,##0{fraction}")));
            }
            sheet.write_number_with_format(line, column, number, &formats[*scale as usize])
        }
        _ => sheet.write_string(line, column, text),
    }
    .map(drop)
}
