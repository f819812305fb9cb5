//! Watches which parts of an archive the library opens. Any number of sheets can name one part.

use crate::{
    MAX_FILE_BYTES,
    package::{Part, Survey},
};
use std::{
    io::{self, Cursor, Read, Seek, SeekFrom},
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

/// One reader opens no sheet more often.
const OPENINGS: usize = 2;

/// What one reader has opened.
pub(super) struct Meter<'a> {
    pub survey: &'a Survey,
    opened_len: AtomicUsize,
    /// Where the latest part starts.
    latest: AtomicU64,
}

impl<'a> Meter<'a> {
    pub fn new(survey: &'a Survey) -> Self {
        Self { survey, opened_len: 0.into(), latest: 0.into() }
    }

    /// The archive, which fails to be read once the meter is spent.
    pub fn watch(&'a self, bytes: &'a [u8]) -> Metered<'a> {
        Metered { meter: self, bytes: Cursor::new(bytes) }
    }

    pub fn is_spent(&self) -> bool {
        self.opened_len.load(Relaxed) > OPENINGS * MAX_FILE_BYTES
    }

    /// The part that is being read.
    pub fn part(&self) -> Option<&'a Part> {
        self.survey.parts.get(&self.latest.load(Relaxed))
    }
}

pub(super) struct Metered<'a> {
    meter: &'a Meter<'a>,
    bytes: Cursor<&'a [u8]>,
}

impl Read for Metered<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let (meter, start) = (self.meter, self.bytes.position());
        let len = self.bytes.read(out)?;
        if let Some(part) = meter.survey.parts.get(&start).filter(|_| len > 0) {
            meter.latest.store(start, Relaxed);
            meter.opened_len.fetch_add(part.len, Relaxed);
        }
        if meter.is_spent() { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(len) }
    }
}

impl Seek for Metered<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.bytes.seek(to)
    }
}
