//! Refuses a row of totals that repeats its cell, and would be added to the rows that it sums.

use crate::{Error, mixture::names::is_missing, rows::Rows, sheet::Sheet};

const WORDS: [&str; 9] = [
    "total",
    "totals",
    "subtotal",
    "sub-total",
    "sub total",
    "grand total",
    "sum",
    "summe",
    "gesamt",
];

/// A column that is not read.
#[derive(Default)]
struct Column {
    place: usize,
    /// Where the first row is that says `Total`, and whether any says something else.
    total: Option<usize>,
    has_details: bool,
    /// Where the first row is that is the sum of those above, and has `Total` among other words.
    named_sum: Option<usize>,
    /// Whether another row has that too, as `Total Return Swap` or a firm's name may.
    has_namesakes: bool,
    /// Where the first such sum is that has no value, and whether any other row has none.
    bare_sum: Option<usize>,
    has_gaps: bool,
}

pub(super) struct Subtotals<'a> {
    sheet: &'a Sheet<'a>,
    columns: Vec<Column>,
    /// The latest entry, and the number and sum of its rows that came one after another.
    run: (usize, u64, i128),
}

fn is_total(text: &str) -> bool {
    let text = text.trim_end_matches(':');
    text.starts_with(['t', 'T', 's', 'S', 'g', 'G'])
        && WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))
}

impl<'a> Subtotals<'a> {
    pub fn new(sheet: &'a Sheet) -> Self {
        let columns = sheet.unread().map(|(place, _)| Column { place, ..Column::default() });
        Self { sheet, columns: columns.collect(), run: (0, 0, 0) }
    }

    /// `entry` is what the row's entry holds so far.
    pub fn note(&mut self, rows: &Rows, position: usize, amount: i128, entry: i128) {
        let (_, count, sum) = Some(self.run).filter(|run| run.0 == position).unwrap_or_default();
        self.run = (position, count + 1, sum.saturating_add(amount));
        let is_sum = amount == entry || (count > 0 && amount == sum);
        for column in &mut self.columns {
            let field = rows.at(column.place);
            if is_total(field) {
                column.total.get_or_insert(rows.offset);
                continue;
            }
            let is_bare = is_missing(field);
            column.has_details = true;
            column.has_gaps |= is_bare && !is_sum;
            let is_named = field.contains(' ') && field.split(' ').any(is_total);
            column.has_namesakes |= is_named && !is_sum;
            if !is_sum || amount == 0 {
                continue;
            }
            // Two equal trades are common, and a blank comment is too. A database marks its sums with NULL.
            if is_bare && (count > 1 || field.eq_ignore_ascii_case("null")) {
                column.bare_sum.get_or_insert(rows.offset);
            } else if is_named {
                column.named_sum.get_or_insert(rows.offset);
            }
        }
    }

    pub fn check(self) -> Result<(), Error> {
        let found = self.columns.iter().find_map(|column| {
            let total = column.total.filter(|_| column.has_details);
            let bare_sum = column.bare_sum.filter(|_| !column.has_gaps);
            let named_sum = column.named_sum.filter(|_| !column.has_namesakes);
            Some((column.place, total.or(named_sum).or(bare_sum)?))
        });
        let Some((place, offset)) = found else { return Ok(()) };
        let name = &self.sheet.fields[place];
        let cause = format!(
            "by the column {name:?} this looks like a row of totals, which would count twice; \
             remove it, or give --ignore '{name}' if it is a position"
        );
        Err(self.sheet.text.error(offset, cause))
    }
}
