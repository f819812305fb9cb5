//! The cells of a workbook's sheet, each with its type.

use crate::{
    Error,
    formats::{FormatMarks, NumberFormat},
    unreadable,
};
use calamine::{DataRef, Dimensions};
use jiff::tz::TimeZone;
use std::{fmt::Write, ops::Range, sync::Arc};

/// From here on neighbouring floats are more than a cent apart.
pub(crate) const COARSE: f64 = (1u64 << 46) as f64;
/// From here on not even every whole number is a float.
const SPARSE: f64 = (1u64 << 53) as f64;
/// The end of the year 9999, as a spreadsheet counts days.
const LAST_DAY: f64 = 2_958_466.0;
/// The digits that a spreadsheet keeps.
pub(crate) const SHEET_DIGITS: usize = 15;
/// Stands for a line break, so that a row stays one line. A label may hold neither.
pub(crate) const LINE_BREAK: char = '\u{b}';

/// A row and a column, from 0.
pub(crate) type Coordinates = (u32, u32);

/// What a field is. In a CSV file all are text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum FieldKind {
    #[default]
    Text,
    /// A float, with the place of its format's [`FormatMarks`]. It is spelled with a point, whatever the
    /// file's decimal mark.
    Number(u8),
    /// Text beside which a format prints more, with the place of its [`FormatMarks`].
    Affixed(u8),
    /// A workbook's date or time, and whether its format leaves out neither the day nor the year.
    Date { is_whole: bool },
    /// A stored integer or decimal, spelled likewise.
    Exact,
    /// A number that is shown a hundred times as large as it is stored.
    Percent,
    /// A formula without a result.
    Uncalculated,
    /// A formula's error, such as `#N/A`.
    Failed,
    /// A copy of the cell above, with which it is merged.
    Merged,
}

#[derive(Clone)]
struct SheetCell {
    position: Coordinates,
    kind: FieldKind,
    /// Where its CSV field is in `SheetCells::fields`.
    field: Range<u32>,
}

/// The cells that are not empty, in the order of their positions.
#[derive(Default)]
pub(crate) struct SheetCells {
    cells: Vec<SheetCell>,
    fields: String,
    /// What merged cells repeat of those fields.
    copied_len: usize,
    /// How many fields the rows have, each up to its last cell.
    places: usize,
    /// As in [`FieldKinds`].
    wide: Vec<(Coordinates, u32)>,
}

/// The type of each field of a sheet. It is empty for a CSV file.
#[derive(Default)]
pub(crate) struct FieldKinds {
    all: Vec<FieldKind>,
    /// Each row that has a cell, and where its fields are in `all`.
    rows: Vec<(u32, Range<u32>)>,
    /// The numbers that are merged with cells to their right, in order, each with its last column.
    wide: Vec<(Coordinates, u32)>,
    /// Whether each column has a cell.
    pub columns: Vec<bool>,
    /// What the workbook's formats print beside numbers.
    pub marks: Arc<[FormatMarks]>,
    /// The zone that each column's times were in, before Parquet put them in UTC.
    pub zones: Vec<Option<TimeZone>>,
}

impl FieldKinds {
    /// For a table whose rows are all alike.
    pub fn of_columns(all: Vec<FieldKind>) -> Self {
        Self { all, ..Self::default() }
    }

    /// Puts so many columns before those of such a table.
    pub fn prepend(&mut self, count: usize, kind: FieldKind) {
        self.all.splice(..0, vec![kind; count]);
        self.zones.splice(..0, vec![None; count]);
    }

    /// Whether a number in one of these columns is merged with the other.
    pub fn are_merged(&self, row: usize, one: usize, other: usize) -> bool {
        let first = (row as u32, one.min(other) as u32);
        let found = self.wide.binary_search_by_key(&first, |(start, _)| *start);
        found.is_ok_and(|at| self.wide[at].1 as usize >= one.max(other))
    }

    pub fn of_row(&self, row: usize) -> &[FieldKind] {
        if self.rows.is_empty() {
            return &self.all;
        }
        let found = self.rows.binary_search_by_key(&row, |(own, _)| *own as usize);
        let Range { start, end } = found.map_or(0..0, |found| self.rows[found].1.clone());
        &self.all[start as usize..end as usize]
    }
}

impl SheetCells {
    /// Adds a cell, and says whether it comes after the others.
    pub fn push(&mut self, position: Coordinates, value: &DataRef, format: NumberFormat) -> bool {
        let start = self.fields.len() as u32;
        let Some(kind) = spell(value, format, &mut self.fields) else { return true };
        let last = self.cells.last().map(|last| last.position);
        let reached =
            last.filter(|last| last.0 == position.0).map_or(0, |last| last.1 as usize + 1);
        self.places += (position.1 as usize + 1).saturating_sub(reached);
        self.cells.push(SheetCell { position, kind, field: start..self.fields.len() as u32 });
        last.is_none_or(|last| last < position)
    }

    fn rows(&self) -> impl Iterator<Item = &[SheetCell]> {
        self.cells.chunk_by(|a, b| a.position.0 == b.position.0)
    }

    /// Puts added cells in their places.
    fn settle(&mut self) {
        self.cells.sort_by_key(|cell| cell.position);
        self.cells.dedup_by_key(|cell| cell.position);
        self.places = self.rows().map(|row| row[row.len() - 1].position.1 as usize + 1).sum();
    }

    /// The most bytes that the sheet takes as CSV.
    pub fn csv_len(&self) -> usize {
        let height = self.cells.last().map_or(0, |last| last.position.0 as usize + 1);
        // Every place has a comma or a line end after it.
        height + self.places + self.fields.len() + self.copied_len
    }

    pub fn mark_uncalculated(&mut self, formulas: &[Coordinates]) {
        if formulas.is_empty() {
            return;
        }
        let sorted = self.cells.len();
        for &position in formulas {
            let kind = FieldKind::Uncalculated;
            match self.cells[..sorted].binary_search_by_key(&position, |cell| cell.position) {
                Ok(found) => self.cells[found].kind = kind,
                Err(_) => self.cells.push(SheetCell { position, kind, field: 0..0 }),
            }
        }
        self.settle();
    }

    /// Copies each merged cell down into those rows of its range that show anything else.
    pub fn fill_merges(
        &mut self,
        merges: &[Dimensions],
        spend: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if merges.is_empty() {
            return Ok(());
        }
        self.drop_covered(merges, spend)?;
        let sorted = self.cells.len();
        let rows: Vec<_> = self.rows().map(|row| row[0].position.0).collect();
        for merge in merges {
            let found = self.cells[..sorted].binary_search_by_key(&merge.start, |c| c.position);
            let Ok(first) = found.map(|found| self.cells[found].clone()) else { continue };
            if merge.end.1 > merge.start.1 && matches!(first.kind, FieldKind::Number(_)) {
                self.wide.push((merge.start, merge.end.1));
            }
            let kind = match first.kind {
                FieldKind::Uncalculated => first.kind,
                _ => FieldKind::Merged,
            };
            for &row in rows_within(&rows, merge).iter().skip(1) {
                self.copied_len += first.field.len();
                let position = (row, merge.start.1);
                self.cells.push(SheetCell { position, kind, field: first.field.clone() });
            }
        }
        self.wide.sort_unstable();
        self.settle();
        Ok(())
    }

    /// A merged range shows only its first cell, but some writers keep the values of the others.
    fn drop_covered(
        &mut self,
        merges: &[Dimensions],
        mut spend: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let rows: Vec<_> = self.rows().map(|row| row[0].position.0).collect();
        let mut is_covered = vec![false; self.cells.len()];
        // Ranges could overlap without end, so the cells and copies that they stand for are bounded.
        for merge in merges {
            let mut spanned = 0;
            for &row in rows_within(&rows, merge) {
                let start = self.cells.partition_point(|c| c.position < (row, merge.start.1));
                let end = self.cells.partition_point(|c| c.position <= (row, merge.end.1));
                let end = end.max(start);
                for (is_covered, cell) in
                    is_covered[start..end].iter_mut().zip(&self.cells[start..])
                {
                    *is_covered |= cell.position != merge.start;
                }
                spanned += (end - start).max(1);
            }
            spend(spanned * size_of::<SheetCell>())?;
        }
        let mut is_covered = is_covered.into_iter();
        self.cells.retain(|_| is_covered.next() == Some(false));
        Ok(())
    }

    /// Every row ends with its last cell.
    pub fn into_csv(self) -> (String, FieldKinds) {
        let mut text = String::new();
        let mut kinds = FieldKinds::default();
        let mut lines = 0;
        for cells in self.rows() {
            let row = cells[0].position.0;
            text.extend(std::iter::repeat_n('\n', row as usize - lines));
            let start = kinds.all.len();
            let width = cells[cells.len() - 1].position.1 as usize + 1;
            kinds.all.resize(start + width, FieldKind::Text);
            kinds.rows.push((row, start as u32..kinds.all.len() as u32));
            kinds.columns.resize(width.max(kinds.columns.len()), false);
            let mut commas = 0;
            for cell in cells {
                let column = cell.position.1 as usize;
                text.extend(std::iter::repeat_n(',', column - commas));
                // An empty line would be no row.
                let field = &self.fields[cell.field.start as usize..cell.field.end as usize];
                text += if field.is_empty() { "\"\"" } else { field };
                kinds.all[start + column] = cell.kind;
                kinds.columns[column] = true;
                commas = column;
            }
            text.push('\n');
            lines = row as usize + 1;
        }
        (text, FieldKinds { wide: self.wide, ..kinds })
    }
}

/// The rows, among some rising ones, that a range spans.
fn rows_within<'a>(rows: &'a [u32], range: &Dimensions) -> &'a [u32] {
    let rows = &rows[rows.partition_point(|row| *row < range.start.0)..];
    &rows[..rows.partition_point(|row| *row <= range.end.0)]
}

/// Writes a cell as a CSV field, unless it is empty.
fn spell(value: &DataRef, format: NumberFormat, out: &mut String) -> Option<FieldKind> {
    match value {
        DataRef::Empty => return None,
        DataRef::Int(number) => return Some(spell_number(*number as f64, format, out)),
        DataRef::Float(number) => return Some(spell_number(*number, format, out)),
        DataRef::Bool(flag) => *out += if *flag { "TRUE" } else { "FALSE" },
        DataRef::SharedString(text) => quote(text, out),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            quote(text, out)
        }
        DataRef::DateTime(span) if span.is_duration() => unreadable::mark("a duration", out),
        DataRef::DateTime(moment) if !(0.0..=LAST_DAY).contains(&moment.as_f64()) => {
            unreadable::mark("a date outside the calendar", out)
        }
        DataRef::DateTime(time) if time.as_f64() < 1.0 => {
            let (.., hour, minute, second, _) = time.to_ymd_hms_milli();
            append(out, format_args!("{hour:02}:{minute:02}:{second:02}"));
            return Some(FieldKind::Date { is_whole: true });
        }
        DataRef::DateTime(moment) => {
            let (year, month, day, hour, minute, second, _) = moment.to_ymd_hms_milli();
            append(out, format_args!("{year:04}-{month:02}-{day:02}"));
            if [hour, minute, second] != [0; 3] {
                append(out, format_args!(" {hour:02}:{minute:02}:{second:02}"));
            }
            return Some(FieldKind::Date { is_whole: format != NumberFormat::ShortDate });
        }
        DataRef::Error(error) => {
            quote(&error.to_string(), out);
            return Some(FieldKind::Failed);
        }
    }
    Some(match format {
        NumberFormat::Marked { place, changes_text: true, .. } => FieldKind::Affixed(place),
        _ => FieldKind::Text,
    })
}

pub(crate) fn append(out: &mut String, text: std::fmt::Arguments) {
    out.write_fmt(text).expect("a string takes any text");
}

pub(crate) fn quote(text: &str, out: &mut String) {
    out.push('"');
    if text.bytes().any(|byte| matches!(byte, b'"' | b'\n' | b'\r')) {
        *out += &text.replace('"', "\"\"").replace(['\n', '\r'], &LINE_BREAK.to_string());
    } else {
        *out += text;
    }
    out.push('"');
}

fn spell_number(number: f64, format: NumberFormat, out: &mut String) -> FieldKind {
    match format {
        NumberFormat::Marked { digits: digits @ 1.., .. }
            if (0.0..SPARSE).contains(&number) && number % 1.0 == 0.0 =>
        {
            append(out, format_args!("{number:0digits$}"))
        }
        _ => spell_float(number, out),
    }
    match format {
        NumberFormat::Percent => FieldKind::Percent,
        NumberFormat::Marked { place, .. } => FieldKind::Number(place),
        _ => FieldKind::Number(0),
    }
}

/// A number to the 15 digits that a spreadsheet keeps, but never without its cents. One whose cents
/// a float cannot hold gets an exponent, which the reader refuses unless it may round.
pub(crate) fn spell_float(number: f64, out: &mut String) {
    let size = number.abs();
    let holds_cents = size < COARSE || (size < SPARSE && size.fract() == 0.0);
    if !holds_cents {
        return append(out, format_args!("{number:e}"));
    }
    let start = out.len();
    append(out, format_args!("{number}"));
    // From 10^13 up, 15 digits would lose the cents.
    if size < 1e13 && out.len() - start > SHEET_DIGITS {
        let shown: f64 = format!("{number:.14e}").parse().unwrap_or(number);
        out.truncate(start);
        append(out, format_args!("{shown}"));
    }
}
