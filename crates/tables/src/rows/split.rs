//! Refuses a number that an unquoted comma has split, in a row that still has the header's width.
//!
//! A row that leaves out its last field has room for the piece: under `cell,amount,note`, the row
//! `a,1,234.50` may be 1 with a note. Only other rows can show that the column has such values.

use super::{Rows, shape::goes_on};
use crate::{
    DecimalMark, Error, Splits, decimal, numbers::Numbers, sheet::Sheet, words::is_same_word,
};

/// The most commas that are looked for in one number.
const MAX_COMMAS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum LineShape {
    Blank,
    Text,
    Whole,
    Decimal,
    /// As `007` or `000.50`.
    Padded,
}

impl LineShape {
    const NUMBERS: [Self; 3] = [Self::Whole, Self::Decimal, Self::Padded];

    fn of(field: &str) -> Self {
        match field.as_bytes() {
            [] => Self::Blank,
            _ if !decimal::is_number(field) => Self::Text,
            [b'0', b'0'..=b'9', ..] => Self::Padded,
            _ if field.contains(['.', ',']) => Self::Decimal,
            _ => Self::Whole,
        }
    }

    fn is_number(self) -> bool {
        Self::NUMBERS.contains(&self)
    }
}

/// A bit for the length of a field up to its decimal mark.
fn length(field: &str) -> u64 {
    1 << field.find(['.', ',']).unwrap_or(field.len()).min(62)
}

/// The lengths of each shape that a column has in rows that no comma can have split.
#[derive(Clone, Copy, Default)]
struct Shown([u64; 5]);

impl Shown {
    fn add(&mut self, field: &str) {
        self.0[LineShape::of(field) as usize] |= length(field);
    }

    fn add_any(&mut self, shape: LineShape) {
        self.0[shape as usize] = u64::MAX;
    }

    fn has(self, shape: LineShape) -> bool {
        self.0[shape as usize] != 0
    }

    /// Whether it has this field's shape at about its length, as `99.50` is to `101.25`. A spreadsheet
    /// drops the zeros of `403.00`.
    fn has_like(self, field: &str) -> bool {
        let (own, shape) = (length(field), LineShape::of(field));
        let decimals =
            if shape == LineShape::Whole { self.0[LineShape::Decimal as usize] } else { 0 };
        (self.0[shape as usize] | decimals) & (own >> 1 | own | own << 1) != 0
    }

    /// Whether its values of this field's shape are all of one length, as ids are, and far longer.
    fn has_longer_ids(self, field: &str) -> bool {
        let lengths = self.0[LineShape::of(field) as usize];
        lengths.is_power_of_two() && lengths > length(field) << 1
    }

    /// Whether its whole numbers all have this one's width, as the codes `001` and `120` do.
    fn has_codes_like(self, field: &str) -> bool {
        field.bytes().all(|byte| byte.is_ascii_digit())
            && self.0[LineShape::Whole as usize] | self.0[LineShape::Padded as usize]
                == length(field)
    }

    /// Whether the column has values, and only of another kind: text for a number, or the reverse,
    /// or any for a blank.
    fn clashes(self, shape: LineShape) -> bool {
        let has_numbers = LineShape::NUMBERS.into_iter().any(|own| self.has(own));
        let has_kind = if shape.is_number() { has_numbers } else { self.has(shape) };
        !has_kind && (has_numbers || self.has(LineShape::Text))
    }
}

/// Whether a doubtful row is to be read as it stands: its values are like the others', or they fit
/// their columns and would not if its leading numbers were pieces of the amount. A row added by hand
/// may fit badly too, so those numbers must then be like their columns' own. A piece is never an id.
fn stands(fields: &[&str], columns: &[Shown]) -> bool {
    if columns[0].has_longer_ids(fields[0]) {
        return false;
    }
    let shapes = Vec::from_iter(fields.iter().map(|field| LineShape::of(field)));
    let clashes =
        |pieces: usize| shapes[pieces..].iter().zip(columns).any(|(it, own)| own.clashes(*it));
    let numbers = shapes.iter().take_while(|shape| shape.is_number()).count();
    let is_usual = |((shape, own), field): ((&LineShape, &Shown), &&str)| {
        *shape == LineShape::Blank || own.has(*shape) || own.has_codes_like(field)
    };
    shapes.iter().zip(columns).zip(fields).all(is_usual)
        || (fields[..numbers].iter().zip(columns).all(|(field, own)| own.has_like(field))
            && !clashes(0)
            && (1..=numbers.min(MAX_COMMAS)).all(clashes))
}

/// The table's last column has its numbers. `needed` are the places that every row of the file must
/// fill, and `optional` those of numbers that it may. `code_digits` is the width that a layout pins for
/// the column after the numbers.
pub(crate) fn check_split(
    sheet: &Sheet,
    needed: &[usize],
    optional: &[usize],
    code_digits: Option<usize>,
) -> Result<(), Error> {
    let Some(&place) = sheet.places.last().and_then(|it| it.iter().max()) else { return Ok(()) };
    let next = place + 1;
    if sheet.separator != b','
        || sheet.text.is_typed
        || next >= sheet.named
        || needed.iter().any(|at| *at >= next)
        || sheet.reading().splits == Some(Splits::None)
    {
        return Ok(());
    }
    let mark = Numbers::new(sheet, sheet.places.len() - 1, "", 0).mark();
    // A row of another width is refused for that.
    let fits = |rows: &Rows| (sheet.named..=sheet.fields.len()).contains(&rows.width());
    let is_doubtful = |rows: &Rows| fits(rows) && rows.may_spill_into(next, mark);
    if first_row(sheet, is_doubtful)?.is_none() {
        return Ok(());
    }
    let mut columns = vec![Shown::default(); sheet.named - next];
    // A column that is read has whole numbers. Beside whole ones, it may have decimals too.
    let is_read = optional.contains(&next);
    if is_read {
        columns[0].add_any(LineShape::Whole);
    }
    code_digits.iter().for_each(|width| columns[0].add(&"1".repeat(MAX_COMMAS.min(*width))));
    let mut rows = sheet.rows();
    while rows.next_record()? {
        if fits(&rows) && !is_doubtful(&rows) {
            (next..).zip(&mut columns).for_each(|(at, own)| own.add(rows.at(at)));
            if is_read && LineShape::of(rows.at(place)) == LineShape::Whole {
                columns[0].add_any(LineShape::Decimal);
            }
        }
    }
    let is_split = |rows: &Rows| {
        is_doubtful(rows)
            && !stands(&Vec::from_iter((next..sheet.named).map(|at| rows.at(at))), &columns)
    };
    let Some(offset) = first_row(sheet, is_split)? else { return Ok(()) };
    let name = sheet.name_at(next);
    let cause = format!(
        "a comma may have split a value, and put a number into the column {name:?}; put quotes \
         around any value that contains ',', or give --splits none if that number is its own"
    );
    Err(sheet.text.error(offset, cause))
}

fn first_row(sheet: &Sheet, is_it: impl Fn(&Rows) -> bool) -> Result<Option<usize>, Error> {
    let mut rows = sheet.rows();
    while rows.next_record()? {
        if is_it(&rows) {
            return Ok(Some(rows.offset));
        }
    }
    Ok(None)
}

impl Rows<'_> {
    /// Whether the end of the amount may have pushed the row's label to the right.
    pub fn may_have_shifted(&self, numbers: &Numbers, is_label: impl Fn(&str) -> bool) -> bool {
        let sheet = self.sheet;
        let next = sheet.places.last().and_then(|it| it.iter().max()).map_or(0, |last| last + 1);
        sheet.separator == b','
            && !sheet.text.is_typed
            && sheet.reading().splits != Some(Splits::None)
            && sheet.places.iter().flatten().any(|place| *place >= next)
            && sheet.unread().any(|(place, _)| place > next && is_label(self.at(place)))
            && self.may_spill_into(next, numbers.mark())
    }

    /// Whether loose commas may have moved the wanted number, or its end, to this place. Only numbers
    /// can move unnoticed, and an option that finds its value there shows that none has.
    fn may_spill_into(&self, next: usize, mark: DecimalMark) -> bool {
        let is_number = |at: usize| self.is_amount(at);
        let mut filters = self.sheet.filters.iter().filter(|filter| filter.place == next);
        let mut constants = self.sheet.constants.iter().filter(|(place, _)| *place == next);
        if !is_number(next)
            || filters.any(|filter| filter.keeps(self.at(next)))
            || constants.any(|(_, value)| is_same_word(self.at(next), value))
        {
            return false;
        }
        let is_key = |at: usize| at + 1 < next && self.sheet.used_places().any(|used| used == at);
        for left in (0..next).rev().take(MAX_COMMAS) {
            let mut joined = self.record[left].to_owned();
            if left + 1 < next && !is_number(left + 1) {
                joined.extend([",", &self.record[left + 1]]);
                return goes_on(self.sheet, &self.record[left + 1]) && self.has_unquoted(&joined);
            }
            if is_key(left) {
                break;
            }
            // In `12,34,567` only all three pieces are a number.
            for right in (left + 1..self.width()).take(MAX_COMMAS).take_while(|at| is_number(*at)) {
                joined.extend([",", &self.record[right]]);
                // A number that starts before the amount has moved the amount by its commas.
                if (left + 1 == next || is_number(next - 1 + right - left))
                    && decimal::has_mark(&self.without_symbol(joined.trim()), mark)
                    && self.has_unquoted(&joined)
                {
                    return true;
                }
            }
        }
        false
    }

    /// Whether the row's line has these fields just so.
    fn has_unquoted(&self, fields: &str) -> bool {
        format!(",{},", self.line()).contains(&format!(",{fields},"))
    }
}
