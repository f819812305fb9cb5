//! A file to read, and why one is refused.

use crate::{Reading, parquet::is_parquet, workbook::is_workbook};
use encoding_rs::{Encoding, UTF_8};
use flate2::bufread::GzDecoder;
use serde::Serialize;
use std::{
    borrow::Cow,
    fmt,
    fs::File,
    io::Read,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// The largest file that is read, also once it is unpacked.
pub const MAX_FILE_BYTES: usize = 256 << 20;
/// The most faults that one refusal lists.
pub const MAX_ERRORS: usize = 20;

/// The refusal of files that are not text, and were joined as text can be.
pub(crate) const JOINED: &str = "holds several files one after another, of which only one would be \
    read; give each workbook or Parquet file by itself";

pub(crate) const GZIP: &[u8] = &[0x1f, 0x8b];
/// How the container of Microsoft Office's older and encrypted files begins.
const COMPOUND_FILE: &[u8] = &[0xd0, 0xcf, 0x11, 0xe0];

static HAS_DRAINED: AtomicBool = AtomicBool::new(false);

/// A file's name and content.
#[derive(Clone)]
pub struct Source {
    /// What errors call it.
    pub name: String,
    /// The file's content: text, gzipped text, an xlsx workbook or Parquet.
    pub bytes: Vec<u8>,
    /// How to read it.
    pub reading: Reading,
}

impl Source {
    /// A file that is already in memory.
    pub fn new(name: impl Into<String>, bytes: impl Into<Vec<u8>>) -> Self {
        Self { name: name.into(), bytes: bytes.into(), reading: Reading::default() }
    }

    /// Loads a file of at most [`MAX_FILE_BYTES`]. `-` is standard input.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let is_piped = path == Path::new("-");
        let source =
            Self::new(if is_piped { "standard input".into() } else { path.to_string_lossy() }, []);
        let file: Box<dyn Read> = match is_piped {
            true => Box::new(std::io::stdin()),
            false => Box::new(File::open(path).map_err(|error| source.unreadable(error))?),
        };
        HAS_DRAINED.fetch_or(is_piped || !path.is_file(), Relaxed);
        let mut bytes = Vec::new();
        source.load(file, &mut bytes)?;
        Ok(Self { bytes, ..source })
    }

    /// Whether this process has loaded something that cannot be read again, such as a pipe.
    pub fn has_drained_any() -> bool {
        HAS_DRAINED.load(Relaxed)
    }

    /// The content as text, without any byte-order mark.
    pub fn text(&self) -> Result<Cow<'_, str>, Error> {
        self.check_size(self.bytes.len())?;
        if self.bytes.starts_with(GZIP) {
            return Ok(self.decode(&self.gunzip()?)?.into_owned().into());
        }
        self.decode(&self.bytes)
    }

    /// A gzip file may have several members, and tape or block storage pads it with zeros.
    fn gunzip(&self) -> Result<Vec<u8>, Error> {
        let mut rest = &self.bytes[..];
        let mut unpacked = Vec::new();
        while rest.iter().any(|byte| *byte != 0) {
            self.load(GzDecoder::new(&mut rest), &mut unpacked)?;
        }
        Ok(unpacked)
    }

    fn decode<'a>(&self, bytes: &'a [u8]) -> Result<Cow<'a, str>, Error> {
        if is_workbook(bytes) || is_parquet(bytes) {
            return Err(self.error(
                "holds a workbook or zip file, or Parquet, where text is expected; unpack it",
            ));
        }
        if bytes.starts_with(COMPOUND_FILE) {
            return Err(self.error(
                "is a workbook with a password, or in the old xls format; \
                 save it as xlsx without a password, or as CSV",
            ));
        }
        let encoding = self.reading.encoding.as_ref().map_or(Ok(UTF_8), |name| {
            Encoding::for_label_no_replacement(name.as_bytes()).ok_or_else(|| {
                self.error(format!("{name:?} is no known encoding; try one like windows-1252"))
            })
        })?;
        let (text, encoding, damaged) = encoding.decode(bytes);
        let is_legacy = encoding != UTF_8 && encoding.is_ascii_compatible();
        if is_legacy && is_surely_utf8(bytes, encoding.is_single_byte()) {
            return Err(self.error(format!(
                "is UTF-8 text, and not {} as its options or its layout say, so its letters would be \
                 garbled; give --encoding utf-8, or if the export has changed for good, run \
                 `tidewater layout new` on it",
                encoding.name()
            )));
        }
        if damaged {
            let offset = text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0);
            let error = self.error(format!(
                "this is not {} text; save the file as UTF-8 CSV or xlsx, or name its encoding, \
                 as in --encoding windows-1252",
                encoding.name()
            ));
            return Err(Error { line: Some(line_at(&text, offset)), ..error });
        }
        Ok(text)
    }

    /// Neither a pipe nor a gzip stream has a length to ask for, so the read itself is bounded.
    fn load(&self, from: impl Read, bytes: &mut Vec<u8>) -> Result<(), Error> {
        // One byte more than the limit shows that it is passed.
        let room = MAX_FILE_BYTES + 1 - bytes.len();
        from.take(room as u64).read_to_end(bytes).map_err(|error| self.unreadable(error))?;
        self.check_size(bytes.len())
    }

    pub(crate) fn check_size(&self, len: usize) -> Result<(), Error> {
        if len > MAX_FILE_BYTES {
            return Err(self.error(format!("is over the limit of {} MiB", MAX_FILE_BYTES >> 20)));
        }
        Ok(())
    }

    fn unreadable(&self, cause: impl fmt::Display) -> Error {
        self.error(format!("cannot be read: {cause}"))
    }

    pub(crate) fn error(&self, cause: impl Into<String>) -> Error {
        Error::new(&self.name, None, cause)
    }
}

/// Whether bytes are UTF-8 beyond ASCII, which text in an older encoding would not be by chance.
///
/// An older encoding takes nearly any bytes, so its decoder cannot say so.
pub(crate) fn is_surely_utf8(bytes: &[u8], is_single_byte: bool) -> bool {
    let Some(text) = str::from_utf8(bytes).ok().filter(|text| !text.is_ascii()) else {
        return false;
    };
    // `É’` and `Ö–` are valid too, but as a lone letter of a rare script.
    let is_usual = |c: char| matches!(c, '\u{a0}'..'\u{180}' | '\u{218}'..'\u{21c}' | '\u{300}'..'\u{310}' | '\u{800}'..);
    let mut pairs = text.chars().zip(text.chars().skip(1));
    if is_single_byte {
        return text.contains(is_usual)
            || pairs.any(|(one, other)| !one.is_ascii() && !other.is_ascii());
    }
    // One Chinese character in ten is valid UTF-8, but seldom as a letter within a Latin word.
    let is_in_word = |(one, other): (char, char)| {
        one.is_ascii() != other.is_ascii() && one.is_alphabetic() && other.is_alphabetic()
    };
    text.len() - text.chars().count() >= 4 || pairs.any(is_in_word)
}

/// The line that holds the first text at or after a byte offset. Only errors pay for counting.
pub(crate) fn line_at(text: &str, offset: usize) -> u64 {
    LineCounter::new(text).line_at(offset)
}

/// Gives the lines of rising offsets in one pass.
pub(crate) struct LineCounter<'a> {
    text: &'a str,
    counted: usize,
    line: u64,
}

impl<'a> LineCounter<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, counted: 0, line: 1 }
    }

    pub fn line_at(&mut self, offset: usize) -> u64 {
        let rest = self.text[offset..].trim_start_matches(['\n', '\r']);
        let start = self.text.len() - rest.len();
        self.line += line_ends(&self.text[self.counted..start]) as u64;
        self.counted = start;
        self.line
    }
}

/// How many lines end in a text, whichever way they do.
pub(crate) fn line_ends(text: &str) -> usize {
    let bytes = text.as_bytes();
    let count = |byte| bytes.iter().filter(|own| **own == byte).count();
    let pairs = bytes.iter().zip(bytes.iter().skip(1)).filter(|pair| *pair == (&b'\r', &b'\n'));
    // A CR LF was counted twice.
    count(b'\n') + count(b'\r') - pairs.count()
}

/// Why a file was refused. It never quotes an amount.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Error {
    /// The file's name.
    pub file: String,
    /// The line, from 1, unless the fault is in the file as a whole.
    pub line: Option<u64>,
    /// What is wrong, and what to do.
    pub cause: String,
    /// The faults of later rows, up to [`MAX_ERRORS`] in all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<Error>,
}

impl Error {
    /// A single fault.
    pub fn new(file: impl Into<String>, line: Option<u64>, cause: impl Into<String>) -> Self {
        Self { file: file.into(), line, cause: cause.into(), more: Vec::new() }
    }

    /// Refuses a file for all of these faults, if there are any.
    pub(crate) fn any(mut faults: Vec<Self>) -> Result<(), Self> {
        if faults.is_empty() {
            return Ok(());
        }
        let first = faults.remove(0);
        Err(Self { more: faults, ..first })
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "{}, line {line}: {}", self.file, self.cause)?,
            None => write!(f, "{}: {}", self.file, self.cause)?,
        }
        self.more.iter().try_for_each(|error| write!(f, "\n{error}"))?;
        if self.more.len() + 1 == MAX_ERRORS {
            write!(f, "\nOnly the first {MAX_ERRORS} faults are listed.")?;
        }
        Ok(())
    }
}

impl std::error::Error for Error {}
