//! A dealer's check of its own work. A dealing that a fault has spoilt would draw a complaint, and
//! the complaint would show t parties its secrets.

use super::proof::{Mixer, slip, with_tests};
use super::{Dealing, Encoder, Header, Key, LongDealing, Shape, dealer::Ephemeral, shape::Place};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::BTreeMap;
use tidewater_algebra::proof::{Mixes, Tests};
use tidewater_algebra::{ring::Column, statement::Statement};
use tidewater_base::{Committee, Party, Roster};

/// A dealer puts slips to every test until it has tried so many mixes. Each misses a fault once in p.
const MIXES_TRIED: usize = 4;

/// Whether every party would ack `dealing`: it [`is_sound`], each part has its digest, and each slip
/// passes. `seed` is the one that it was made from.
///
/// A fault is no adversary, so most slips need only the code's test, which a false column fails. All
/// answers are mixed from the same bases, and a false base fails at nearly every spot of every party.
pub fn is_proven(
    roster: &Roster,
    shape: &Shape,
    seed: [u8; 32],
    statement: &dyn Statement,
    dealing: &Dealing,
) -> bool {
    let committee = roster.committee();
    let Dealing { header, deltas, .. } = dealing;
    let keys = Ephemeral::new(roster, shape, header.seeded, seed).keys(roster, committee.all());
    let has_delta =
        |party| header.matches(shape, committee, party, deltas.get(&party).map_or(&[], |it| it));
    shares_add_up(roster, shape, &keys, header, deltas)
        && (0..committee.n).into_par_iter().all(has_delta)
        && slips_pass(committee, shape, &keys, statement, dealing)
}

impl LongDealing {
    /// [`is_proven`] for a dealing whose deltas were never held.
    pub fn is_proven(
        &self,
        roster: &Roster,
        shape: &Shape,
        seed: [u8; 32],
        statement: &dyn Statement,
    ) -> bool {
        let (committee, header) = (roster.committee(), &self.dealing.header);
        let keys = Ephemeral::new(roster, shape, header.seeded, seed).keys(roster, committee.all());
        let has_list = |party| {
            let list = self.lists.get(&party).map_or(&[][..], |list| list);
            header.names_list(shape, committee, party, list)
        };
        // The sum of all shares is the same if one party has the sum of all deltas, and the rest have none.
        shares_add_up(roster, shape, &keys, header, &BTreeMap::from([(0, self.sum.clone())]))
            && (0..committee.n).all(has_list)
            && slips_pass(committee, shape, &keys, statement, &self.dealing)
    }
}

fn slips_pass(
    committee: Committee,
    shape: &Shape,
    keys: &BTreeMap<Party, Key>,
    statement: &dyn Statement,
    Dealing { header, answers, columns, text, .. }: &Dealing,
) -> bool {
    let Some(sizes) = &shape.proof else { return true };
    let Some(mixer) = Mixer::new(shape, committee, header, answers) else { return false };
    let has_text =
        || Encoder::new(shape, committee, header, text).is_some_and(|all| all.is_named());
    if shape.cipher.is_some() && !has_text() {
        return false;
    }
    let weights_seed = header.weights_seed(shape);
    let spots_seed = header.spots_seed(weights_seed);
    let passes = |tests: &Tests, party| {
        let own = columns.get(party).filter(|own: &&Bytes| header.names_columns(party, own))?;
        let opened = slip::open(sizes, header, spots_seed, &keys[&party], own)?;
        let (mixes, answers) = (Mixes::new(sizes, weights_seed, party), mixer.mixed(party)?);
        Some(if party * sizes.mixes < MIXES_TRIED {
            tests.pass(&mixes, &answers, &opened, slip::blends_seed(spots_seed, party))
        } else {
            tests.pass_code(&mixes, &answers, &opened)
        })
    };
    with_tests(header, shape, committee, statement, |tests| {
        (0..committee.n).into_par_iter().all(|party| passes(tests, party) == Some(true))
    })
}

/// Whether the sum of all parties' shares lies on the sum of their check polynomials. `seed` is the
/// one that `dealing` was made from.
///
/// The check is linear and a fault is no adversary, so one sum does for n checks. The digests are
/// not compared: a receiver refuses a delta that fails them, and does not complain.
pub fn is_sound(roster: &Roster, shape: &Shape, seed: [u8; 32], dealing: &Dealing) -> bool {
    let ephemeral = Ephemeral::new(roster, shape, dealing.header.seeded, seed);
    let keys = ephemeral.keys(roster, roster.committee().all());
    shares_add_up(roster, shape, &keys, &dealing.header, &dealing.deltas)
}

fn shares_add_up(
    roster: &Roster,
    shape: &Shape,
    keys: &BTreeMap<Party, Key>,
    header: &Header,
    deltas: &BTreeMap<Party, Bytes>,
) -> bool {
    let committee = roster.committee();
    let points = crate::points(0..committee.n);

    let sum = |place: &Place| {
        let mut sum = place.extent.zeros();
        super::stripes(vec![sum.view_mut()], place.extent).into_par_iter().for_each(
            |(at, mut to)| {
                let mut shares = Column::zeros(place.extent.modulus, at.len());
                for (party, key) in keys {
                    let delta = deltas.get(party).map_or(&[][..], |delta| delta);
                    key.read(delta, place, at.clone(), &mut shares);
                    to[0].add(&shares);
                }
            },
        );
        sum
    };
    let spans = shape.spans(committee).into_iter().enumerate();
    header.is_well_formed(roster, shape)
        && header.sections.iter().zip(spans).all(|(section, (index, span))| {
            let at_parties = shape.weights(committee, header.seeded, &span, &points);
            let mut weights = Column::zeros(span.blinding.extent.modulus, at_parties.cols());
            // A polynomial's values at all parties' points sum to its defining values under the
            // summed Lagrange weights.
            (0..committee.n).for_each(|party| weights.add(at_parties.row(party)));
            let sums: Vec<_> = span.places().map(sum).collect();
            let found = header
                .check(shape, index, &span)
                .apply(|place, range, to| to.copy_from(sums[span.position(place)].part(range)));
            Some(found) == section.checks_at(&span, weights.view())
        })
}
