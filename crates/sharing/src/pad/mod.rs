//! Outputs for a *reader*, which has a key, is offline, and cannot ask anybody for help.
//!
//! Each dealer of a *pad lot* shares a [`stream`] that only it and the reader can compute. The L
//! sealed streams are taken as L values of one polynomial of degree L - 1. Its values at L - 2t
//! further points are the *pad*, under which the members open the outputs.
//!
//! Nobody can check that a dealer has shared its true stream. So the members also open *tags*, by
//! which the reader tells the false ones, and the polynomial at t *spare* points, which take their
//! place. A coalition knows t streams and the t spares, which leaves the pad uniform.
//!
//! Readers keep their [`Part`]s for years, so nothing that [`Part::read`] computes may ever change.

mod part;
#[cfg(test)]
mod tests;

pub use part::{Draft, Part, Reading};

use crate::{
    curve,
    dealing::{Ephemeral, Header, Key, Shape},
};
use bytes::Bytes;
use curve25519_dalek::{RistrettoPoint, traits::IsIdentity};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_algebra::ring::{Column, ColumnView, Extent, Matrix, Stream};
use tidewater_base::{Committee, Digest, Identity, Party, PartySet, PublicKey, Roster};

/// The tags of each column of a stream. A false column passes one with a chance of 1/p.
const TAGS: usize = 8;

/// The pad that these columns need: one column for each precision, and no empty one.
pub fn needed(columns: &[Extent]) -> Vec<Extent> {
    let mut lens = BTreeMap::<_, usize>::new();
    for column in columns.iter().filter(|column| column.len > 0) {
        let len = lens.entry(column.modulus).or_default();
        *len = len.saturating_add(column.len);
    }
    lens.into_iter().map(|(modulus, len)| Extent { modulus, len }).collect()
}

/// What each dealer deals, if so many are to give the `wanted` pad. They are at least a quorum.
pub fn dealt(committee: Committee, dealers: usize, wanted: &[Extent]) -> Vec<Extent> {
    let rows = Points { dealers, t: committee.t() }.pad().len();
    wanted.iter().map(|it| Extent { len: it.len.div_ceil(rows) + TAGS, ..*it }).collect()
}

/// What is still `wanted`, once so many have each `dealt` those columns.
pub fn uncovered(t: usize, dealers: usize, dealt: &[Extent], wanted: &[Extent]) -> Vec<Extent> {
    let rows = Points { dealers, t }.pad().len();
    let rest = |wanted: &Extent| {
        let own = dealt.iter().filter(|column| column.modulus == wanted.modulus);
        let covered = own.map(|column| rows * (column.len - TAGS)).sum();
        Extent { len: wanted.len.saturating_sub(covered), ..*wanted }
    };
    wanted.iter().map(rest).filter(|rest| rest.len > 0).collect()
}

/// The secrets of the dealing for `reader` that has these arguments. Panics if that is no point, or is the
/// identity, whose streams anyone could compute. The compiler refuses both.
pub fn stream(
    roster: &Roster,
    shape: &Shape,
    seeded: PartySet,
    seed: [u8; 32],
    reader: PublicKey,
) -> Vec<Column> {
    let point = curve::decompress(reader).filter(|it| !it.is_identity()).expect("a reader's key");
    let Ephemeral { binding, secret } = Ephemeral::new(roster, shape, seeded, seed);
    expand(stream_key(binding, reader, point * secret), &shape.columns)
}

/// The key of a stream that a dealer shares with a reader. Its hash domain is no member's, so a
/// reader that has a member's key learns no more from either.
fn stream_key(binding: Digest, reader: PublicKey, shared: RistrettoPoint) -> Digest {
    Digest::of("tidewater 1 reader's stream", &(binding, reader, curve::compress(shared)))
}

fn expand(key: Digest, dealt: &[Extent]) -> Vec<Column> {
    let stream = Stream::new(key.0);
    dealt.iter().enumerate().map(|(at, it)| stream.lane(at).column(it.modulus, it.len)).collect()
}

/// Where the polynomial through a lot's streams is taken. The streams lie at 0, 1 and so on.
#[derive(Clone, Copy)]
struct Points {
    dealers: usize,
    t: usize,
}

impl Points {
    fn spares(self) -> Range<usize> {
        self.dealers..self.dealers + self.t
    }

    /// One point more would be a function of the others, t streams and the spares.
    fn pad(self) -> Range<usize> {
        self.spares().end..self.spares().end + self.dealers - 2 * self.t
    }
}

/// What a reader must know of a sealed pad lot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Sealed {
    t: usize,
    /// The columns of each stream. The last elements of each blind its tags.
    dealt: Vec<Extent>,
    dealers: Vec<Source>,
    /// Gives the tags' weights. It hashes every header, so no dealer knew it when it dealt.
    seed: Digest,
}

/// What gives one dealer's stream, with the reader's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Source {
    dealer: Party,
    binding: Digest,
    ephemeral: PublicKey,
}

impl Sealed {
    fn points(&self) -> Points {
        Points { dealers: self.dealers.len(), t: self.t }
    }

    /// What gives the tags of a stream's column of this number, or of shares of it.
    fn tagger(&self, column: usize) -> impl Fn(&Column) -> Column + use<> {
        let Extent { modulus, len } = self.dealt[column];
        let each = len - TAGS;
        let weights = Stream::new(self.seed.0).lane(column).column(modulus.base(), TAGS * each);
        move |values| {
            let sums = weights.chunks(each).into_iter().map(|row| secrets(values).dot(row));
            let mut tags = Column::from_scalars(modulus, sums);
            tags.add(values.part(each..len));
            tags
        }
    }
}

/// A column of a stream, without the elements that blind its tags.
fn secrets(column: &Column) -> ColumnView<'_> {
    column.part(0..column.len() - TAGS)
}

/// The values at `to`, one after the other, of the polynomial that has `rows` at the points `from`.
fn through(from: &[usize], rows: &[ColumnView], to: Range<usize>) -> Column {
    let Extent { modulus, len } = rows[0].extent();
    let mut values = Column::zeros(modulus, to.len() * len);
    let matrix = Matrix::lagrange(modulus, from, &Vec::from_iter(to));
    matrix.apply_into(rows, &mut values.view_mut().chunks_mut(len));
    values
}

/// One member's shares of a sealed pad lot.
pub struct PadShares {
    sealed: Sealed,
    /// A column for each that was dealt.
    pad: Vec<Column>,
    /// For each of those, the spares and then every dealer's tags.
    aids: Vec<Column>,
}

impl PadShares {
    /// From the shape, the header and this member's checked delta of every sealed dealing, in the
    /// order of their dealers.
    ///
    /// All members **must** take the same dealings, always. The spares of two sets show a stream.
    pub fn new(identity: &Identity, dealings: &[(Shape, (Header, Bytes))]) -> Self {
        let committee = identity.committee();
        let source = |(shape, (header, _)): &(Shape, (Header, Bytes))| Source {
            dealer: shape.dealer,
            binding: shape.binding(&identity.roster, header.seeded),
            ephemeral: header.ephemeral,
        };
        let headers = Vec::from_iter(dealings.iter().map(|(_, (header, _))| header.digest()));
        let sealed = Sealed {
            t: committee.t(),
            dealt: dealings[0].0.columns.clone(),
            dealers: dealings.iter().map(source).collect(),
            seed: Digest::of("tidewater 1 tags' weights", &headers),
        };
        let streams = dealings.par_iter().map(|(shape, (header, delta))| {
            Key::own(identity, shape, header).shares(committee, shape, delta)
        });
        Self::of_streams(sealed, &streams.collect::<Vec<_>>())
    }

    fn of_streams(sealed: Sealed, streams: &[Vec<Column>]) -> Self {
        let (points, from) = (sealed.points(), Vec::from_iter(0..streams.len()));
        let (mut pad, mut aids) = (Vec::new(), Vec::new());
        for (at, column) in sealed.dealt.iter().enumerate() {
            let rows = Vec::from_iter(streams.iter().map(|stream| secrets(&stream[at])));
            let tags = streams.iter().map(|stream| &stream[at]).map(sealed.tagger(at));
            pad.push(through(&from, &rows, points.pad()));
            aids.push(through(&from, &rows, points.spares()));
            aids.push(Column::concat(column.modulus, &Vec::from_iter(tags)));
        }
        Self { sealed, pad, aids }
    }
}
