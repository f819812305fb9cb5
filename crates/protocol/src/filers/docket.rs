//! What a filer signs, and how the log names it.

use crate::SessionId;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, PartySet, PublicKey, Revision, Secrets, Signature};
use tidewater_program::Filer;
use tidewater_sharing::dealing::Header;

/// Whose book it is, its revision, and which book it follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The filer's position in the register.
    pub seat: u32,
    /// The key that the register has there.
    pub key: PublicKey,
    /// The filer's number for it. Only a folded book bars a lower or equal one, since a carrier can
    /// post any entry, and no member has seen its signature until then.
    pub revision: Revision,
    /// The seat's newest folded book, if it has one.
    pub replaces: Option<Digest>,
}

impl Entry {
    /// Whether the register has its key at its seat.
    pub fn is_in(&self, register: &[Filer]) -> bool {
        register.get(self.seat as usize).is_some_and(|filer| filer.key == self.key)
    }
}

/// A book as its carrier names it in the log. The ledger checks no signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posted {
    /// Whose it is.
    pub entry: Entry,
    /// The members that get no Δ.
    pub seeded: PartySet,
    /// The digest of its header, which draws every member's spots.
    pub header: Digest,
    /// The root of its first tree, which fixes its figures.
    pub root: Digest,
    /// The filer's commitment to its figures.
    pub label: Digest,
}

impl Posted {
    /// The book's name, in receipts and corrections. An undo has it too.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 2 filed book", &(self.entry, self.label, self.root))
    }
}

/// The public part of a book, with its filer's signature. It travels in place of its header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docket {
    /// The header of the book's dealing. It comes first, so that a docket's encoding begins with a
    /// header's.
    pub header: Header,
    /// The session that it is for.
    pub session: SessionId,
    /// Whose it is.
    pub entry: Entry,
    /// The filer's [commitment](tidewater_evidence::Label::of_book) to its figures.
    pub label: Digest,
    /// The filer's signature on all that is posted, in that session.
    pub signature: Signature,
}

impl Docket {
    /// The most bytes that an encoded docket has beyond its header.
    pub const TAIL_BYTES: usize = 256;

    /// Signs it for the session that has this context.
    pub(crate) fn sign(&mut self, secrets: &Secrets, context: Digest) {
        self.signature = secrets.sign(self.signed(context));
    }

    /// Whether its entry's key signed it for the session that has this context.
    pub(crate) fn is_signed(&self, context: Digest) -> bool {
        self.entry.key.has_signed(self.signed(context), &self.signature)
    }

    fn signed(&self, context: Digest) -> Digest {
        Digest::of("tidewater 1 docket", &(context, self.session, self.posted()))
    }

    /// How the log names it.
    pub fn posted(&self) -> Posted {
        let Self { entry, label, ref header, .. } = *self;
        let root = header.first_root().unwrap_or_default();
        Posted { entry, seeded: header.seeded, header: header.digest(), root, label }
    }

    /// The book's name.
    pub fn digest(&self) -> Digest {
        self.posted().digest()
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Docket>("engine-docket"));
