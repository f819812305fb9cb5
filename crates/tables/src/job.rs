//! Reads a program's public data: the labels of its axes, its maps and its parameters.

use crate::{
    Error, Labels, Source,
    column::{Keys, Numbers, new_label},
    sheet::{Rows, Sheet, Text, find},
};
use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;
use std::slice;
use tidewater_program::{
    ArrayDeclaration, Declarations, Job, MapDeclaration, Plan, compile, declarations,
    library::{self, Disclosure},
};
use unicode_normalization::UnicodeNormalization;

/// The most entries in one axis, map or parameter, and so the most cells in a catalogue.
pub const MAX_ENTRIES: usize = 1 << 22;
/// More warnings than this would hide the rest of a preview.
const MAX_WARNINGS: usize = 10;

/// Reads a catalogue, with the columns `cell,group,limit`, into the clearing job.
pub fn read_catalogue(catalogue: &Source, disclosure: Disclosure) -> Result<Job, Error> {
    let texts = [Text::decode(catalogue)?];
    find(&texts, &["cell", "group", "limit"])?;
    let program = library::clearing(disclosure, vec![], vec![], vec![], vec![]).source;
    read(program, &[], &texts, Sign::NotNegative)
}

/// Reads a program's public data from tables, each found by its columns in the first file that has
/// them. `banks` are the members' names, which label the axes `bank` and `peer`.
///
/// An axis takes its labels, in order of first appearance, from the first map or parameter over it.
pub fn read_job(program: &str, banks: &[String], tables: &[Source]) -> Result<Job, Error> {
    let texts = tables.iter().map(Text::decode).collect::<Result<Vec<_>, _>>()?;
    read(program.into(), banks, &texts, Sign::Any)
}

/// Reads a program's file and its tables, and compiles it for these banks.
pub fn plan_program(program: &Source, banks: &[String], tables: &[Source]) -> Result<Plan, Error> {
    let locate = |error: tidewater_program::Error| Error {
        line: Some(error.line.into()),
        ..program.error(error.cause)
    };
    let source = program.text()?;
    // `read_job` would find the same faults, but knows no file name to give them.
    declarations(&source).map_err(locate)?;
    compile(read_job(&source, banks, tables)?.into(), banks.len()).map_err(locate)
}

/// Warnings of groups that differ only in case, in a final period or in how Unicode spells them.
///
/// Identifiers are opaque, so such a job is valid. But a group is made by merely naming it, so a
/// slip of the keyboard splits one in two and hides its breach. Only the first few are reported.
pub fn lookalikes(plan: &Plan) -> Vec<String> {
    let mut warnings = Vec::new();
    for (axis, labels) in &plan.job().axes {
        if !plan.declarations().maps.iter().any(|map| map.to == *axis) {
            continue;
        }
        let mut seen = HashMap::default();
        for label in labels {
            let look: String =
                label.trim_end_matches('.').nfkc().flat_map(char::to_lowercase).collect();
            if let Some(twin) = seen.insert(look, label) {
                warnings.push(format!(
                    "{axis} {twin:?} and {axis} {label:?} look alike, but count as two"
                ));
            }
            if warnings.len() == MAX_WARNINGS {
                return warnings;
            }
        }
    }
    warnings
}

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Any,
    NotNegative,
}

fn read(source: String, banks: &[String], texts: &[Text], sign: Sign) -> Result<Job, Error> {
    let refuse = |line, cause| Error { file: "the program".into(), line, cause };
    let declared =
        declarations(&source).map_err(|error| refuse(Some(error.line.into()), error.cause))?;
    let mut job = Job { source, ..Job::default() };
    for axis in &declared.axes {
        if axis.len.is_none() {
            job.axes.insert(axis.name.clone(), read_axis(&axis.name, &declared, texts)?);
        }
    }
    for map in &declared.maps {
        let values = read_map(map, &Labels { job: &job, declared: &declared, banks }, texts)?;
        job.maps.insert(map.name.clone(), values);
    }
    for param in &declared.params {
        let labels = Labels { job: &job, declared: &declared, banks };
        let values = read_param(param, &labels, texts, sign)?;
        job.params.insert(param.name.clone(), values);
    }
    Ok(job)
}

/// The columns of an array: one for each axis, then its values.
pub(crate) fn columns(array: &ArrayDeclaration) -> Vec<&str> {
    array.axes.iter().chain([&array.name]).map(String::as_str).collect()
}

/// The columns of a map: its two axes, or its own name for the second if that would be ambiguous.
fn map_columns<'a>(map: &'a MapDeclaration, declared: &Declarations) -> [&'a str; 2] {
    let alike = declared.maps.iter().filter(|other| other.from == map.from && other.to == map.to);
    [&map.from, if map.from == map.to || alike.count() > 1 { &map.name } else { &map.to }]
}

fn read_axis(axis: &str, declared: &Declarations, texts: &[Text]) -> Result<Vec<String>, Error> {
    // Asking for a whole header keeps a title that merely mentions the axis from passing for one.
    let maps = || declared.maps.iter().map(|map| (map, map_columns(map, declared).to_vec()));
    let sources = maps().filter(|(map, _)| map.from == axis).map(|(_, header)| (header, 0));
    let params = declared
        .params
        .iter()
        .filter_map(|param| Some((columns(param), param.axes.iter().position(|own| own == axis)?)));
    let targets = maps().filter(|(map, _)| map.to == axis).map(|(_, header)| (header, 1));
    let (header, column) = sources.chain(params).chain(targets).next().unwrap_or((vec![axis], 0));

    let sheet = find(texts, &header)?;
    let (mut rows, mut labels) = (sheet.rows(), IndexSet::<String, RandomState>::default());
    while rows.advance()? {
        let label = new_label(&rows, column, axis)?;
        if labels.contains(label) {
            continue;
        }
        if labels.len() == MAX_ENTRIES {
            return Err(rows.error(format!("this {axis} is past the limit of {MAX_ENTRIES}")));
        }
        labels.insert(label.to_owned());
    }
    if labels.is_empty() {
        return Err(sheet.text.source.error(format!("has no rows; list at least one {axis}")));
    }
    Ok(labels.into_iter().collect())
}

fn read_map(map: &MapDeclaration, labels: &Labels, texts: &[Text]) -> Result<Vec<u32>, Error> {
    let sheet = find(texts, &map_columns(map, labels.declared))?;
    let keys = Keys::new(slice::from_ref(&map.from), labels, &sheet, 0)?;
    let targets = Keys::new(slice::from_ref(&map.to), labels, &sheet, 1)?;
    read_each_once(&sheet, &keys, &map.to, |rows| Ok(targets.read(rows)? as u32))
}

fn read_param(
    param: &ArrayDeclaration,
    labels: &Labels,
    texts: &[Text],
    sign: Sign,
) -> Result<Vec<i128>, Error> {
    let sheet = find(texts, &columns(param))?;
    let keys = Keys::new(&param.axes, labels, &sheet, 0)?;
    let numbers = Numbers::new(&sheet, param.axes.len(), &param.name, param.scale);
    read_each_once(&sheet, &keys, &param.name, |rows| match numbers.read(rows)? {
        ..0 if sign == Sign::NotNegative => {
            Err(rows.error(format!("the {} is negative; give its size", param.name)))
        }
        value => Ok(value),
    })
}

/// Public data has no default, so each position needs exactly one row.
fn read_each_once<T>(
    sheet: &Sheet,
    keys: &Keys,
    name: &str,
    value: impl Fn(&Rows) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    let mut found: Vec<_> = (0..keys.len()).map(|_| None).collect();
    let mut rows = sheet.rows();
    while rows.advance()? {
        let position = keys.read(&rows)?;
        if let Some((_, first)) = found[position].replace((value(&rows)?, rows.offset)) {
            let (place, first) = (keys.describe(position), sheet.text.line(first));
            let cause = format!("line {first} already gives the {name}{place}; keep one row");
            return Err(rows.error(cause));
        }
    }
    let absent = |position| format!("no row gives the {name}{}", keys.describe(position));
    let entries = found.into_iter().enumerate().map(|(position, entry)| match entry {
        Some((value, _)) => Ok(value),
        None => Err(sheet.text.source.error(absent(position))),
    });
    entries.collect()
}
