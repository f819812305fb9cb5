//! Reads the sheets of an xlsx workbook.

pub(crate) mod arrays;
mod meter;

use crate::{
    Error, MAX_FILE_BYTES, Source,
    cells::{Coordinates, FieldKinds, SheetCells},
    formats::{FormatMarks, NumberFormat},
    guard::guarded,
    package::Survey,
    source::JOINED,
};
use arrays::Reach;
use calamine::{DataRef, Dimensions, Reader, SheetType, SheetVisible, Xlsx};
use foldhash::HashSet;
use meter::{Meter, Metered};
use std::{sync::Arc, thread};

/// The shortest XML of a cell with a value. Several sheets can name one part of the archive, which
/// then counts for each.
const CELL_BYTES: usize = 15;

type XlsxReader<'a> = Xlsx<Metered<'a>>;

/// A sheet as CSV, so that one reader has all the rules, beside the type of each field.
pub(crate) struct SheetText {
    pub name: String,
    /// A row's line is its number in the sheet.
    pub text: String,
    pub kinds: FieldKinds,
}

/// What a sheet's values do not show.
#[derive(Default)]
struct Structure {
    uncalculated: Vec<Coordinates>,
    merges: Vec<Dimensions>,
}

/// What is read beside the values.
#[derive(Clone, Copy)]
enum Pass<'a> {
    Formats(&'a [NumberFormat]),
    Formulas(&'a Meter<'a>),
}

pub(crate) fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04")
}

/// What is read of a workbook.
pub(crate) struct Sheets {
    /// The sheet that the options name, or else those that are not hidden.
    pub texts: Vec<SheetText>,
    /// The names of the hidden ones, unless the options name a sheet.
    pub hidden: Vec<String>,
    pub unpacked_len: usize,
}

pub(crate) fn sheets(source: &Source) -> Result<Sheets, Error> {
    guarded(|| decode(source)).unwrap_or_else(|| Err(damaged(source)))
}

fn decode(source: &Source) -> Result<Sheets, Error> {
    let survey = Survey::of(&source.bytes).map_err(|_| damaged(source))?;
    if let Some(limit) = survey.passed_limit() {
        return Err(source.error(format!("is over the limit of {limit}")));
    }
    if survey.is_joined {
        return Err(source.error(JOINED));
    }
    let meters = [Meter::new(&survey), Meter::new(&survey)];
    let sheets = read(source, &survey, &meters);
    if meters.iter().any(Meter::is_spent) {
        source.check_size(MAX_FILE_BYTES + 1)?;
    }
    sheets
}

fn read(source: &Source, survey: &Survey, meters: &[Meter; 2]) -> Result<Sheets, Error> {
    let open = |at: usize| Xlsx::new(meters[at].watch(&source.bytes)).map_err(|_| damaged(source));
    let mut workbook = open(0)?;
    let names = chosen(source, &workbook)?;
    // The library gives a cell's format or its formula, but not both in one pass. Where both
    // matter the formulas get a second one, on the thread that looks for merged cells.
    let mut marks = vec![FormatMarks::default()];
    let styled = workbook.worksheet_cells_reader(&names[0]).map_err(|_| damaged(source))?;
    let formats: Vec<_> = styled
        .styles()
        .iter()
        .map(|style| NumberFormat::of(style, &survey.spelled_formats, &mut marks))
        .collect();
    drop(styled);
    let marks: Arc<[_]> = marks.into();
    let is_formatted = formats.iter().any(|format| *format != NumberFormat::Plain);
    let first_pass = match is_formatted || !survey.has_formulas {
        true => Pass::Formats(&formats),
        false => Pass::Formulas(&meters[0]),
    };
    let needs_formulas = is_formatted && survey.has_formulas;
    let mut second = (needs_formulas || survey.has_merges).then(|| open(1)).transpose()?;
    let mut sheets = Vec::new();
    let (mut used, mut by_second) = (Used::default(), 0);
    for name in names {
        let (cells, structure) = thread::scope(|scope| {
            let structure = second.as_mut().map(|second| {
                let used = needs_formulas.then_some(&mut by_second);
                scope.spawn(|| guarded(|| structure(source, second, &name, &meters[1], used)))
            });
            let cells = values(source, &mut workbook, &name, first_pass, &mut used);
            (cells, structure.map(|own| own.join().ok().flatten().unwrap_or(Err(damaged(source)))))
        });
        let mut cells = cells?;
        let Structure { uncalculated, merges } = structure.transpose()?.unwrap_or_default();
        cells.mark_uncalculated(&uncalculated);
        cells.fill_merges(&merges, |len| {
            used.merges_len += len;
            source.check_size(used.merges_len)
        })?;
        used.csv_len += cells.csv_len();
        source.check_size(used.csv_len)?;
        let (text, mut kinds) = cells.into_csv();
        kinds.marks.clone_from(&marks);
        sheets.push(SheetText { name, text, kinds });
    }
    let all = workbook.sheets_metadata().iter().filter(|_| source.reading.sheet.is_none());
    let hidden = all.filter(|own| own.visible != SheetVisible::Visible).map(|own| own.name.clone());
    let unpacked_len = used.csv_len.max(survey.unpacked_len);
    Ok(Sheets { texts: sheets, hidden: hidden.collect(), unpacked_len })
}

/// What the sheets have taken so far of the one limit that they share.
#[derive(Default)]
struct Used {
    csv_len: usize,
    cells: usize,
    /// The formulas, where an array counts once for each of its columns.
    formulas: usize,
    merges_len: usize,
}

/// The library's own messages may quote a cell.
fn damaged(source: &Source) -> Error {
    source.error("is a zip file, but no sound xlsx workbook; save it as xlsx or CSV")
}

fn chosen(source: &Source, workbook: &XlsxReader) -> Result<Vec<String>, Error> {
    let all = workbook.sheets_metadata().iter().filter(|sheet| sheet.typ == SheetType::WorkSheet);
    let is_chosen = |sheet: &&calamine::Sheet| match &source.reading.sheet {
        Some(wanted) => sheet.name == *wanted,
        None => sheet.visible == SheetVisible::Visible,
    };
    let names: Vec<_> = all.clone().filter(is_chosen).map(|sheet| sheet.name.clone()).collect();
    if !names.is_empty() {
        return Ok(names);
    }
    let all: Vec<_> = all.map(|sheet| &sheet.name).collect();
    Err(source.error(match &source.reading.sheet {
        Some(wanted) => format!("has no sheet {wanted:?}, only {all:?}"),
        None => format!("has only the hidden sheets {all:?}; choose one with --sheet"),
    }))
}

fn values(
    source: &Source,
    workbook: &mut XlsxReader,
    name: &str,
    pass: Pass,
    used: &mut Used,
) -> Result<SheetCells, Error> {
    let failed = |_| damaged(source);
    let mut cells = SheetCells::default();
    let mut add = |position, value: &DataRef, format| {
        if !cells.push(position, value, format) {
            return Err(damaged(source));
        }
        used.cells += usize::from(*value != DataRef::Empty);
        source.check_size((used.csv_len + cells.csv_len()).max(used.cells * CELL_BYTES))
    };
    match pass {
        Pass::Formats(formats) => {
            let mut reader = workbook.worksheet_cells_reader(name).map_err(failed)?;
            while let Some((cell, style)) = reader.next_cell_with_style_id().map_err(failed)? {
                let format = formats.get(style).copied().unwrap_or_default();
                add(cell.get_position(), cell.get_value(), format)?;
            }
        }
        Pass::Formulas(meter) => {
            let visit = |position, value: &DataRef| add(position, value, NumberFormat::Plain);
            let uncalculated =
                uncalculated(source, workbook, name, meter, &mut used.formulas, visit)?;
            cells.mark_uncalculated(&uncalculated);
        }
    }
    Ok(cells)
}

/// A sheet's uncalculated formulas and merged cells. It looks at the formulas if it is given their
/// count so far.
fn structure(
    source: &Source,
    workbook: &mut XlsxReader,
    name: &str,
    meter: &Meter,
    formulas: Option<&mut usize>,
) -> Result<Structure, Error> {
    let mut structure = Structure::default();
    if let Some(count) = formulas {
        structure.uncalculated = uncalculated(source, workbook, name, meter, count, |_, _| Ok(()))?;
    }
    if meter.survey.has_merges {
        structure.merges = workbook.merge_cells_by_sheet_name(name).map_err(|_| damaged(source))?;
    }
    Ok(structure)
}

/// Visits a sheet's cells, and lists the formulas that have no result.
///
/// A library that writes a formula saves no value for it, or else a zero or an empty text. Those are
/// believed only if the workbook shows no such writer, and a zero only if its column has another number.
fn uncalculated(
    source: &Source,
    workbook: &mut XlsxReader,
    name: &str,
    meter: &Meter,
    count: &mut usize,
    mut visit: impl FnMut(Coordinates, &DataRef) -> Result<(), Error>,
) -> Result<Vec<Coordinates>, Error> {
    let mut reader = workbook.worksheet_cells_reader(name).map_err(|_| damaged(source))?;
    let (survey, part) = (meter.survey, meter.part().ok_or_else(|| damaged(source))?);
    let mut reach = Reach::default();
    let (mut found, mut zeros) = (Vec::new(), Vec::new());
    let mut with_numbers = HashSet::default();
    while let Some(cell) = reader.next_cell_with_formula_metadata().map_err(|_| damaged(source))? {
        let (position, value) = (cell.pos, cell.value);
        let is_formula = cell.formula.is_some() || reach.covers(position);
        if is_formula {
            *count += part.arrays.get(&position).map_or(1, |last| reach.add(position, *last));
            source.check_size(*count * CELL_BYTES)?;
        }
        visit(position, &value)?;
        let number = match &value {
            DataRef::Float(number) => Some(*number),
            DataRef::Int(number) => Some(*number as f64),
            DataRef::DateTime(moment) => Some(moment.as_f64()),
            _ => None,
        };
        match (&value, number) {
            (_, Some(number)) if number != 0.0 => drop(with_numbers.insert(position.1)),
            _ if !is_formula => {}
            (_, Some(_)) => zeros.push(position),
            (DataRef::Empty, _) => found.push(position),
            (DataRef::String(text), _) if text.is_empty() && survey.is_stale() => {
                found.push(position)
            }
            _ => {}
        }
    }
    zeros.retain(|(_, column)| survey.is_stale() || !with_numbers.contains(column));
    Ok([found, zeros].concat())
}
