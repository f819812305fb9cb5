//! Tables of the archive. The second and third releases wrote some of them too, in the same layouts.

use super::engine::{Carried, Filing};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Card, Digest, Roster, Table, Upgrade};
use tidewater_evidence::{Acceptance, Attested, Bequest, Job, Posting, Verdict};

/// A result's roster, and its place in that roster's order.
pub type Place = (Digest, u64);

/// The rosters, oldest first.
pub const TERMS: Table<(), Vec<Term>> = Table::public("terms", 3);
/// The roster that the bank last approved.
pub const APPROVED: Table<(), Term> = Table::public("approved", 3);
/// The certificates of delivered results.
pub const CERTIFICATES: Table<Place, Attested<Verdict>> = Table::public("archive/certificate", 1);
/// The sessions that ended before their seals, by the digests of their names.
pub const ENDED: Table<Digest, (String, Ending)> = Table::public("archive/ended", 1);
/// Each other bank's encoded receipt for a result, by its party in that result's roster.
pub const RECEIPT_COPIES: Table<(Place, u64), Vec<u8>> = Table::public("archive/receipt-copy", 1);
/// The same until the result was listed, by the digest of the session's name, with that name and the
/// input's digest.
pub const EARLY_COPIES: Table<(Digest, u64), (String, Digest, Vec<u8>)> =
    Table::public("archive/early-receipt-copy", 1);
/// The bank's receipts that were with no submission, by the digests of their inputs.
pub const REGAINED: Table<Digest, Attested<Acceptance>> = Table::public("archive/regained", 1);
/// Each of the bank's dealt inputs, with its label's salt and its pads' seed, by the input's digest.
pub const OPENINGS: Table<Digest, (Posting, Digest, Digest)> = Table::public("archive/opening", 1);
/// Notes of the books filed since the last counted one of their kind, and of that one. Oldest first.
pub const USUAL_BOOKS: Table<(), Vec<Note>> = Table::secret("usual-books", 1);
/// The last night of each standing order, by the digest of its prefix.
pub const LAST_NIGHTS: Table<Digest, LastNight> = Table::public("last-night", 1);

/// The name of the bank whose archive it is.
pub(super) const BANK: Table<(), String> = Table::public("bank", 1);
/// The bank's submissions under the release's earlier rosters, by the digest of each name.
pub(super) const FILINGS: Table<Digest, Filing> = Table::public("archive/filing", 1);
/// What the bank had said of unfinished sessions when the roster before the last one ended.
pub(super) const CARRIED: Table<(), Vec<Carried>> = Table::public("carried", 1);

/// A roster, with the proof that its predecessor handed over to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Term {
    /// The format of its file.
    pub format: u32,
    /// The consortium's name.
    pub name: String,
    /// The fingerprint of the roster before it.
    pub predecessor: Option<Digest>,
    /// Its members.
    pub members: Vec<Card>,
    /// The step between releases that it is, if any.
    pub upgrade: Option<Upgrade>,
    /// The predecessor's signatures.
    pub succession: Option<Attested<Bequest>>,
}

impl Term {
    /// The roster, if it is valid.
    pub fn roster(&self) -> Option<Roster> {
        let plain = Roster::new(&self.name, self.predecessor, self.members.clone()).ok()?;
        match self.format {
            1 => Some(plain),
            2 => Some(Roster::upgrade_of(self.predecessor?, plain, Upgrade::FIRST)),
            _ => Some(Roster::upgrade_of(self.predecessor?, plain, self.upgrade?)),
        }
    }
}

/// How a session ended before its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// A quorum cancelled it.
    Cancelled,
    /// It had no book.
    Lapsed,
    /// A change of roster ended it.
    GivenUp,
}

/// What was kept of one book.
#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    /// The fingerprint of the roster that it was filed under.
    pub roster: Digest,
    /// Its version among the bank's submissions to the session.
    pub version: u32,
    /// The session's name.
    pub session: String,
    /// The digest of a clearing job's cells.
    pub catalogue: Option<Digest>,
    /// The inputs that were not all zero.
    pub inputs: Vec<InputNote>,
}

/// What was kept of one input of a book.
#[derive(Clone, Serialize, Deserialize)]
pub struct InputNote {
    /// The input's name.
    pub name: String,
    /// Its decimal places.
    pub scale: u32,
    /// A lower bound on its gross, in units of the last place.
    pub least: u128,
    /// An upper bound, likewise.
    pub most: u128,
    /// The currency that its file showed.
    pub currency: Option<String>,
    /// The dates that its file showed.
    pub dates: Vec<String>,
}

/// The last night of a standing order.
#[derive(Clone, Serialize, Deserialize)]
pub struct LastNight {
    /// The session's name.
    pub name: String,
    /// Its cut-off.
    pub cutoff_unix_s: u64,
    /// What it ran.
    pub job: Arc<Job>,
}
