//! A first look through the zip archive that a workbook is.

use crate::{
    MAX_FILE_BYTES,
    formats::LOCAL_FORMATS,
    workbook::arrays::{self, Arrays},
};
use foldhash::HashMap;
use memchr::memmem;
use quick_xml::events::Event;
use std::io::{self, Cursor, Read, Write};

/// The most files in the archive, and the most sheets.
const MAX_PARTS: usize = 1 << 16;
const MAX_SHEETS: usize = 1 << 12;
/// No marker below is longer.
const MARKER_BYTES: usize = 32;
/// No record of a style is larger.
const STYLE_BYTES: usize = size_of::<calamine::Style>();
/// Libraries that calculate no formula ask for all to be calculated, or spell a zero as no
/// spreadsheet does.
const STALE_MARKS: [&str; 7] = [
    "fullCalcOnLoad=\"1",
    "fullCalcOnLoad=\"t",
    "forceFullCalc=\"1",
    "forceFullCalc=\"t",
    "calcCompleted=\"0",
    "calcCompleted=\"f",
    "</f><v>0.0</v>",
];

/// One file of the archive.
pub(crate) struct Part {
    /// Packed or unpacked, whichever is more.
    pub len: usize,
    pub arrays: Arrays,
}

/// What a workbook may hold. Formulas and merged cells each take a pass of their own over a sheet,
/// which is spared where the archive has no trace of them.
#[derive(Default)]
pub(crate) struct Survey {
    /// Counted by unpacking, up to just past the limit, since an archive may misstate its sizes.
    pub unpacked_len: usize,
    /// Something lies before the archive, or after its end.
    pub is_joined: bool,
    /// By where their packed bytes start.
    pub parts: HashMap<u64, Part>,
    /// About the most memory that its styles take.
    styles_len: usize,
    /// The [`LOCAL_FORMATS`] whose codes the workbook spells out.
    pub spelled_formats: Vec<u32>,
    /// The longest path by which one part names another.
    link_len: usize,
    /// At most so many tags begin an element, a shared string and a sheet.
    elements: usize,
    strings: usize,
    sheets: usize,
    /// At most so many parts are listed.
    listed: usize,
    pub has_formulas: bool,
    /// Of the part that is being read.
    has_arrays: bool,
    pub has_merges: bool,
    /// Whether the workbook has the settings for calculation that every spreadsheet saves.
    has_settings: bool,
    has_stale_mark: bool,
    /// The last bytes, since a marker may lie across two writes.
    window: Vec<u8>,
}

impl Survey {
    pub fn of(bytes: &[u8]) -> io::Result<Self> {
        let listed = memmem::find_iter(bytes, b"PK\x01\x02").count();
        if listed > MAX_PARTS {
            return Ok(Self { listed, ..Self::default() });
        }
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
        let directory = bytes.get(archive.central_directory_start() as usize..);
        let is_joined = archive.offset() != 0 || directory.and_then(goes_on) != Some(false);
        let mut survey = Self { is_joined, ..Self::default() };
        let mut packed_len = 0usize;
        for index in 0..archive.len() {
            let part = archive.by_index(index)?;
            let (start, packed) = (part.data_start(), part.compressed_size() as usize);
            packed_len = packed_len.saturating_add(packed);
            // Parts that overlap could each take long to unpack to nothing.
            let is_apart =
                |start: &u64| packed_len <= bytes.len() && !survey.parts.contains_key(start);
            let start = start.filter(is_apart).ok_or(io::ErrorKind::InvalidData)?;
            let len = survey.add(&part.name_raw().to_ascii_lowercase(), part)?.max(packed);
            if survey.passed_limit().is_some() {
                break;
            }
            let has_arrays = std::mem::take(&mut survey.has_arrays);
            let arrays =
                has_arrays.then(|| archive.by_index(index).map(arrays::list)).transpose()?;
            survey.parts.insert(start, Part { len, arrays: arrays.unwrap_or_default() });
        }
        Ok(survey)
    }

    /// Looks through a part, and gives its unpacked length.
    fn add(&mut self, name: &[u8], part: impl Read) -> io::Result<usize> {
        let before = self.unpacked_len;
        // One byte more than the limit shows that it is passed.
        let mut part = part.take((MAX_FILE_BYTES + 1 - before) as u64);
        let mut xml = Vec::new();
        if name.ends_with(b"styles.xml") {
            part.read_to_end(&mut xml)?;
            self.styles_len = self.styles_len.max(styles_len(&xml));
            self.spelled_formats = spelled_formats(&xml);
        } else if name.ends_with(b".rels") {
            part.read_to_end(&mut xml)?;
            self.link_len = self.link_len.max(name.len() + longest_value(&xml));
        }
        io::copy(&mut xml.chain(part), self)?;
        Ok(self.unpacked_len - before)
    }

    /// A limit that it is over. The library keeps a record for each style, shared string and open
    /// element, and a copy of a path for each sheet.
    pub fn passed_limit(&self) -> Option<String> {
        let lens = [
            self.unpacked_len,
            self.styles_len,
            self.strings * size_of::<String>(),
            self.elements * size_of::<usize>(),
            self.sheets * self.link_len,
        ];
        let limits = [
            (self.listed, MAX_PARTS, "parts"),
            (self.sheets, MAX_SHEETS, "sheets"),
            (lens.into_iter().max()?.div_ceil(1 << 20), MAX_FILE_BYTES >> 20, "MiB"),
        ];
        let (_, limit, unit) = limits.into_iter().find(|(own, limit, _)| own > limit)?;
        Some(format!("{limit} {unit}"))
    }

    /// Whether a formula's zero may only stand in for its result.
    pub fn is_stale(&self) -> bool {
        self.has_stale_mark || !self.has_settings
    }
}

/// Whether more than padding follows the record that ends an archive's directory.
fn goes_on(directory: &[u8]) -> Option<bool> {
    let end = memmem::find(directory, b"PK\x05\x06")?;
    let (record, rest) = directory[end..].split_first_chunk::<22>()?;
    let after_comment = rest.get(u16::from_le_bytes(*record.last_chunk()?).into()..)?;
    Some(after_comment.iter().any(|byte| *byte != 0 && !byte.is_ascii_whitespace()))
}

fn spelled_formats(xml: &[u8]) -> Vec<u32> {
    let (mut reader, mut found) = (quick_xml::Reader::from_reader(xml), Vec::new());
    loop {
        match reader.read_event() {
            Ok(Event::Start(tag) | Event::Empty(tag)) if tag.local_name().as_ref() == "numFmt" => {
                let id = tag.try_get_attribute("numFmtId").ok().flatten();
                let id = id.and_then(|id| id.value.parse().ok());
                found.extend(id.filter(|id| LOCAL_FORMATS.contains(id) && !found.contains(id)));
            }
            Ok(Event::Eof) | Err(_) => return found,
            Ok(_) => {}
        }
    }
}

/// The length of the longest attribute.
fn longest_value(xml: &[u8]) -> usize {
    let value_len = |at: usize| {
        let (quote, rest) = xml[at + 1..].trim_ascii_start().split_first()?;
        b"\"'".contains(quote).then(|| memchr::memchr(*quote, rest))?
    };
    memchr::memchr_iter(b'=', xml).filter_map(value_len).max().unwrap_or(0)
}

/// How many tags may have this name, with any prefix. Those that end in the first `seen` bytes are left out.
fn count_tags(xml: &[u8], seen: usize, name: &str) -> usize {
    let is_edge = |byte: &u8| byte.is_ascii_whitespace() || b">/".contains(byte);
    let is_tag = |at: &usize| {
        let starts = || match &xml[..*at] {
            [prefix @ .., b':'] => {
                let mut before = prefix.iter().rev().take(MARKER_BYTES);
                before
                    .find(|it| it.is_ascii_whitespace() || b"<>".contains(it))
                    .is_none_or(|it| *it == b'<')
            }
            before => before.ends_with(b"<"),
        };
        let end = at + name.len();
        end >= seen && xml.get(end).is_some_and(is_edge) && starts()
    };
    memmem::find_iter(xml, name).filter(is_tag).count()
}

/// The library builds a record for a tag of a few bytes. Each cell format also gets copies of its
/// number format and its font's name.
fn styles_len(xml: &[u8]) -> usize {
    let has_values = |at: &usize| xml.get(at + 2).is_some_and(u8::is_ascii_whitespace);
    let formats = memmem::find_iter(xml, "xf").filter(has_values).count();
    memchr::memchr_iter(b'<', xml).count() * STYLE_BYTES + formats * 2 * longest_value(xml)
}

impl Write for Survey {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unpacked_len += bytes.len();
        let seen = self.window.len();
        self.window.extend_from_slice(bytes);
        let pairs = self.window[seen.saturating_sub(1)..].array_windows();
        self.elements += pairs.filter(|[a, b]| (*a == b'<') & (*b != b'/')).count();
        self.strings += count_tags(&self.window, seen, "si");
        self.sheets += count_tags(&self.window, seen, "sheet");
        let has = |marker: &str| memmem::find(&self.window, marker.as_bytes()).is_some();
        self.has_formulas = self.has_formulas || has("/f>") || has(":f>");
        self.has_merges = self.has_merges || has("mergeCell");
        self.has_arrays = self.has_arrays || has("\"array\"") || has("'array'");
        self.has_settings = self.has_settings || has("calcPr");
        self.has_stale_mark = self.has_stale_mark || STALE_MARKS.into_iter().any(has);
        self.window.drain(..self.window.len().saturating_sub(MARKER_BYTES));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
