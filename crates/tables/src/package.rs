//! A first look through the zip archive that a workbook is.

use crate::MAX_FILE_BYTES;
use memchr::memmem;
use std::io::{self, Cursor, Read, Write};

/// No marker below is longer.
const MARKER_BYTES: usize = 32;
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
        let mut survey = Self::default();
        for index in 0..archive.len() {
            // One byte more than the limit shows that it is passed.
            let room = MAX_FILE_BYTES + 1 - survey.unpacked_len;
            io::copy(&mut archive.by_index(index)?.take(room as u64), &mut survey)?;
        }
        Ok(survey)
    }

    /// Whether a formula's zero may only stand in for its result.
    pub fn is_stale(&self) -> bool {
        self.has_stale_mark || !self.has_settings
    }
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
