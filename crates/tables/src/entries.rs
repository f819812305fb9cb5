//! Adds up the rows of one input, from all the files that have it.

mod named;
mod rollups;
mod runs;
mod subtotals;
mod unmarked;

use crate::{
    DecimalMark, Error, MAX_ERRORS, MAX_FILE_BYTES, Rejects, Rounding, SetAside, Subtotals, Totals,
    Unknown,
    control::Sums,
    currency::check_columns,
    decimal::parse_unrounded,
    format_decimal,
    ids::Ids,
    keys::Keys,
    layout::{Seen, Shape},
    numbers::Numbers,
    rejects::Reject,
    roles::Constants,
    rounding::Unrounded,
    rows::{Rows, all_left_out},
    sheet::Sheet,
    sides::{Signed, Signs},
    source::LineCounter,
    totals::spell,
};
use ethnum::I256;
use foldhash::quality::RandomState;
use jiff::civil::Date;
use named::Named;
use rollups::Rollups;
pub(crate) use runs::rarity;
use std::hash::BuildHasher;
use subtotals::Marks;
pub(crate) use subtotals::{Sum, mark};
use tidewater_program::InputDeclaration;
use unmarked::Unmarked;

/// Where a row is. The default is no row, since a header comes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    /// Which of the input's tables.
    part: u32,
    offset: u32,
}

/// What one table had below its header.
pub(crate) struct Read {
    /// With those that were left out or set aside.
    pub rows: u64,
    pub notices: u64,
    pub seen: Seen,
    /// Whether that count could as well be a secret key's amount, since a row has one like it.
    has_amounts_like_it: bool,
    /// The input's places, and whether most amounts have none.
    scale: u32,
    is_whole: bool,
    /// The net and the gross of the rows, which a summary may repeat.
    sums: [i128; 2],
}

impl Read {
    /// Whether a line outside the table has the count of its rows, as `Rows,12` has.
    pub fn is_counted_by(&self, line: &Rows) -> bool {
        let amount = line.number_at(line.sheet.places[line.sheet.places.len() - 1][0]);
        amount.parse() == Ok(self.rows) && !self.has_amounts_like_it
    }

    /// Whether a line outside the table has a number that is like its amounts, and is no total of them.
    pub fn could_have(&self, line: &Rows) -> bool {
        let is_like = |own: Unrounded| {
            let is_whole = own.rest == 0 && own.units % 10i128.saturating_pow(self.scale) == 0;
            let is_exact = own.rest == 0 || line.sheet.reading().round.is_some();
            let is_sum = self.rows > 1 && self.sums.contains(&own.units);
            is_exact && (self.is_whole || !is_whole) && !is_sum
        };
        line.amounts().any(|at| {
            let marks = [DecimalMark::Point, DecimalMark::Comma].into_iter();
            marks.flat_map(|it| parse_unrounded(&line.number_at(at), it, self.scale)).any(is_like)
        })
    }
}

/// What holds for all of a book's tables.
#[derive(Clone, Copy)]
pub(crate) struct Demands<'a> {
    /// The currency that the amounts must be in.
    pub currency: Option<&'a str>,
    /// Whether the options state the book's net.
    pub has_net: bool,
    /// Whether it is only to be compared with its receipt.
    pub was_filed: bool,
}

impl Demands<'_> {
    /// A net from the accounts settles what a table's rows can only suggest. So does a receipt.
    pub fn vouches_for(&self, sheet: &Sheet) -> bool {
        let has_own = sheet.text.control.as_ref().is_some_and(|it| it.net.is_some());
        self.has_net || has_own || self.was_filed
    }
}

/// An input while its rows are read.
///
/// A later row may offset an earlier one, so bounds apply only at the end. The blame goes to an
/// entry's last row, and to the row since which the gross has stayed over its bound.
pub(crate) struct Entries<'a, 'k> {
    input: &'a InputDeclaration,
    keys: &'a Keys<'k>,
    sheets: &'a [Sheet<'a>],
    demands: Demands<'a>,
    units: &'a mut [i128],
    /// Each entry's extra places, if it is to be rounded.
    rests: Vec<i128>,
    round: Option<Rounding>,
    last_rows: Vec<Origin>,
    gross: I256,
    over_since: Option<Origin>,
    rows: u64,
    left_out: u64,
    aside: Sums,
    constants: Constants,
    /// The first date that a line of control totals has given.
    stated_date: Option<Date>,
    /// The rows of the tables that may have subtotals.
    unmarked: Unmarked,
    /// The one side that no option names.
    other_side: Option<String>,
    /// The first sign and currency that a table's formats have shown.
    first_marks: [Option<String>; 3],
    /// Gives each entry its weight in those digests.
    weights: RandomState,
    /// For each table so far, a weighted sum of what it adds to the entries.
    digests: Vec<i128>,
}

impl<'a, 'k> Entries<'a, 'k> {
    /// `units` has a zero for each entry.
    pub fn new(
        input: &'a InputDeclaration,
        keys: &'a Keys<'k>,
        sheets: &'a [Sheet<'a>],
        demands: Demands<'a>,
        units: &'a mut [i128],
    ) -> Self {
        let round = sheets.iter().find_map(|sheet| sheet.reading().round);
        Self {
            rests: vec![0; round.map_or(0, |_| units.len())],
            last_rows: vec![Origin::default(); units.len()],
            input,
            keys,
            sheets,
            units,
            round,
            gross: I256::ZERO,
            over_since: None,
            rows: 0,
            left_out: 0,
            aside: Sums::default(),
            demands,
            constants: Constants::new(demands.was_filed),
            stated_date: None,
            unmarked: Unmarked::default(),
            other_side: None,
            first_marks: Default::default(),
            weights: RandomState::default(),
            digests: Vec::new(),
        }
    }

    /// Reads one of the input's tables.
    pub fn add(
        &mut self,
        part: usize,
        shape: &Shape,
        rejects: &mut Option<Rejects>,
    ) -> Result<Read, Error> {
        let sheet = &self.sheets[part];
        let keys = self.keys;
        let array = &self.input.array;
        if sheet.reading().round.is_some_and(|way| Some(way) != self.round) {
            return Err(sheet.text.refusal("is rounded in another way than an earlier file"));
        }
        let (currency, is_vouched) = (self.demands.currency, self.demands.vouches_for(sheet));
        currency.iter().try_for_each(|code| check_columns(sheet, &array.name, code))?;
        let numbers = Numbers::new(sheet, array.axes.len(), &array.name, array.scale)
            .in_currency(currency)
            .with_inferred_mark(shape.has_inferred_comma());
        let sets_aside = sets_aside(sheet);
        let night = sheet.reading().expect_date.as_ref().and_then(|day| day.parse().ok());
        let mut marks = Marks::new(sheet, self.units.len());
        let may_have_sums = !is_vouched && sheet.reading().subtotals != Some(Subtotals::None);
        let mut rollups = Rollups::new(sheet, self.units.len(), may_have_sums);
        let (open, mut named) = (keys.open_column().filter(|_| may_have_sums), Named::default());
        let (unit, mut least_whole) = (10i128.saturating_pow(array.scale), u128::MAX);
        let (mut signs, mut wholes, mut gross) = (Signs::default(), 0, 0i128);
        // A file's last line states the totals of that file alone.
        let last = sheet.text.control.iter().map(|it| (it, "its last line"));
        let others = sheet.text.other_controls.iter().map(|it| (it, "its control line"));
        let controls: Vec<_> = last.chain(others).collect();
        let mut own = vec![Unrounded::from(0); controls.first().map_or(0, |_| self.units.len())];
        let (earlier, earlier_aside) = (self.rows, self.aside);
        let mut lines = LineCounter::new(&sheet.text.content);
        let mut rows = sheet.rows();
        let (mut count, mut digest, mut net) = (0, 0i128, Some(Unrounded::from(0)));
        rows.each_among(&|label| keys.fit(label), |rows| {
            let is_shifted = || rows.may_have_shifted(&numbers, |it| keys.fit(it).is_label());
            let position = match keys.find(rows) {
                None if keys.excuses(rows) => None,
                None if sets_aside && keys.is_new(rows) && (is_vouched || !is_shifted()) => None,
                // What is wrong with such a row is its amount.
                None if keys.is_stray(rows) => {
                    Some(numbers.read_unrounded(rows).and_then(|_| keys.read(rows))?)
                }
                None => Some(keys.read(rows)?),
                found => keys.check_shown(rows).map(|()| found)?,
            };
            let written = numbers.read_unrounded(rows)?;
            numbers.check_places(rows)?;
            let signed = match &sheet.sides {
                Some(sides) => sides.signed(rows, written, &mut self.other_side, &mut signs)?,
                None => Signed { value: written, is_negated: false },
            };
            let amount = signed.value;
            let origin = Origin { part: part as u32, offset: rows.offset as u32 };
            self.constants.check(rows, night)?;
            count += 1;
            if sheet.secret.is_some() && amount.units % unit == 0 {
                least_whole = least_whole.min((amount.units / unit).unsigned_abs());
                wholes += 1;
            }
            gross = gross.saturating_add(amount.units.saturating_abs());
            net = net.and_then(|it| it.checked_add(amount));
            if let Some(position) = position {
                marks.note(rows, position, amount);
                rollups.note(rows, position, signed, self.entry(position));
                open.inspect(|column| named.note(rows, *column, signed));
                if may_have_sums {
                    let is_repeat = self.last_rows[position] != Origin::default();
                    self.unmarked.note(self.sheets, (origin, position, signed), is_repeat);
                }
                if let Some(own) = own.get_mut(position) {
                    *own = own.checked_add(amount).unwrap_or(*own);
                }
            }
            if let Some(position) = position.filter(|_| self.sheets.len() > 1) {
                let weight = i128::from(self.weights.hash_one(position) | 1);
                let units = amount.round(Rounding::HalfEven).unwrap_or(amount.units);
                digest = digest.wrapping_add(weight.wrapping_mul(units));
            }
            if position.is_none() {
                named.note_aside(amount);
            }
            match position {
                Some(position) => self.add_row(position, amount, origin),
                None => self.set_aside(rows, amount, lines.line_at(rows.offset), rejects),
            }
        })?;
        self.left_out += rows.left_out;
        if !is_vouched {
            numbers.check_like_earlier(&mut self.first_marks)?;
            rows.check_footer(&numbers, net, shape.counts_total_lines())?;
        }
        let mut ids = Ids::new(sheet);
        marks.check(&mut ids)?;
        rollups.check(&mut ids)?;
        open.map_or(Ok(()), |column| named.check(sheet, column, &mut ids))?;
        if let Some(sides) = sheet.sides.as_ref().filter(|_| !is_vouched) {
            sides.check_unsigned(sheet, &signs)?;
        }
        if !controls.is_empty() {
            let own =
                own.iter().map(|it| self.round.and_then(|way| it.round(way)).unwrap_or(it.units));
            let (net, gross) = (own.clone().map(I256::from).sum(), own.map(size).sum());
            let aside = Sums {
                rows: self.aside.rows - earlier_aside.rows,
                net: self.aside.net - earlier_aside.net,
                gross: self.aside.gross - earlier_aside.gross,
            };
            let read = Sums { rows: self.rows - earlier, net, gross };
            for (control, whose) in controls {
                let checked = control.check(read, aside, array.scale, &format!("{whose}'s "));
                checked.map_err(|cause| sheet.text.refusal(cause))?;
                let Some(own) = control.date else { continue };
                let night = night.unwrap_or(*self.stated_date.get_or_insert(own));
                if own != night {
                    return Err(sheet.text.refusal(format!(
                        "is of {own} by {whose}, and not of {night}, so it may be an old export; if \
                         that is right, give --expect-date"
                    )));
                }
            }
        }
        self.check_copy(sheet, digest)?;
        let (decimal, marks) = numbers.seen();
        let seen = Seen {
            decimal,
            marks,
            names_currency: numbers.names_currency(),
            total_lines: rows.total_lines(),
            ..Seen::default()
        };
        let (is_whole, sums) = (2 * wholes >= count, [net.map_or(0, |it| it.units), gross]);
        let count = count + rows.left_out;
        let has_amounts_like_it =
            least_whole <= 10 * u128::from(count) && i128::from(count) <= self.input.max / unit;
        let (notices, scale) = (rows.notices, array.scale);
        Ok(Read { rows: count, notices, seen, has_amounts_like_it, scale, is_whole, sums })
    }

    /// A copy adds the same to every entry, however it was saved, sorted or summed up.
    fn check_copy(&mut self, sheet: &Sheet, digest: i128) -> Result<(), Error> {
        let twin = self.digests.iter().position(|own| *own == digest && digest != 0);
        self.digests.push(digest);
        let Some(twin) = twin else { return Ok(()) };
        Err(sheet.text.refusal(format!(
            "is a copy of {} in its figures, so they would count twice; leave it out, or put the \
             rows of both in one file if they do add up",
            self.sheets[twin].text.source.name
        )))
    }

    /// What an entry holds so far.
    fn entry(&self, position: usize) -> Unrounded {
        let rest = self.rests.get(position).copied().unwrap_or(0);
        Unrounded { units: self.units[position], rest }
    }

    fn add_row(&mut self, position: usize, amount: Unrounded, origin: Origin) -> Result<(), Error> {
        let name = &self.input.array.name;
        if self.last_rows[position] != Origin::default() {
            if self.input.array.axes.is_empty() {
                let cause = format!("the {name} is a single number; keep one row");
                return Err(self.error(origin, cause));
            }
            if self.input.rows.unique {
                return Err(self.repeated(position, origin));
            }
        }
        let old = self.entry(position);
        let new = old.checked_add(amount).ok_or_else(|| self.too_large(origin))?;
        self.gross += size(new.units) - size(old.units);
        self.units[position] = new.units;
        self.last_rows[position] = origin;
        if let Some(rest) = self.rests.get_mut(position) {
            *rest = new.rest;
        }
        // It keeps the row that took the gross over, and forgets it once the gross is back.
        self.over_since = self.is_over().then_some(self.over_since.unwrap_or(origin));
        self.rows += 1;
        Ok(())
    }

    fn set_aside(
        &mut self,
        rows: &Rows,
        amount: Unrounded,
        line: u64,
        rejects: &mut Option<Rejects>,
    ) -> Result<(), Error> {
        let array = &self.input.array;
        let amount = self.round.map_or(Some(amount.units), |way| amount.round(way));
        let amount =
            amount.ok_or_else(|| rows.error(format!("the {} is too large", array.name)))?;
        self.aside.rows += 1;
        self.aside.net += I256::from(amount);
        self.aside.gross += size(amount);
        if let Some(rejects) = rejects {
            let label = |(at, axis): (usize, &String)| (rejects.column(axis), rows.spelling(at));
            let labels = array.axes.iter().enumerate().map(label).collect();
            let file = rows.sheet.text.source.name.clone();
            let column = rejects.column(&array.name);
            if !rejects.push(Reject { file, line, labels, column, amount, scale: array.scale }) {
                return Err(rows.error(format!(
                    "the rows that are set aside are over the limit of {} MiB; check the \
                     columns, or leave out --rejects",
                    MAX_FILE_BYTES >> 20
                )));
            }
        }
        Ok(())
    }

    /// Rounds the entries, and checks them against their bounds. Also gives the sums of the entries,
    /// and of the rows that were set aside.
    pub fn finish(mut self) -> Result<(Totals, [Sums; 2]), Error> {
        if self.rows == 0 && self.aside.rows > 0 {
            let cause = "every row is unknown, so nothing would be filed; check the columns";
            return Err(self.error(Origin::default(), cause.into()));
        }
        if self.rows == 0 && self.left_out > 0 {
            return Err(self.error(Origin::default(), all_left_out(self.left_out)));
        }
        if let Some(origin) = std::mem::take(&mut self.unmarked).first_total(self.sheets) {
            let sheet = &self.sheets[origin.part as usize];
            let place = sheet.places[self.input.array.axes.len()][0];
            return Err(subtotals::refusal(sheet, place, origin.offset as usize));
        }
        if let Some(way) = self.round {
            for position in 0..self.units.len() {
                let entry = Unrounded { units: self.units[position], rest: self.rests[position] };
                let origin = self.last_rows[position];
                self.units[position] = entry.round(way).ok_or_else(|| self.too_large(origin))?;
            }
            self.gross = self.units.iter().copied().map(size).sum();
        }
        self.check_gross()?;
        let faults = (0..self.units.len()).filter_map(|position| self.fault(position));
        Error::any(faults.take(MAX_ERRORS).collect())?;
        let scale = self.input.array.scale;

        let set_aside =
            (self.aside.rows > 0 || self.sheets.iter().any(sets_aside)).then(|| SetAside {
                rows: self.aside.rows,
                net: spell(self.aside.net, scale),
                gross: spell(self.aside.gross, scale),
            });
        let net = self.units.iter().copied().map(I256::from).sum();
        let totals = Totals {
            input: self.input.array.name.clone(),
            rows: self.rows,
            left_out: self.left_out,
            passed_over: 0,
            entries: self.units.iter().filter(|entry| **entry != 0).count() as u64,
            net: spell(net, scale),
            gross: spell(self.gross, scale),
            set_aside,
            sheets: self.sheets.iter().filter_map(|sheet| sheet.text.sheet.clone()).collect(),
            unread_sheets: Vec::new(),
            warnings: Vec::new(),
        };
        Ok((totals, [Sums { rows: self.rows, net, gross: self.gross }, self.aside]))
    }

    fn is_over(&self) -> bool {
        self.input.gross.is_some_and(|bound| self.gross > bound)
    }

    fn check_gross(&self) -> Result<(), Error> {
        let Some(bound) = self.input.gross.filter(|_| self.is_over()) else { return Ok(()) };
        let cause = format!(
            "from this row on the gross {} is over the bound of {}; check the file's units",
            self.input.array.name,
            format_decimal(bound, self.input.array.scale)
        );
        let last = self.last_rows.iter().copied().max();
        Err(self.error(self.over_since.or(last).unwrap_or_default(), cause))
    }

    /// What is wrong with a finished entry.
    fn fault(&self, position: usize) -> Option<Error> {
        let InputDeclaration { array, min, max, rows, .. } = self.input;
        let origin = self.last_rows[position];
        let has_row = origin != Origin::default();
        if (*min..=*max).contains(&self.units[position]) && (has_row || !rows.required) {
            return None;
        }
        let [min, max] = [min, max].map(|bound| format_decimal(*bound, array.scale));
        let name = &array.name;
        let entry = self.keys.describe(position);
        let cause = if has_row {
            format!("the {name} must be from {min} to {max}")
        } else if rows.required {
            format!("no row gives the {name}{entry}, which the program requires")
        } else {
            format!("no row gives the {name}{entry}, which must be from {min} to {max}")
        };
        Some(self.error(origin, cause))
    }

    fn repeated(&self, position: usize, origin: Origin) -> Error {
        let earlier = self.last_rows[position];
        let text = self.sheets[earlier.part as usize].text;
        let mut place = format!("line {}", text.line(earlier.offset as usize));
        if earlier.part != origin.part {
            place += &format!(" of {}", text.source.name);
        }
        let name = &self.input.array.name;
        let entry = self.keys.describe(position);
        self.error(origin, format!("{place} already gives the {name}{entry}; keep one row"))
    }

    fn too_large(&self, origin: Origin) -> Error {
        self.error(origin, format!("the {} is too large", self.input.array.name))
    }

    fn error(&self, origin: Origin, cause: String) -> Error {
        let text = self.sheets[origin.part as usize].text;
        match origin.offset {
            0 => text.refusal(cause),
            offset => text.error(offset as usize, cause),
        }
    }
}

fn sets_aside(sheet: &Sheet) -> bool {
    sheet.reading().unknown == Some(Unknown::SetAside)
}

fn size(units: i128) -> I256 {
    units.unsigned_abs().into()
}
