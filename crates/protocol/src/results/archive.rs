//! The tables that outlive a roster: every result that this bank has, with what it covers.
//!
//! A driver may keep them on a disk of their own, so that each roster's engine finds the results of
//! those before it. It must then commit their new entries before, and their removals after, the
//! engine's other changes.

use crate::avss::Posted;
use crate::{Attested, BookPosting, Certificate, Ending, Proposal, Receipt};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Disk, Key, Mendable, Party, Raw, SECRET_PREFIX, Table, codec};
use tidewater_evidence::{Annexed, NamedPart, Outcome, Outline, OwnRows};

/// The proposals of results and of unfinished sessions.
pub const PROPOSALS: Table<Digest, Proposal, Mendable> = Table::public("archive/proposal", 1);
/// Proposals that are kept although no result here names them.
pub const KEPT: Table<Digest, ()> = Table::public("archive/kept", 1);
/// Outcomes as certified. The newest may still await their certificates. The node's key takes the pads off its
/// private outputs.
pub const OUTCOMES: Table<Place, Outcome, Mendable> = Table::secret("archive/outcome", 1);
/// This bank's party, and its rows of each result's private outputs without their pads, which only the release
/// that made them can take off.
pub const OWN_ROWS: Table<Place, (Party, OwnRows), Mendable> = Table::secret("archive/own-rows", 1);
/// The certificates of delivered results. Each roster's have no gaps.
pub const CERTIFICATES: Table<Place, Certificate> = Table::public("archive/certificate", 1);
/// What t+1 members have signed of each result's annex. It is saved after the parts that it names.
pub const ANNEXES: Table<Place, Attested<Annexed>, Mendable> = Table::public("archive/annex", 1);
/// The readers' parts of each result, by their digests. The newest may not be fixed yet.
pub const PARTS: Table<(Place, Digest), Raw, Mendable> = Table::public("archive/part", 1);
/// The results that this bank has discarded, but for their certificates.
pub const EXPIRED: Table<Place, ()> = Table::public("archive/expired", 1);
/// The results that no member served in time. They are still sought.
pub const PASSED_OVER: Table<Place, ()> = Table::public("archive/passed-over", 1);
/// The passed-over results that a peer has offered, each with the longest document that this node
/// had the memory for.
pub const TOO_LONG: Table<Place, u64, Mendable> = Table::public("archive/too-long", 1);
/// The results whose private outputs came when this bank's key of their day was gone.
pub const NEEDS_KEY: Table<Place, ()> = Table::public("archive/needs-key", 1);
/// The results in the order in which this bank's client sees them.
pub const LISTING: Table<u64, Listed> = Table::public("archive/listing", 1);
/// What opens the label of each of this bank's dealt inputs, by the input's digest.
pub const OPENINGS: Table<Digest, Opening, Mendable> = Table::secret("archive/book-opening", 1);
/// What the log said of this bank's inputs whose receipts a lost disk never left with its peers.
pub const POSTED: Table<Digest, Posted, Mendable> = Table::public("archive/posted", 1);
/// This bank's receipts, by the digests of their inputs.
pub const REGAINED: Table<Digest, Receipt, Mendable> = Table::public("archive/receipt", 1);
/// The sessions that ended before their seals, by the digests of their names.
pub const ENDED: Table<Digest, (String, Ending), Mendable> = Table::public("archive/ended", 1);

/// An input with the secrets behind its label.
#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    /// The input.
    pub posting: BookPosting,
    /// The salt of the commitment to its figures.
    pub salt: Digest,
    /// The seed of its pads.
    pub pad_seed: Digest,
}

/// Where a result stands in the consortium's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The fingerprint of the roster that certified it.
    pub roster: Digest,
    /// The result's place in that roster's delivery order, from 0.
    pub sequence: u64,
}

impl Key for Place {
    fn write(&self, path: &mut String) {
        (self.roster, self.sequence).write(path);
    }

    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        Key::read(segments).map(|(roster, sequence)| Self { roster, sequence })
    }
}

/// A delivered result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// The name of the result's session.
    pub name: String,
    /// Where it stands.
    pub place: Place,
    /// Whether its verdict is that a quorum abandoned the session.
    pub abandoned: bool,
}

/// A certified result, as delivered.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// What was computed.
    pub proposal: Proposal,
    /// The proof that a quorum signed this result.
    pub certificate: Certificate,
    /// The result as certified: private outputs are still under their pads.
    pub certified: Outcome,
    /// The result as this bank may read it: with its own private outputs, and without the others'.
    pub outcome: Outcome,
    /// Whether its own private outputs are blank too, for lack of its key of that day.
    pub needs_key: bool,
    /// Whether they are blank because an earlier release's pads can be read in more than one way.
    pub is_in_doubt: bool,
}

/// Whether a path, or every path with this prefix, belongs to a table that outlives rosters.
pub fn holds(path: &str) -> bool {
    path.strip_prefix(SECRET_PREFIX).unwrap_or(path).starts_with("archive/")
}

/// Every delivered result, in order.
pub fn listing(disk: &mut dyn Disk) -> Vec<Listed> {
    (0..).map_while(|index| LISTING.get(disk, &index)).collect()
}

/// A delivered result as this bank may read it. If part of it is damaged
/// this gives nothing, and [`Input::Damaged`](crate::Input::Damaged) has it fetched again.
pub fn delivery(disk: &mut dyn Disk, place: Place) -> Option<Delivery> {
    Stored::read(disk, place)?.decode()
}

/// A delivered result, with its long parts still encoded. A register's take a second to decode, for which nobody
/// need hold the disk.
pub struct Stored {
    /// The proof that a quorum signed it.
    pub certificate: Certificate,
    /// The result's [`Proposal`].
    pub proposal: Bytes,
    /// The result's [`Outcome`], as certified.
    pub outcome: Bytes,
    own_rows: (Party, OwnRows),
    lacked_key: bool,
}

impl Stored {
    /// As for [`delivery`].
    pub fn read(disk: &mut dyn Disk, place: Place) -> Option<Self> {
        let certificate = CERTIFICATES.get(disk, &place)?;
        Some(Self {
            proposal: PROPOSALS.salvage_bytes(disk, &certificate.statement.proposal)?,
            outcome: OUTCOMES.salvage_bytes(disk, &place)?,
            own_rows: OWN_ROWS.salvage(disk, &place)?,
            lacked_key: NEEDS_KEY.contains(disk, &place),
            certificate,
        })
    }

    /// The bytes of memory that its terms and its outcome take while they are decoded.
    pub fn weight(&self) -> Option<u64> {
        let decoded = codec::decode::<Outline>(&self.outcome)?.decoded_bytes();
        // A reader holds the terms fewer times than the outcome.
        let terms = crate::Heft::of_terms(&self.proposal).0 / 4 * 3;
        Some(terms + self.outcome.len() as u64 + decoded)
    }

    /// The result as this bank may read it.
    pub fn decode(self) -> Option<Delivery> {
        let Self { certificate, proposal, outcome, own_rows: (me, rows), lacked_key } = self;
        let (proposal, certified) =
            (codec::decode(&proposal)?, codec::decode::<Outcome>(&outcome)?);
        let is_blank = rows.is_empty() && certified.outputs.iter().any(|output| output.private);
        let (needs_key, is_in_doubt) = (is_blank && lacked_key, is_blank && !lacked_key);
        let outcome = certified.clone().with_own_rows(me, rows);
        Some(Delivery { proposal, certificate, certified, outcome, needs_key, is_in_doubt })
    }
}

/// The signed statement on a result's annex, once that and its parts are here.
pub fn annex(disk: &mut dyn Disk, place: Place) -> Option<Attested<Annexed>> {
    ANNEXES.salvage(disk, &place)
}

/// A reader's part of a result. If its annex names it and this gives nothing, it is damaged.
pub fn part(disk: &mut dyn Disk, place: Place, digest: Digest) -> Option<Bytes> {
    PARTS.salvage_bytes(disk, &(place, digest))
}

/// Erases a result's parts, but for the `kept`.
pub(super) fn erase_parts(disk: &mut dyn Disk, place: Place, kept: &[NamedPart]) {
    for digest in PARTS.keys_under(disk, &place) {
        if kept.iter().all(|part| part.digest != digest) {
            PARTS.remove(disk, &(place, digest));
        }
    }
}

/// Whether only a delivered result's certificate can be read, as it is discarded or passed over.
pub fn is_absent(disk: &mut dyn Disk, place: Place) -> bool {
    EXPIRED.contains(disk, &place) || PASSED_OVER.contains(disk, &place)
}

/// Reads all of a delivered result, and says whether it is undamaged.
pub fn is_whole(disk: &mut dyn Disk, place: Place) -> bool {
    let Some(certificate) = CERTIFICATES.get(disk, &place) else { return false };
    if is_absent(disk, place) {
        return true;
    }
    // Each is read whatever the others gave, as reading is what removes a damaged one.
    let has_proposal = PROPOSALS.salvage_bytes(disk, &certificate.statement.proposal).is_some();
    let has_outcome = OUTCOMES.salvage_bytes(disk, &place).is_some();
    let has_own_rows = OWN_ROWS.salvage_bytes(disk, &place).is_some();
    let has_annex = !ANNEXES.contains(disk, &place)
        || annex(disk, place).is_some_and(|annex| {
            let parts = annex.statement.parts.iter();
            parts.filter(|it| part(disk, place, it.digest).is_none()).count() == 0
        });
    has_proposal && has_outcome && has_own_rows && has_annex
}

/// How one of this bank's inputs was posted, if this disk knows.
pub(crate) fn posted(disk: &mut dyn Disk, input: Digest) -> Option<Posted> {
    let opened = OPENINGS.salvage(disk, &input).map(|own| own.posting.into());
    opened.or_else(|| POSTED.salvage(disk, &input))
}

#[cfg(test)]
tidewater_golden::pin!(
    table(PROPOSALS),
    table(KEPT),
    table(OUTCOMES),
    table(OWN_ROWS),
    table(CERTIFICATES),
    table(ANNEXES),
    raw(PARTS),
    table(EXPIRED),
    table(PASSED_OVER),
    table(TOO_LONG),
    table(NEEDS_KEY),
    table(LISTING),
    table(OPENINGS),
    table(POSTED),
    table(REGAINED),
    table(ENDED)
);
