//! A file to read, and why one is refused.

use crate::DecimalMark;
use serde::Serialize;
use std::{borrow::Cow, fmt, fs::File, io::Read, path::Path};

/// The largest file that is read.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// A CSV file's name and content.
#[derive(Clone)]
pub struct Source {
    /// What errors call it.
    pub name: String,
    /// Its content: UTF-8, or UTF-16 with a byte-order mark.
    pub bytes: Vec<u8>,
    /// Its decimal mark. Only a file whose numbers do not show it needs this.
    pub decimal: Option<DecimalMark>,
}

impl Source {
    /// A file that is already in memory.
    pub fn new(name: impl Into<String>, bytes: impl Into<Vec<u8>>) -> Self {
        Self { name: name.into(), bytes: bytes.into(), decimal: None }
    }

    /// Loads a file of at most [`MAX_FILE_BYTES`].
    pub fn open(path: &Path) -> Result<Self, Error> {
        let mut source = Self::new(path.display().to_string(), []);
        // A pipe has no length to ask for, so the read itself is bounded.
        let limit = MAX_FILE_BYTES as u64 + 1;
        File::open(path)
            .and_then(|file| file.take(limit).read_to_end(&mut source.bytes))
            .map_err(|error| source.error(format!("cannot be read: {error}")))?;
        source.check_size()?;
        Ok(source)
    }

    /// The content as text, without any byte-order mark.
    pub fn text(&self) -> Result<Cow<'_, str>, Error> {
        self.check_size()?;
        let (text, _, damaged) = encoding_rs::UTF_8.decode(&self.bytes);
        if damaged {
            let offset = text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0);
            let error = self.error("this is not UTF-8 text; save the file as UTF-8");
            return Err(Error { line: Some(line_at(&text, offset)), ..error });
        }
        Ok(text)
    }

    fn check_size(&self) -> Result<(), Error> {
        if self.bytes.len() > MAX_FILE_BYTES {
            return Err(self.error(format!("is over the limit of {} MiB", MAX_FILE_BYTES >> 20)));
        }
        Ok(())
    }

    pub(crate) fn error(&self, cause: impl Into<String>) -> Error {
        Error { file: self.name.clone(), line: None, cause: cause.into() }
    }
}

/// The line that holds the first text at or after a byte offset. Only errors pay for counting.
pub(crate) fn line_at(text: &str, offset: usize) -> u64 {
    let rest = text[offset..].trim_start_matches(['\n', '\r']);
    let before = &text[..text.len() - rest.len()];
    (before.matches(['\n', '\r']).count() - before.matches("\r\n").count()) as u64 + 1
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
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "{}, line {line}: {}", self.file, self.cause),
            None => write!(f, "{}: {}", self.file, self.cause),
        }
    }
}

impl std::error::Error for Error {}
