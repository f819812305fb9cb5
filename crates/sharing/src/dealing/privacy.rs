//! Shows by rank that t parties learn nothing from a dealing, and that the test can fail.
//!
//! The coalition is given the true secrets as a guess, and subtracts what they contribute to the
//! check polynomials. If no linear function of the resulting view is constant, it cannot tell that
//! guess from any other by linear algebra.

use super::shape::{Place, Span};
use super::{Dealer, Key, Polynomials, Shape};
use crate::tests::{choose, has_full_rank, in_every_ring, mixed, random, seed};
use tidewater_algebra::ring::{self, Column, Modulus};
use tidewater_base::{Digest, Identity, PartySet};

in_every_ring!(a_coalition_learns_nothing, a_spoilt_blinding_polynomial_is_caught);

/// Changes a section's polynomials, given the parties whose pads define them.
type Bug = fn(&mut Polynomials, PartySet);

struct Experiment {
    members: Vec<Identity>,
    shape: Shape,
    seeded: PartySet,
    coalition: PartySet,
}

/// Coalitions of seeded, unseeded and any parties, against an input, and a lot with its zeros.
fn experiments(modulus: Modulus) -> Vec<Experiment> {
    let mut experiments = Vec::new();
    for (n, random) in [(4, false), (4, true), (6, false), (7, false), (7, true)] {
        // A tiny prime takes so many repetitions that only the smallest views are quick.
        if n > 4 && modulus.prime() < 1000 {
            continue;
        }
        let members = Identity::for_tests(n, 1);
        let committee = members[0].committee();
        let zeros = if random { mixed(modulus, 1) } else { Vec::new() };
        let shape =
            Shape { random, zeros, ..Shape::plain(Digest::default(), 0, mixed(modulus, 2)) };
        let seeded = choose(n, committee.all(), shape.seeded_count(committee));
        experiments.extend([seeded, committee.all() - seeded, committee.all()].map(|among| {
            let coalition = choose("coalition", among, committee.t());
            Experiment { members: members.clone(), shape: shape.clone(), seeded, coalition }
        }));
    }
    experiments
}

impl Experiment {
    /// Where a section's secrets lie: at zero, or for the zeros at t honest parties.
    fn hidden_points(&self, span: &Span) -> Vec<usize> {
        let committee = self.members[0].committee();
        let honest = (committee.all() - self.coalition).iter().take(committee.t());
        if span.zeros { crate::points(honest) } else { vec![0] }
    }

    /// The coalition's shares, everyone else's deltas, and the check polynomials at the hidden
    /// points. The rest of those polynomials follows from the shares.
    fn view(&self, sample: usize, bug: Bug) -> Vec<Column> {
        let roster = &self.members[0].roster;
        let shape = &self.shape;
        let committee = roster.committee();
        let mut view = Vec::new();
        let mut dealer = Dealer::new(roster, shape, self.seeded, seed(sample));
        let spans = shape.spans(committee);
        let mut guesses = Vec::new();
        for span in &spans {
            let chosen = (!shape.random).then(|| random("fixed", &shape.columns));
            let mut polynomials = dealer.polynomials(chosen);
            bug(&mut polynomials, shape.padded(committee, self.seeded, span));
            dealer.share(&polynomials);
            dealer.commit(&polynomials);
            let weights = shape.weights(committee, self.seeded, span, &self.hidden_points(span));
            let guess = |place: &Place| {
                let mut rows = vec![place.extent.zeros(); span.points(committee)];
                for (point, row) in rows.iter_mut().enumerate() {
                    polynomials.read(point, place, 0..place.extent.len, row);
                }
                weights.apply(&ring::views(&rows))
            };
            let columns: Vec<_> = span.secrets.iter().map(guess).collect();
            // Random secrets must be independent of the view, so they join it.
            view.extend(columns.iter().flatten().filter(|_| shape.random).cloned());
            guesses.push((weights, columns));
        }
        let dealing = dealer.finish();
        let header = &dealing.header;

        for party in 0..committee.n {
            let delta = dealing.deltas.get(&party).cloned().unwrap_or_default();
            let key = Key::own(&self.members[party], shape, header);
            for place in spans.iter().flat_map(Span::places) {
                if self.coalition.contains(party) {
                    let mut shares = place.extent.zeros();
                    key.read(&delta, place, 0..place.extent.len, &mut shares);
                    view.push(shares);
                } else if let Some(bytes) = delta.get(place.bytes()) {
                    view.extend(Column::from_bytes(place.extent.modulus, bytes));
                }
            }
        }
        for (index, (span, (weights, guess))) in spans.iter().zip(guesses).enumerate() {
            for point in 0..weights.rows() {
                let mut residue =
                    header.sections[index].checks_at(span, weights.row(point)).unwrap();
                residue.sub(&header.check(shape, index, span).apply(|place, range, to| {
                    match guess.get(span.position(place)) {
                        Some(column) => to.copy_from(column[point].part(range)),
                        None => *to = place.extent.zeros(),
                    }
                }));
                view.push(residue);
            }
        }
        view
    }
}

fn a_coalition_learns_nothing(modulus: Modulus) {
    for experiment in experiments(modulus) {
        assert!(has_full_rank(|sample| experiment.view(sample, |_, _| ())));
    }
}

fn a_spoilt_blinding_polynomial_is_caught(modulus: Modulus) {
    // Only the first one is spoilt. With chosen secrets just the top digit of its value at zero is
    // missing, and otherwise all of it. The dealing still passes at every party.
    let bug: Bug = |polynomials, padded| match polynomials.secrets_mut() {
        Some([.., blinding]) => {
            let value = blinding.get(0);
            let modulus = blinding.modulus();
            let top = modulus.base().unsigned(value.digit(modulus.digits() - 1));
            blinding.set(0, value - top.raise(modulus));
        }
        _ => padded.iter().for_each(|party| {
            let blinding = polynomials.seeded_mut(party).unwrap().last_mut().unwrap();
            blinding.set(0, blinding.modulus().zero());
        }),
    };
    for experiment in experiments(modulus) {
        assert!(!has_full_rank(|sample| experiment.view(sample, bug)));
    }
}
