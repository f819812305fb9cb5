//! Serialises field elements as their bytes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidewater_algebra::{Field, as_bytes, from_bytes};

struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

fn parse<F: Field, E: Error>(bytes: &[u8]) -> Result<Vec<F>, E> {
    from_bytes(bytes).ok_or_else(|| E::custom("not whole field elements"))
}

/// One vector.
pub(super) mod elements {
    use super::*;

    pub fn serialize<F: Field, S: Serializer>(values: &[F], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(as_bytes(values))
    }

    pub fn deserialize<'de, F: Field, D: Deserializer<'de>>(from: D) -> Result<Vec<F>, D::Error> {
        parse(<&[u8]>::deserialize(from)?)
    }
}

/// A list of vectors.
pub(super) mod wires {
    use super::*;
    use std::ops::Deref;

    pub fn serialize<F: Field, S: Serializer>(
        wires: &[impl Deref<Target = [F]>],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_seq(wires.iter().map(|wire| Raw(as_bytes(wire))))
    }

    pub fn deserialize<'de, F, W, D>(from: D) -> Result<Vec<W>, D::Error>
    where
        F: Field,
        W: Deref<Target = [F]> + From<Vec<F>>,
        D: Deserializer<'de>,
    {
        Vec::<&[u8]>::deserialize(from)?
            .into_iter()
            .map(|bytes| parse(bytes).map(W::from))
            .collect()
    }
}
