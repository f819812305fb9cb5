//! Domain-separated BLAKE3 hashes.

use crate::codec;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A hash. Every use names its own domain, so that no hash can stand in for another.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "codec::hex_array")] pub [u8; 32]);

impl Digest {
    /// Hashes the encoding of a small value. Use a tuple to bind several.
    pub fn of<T: Serialize + ?Sized>(domain: &'static str, value: &T) -> Self {
        Self::of_bytes(domain, &codec::encode(value))
    }

    /// Hashes bulk data without copying it.
    pub fn of_bytes(domain: &'static str, bytes: &[u8]) -> Self {
        Self(Self::hasher(domain).update(bytes).finalize().into())
    }

    /// A hasher for data that comes in pieces, or for more than 32 bytes of output.
    pub fn hasher(domain: &'static str) -> blake3::Hasher {
        blake3::Hasher::new_derive_key(domain)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}
