//! What a record holds once it is opened.
//!
//! Secret figures have a fixed width, so a record's length follows from public data.

use crate::{Certificate, archive::Opening, archive::Place};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Party};
use tidewater_evidence::{Cutoff, Job, OwnRows};

/// Seals records to the bank's recovery key. That takes randomness, so the driver does it.
pub trait Sealer: Send + Sync {
    /// Names the recovery key.
    fn key(&self) -> Digest;
    /// Encrypts an encoded [`Content`].
    fn seal(&self, plain: &[u8]) -> Vec<u8>;
    /// A book's position in each group, if the bank records them all for this job.
    fn groups(&self, job: &Job, figures: &[i128]) -> Option<Amounts>;
}

/// An opened record. Peers keep these for years, so variants are only ever added at the end.
#[derive(Clone, Serialize, Deserialize)]
pub enum Content {
    /// What proves a book, and takes the pads off the bank's private outputs.
    Opening(Opening),
    /// The bank's position in each group, in the catalogue's order.
    Groups {
        /// The digest of its input.
        input: Digest,
        /// The positions.
        positions: Amounts,
    },
    /// The bank's positions in the cells that its report shows. The results decide which those are.
    Cells {
        /// The digest of its input.
        input: Digest,
        /// Each cell's place in the catalogue.
        cells: Vec<u32>,
        /// The positions.
        positions: Amounts,
    },
    /// The bank's rows of a result's private outputs, if no opening gives them. With each row's
    /// values is which of them are shown.
    Rows(Place, Vec<(Vec<bool>, Amounts)>),
    /// A result that too few of its roster's members remain to hold.
    Result(Box<SealedResult>),
    /// A standing order, as the node saves it.
    Order(Bytes),
    /// A note for a report's warnings, as the node encodes it.
    Note(Bytes),
    /// A whole book, with the node's key for its copy. No peer ever holds one.
    Book((Digest, u64), Vec<i128>),
    /// An earlier roster, with the bank's place and link key in it. The rest of that key is erased.
    LinkKey(Digest, Party, [u8; 32]),
    /// An encoded proposal.
    Terms(Bytes),
    /// In a catalogue with too many groups to record them all, the bank's positions in those that are or were
    /// in breach. The results decide which those are.
    BreachedGroups {
        /// The digest of its input.
        input: Digest,
        /// Each group's place in the catalogue.
        groups: Vec<u32>,
        /// The positions.
        positions: Amounts,
    },
    /// A standing order without the tables that are in the [deposit](crate::series::Deposits) with this digest.
    BareOrder(Digest, Bytes),
}

/// A result in a record.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedResult {
    pub(crate) certificate: Certificate,
    /// None if the bank has discarded them, or has no room for them. The certificate is still needed to reach later results.
    pub(crate) documents: Option<Documents>,
}

impl SealedResult {
    /// The place of its result, unless it has only the certificate.
    pub fn place(&self) -> Option<Place> {
        let Certificate { roster, statement, .. } = &self.certificate;
        self.documents.as_ref().map(|_| Place { roster: *roster, sequence: statement.sequence })
    }
}

/// What a certificate covers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Documents {
    pub cutoff: Cutoff,
    pub cold: bool,
    /// None if it is that of the result before. It is most of a result, and seldom changes.
    pub job: Option<Arc<Job>>,
    pub outcome: Bytes,
}

/// Signed integers, all of one width.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    width: u8,
    bytes: Bytes,
}

impl Amounts {
    /// Values that are at most the public `bound` in size. Only a cheat's book has others, and shows that.
    pub fn new(values: Vec<i128>, bound: i128) -> Self {
        let bound = values.iter().fold(bound, |most, value| most.max(value.saturating_abs()));
        // One more bit is for the sign.
        let width = (i128::BITS + 1 - bound.leading_zeros()).div_ceil(8) as usize;
        let bytes =
            values.into_iter().flat_map(|value| value.to_le_bytes().into_iter().take(width));
        Self { width: width as u8, bytes: bytes.collect() }
    }

    /// The values.
    pub fn values(&self) -> Vec<i128> {
        let width = usize::from(self.width).clamp(1, 16);
        let widened = |low: &[u8]| {
            let mut bytes = [if low[width - 1] < 0x80 { 0 } else { 0xFF }; 16];
            bytes[..width].copy_from_slice(low);
            i128::from_le_bytes(bytes)
        };
        self.bytes.chunks_exact(width).map(widened).collect()
    }
}

impl Content {
    pub(crate) fn of_rows(place: Place, rows: &OwnRows) -> Self {
        let row = |row: &Vec<Option<i128>>| {
            let values = row.iter().map(|value| value.unwrap_or(0)).collect();
            (row.iter().map(Option::is_some).collect(), Amounts::new(values, i128::MAX))
        };
        Self::Rows(place, rows.iter().map(row).collect())
    }
}

/// The rows in a [`Content::Rows`].
pub(crate) fn own_rows(rows: &[(Vec<bool>, Amounts)]) -> OwnRows {
    let row = |(shown, values): &(Vec<bool>, Amounts)| {
        shown.iter().zip(values.values()).map(|(shown, value)| shown.then_some(value)).collect()
    };
    rows.iter().map(row).collect()
}

#[cfg(test)]
tidewater_golden::pin!(format::<Content>("record-content"));
