//! The dealer's side of a proof.
//!
//! To time each step: `cargo run --release -p tidewater-sharing --example proof -- MEMBERS CELLS`.
//!
//! The dealer never holds the code, which is many times the size of the rows. It hashes the columns
//! as they come, and works out again the few that are opened. It checks every party's slip before
//! it sends any.

use super::slip::{self, answers_digest, columns_digest};
use super::{tree::Tree, with_tests};
use crate::dealing::pieces::{LongDealing, PieceMaker, list_digest};
use crate::dealing::{Dealing, Shape, dealer::Dealer, polynomials::Polynomials};
use crate::dealing::{header::Section, text};
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_algebra::cipher::{Cipher, Randomness, Strips};
use tidewater_algebra::proof::{Mixes, Rows, Sizes};
use tidewater_algebra::ring::{self, Column, Draws, Joined};
use tidewater_algebra::statement::{Statement, Witness};
use tidewater_base::{Committee, Digest, Party, PartySet, Roster};

/// What a dealer has just made, for a test to change before it is used.
#[cfg_attr(not(any(test, feature = "hooks")), expect(dead_code, reason = "only a cheat reads it"))]
pub enum Step<'a, 'b> {
    /// The key and the noise of an encrypted book.
    Randomness(&'a mut Randomness),
    /// The book's ciphertext.
    Text(&'a mut Column),
    /// Each party's strip of that, of which only the digest is kept.
    Strips(&'a mut [Column]),
    /// The checks of its slots.
    Checks(&'a mut Column),
    /// The polynomials of the tree of this number.
    Rows(usize, &'a mut Rows),
    /// The leaves of the tree of this number.
    Leaves(usize, &'a mut [Digest]),
    /// The challenge that follows the first tree.
    Challenge(&'a mut [u8; 32]),
    /// The polynomials that are shared.
    Polynomials(&'a mut Polynomials),
    /// The deltas.
    Shares(&'a mut Dealer<'b>),
    /// The bases' answers.
    Answers(&'a mut Joined),
    /// A party's answers, of which only the digest is kept.
    Mixed(Party, &'a mut Joined),
    /// A party's columns, before they are padded.
    Columns(Party, &'a mut [u8]),
}

/// The seed of a book. `secret` must hash fresh entropy, the dealer's key and the figures.
///
/// A seed gives one first tree, whose pad lasts for one dealing. With the shape and the
/// seeded set in it, no other book has that tree, even if the entropy is stuck.
pub fn nonce(roster: &Roster, shape: &Shape, seeded: PartySet, secret: [u8; 32]) -> [u8; 32] {
    Digest::of("tidewater 1 book's nonce", &(secret, shape.binding(roster, seeded))).0
}

/// Deals a witness's shared columns, and proves the statement if the shape has a proof. Equal
/// arguments give equal dealings. A false witness gives one that gets no acks. If the shape has a
/// cipher, those columns are encrypted, and only their key is dealt.
///
/// `seed` is a [`nonce`].
pub fn prove(
    roster: &Roster,
    shape: &Shape,
    seeded: PartySet,
    seed: [u8; 32],
    statement: &dyn Statement,
    witness: &mut dyn Witness,
) -> Dealing {
    prove_with(roster, shape, seeded, seed, statement, witness, &mut |_| ())
}

/// Like [`prove`], and shows each step to `hook`.
pub fn prove_with(
    roster: &Roster,
    shape: &Shape,
    seeded: PartySet,
    seed: [u8; 32],
    statement: &dyn Statement,
    witness: &mut dyn Witness,
    hook: &mut dyn FnMut(Step),
) -> Dealing {
    let prover = Prover { dealer: Dealer::new(roster, shape, seeded, seed), hook };
    run(prover, seed, statement, witness, Prover::share).0
}

/// Like [`prove`] for a long shape, and with the same header. It never holds a whole delta.
pub fn prove_long(
    roster: &Roster,
    shape: &Shape,
    seeded: PartySet,
    seed: [u8; 32],
    statement: &dyn Statement,
    witness: &mut dyn Witness,
) -> LongDealing {
    let dealer = Dealer::without_deltas(roster, shape, seeded, seed);
    let share = |prover: &mut Prover, secrets| {
        let maker = PieceMaker::of(&prover.dealer, secrets);
        let (lists, sum) = maker.survey();
        let digests = lists.values().map(|list| list_digest(list)).collect();
        prover.dealer.commit_to(digests, maker.polynomials());
        (maker, lists, sum)
    };
    let (dealing, (maker, lists, sum)) =
        run(Prover { dealer, hook: &mut |_| () }, seed, statement, witness, share);
    LongDealing { dealing, lists, maker, sum }
}

/// Takes every step of a proof. `share` commits to the deltas of the shared columns.
fn run<'a, 'b, T>(
    mut prover: Prover<'a, 'b>,
    seed: [u8; 32],
    statement: &dyn Statement,
    witness: &mut dyn Witness,
    share: impl FnOnce(&mut Prover<'a, 'b>, Vec<Column>) -> T,
) -> (Dealing, T) {
    let (shape, committee) = (prover.dealer.shape, prover.dealer.committee);
    let mut shared = witness.shared();
    let Some(sizes) = &shape.proof else {
        let kept = share(&mut prover, shared);
        return (prover.dealer.finish(), kept);
    };
    let fitting = |tree: usize, arrays: Vec<Column>| {
        assert!(ring::extents(&arrays) == statement.committed().0[tree], "another's witness");
        arrays
    };

    let encrypt = |cipher| prover.encrypt(committee, cipher, seed, &shared);
    let encryption = shape.cipher.as_ref().map(encrypt);
    let mut arrays = fitting(0, witness.first());
    if let Some(Encryption { randomness: Randomness { key, noise }, .. }) = &encryption {
        arrays.splice(0..0, [key.clone(), noise.clone()]);
        shared = vec![key.clone()];
    }
    let mut draws = Draws::new(Digest::of("tidewater 1 first tree", &seed).0);
    let mut first = Rows::first(sizes, arrays, &mut draws);
    let first_tree = prover.commit(sizes, &mut first, &mut draws);

    let mut challenge = prover.dealer.header.after_first_tree(shape);
    (prover.hook)(Step::Challenge(&mut challenge));
    let mut arrays = fitting(1, witness.second(challenge));
    arrays.extend(encryption.as_ref().map(|own| prover.sum_up(shape, committee, own)));
    let text = encryption.map_or_else(Bytes::new, |own| ring::encode(&own.slots).into());
    let mut draws = Draws::new(Digest::of("tidewater 1 second tree", &(seed, challenge)).0);
    let link = prover.dealer.blinding_secrets();
    let mut second = Rows::second(sizes, arrays, link.view(), &mut draws);
    let second_tree = prover.commit(sizes, &mut second, &mut draws);

    let kept = share(&mut prover, shared);

    let rows = [first, second];
    let header = &prover.dealer.header;
    let mut answers = with_tests(header, shape, committee, statement, |tests| tests.answer(&rows));
    let weights_seed = prover.dealer.header.weights_seed(shape);
    prover.mix(sizes, weights_seed, &mut answers);

    let spots_seed = prover.dealer.header.spots_seed(weights_seed);
    let spots = Vec::from_iter((0..committee.n).map(|party| slip::spots(sizes, spots_seed, party)));
    let columns = prover.open([first_tree, second_tree], rows, &spots);
    let answers = answers.into_bytes();
    (Dealing { answers, columns, text, ..prover.dealer.finish() }, kept)
}

/// A book's ciphertext, with the secrets that it was made under.
struct Encryption<'a> {
    cipher: &'a Cipher,
    randomness: Randomness,
    slots: Vec<Column>,
}

/// Each of its steps adds to the dealer's header.
struct Prover<'a, 'b> {
    dealer: Dealer<'a>,
    hook: &'b mut dyn FnMut(Step),
}

impl Prover<'_, '_> {
    /// Encrypts the rows, and commits to every strip. The key and the noise come from the book's nonce
    /// and from nothing that a caller can choose apart from it.
    fn encrypt<'c>(
        &mut self,
        committee: Committee,
        cipher: &'c Cipher,
        nonce: [u8; 32],
        rows: &[Column],
    ) -> Encryption<'c> {
        let seed = Digest::of("tidewater 1 key and noise", &nonce).0;
        let mut randomness = Randomness::new(cipher, seed);
        (self.hook)(Step::Randomness(&mut randomness));
        let mut text = cipher.encrypt(&randomness, rows);
        (self.hook)(Step::Text(&mut text));
        let code = Strips::new(committee.n, cipher);
        let slots = code.cut(text.view());
        let mut strips = code.encode(&ring::views(&slots), &Vec::from_iter(0..committee.n));
        (self.hook)(Step::Strips(&mut strips));
        let section = Section { deltas: text::digests(&strips), checks: Bytes::new() };
        self.dealer.header.sections.push(section);
        Encryption { cipher, randomness, slots }
    }

    /// States the ciphertext's checks, and returns the bits that bound its noise.
    fn sum_up(&mut self, shape: &Shape, committee: Committee, own: &Encryption) -> Column {
        let header = &mut self.dealer.header;
        let challenge = header.text_challenge(shape, committee, own.cipher);
        let mut checks = text::checks(&challenge, &own.slots);
        (self.hook)(Step::Checks(&mut checks));
        header.sections.last_mut().expect("it has its strips").checks = checks.into_bytes();
        challenge.bits(own.randomness.noise.view())
    }

    fn commit(&mut self, sizes: &Sizes, rows: &mut Rows, draws: &mut Draws) -> Tree {
        let nth = self.dealer.header.roots.len();
        (self.hook)(Step::Rows(nth, rows));
        let tree =
            Tree::new(rows, sizes.spots, draws, |leaves| (self.hook)(Step::Leaves(nth, leaves)));
        self.dealer.header.roots.push(tree.root());
        tree
    }

    fn share(&mut self, secrets: Vec<Column>) {
        let mut polynomials = self.dealer.polynomials(Some(secrets));
        (self.hook)(Step::Polynomials(&mut polynomials));
        self.dealer.share(&polynomials);
        (self.hook)(Step::Shares(&mut self.dealer));
        self.dealer.commit(&polynomials);
    }

    fn mix(&mut self, sizes: &Sizes, seed: [u8; 32], answers: &mut Joined) {
        (self.hook)(Step::Answers(answers));
        for &party in self.dealer.keys.keys() {
            let mut mixed = Mixes::new(sizes, seed, party).apply(answers);
            (self.hook)(Step::Mixed(party, &mut mixed));
            self.dealer.header.answers.push(answers_digest(mixed.as_bytes()));
        }
    }

    /// Each party's padded columns, given its spots.
    fn open(&mut self, trees: [Tree; 2], rows: [Rows; 2], spots: &[Vec<usize>]) -> Vec<Bytes> {
        let all = Vec::from_iter(BTreeSet::from_iter(spots.concat()));
        let openings =
            Vec::from_iter(trees.iter().zip(rows).map(|(tree, rows)| tree.open(&rows, &all)));
        let of_party = |(party, spots): (Party, &Vec<usize>)| {
            let positions = spots.iter().map(|spot| all.partition_point(|other| other < spot));
            let own = positions.flat_map(|at| openings.iter().map(move |tree| &tree[at][..]));
            let mut columns = Vec::from_iter(own).concat();
            (self.hook)(Step::Columns(party, &mut columns));
            self.dealer.keys[&party].pad_columns(&mut columns);
            self.dealer.header.columns.push(columns_digest(&columns));
            columns.into()
        };
        spots.iter().enumerate().map(of_party).collect()
    }
}
