//! A reader's part: what the members open for it, and how it takes the pad off.

use super::{PadShares, Sealed, TAGS, expand, needed, secrets, stream_key, through, uncovered};
use crate::curve;
use serde::{Deserialize, Serialize};
use tidewater_algebra::ring::{self, Column, ColumnView, Extent};
use tidewater_base::{Digest, MAX_PARTIES, PartySet, PublicKey, Secrets, codec};

/// All that a reader needs beside its key. It may be public.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// What the outputs' columns mean. Only the reader looks into it.
    pub layout: Vec<u8>,
    /// The reader's exchange key.
    pub reader: PublicKey,
    /// The outputs' columns, each plus its pad.
    padded: Vec<Column>,
    /// Each with its spares and tags.
    lots: Vec<(Sealed, Vec<Column>)>,
}

/// A part that has one member's shares in place of its values.
pub struct Draft(Part);

/// What a reader makes of its part.
pub struct Reading {
    /// The outputs' columns.
    pub columns: Vec<Column>,
    /// The dealers that shared another stream than theirs.
    pub cheats: PartySet,
}

impl Draft {
    /// Pads a member's shares of a reader's outputs. Panics unless the lots cover them.
    ///
    /// A lot **must** never pad anything else.
    pub fn new(
        reader: PublicKey,
        layout: Vec<u8>,
        mut outputs: Vec<Column>,
        lots: &[&PadShares],
    ) -> Self {
        let pads = ring::views(lots.iter().flat_map(|lot| &lot.pad));
        with_pads(&mut outputs, &pads, |output, pad| output.add(pad));
        let lots = lots.iter().map(|lot| (lot.sealed.clone(), lot.aids.clone())).collect();
        Self(Part { layout, reader, padded: outputs, lots })
    }

    /// The shares that are to be opened. The caller puts each one's value in its place.
    pub fn columns(&mut self) -> impl Iterator<Item = &mut Column> {
        self.0.padded.iter_mut().chain(self.0.lots.iter_mut().flat_map(|(_, aids)| aids))
    }

    /// The part, once every share has given way to its value.
    pub fn finish(self) -> Part {
        self.0
    }
}

/// Pairs each column with the next elements of the pads of its precision.
fn with_pads(columns: &mut [Column], pads: &[ColumnView], apply: fn(&mut Column, ColumnView)) {
    for Extent { modulus, .. } in needed(&ring::extents(&*columns)) {
        let pad = Column::concat(modulus, pads.iter().filter(|pad| pad.modulus() == modulus));
        let mut rest = pad.view();
        for column in columns.iter_mut().filter(|column| column.modulus() == modulus) {
            apply(column, rest.split_off(column.len()));
        }
    }
}

impl Part {
    /// The bytes whose digest members sign.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Decodes untrusted bytes.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).filter(Self::fits)
    }

    /// All that the members opened for it.
    pub fn values(&self) -> impl Iterator<Item = &Column> {
        self.padded.iter().chain(self.lots.iter().flat_map(|(_, aids)| aids))
    }

    fn fits(&self) -> bool {
        let rest = |wanted: Vec<Extent>, (lot, _): &(Sealed, _)| {
            uncovered(lot.t, lot.dealers.len(), &lot.dealt, &wanted)
        };
        self.lots.iter().all(|(lot, aids)| lot.fits(aids))
            && self.lots.iter().fold(needed(&ring::extents(&self.padded)), rest).is_empty()
    }

    /// The key of each stream. With those, anybody can read this part, and no other.
    pub fn stream_keys(&self, secrets: &Secrets) -> Vec<Digest> {
        let keys = self.lots.iter().flat_map(|(lot, _)| &lot.dealers).map(|source| {
            let ephemeral = curve::decompress(source.ephemeral).unwrap_or_default();
            stream_key(source.binding, self.reader, secrets.shared_with(ephemeral))
        });
        keys.collect()
    }

    /// Takes the pad off, unless more than t streams of a lot fail their tags, as all do with
    /// another reader's keys.
    pub fn read(&self, mut keys: &[Digest]) -> Option<Reading> {
        let (mut pads, mut cheats) = (Vec::new(), PartySet::default());
        for (lot, aids) in self.fits().then_some(&self.lots)? {
            pads.extend(lot.pad(aids, keys.split_off(..lot.dealers.len())?, &mut cheats)?);
        }
        let mut columns = self.padded.clone();
        with_pads(&mut columns, &ring::views(&pads), |padded, pad| padded.sub(pad));
        keys.is_empty().then_some(Reading { columns, cheats })
    }
}

impl Sealed {
    /// Whether it can be read, in time and memory that are in proportion to its spares.
    fn fits(&self, aids: &[Column]) -> bool {
        let (t, dealers) = (self.t, self.dealers.len());
        let is_sound =
            |it: &Extent| it.len > TAGS && it.modulus.prime() >= (2 * dealers - t) as u128;
        let aids_of = |it: &Extent| {
            [t.saturating_mul(it.len - TAGS), dealers * TAGS].map(|len| Extent { len, ..*it })
        };
        (1..=MAX_PARTIES / 3).contains(&t)
            && (2 * t + 1..=3 * t + 3).contains(&dealers)
            && self.dealers.iter().all(|source| source.dealer < MAX_PARTIES)
            && self.dealt.iter().all(is_sound)
            && self.dealt.iter().flat_map(aids_of).eq(ring::extents(aids))
    }

    /// The reader's pad, from the streams that pass their tags and as many spares as others fail.
    fn pad(&self, aids: &[Column], keys: &[Digest], cheats: &mut PartySet) -> Option<Vec<Column>> {
        let streams = keys.iter().map(|key| expand(*key, &self.dealt));
        let mut streams = Vec::from_iter(streams.enumerate());
        let (aids, _) = aids.as_chunks();
        for (at, [_, tags]) in aids.iter().enumerate() {
            let (tag, tags) = (self.tagger(at), tags.chunks(TAGS));
            let fails =
                |(place, it): &mut (usize, Vec<_>)| tag(&it[at]) != tags[*place].to_column();
            for (place, _) in streams.extract_if(.., fails) {
                cheats.insert(self.dealers[place].dealer);
            }
        }
        let points = self.points();
        let known = streams.iter().map(|(place, _)| *place).chain(points.spares());
        let from = Vec::from_iter(known.take(points.dealers));
        let column = |(at, [spares, _]): (usize, &[Column; 2])| {
            let rows = streams.iter().map(|(_, stream)| secrets(&stream[at]));
            let rows = rows.chain(spares.chunks(spares.len() / self.t)).take(from.len());
            through(&from, &Vec::from_iter(rows), points.pad())
        };
        (from.len() == points.dealers).then(|| aids.iter().enumerate().map(column).collect())
    }
}
