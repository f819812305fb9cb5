//! The lines below a header that are not read: rows that a filter leaves out, and notices.

use super::{IsLabel, Rows};
use crate::{Error, decimal::is_number, filter::Verdict, source::line_ends};

/// The most notices below a table.
const MAX_FOOTER_LINES: usize = 50;
/// Text of this many words is taken for a sentence, and not for an identifier.
const NOTICE_WORDS: usize = 5;
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

impl Rows<'_> {
    /// Refuses a row of data that may belong to those which the filters keep. Exports often give a
    /// date or a desk only on its first row.
    pub(super) fn check_left_out(&self, is_label: IsLabel) -> Result<(), Error> {
        self.check_second_header(false)?;
        let mut doubt = None;
        for filter in &self.sheet.filters {
            match filter.judge(self.at(filter.place)) {
                Verdict::Keeps => {}
                Verdict::Doubts(what, cure) if !filter.drops_doubts => {
                    doubt.get_or_insert((filter.place, what, cure));
                }
                _ => return Ok(()),
            }
        }
        let Some((place, what, cure)) = doubt.filter(|_| self.may_be_data(is_label)) else {
            return Ok(());
        };
        let name = &self.sheet.fields[place];
        Err(self.error(format!(
            "the column {name:?} {what}, so --where cannot tell whether this row belongs; {cure}, \
             or give --ignore '{name}' to leave such rows out"
        )))
    }

    /// Tells a row from a heading or a total, also if its fields are out of place.
    fn may_be_data(&self, is_label: IsLabel) -> bool {
        let mut fields = (0..self.sheet.places.len()).map(|column| self.field(column));
        let has_value = fields.next_back().is_some_and(|value| !value.is_empty());
        let has_labels = fields.all(|field| is_label.map_or(!field.is_empty(), |is| is(field)));
        let pieces = self.record.iter().flat_map(|field| field.split(SEPARATORS)).map(bare);
        let is_named = |piece: &str| !is_number(piece) && is_label.is_some_and(|is| is(piece));
        (has_value && has_labels) || (pieces.clone().any(is_number) && pieces.clone().any(is_named))
    }

    /// How many notices there are, if only they follow from here on, set apart by a blank line.
    pub(super) fn footer(&self, is_label: IsLabel) -> Option<u64> {
        if !self.is_notice(is_label) {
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
                Ok(true) if below.is_notice(is_label) && below.check_quotes().is_ok() => {}
                other => return (other == Ok(false)).then_some(count),
            }
        }
        None
    }

    /// Whether the row is a single field of words. One that has a label or ends with a number
    /// could be a row of data that has lost its separator, or has another.
    fn is_notice(&self, is_label: IsLabel) -> bool {
        let Some(text) = self.only_field().filter(|_| self.sheet.places.len() > 1) else {
            return false;
        };
        let words: Vec<_> = text.split_whitespace().map(bare).collect();
        let Some(last) = words.last() else { return false };
        let is_long = words.len() >= NOTICE_WORDS;
        let is_prose = match is_label {
            Some(is_label) => {
                let has_number = words.iter().any(|word| is_number(word));
                let named = words.iter().filter(|word| has_number && !is_number(word)).copied();
                let mut names =
                    text.split(SEPARATORS).map(bare).chain([text, words[0]]).chain(named);
                words.len() > 1 && !names.any(is_label)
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

fn is_year(number: &str) -> bool {
    number.len() == 4 && number.starts_with("20")
}

/// A piece of a line without its spaces and quotes.
fn bare(piece: &str) -> &str {
    piece.trim().trim_matches('"').trim()
}
