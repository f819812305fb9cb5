//! A book as a filer hands it over, and as its carrier keeps it.

use super::docket::Docket;
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::Party;

/// Where a packet's Δ are kept. They are too large for an engine's memory or its commits, so a
/// driver lends it this to read them with.
pub trait Deltas: Send + Sync {
    /// An unseeded member's Δ, unless it cannot be read. The engine checks it against the header.
    fn read(&self, member: Party) -> Option<Bytes>;

    /// The engine will never want them again, not even after a restart.
    fn discard(&self) {}
}

impl Deltas for BTreeMap<Party, Bytes> {
    fn read(&self, member: Party) -> Option<Bytes> {
        self.get(&member).cloned()
    }
}

/// A dealt book. Each Δ is padded, so only its own member can make anything of it.
#[derive(Clone)]
pub struct Packet {
    /// Its public part.
    pub docket: Docket,
    /// The Δ of each unseeded member.
    pub deltas: Arc<dyn Deltas>,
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
