//! Dealings that are well formed, and false.

use tidewater_algebra::{
    ring::{Column, ColumnViewMut},
    statement::Witness,
};
use tidewater_base::{PartySet, Roster, Secrets};
use tidewater_program::Plan;
use tidewater_sharing::dealing::{self, Dealer, Dealing, Polynomials, Shape, Step};

/// What is wrong with a dealing, beside its figures.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flaws {
    /// The parties whose shares are bad.
    pub shares: PartySet,
    /// The parties whose slips are bad.
    pub slips: PartySet,
    /// Whether the dealer shares another book than it proves.
    pub shares_another: bool,
}

/// Puts one value off by one in its top digit.
pub(crate) fn spoil(mut values: ColumnViewMut) {
    let error = values.modulus().base().one().raise(values.modulus());
    values.part_mut(0..1).add_scalar(error);
}

impl Flaws {
    /// Deals and proves a book.
    pub fn book(
        self,
        roster: &Roster,
        secrets: &Secrets,
        shape: &Shape,
        seeded: PartySet,
        (plan, figures): (&Plan, &[i128]),
    ) -> Dealing {
        let seed = secrets.derive("tidewater 1 liar's book", &(shape, figures));
        let witness = &mut FlawedWitness(plan.witness(figures, seed), self);
        dealing::prove_with(roster, shape, seeded, seed, plan, witness, &mut |step| match step {
            Step::Polynomials(polynomials) => self.cheat_seeded(polynomials),
            Step::Shares(dealer) => self.cheat_unseeded(dealer),
            Step::Columns(party, columns) if self.slips.contains(party) => columns[0] ^= 1,
            _ => {}
        })
    }

    /// Deals for a lot. `chosen` gives a pad lot's secrets, from the dealing's seed.
    pub fn lot(
        self,
        roster: &Roster,
        secrets: &Secrets,
        shape: &Shape,
        seeded: PartySet,
        chosen: impl Fn([u8; 32]) -> Option<Vec<Column>>,
    ) -> Dealing {
        let seed = secrets.derive("tidewater 1 liar's dealing", shape);
        let mut dealer = Dealer::new(roster, shape, seeded, seed);
        for _ in 0..1 + usize::from(!shape.zeros.is_empty()) {
            let mut polynomials = dealer.polynomials(chosen(seed));
            self.cheat_seeded(&mut polynomials);
            dealer.share(&polynomials);
            self.cheat_unseeded(&mut dealer);
            dealer.commit(&polynomials);
        }
        dealer.finish()
    }

    fn cheat_seeded(self, polynomials: &mut Polynomials) {
        for victim in self.shares.iter() {
            polynomials.seeded_mut(victim).into_iter().for_each(|all| spoil(all[0].view_mut()));
        }
    }

    fn cheat_unseeded(self, dealer: &mut Dealer) {
        for victim in self.shares.iter() {
            dealer.delta_mut(victim).into_iter().for_each(|mut all| spoil(all.remove(0)));
        }
    }
}

struct FlawedWitness<W>(W, Flaws);

impl<W: Witness> Witness for FlawedWitness<W> {
    fn shared(&mut self) -> Vec<Column> {
        let mut shared = self.0.shared();
        if self.1.shares_another {
            spoil(shared[0].view_mut());
        }
        shared
    }

    fn first(&mut self) -> Vec<Column> {
        self.0.first()
    }

    fn second(&mut self, challenge: [u8; 32]) -> Vec<Column> {
        self.0.second(challenge)
    }
}

/// Makes one figure so much larger that the first input passes its bound by `excess`. That is its gross,
/// if it has one, and otherwise that figure's own.
pub(crate) fn exceed(plan: &Plan, figures: &mut [i128], place: usize, excess: i128) {
    let input = &plan.inputs()[0];
    let len = input.array.axes.iter().filter_map(|axis| plan.axis_len(axis)).product();
    let figures = &mut figures[..len];
    let gross: i128 = figures.iter().map(|figure| figure.abs()).sum();
    let figure = &mut figures[place % figures.len()];
    match input.gross.map(|bound| bound + excess - gross) {
        Some(lack) => *figure += if *figure < 0 { -lack } else { lack },
        None => *figure = input.max.saturating_add(excess),
    }
}
