//! A record's name, and the signed pieces in which it travels and is stored.

use crate::Receipt;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Identity, PublicKey, Signature, codec};

/// The number of the [note](Kind::Note) that a bank makes only once the night has its result.
pub const DELIVERY_NOTE: u64 = 0;

/// Room for all of an encoded [`Piece`] but its body.
pub(super) const FRAMING: usize = 512;

/// A blank record, whose stamp says which recovery key the bank has chosen.
pub(super) const CHOICE: Kind = Kind::Order(Digest([0; 32]));
/// A blank record among the orders, whose serial is its bank's [floor](super::floor).
pub(super) const FLOOR: Kind = Kind::Order(Digest([1; 32]));
/// The same for its copies.
pub(super) const COPIES_FLOOR: Kind = Kind::Order(Digest([2; 32]));

/// The records of one night, of all banks. Parties compare what they hold bucket by bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bucket {
    /// The fingerprint of the night's roster.
    pub roster: Digest,
    night: Digest,
}

impl Bucket {
    /// The standing orders, link keys, readers and terms, which belong to no night.
    pub const ORDERS: Self = Self { roster: Digest([0; 32]), night: Digest([0; 32]) };

    /// The bucket of a session.
    pub fn of(roster: Digest, session: &str) -> Self {
        Self { roster, night: Digest::of("tidewater 1 records' night", session) }
    }
}

/// Which of a bank's records in a bucket. Most are sealed [`Content`](super::Content).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// The opening of the input with this digest.
    Opening(Digest),
    /// The groups' positions in the input with this digest.
    Groups(Digest),
    /// The positions of the report's cells in the input with this digest.
    Cells(Digest),
    /// An input's receipt, or until then what the log is to say of it, with the input as the stamp.
    /// Peers know both, so it is not sealed, and comes back without the recovery key.
    Receipt(Digest),
    /// The bank's rows of the private outputs.
    Rows,
    /// The result, which has this place in its roster's order.
    Result(u64),
    /// The standing order whose prefix has this digest.
    Order(Digest),
    /// The node's note with this serial, for the report's warnings.
    Note(u64),
    /// The bank's link key in the earlier roster with this fingerprint.
    LinkKey(Digest),
    /// The result with this place in its roster's order, as a [`Copied`](super::Copied).
    Copy(u64),
    /// A blank, which says that the bank has copied or discarded a result of the reader with this [mark](reader_mark).
    Reader(Digest),
    /// What [`Self::Cells`] holds, from a bank that has left. The breached groups of a long catalogue follow that.
    LastCells(Digest),
    /// A blank, which says that the bank has discarded the result. Its stamp is the verdict's digest.
    Discard,
    /// The terms with this digest, while only this bank has approved them.
    Terms(Digest),
}

impl Kind {
    /// Whether a record of this kind and length says only that its bank has discarded it.
    pub(super) fn is_discarded(self, len: u32) -> bool {
        len == 0 && !matches!(self, CHOICE | FLOOR | COPIES_FLOOR | Self::Reader(_) | Self::Discard)
    }

    /// The floor that ends the older records of this kind.
    pub(super) fn floor(self) -> Self {
        if matches!(self, Self::Copy(_) | COPIES_FLOOR) { COPIES_FLOOR } else { FLOOR }
    }

    /// The input that it is about.
    pub fn input(self) -> Option<Digest> {
        match self {
            Self::Opening(it)
            | Self::Groups(it)
            | Self::Cells(it)
            | Self::LastCells(it)
            | Self::Receipt(it) => Some(it),
            _ => None,
        }
    }
}

/// What stands for a reader's signing key, so that newcomers do not learn it.
pub fn reader_mark(key: PublicKey) -> Digest {
    Digest::of("tidewater 1 records' reader", &key)
}

/// One of a bank's own records, with a tag that stands for what is in it.
pub type Tagged = (Bucket, Kind, Digest);

/// Names a record. It knows the bank by its name, which outlasts its keys and its place in a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// The record's night.
    pub bucket: Bucket,
    /// The digest of its bank's name.
    pub bank: Digest,
    /// What it holds.
    pub kind: Kind,
}

impl Name {
    /// What stands for the bank with this name.
    pub fn of_bank(name: &str) -> Digest {
        Digest::of("tidewater 1 records' bank", name)
    }

    /// Its digest.
    pub fn id(&self) -> Digest {
        Digest::of("tidewater 1 record's name", self)
    }

    pub(super) fn spot(&self, index: u32) -> Spot {
        Spot { bucket: self.bucket, id: self.id(), index }
    }
}

/// Where a piece lies. A later version of its record takes the same spot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    /// The bucket of the piece's record.
    pub bucket: Bucket,
    /// The digest of its record's name.
    pub id: Digest,
    /// The piece's place in the record, from 0.
    pub index: u32,
}

/// Of two versions of a record, every party keeps the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// Above that of the version which the bank meant to replace. It begins with its key's era.
    pub serial: u64,
    /// The digest of the whole record. It settles a tie, as after a lost disk.
    pub digest: Digest,
}

/// All of a piece but its body and its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The name of the piece's record.
    pub name: Name,
    /// Which version of that.
    pub version: Version,
    /// Tells the bank what it sealed, and to which key, since its node cannot open the record.
    pub stamp: Digest,
    /// The piece's place in the record, from 0.
    pub index: u32,
    /// How many pieces the record has.
    pub count: u32,
    /// The length of its body. A record with none is *blank*: its bank has discarded it.
    pub len: u32,
}

impl Head {
    /// Whether its record needs a recovery key.
    pub(super) fn is_sealed(&self) -> bool {
        self.len > 0 && !matches!(self.name.kind, Kind::Receipt(_) | Kind::Copy(_))
    }

    pub(super) fn spot(&self) -> Spot {
        self.name.spot(self.index)
    }
}

/// Part of a record, which any party can check by itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    /// What it is.
    pub head: Head,
    /// The bytes.
    pub body: Bytes,
    /// One of the bank's keys, and its signature. A receipt needs none, as a quorum signed it.
    pub signed: Option<(PublicKey, Signature)>,
}

impl Piece {
    /// Cuts a record into pieces of at most `piece_bytes`, and signs them.
    pub fn cut(
        by: &Identity,
        (name, serial, stamp): (Name, u64, Digest),
        whole: Bytes,
        piece_bytes: usize,
    ) -> Vec<Self> {
        let digest = Digest::of("tidewater 1 record", &(stamp, digest_of(&whole)));
        let count = whole.len().div_ceil(piece_bytes).max(1);
        let piece = |index: usize| {
            let body = whole.slice(index * piece_bytes..whole.len().min((index + 1) * piece_bytes));
            let version = Version { serial, digest };
            let (index, count, len) = (index as u32, count as u32, body.len() as u32);
            let head = Head { name, version, stamp, index, count, len };
            let signature = by.secrets.sign(statement(by.roster.name(), &head, &body));
            Self { head, body, signed: Some((by.roster.cards()[by.me].signing_key, signature)) }
        };
        (0..count).map(piece).collect()
    }

    /// A receipt that its bank did not sign. Any record that it does sign replaces this.
    pub(super) fn of_receipt(bank: &str, receipt: &Receipt) -> Self {
        let said = &receipt.statement;
        let bucket = Bucket::of(receipt.roster, &said.session);
        let name = Name { bucket, bank: Name::of_bank(bank), kind: Kind::Receipt(said.input) };
        let body = Bytes::from(codec::encode(receipt));
        let version = Version { serial: 0, digest: digest_of(&body) };
        let len = body.len() as u32;
        let head = Head { name, version, stamp: Digest::default(), index: 0, count: 1, len };
        Self { head, body, signed: None }
    }
}

fn digest_of(body: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 record's body", body)
}

/// The statement that a piece's signature covers. It binds the consortium and not the roster, so
/// that a record outlasts a change of that.
pub(super) fn statement(consortium: &str, head: &Head, body: &[u8]) -> Digest {
    Digest::of("tidewater 1 record's piece", &(consortium, head, digest_of(body)))
}
