//! Drafts a layout from a sample, and pins the sample's shape. This is the only place that guesses
//! what a column holds, and its guesses are comments and questions for a person.

use super::{
    Controls, Layout, Shape, TrueNames,
    dates::{fitting_orders, follow_the_night},
    names,
};
use crate::{
    Book, DecimalMark, Error, MAX_ENTRIES, Occasion, Source,
    book::{decode_book, find_inputs},
    currency::{Question, question},
    days::Moment,
    decimal::is_number,
    filter::{GIVE_ORDER, NIGHT, set_date},
    keys::new_label,
    numbers::Numbers,
    read_book_for,
    sheet::{Sheet, fold},
    words::{is_currency, is_currency_sign, is_missing, is_same_word, is_total},
};
use indexmap::IndexSet;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::MIN_PARTIES;
use tidewater_program::{
    Plan, compile,
    library::{Disclosure, clearing},
};

/// How many values of a column are told apart.
const MAX_VALUES: usize = 8;
/// The sides that are negative in every ledger. Of any others, only the sender knows.
const NEGATIVE: [&str; 3] = ["short", "sell", "sold"];

/// A layout that was made from a sample.
pub struct Draft {
    /// The layout's text, with comments.
    pub text: String,
    /// The comments of that text, which say what the columns that it does not read may hold.
    pub doubts: Vec<String>,
    /// What a person should confirm of its currency, unless the sample names that itself.
    pub question: Option<Question>,
    /// What it makes of the sample.
    pub sample: Result<Book, Error>,
}

/// Completes `layout`, which has a currency and a range, with the sample's options and its shape.
pub fn draft_layout(
    plan: &Plan,
    banks: &[String],
    mut files: Vec<Source>,
    mut layout: Layout,
    totals: Option<Controls>,
) -> Result<Draft, Error> {
    let mut options = files.first().map(|file| file.reading.clone()).unwrap_or_default();
    if let Some(file) = files.iter().find(|file| file.reading.layout.is_some()) {
        return Err(file.error("is a sample, which takes options and no layout"));
    }
    follow_the_night(&mut options).map_err(|cause| Error::new("the sample", None, cause))?;
    files.iter_mut().try_for_each(|file| set_date(file, None))?;
    let mut texts = decode_book(plan, &files)?;
    let orders =
        fitting_orders(&Vec::from_iter(find_inputs(plan, &texts)?.iter().flatten()), &options);
    if let (None, &[order]) = (options.date_order, &orders[..]) {
        options.date_order = Some(order);
        drop(texts);
        files.iter_mut().for_each(|file| file.reading.date_order = Some(order));
        texts = decode_book(plan, &files)?;
    }
    let is_unordered = options.date_order.is_none() && !orders.is_empty();
    let unordered = is_unordered.then(|| {
        Error::in_all(&texts, format!("does not show the order of day and month; {GIVE_ORDER}"))
    });
    let mut has_commas = true;
    let mut columns = BTreeMap::<String, Column>::new();
    let mut doubts = Vec::new();
    let inputs = find_inputs(plan, &texts)?;
    let sheets = Vec::from_iter(inputs.iter().flatten());
    layout.shape = Shape::of_headers(&sheets);
    let amounts: BTreeSet<_> = (sheets.iter())
        .flat_map(|sheet| {
            sheet.places.last().into_iter().flatten().map(|at| sheet.fields[*at].clone())
        })
        .collect();
    for sheet in &sheets {
        survey(sheet, &mut columns);
        let numbers = Numbers::new(sheet, sheet.places.len() - 1, "", 0);
        has_commas &= numbers.mark() == DecimalMark::Comma;
    }
    layout.true_names = TrueNames::of(&sheets, &mut options);
    doubts.extend(BTreeSet::from_iter(
        sheets.iter().filter_map(|it| sheet_doubt(it.text.sheet.as_ref()?)),
    ));
    let stated = options.decimal;
    // Another night's amounts may all be like `1.500`, and not show it.
    options.decimal = options.decimal.or(has_commas.then_some(DecimalMark::Comma));
    for (name, negated) in &options.negate {
        let is_negated = |value: &&String| negated.iter().any(|it| is_same_word(it, value));
        let values = columns.get(&fold(name)).into_iter().flat_map(|it| &it.sides);
        let others: Vec<_> = values.filter(|value| !is_negated(value)).cloned().collect();
        if options.keep_sign.is_empty() && others.len() == 1 {
            options.keep_sign.insert(name.clone(), others);
        }
    }
    for (name, _) in options.filters.iter().filter(|(_, value)| Moment::of(value, None).is_some()) {
        doubts.push(format!(
            "{name:?} is held to one day for ever. For each night's own: where = {name}={NIGHT}"
        ));
    }
    // Beside secret keys, any column may name the same clients.
    let may_quote = plan.declarations().secret_axis().is_none();
    doubts.extend(columns.values().filter_map(|column| column.doubt(may_quote)));
    let has_last_lines = texts.iter().all(|text| text.control.is_some());
    layout.totals = totals.or(has_last_lines.then_some(Controls::LastLine)).unwrap_or_default();
    layout.final_newline = texts.iter().all(|text| text.is_whole);
    drop(inputs);
    drop(texts);
    for (option, value) in options.lasting() {
        if value.contains(['\n', '\r']) {
            let cause =
                format!("has a line break in a value of `{option}`, which no layout can hold");
            return Err(Error::new("the sample", None, cause));
        }
        layout.reading.set(option, &value).expect("options can be set as they are spelled");
    }
    let comments: String = doubts.iter().map(|doubt| format!("# {doubt}\n")).collect();
    for file in &mut files {
        file.reading = Default::default();
        for (option, value) in options.nightly() {
            file.reading.set(option, &value).expect("options can be set as they are spelled");
        }
    }
    // What is tried is the text that will be saved.
    let saved = Layout::parse("the layout", &format!("{layout}{comments}"))?;
    // A sample need not come with the totals that each night will.
    let totals = Some(saved.totals).filter(|it| *it != Controls::Options).unwrap_or_default();
    files.iter_mut().for_each(|file| file.reading.decimal = stated);
    let occasion = Occasion { layout: Some(&Layout { totals, ..saved }), ..Occasion::default() };
    let sample = unordered.map_or_else(|| read_book_for(plan, banks, files, occasion), Err);
    let seen = sample.as_ref().map_or(&[][..], |book| &book.seen);
    if !seen.is_empty() {
        layout.shape.complete(seen, &options, stated);
    }
    let marks = Vec::from_iter(seen.iter().flat_map(|own| own.open_marks().iter().cloned()));
    let question =
        layout.currency.as_ref().and_then(|code| question(&amounts, &marks, &options, code));
    Ok(Draft { sample, text: format!("{layout}{comments}"), doubts, question })
}

/// What a person should know of how a sheet's name is pinned, since only they know what changes.
fn sheet_doubt(name: &str) -> Option<String> {
    let lasting = names::of_sheet(name);
    if lasting.contains(names::DATE) {
        Some(format!(
            "The sheet is {lasting:?}, for any date. If its name has no date, write that name in `in-sheet`."
        ))
    } else {
        let is_numbered = name.trim_end_matches(['0', '1']).contains(char::is_numeric);
        is_numbered.then(|| {
            format!("The sheet must be {name:?}. If its number changes each night: in-sheet = *")
        })
    }
}

/// The clearing job over a sample's own cells, for a sender who has no catalogue at hand.
pub fn plan_of_sample(files: &[Source]) -> Result<Plan, Error> {
    let plan = |cells: Vec<String>| {
        let len = cells.len();
        let job =
            clearing(Disclosure::Alerts, cells, vec!["all".into()], vec![0; len], vec![0; len]);
        compile(job.into(), MIN_PARTIES)
            .map_err(|error| Error::new("the sample", None, error.cause))
    };
    let mut cells = IndexSet::from(["the first cell".to_owned()]);
    let bare = plan(cells.iter().cloned().collect())?;
    let texts = decode_book(&bare, files)?;
    for sheet in find_inputs(&bare, &texts)?.iter().flatten() {
        let mut rows = sheet.rows();
        while rows.next_record()? && cells.len() < MAX_ENTRIES {
            let cell = new_label(&rows, 0, "cell").ok().filter(|cell| !is_total(cell));
            let has_amount = sheet.places[1].iter().any(|place| rows.is_amount(*place));
            cells.extend(cell.filter(|_| has_amount).map(String::from));
        }
    }
    plan(cells.into_iter().collect())
}

/// What a sample has in a column that is no key and no amount.
#[derive(Default)]
struct Column {
    name: String,
    /// Whether an option compares its values.
    is_used: bool,
    is_ignored: bool,
    has_blanks: bool,
    /// Some of its other values.
    values: Vec<String>,
    /// Some values of the rows with an amount.
    sides: Vec<String>,
}

fn survey(sheet: &Sheet, columns: &mut BTreeMap<String, Column>) {
    let is_read = |place: &usize| sheet.places.iter().flatten().any(|read| read == place);
    let places: Vec<_> = (0..sheet.fields.len()).filter(|place| !is_read(place)).collect();
    let keys: Vec<_> = places.iter().map(|place| fold(&sheet.fields[*place])).collect();
    for (place, key) in places.iter().zip(&keys) {
        let column = columns.entry(key.clone()).or_default();
        column.name = sheet.lasting_name(*place).into();
        column.is_used = sheet.used_places().any(|used| used == *place);
        column.is_ignored = sheet.ignores(*place);
    }
    // Reading the sample reports any fault.
    let _ = sheet.rows().each(|rows| {
        let amount = rows.field(sheet.places.len() - 1);
        // A row of totals says nothing of the others' values.
        if sheet.places.len() == 2 && (rows.field(0).is_empty() || is_total(rows.field(0))) {
            return Ok(());
        }
        for (place, key) in places.iter().zip(&keys) {
            let (column, value) = (columns.get_mut(key).expect("it was added"), rows.at(*place));
            let is_known = |own: &&String| is_same_word(own, value);
            if amount.contains(|c| matches!(c, '1'..='9')) && column.sides.len() <= MAX_VALUES {
                let is_new = !column.sides.iter().any(|it| is_known(&it));
                column.sides.extend(is_new.then(|| value.into()));
            }
            column.has_blanks |= is_missing(value);
            let is_new =
                column.values.len() <= MAX_VALUES && !column.values.iter().any(|it| is_known(&it));
            column.values.extend((is_new && !is_missing(value)).then(|| value.into()));
        }
        Ok(())
    });
}

impl Column {
    /// What it may hold that would bear on the sums, and the line that would say so.
    fn doubt(&self, may_quote: bool) -> Option<String> {
        let Self { name, values, .. } = self;
        let all = |is: fn(&str) -> bool| values.iter().all(|value| is(value));
        let are_days = all(|value| Moment::of(value, None).is_some());
        let are_currencies = all(|it| is_currency(it) || it.chars().all(is_currency_sign));
        let is_negative = |value: &&String| {
            value
                .split([' ', '_'])
                .any(|word| NEGATIVE.iter().any(|it| it.eq_ignore_ascii_case(word)))
        };
        let quoted =
            |it: &str| if may_quote { it.escape_debug().to_string() } else { "VALUE".into() };
        let guess = match &values[..] {
            _ if self.is_used => return None,
            [] if self.is_ignored || name.is_empty() => return None,
            [] => format!(
                "is empty, and is refused once it is not. If it never matters: ignore = {name}"
            ),
            [_] if are_days => format!("has one date. If that is the night's: date = {name}"),
            _ if are_days => format!(
                "has several dates. Those of trades add up. For those of reports: where = {name}={NIGHT}"
            ),
            [one] if !self.has_blanks => {
                let one = quoted(one);
                format!("has one value. If no other would add up: constant = {name}={one}")
            }
            [_, _, ..] if are_currencies => {
                "has several currencies, which add up only if the amounts are converted.".into()
            }
            _ if let Some(side) = values.iter().find(is_negative) => {
                let side = quoted(side);
                format!("may give sides. If the amounts have no signs: negate = {name}={side}")
            }
            _ if self.has_blanks && !all(is_number) => {
                "is blank in some rows. If those are totals, they count twice.".into()
            }
            _ if values.len() <= MAX_VALUES => {
                let values = if may_quote { format!("{values:?}") } else { "few values".into() };
                format!("has {values}. Sides need `negate`. Periods or units need `where`.")
            }
            _ if self.is_ignored => return None,
            _ => format!("has many values. If they have no bearing on the sums: ignore = {name}"),
        };
        Some(format!("{name:?} {guess}"))
    }
}
