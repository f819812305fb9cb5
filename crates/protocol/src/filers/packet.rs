//! A book as a filer hands it over, and as its carrier keeps it.

use super::docket::Docket;
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::Party;
use tidewater_sharing::dealing::Dealing;

/// One of the parts that follow a packet's docket, which commits to each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PacketPart {
    /// The proof's answers, from which the carrier mixes each member's.
    Answers,
    /// The rest of this member's slip.
    Columns(Party),
    /// This unseeded member's Δ.
    Delta(Party),
    /// The ciphertext, from which the carrier makes each member's strip.
    Text,
}

/// The bytes in each piece of a packet, which its session fixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lengths {
    /// The most that an encoded docket has.
    pub docket: usize,
    /// The bytes of [`PacketPart::Answers`]. A book that proves nothing has none, and no columns.
    pub answers: usize,
    /// The bytes of each [`PacketPart::Columns`].
    pub columns: usize,
    /// The bytes of each [`PacketPart::Delta`].
    pub delta: usize,
    /// The bytes of [`PacketPart::Text`]. A book that is not encrypted has none.
    pub text: usize,
}

/// Where a packet's parts are kept. They are too large for an engine's memory or its commits, so a
/// driver lends it this to read them with.
pub trait Parts: Send + Sync {
    /// One part, unless it cannot be read. The engine checks it against the header.
    fn read(&self, part: PacketPart) -> Option<Bytes>;

    /// The engine will never want them again, not even after a restart.
    fn discard(&self) {}
}

impl Parts for BTreeMap<PacketPart, Bytes> {
    fn read(&self, part: PacketPart) -> Option<Bytes> {
        self.get(&part).cloned()
    }
}

/// A dealt book. A member's Δ and columns are padded, and the rest is encrypted or shows nothing.
#[derive(Clone)]
pub struct Packet {
    /// The book's public part.
    pub docket: Docket,
    /// All the rest.
    pub parts: Arc<dyn Parts>,
}

impl Packet {
    /// A book that was just dealt, and whose header is in this docket.
    pub fn new(docket: Docket, dealt: Dealing) -> Self {
        let deltas = dealt.deltas.into_iter().map(|(member, it)| (PacketPart::Delta(member), it));
        let columns = (0..).map(PacketPart::Columns).zip(dealt.columns);
        let parts = deltas
            .chain(columns)
            .chain([(PacketPart::Answers, dealt.answers), (PacketPart::Text, dealt.text)]);
        Self { docket, parts: Arc::new(BTreeMap::from_iter(parts)) }
    }
}

/// What a filer gives a carrier.
#[derive(Clone)]
pub struct Upload {
    /// The book.
    pub book: Packet,
    /// The book that it replaces, if that is counted. It is dealt again, to be subtracted.
    pub undo: Option<Packet>,
}

impl Upload {
    /// The book, and then any undo.
    pub fn packets(&self) -> impl Iterator<Item = &Packet> {
        [&self.book].into_iter().chain(&self.undo)
    }
}
