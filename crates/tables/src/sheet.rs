//! Finds the table in a file as a spreadsheet or ledger saved it, and walks its rows.

use crate::{Error, Source, source::line_at};
use csv::{ReaderBuilder, StringRecord};
use std::borrow::Cow;

/// How far down the header may be.
const MAX_HEADER_LINE: usize = 50;
/// The longest line that is tried as a header.
const MAX_HEADER_BYTES: usize = 64 << 10;
const SEPARATORS: [u8; 4] = *b",;\t|";

/// A decoded file.
pub(crate) struct Text<'a> {
    pub source: &'a Source,
    content: Cow<'a, str>,
}

impl<'a> Text<'a> {
    pub fn decode(source: &'a Source) -> Result<Self, Error> {
        Ok(Self { source, content: source.text()? })
    }

    /// The table whose header has all of `columns`, if there is one.
    fn find(&self, columns: &[&str]) -> Result<Option<Sheet<'_>>, Error> {
        let wanted: Vec<_> = columns.iter().map(|name| fold(name)).collect();
        let (mut end, mut tried) = (0, 0);
        for line in self.content.split_inclusive(['\n', '\r']) {
            let start = end;
            end += line.len();
            if line.trim().is_empty() || line.len() > MAX_HEADER_BYTES {
                continue;
            }
            for separator in SEPARATORS {
                let header = reader(line, separator).into_records().flatten().next();
                let names: Vec<_> = header.iter().flatten().map(fold).collect();
                if wanted.iter().all(|name| names.contains(name)) {
                    return self.sheet(start..end, separator, &names, &wanted).map(Some);
                }
            }
            tried += 1;
            if tried == MAX_HEADER_LINE {
                break;
            }
        }
        Ok(None)
    }

    fn sheet(
        &self,
        header: std::ops::Range<usize>,
        separator: u8,
        names: &[String],
        wanted: &[String],
    ) -> Result<Sheet<'_>, Error> {
        let mut places = Vec::new();
        for name in wanted {
            let mut found = (0..names.len()).filter(|&place| names[place] == *name);
            places.extend(found.next());
            if found.next().is_some() {
                let cause = format!("two columns are named {name:?}; rename or remove one");
                return Err(self.error(header.start, cause));
            }
        }
        let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        Ok(Sheet { text: self, body: header.end, separator, places, named, width: names.len() })
    }

    pub fn line(&self, offset: usize) -> u64 {
        line_at(&self.content, offset)
    }

    pub fn error(&self, offset: usize, cause: impl Into<String>) -> Error {
        Error { line: Some(self.line(offset)), ..self.source.error(cause) }
    }
}

/// The table with all of `columns`, in the first of `texts` that has one.
pub(crate) fn find<'a>(texts: &'a [Text], columns: &[&str]) -> Result<Sheet<'a>, Error> {
    texts.iter().find_map(|text| text.find(columns).transpose()).unwrap_or_else(|| {
        let cause = format!(
            "expected a header with the columns `{}` in the first {MAX_HEADER_LINE} lines",
            columns.join(",")
        );
        Err(Error::in_all(texts, cause))
    })
}

impl Error {
    /// A fault of some files together.
    pub(crate) fn in_all(texts: &[Text], cause: String) -> Self {
        let names: Vec<_> = texts.iter().map(|text| text.source.name.as_str()).collect();
        let file = if names.is_empty() { "no file given".into() } else { names.join(", ") };
        Self { file, line: None, cause }
    }
}

/// `Sum Squares` names the column `sum_squares`.
fn fold(name: &str) -> String {
    unquote(name).to_lowercase().replace([' ', '-', '\u{a0}'], "_")
}

/// A space after the separator hides a field's quotes from the CSV reader.
fn unquote(field: &str) -> &str {
    let trimmed = field.trim();
    match trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(inner) if field.starts_with(' ') && !inner.contains('"') => inner.trim(),
        _ => trimmed,
    }
}

fn reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes())
}

/// A table, and the columns wanted from it.
pub(crate) struct Sheet<'a> {
    pub text: &'a Text<'a>,
    pub separator: u8,
    /// The offset of the first byte below the header.
    body: usize,
    /// Where each wanted column is.
    places: Vec<usize>,
    /// The header's fields up to its last named one, and in all.
    named: usize,
    width: usize,
}

impl Sheet<'_> {
    pub fn rows(&self) -> Rows<'_> {
        let reader = reader(&self.text.content[self.body..], self.separator);
        Rows { sheet: self, reader, record: StringRecord::new(), offset: 0, first_width: None }
    }
}

/// A cursor over the rows that are not blank.
pub(crate) struct Rows<'a> {
    sheet: &'a Sheet<'a>,
    reader: csv::Reader<&'a [u8]>,
    record: StringRecord,
    /// Where the current row starts.
    pub offset: usize,
    first_width: Option<usize>,
}

impl Rows<'_> {
    /// Moves to the next row, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool, Error> {
        loop {
            self.offset = self.position();
            match self.reader.read_record(&mut self.record) {
                Ok(false) => return Ok(false),
                Ok(true) if self.record.iter().all(|field| field.trim().is_empty()) => {}
                Ok(true) => return self.check_quotes().and(self.check_width()).map(|()| true),
                Err(_) => return Err(self.error("this row is not valid CSV")),
            }
        }
    }

    /// The current row's field in a wanted column, without the spaces around it.
    pub fn field(&self, column: usize) -> &str {
        unquote(&self.record[self.sheet.places[column]])
    }

    pub fn error(&self, cause: impl Into<String>) -> Error {
        self.sheet.text.error(self.offset, cause)
    }

    fn position(&self) -> usize {
        self.sheet.body + self.reader.position().byte() as usize
    }

    /// The reader forgives a stray quote by swallowing the rows after it, which would lose them.
    fn check_quotes(&self) -> Result<(), Error> {
        let spans_lines = |field: &&str| field.bytes().any(|byte| matches!(byte, b'\n' | b'\r'));
        if !spans_lines(&self.record.as_slice()) {
            return Ok(());
        }
        let mut rest = &self.sheet.text.content[self.offset..self.position()];
        for field in self.record.iter().filter(spans_lines) {
            let quoted = format!("\"{}\"", field.replace('"', "\"\""));
            let closed = rest.split_once(&quoted);
            rest = closed.ok_or_else(|| self.error("a quote opens here and is not closed"))?.1;
        }
        Ok(())
    }

    /// A row of another width has its fields under the wrong names.
    fn check_width(&mut self) -> Result<(), Error> {
        let (Sheet { named, width, .. }, found) = (self.sheet, self.record.len());
        let usual = *self.first_width.get_or_insert(found);
        let spills = self.record.iter().skip(*named).any(|field| !field.trim().is_empty());
        if found < *named {
            Err(self.error(format!("this row has only {found} of the header's {named} fields")))
        } else if spills || (found > *width && found != usual) {
            Err(self.error(format!(
                "this row has {found} fields and the header has {named}; \
                 put quotes around any value that contains {:?}",
                char::from(self.sheet.separator)
            )))
        } else {
            Ok(())
        }
    }
}
