//! Stands in for the recovery key. The real seal draws on the system's randomness, which no seed replays.

use tidewater_base::{Digest, codec};
use tidewater_program::Job;
use tidewater_protocol::records::{Amounts, Content, Sealer};

pub(crate) struct Seal;

impl Seal {
    pub fn open(sealed: &[u8]) -> Option<Content> {
        codec::decode(&Self.seal(sealed))
    }
}

impl Sealer for Seal {
    fn key(&self) -> Digest {
        Digest::default()
    }

    fn seal(&self, plain: &[u8]) -> Vec<u8> {
        plain.iter().map(|byte| !byte).collect()
    }

    /// Every figure is a group of its own, so that some records have several pieces.
    fn groups(&self, _: &Job, figures: &[i128]) -> Option<Amounts> {
        Some(Amounts::new(figures.iter().copied().take(100).collect(), i128::MAX))
    }
}
