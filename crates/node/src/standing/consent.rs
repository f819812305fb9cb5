//! A bank's consent to outputs that are not aggregated, which its order carries.
//!
//! The stored layout of an order has no field for it, so it is marked in the order's salt. It is thus in the digest
//! that the ledger names, and goes with the order into backups, records and amendments. A salt that is all random has
//! no mark, so an order that was set without one has no consent. See `journal/consent-rule.md`.

use serde::Serialize;
use tidewater_base::Digest;

/// The bytes of a salt that stay random. Two marks take the rest.
const RANDOM: usize = 16;
const MARK: usize = 8;

/// Under which terms an order's nights may have such outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Consent {
    /// Those that it names.
    pub own: bool,
    /// Those that it also keeps to, until its own are agreed.
    pub previous: bool,
}

impl Consent {
    /// A salt with this consent marked in it.
    pub fn marking(self, mut salt: [u8; 32]) -> [u8; 32] {
        let (random, marks) = salt.split_at_mut(RANDOM);
        for (at, (mark, is_given)) in
            marks.chunks_mut(MARK).zip([self.own, self.previous]).enumerate()
        {
            let digest = Digest::of("tidewater 7 order's consent", &(&*random, at, is_given));
            mark.copy_from_slice(&digest.0[..MARK]);
        }
        salt
    }

    /// The consent that a salt has.
    pub fn marked_in(salt: [u8; 32]) -> Self {
        let given = Self { own: true, previous: true }.marking(salt);
        let has = |at: usize| given[at..][..MARK] == salt[at..][..MARK];
        Self { own: has(RANDOM), previous: has(RANDOM + MARK) }
    }
}
