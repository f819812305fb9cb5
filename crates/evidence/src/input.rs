//! How a receipt is tied to a book.
//!
//! With each input a bank posts a label, which commits to its figures and to the pads of its private
//! outputs, and hides both. Receipts and certificates name a digest that covers the label. So the
//! bank can later open either commitment, and cannot change its story. No peer checks that the
//! label fits the shares: it shows what the bank's node said before the cut-off.

use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// The commitments that a bank posts with an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// To its figures.
    pub book: Digest,
    /// To the seed of its pads.
    pub pads: Digest,
}

impl Label {
    /// The commitment to figures, under a random salt.
    pub fn of_book(salt: Digest, figures: &[i128]) -> Digest {
        Digest::of("tidewater 1 labelled book", &(salt, figures))
    }

    /// The commitment to a seed of pads.
    pub fn of_pads(seed: Digest) -> Digest {
        Digest::of("tidewater 1 labelled pads", &seed)
    }

    /// What is posted.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 label", self)
    }
}

/// An input as releases without revisions posted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posting {
    /// Its version.
    pub version: u32,
    /// The digest of its dealing's header.
    pub header: Digest,
    /// Its label.
    pub label: Label,
}

impl Posting {
    /// The digest that receipts and certificates name, given that of the label.
    pub fn digest_of(version: u32, header: Digest, label: Digest) -> Digest {
        Digest::of("tidewater 1 posted input", &(version, header, label))
    }
}
