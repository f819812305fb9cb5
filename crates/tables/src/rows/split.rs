//! Refuses a number that an unquoted comma has split, in a row that still has the header's width.
//!
//! A row that leaves out its last field has room for the piece: under `cell,amount,note`, the row
//! `a,1,234.50` may be 1 with a note. Only other rows can show that the column has such values.

use super::{Rows, shape::goes_on};
use crate::{DecimalMark, Error, decimal, numbers::Numbers, sheet::Sheet};

#[derive(Clone, Copy)]
enum Shape {
    Whole,
    Decimal,
    /// As `007` or `000.50`.
    Padded,
    Text,
}

impl Shape {
    fn of(field: &str) -> Option<Self> {
        Some(match field.as_bytes() {
            [] => return None,
            _ if !decimal::is_number(field) => Self::Text,
            [b'0', b'0'..=b'9', ..] => Self::Padded,
            _ if field.contains(['.', ',']) => Self::Decimal,
            _ => Self::Whole,
        })
    }
}

/// For each shape, where a column first has it.
#[derive(Clone, Default)]
struct Shapes {
    /// In a row that no comma can have split.
    sure: [Option<usize>; 4],
    doubtful: [Option<usize>; 4],
}

impl Shapes {
    fn is_shown(&self) -> bool {
        self.doubtful.iter().zip(self.sure).all(|(own, sure)| own.is_none() || sure.is_some())
    }
}

/// The table's last column has its numbers. `needed` are the places that every row of the file must
/// fill, and `optional` those of numbers that it may.
pub(crate) fn check_split(
    sheet: &Sheet,
    needed: &[usize],
    optional: &[usize],
) -> Result<(), Error> {
    let Some(&[place]) = sheet.places.last().map(Vec::as_slice) else { return Ok(()) };
    let next = place + 1;
    if sheet.separator != b','
        || sheet.text.sheet.is_some()
        || next >= sheet.named
        || needed.iter().any(|at| *at >= next)
        || sheet.ignores(&sheet.fields[next])
    {
        return Ok(());
    }
    let mark = Numbers::new(sheet, sheet.places.len() - 1, "", 0).mark();
    let mut columns = vec![Shapes::default(); sheet.named - next];
    // A column that is read has whole numbers. Beside whole ones, it may have decimals too.
    let is_read = optional.contains(&next);
    if is_read {
        columns[0].sure[Shape::Whole as usize] = Some(0);
    }
    // First the doubtful rows, and then the others until they have shown each of those shapes.
    for is_doubtful in [true, false] {
        let mut rows = sheet.rows();
        while (is_doubtful || !columns.iter().all(Shapes::is_shown)) && rows.next_record()? {
            // A row of another width is refused for that.
            let fits = (sheet.named..=sheet.fields.len()).contains(&rows.width());
            if !fits || rows.may_spill_into(next, mark) != is_doubtful {
                continue;
            }
            if is_read && !is_doubtful && matches!(Shape::of(rows.at(place)), Some(Shape::Whole)) {
                columns[0].sure[Shape::Decimal as usize] = Some(0);
            }
            for (at, column) in (next..).zip(&mut columns) {
                let Some(shape) = Shape::of(rows.at(at)) else { continue };
                let seen = if is_doubtful { &mut column.doubtful } else { &mut column.sure };
                seen[shape as usize].get_or_insert(rows.offset);
            }
        }
    }
    // A value is out of place if it is new to its column, and could be from the one before.
    let strays = columns.iter().enumerate().flat_map(|(at, column)| {
        let before = at.checked_sub(1).map(|before| &columns[before]);
        let is_stray = move |shape: &usize| {
            column.sure[*shape].is_none() && before.is_none_or(|own| own.sure[*shape].is_some())
        };
        (0..column.sure.len()).filter(is_stray).filter_map(|shape| column.doubtful[shape])
    });
    let Some(offset) = strays.min() else { return Ok(()) };
    let name = &sheet.fields[next];
    let cause = format!(
        "a comma may have split a value, and put a number into the column {name:?}; put quotes \
         around any value that contains ',', or give --ignore '{name}' if that number is its own"
    );
    Err(sheet.text.error(offset, cause))
}

impl Rows<'_> {
    /// Whether a loose comma may have moved the wanted number, or its end, to this place. Only
    /// numbers can move unnoticed.
    fn may_spill_into(&self, next: usize, mark: DecimalMark) -> bool {
        let is_key = |at: usize| self.sheet.used_places().any(|used| used == at) && at + 1 < next;
        let line = &self.sheet.text.content[self.offset..self.position()];
        for right in (1..=next).rev() {
            let pair = [&self.record[right - 1], &self.record[right]];
            let is_number = decimal::is_number(self.at(right));
            let is_loose = match is_number {
                true => !is_key(right - 1) && decimal::has_mark(pair.join(",").trim(), mark),
                false => right < next - 1 && goes_on(self.sheet, pair[1]),
            };
            if is_loose && line.contains(&pair.join(",")) {
                return true;
            }
            if !is_number || is_key(right - 1) {
                break;
            }
        }
        false
    }
}
