//! Tells a footer's total from a last row whose label is blank.

use super::Rows;
use crate::{
    Error, Rounding,
    decimal::is_number,
    entries::{Sum, rarity},
    filter::{Filter, Match},
    ids::{BLOCK_ROWS, Block, Id},
    numbers::Numbers,
    rounding::Unrounded,
    words::is_total,
};
use std::{cell::LazyCell, collections::VecDeque};

/// A line that is filled like a row is a total if chance would give its amount once in 2 to this power.
const SURE_BITS: f32 = 10.0;

impl Rows<'_> {
    /// Refuses a line of the footer that a walk has ended at, if it has more than an amount and is no
    /// sum of the rows above. `net` is that of the rows that were read, with their sides. If its lines
    /// `are_counted` by a layout, one more or less shows there.
    pub fn check_footer(
        &self,
        numbers: &Numbers,
        net: Option<Unrounded>,
        are_counted: bool,
    ) -> Result<(), Error> {
        if self.notices == 0 {
            return Ok(());
        }
        let above = LazyCell::new(|| self.sums_above(numbers));
        let last_rows = LazyCell::new(|| self.last_rows(numbers));
        let check = |line: &Rows| {
            // Any hedge has the gross of the row that it offsets, and any small amount may be a count.
            let is_label = |it: &str| it.split(' ').count() <= 2 && it.split(' ').any(is_total);
            let says_total = line.details().any(|(_, field)| is_label(field));
            let is_sum = |own: Unrounded| {
                let ways = [Rounding::HalfEven, Rounding::HalfUp].into_iter();
                let mut ways = ways.chain(self.sheet.reading().round);
                let both = |it: &Above| [it.net, it.gross.filter(|_| says_total)];
                let sums = || above.iter().flat_map(both).chain([net]).flatten();
                ways.any(|way| sums().any(|sum| sum.round(way) == own.round(way)))
            };
            let is_count = || {
                let amount = line.field(self.sheet.places.len() - 1);
                says_total && above.iter().any(|it| amount.parse() == Ok(it.rows))
            };
            let is_footer = || {
                !line.details().any(|(place, field)| is_next_id(field, self.first_kept(place)))
                    && (numbers.read_unrounded(line).is_ok_and(is_sum) || is_count())
                    && (says_total || are_counted || !line.is_like(&last_rows, numbers))
            };
            // A file that is cut after a row without its label has the right count of such lines.
            let is_bare =
                are_counted && line.details().next().is_none() && line.has_amount_and_no_total();
            if is_bare && self.total_lines() == 1 {
                let amount = line.field(self.sheet.places.len() - 1);
                let is_total = |own: Unrounded| {
                    let sums =
                        above.iter().flat_map(|it| [it.net, it.gross]).chain([net]).flatten();
                    let rows = u32::try_from(above[0].rows).unwrap_or(u32::MAX);
                    { sums }.any(|sum| Sum { rows, amount: sum.fine() }.is(own.fine()))
                        || above.iter().any(|it| amount.parse() == Ok(it.rows))
                        || is_sum(own)
                };
                return match numbers.read_unrounded(line).map_or(true, is_total) {
                    true => Ok(()),
                    false => Err(line.error(
                        "this line has no label and is not the total of the rows, so the file may be \
                         cut short; fill in its label, or for a total make it Total or give --expect-net",
                    )),
                };
            }
            if !line.may_be_unlabelled_row() || is_footer() {
                return Ok(());
            }
            Err(line.error(
                "this line has an amount and more, as a row has, but its label is blank; fill that \
                 in, or for a total make it Total or give --expect-net",
            ))
        };
        check(self)?;
        self.lines_left().try_for_each(|(_, mut line)| match line.next_record()? {
            true => check(&line),
            false => Ok(()),
        })
    }

    /// How many lines of the footer that a walk has ended at have an amount.
    pub fn total_lines(&self) -> usize {
        let mut count = 0;
        for (_, mut line) in self.lines_left().take_while(|_| self.notices > 0) {
            count += usize::from(line.next_record() == Ok(true) && line.has_amount());
        }
        count
    }

    /// Where the last rows above this line start, and their amounts.
    fn last_rows(&self, numbers: &Numbers) -> (Vec<usize>, Vec<i128>) {
        let (mut rows, mut last) = (self.sheet.rows(), VecDeque::new());
        while rows.advance() == Ok(true) && rows.offset < self.offset {
            let Ok(amount) = numbers.read_unrounded(&rows) else { continue };
            last.drain(..usize::from(last.len() == BLOCK_ROWS));
            last.push_back((rows.offset, amount.fine()));
        }
        last.into_iter().unzip()
    }

    /// Whether a line that has the rows' net is one of them all the same. It is if it has an id of its
    /// own. It may be if it is filled as they all are, and then only its digits can show a total.
    fn is_like(&self, (offsets, amounts): &(Vec<usize>, Vec<i128>), numbers: &Numbers) -> bool {
        let block = Block::read(self.sheet, &[&offsets[..], &[self.offset]].concat());
        match block.ids[offsets.len()] {
            Id::Own | Id::Rising | Id::Numbered => return true,
            Id::Blank | Id::Word => return false,
            Id::Unknown => {}
        }
        let (mut is_open, mut repeats_a_row) = (false, false);
        for (place, fields) in &block.columns {
            let (own, above) = fields.split_last().expect("this line is in the block");
            if own.is_empty() {
                if above.iter().all(|field| !field.is_empty()) {
                    return false;
                }
                continue;
            }
            // A total may have the latest date or the largest price, but not one row's trader.
            let has_digit = |field: &String| field.contains(char::is_numeric);
            let varies = above.iter().any(|field| *field != above[0]);
            repeats_a_row |= varies && !has_digit(own) && above.contains(own);
            let kind = |field: &String| {
                (has_digit(field), is_number(field), has_digit(field) && field.contains([' ', '-']))
            };
            is_open |= self.sheet.used_places().all(|used| used != *place)
                && above.iter().any(|field| kind(field) == kind(own))
                && (!has_digit(own) || is_number(own) || !above.contains(own));
        }
        let amount = numbers.read_unrounded(self).map_or(0, Unrounded::fine);
        repeats_a_row || (is_open && rarity(amount, amounts, 0) < SURE_BITS)
    }

    fn may_be_unlabelled_row(&self) -> bool {
        let is_out = |filter: &Filter| match filter.judge(self.at(filter.place)) {
            Match::Keeps => false,
            Match::Drops => true,
            Match::Doubts(..) => filter.drops_doubts,
        };
        self.has_amount_and_no_total()
            && self.details().next().is_some()
            && !self.sheet.filters.iter().any(is_out)
    }

    /// What the row has outside the wanted columns, each with its place.
    fn details(&self) -> impl Iterator<Item = (usize, &str)> {
        let is_other = |at: &usize| !self.sheet.places.iter().flatten().any(|place| place == at);
        (0..self.width()).filter(is_other).map(|at| (at, self.at(at))).filter(|it| !it.1.is_empty())
    }

    /// What the amounts above this row come to: all, and those that the filters keep.
    fn sums_above(&self, numbers: &Numbers) -> [Above; 2] {
        let zero = Some(Unrounded::from(0));
        let (mut rows, mut all) =
            (self.sheet.rows(), [Above { rows: 0, net: zero, gross: zero }; 2]);
        while rows.next_record() == Ok(true) && rows.offset < self.offset {
            let Ok(amount) = numbers.read_unrounded(&rows) else { continue };
            let size = if amount.units < 0 { amount.negated() } else { amount };
            for own in &mut all[..1 + usize::from(rows.is_kept())] {
                own.rows += 1;
                own.net = own.net.and_then(|it| it.checked_add(amount));
                own.gross = own.gross.and_then(|it| it.checked_add(size));
            }
        }
        all
    }
}

/// Some rows' count and sums, unless those are too large.
#[derive(Clone, Copy)]
struct Above {
    rows: u64,
    net: Option<Unrounded>,
    gross: Option<Unrounded>,
}

/// Whether a field is another id like a row's, as `T3` is to `T1`, or `IR-3` to `FX-1`. No line of totals has one.
fn is_next_id(field: &str, row: &str) -> bool {
    let [own, other] = [field, row].map(|it| Some(it.split_once(char::is_numeric)?.0));
    let shape = |letters: &str| letters.replace(char::is_alphabetic, "a");
    field != row
        && own.map(shape) == other.map(shape)
        && own.is_some_and(|it| it.starts_with(char::is_alphabetic))
}
