//! Refuses rows whose fields cannot be trusted to be in place.

use super::{Rows, reader};
use crate::{
    Error,
    decimal::is_number,
    sheet::{Sheet, fold},
};
use csv::StringRecord;
use std::{io::Read, ops::Range};

/// Whether text ends within a field's quotes.
pub(crate) fn ends_in_quotes(text: &str, separator: u8) -> bool {
    // A further line end is then part of the last field, where it would otherwise end the row.
    let last = |end: &[u8]| reader(text.as_bytes().chain(end), separator).into_records().last();
    text.contains('"') && last(b"").and_then(Result::ok) != last(b"\n").and_then(Result::ok)
}

/// Whether a field is the start of a quoted one that a space hid from the CSV reader.
fn opens_hidden_quote(field: &str) -> bool {
    let text = field.trim();
    field.starts_with(' ') && text.starts_with('"') && text.matches('"').count() % 2 == 1
}

/// Whether a field may be the rest of a name such as `Acme, Inc`.
pub(super) fn goes_on(sheet: &Sheet, field: &str) -> bool {
    field.strip_prefix(' ').is_some_and(|rest| rest.starts_with(char::is_alphabetic))
        && !sheet.text.content[sheet.header.clone()].contains(", ")
}

impl Rows<'_> {
    pub fn check_row(&mut self) -> Result<(), Error> {
        // A workbook's fields cannot shift.
        if !self.sheet.text.is_typed {
            self.check_quotes().inspect_err(|_| self.lost = true)?;
            self.check_width()?;
        }
        self.check_values()
    }

    /// Joins the pieces of a field such as the last of `a, "b, c"`.
    pub(super) fn mend_quotes(&mut self) {
        if self.record.len() <= self.sheet.named || !self.record.iter().any(opens_hidden_quote) {
            return;
        }
        let mut mended = StringRecord::new();
        let mut open: Option<String> = None;
        for field in &self.record {
            match &mut open {
                None if opens_hidden_quote(field) => open = Some(field.trim_start()[1..].into()),
                None => mended.push_field(field),
                Some(text) => {
                    text.push(self.sheet.separator.into());
                    *text += field;
                    if field.matches('"').count() % 2 == 1 {
                        let Some(inner) = text.trim_end().strip_suffix('"') else { return };
                        mended.push_field(&inner.replace("\"\"", "\""));
                        open = None;
                    }
                }
            }
        }
        if open.is_none() {
            self.record = mended;
        }
    }

    /// The reader forgives a stray quote by swallowing the rows after it, which would lose them.
    pub(super) fn check_quotes(&self) -> Result<(), Error> {
        const OPEN: &str = "a quote opens here and is not closed";
        let content = &self.sheet.text.content;
        if self.position() == content.len() && !content.ends_with(['\n', '\r']) {
            let is_hidden = self.record.iter().next_back().is_some_and(opens_hidden_quote);
            if is_hidden || ends_in_quotes(&content[self.offset..], self.sheet.separator) {
                return Err(self.error(format!("{OPEN}; the file may be cut short")));
            }
        }
        let spans_lines = |field: &&str| memchr::memchr2(b'\n', b'\r', field.as_bytes()).is_some();
        if !spans_lines(&self.record.as_slice()) {
            return Ok(());
        }
        let whole = &content[self.offset..self.position()];
        let mut rest = whole;
        for field in self.record.iter().filter(spans_lines) {
            let quoted = format!("\"{}\"", field.replace('"', "\"\""));
            rest = rest.split_once(&quoted).ok_or_else(|| self.error(OPEN))?.1;
        }
        // Two ditto marks, or two inch signs, close each other.
        let lines = whole.split(['\n', '\r']);
        if lines.filter(|line| self.is_like_this_row(line)).count() > 1 && !self.is_prose() {
            return Err(self.error(
                "a quote opens here and takes in what looks like another row; \
                 remove it, or write a quote in a field as \"\"\"\"",
            ));
        }
        Ok(())
    }

    /// Visits where each sound row is that has a note in quotes, with which one of its lines begins.
    pub fn each_with_a_note(&mut self, mut visit: impl FnMut(Range<usize>)) {
        while self.next_record() == Ok(true) {
            let line = self.line();
            let begins_quoted = line.trim_start_matches(',').starts_with('"') && {
                let first = (0..self.width()).find(|at| !self.at(*at).is_empty());
                !self.sheet.used_places().any(|used| Some(used) == first)
            };
            if (begins_quoted || line.contains(['\n', '\r']))
                && self.sheet.places.last().into_iter().flatten().any(|at| self.is_amount(*at))
                && (self.sheet.text.is_typed || self.check_quotes().is_ok())
            {
                visit(self.offset..self.position());
            }
        }
    }

    /// Whether a line has the header's fields, and a number in a place where the current row has one.
    fn is_like_this_row(&self, line: &str) -> bool {
        let fields: Vec<_> = line.split(char::from(self.sheet.separator)).collect();
        if fields.len() < self.sheet.named.max(2) {
            return false;
        }
        let number =
            |at: usize| fields.get(at).is_some_and(|it| is_number(it.trim().trim_matches('"')));
        let numeric = |place: &usize| is_number(self.at(*place));
        let mut wanted = self.sheet.places.iter().flatten().copied().filter(numeric).peekable();
        let mut all = (0..self.sheet.named).filter(numeric).peekable();
        match wanted.peek() {
            Some(_) => wanted.all(number),
            None => all.peek().is_none() || all.any(number),
        }
    }

    /// A row of another width has its fields under the wrong names.
    fn check_width(&mut self) -> Result<(), Error> {
        let named = self.sheet.named;
        let found = self.record.len();
        if found < named {
            return Err(
                self.error(format!("this row has only {found} of the header's {named} fields"))
            );
        }
        let too_wide = |offset: usize, found: usize| {
            let cause = format!(
                "this row has {found} fields and the header has {}; \
                 put quotes around any value that contains {:?}",
                self.sheet.fields.len(),
                char::from(self.sheet.separator)
            );
            Err(self.sheet.text.error(offset, cause))
        };
        let is_wide = |found: usize| found > self.sheet.fields.len();
        let spills =
            self.record.iter().skip(self.sheet.fields.len()).any(|field| !field.trim().is_empty());
        if spills || (is_wide(found) && self.may_be_split()) {
            return too_wide(self.offset, found);
        }
        // An export may pad all its rows with blank fields. If only some have more than the header,
        // those have gained a separator.
        let (first, offset) = *self.first_width.get_or_insert((found, self.offset));
        if found < first && is_wide(first) {
            self.first_width = Some((found, self.offset));
            return too_wide(offset, first);
        }
        if found > first && is_wide(found) { too_wide(self.offset, found) } else { Ok(()) }
    }

    /// Whether a comma in a number or a name may have moved a wanted field, in a row that is padded.
    fn may_be_split(&self) -> bool {
        let sheet = self.sheet;
        let last = sheet.used_places().max().unwrap_or(0);
        // A move would have pushed the last column's value into the padding.
        if sheet.separator != b',' || last + 1 == sheet.named {
            return false;
        }
        let pairs = self.record.iter().zip(self.record.iter().skip(1)).take(last + 1);
        pairs.into_iter().any(|(left, right)| {
            goes_on(sheet, right) || is_number(format!("{left},{right}").trim())
        })
    }

    /// The name of the header's column that a field is, by its place.
    fn column_named(&self, field: &str) -> Option<usize> {
        let is_it = |name: &String| name.len() == field.len() && fold(name) == fold(field);
        self.sheet.fields.iter().position(is_it).filter(|_| !field.is_empty())
    }

    /// Whether this row is the header again.
    fn repeats_the_header(&self) -> bool {
        let is_same = |place| fold(self.at(place)) == fold(&self.sheet.fields[place]);
        let first = self.at(0).trim_start_matches(['\u{feff}', '#']).trim_matches('"');
        // Most rows differ in their first letter, which is quick to see.
        let initial = |text: &str| text.bytes().next().map(|byte| byte.to_ascii_lowercase());
        let own = &self.sheet.fields[0];
        initial(first) == initial(own)
            && (1..self.sheet.named).all(is_same)
            && fold(first) == fold(own)
    }

    /// Files that were joined have a second header, below which the columns may be others.
    pub(super) fn check_second_header(&self, is_kept: bool) -> Result<(), Error> {
        let last = self.sheet.places.len() - 1;
        let is_header = match is_kept {
            true => (0..self.sheet.named).all(|place| {
                self.column_named(self.at(place).trim_start_matches('\u{feff}')).is_some()
            }),
            false if is_number(self.field(last)) || self.repeats_the_header() => false,
            false => {
                let filled = (0..self.width()).map(|at| self.at(at)).filter(|own| !own.is_empty());
                let names = filled.clone().filter_map(|field| self.column_named(field)).count();
                names > 1 || (names == 1 && filled.count() > 1 && !self.has_number())
            }
        };
        if !is_header {
            return Ok(());
        }
        Err(self.error(
            "this is a second header, and the rows below it may have other columns; remove it, \
             or give each export as a file of its own",
        ))
    }
}
