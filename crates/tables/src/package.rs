//! A first look through the zip archive that a workbook is.

use crate::MAX_FILE_BYTES;
use memchr::memmem;
use std::io::{self, Cursor, Read, Write};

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

/// What a workbook may hold. Formulas and merged cells each take a pass of their own over a sheet,
/// which is spared where the archive has no trace of them.
#[derive(Default)]
pub(crate) struct Survey {
    /// Counted by unpacking, up to just past the limit, since an archive may misstate its sizes.
    pub unpacked_len: usize,
    /// Something lies before the archive, or after its end.
    pub is_joined: bool,
    /// About the most memory that its styles take.
    pub styles_len: usize,
    pub has_formulas: bool,
    pub has_arrays: bool,
    pub has_merges: bool,
    /// It has the settings for calculation that every spreadsheet saves.
    has_settings: bool,
    has_stale_mark: bool,
    /// The last bytes, since a marker may lie across two writes.
    window: Vec<u8>,
}

impl Survey {
    pub fn of(bytes: &[u8]) -> io::Result<Self> {
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
        let directory = bytes.get(archive.central_directory_start() as usize..);
        let is_joined = archive.offset() != 0 || directory.and_then(goes_on) != Some(false);
        let mut survey = Self { is_joined, ..Self::default() };
        for index in 0..archive.len() {
            // One byte more than the limit shows that it is passed.
            let room = MAX_FILE_BYTES + 1 - survey.unpacked_len;
            let part = archive.by_index(index)?;
            let has_styles = part.name_raw().to_ascii_lowercase().ends_with(b"styles.xml");
            let mut part = part.take(room as u64);
            if has_styles {
                let mut styles = Vec::new();
                survey.unpacked_len += part.read_to_end(&mut styles)?;
                survey.styles_len = survey.styles_len.max(styles_len(&styles));
            }
            io::copy(&mut part, &mut survey)?;
        }
        Ok(survey)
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

/// The library builds a record for a tag of a few bytes. Each cell format also gets copies of its
/// number format and its font's name.
fn styles_len(xml: &[u8]) -> usize {
    let value_len = |at: usize| {
        let (quote, rest) = xml[at + 1..].trim_ascii_start().split_first()?;
        b"\"'".contains(quote).then(|| memchr::memchr(*quote, rest))?
    };
    let longest = memchr::memchr_iter(b'=', xml).filter_map(value_len).max().unwrap_or(0);
    let has_values = |at: &usize| xml.get(at + 2).is_some_and(u8::is_ascii_whitespace);
    let formats = memmem::find_iter(xml, "xf").filter(has_values).count();
    memchr::memchr_iter(b'<', xml).count() * STYLE_BYTES + formats * 2 * longest
}

impl Write for Survey {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unpacked_len += bytes.len();
        self.window.extend_from_slice(bytes);
        let has = |marker: &str| memmem::find(&self.window, marker.as_bytes()).is_some();
        self.has_formulas = self.has_formulas || has("/f>") || has(":f>");
        self.has_merges = self.has_merges || has("mergeCell");
        self.has_arrays = self.has_arrays || has("t=\"array");
        self.has_settings = self.has_settings || has("calcPr");
        self.has_stale_mark = self.has_stale_mark || STALE_MARKS.into_iter().any(has);
        self.window.drain(..self.window.len().saturating_sub(MARKER_BYTES));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
