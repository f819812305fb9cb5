//! Reads a sheet's fields as labels, and finds the entry that a row names.

use crate::{
    DecimalMark, Error, Labels, MAX_ENTRIES,
    decimal::{self, Flaw},
    grid::{as_text, unguarded},
    lookalikes::look,
    rounding::Unrounded,
    rows::{Fit, Rows},
    secret::{KeyFlaw, Listing},
    sheet::Sheet,
    words::is_currency,
};
use foldhash::{HashMap, HashSet};
use std::cell::{Cell, OnceCell};
use tidewater_program::label_fault;
use unicode_normalization::UnicodeNormalization;

/// The current row's identifier in a column, which defines or repeats a label.
pub(crate) fn new_label<'a>(rows: &'a Rows, column: usize, axis: &str) -> Result<&'a str, Error> {
    let label = rows.field(column);
    if label.is_empty() {
        Err(rows.error(format!("the {axis} is blank; fill it in, or remove a row of totals")))
    } else if let Some(fault) = label_fault(label) {
        Err(rows.error(format!("the {axis} {fault}")))
    } else {
        Ok(label)
    }
}

/// Neighbouring columns that name a position along each of some axes.
pub(crate) struct Keys<'a> {
    first_column: usize,
    axes: Vec<KeyAxis<'a>>,
}

struct KeyAxis<'a> {
    name: &'a str,
    positions: Positions<'a>,
}

enum Positions<'a> {
    /// An axis of fixed length, whose positions count from 0.
    Numbered(usize),
    Labelled(Box<Index<'a>>),
    /// The keys that the book itself lists.
    Secret(&'a Listing),
}

/// Finds labels. Most files follow the catalogue's order, and then it never builds its hash table,
/// in which nearly every lookup would miss the cache.
#[derive(Default)]
struct Index<'a> {
    labels: &'a [String],
    expected: Cell<usize>,
    places: OnceCell<HashMap<&'a str, u32>>,
    composed: OnceCell<HashMap<String, Option<u32>>>,
    /// The labels by how they look, for hints.
    looks: OnceCell<HashMap<String, &'a str>>,
    /// The values of those that are numbers.
    numbers: OnceCell<HashSet<LabelNumber<'a>>>,
    /// The labels that are joined from parts, [without their zeros](without_zeros).
    joined: OnceCell<HashSet<String>>,
}

impl Index<'_> {
    fn find(&self, label: &str) -> Option<usize> {
        let mut place = self.expected.get();
        if self.labels.get(place).is_none_or(|expected| expected != label) {
            let build = || self.labels.iter().map(String::as_str).zip(0..).collect();
            let places = self.places.get_or_init(build);
            // A saved table, such as `--rejects` or a night's catalogue, has an apostrophe before `-100bp`.
            let saved = || places.get(&*unguarded(label)).or_else(|| places.get(&*as_text(label)));
            let found = places.get(label).or_else(saved).copied();
            place = found.or_else(|| self.find_composed(label))? as usize;
        }
        self.expected.set(place + 1);
        Some(place)
    }

    /// Unicode spells `é` as one character or as two, and both are the same text. It names a label
    /// only if the job has just one of its spellings.
    fn find_composed(&self, label: &str) -> Option<u32> {
        let build = || {
            let mut composed = HashMap::default();
            for (label, place) in self.labels.iter().zip(0..).filter(|(it, _)| !it.is_ascii()) {
                composed
                    .entry(label.nfc().collect())
                    .and_modify(|it| *it = None)
                    .or_insert(Some(place));
            }
            composed
        };
        let label: String = Some(label).filter(|label| !label.is_ascii())?.nfc().collect();
        *self.composed.get_or_init(build).get(&label)?
    }

    /// Whether this may be the same number as one of the labels, or have the same among its parts.
    fn has_number(&self, label: &str) -> bool {
        let known = || {
            self.numbers.get_or_init(|| {
                self.labels.iter().flat_map(|own| values(own)).flat_map(as_saved).collect()
            })
        };
        // A spreadsheet writes such an exponent after dropping digits.
        let is_cut = label.contains("E+") || label.contains("e+");
        let joined = || self.labels.iter().filter_map(|own| without_zeros(own)).collect();
        values(label).any(|own| known().contains(&own) || (is_cut && !known().is_empty()))
            || without_zeros(label).is_some_and(|it| self.joined.get_or_init(joined).contains(&it))
    }

    fn lookalike(&self, label: &str) -> Option<&str> {
        let build = || self.labels.iter().map(|label| (look(label), label.as_str())).collect();
        self.looks.get_or_init(build).get(&look(label)).copied()
    }
}

/// A label such as `usd/0.50`, without the zeros that a spreadsheet adds to or drops from its numbers.
fn without_zeros(label: &str) -> Option<String> {
    fn bare(part: &str) -> &str {
        let (whole, fraction) = part.split_once('.').unwrap_or((part, ""));
        if !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
            return part;
        }
        let number = if fraction.is_empty() { whole } else { part.trim_end_matches('0') };
        let number = number.trim_end_matches('.').trim_start_matches('0');
        if number.is_empty() && !part.is_empty() { "0" } else { number }
    }
    let has_numbers = label.contains('/') && label.contains(|c: char| c.is_ascii_digit());
    has_numbers.then(|| Vec::from_iter(label.split('/').map(bare)).join("/"))
}

/// A label's number, or its digits without zeros in front if they are too many.
type LabelNumber<'a> = Result<Unrounded, &'a str>;

/// What a label is as a number, under either decimal mark. A spreadsheet may mark it as text, as in
/// `'007` or `="007"`.
fn values(label: &str) -> impl Iterator<Item = LabelNumber<'_>> {
    let number = label.trim_matches(['\'', '=', '"']);
    let marks = [DecimalMark::Point, DecimalMark::Comma].into_iter();
    marks.filter_map(move |mark| match decimal::parse_unrounded(number, mark, 0) {
        Ok(value) => Some(Ok(value)),
        Err(Flaw::TooLarge) => Some(Err(number.trim_start_matches('0'))),
        Err(_) => None,
    })
}

/// A value, and what a spreadsheet makes of it by cutting or rounding it to 15 digits.
fn as_saved(value: LabelNumber) -> [LabelNumber; 3] {
    let Ok(Unrounded { units: units @ 1_000_000_000_000_000.., .. }) = value else {
        return [value; 3];
    };
    let step = 10i128.pow(units.ilog10() - 14);
    let [cut, rounded] =
        [units, units.saturating_add(step / 2)].map(|own| Ok((own / step * step).into()));
    [value, cut, rounded]
}

impl KeyAxis<'_> {
    fn len(&self) -> usize {
        match &self.positions {
            Positions::Numbered(len) => *len,
            Positions::Labelled(index) => index.labels.len(),
            Positions::Secret(listing) => listing.len(),
        }
    }

    fn find(&self, label: &str) -> Option<usize> {
        match &self.positions {
            Positions::Numbered(len) => label.parse().ok().filter(|place| place < len),
            Positions::Labelled(index) => index.find(label),
            Positions::Secret(listing) => listing.find(label),
        }
    }

    fn fit(&self, text: &str) -> Fit {
        match &self.positions {
            Positions::Secret(listing) => listing.fit(text),
            _ => self.find(text).map_or(Fit::No, |_| Fit::Listed),
        }
    }

    /// The position of the current row's label in a column.
    fn place(&self, rows: &Rows, column: usize) -> Option<usize> {
        match &self.positions {
            Positions::Secret(listing) => listing.place(rows, column).ok(),
            _ => self.find(rows.field(column)),
        }
    }

    /// With columns out of place the label could be an amount, so only a plain name is quoted.
    fn unknown(&self, label: &str, is_in_place: bool) -> String {
        let name = self.name;
        if let Positions::Labelled(index) = &self.positions
            && let Some(twin) = index.lookalike(label)
        {
            return format!(
                "unknown {name}; the catalogue has {twin:?}, which differs only in case, spacing, \
                 a final period or Unicode form"
            );
        }
        let letters = label.chars().filter(|c| c.is_alphabetic()).count();
        // An amount has at most a currency's three letters after it, and one that has them in front
        // also has a space or a decimal mark beside its digits.
        let plain = (letters > 3 || label.starts_with(char::is_alphabetic))
            && (label.chars().all(|c| c.is_alphanumeric() || "-_/:".contains(c))
                || !label.contains(char::is_numeric));
        // `USD1234` is an amount, and `R1234` may be one unless the row has its amount elsewhere.
        let mut words = label.split(|c: char| !c.is_alphabetic());
        let may_be_amount = label.contains(char::is_numeric)
            && letters <= 5
            && (!is_in_place || words.any(is_currency));
        let quoted = if plain && !may_be_amount { format!(" {label:?}") } else { String::new() };
        if let Positions::Labelled(index) = &self.positions
            && index.has_number(label)
        {
            return format!(
                "unknown {name}; the catalogue may have this number with other zeros in front or \
                 behind, or other signs, which spreadsheets and floats change; store the column as text"
            );
        }
        format!(
            "unknown {name}{quoted}; spell it as the catalogue does, remove the row, or for a book \
             give --unknown set-aside"
        )
    }
}

impl<'a> Keys<'a> {
    /// Those of a public table. No compiler has bounded its axes yet.
    pub fn new(
        axes: &'a [String],
        labels: &Labels<'a>,
        sheet: &Sheet,
        first_column: usize,
    ) -> Result<Self, Error> {
        let keys = Self { first_column, ..Self::of_input(axes, labels) };
        if keys.len() > MAX_ENTRIES {
            let cause =
                format!("an array over {axes:?} is past the limit of {MAX_ENTRIES} entries");
            return Err(sheet.text.refusal(cause));
        }
        Ok(keys)
    }

    /// Those of an input, which may be as long as its plan has it.
    pub fn of_input(axes: &'a [String], labels: &Labels<'a>) -> Self {
        let axis = |name: &'a String| {
            let positions = match labels.fixed_len(name) {
                Some(len) => Positions::Numbered(len),
                None => Positions::Labelled(Box::new(Index {
                    labels: labels.listed(name),
                    ..Index::default()
                })),
            };
            KeyAxis { name, positions }
        };
        Self { first_column: 0, axes: axes.iter().map(axis).collect() }
    }

    /// The same with a book's own keys on the axis of this name, if it has that.
    pub fn with_secret(mut self, secret: Option<(&str, &'a Listing)>) -> Self {
        for (axis, (name, listing)) in self.axes.iter_mut().filter_map(|it| Some((it, secret?))) {
            if axis.name == name {
                axis.positions = Positions::Secret(listing);
            }
        }
        self
    }

    /// Whether the current row's secret key has a flaw for which it is always set aside.
    pub fn excuses(&self, rows: &Rows) -> bool {
        self.unknown(rows).any(|(axis, column)| match axis.positions {
            Positions::Secret(all) => all.place(rows, column).is_err_and(|flaw| all.excuses(flaw)),
            _ => false,
        })
    }

    /// Whether the current row has a secret key that was not listed, since it seemed to be in a footer.
    pub fn is_stray(&self, rows: &Rows) -> bool {
        self.unknown(rows).any(|(axis, column)| {
            matches!(axis.positions, Positions::Secret(all) if all.place(rows, column) == Err(KeyFlaw::Stray))
        })
    }

    /// The column in which any text is a key, so that a total's label is one too.
    pub fn open_column(&self) -> Option<usize> {
        let is_open = |axis: &KeyAxis| matches!(axis.positions, Positions::Secret(all) if all.takes_any_text());
        Some(self.first_column + self.axes.iter().position(is_open)?)
    }

    /// The number of positions.
    pub fn len(&self) -> usize {
        self.axes.iter().fold(1, |len, axis| len.saturating_mul(axis.len()))
    }

    /// The current row's position, with the last axis running fastest.
    pub fn find(&self, rows: &Rows) -> Option<usize> {
        let mut position = 0;
        // An axis may have a blank label, but a row with nothing else is one of totals.
        let mut is_named = self.axes.is_empty();
        for (axis, column) in self.axes.iter().zip(self.first_column..) {
            let label = rows.field(column);
            is_named |= !label.is_empty();
            position = position * axis.len() + axis.place(rows, column)?;
        }
        is_named.then_some(position)
    }

    /// As [`Keys::find`], with the reason if there is none.
    pub fn read(&self, rows: &Rows) -> Result<usize, Error> {
        if let Some(position) = self.find(rows) {
            return self.check_shown(rows).map(|()| position);
        }
        let (axis, column) =
            self.unknown(rows).next().unwrap_or((&self.axes[0], self.first_column));
        if let Positions::Secret(listing) = axis.positions
            && let Err(flaw) = listing.place(rows, column)
        {
            let or_else = if flaw.is_of_a_row() { "--unknown set-aside" } else { "--footer skip" };
            let (name, cause) = (axis.name, flaw.cause());
            let cure = format!("correct or remove the row, or give {or_else}");
            return Err(rows.error(format!("the {name} {cause}; {cure}")));
        }
        self.check_shown(rows)?;
        let is_in_place = decimal::is_number(rows.field(rows.sheet.places.len() - 1));
        Err(rows.error(axis.unknown(new_label(rows, column, axis.name)?, is_in_place)))
    }

    /// Refuses a workbook's number that is stored as one label, such as `1.1`, and shown as another.
    pub fn check_shown(&self, rows: &Rows) -> Result<(), Error> {
        for (axis, column) in self.axes.iter().zip(self.first_column..) {
            // A secret key has been held to its format.
            let is_other =
                |shown: String| shown != rows.field(column) && axis.fit(&shown) == Fit::Listed;
            if rows.shown(column).is_some_and(is_other) {
                return Err(rows.error(format!(
                    "the {0} has a format that shows it as another {0}, with more zeros or signs; \
                     store the column as text",
                    axis.name
                )));
            }
        }
        Ok(())
    }

    /// The axes that lack the current row's label, each with its column.
    fn unknown(&self, rows: &Rows) -> impl Iterator<Item = (&KeyAxis<'a>, usize)> {
        let axes = self.axes.iter().zip(self.first_column..);
        axes.filter(|(axis, column)| axis.place(rows, *column).is_none())
    }

    /// Whether the current row names something that the job lacks, rather than a slip for a label.
    pub fn is_new(&self, rows: &Rows) -> bool {
        self.unknown(rows).any(|(axis, column)| {
            let label = rows.field(column);
            let is_slip = match &axis.positions {
                Positions::Numbered(len) => values(label)
                    .flatten()
                    .any(|own| own.rest == 0 && (0..*len as i128).contains(&own.units)),
                Positions::Labelled(index) => {
                    index.lookalike(label).is_some()
                        || index.has_number(label)
                        || rows.shown(column).is_some_and(|shown| index.find(&shown).is_some())
                }
                Positions::Secret(listing) => {
                    return listing.place(rows, column).is_err_and(|flaw| flaw.is_of_a_row());
                }
            };
            !is_slip && new_label(rows, column, axis.name).is_ok()
        })
    }

    /// Whether a field could be a label of any axis.
    pub fn fit(&self, text: &str) -> Fit {
        self.axes.iter().map(|axis| axis.fit(text)).max().unwrap_or(Fit::No)
    }

    /// How well the current row's labels fit their axes, at the worst.
    pub fn fit_of_row(&self, rows: &Rows) -> Fit {
        let axes = self.axes.iter().zip(self.first_column..);
        let fits = axes.map(|(axis, column)| axis.fit(rows.field(column)));
        match self.find(rows) {
            Some(_) => Fit::Listed,
            None => fits.min().filter(|_| rows.sheet.secret.is_some()).unwrap_or(Fit::No),
        }
    }

    /// Whether a row has one of the job's own labels in a key's column, or else in any. There a
    /// number is a label only beside another, which may be its amount.
    pub fn names_a_label(&self, rows: &Rows) -> bool {
        let mut axes = self.axes.iter().zip(self.first_column..);
        axes.any(|(axis, column)| {
            let known = |label: &str| !label.is_empty() && axis.fit(label).is_label();
            let named = |place| known(rows.at(place)) && rows.amounts().any(|other| other != place);
            !matches!(axis.positions, Positions::Numbered(_))
                && (known(rows.field(column)) || (0..rows.width()).any(named))
        })
    }

    /// A position as the end of a sentence, such as ` of cell "a"`.
    pub fn describe(&self, mut position: usize) -> String {
        self.axes.iter().rev().fold(String::new(), |rest, axis| {
            let place = position % axis.len();
            position /= axis.len();
            match &axis.positions {
                Positions::Numbered(_) => format!(" of {} {place}{rest}", axis.name),
                Positions::Labelled(index) => {
                    format!(" of {} {:?}{rest}", axis.name, index.labels[place])
                }
                Positions::Secret(_) => format!(" of this {}{rest}", axis.name),
            }
        })
    }
}
