//! Putting a party's slip together, and checking it.

use super::{tree, with_tests};
use crate::dealing::{Header, Key, Shape};
use bytes::Bytes;
use rayon::prelude::*;
use tidewater_algebra::proof::{Mixes, Opened, Sizes, Tests};
use tidewater_algebra::ring::{Draws, Joined};
use tidewater_algebra::statement::Statement;
use tidewater_base::{Committee, Digest, Party};

/// Makes each party's slip from what a dealer sent. It needs no key, so a carrier can do it.
pub struct Mixer {
    sizes: Sizes,
    header: Header,
    seed: [u8; 32],
    answers: Joined,
}

impl Mixer {
    /// `None` unless the shape has a proof, and the header and the answers have its lengths.
    pub fn new(
        shape: &Shape,
        committee: Committee,
        header: &Header,
        answers: &[u8],
    ) -> Option<Self> {
        let sizes = shape.proof.clone().filter(|_| header.fits(shape, committee))?;
        let answers = sizes.read_answers(answers)?;
        Some(Self { sizes, header: header.clone(), seed: header.weights_seed(shape), answers })
    }

    /// Whether the header names every party's mix of these answers.
    pub fn is_named(&self) -> bool {
        let parties = (0..self.header.answers.len()).into_par_iter();
        let least = crate::rows_per_task(self.sizes.mixed_len());
        parties.with_min_len(least).all(|party| self.mixed(party).is_some())
    }

    /// A party's slip, given its columns, if the header names it.
    pub fn slip(&self, party: Party, columns: &[u8]) -> Option<Bytes> {
        let mixed = self.mixed(party).filter(|_| self.header.names_columns(party, columns))?;
        Some([mixed.as_bytes(), columns].concat().into())
    }

    /// A party's answers, if the header names them.
    pub(in crate::dealing) fn mixed(&self, party: Party) -> Option<Joined> {
        let named = *self.header.answers.get(party)?;
        let mixed = Mixes::new(&self.sizes, self.seed, party).apply(&self.answers);
        (answers_digest(mixed.as_bytes()) == named).then_some(mixed)
    }
}

impl Header {
    /// Whether these are the columns that the dealer committed to for `party`.
    pub fn names_columns(&self, party: Party, columns: &[u8]) -> bool {
        self.columns.get(party) == Some(&columns_digest(columns))
    }

    /// Whether this is the slip that the dealer committed to for `party`, and has the right length.
    pub fn names_slip(
        &self,
        shape: &Shape,
        committee: Committee,
        party: Party,
        slip: &[u8],
    ) -> bool {
        self.split(shape, committee, slip).is_some_and(|(_, answers, columns)| {
            self.names_columns(party, columns) && self.answers[party] == answers_digest(answers)
        })
    }

    /// The answers and the columns of a slip, if it and the header have the shape's lengths.
    fn split<'a>(
        &self,
        shape: &'a Shape,
        committee: Committee,
        slip: &'a [u8],
    ) -> Option<(&'a Sizes, &'a [u8], &'a [u8])> {
        let sizes = shape.proof.as_ref().filter(|sizes| slip.len() == sizes.slip_len())?;
        let (answers, columns) = slip.split_at(sizes.mixed_len());
        self.fits(shape, committee).then_some((sizes, answers, columns))
    }
}

impl Key {
    /// Whether a slip passes the proof's tests. If not, the dealer is a cheat.
    ///
    /// `slip` **must** have passed [`Header::names_slip`]: the tests say nothing about answers that
    /// were chosen after the spots.
    pub fn accepts(
        &self,
        committee: Committee,
        shape: &Shape,
        header: &Header,
        statement: &dyn Statement,
        slip: &[u8],
    ) -> bool {
        let Some((sizes, answers, columns)) = header.split(shape, committee, slip) else {
            return false;
        };
        let seed = header.weights_seed(shape);
        let spots_seed = header.spots_seed(seed);
        let opened = open(sizes, header, spots_seed, self, columns);
        sizes.read_mixed(answers).zip(opened).is_some_and(|(answers, opened)| {
            let mixes = Mixes::new(sizes, seed, self.party);
            let blends = blends_seed(spots_seed, self.party);
            let pass = |tests: &Tests| tests.pass(&mixes, &answers, &opened, blends);
            with_tests(header, shape, committee, statement, pass)
        })
    }
}

/// A party's spots, which may repeat.
pub(super) fn spots(sizes: &Sizes, seed: [u8; 32], party: Party) -> Vec<usize> {
    let mut words = vec![[0; size_of::<u128>()]; sizes.queries];
    Draws::new(Digest::of("tidewater 1 party's spots", &(seed, party)).0)
        .bytes(words.as_flattened_mut());
    words
        .into_iter()
        .map(|word| (u128::from_le_bytes(word) % sizes.spots as u128) as usize)
        .collect()
}

/// What gives the blends of a party's linear answers. A dealer must not know it before the answers.
pub(in crate::dealing) fn blends_seed(spots_seed: [u8; 32], party: Party) -> [u8; 32] {
    Digest::of("tidewater 1 party's blends", &(spots_seed, party)).0
}

/// What a party's padded columns hold, if both roots name them at its spots. The header must fit.
pub(in crate::dealing) fn open(
    sizes: &Sizes,
    header: &Header,
    spots_seed: [u8; 32],
    key: &Key,
    columns: &[u8],
) -> Option<Vec<Opened>> {
    let mut columns = columns.to_vec();
    key.pad_columns(&mut columns);
    let mut rest = &columns[..];
    let at = |spot| {
        let mut column = |tree| {
            let opening = rest.split_off(..sizes.opening_len(tree))?;
            tree::verify(header.roots[tree], &sizes.tables[tree], spot, opening)
        };
        Some(Opened { spot, columns: [column(0)?, column(1)?] })
    };
    spots(sizes, spots_seed, key.party).into_iter().map(at).collect()
}

pub(super) fn answers_digest(answers: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 mixed answers", answers)
}

pub(super) fn columns_digest(columns: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 padded columns", columns)
}
