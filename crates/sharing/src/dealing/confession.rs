//! A dealing whose dealer has given up its seed, or whose holders have given up their shares, so that
//! anyone can compute every party's shares.

use super::{
    Header, Key, Shape,
    dealer::Ephemeral,
    shape::{Place, Span},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{collections::BTreeMap, ops::Range};
use tidewater_algebra::ring::{self, Column, ColumnView, Matrix};
use tidewater_base::{Committee, Party, PartySet, Roster};

/// The polynomials of a random dealing. Every party whose check passed has its shares on them.
pub struct Confession(Vec<SectionBasis>);

/// What defines the polynomials of one section.
struct SectionBasis {
    span: Span,
    /// The keys and deltas of the parties whose shares define it.
    holders: Vec<(Key, Bytes)>,
    /// Takes those shares to every party's.
    weights: Matrix,
}

impl Confession {
    /// The dealing that was made from `seed`, unless that proves its dealer a liar.
    ///
    /// The pads must lie on the header's check polynomials. Otherwise a dealer could have given
    /// honest parties other polynomials, with the help of seeded ones that do not complain.
    pub fn new(roster: &Roster, shape: &Shape, header: &Header, seed: [u8; 32]) -> Option<Self> {
        let committee = roster.committee();
        let seeded = header.seeded;
        let ephemeral = Ephemeral::new(roster, shape, seeded, seed);
        let spans = shape.spans(committee);
        let is_its_seed = ephemeral.public() == header.ephemeral;
        if !shape.random || !header.fits(shape, committee) || !is_its_seed {
            return None;
        }
        // Whoever is padded in any section is padded in the last.
        let all = ephemeral.keys(roster, shape.padded(committee, seeded, spans.last()?));
        let section = |(index, span): (usize, Span)| {
            let padded = shape.padded(committee, seeded, &span);
            let keys: Vec<_> = padded.iter().map(|party| all[&party].clone()).collect();
            let check = header.check(shape, index, &span);
            let at_pad =
                |key: &Key| check.apply(|place, range, to| key.read(&[], place, range, to));
            let found: Vec<_> = keys.par_iter().map(at_pad).collect();
            let weights = shape.weights(committee, seeded, &span, &crate::points(0..committee.n));
            let holders = keys.into_iter().map(|key| (key, Bytes::new())).collect();
            // The header holds the check polynomials as their values at these same parties' points,
            // so no interpolation is needed.
            let found = Column::concat(span.blinding.extent.modulus, &found);
            (found.as_bytes() == header.sections[index].checks).then_some(SectionBasis {
                span,
                holders,
                weights,
            })
        };
        spans.into_iter().enumerate().map(section).collect::<Option<_>>().map(Self)
    }

    /// The dealing that these parties hold, once there are enough of them: 2t if it has zeros.
    ///
    /// Each key and delta **must** have passed [`Header::matches`] and [`Key::verifies`]. All shares
    /// that pass lie on the same polynomials, so it does not matter whose these are.
    pub fn from_holders(
        committee: Committee,
        shape: &Shape,
        holders: &BTreeMap<Party, (Key, Bytes)>,
    ) -> Option<Self> {
        let section = |span: Span| {
            let basis: PartySet = holders.keys().copied().take(span.points(committee)).collect();
            if !shape.random || basis.len() < span.points(committee) {
                return None;
            }
            let everyone = crate::points(0..committee.n);
            let weights = shape.weights_from(committee, basis, &span, &everyone);
            let holders = basis.iter().map(|party| holders[&party].clone()).collect();
            Some(SectionBasis { span, holders, weights })
        };
        shape.spans(committee).into_iter().map(section).collect::<Option<_>>().map(Self)
    }

    /// For each party, the linear function `map` of its shares of these elements of a column. The
    /// columns of all sections are numbered in turn.
    pub fn shares(
        &self,
        column: usize,
        range: Range<usize>,
        map: impl Fn(ColumnView) -> Column + Sync,
    ) -> Vec<Column> {
        let mut places =
            self.0.iter().flat_map(|own| own.span.secrets.iter().map(move |place| (own, place)));
        let (section, place): (_, &Place) = places.nth(column).expect("no such column");
        // A linear map commutes with interpolation, so it runs only on the holders' shares, and its
        // results are interpolated.
        let mapped = section.holders.par_iter().map(|(key, delta)| {
            let mut shares = Column::zeros(place.extent.modulus, range.len());
            key.read(delta, place, range.clone(), &mut shares);
            map(shares.view())
        });
        section.weights.apply(&ring::views(&mapped.collect::<Vec<_>>()))
    }
}
