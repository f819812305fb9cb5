//! Tells which rows have an id of their own. Such a row is a position, even if it is the sum of others.
//!
//! A column's name is not used, since it may be in any language. An id is a code with a digit, which
//! looks like most of its column and which no row near it repeats.

use crate::{days::Moment, rows::Rows, sheet::Sheet, words::is_total};
use foldhash::HashMap;
use std::hash::Hash;

/// How many rows are compared with each other.
pub(crate) const BLOCK_ROWS: usize = 4096;
/// How many of the columns that are not read are looked at.
const MAX_COLUMNS: usize = 64;
/// The longest id.
const MAX_ID_BYTES: usize = 80;
/// Codes of one length are alike from this length on, as ISINs and UUIDs are.
const LONG_CODE: usize = 8;
/// How many neighbours a number is tried as the sum of.
const MAX_ADDENDS: usize = 64;

/// What a row's columns say of its id. Of several columns, the last of these variants holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Id {
    Unknown,
    /// The row has the next of 1, 2, 3 and so on, which an export may give to its totals too.
    Numbered,
    /// The row is blank where other rows have ids.
    Blank,
    /// The row has a word, such as `Result`, where other rows have ids.
    Word,
    /// The row has one of some rising numbers, which may be those of trades or of a report's lines.
    Rising,
    Own,
}

/// Some rows that follow one another, by the columns that are not read.
pub(crate) struct Block {
    /// Each column's place, and its field in each row.
    pub columns: Vec<(usize, Vec<String>)>,
    pub ids: Vec<Id>,
    /// Whether each row has a blank or a word in some column of ids.
    pub lacks_id: Vec<bool>,
}

impl Block {
    /// Reads the rows that start at these rising offsets.
    pub fn read(sheet: &Sheet, offsets: &[usize]) -> Self {
        let places = sheet.unread().take(MAX_COLUMNS);
        let mut columns: Vec<_> = places.map(|(place, _)| (place, Vec::new())).collect();
        let end = sheet.text.content.len();
        let mut rows = Rows::new(sheet, *offsets.first().unwrap_or(&end)..end, sheet.separator);
        for offset in offsets {
            while rows.next_record() == Ok(true) && rows.offset < *offset {}
            columns.iter_mut().for_each(|(place, fields)| fields.push(rows.at(*place).into()));
        }
        let mut ids = vec![Id::Unknown; offsets.len()];
        let mut lacks_id = vec![false; offsets.len()];
        for (place, fields) in &columns {
            // A data frame's index has no name, or one like `__index_level_0__`.
            let name = &sheet.fields[*place];
            let is_index = name.is_empty() || name.starts_with("__") || name == "Unnamed: 0";
            for (at, own) in ids_in(fields, is_index).into_iter().enumerate() {
                ids[at] = own.max(ids[at]);
                lacks_id[at] |= matches!(own, Id::Blank | Id::Word);
            }
        }
        Self { columns, ids, lacks_id }
    }
}

/// What one column says of each row. It is empty unless the column holds ids.
fn ids_in(fields: &[String], is_index: bool) -> Vec<Id> {
    // A column of whole numbers becomes one of floats once a row is blank.
    let codes: Vec<_> = (fields.iter().map(|field| field.strip_suffix(".0").unwrap_or(field)))
        .map(|field| Some(field).filter(|field| is_code(field)))
        .collect();
    let filled = || codes.iter().flatten().copied();
    let count = filled().count();
    let repeats = tally(filled());
    let singles = repeats.values().filter(|times| **times == 1).count();
    if count < 2 || count * 3 < fields.len() || singles * 2 < count {
        return Vec::new();
    }
    let numbers: Option<Vec<u128>> = filled().map(|code| code.parse().ok()).collect();
    let (shapes, lengths) = (tally(filled().map(shape)), tally(filled().map(str::len)));
    let mut is_counter = false;
    if let Some(numbers) = &numbers {
        // Quantities are whole numbers too, but they neither rise nor have one length.
        let has_one_length = lengths.len() == 1 && filled().all(|code| code.len() > 3);
        if is_index || !(has_one_length || numbers.is_sorted()) {
            return Vec::new();
        }
        is_counter = numbers.windows(2).all(|pair| pair[1].checked_sub(pair[0]) == Some(1))
            && (numbers[0] <= 2 || (fields.len() == BLOCK_ROWS && lengths.len() > 1));
    }
    // A number that every row has may be its line's. One that some rows lack is a trade's.
    let is_rising = count == fields.len() && numbers.as_ref().is_some_and(|all| all.is_sorted());
    let own = if is_rising { Id::Rising } else { Id::Own };
    let mut seen = 0;
    let id = |(code, field): (&Option<&str>, &String)| {
        let Some(code) = *code else {
            return match field {
                _ if crate::words::is_missing(field) => Id::Blank,
                _ if field.contains(char::is_numeric) => Id::Unknown,
                _ => Id::Word,
            };
        };
        seen += 1;
        let is_alike = shapes[&shape(code)] * 2 > count
            || (code.len() >= LONG_CODE && !code.contains(' ') && lengths[&code.len()] * 2 > count);
        match &numbers {
            _ if is_counter => Id::Numbered,
            Some(numbers) if sums_its_neighbours(numbers, seen - 1) => Id::Unknown,
            _ if is_alike && repeats[code] == 1 => own,
            _ => Id::Unknown,
        }
    };
    codes.iter().zip(fields).map(id).collect()
}

/// Whether a field may be an id. A price, a date and `Total 2` are none.
fn is_code(field: &str) -> bool {
    field.len() <= MAX_ID_BYTES
        && field.contains(|c: char| c.is_ascii_digit())
        && !field.starts_with('-')
        && field.chars().all(|c| c.is_alphanumeric() || "-_/# ".contains(c))
        && !field.split(|c: char| !c.is_alphabetic()).any(is_total)
        && Moment::of(field, None).is_none()
}

/// What `T1` and `T10` have in common, or `FX-1` and `SWAP-27`. `Result1` has another shape.
fn shape(code: &str) -> Vec<u8> {
    let class = |byte: &u8| match byte {
        b'0'..=b'9' => b'9',
        b'A'..=b'Z' => b'A',
        other => *other,
    };
    let runs = code.as_bytes().chunk_by(|left, right| class(left) == class(right));
    runs.flat_map(|run| match class(&run[0]) {
        b'9' => b"9",
        b'A' if run.len() <= 4 => b"A",
        _ => run,
    })
    .copied()
    .collect()
}

/// A row of totals adds up the quantities too.
fn sums_its_neighbours(numbers: &[u128], at: usize) -> bool {
    let is_sum = |others: &mut dyn Iterator<Item = &u128>| {
        let sums = others.take(MAX_ADDENDS).scan(0u128, |sum, number| {
            *sum = sum.saturating_add(*number);
            (*sum <= numbers[at]).then_some(*sum)
        });
        sums.last() == Some(numbers[at])
    };
    is_sum(&mut numbers[..at].iter().rev()) || is_sum(&mut numbers[at + 1..].iter())
}

/// How often each value occurs.
pub(crate) fn tally<T: Hash + Eq>(values: impl Iterator<Item = T>) -> HashMap<T, usize> {
    let mut counts = HashMap::default();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

/// The ids of a table's rows. They are worked out only around the rows that are asked for.
pub(crate) struct Ids<'a> {
    sheet: &'a Sheet<'a>,
    /// Where each row that the filters keep starts.
    offsets: Option<Vec<usize>>,
    blocks: HashMap<usize, Vec<Id>>,
}

impl<'a> Ids<'a> {
    pub fn new(sheet: &'a Sheet) -> Self {
        Self { sheet, offsets: None, blocks: HashMap::default() }
    }

    /// The id of the row that starts at this offset.
    pub fn of(&mut self, offset: usize) -> Id {
        let offsets = self.offsets.get_or_insert_with(|| {
            let mut rows = self.sheet.rows();
            std::iter::from_fn(|| (rows.advance() == Ok(true)).then_some(rows.offset)).collect()
        });
        let Ok(row) = offsets.binary_search(&offset) else { return Id::Unknown };
        // The last block reaches back, so that it has enough rows to compare.
        let start = (row - row % BLOCK_ROWS).min(offsets.len().saturating_sub(BLOCK_ROWS));
        let block = &offsets[start..offsets.len().min(start + BLOCK_ROWS)];
        self.blocks.entry(start).or_insert_with(|| Block::read(self.sheet, block).ids)[row - start]
    }
}
