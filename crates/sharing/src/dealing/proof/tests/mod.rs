//! A small statement with every kind of claim, and dealings of it.

mod encrypted;
mod forgeries;
mod honest;
mod privacy;

use super::super::{Dealing, Key, Mixer, Shape, Step, prove_with};
use crate::tests::{choose, random, seed};
use bytes::Bytes;
use tidewater_algebra::proof::Sizes;
use tidewater_algebra::ring::{self, Column, Draws, Extent, Modulus};
use tidewater_algebra::statement::{
    Aligned, Committed, LinearForm, ProductClaim, Statement, Witness,
};
use tidewater_base::{Committee, Digest, Identity, Party, PartySet, Roster};

/// The precisions of the narrow arrays and of the wide ones.
const RINGS: [[Modulus; 2]; 2] = [[Modulus::ring(2), Modulus::ring(5)], [Modulus::F61; 2]];

// The arrays. `BIT` is 0 or 1, `MIXED` is (X + 3)·BIT + X·X, `WIDE` is 5 more than the first third of
// `X`, and `SUM` is a sum of `X` under weights from the challenge. `X` and `SQUARE + 7` are shared.
const X: usize = 0;
const BIT: usize = 1;
const WIDE: usize = 2;
const SQUARE: usize = 3;
const MIXED: usize = 4;
const SUM: usize = 5;

struct Toy {
    narrow: Extent,
    wide: Extent,
    arrays: Committed,
    products: Vec<ProductClaim>,
}

impl Toy {
    fn new([low, top]: [Modulus; 2], len: usize) -> Self {
        let narrow = Extent { modulus: low, len };
        let wide = Extent { modulus: top, len: len.div_ceil(3) };
        let plus = |array, constant| Aligned {
            terms: vec![(array, top.one())],
            constant: top.scalar(constant),
        };
        let whole = |array| plus(array, 0);
        let twice = |array| Aligned {
            terms: vec![(array, top.scalar(3)), (array, -top.one())],
            ..whole(0)
        };
        let claim = |extent, products, result| ProductClaim { extent, products, result };
        let products = vec![
            claim(narrow, vec![[whole(BIT), whole(BIT)]], whole(BIT)),
            claim(wide, vec![[whole(WIDE), twice(WIDE)]], twice(SQUARE)),
            claim(narrow, vec![[plus(X, 3), whole(BIT)], [whole(X), whole(X)]], whole(MIXED)),
        ];
        let first = vec![narrow, narrow, wide, wide, narrow];
        Self {
            narrow,
            wide,
            arrays: Committed([first, vec![Extent { len: 1, ..narrow }]]),
            products,
        }
    }

    fn book(&self, label: usize) -> Book {
        let Extent { modulus, len } = self.narrow;
        let x = random(label, &[self.narrow]).remove(0);
        let bit = Column::from_scalars(
            modulus,
            (0..len).map(|at| modulus.unsigned(x.get(at).digit(0) % 2)),
        );
        let mut wide = x.part(0..self.wide.len).widen(self.wide.modulus);
        wide.add_scalar(self.wide.modulus.scalar(5));
        let mut square = wide.clone();
        square.mul(&wide);
        let mut mixed = x.clone();
        mixed.add_scalar(modulus.scalar(3));
        mixed.mul(&bit);
        mixed.mul_add(&x, &x);
        let mut shared = vec![x.clone(), square.clone()];
        shared[1].add_scalar(self.wide.modulus.scalar(7));
        Book { shared, first: vec![x, bit, wide, square, mixed], error: modulus.zero() }
    }
}

impl Statement for Toy {
    fn committed(&self) -> &Committed {
        &self.arrays
    }

    fn products(&self) -> &[ProductClaim] {
        &self.products
    }

    fn relations(&self) -> Vec<Extent> {
        [1, self.wide.len].map(|len| Extent { len, ..self.narrow }).to_vec()
    }

    fn weigh(
        &self,
        challenge: [u8; 32],
        relations: Vec<Column>,
        shared: Vec<Column>,
    ) -> LinearForm<'_> {
        let [mut sum, mut wide] = relations.try_into().unwrap();
        let [mut x, square] = shared.try_into().unwrap();
        x.add_scaled(&Draws::new(challenge).column(x.modulus(), x.len()), sum.get(0));
        x.part_mut(0..wide.len()).add(&wide);
        let top = self.wide.modulus;
        let constant = (wide.sum() * top.scalar(5)).raise(top) + square.sum() * top.scalar(7);
        sum.negate();
        wide.negate();
        let terms = [(X, x), (SUM, sum), (WIDE, wide), (SQUARE, square)];
        LinearForm { terms: terms.map(|(array, weights)| (array, weights.into())).into(), constant }
    }
}

#[derive(Clone)]
struct Book {
    shared: Vec<Column>,
    first: Vec<Column>,
    /// What `SUM` is off by.
    error: ring::Scalar,
}

impl Witness for Book {
    fn shared(&mut self) -> Vec<Column> {
        self.shared.clone()
    }

    fn first(&mut self) -> Vec<Column> {
        self.first.clone()
    }

    fn second(&mut self, challenge: [u8; 32]) -> Vec<Column> {
        let x = &self.first[X];
        let sum = x.dot(&Draws::new(challenge).column(x.modulus(), x.len()));
        vec![Column::filled(sum + self.error, 1)]
    }
}

struct Setting {
    members: Vec<Identity>,
    committee: Committee,
    toy: Toy,
    shape: Shape,
    seeded: PartySet,
}

impl Setting {
    fn new(ring: [Modulus; 2], n: usize, len: usize) -> Self {
        let committee = Committee { n };
        let toy = Toy::new(ring, len);
        let shared = vec![toy.narrow, toy.wide];
        let proof = Some(Sizes::new(n, &toy.arrays, &shared));
        let shape = Shape { proof, ..Shape::plain(Digest::default(), 0, shared) };
        let seeded = choose("seeded", committee.all(), committee.t());
        Self { members: Identity::for_tests(n, 1), committee, toy, shape, seeded }
    }

    fn roster(&self) -> &Roster {
        &self.members[0].roster
    }

    fn sizes(&self) -> &Sizes {
        self.shape.proof.as_ref().unwrap()
    }

    fn deal(&self, book: Book) -> Dealing {
        self.deal_with(seed(1), book, &mut |_| ())
    }

    fn deal_with(&self, seed: [u8; 32], mut book: Book, hook: &mut dyn FnMut(Step)) -> Dealing {
        prove_with(self.roster(), &self.shape, self.seeded, seed, &self.toy, &mut book, hook)
    }

    fn key(&self, dealing: &Dealing, party: Party) -> Key {
        Key::own(&self.members[party], &self.shape, &dealing.header)
    }

    fn slip(&self, dealing: &Dealing, party: Party) -> Option<Bytes> {
        let mixer = Mixer::new(&self.shape, self.committee, &dealing.header, &dealing.answers)?;
        mixer.slip(party, &dealing.columns[party])
    }

    fn shares(&self, dealing: &Dealing, party: Party) -> Option<Vec<Column>> {
        let delta = dealing.deltas.get(&party).cloned().unwrap_or_default();
        let shares =
            self.key(dealing, party).check(self.committee, &self.shape, &dealing.header, &delta);
        shares.filter(|_| dealing.header.matches(&self.shape, self.committee, party, &delta))
    }

    fn accepts(&self, dealing: &Dealing, party: Party, slip: &[u8]) -> bool {
        let Self { committee, shape, toy, .. } = self;
        // No short cut: both must survive any input.
        dealing.header.names_slip(shape, *committee, party, slip)
            & self.key(dealing, party).accepts(*committee, shape, &dealing.header, toy, slip)
    }

    /// The parties whose shares and slips pass.
    fn ackers(&self, dealing: &Dealing) -> PartySet {
        let acks = |&party: &Party| {
            self.shares(dealing, party).is_some()
                && self.slip(dealing, party).is_some_and(|slip| self.accepts(dealing, party, &slip))
        };
        (0..self.committee.n).filter(acks).collect()
    }
}
