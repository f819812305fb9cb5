//! A receiver's side of a dealing: its key, its check and its complaint.

use super::header::Header;
use super::pieces::Piece;
use super::shape::{Place, Shape, Span};
use crate::curve::{self, Proof};
use bytes::Bytes;
use curve25519_dalek::{RistrettoPoint, constants::RISTRETTO_BASEPOINT_POINT};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range};
use tidewater_algebra::ring::{Column, ColumnView, ColumnViewMut, Draws, Joined, Stream, point};
use tidewater_base::{Committee, Digest, Identity, Party, PublicKey, Roster};

/// The secret that pads one party's shares of one dealing.
#[derive(Clone)]
pub struct Key {
    pub(super) party: Party,
    pads: Stream,
    /// Gives the pad of its columns, and nothing else.
    of_columns: [u8; 32],
}

impl Key {
    /// This party's key.
    pub fn own(identity: &Identity, shape: &Shape, header: &Header) -> Self {
        let ephemeral = curve::decompress(header.ephemeral).unwrap_or_default();
        let binding = shape.binding(&identity.roster, header.seeded);
        // Diffie-Hellman: the dealer gets the same point from its one-time secret and this party's
        // public key.
        Self::derive(binding, identity.me, identity.secrets.shared_with(ephemeral))
    }

    /// The key of `party`, if `reveal` proves it and the header is well formed.
    pub fn from_reveal(
        roster: &Roster,
        shape: &Shape,
        header: &Header,
        party: Party,
        reveal: &Reveal,
    ) -> Option<Self> {
        if party >= roster.committee().n {
            return None;
        }
        let ephemeral = header.proven_ephemeral(roster, shape)?;
        let shared = curve::decompress(reveal.shared)?;
        let binding = shape.binding(roster, header.seeded);
        let pairs = reveal_pairs(roster, party, ephemeral, shared);
        reveal.proof.holds(binding, &pairs).then(|| Self::derive(binding, party, shared))
    }

    /// Whether the shares lie on the header's check polynomials. If not, the dealer is a cheat.
    ///
    /// `delta` **must** have passed [`Header::matches`]: it is not hashed again here, and the check
    /// says nothing about a delta that was chosen after the header.
    pub fn verifies(
        &self,
        committee: Committee,
        shape: &Shape,
        header: &Header,
        delta: &[u8],
    ) -> bool {
        // An honest dealer's check polynomials are the same forms of its polynomials as this party
        // takes of its shares. So the two must agree at this party's point.
        let passes = |(index, span): (usize, &Span)| {
            let weights = shape.weights(committee, header.seeded, span, &[point(self.party)]);
            let check = header.check(shape, index, span);
            let found = check.apply(|place, range, to| self.read(delta, place, range, to));
            Some(found) == header.sections[index].checks_at(span, weights.row(0))
        };
        header.fits(shape, committee)
            && delta.len() == shape.delta_len_of(committee, header.seeded, self.party)
            && shape.spans(committee).iter().enumerate().all(passes)
    }

    /// The shares, if [`Key::verifies`] holds.
    pub fn check(
        &self,
        committee: Committee,
        shape: &Shape,
        header: &Header,
        delta: &[u8],
    ) -> Option<Vec<Column>> {
        self.verifies(committee, shape, header, delta).then(|| self.shares(committee, shape, delta))
    }

    /// The shares of every section's columns, with no check. A seeded party's delta is empty.
    /// Panics on any other wrong length.
    pub fn shares(&self, committee: Committee, shape: &Shape, delta: &[u8]) -> Vec<Column> {
        // A delta ends after the secrets, or after the zeros.
        let mut ends = shape.spans(committee).into_iter().map(|span| span.bytes().end);
        let is_whole = ends.any(|end| end == delta.len());
        assert!(delta.is_empty() || is_whole, "not a delta");
        let column = |place: Place| {
            let mut shares = place.extent.zeros();
            let stripes = super::stripes(vec![shares.view_mut()], place.extent).into_par_iter();
            stripes
                .with_min_len(32)
                .for_each(|(at, mut to)| self.read(delta, &place, at, &mut to[0]));
            shares
        };
        shape.spans(committee).into_iter().flat_map(|span| span.secrets).map(column).collect()
    }

    /// A delta for which [`Key::shares`] gives `shares`, and which passes the header's check. That check
    /// leaves one choice of blinding elements. So if the dealer's delta was good and had these shares,
    /// this is that delta.
    pub fn delta_for(
        &self,
        committee: Committee,
        shape: &Shape,
        header: &Header,
        shares: &[ColumnView],
    ) -> Bytes {
        let mut delta = Joined::zeros(shape.blinded(committee));
        let mut columns = delta.views_mut();
        let mut shares = shares;
        for (index, span) in shape.spans(committee).iter().enumerate() {
            let own = shares.split_off(..span.secrets.len()).expect("a share for every secret");
            let weights = shape.weights(committee, header.seeded, span, &[point(self.party)]);
            let zeros = || span.blinding.extent.zeros();
            let mut blinding =
                header.sections[index].checks_at(span, weights.row(0)).unwrap_or_else(zeros);
            blinding.sub(&header.check(shape, index, span).of_secrets(own));
            for (place, values) in span.places().zip(own.iter().copied().chain([blinding.view()])) {
                columns[place.index].copy_from(values);
                self.pad(place).sub_from(0, &mut columns[place.index]);
            }
        }
        shape.encode(committee, delta)
    }

    pub(super) fn derive(binding: Digest, party: Party, shared: RistrettoPoint) -> Self {
        let seed = Digest::of("tidewater 1 share key", &(binding, party, curve::compress(shared)));
        let of_columns = Digest::of("tidewater 1 columns key", &seed).0;
        Self { party, pads: Stream::new(seed.0), of_columns }
    }

    /// Puts the pad on this party's columns of the trees, or takes it off.
    pub(super) fn pad_columns(&self, columns: &mut [u8]) {
        let mut pad = vec![0; columns.len()];
        Draws::new(self.of_columns).bytes(&mut pad);
        columns.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
    }

    /// The pad of one column.
    pub(super) fn pad(&self, place: &Place) -> Stream {
        self.pads.lane(place.index)
    }

    /// Overwrites `target` with these elements of a column's shares. They are the pad alone if the
    /// delta ends before that column.
    pub(super) fn read<'a>(
        &self,
        delta: &[u8],
        place: &Place,
        range: Range<usize>,
        target: impl Into<ColumnViewMut<'a>>,
    ) {
        let mut target = target.into();
        if delta.len() <= place.bytes().start {
            return self.pad(place).fill(range.start, target);
        }
        let mut next = range.start;
        while next < range.end {
            let first = next - next % place.piece_len;
            let entries = first..place.extent.len.min(first + place.piece_len);
            let end = entries.end.min(range.end);
            let encoded = &delta[Piece { place: *place, entries }.bytes()];
            let mut part = target.part_mut(next - range.start..end - range.start);
            part.decode_from(encoded, next - first..end - first);
            next = end;
        }
        self.pad(place).add_to(range.start, target);
    }
}

/// A party's Diffie-Hellman value for one dealing, with a proof that it is right. It lets anyone
/// compute that party's shares of that dealing.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reveal {
    shared: PublicKey,
    proof: Proof,
}

impl Reveal {
    /// Reveals this party's key. It reveals nothing for a header that is not well formed, whose
    /// ephemeral key may be another dealer's.
    pub fn new(identity: &Identity, shape: &Shape, header: &Header) -> Self {
        let roster = &identity.roster;
        let ephemeral = header.proven_ephemeral(roster, shape).unwrap_or_default();
        let shared = identity.secrets.shared_with(ephemeral);
        let pairs = reveal_pairs(roster, identity.me, ephemeral, shared);
        let binding = shape.binding(roster, header.seeded);
        let proof = identity.secrets.with_exchange_secret(|own| Proof::new(binding, own, &pairs));
        Self { shared: curve::compress(shared), proof }
    }
}

impl fmt::Debug for Reveal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Reveal(..)")
    }
}

/// The statement that one secret takes the base point to the party's public key, and the dealer's
/// one-time key to `shared`.
fn reveal_pairs(
    roster: &Roster,
    party: Party,
    ephemeral: RistrettoPoint,
    shared: RistrettoPoint,
) -> [[RistrettoPoint; 2]; 2] {
    [[RISTRETTO_BASEPOINT_POINT, *roster.exchange_key(party)], [ephemeral, shared]]
}
