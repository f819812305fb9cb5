//! The lines below a header that are not read: rows that a filter leaves out, and notices.

use super::{Fit, Fits, Rows, unquote};
use crate::{
    Error, Footer,
    days::{Moment, has_clock},
    decimal::is_number,
    filter::{Match, UNORDERED},
    secret::DIVIDER,
    source::line_ends,
    words::{is_faulty_amount, is_missing, is_respelled, is_total, is_year},
};

/// The most notices below a table.
pub(crate) const MAX_FOOTER_LINES: usize = 200;
/// Text of this many words is taken for a sentence, and not for an identifier.
const NOTICE_WORDS: usize = 5;
/// A field in quotes with this many is prose, whatever it mentions.
const PROSE_WORDS: usize = 8;
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

impl Rows<'_> {
    /// Refuses a row of data that may belong to those which the filters keep. Exports often give a
    /// date or a desk only on its first row.
    pub(super) fn check_left_out(&self, fits: Fits) -> Result<(), Error> {
        self.check_second_header(false)?;
        let mut doubt = None;
        let is_known = || fits.is_some_and(|fit| self.labels().all(|it| fit(it) == Fit::Listed));
        for filter in &self.sheet.filters {
            let field = self.at(filter.place);
            match filter.judge_beside(field, self.first_kept(filter.place)) {
                Match::Keeps => {}
                _ if filter.is_on_labels() && !field.is_empty() && is_known() => return Ok(()),
                own @ Match::Doubts(what, cure) if !filter.drops_doubts || own == UNORDERED => {
                    doubt.get_or_insert((filter.place, what, cure));
                }
                _ => return Ok(()),
            }
        }
        let Some((place, what, cure)) = doubt.filter(|_| self.may_be_data(fits)) else {
            return Ok(());
        };
        let name = &self.sheet.fields[place];
        let mut cause = format!(
            "the column {name:?} {what}, so --where cannot tell whether this row belongs; {cure}"
        );
        if Match::Doubts(what, cure) != UNORDERED {
            cause += &format!(", or give --ignore '{name}' to leave such rows out");
        }
        Err(self.error(cause))
    }

    /// A field of the first row that the filters keep.
    pub(super) fn first_kept(&self, place: usize) -> &str {
        let record = self.first_kept.get_or_init(|| {
            let mut rows = self.sheet.rows();
            if rows.advance() == Ok(true) { rows.record } else { Default::default() }
        });
        unquote(record.get(place).unwrap_or(""))
    }

    fn labels(&self) -> impl Iterator<Item = &str> {
        (0..self.sheet.places.len() - 1).map(|column| self.field(column))
    }

    /// Whether there is a number where the amount is, or where further separators have moved it to.
    pub(super) fn has_amount(&self) -> bool {
        let shift = self.width().saturating_sub(self.sheet.fields.len());
        let ends_prose = |at| self.record[at].strip_prefix(' ').is_some_and(is_year);
        let is_moved = |at| !self.sheet.text.is_typed && self.is_amount(at) && !ends_prose(at);
        let mut places = self.sheet.places.last().into_iter().flatten();
        places.any(|place| self.is_amount(*place) || (place + 1..=place + shift).any(is_moved))
    }

    pub(super) fn has_amount_and_no_total(&self) -> bool {
        // A pivot table writes `FX Total`. A `Total Return Swap` is a trade.
        let says_total = |field: &str| is_total(field) || field.trim_end().ends_with(" Total");
        self.has_amount() && !self.record.iter().any(says_total)
    }

    /// Tells a row from a heading or a total, also if its fields are out of place.
    fn may_be_data(&self, fits: Fits) -> bool {
        if self.has_amount_and_no_total() {
            return true;
        }
        let has_value = !self.field(self.sheet.places.len() - 1).is_empty();
        let has_labels =
            self.labels().all(|it| fits.map_or(!it.is_empty(), |fit| fit(it) > Fit::No));
        let pieces = self.record.iter().flat_map(|field| field.split(SEPARATORS)).map(bare);
        let is_named =
            |piece: &str| !is_number(piece) && fits.is_some_and(|fit| fit(piece).is_label());
        (has_value && has_labels) || (pieces.clone().any(is_number) && pieces.clone().any(is_named))
    }

    /// How many lines are passed over, if the table has ended before this one.
    pub fn footer(&self, fits: Fits) -> Option<u64> {
        let skips = self.sheet.reading().footer == Some(Footer::Skip);
        self.notices(fits).or_else(|| skips.then(|| self.lines_to_skip(fits))?)
    }

    /// How many lines are left, if none of them may be a row.
    pub(super) fn lines_to_skip(&self, fits: Fits) -> Option<u64> {
        if self.offset < self.row_ahead.get() || self.may_be_row(fits) {
            return None;
        }
        let mut count = 0;
        for (end, mut rows) in self.lines_left() {
            let read = rows.next_record();
            count += usize::from(read == Ok(true));
            if read.map_or(true, |it| it && rows.may_be_row(fits)) || count > MAX_FOOTER_LINES {
                self.row_ahead.set(end);
                return None;
            }
        }
        Some(count as u64)
    }

    /// Where each line from this one on ends, and a cursor over it alone. A lone quote in a notice
    /// would hide the rows below it.
    pub(super) fn lines_left(&self) -> impl Iterator<Item = (usize, Rows<'_>)> {
        let mut end = self.offset;
        let lines = self.sheet.text.content[end..].split_inclusive(['\n', '\r']);
        (self.offset_row..).zip(lines).filter_map(move |(row, line)| {
            let span = end..end + line.len();
            end = span.end;
            let rows = || Rows::starting_at(self.sheet, span, self.sheet.separator, row);
            (!line.trim().is_empty()).then(|| (end, rows()))
        })
    }

    /// Whether a line may be a row, even a faulty one or one with an unknown label. To pass over
    /// that would lose it, and new cells are often the last.
    fn may_be_row(&self, fits: Fits) -> bool {
        let pieces = self.record.iter().flat_map(|field| field.split(SEPARATORS)).map(bare);
        let has_number = || pieces.clone().any(is_number) && !self.is_prose();
        let Some(fit) = fits else {
            return self.sheet.named == 1 || self.only_field().is_none() || has_number();
        };
        let labels = || self.labels().filter(|it| !it.is_empty());
        // A label of several columns has its word in one of them.
        let is_name = |label: &str| !is_total(label.trim_matches(['/', DIVIDER]));
        let is_named = self.sheet.places.len() == 1 || labels().any(is_name);
        let is_label = |text: &str| fit(text).is_label();
        let amount = self.field(self.sheet.places.len() - 1);
        // A row with another separator is one field.
        let has_two_ends = |text: &str| {
            let is_row = |(key, rest): (&str, &str)| match fit(bare(key)) {
                Fit::No => false,
                Fit::Word | Fit::Maybe => {
                    !rest.starts_with(' ')
                        && (is_number(bare(rest)) || is_faulty_amount(bare(rest)))
                }
                Fit::Alike | Fit::Listed => rest.contains(char::is_numeric),
            };
            let halves =
                SEPARATORS.iter().flat_map(|it| [text.split_once(*it), text.rsplit_once(*it)]);
            // Cents tell `Acme 9.00` from `Page 9`.
            let has_cents =
                |(_, last): &(&str, &str)| matches!(last.as_bytes(), [.., b'.' | b',', _, _]);
            let spaced = text.rsplit_once(' ').filter(has_cents).filter(|it| is_number(it.1));
            halves.flatten().any(|(one, other)| is_row((one, other)) || is_row((other, one)))
                || spaced.is_some_and(is_row)
        };
        (is_named && self.has_amount())
            || labels().any(is_label)
            || (labels().any(|it| fit(it) == Fit::Maybe) && may_be_amount(amount))
            || (labels().any(|it| fit(it) == Fit::Word) && is_faulty_amount(amount))
            || (self.only_field().is_some_and(has_two_ends) && !self.is_prose())
            || (has_number()
                && pieces.clone().any(|it| !it.is_empty() && !is_number(it) && is_label(it)))
    }

    /// Whether the row is one long field in quotes, no line of which ends as a row may.
    pub(super) fn is_prose(&self) -> bool {
        let ends_in_number =
            |line: &str| line.rsplit(SEPARATORS).next().map(bare).is_some_and(is_number);
        self.only_field().is_some_and(|text| {
            self.line().trim_start_matches(SEPARATORS).starts_with('"')
                && text.split_whitespace().nth(PROSE_WORDS - 1).is_some()
                && !text.lines().any(ends_in_number)
        })
    }

    /// How many notices there are, if only they follow from here on, set apart by a blank line.
    fn notices(&self, fits: Fits) -> Option<u64> {
        if !self.is_notice(fits) {
            return None;
        }
        let content = &self.sheet.text.content;
        let is_filler = |c: char| c.is_whitespace() || c == char::from(self.sheet.separator);
        let gap_start = content[..self.offset].trim_end_matches(is_filler).len();
        let gap_end = content.len() - content[self.offset..].trim_start_matches(is_filler).len();
        // One line end closes the row above, and a second makes a blank line.
        if line_ends(&content[gap_start..gap_end]) < 2 {
            return None;
        }
        let span = self.offset..content.len();
        let mut below = Rows::starting_at(self.sheet, span, self.sheet.separator, self.offset_row);
        for count in 0..MAX_FOOTER_LINES as u64 {
            match below.next_record() {
                Ok(true) if below.is_notice(fits) && below.check_quotes().is_ok() => {}
                other => return (other == Ok(false)).then_some(count),
            }
        }
        None
    }

    /// Whether the row is a single field of words. One that has a label or ends with a number
    /// could be a row of data that has lost its separator, or has another.
    fn is_notice(&self, fits: Fits) -> bool {
        let Some(text) = self.only_field().filter(|_| self.sheet.places.len() > 1) else {
            return false;
        };
        if self.is_prose() {
            return true;
        }
        let words: Vec<_> = text.split_whitespace().map(bare).collect();
        let Some(last) = words.last() else { return false };
        let is_long = words.len() >= NOTICE_WORDS;
        let is_prose = match fits {
            Some(fit) => {
                let has_number = words.iter().any(|word| is_number(word));
                let named = words.iter().filter(|word| has_number && !is_number(word)).copied();
                let mut names =
                    text.split(SEPARATORS).map(bare).chain([text, words[0]]).chain(named);
                words.len() > 1 && !names.any(|name| fit(name).is_label())
            }
            None => is_long,
        };
        // A sentence may end with a year.
        let ends_in_amount = is_number(last) && (!is_long || last.contains(['.', ',']));
        is_prose && !ends_in_amount && !is_number(text) && !has_fields(text)
    }

    /// The row's text, if it has only one field that is not blank.
    fn only_field(&self) -> Option<&str> {
        let mut filled = (0..self.width()).map(|at| self.at(at)).filter(|own| !own.is_empty());
        filled.next().filter(|_| filled.next().is_none())
    }
}

/// Whether a field may be an amount or a flag, however faulty. A date is none, nor is a word.
fn may_be_amount(field: &str) -> bool {
    let is_date = Moment::of(field, None).is_some_and(|it| !it.may_be_code) || has_clock(field);
    let has_digits = field.contains(char::is_numeric) && !field.starts_with(char::is_lowercase);
    let is_flag = ["0", "1"].iter().any(|flag| is_respelled(field, flag));
    (has_digits && !is_date) || is_flag || (is_missing(field) && !field.is_empty())
}

/// Whether text is divided as a row is. In a sentence a space follows each such sign, and none sets
/// a number apart, but for the comma of a date.
fn has_fields(text: &str) -> bool {
    let is_digit = |c: Option<char>| c.is_some_and(|c| c.is_ascii_digit());
    let divides = |(at, sign): (usize, &str)| {
        let (before, after) = (text[..at].chars().next_back(), text[at + 1..].chars().next());
        let is_in_number = sign == "," && is_digit(before) && is_digit(after);
        sign == "\t" || !(is_in_number || after.is_none_or(|after| after == ' '))
    };
    let columns = text.split([';', '|']).flat_map(|piece| piece.split("  "));
    let mut after_commas = text.split(", ").skip(1).map(bare);
    text.match_indices(SEPARATORS).any(divides)
        || columns.map(bare).any(is_number)
        || after_commas.any(|piece| is_number(piece) && !is_year(piece))
}

/// A piece of a line without its spaces and quotes.
fn bare(piece: &str) -> &str {
    piece.trim().trim_matches('"').trim()
}
