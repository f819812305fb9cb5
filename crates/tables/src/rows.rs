//! Walks a table's rows.

mod cut;
mod footer;
mod omitted;
mod shape;
mod split;
mod values;

pub(crate) use cut::check_cut;
pub(crate) use omitted::MAX_FOOTER_LINES;
pub(crate) use shape::ends_in_quotes;
pub(crate) use split::check_split;

use crate::{
    Error, MAX_ERRORS,
    cells::FieldKind,
    decimal::is_number,
    secret::DIVIDER,
    sheet::{Sheet, folder_columns},
    source::line_ends,
};
use csv::{ReaderBuilder, StringRecord};
use std::{
    borrow::Cow,
    cell::{Cell, OnceCell},
    io::{Read, Take},
    ops::Range,
};

/// The longest row. The CSV reader takes eight bytes of memory for each field.
pub const MAX_ROW_BYTES: usize = 1 << 20;

/// Whether a field could be a label of an axis. Every guard knows a stray row by this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    No,
    /// It is a plain name, where all secret keys of the book have digits.
    Word,
    /// It could be a secret key, and as well the word of a title.
    Maybe,
    /// It is a secret key of the book, has the shape of one, or has the right check digits.
    Alike,
    /// The job lists it.
    Listed,
}

impl Fit {
    pub fn is_label(self) -> bool {
        self >= Self::Alike
    }
}

/// Knows a table's labels, unless the table itself defines them.
pub(crate) type Fits<'a> = Option<&'a dyn Fn(&str) -> Fit>;

pub(crate) fn reader<R: Read>(text: R, separator: u8) -> csv::Reader<R> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(text)
}

/// A space after the separator hides a field's quotes from the CSV reader.
pub(crate) fn unquote(field: &str) -> &str {
    // Most fields start and end with plain characters, and need no trimming.
    if let [b'!'..=b'~', .., b'!'..=b'~'] = field.as_bytes() {
        return field;
    }
    let trimmed = field.trim();
    match trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(inner) if field.starts_with(' ') && !inner.contains('"') => inner.trim(),
        _ => trimmed,
    }
}

/// Why a table is refused whose filters keep none of so many rows.
pub(crate) fn all_left_out(count: u64) -> String {
    format!("--where leaves out all {count} rows; spell its value as the file does")
}

/// A cursor over the rows that are not blank.
pub(crate) struct Rows<'a> {
    pub sheet: &'a Sheet<'a>,
    reader: csv::Reader<Take<&'a [u8]>>,
    /// Where the reader's text starts.
    start: usize,
    /// In a workbook, the row at which the reader's text starts.
    first_row: usize,
    record: StringRecord,
    /// The types of the current row's fields, if it is in a workbook.
    kinds: &'a [FieldKind],
    /// The current row's place in that workbook.
    row: usize,
    /// The wanted columns that have several parts, joined.
    joined: Vec<String>,
    /// Where the current row starts.
    pub offset: usize,
    /// In a workbook, the row at that offset.
    offset_row: usize,
    /// How many rows the filters have left out.
    pub left_out: u64,
    /// How many notices are below the table.
    pub notices: u64,
    /// The width that all rows must have if any is padded, and the row that set it.
    first_width: Option<(usize, usize)>,
    first_kept: OnceCell<StringRecord>,
    /// No footer begins before this offset.
    row_ahead: Cell<usize>,
    /// Nothing below this row can be told apart.
    lost: bool,
}

impl<'a> Rows<'a> {
    pub fn new(sheet: &'a Sheet<'a>, span: Range<usize>, separator: u8) -> Self {
        let above = sheet.text.is_typed.then(|| &sheet.text.content[..span.start]);
        Self::starting_at(sheet, span, separator, above.map_or(0, line_ends))
    }

    fn starting_at(sheet: &'a Sheet<'a>, span: Range<usize>, separator: u8, row: usize) -> Self {
        Self {
            sheet,
            start: span.start,
            first_row: row,
            offset_row: row,
            notices: 0,
            kinds: &[],
            row,
            reader: reader(sheet.text.content[span].as_bytes().take(0), separator),
            record: StringRecord::new(),
            joined: vec![String::new(); sheet.places.len()],
            offset: 0,
            left_out: 0,
            first_width: None,
            first_kept: OnceCell::new(),
            row_ahead: Cell::new(0),
            lost: false,
        }
    }

    /// Visits each row that the filters keep, and lists the faults of up to [`MAX_ERRORS`].
    pub fn each(&mut self, visit: impl FnMut(&Self) -> Result<(), Error>) -> Result<(), Error> {
        self.walk(None, visit)
    }

    /// As [`Rows::each`], in a table whose labels are known beforehand.
    pub fn each_among(
        &mut self,
        fits: &dyn Fn(&str) -> Fit,
        visit: impl FnMut(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.walk(Some(fits), visit)
    }

    fn walk(
        &mut self,
        fits: Fits,
        mut visit: impl FnMut(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut faults = Vec::new();
        let mut kept = false;
        while faults.len() < MAX_ERRORS {
            let outcome = match self.next_record() {
                Ok(false) => break,
                Ok(true) if let Some(notices) = self.footer(fits) => {
                    self.notices = notices;
                    break;
                }
                Ok(true) => self.check_row(),
                Err(fault) => Err(fault),
            };
            if outcome.is_ok() && !self.is_kept() {
                faults.extend(self.check_left_out(fits).err());
                self.left_out += 1;
                continue;
            }
            let outcome = outcome.and_then(|()| self.check_second_header(true));
            if let Err(mut fault) = outcome.and_then(|()| visit(self)) {
                if faults.is_empty() && self.lines_to_skip(fits).is_some() {
                    fault.cause += ". If this line begins a notice or totals below the table, give --footer skip";
                }
                faults.push(fault);
            }
            kept = true;
        }
        // A part of a partitioned table may well have none of the wanted rows.
        let is_part = fits.is_some() && !folder_columns(&self.sheet.text.source.name).is_empty();
        if !kept && faults.is_empty() && self.left_out > 0 && !is_part {
            return Err(self.sheet.text.refusal(all_left_out(self.left_out)));
        }
        Error::any(faults)
    }

    /// Moves to the next row that the filters keep, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool, Error> {
        while self.next_record()? {
            self.check_row()?;
            if self.is_kept() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_kept(&self) -> bool {
        self.sheet.filters.iter().all(|filter| filter.keeps(self.at(filter.place)))
    }

    /// Moves to the next row, whatever its shape.
    pub fn next_record(&mut self) -> Result<bool, Error> {
        while !self.lost {
            self.offset = self.position();
            self.offset_row = self.first_row + self.reader.position().line() as usize - 1;
            self.reader.get_mut().set_limit(MAX_ROW_BYTES as u64);
            let read = self.reader.read_record(&mut self.record);
            if read.is_err() || self.reader.get_ref().limit() == 0 {
                self.lost = true;
                return Err(self.error(format!(
                    "this row is longer than {} MiB, or a quote in it is not closed",
                    MAX_ROW_BYTES >> 20
                )));
            }
            if !read.unwrap_or_default() {
                break;
            }
            if self.sheet.text.is_typed {
                // The reader is now on the next line, and counts from 1.
                self.row = self.first_row + self.reader.position().line() as usize - 2;
                self.kinds = self.sheet.text.kinds.of_row(self.row);
            } else {
                self.mend_quotes();
            }
            let is_filled = self.record.iter().any(|field| !unquote(field).is_empty());
            if is_filled || self.uncalculated().is_some() {
                self.join();
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn join(&mut self) {
        for (column, (parts, joined)) in self.sheet.places.iter().zip(&mut self.joined).enumerate()
        {
            if parts.len() > 1 {
                joined.clear();
                for part in parts {
                    let part = unquote(self.record.get(*part).unwrap_or(""));
                    // A secret key must read back with the same parts.
                    match self.sheet.secret == Some(column) {
                        true if part.contains(DIVIDER) => *joined += &part.replace(DIVIDER, "/"),
                        _ => *joined += part,
                    }
                    joined.push(if self.sheet.secret == Some(column) { DIVIDER } else { '/' });
                }
                joined.pop();
            }
        }
    }

    /// The current row's field in a wanted column, without the spaces around it.
    pub fn field(&self, column: usize) -> &str {
        match self.sheet.places[column][..] {
            [place] => self.at(place),
            _ => &self.joined[column],
        }
    }

    /// That field as a result or `--rejects` spells it. A customer may have chosen a secret key, so
    /// nothing in it may drive a terminal.
    pub fn spelling(&self, column: usize) -> String {
        let harmless = |own: char| match own {
            _ if own.is_control() && own.is_whitespace() => ' ',
            '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => '\u{2426}',
            _ if own.is_control() => '\u{2426}',
            _ => own,
        };
        match self.sheet.secret == Some(column) {
            true => self.field(column).chars().map(harmless).collect(),
            false => self.field(column).into(),
        }
    }

    /// The current row's field in any column of the file.
    pub fn at(&self, place: usize) -> &str {
        unquote(self.record.get(place).unwrap_or(""))
    }

    /// The type of the current row's field in a wanted column.
    pub fn kind(&self, column: usize) -> FieldKind {
        match self.sheet.places[column][..] {
            [place] => self.kind_at(place),
            _ => FieldKind::Text,
        }
    }

    pub fn kind_at(&self, place: usize) -> FieldKind {
        self.kinds.get(place).copied().unwrap_or_default()
    }

    /// Whether a workbook's number spans both these places.
    pub fn are_merged(&self, one: usize, other: usize) -> bool {
        self.sheet.text.kinds.are_merged(self.row, one, other)
    }

    /// How many fields the current row has.
    pub fn width(&self) -> usize {
        self.record.len()
    }

    /// Whether this row has the header's width, and something in each wanted column. A workbook's
    /// row ends with its last cell.
    pub fn fills_the_header(&self) -> bool {
        let filled = |column| !self.field(column).is_empty();
        (self.width() >= self.sheet.named || self.sheet.text.is_typed)
            && (self.sheet.named..self.width()).all(|place| self.at(place).is_empty())
            && (0..self.sheet.places.len()).all(filled)
    }

    /// Whether any of this row's fields is a number.
    pub fn has_number(&self) -> bool {
        self.amounts().next().is_some()
    }

    /// The places of this row's numbers, and of formulas that may give one.
    pub fn amounts(&self) -> impl Iterator<Item = usize> {
        (0..self.width()).filter(|place| self.is_amount(*place))
    }

    pub fn is_amount(&self, place: usize) -> bool {
        is_number(&self.number_at(place)) || self.kind_at(place) == FieldKind::Uncalculated
    }

    /// A field without the currency's symbol, which may stand on either side of its digits.
    pub fn number_at(&self, place: usize) -> Cow<'_, str> {
        self.without_symbol(self.at(place))
    }

    fn without_symbol<'f>(&self, field: &'f str) -> Cow<'f, str> {
        let symbol = self.sheet.reading().symbol.as_ref();
        match symbol.and_then(|symbol| field.split_once(symbol.trim())) {
            Some((before, after))
                if ![before, after].iter().all(|it| it.contains(char::is_numeric)) =>
            {
                [before.trim(), after.trim()].concat().into()
            }
            _ => field.into(),
        }
    }

    pub fn has_value(&self, place: usize) -> bool {
        !self.at(place).is_empty() || self.kind_at(place) == FieldKind::Uncalculated
    }

    /// The current row as the file has it.
    fn line(&self) -> &str {
        self.sheet.text.content[self.offset..self.position()].trim_matches(['\r', '\n'])
    }

    pub fn error(&self, cause: impl Into<String>) -> Error {
        self.sheet.text.error(self.offset, cause)
    }

    fn position(&self) -> usize {
        self.start + self.reader.position().byte() as usize
    }
}
