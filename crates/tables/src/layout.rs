//! What a sender declares once of all its books: how they are read, their currency and their size.
//!
//! Whether a book is taken then follows from the book, the layout and the terms alone. No restore
//! changes the answer, and no refusal tells of an earlier book.

mod dates;
mod draft;
pub(crate) mod names;
mod shape;
mod true_names;

pub use draft::{Draft, draft_layout, plan_of_sample};
pub use shape::Seen;
pub(crate) use shape::Shape;

use crate::{
    DecimalMark, Error, Reading, Source, currency::check_symbol, decimal, format_decimal,
    plain_lines,
};
use ethnum::I256;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};
use tidewater_program::{Declarations, InputDeclaration, Plan, is_currency_code};
use true_names::TrueNames;

/// The longest layout.
pub const MAX_LAYOUT_BYTES: usize = 64 << 10;
/// A range spans less than this factor, so a usual book in cents or thousands falls outside it.
const SPAN: i128 = 100;
/// The places to which a range is kept.
const PLACES: u32 = 9;

/// A layout: lines such as `ignore = desk`, each an option or one of the fields here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The amounts' currency, which must be that of the terms if those name one.
    pub currency: Option<String>,
    /// The least and the greatest gross, by input. The blank name stands for all others.
    gross: BTreeMap<String, [i128; 2]>,
    /// How the control totals come.
    pub(crate) totals: Controls,
    /// Whether a text file ends with a line end. One that does not was then cut short.
    pub final_newline: bool,
    reading: Reading,
    pub(crate) shape: Shape,
    true_names: TrueNames,
}

/// How a book's control totals come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Controls {
    /// A book need not come with any.
    #[default]
    None,
    /// As the options `expect-rows`, `expect-net` or `expect-gross`.
    Options,
    /// As each file's last line.
    LastLine,
}

impl Default for Layout {
    fn default() -> Self {
        let (currency, gross, totals, reading, shape, true_names) = Default::default();
        Self { currency, gross, totals, final_newline: true, reading, shape, true_names }
    }
}

impl Layout {
    /// Reads a layout's file.
    pub fn read(file: &Source) -> Result<Self, Error> {
        Self::parse(&file.name, &file.text()?)
    }

    /// Reads a layout's text. `name` is what errors call it.
    pub fn parse(name: &str, text: &str) -> Result<Self, Error> {
        let refuse = |line, cause| Error::new(name, line, cause);
        if text.len() > MAX_LAYOUT_BYTES {
            return Err(refuse(
                None,
                format!("is over the limit of {} KiB", MAX_LAYOUT_BYTES >> 10),
            ));
        }
        let mut layout = Self::default();
        let mut given = Vec::new();
        let text = plain_lines(text.trim_start_matches('\u{feff}'));
        for (number, line) in (1..).zip(text.lines().map(str::trim)) {
            line.strip_prefix(true_names::MARK).inspect(|rest| layout.true_names.set(rest));
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            // A book may have been given by mistake, so its text is not quoted.
            let is_option =
                |it: &str| it.chars().all(|c| c.is_ascii_lowercase() || "-_".contains(c));
            let pair = line.split_once('=').map(|(option, value)| (option.trim(), value.trim()));
            let Some((option, value)) = pair.filter(|(option, _)| is_option(option)) else {
                return Err(refuse(Some(number), "expected a line such as `ignore = desk`".into()));
            };
            let option = option.replace('_', "-");
            let mut repeats = ["gross"].iter().chain(&Reading::LISTS).chain(&Shape::LISTS);
            if !repeats.any(|own| *own == option) && given.contains(&option) {
                return Err(refuse(Some(number), format!("`{option}` is given twice")));
            }
            layout.set(&option, value).map_err(|cause| refuse(Some(number), cause))?;
            given.push(option);
        }
        if layout.gross.is_empty() {
            let cause =
                "states no range for the book's gross; add a line like `gross = 1000000..50000000`";
            return Err(refuse(None, cause.into()));
        }
        check_symbol(&layout.reading, layout.currency.as_deref())
            .map_err(|cause| refuse(None, cause))?;
        Ok(layout)
    }

    /// Takes in one line's option and value.
    pub fn set(&mut self, option: &str, value: &str) -> Result<(), String> {
        match option {
            "currency" if is_currency_code(value) => self.currency = Some(value.into()),
            "currency" => return Err("a currency is three capitals, such as USD".into()),
            "gross" => {
                let (input, range) = value.split_once('=').unwrap_or(("", value));
                if self.gross.insert(input.trim().into(), parse_range(range)?).is_some() {
                    return Err("`gross` is given twice".into());
                }
            }
            "totals" => self.totals = value.parse()?,
            "final-newline" => {
                self.final_newline =
                    value.parse().map_err(|_| "`final-newline` is true or false")?;
            }
            _ if let Some(outcome) = self.shape.set(option, value) => outcome?,
            _ => {
                // As a shell would take it, so that `ignore = ''` names a column without a name.
                let quoted = ['\'', '"'].map(|it| value.strip_prefix(it)?.strip_suffix(it));
                self.reading.set(option, quoted.into_iter().flatten().next().unwrap_or(value))?;
                if self.reading.nightly().next().is_some() {
                    return Err(format!("`{option}` is of one night, so give it with the book"));
                }
            }
        }
        Ok(())
    }

    /// Gives a file these options, below its own. Every value of a column of sides must be listed.
    pub(crate) fn apply(&mut self, own: &mut Reading) {
        self.true_names.apply(&mut self.shape, &mut self.reading);
        self.shape.yield_to(own, &self.reading);
        own.inherit(&self.reading);
        if let Some(name) = self.reading.negate.keys().next().filter(|_| own.keep_sign.is_empty()) {
            own.keep_sign.insert(name.clone(), Vec::new());
        }
    }

    /// Refuses terms that name another currency, or lack an input that it names.
    pub fn check_terms(&self, declared: &Declarations) -> Result<(), String> {
        match (&declared.currency, &self.currency) {
            (Some(terms), Some(own)) if terms != own => {
                return Err(format!(
                    "the layout's amounts are in {own}, and the terms are in {terms}; convert the \
                     book, and state that in its layout"
                ));
            }
            (Some(terms), None) => {
                return Err(format!(
                    "the terms are in {terms}, and the layout names no currency; add the line \
                     `currency = {terms}` if the book is in that"
                ));
            }
            _ => {}
        }
        let inputs = || declared.inputs.iter().chain(&declared.filer_inputs);
        let is_stray =
            |name: &&String| !name.is_empty() && inputs().all(|it| it.array.name != **name);
        match self.gross.keys().find(is_stray) {
            Some(name) => Err(format!("the layout has a range for {name:?}, which is no input")),
            None => Ok(()),
        }
    }

    /// Refuses an input none of whose ways to count its gross is in range. Like every refusal, this
    /// quotes no amount, and so no bound.
    pub(crate) fn check_gross(
        &self,
        plan: &Plan,
        input: &InputDeclaration,
        ways: &[I256],
    ) -> Result<(), String> {
        let name = &input.array.name;
        // A filer's one input may be read under the name of the banks'.
        let declared = if let [only] = plan.inputs() { &only.array.name } else { name };
        let Some(range) = [declared, name, ""].into_iter().find_map(|it| self.gross.get(it)) else {
            return match plan.inputs().iter().any(|it| self.gross.contains_key(&it.array.name)) {
                true => Ok(()),
                false => Err(format!("the layout has no range for {declared:?}; add one")),
            };
        };
        let ten = |power| I256::new(10).pow(power);
        let [low, high] = range.map(|bound| I256::new(bound) * ten(input.array.scale));
        let mut ways = ways.iter().map(|gross| gross.saturating_mul(ten(PLACES)));
        if ways.clone().any(|gross| (low..=high).contains(&gross)) {
            return Ok(());
        }
        Err(match ways.next_back().unwrap_or_default() {
            I256::ZERO => format!(
                "the book has no {name}, which is outside its layout's range; the export may have \
                 failed. For a nil return give --expect-rows 0, or else --unusual"
            ),
            gross => format!(
                "the gross {name} is {} its layout's range; check its units, and that it is whole. \
                 If it is right, give --unusual",
                if gross < low { "below" } else { "above" }
            ),
        })
    }

    /// The same checks for figures that come without a file. They must fit the plan.
    pub fn check_figures(&self, plan: &Plan, mut figures: &[i128]) -> Result<(), String> {
        plan.inputs().iter().try_for_each(|input| {
            let len = input.array.axes.iter().filter_map(|axis| plan.axis_len(axis)).product();
            let own = figures.split_off(..len).unwrap_or_default();
            self.check_gross(
                plan,
                input,
                &[own.iter().map(|it| I256::from(it.unsigned_abs())).sum()],
            )
        })
    }
}

fn parse_range(text: &str) -> Result<[i128; 2], String> {
    // No comma is taken, since it could be a decimal mark.
    let bound = |text: &str| {
        let text = Some(text.trim().replace('_', "")).filter(|text| !text.contains(','))?;
        decimal::parse(&text, DecimalMark::Point, PLACES).ok()
    };
    let bounds = text.split_once("..").and_then(|(low, high)| bound(low).zip(bound(high)));
    match bounds {
        None => Err("a range is like 1000000..50000000, with no commas".into()),
        Some((low, high)) if low <= 0 || high < low => {
            Err("a range starts above zero, and ends above its start".into())
        }
        Some((low, high)) if high / SPAN >= low => Err(format!(
            "a range must span less than a factor of {SPAN}, or a book in cents could pass"
        )),
        Some(bounds) => Ok(bounds.into()),
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.currency.iter().try_for_each(|code| writeln!(f, "currency = {code}"))?;
        for (input, range) in &self.gross {
            let spell = |bound| format_decimal(bound, PLACES);
            let [low, high] =
                range.map(|it| spell(it).trim_end_matches('0').trim_end_matches('.').to_owned());
            let sign = if input.is_empty() { "" } else { "=" };
            writeln!(f, "gross = {input}{sign}{low}..{high}")?;
        }
        writeln!(f, "totals = {}\nfinal-newline = {}", self.totals, self.final_newline)?;
        for (option, value) in self.reading.lasting() {
            let is_bare = !value.is_empty() && value.trim().trim_matches(['\'', '"']) == value;
            let quote = if is_bare { "" } else { "'" };
            writeln!(f, "{option} = {quote}{value}{quote}")?;
        }
        write!(f, "{}{}", self.shape, self.true_names)
    }
}
