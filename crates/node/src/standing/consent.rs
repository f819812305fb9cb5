//! A bank's consent to outputs that are not aggregated, which its order carries.
//!
//! The stored layout of an order has no field for it, so it is marked in the order's salt. It is thus in the digest
//! that the ledger names, and goes with the order into backups, records and amendments. A salt that is all random has
//! no mark, so an order that was set without one has no consent. See `journal/consent-rule.md`.

use serde::Serialize;
use tidewater_base::Digest;

/// The bytes of a salt that stay random. Two marks take the rest.
const RANDOM: usize = 16;
type Mark = [u8; 8];

/// Under which terms an order's nights may have such outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Consent {
    /// Those that it names.
    pub own: bool,
    /// The [mark](mark_of) of one earlier program that the bank has consented to, or else one that fits none. A night
    /// may be open on that program, or the order may keep to it until its own is agreed.
    pub earlier: Mark,
}

/// What stands for a program in a [`Consent`].
pub(crate) fn mark_of(source: &str) -> Mark {
    Digest::of("tidewater 7 program with consent", &source).0.as_chunks().0[0]
}

/// What hides each of a salt's marks.
fn masks(salt: [u8; 32]) -> [u64; 2] {
    let digest = Digest::of("tidewater 7 order's consent", &&salt[..RANDOM]);
    [0, 1].map(|at| u64::from_le_bytes(digest.0.as_chunks().0[at]))
}

impl Consent {
    /// A salt with this consent marked in it.
    pub fn marking(self, mut salt: [u8; 32]) -> [u8; 32] {
        let [own, earlier] = masks(salt);
        let marks = [own ^ u64::from(self.own), earlier ^ u64::from_le_bytes(self.earlier)];
        salt[RANDOM..].copy_from_slice(marks.map(u64::to_le_bytes).as_flattened());
        salt
    }

    /// The consent that a salt has.
    pub fn marked_in(salt: [u8; 32]) -> Self {
        let marks = salt[RANDOM..].as_chunks().0;
        let [own, earlier] = [0, 1].map(|at| u64::from_le_bytes(marks[at]) ^ masks(salt)[at]);
        Self { own: own == 1, earlier: earlier.to_le_bytes() }
    }
}
