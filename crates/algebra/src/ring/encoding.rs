//! Columns as bytes: each plane in turn, as little-endian words with nothing between them.
//!
//! A word past the prime is reduced, never refused. A dealer that committed to such words has still
//! dealt something, and its receivers must agree on what.

use super::modulus::Prime;
use super::{Column, ColumnView, ColumnViewMut, Modulus, kernel};
use crate::mersenne;
use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::ops::Range;

/// A column's modulus and length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The ring that the elements lie in.
    pub modulus: Modulus,
    /// The number of elements.
    pub len: usize,
}

impl Extent {
    /// The length of such a column's encoding.
    pub const fn bytes(self) -> usize {
        self.len.saturating_mul(self.modulus.bytes())
    }

    /// Such a column.
    pub fn zeros(self) -> Column {
        Column::zeros(self.modulus, self.len)
    }
}

/// A decoded column, which points into the bytes if it can.
pub enum Held<'a> {
    /// The bytes were aligned and canonical.
    Borrowed(ColumnView<'a>),
    /// The bytes were not both aligned and canonical.
    Owned(Column),
}

impl Held<'_> {
    /// The elements.
    pub fn view(&self) -> ColumnView<'_> {
        match self {
            Self::Borrowed(view) => *view,
            Self::Owned(column) => column.view(),
        }
    }
}

impl<'a> From<&'a Held<'_>> for ColumnView<'a> {
    fn from(held: &'a Held<'_>) -> Self {
        held.view()
    }
}

/// A view of each column.
pub fn views<'a>(columns: impl IntoIterator<Item: Into<ColumnView<'a>>>) -> Vec<ColumnView<'a>> {
    columns.into_iter().map(Into::into).collect()
}

/// The extent of each column.
pub fn extents<'a>(columns: impl IntoIterator<Item: Into<ColumnView<'a>>>) -> Vec<Extent> {
    columns.into_iter().map(|column| column.into().extent()).collect()
}

/// The modulus of the widest of such columns. Panics if there is none.
pub fn widest<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> Modulus {
    extents.into_iter().map(|extent| extent.modulus).max().expect("there is a column")
}

/// The length of the encoding of such columns.
pub fn bytes(extents: &[Extent]) -> usize {
    extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.bytes()))
}

/// The encodings of `columns`, one after the other.
pub fn encode<'a>(columns: impl IntoIterator<Item: Into<ColumnView<'a>>>) -> Vec<u8> {
    let planes = views(columns).into_iter().flat_map(ColumnView::planes);
    planes.map(cast_slice::<_, u8>).collect::<Vec<_>>().concat()
}

/// The inverse of [`encode`], unless the length is wrong.
pub fn decode(extents: &[Extent], encoded: &[u8]) -> Option<Vec<Column>> {
    Some(pieces(extents, encoded)?.map(|(extent, bytes)| decoded(extent, bytes)).collect())
}

/// Like [`decode`], but with no copy of a column that is aligned and canonical.
pub fn borrow<'a>(extents: &[Extent], encoded: &'a [u8]) -> Option<Vec<Held<'a>>> {
    let hold = |(extent, bytes): (Extent, &'a [u8])| {
        let usable = match extent.modulus.prime {
            Prime::Small(prime) => {
                bytemuck::try_cast_slice(bytes).is_ok_and(|words| kernel::is_below(words, prime))
            }
            Prime::Mersenne61 => bytemuck::try_cast_slice(bytes).is_ok_and(|words: &[u64]| {
                // Not `all`, whose early exit would keep the loop from being vectorised.
                words.iter().fold(true, |all, &word| all & (word < mersenne::P))
            }),
        };
        if usable {
            Held::Borrowed(ColumnView::of_words(extent.modulus, extent.len, cast_slice(bytes)))
        } else {
            Held::Owned(decoded(extent, bytes))
        }
    };
    Some(pieces(extents, encoded)?.map(hold).collect())
}

fn pieces<'a>(
    extents: &[Extent],
    mut encoded: &'a [u8],
) -> Option<impl Iterator<Item = (Extent, &'a [u8])>> {
    let fits = encoded.len() == bytes(extents);
    let piece = move |&extent: &Extent| Some((extent, encoded.split_off(..extent.bytes())?));
    fits.then(|| extents.iter().filter_map(piece))
}

fn decoded(extent: Extent, bytes: &[u8]) -> Column {
    let mut column = extent.zeros();
    column.view_mut().decode_from(bytes, 0..extent.len);
    column
}

impl ColumnViewMut<'_> {
    /// Overwrites these elements with that `range` of the column of their modulus that `encoded`
    /// holds. Panics unless the range fits both.
    pub fn decode_from(&mut self, encoded: &[u8], range: Range<usize>) {
        let modulus = self.modulus();
        let stride = encoded.len() / modulus.digits();
        let size = modulus.base().bytes();
        for (index, plane) in self.planes.iter_mut().enumerate().filter(|(_, p)| !p.is_empty()) {
            let bytes = &encoded[index * stride..][..stride][range.start * size..range.end * size];
            cast_slice_mut(plane).copy_from_slice(bytes);
            match modulus.prime {
                Prime::Small(prime) => kernel::reduce(plane, prime),
                Prime::Mersenne61 => mersenne::vector::reduce(cast_slice_mut(plane)),
            };
        }
    }
}

impl Column {
    /// The encoding, without a copy.
    pub fn as_bytes(&self) -> &[u8] {
        cast_slice(self.words())
    }

    /// The encoding, without a copy.
    pub fn into_bytes(self) -> Bytes {
        struct Owner(Column);
        impl AsRef<[u8]> for Owner {
            fn as_ref(&self) -> &[u8] {
                self.0.as_bytes()
            }
        }
        Bytes::from_owner(Owner(self))
    }

    /// The column of this modulus that `encoded` holds, unless the length is ragged.
    pub fn from_bytes(modulus: Modulus, encoded: &[u8]) -> Option<Self> {
        decode(&[Extent { modulus, len: encoded.len() / modulus.bytes() }], encoded)?.pop()
    }
}

impl Serialize for Column {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Raw<'a>(&'a [u8]);
        impl Serialize for Raw<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self.0)
            }
        }
        (self.modulus(), Raw(self.as_bytes())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Column {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (modulus, encoded) = <(Modulus, Bytes)>::deserialize(deserializer)?;
        Self::from_bytes(modulus, &encoded).ok_or_else(|| D::Error::custom("a ragged column"))
    }
}
