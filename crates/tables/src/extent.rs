//! How much a file holds, counted without keeping any of it.

use crate::{
    Source,
    package::Survey,
    parquet::{self, is_parquet},
    source::{GZIP, MAX_FILE_BYTES},
    workbook::is_workbook,
};
use flate2::bufread::MultiGzDecoder;
use std::io::{self, Read, Write};

/// A workbook's row of a table has about so many bytes of markup, or more.
const ROW_MARKUP: usize = 64;

/// About the size of a file as text. What cannot be read of it does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// Its bytes once it is unpacked.
    pub bytes: usize,
    /// Its rows.
    pub rows: usize,
}

impl Source {
    /// How much it holds.
    pub fn extent(&self) -> Extent {
        let mut counted = LineEnds::default();
        if is_workbook(&self.bytes) {
            let bytes = Survey::of(&self.bytes).map_or(0, |survey| survey.unpacked_len);
            return Extent { bytes: bytes / 2, rows: bytes / ROW_MARKUP };
        } else if is_parquet(&self.bytes) {
            return parquet::extent(&self.bytes).unwrap_or_default();
        } else if self.bytes.starts_with(GZIP) {
            let mut text = MultiGzDecoder::new(&self.bytes[..]).take(MAX_FILE_BYTES as u64);
            drop(io::copy(&mut text, &mut counted));
        } else {
            drop(counted.write(&self.bytes));
        }
        Extent { bytes: counted.bytes, rows: counted.feeds.max(counted.returns) }
    }
}

/// Counts what is written to it.
#[derive(Default)]
struct LineEnds {
    bytes: usize,
    feeds: usize,
    returns: usize,
}

impl Write for LineEnds {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let count = |byte| text.iter().filter(|own| **own == byte).count();
        self.bytes += text.len();
        self.feeds += count(b'\n');
        self.returns += count(b'\r');
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flate2::{Compression, write::GzEncoder};

    #[test]
    fn packed_text_counts_as_what_it_unpacks_to() {
        let text = "cell,limit\r\n".repeat(1000);
        let mut packed = GzEncoder::new(Vec::new(), Compression::best());
        packed.write_all(text.as_bytes()).unwrap();
        for bytes in [text.into_bytes(), packed.finish().unwrap()] {
            assert_eq!(Source::new("c", bytes).extent(), Extent { bytes: 12_000, rows: 1000 });
        }
    }
}
