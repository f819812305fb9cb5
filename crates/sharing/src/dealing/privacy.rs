//! Shows by rank that t parties learn nothing from a dealing, and that the test can fail.
//!
//! The coalition is given the true secrets as a guess, and subtracts what they contribute to the
//! check polynomials. If no linear function of the resulting view is constant, it cannot tell that
//! guess from any other by linear algebra.

use super::header::LinearCheck;
use super::{Dealer, Key, Polynomials, Shape};
use crate::tests::{choose, has_full_rank, in_both_fields, random, seed};
use tidewater_algebra::{Field, from_bytes, lagrange, vector};
use tidewater_base::{Digest, Identity, PartySet};

in_both_fields!(a_coalition_learns_nothing, a_missing_blinding_polynomial_is_caught);

const SECTIONS: [usize; 2] = [2, 1];

/// Changes a section's polynomials, given the seeded set.
type Bug<F> = fn(&mut Polynomials<F>, PartySet);

struct Experiment {
    members: Vec<Identity>,
    shape: Shape,
    seeded: PartySet,
    coalition: PartySet,
}

/// Coalitions of seeded, unseeded and any parties, against chosen and random secrets.
fn experiments<F: Field>() -> Vec<Experiment> {
    let mut experiments = Vec::new();
    for (n, random) in [(4, false), (4, true), (6, false), (7, false), (7, true)] {
        let members = Identity::for_tests(n, 1);
        let (committee, sections) = (members[0].committee(), SECTIONS.to_vec());
        let shape = Shape {
            context: Digest::default(),
            dealer: 0,
            field: F::KIND,
            sections,
            random,
            zeros: false,
        };
        let seeded = choose(n, committee.all(), shape.seeded_count(committee));
        experiments.extend([seeded, committee.all() - seeded, committee.all()].map(|among| {
            let coalition = choose("coalition", among, committee.t());
            Experiment { members: members.clone(), shape: shape.clone(), seeded, coalition }
        }));
    }
    experiments
}

impl Experiment {
    /// The coalition's shares, everyone else's deltas, and the check polynomials at zero. The rest
    /// of those polynomials follows from the shares.
    fn view<F: Field>(&self, sample: usize, bug: Bug<F>) -> Vec<F> {
        let (roster, shape) = (&self.members[0].roster, &self.shape);
        let committee = roster.committee();
        let basis: Vec<F> = self
            .seeded
            .iter()
            .map(tidewater_algebra::point)
            .chain((!shape.random).then_some(F::ZERO))
            .collect();
        let to_zero = lagrange(&basis, &[F::ZERO]);
        let mut dealer = Dealer::new(roster, shape, self.seeded, seed(sample));
        let mut guesses = Vec::new();
        for len in SECTIONS {
            let mut polynomials = dealer.polynomials((!shape.random).then(|| random("fixed", len)));
            bug(&mut polynomials, self.seeded);
            dealer.share(&polynomials);
            dealer.commit(&polynomials);
            let rows = polynomials.rows().iter().map(|row| row.read(0..len, &mut vec![]).to_vec());
            let rows: Vec<_> = rows.collect();
            guesses
                .push(to_zero.apply(&rows.iter().map(Vec::as_slice).collect::<Vec<_>>()).remove(0));
        }
        let dealing = dealer.finish();
        let header = &dealing.header;

        // Random secrets must be independent of the view, so they join it.
        let mut view = if shape.random { guesses.concat() } else { Vec::new() };
        for party in 0..committee.n {
            let delta = dealing.deltas.get(&party).map(|delta| from_bytes::<F>(delta).unwrap());
            if self.coalition.contains(party) {
                let mut shares = delta.unwrap_or(vec![F::ZERO; shape.blinded_len(committee)]);
                Key::own(&self.members[party], shape, header).pad::<F>(0).add_to(&mut shares);
                view.extend(shares);
            } else {
                view.extend(delta.unwrap_or_default());
            }
        }
        let repetitions = shape.repetitions(committee);
        for ((section, challenge), mut guess) in
            header.sections.iter().zip(header.challenges(shape)).zip(guesses)
        {
            guess.resize(guess.len() + repetitions, F::ZERO);
            let mut residue = section.checks_at(to_zero.row(0)).unwrap();
            let check = LinearCheck::new(challenge, &section.deltas, repetitions);
            vector::sub(&mut residue, &check.apply(&guess));
            view.extend(residue);
        }
        view
    }
}

fn a_coalition_learns_nothing<F: Field>() {
    for experiment in experiments::<F>() {
        assert!(has_full_rank(|sample| experiment.view::<F>(sample, |_, _| ())));
    }
}

fn a_missing_blinding_polynomial_is_caught<F: Field>() {
    // Only the last one is missing, and with chosen secrets only its value at zero, so that the
    // dealing still passes at every party.
    let bug: Bug<F> = |polynomials, seeded| {
        let remove = |values: &mut [F]| *values.last_mut().unwrap() = F::ZERO;
        match polynomials.secrets_mut() {
            Some(secrets) => remove(secrets),
            None => seeded.iter().for_each(|party| remove(polynomials.seeded_mut(party).unwrap())),
        }
    };
    for experiment in experiments::<F>() {
        assert!(!has_full_rank(|sample| experiment.view(sample, bug)));
    }
}
