//! Finds the table in a file as a spreadsheet or ledger saved it.

mod decode;
mod folders;
pub(crate) mod outside;

pub(crate) use decode::{decode, decode_for};
pub(crate) use folders::folder_columns;

use crate::{
    Error, Reading, Source,
    cells::{FieldKind, FieldKinds, LINE_BREAK},
    control::Control,
    decimal::is_number,
    filter::Filter,
    layout::names,
    rows::{MAX_FOOTER_LINES, Rows, ends_in_quotes, reader, unquote},
    sides::Sides,
    source::{line_at, line_ends},
    words::may_be_amount,
};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, OnceLock},
};

/// How far down the header may be.
const MAX_HEADER_LINE: usize = 50;
/// The longest line that is tried as a header.
const MAX_HEADER_BYTES: usize = 64 << 10;
/// The most further lines that one header takes.
const MAX_WRAPS: usize = 64;
/// How many of a header's columns a refusal lists.
const LISTED_COLUMNS: usize = 30;
/// What a column's name may have for an underscore.
const SPACES: [char; 3] = [' ', '-', '\u{a0}'];
pub(crate) const SEPARATORS: [u8; 4] = *b",;\t|";

/// A decoded file, or one sheet of a workbook.
pub(crate) struct Text<'a> {
    pub source: &'a Source,
    pub sheet: Option<String>,
    pub content: Cow<'a, str>,
    /// Whether it was no text, so that its fields have types and cannot be out of place.
    pub is_typed: bool,
    pub kinds: FieldKinds,
    /// Whether its last line has its end.
    pub is_whole: bool,
    /// The totals that a book's last line states. That line is no part of the content.
    pub control: Option<Control>,
    /// Any that a title or a notice states.
    pub other_controls: Vec<Control>,
    /// The workbook's hidden sheets, which are not read.
    pub hidden: Arc<[String]>,
    /// The folded names that the program has in several letter cases.
    pub twins: Arc<[String]>,
    /// The name of the program's secret axis.
    pub secret: Option<Arc<str>>,
    /// The columns of its table that it lacks, by its folders' names or its writer's note.
    pub outer_columns: Vec<String>,
}

/// A line that may be a header, split at one separator.
struct HeaderLine {
    line: Range<usize>,
    separator: u8,
    fields: Vec<String>,
    /// The fields, folded.
    names: Vec<String>,
}

impl Text<'_> {
    /// A name as it is compared: [folded](fold), unless only its case tells it from another.
    fn key(&self, name: &str) -> String {
        let folded = fold(name);
        if self.twins.contains(&folded) { name.trim().replace(SPACES, "_") } else { folded }
    }

    /// Takes a line of control totals off the end, if there is one. `tables` has the columns of each
    /// table that it may hold.
    pub fn take_control(&mut self, tables: &[Vec<&str>]) -> Result<(), Error> {
        let rows = self.content.trim_end_matches(|c: char| c.is_whitespace() || ",;|".contains(c));
        let start = rows.rfind(['\n', '\r']).map_or(0, |end| end + 1);
        let lines = || rows[..start].split(['\n', '\r']).filter(|line| !line.trim().is_empty());
        let outer = lines().take(MAX_HEADER_LINE).chain(lines().rev().take(MAX_FOOTER_LINES));
        let offset = |line: &str| line.as_ptr().addr() - rows.as_ptr().addr();
        let outer = outer.chain([&rows[start..]]);
        let mut found =
            BTreeMap::from_iter(outer.filter_map(|it| Some((offset(it), Control::parse(it)?))));
        // The usual one spares a pass over the rows.
        let is_usual = |(at, own): (&usize, &Result<_, _>)| {
            *at == start && own.is_ok() && rows[start..].matches('"').count() % 2 == 0
        };
        if !found.iter().all(is_usual) {
            for sheet in tables.iter().filter_map(|columns| self.find(columns).ok()?) {
                sheet.rows().each_with_a_note(|row| found.retain(|at, _| !row.contains(at)));
            }
        }
        for (at, control) in found {
            let control = control.map_err(|cause| self.error(at, cause))?;
            if at == start {
                self.control = Some(control);
                self.content.to_mut().truncate(start);
            } else {
                self.other_controls.push(control);
            }
        }
        Ok(())
    }

    /// Every way to read one of the first lines as a header. One behind a `#` comes last, since it
    /// may be a comment on the real one.
    fn headers(&self) -> impl Iterator<Item = HeaderLine> {
        let lines = || {
            let spans = self.content.split_inclusive(['\n', '\r']).scan(0, |end, line| {
                let span = *end..*end + line.len();
                *end = span.end;
                Some((span, line))
            });
            let tried = |line: &str| !line.trim().is_empty() && line.len() <= MAX_HEADER_BYTES;
            spans.filter(move |(_, line)| tried(line)).take(MAX_HEADER_LINE)
        };
        let hashed = lines().filter(|(_, line)| line.starts_with('#')).map(|(span, _)| (span, 1));
        lines().map(|(span, _)| (span, 0)).chain(hashed).flat_map(move |(span, skipped)| {
            SEPARATORS.map(|separator| {
                let start = span.start + skipped;
                let end = self.wrapped_end(start..span.end, separator).unwrap_or(span.end);
                let fields = fields_of(&self.content[start..end], separator);
                let names = fields.iter().map(|field: &String| self.key(field)).collect();
                HeaderLine { line: span.start..end, separator, fields, names }
            })
        })
    }

    /// Where a header ends whose quoted names go on in further lines. A line with a number may be
    /// a row that a stray quote would swallow.
    fn wrapped_end(&self, mut span: Range<usize>, separator: u8) -> Option<usize> {
        let mut lines = self.content[span.end..].split_inclusive(['\n', '\r']).take(MAX_WRAPS);
        while ends_in_quotes(&self.content[span.clone()], separator) {
            let line = lines.next().filter(|line| span.len() + line.len() <= MAX_HEADER_BYTES)?;
            // A name may end in a year.
            let rest = line.split_once('"').filter(|(end, _)| !end.contains(char::from(separator)));
            let mut pieces = rest.map_or(line, |(_, rest)| rest).split(char::from(separator));
            if pieces.any(|piece| is_number(piece.trim().trim_matches('"'))) {
                return None;
            }
            span.end += line.len();
        }
        Some(span.end)
    }

    /// Takes in the further rows of a workbook's header, into which the wanted names are merged down.
    fn extend_header(&self, header: &mut HeaderLine, places: &[Vec<usize>]) {
        // Its cells may reach further right than the header's.
        header.fields.resize(header.fields.len().max(self.kinds.columns.len()), String::new());
        let first = line_ends(&self.content[..header.line.end]);
        let lines = self.content[header.line.end..].split_inclusive('\n');
        for (row, line) in (first..).zip(lines).take(MAX_WRAPS) {
            let is_copy = |at: usize| self.kinds.of_row(row).get(at) == Some(&FieldKind::Merged);
            if !places.iter().flatten().all(|place| is_copy(*place)) {
                break;
            }
            header.line.end += line.len();
            for (place, own) in fields_of(line, b',').into_iter().enumerate() {
                if !is_copy(place) {
                    let name = &mut header.fields[place];
                    *name = format!("{name} {own}").trim().to_owned();
                }
            }
        }
        header.names = header.fields.iter().map(|field| self.key(field)).collect();
    }

    /// Whether it has a header with all of `columns`.
    pub fn has_table(&self, columns: &[&str]) -> bool {
        !matches!(self.find(columns), Ok(None))
    }

    /// Where `columns` are, if it has a header with all of them.
    pub fn places_of(&self, columns: &[&str]) -> Vec<usize> {
        self.find(columns).ok().flatten().map(|sheet| sheet.places.concat()).unwrap_or_default()
    }

    /// How many empty columns a workbook's sheet starts with.
    fn margin(&self) -> usize {
        self.kinds.columns.iter().position(|is_used| *is_used).unwrap_or(0)
    }

    /// Whether it is a table of this one column.
    pub fn is_list_of(&self, column: &str) -> bool {
        matches!(self.find(&[column]), Ok(Some(Sheet { named: 1, .. })))
    }

    /// The table whose header has all of `columns`, if there is one.
    fn find(&self, columns: &[&str]) -> Result<Option<Sheet<'_>>, Error> {
        let reading = &self.source.reading;
        let whole = wanted(self, columns);
        // `Debit-Credit` is a difference, unless a column has that very name.
        let last = whole.last().filter(|parts| parts.len() == 1).map_or("", |parts| parts[0]);
        let differences = last.match_indices('-').map(|(at, _)| {
            let mut wanted = whole.clone();
            wanted[columns.len() - 1] = vec![&last[..at], &last[at + 1..]];
            (wanted, true)
        });
        let found = [(whole.clone(), false)].into_iter().chain(differences).find_map(
            |(wanted, subtracts)| {
                let fits = |header: &HeaderLine| {
                    header.count(self, &wanted) == wanted.iter().flatten().count()
                };
                Some((self.headers().find(fits)?, wanted, subtracts))
            },
        );
        let Some((mut header, wanted, subtracts)) = found else { return Ok(None) };
        let place = |header: &HeaderLine, name: &str| {
            let name = self.key(name);
            let mut found = (0..header.names.len()).filter(|&place| header.names[place] == name);
            let first = found.next();
            let cause = || format!("two columns are named {name:?}; rename or remove one");
            found.next().map_or(Ok(first), |_| Err(self.error(header.line.start, cause())))
        };
        let parts = |parts: &Vec<&str>| {
            parts.iter().filter_map(|part| place(&header, part).transpose()).collect()
        };
        let places: Vec<Vec<usize>> = wanted.iter().map(parts).collect::<Result<_, _>>()?;
        // So no label is longer than its row.
        if places.iter().any(|parts| BTreeSet::from_iter(parts).len() < parts.len()) {
            return Err(self.refusal("--column joins one column twice"));
        }
        if self.sheet.is_some() {
            self.extend_header(&mut header, &places);
        }
        let (mut filters, mut constants) = (Vec::new(), Vec::new());
        for (name, value) in &reading.filters {
            filters.extend(place(&header, name)?.map(|place| {
                let is_read = places.iter().flatten().any(|read| *read == place);
                Filter::new(
                    place,
                    value.trim(),
                    reading.date_order,
                    is_read,
                    ignores(reading, name),
                )
            }));
        }
        for (name, value) in &reading.constant {
            constants.extend(place(&header, name)?.map(|place| (place, value.trim())));
        }
        let dated = reading.date.as_ref().map_or(Ok(None), |name| place(&header, name))?;
        let mut sides = None;
        if let Some(name) = reading.negate.keys().chain(reading.keep_sign.keys()).next() {
            let lists = [&reading.negate, &reading.keep_sign];
            if lists.iter().any(|it| it.len() > 1 || it.keys().any(|own| fold(own) != fold(name))) {
                return Err(self.refusal("--negate and --keep-sign take one column"));
            }
            let [negated, kept] = lists.map(|it| it.values().next().map(Vec::as_slice));
            let negated = negated.unwrap_or_default();
            sides = place(&header, name)?.map(|place| Sides { place, negated, kept });
        }
        if let Some(value) = sides.as_ref().and_then(Sides::clash) {
            return Err(self.refusal(format!("--negate and --keep-sign both name {value:?}")));
        }
        let HeaderLine { line, separator, fields, names } = header;
        let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        Ok(Some(Sheet {
            text: self,
            separator,
            header: line,
            fields,
            lasting: OnceLock::new(),
            places,
            subtracts,
            secret: columns.iter().position(|column| self.secret.as_deref() == Some(column)),
            filters,
            constants,
            dated,
            sides,
            named,
        }))
    }

    pub fn line(&self, offset: usize) -> u64 {
        line_at(&self.content, offset)
    }

    /// A fault of the text as a whole.
    pub fn refusal(&self, cause: impl Into<String>) -> Error {
        match &self.sheet {
            Some(sheet) => Error::new(format!("{} [{sheet}]", self.source.name), None, cause),
            None => self.source.error(cause),
        }
    }

    pub fn error(&self, offset: usize, cause: impl Into<String>) -> Error {
        Error { line: Some(self.line(offset)), ..self.refusal(cause) }
    }
}

pub(crate) fn fields_of(header: &str, separator: u8) -> Vec<String> {
    // Hundreds of lines are tried as a header, and to build a reader takes longer than to split one.
    let line = header.trim_end_matches(['\n', '\r']);
    if !line.is_empty() && !line.contains(['"', '\n', '\r', '\u{feff}']) {
        return line.split(char::from(separator)).map(unwrapped).collect();
    }
    let record = reader(header.as_bytes(), separator).into_records().flatten().next();
    record.iter().flatten().map(unwrapped).collect()
}

/// A header's field on one line, however a spreadsheet wraps it.
fn unwrapped(field: &str) -> String {
    let lines = unquote(field).split([LINE_BREAK, '\n', '\r']).map(str::trim);
    lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}

pub(crate) fn ignores(reading: &Reading, column: &str) -> bool {
    reading.ignore.iter().any(|name| fold(name) == fold(column))
}

impl HeaderLine {
    fn count(&self, text: &Text, wanted: &[Vec<&str>]) -> usize {
        wanted.iter().flatten().filter(|name| self.names.contains(&text.key(name))).count()
    }
}

/// For each column, the names that the file has for its parts.
fn wanted<'a>(text: &'a Text, columns: &[&'a str]) -> Vec<Vec<&'a str>> {
    let parts = |column: &&'a str| {
        let given =
            text.source.reading.columns.iter().find(|(name, _)| text.key(name) == text.key(column));
        given.map_or(vec![*column], |(_, parts)| parts.split('+').collect())
    };
    columns.iter().map(parts).collect()
}

/// The table with all of `columns`, in the first file that has one.
pub(crate) fn find<'a>(texts: &'a [Text], columns: &[&str]) -> Result<Sheet<'a>, Error> {
    tables(texts, columns).next().unwrap_or_else(|| Err(no_header(texts, columns)))
}

/// The table with all of `columns` in each file that has one, and at least one.
pub(crate) fn find_all<'a>(texts: &'a [Text], columns: &[&str]) -> Result<Vec<Sheet<'a>>, Error> {
    let sheets: Vec<_> = tables(texts, columns).collect::<Result<_, _>>()?;
    if sheets.is_empty() { Err(no_header(texts, columns)) } else { Ok(sheets) }
}

fn tables<'a>(
    texts: &'a [Text],
    columns: &[&str],
) -> impl Iterator<Item = Result<Sheet<'a>, Error>> {
    let files = texts.chunk_by(|a, b| std::ptr::eq(a.source, b.source));
    files.filter_map(|file| {
        let mut found = file.iter().filter_map(|text| text.find(columns).transpose());
        Some(match (found.next()?, found.next()) {
            (Ok(one), Some(Ok(other))) => {
                let [first, second] = [one, other].map(|s| s.text.sheet.as_deref().unwrap_or(""));
                Err(file[0].source.error(format!(
                    "the sheets {first:?} and {second:?} both have the columns; \
                     choose one with --sheet"
                )))
            }
            (first, _) => first,
        })
    })
}

/// Lists the columns of the line that comes nearest. Without a header that line could be a secret
/// row, so it must have one of the wanted names, or no field that could be an amount.
fn no_header(texts: &[Text], columns: &[&str]) -> Error {
    let named = |text: &Text| {
        let wanted = wanted(text, columns);
        let is_name = |field: &String| field.starts_with(|c: char| c.is_alphabetic() || c == '#');
        let is_word = |field: &String| is_name(field) && !field.contains(char::is_numeric);
        let lines = text.headers().filter(|header| header.fields.len() > 1).map(|header| {
            let count = header.count(text, &wanted);
            let plain = header.fields.iter().filter(|f| is_word(f) || (count > 0 && is_name(f)));
            (count, plain.map(|name| without_digits(name)).collect::<Vec<_>>(), header.fields.len())
        });
        let lines = lines.filter(|(count, names, all)| *count > 0 || names.len() == *all);
        lines.min_by_key(|(count, names, _)| std::cmp::Reverse((*count, names.len())))
    };
    let nearest = texts.iter().filter_map(named).max_by_key(|(count, ..)| *count);
    let found = nearest.map(|(_, names, _)| {
        let names = names[..names.len().min(LISTED_COLUMNS)].join(",");
        let last = columns.last().unwrap_or(&"");
        // Secret keys may stand across the top.
        let is_secret =
            |text: &Text| text.secret.as_deref().is_some_and(|it| columns.contains(&it));
        let found = if texts.iter().any(is_secret) {
            String::new()
        } else {
            format!(", and found `{names}`")
        };
        format!("{found}; name another column as in --column {last}=NAME")
    });
    let expected =
        texts.first().map_or(columns.join(","), |text| wanted(text, columns).concat().join(","));
    let cause = format!(
        "expected a header with the columns `{expected}` in the first {MAX_HEADER_LINE} lines{}",
        found.unwrap_or_default()
    );
    Error::in_all(texts, cause)
}

/// A name may have run into an amount, as in `cell900.25`, or be a total such as `USD 900.25`.
fn without_digits(name: &str) -> String {
    match name.split_once(char::is_numeric) {
        Some((start, _)) => format!("{start}\u{2026}"),
        None => name.to_owned(),
    }
}

/// Refuses a filter or a side that applies to none of the tables read, since it would do nothing.
pub(crate) fn check_filters(sheets: &[&Sheet]) -> Result<(), Error> {
    for sheet in sheets {
        let is_nowhere = |name: &str| !sheets.iter().any(|sheet| sheet.has(name));
        let mut named = sheet.reading().named_columns();
        if let Some((option, name)) = named.find(|(_, name)| is_nowhere(name)) {
            return Err(sheet.lacks(option, name));
        }
    }
    Ok(())
}

impl Error {
    /// A fault of some files together.
    pub(crate) fn in_all(texts: &[Text], cause: String) -> Self {
        let mut names: Vec<_> = texts.iter().map(|text| text.source.name.as_str()).collect();
        names.dedup();
        let file = if names.is_empty() { "no file given".into() } else { names.join(", ") };
        Self::new(file, None, cause)
    }
}

/// `Sum Squares` names the column `sum_squares`.
pub(crate) fn fold(name: &str) -> String {
    name.trim().to_lowercase().replace(SPACES, "_")
}

/// A table, and the columns wanted from it.
pub(crate) struct Sheet<'a> {
    pub text: &'a Text<'a>,
    pub separator: u8,
    /// Where the header's line is.
    pub header: Range<usize>,
    /// The header's fields.
    pub fields: Vec<String>,
    lasting: OnceLock<Vec<String>>,
    /// Where the parts of each wanted column are.
    pub places: Vec<Vec<usize>>,
    /// Whether the last of those is its first part less its second.
    pub subtracts: bool,
    /// Which of them has secret keys.
    pub secret: Option<usize>,
    /// The values that a row must have to be kept.
    pub filters: Vec<Filter<'a>>,
    /// The values that every row must have, each with its place.
    pub constants: Vec<(usize, &'a str)>,
    /// Where every row has the night's date.
    pub dated: Option<usize>,
    pub sides: Option<Sides<'a>>,
    /// How many fields the header has, up to its last named one.
    pub named: usize,
}

impl Sheet<'_> {
    /// The rows below the header.
    pub fn rows(&self) -> Rows<'_> {
        Rows::new(self, self.header.end..self.text.content.len(), self.separator)
    }

    pub fn has(&self, column: &str) -> bool {
        self.fields.iter().any(|field| fold(field) == fold(column))
    }

    /// The refusal of an option that names a column which the table lacks.
    pub fn lacks(&self, option: &str, column: &str) -> Error {
        let cause = format!("--{option} names {column:?}, and there is no such column");
        self.text.error(self.header.start, cause)
    }

    /// What a message calls a column. One whose name may be an amount goes by its position, as `#3`.
    pub fn name_at(&self, place: usize) -> Cow<'_, str> {
        let name = &self.fields[place];
        if may_be_amount(name) { format!("#{}", place + 1).into() } else { name.into() }
    }

    pub fn ignores(&self, place: usize) -> bool {
        self.ignores_by_name(place) || ignores(self.reading(), &self.name_at(place))
    }

    /// A column's name without any [date or total](names).
    pub fn lasting_name(&self, place: usize) -> &str {
        &self.lasting.get_or_init(|| self.fields.iter().map(|it| names::of_column(it)).collect())
            [place]
    }

    /// Whether an option ignores a column by its name, or by what lasts of that. `{date}` stands for one column
    /// each time that it is given, so that a new one does not pass.
    pub fn ignores_by_name(&self, place: usize) -> bool {
        let is_named = |at: usize| ignores(self.reading(), &self.fields[at]);
        let lasting = self.lasting_name(place);
        let given = self.reading().ignore.iter().filter(|name| *name == lasting).count();
        let alike = (0..self.fields.len()).filter(|at| self.lasting_name(*at) == lasting);
        let open = alike.filter(|at| self.used_places().all(|used| used != *at));
        is_named(place) || (given > 0 && open.count() <= given)
    }

    /// The place and name of each column that is no key and no amount.
    pub fn unread(&self) -> impl Iterator<Item = (usize, &str)> {
        let is_read = |place: usize| self.places.iter().flatten().any(|read| *read == place);
        let columns = self.fields.iter().map(String::as_str).enumerate();
        let is_empty = |place: usize| self.text.kinds.columns.get(place) == Some(&false);
        columns.filter(move |(at, _)| !is_read(*at) && !is_empty(*at))
    }

    /// The places of every column that decides what is read.
    pub fn used_places(&self) -> impl Iterator<Item = usize> {
        let filters = self.filters.iter().map(|filter| filter.place);
        let stated = self.constants.iter().map(|(place, _)| *place).chain(self.dated);
        let sides = self.sides.as_ref().map(|sides| sides.place);
        self.places.iter().flatten().copied().chain(filters).chain(stated).chain(sides)
    }

    /// The same columns in another sheet, which has no header.
    pub fn continued_in<'b>(&self, text: &'b Text<'b>) -> Sheet<'b> {
        Sheet {
            text,
            separator: if text.is_typed { b',' } else { self.separator },
            header: 0..0,
            fields: self.fields.clone(),
            lasting: OnceLock::new(),
            places: self.places.clone(),
            filters: Vec::new(),
            subtracts: self.subtracts,
            secret: self.secret,
            constants: Vec::new(),
            dated: None,
            sides: None,
            named: self.named,
        }
    }

    pub fn reading(&self) -> &Reading {
        &self.text.source.reading
    }
}
