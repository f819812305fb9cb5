//! Shows by rank that the slips of t parties tell nothing, and that each test can fail.

use super::{RINGS, Setting};
use crate::dealing::Step;
use crate::dealing::proof::tree::leaf;
use crate::tests::{has_full_rank, rank, seed};
use std::collections::BTreeSet;
use tidewater_algebra::proof::{Code, Link, Rows, SALT_LEN, Sizes, Tests};
use tidewater_algebra::ring::{self, Column, Draws, Extent, Forms, Modulus};
use tidewater_algebra::statement::{Aligned, Committed, LinearForm, ProductClaim, Statement};

/// The spots of a coalition. They use up a member's pad.
const SEEN: [usize; 6] = [0, 5, 17, 18, 40, 61];

/// One bit, which is shared.
struct Bid {
    arrays: Committed,
    claim: [ProductClaim; 1],
    sizes: Sizes,
}

impl Statement for Bid {
    fn committed(&self) -> &Committed {
        &self.arrays
    }

    fn products(&self) -> &[ProductClaim] {
        &self.claim
    }

    fn relations(&self) -> Vec<Extent> {
        Vec::new()
    }

    fn weigh(&self, _: [u8; 32], _: Vec<Column>, mut shared: Vec<Column>) -> LinearForm<'_> {
        LinearForm { terms: vec![(0, shared.remove(0).into())], constant: self.sizes.top().zero() }
    }
}

impl Bid {
    fn new(modulus: Modulus, width: usize) -> Self {
        let extent = Extent { modulus, len: 1 };
        let arrays = Committed([vec![extent], vec![]]);
        let bit = || Aligned { terms: vec![(0, modulus.one())], constant: modulus.zero() };
        let claim = [ProductClaim { extent, products: vec![[bit(), bit()]], result: bit() }];
        let sizes = Sizes {
            width,
            pad: SEEN.len(),
            link: Extent { len: 2, ..extent },
            ..Sizes::new(4, &arrays, &[extent])
        };
        Self { arrays, claim, sizes }
    }

    /// The row of a bid of 0.
    fn first(&self, sample: usize) -> Rows {
        Rows::first(&self.sizes, vec![self.arrays.0[0][0].zeros()], &mut Draws::new(seed(sample)))
    }

    /// The row of a bid of 1 that has the same values at the coalition's spots.
    fn other(&self) -> Rows {
        let (top, width, len) = (self.sizes.top(), self.sizes.width, self.sizes.coefficients());
        let code = Code::new(top, width);
        // Newton's interpolation, of 1 at the places and 0 at those spots.
        let [mut change, mut vanishing] = [(); 2].map(|()| Column::zeros(top, len + 1));
        change.set(0, top.one());
        vanishing.set(0, -top.one());
        vanishing.set(width, top.one());
        for spot in SEEN {
            let powers = code.powers(code.spot(spot), len + 1);
            change.add_scaled(
                &vanishing,
                -change.dot(&powers) * vanishing.dot(&powers).inverse().unwrap(),
            );
            let lower = vanishing.part(0..len).to_column();
            vanishing.scale(-powers.get(1));
            vanishing.part_mut(1..len + 1).add(&lower);
        }
        let mut rows = self.first(0);
        rows.row_mut(0, 0).add(change.part(0..len));
        rows
    }

    /// The coalition's columns, and every base's answers.
    fn view(&self, bid: bool, sample: usize, bug: fn(&mut Rows)) -> Column {
        let Self { sizes, .. } = self;
        let first = if bid { self.other() } else { self.first(0) };
        let shared = self.arrays.0[0].clone();
        let forms = Forms::new(seed(0), 1, &shared);
        // The link's secret is uniform, so either bid can give the check's value, here zero.
        let secret = forms.apply(&[Column::filled(-sizes.top().scalar(bid.into()), 1).view()]);
        let link = Link { forms, shared, values: secret.extent().zeros() };
        let mut second =
            Rows::second(sizes, vec![], secret.view(), &mut Draws::new(seed((2, sample))));
        bug(&mut second);
        let trees = [first, second];
        let mut view = Tests::new(sizes, self, seed(1), link, seed(2)).answer(&trees).to_columns();
        view.extend(trees.iter().flat_map(|rows| columns(rows, &SEEN)));
        Column::concat(sizes.top(), &view)
    }

    /// Whether some blinding makes a bid of 1 look just as a bid of 0 did.
    fn fits_a_wrong_guess(&self, bug: fn(&mut Rows)) -> bool {
        let seen = self.view(false, 0, bug);
        let less_seen = |mut view: Column| {
            view.sub(&seen);
            view
        };
        let blinded = |sample| less_seen(self.view(false, sample, bug));
        let mut views = Vec::from_iter((1..seen.len()).map(blinded));
        let before = rank(views.clone());
        views.push(less_seen(self.view(true, 0, bug)));
        rank(views) == before
    }
}

fn columns(rows: &Rows, spots: &[usize]) -> Vec<Column> {
    rows.columns(spots, |_, column| column.to_columns()).concat()
}

#[test]
fn the_answers_fit_a_wrong_guess_at_a_bid_as_well_as_the_right_one() {
    for modulus in [Modulus::ring(1), Modulus::F61] {
        assert!(Bid::new(modulus, SEEN.len()).fits_a_wrong_guess(|_| ()));
        assert!(Bid::new(modulus, SEEN.len() + 3).fits_a_wrong_guess(|_| ()));
    }
}

#[test]
fn too_few_places_or_a_missing_blinding_row_would_confirm_a_guess() {
    assert!(!Bid::new(Modulus::F61, SEEN.len() - 3).fits_a_wrong_guess(|_| ()));
    // The link has the first row. Then come two for the code, and four for each other test.
    let bugs: [fn(&mut Rows); 3] = [
        |rows| rows.row_mut(0, 1).fill(Modulus::F61.zero()),
        |rows| rows.row_mut(0, 5).fill(Modulus::F61.zero()),
        |rows| rows.row_mut(0, 10).fill(Modulus::F61.zero()),
    ];
    for bug in bugs {
        assert!(!Bid::new(Modulus::F61, SEEN.len()).fits_a_wrong_guess(bug));
    }
}

#[test]
fn as_many_columns_as_the_pad_is_long_are_uniform() {
    for modulus in [Modulus::ring(3), Modulus::F61] {
        let bid = Bid::new(modulus, 7);
        assert!(has_full_rank(|sample| columns(&bid.first(sample), &SEEN)));
        assert!(!has_full_rank(|sample| {
            let mut rows = bid.first(sample);
            // The pad loses its last coefficient.
            [5, 12].into_iter().for_each(|at| rows.row_mut(0, 0).set(at, modulus.zero()));
            columns(&rows, &SEEN)
        }));
    }
}

/// A coalition that has used up the pad can work out every column from a guess at the figures.
#[test]
fn no_leaf_follows_from_its_column_and_the_salts_that_were_opened() {
    let setting = Setting::new(RINGS[0], 4, 1);
    let extents = &setting.sizes().tables[0];
    let mut leaves = BTreeSet::new();
    let mut salt = [0; SALT_LEN];
    for sample in 0..2 {
        setting.deal_with(seed(sample), setting.toy.book(0), &mut |step| match step {
            // With no figures and no pad, all columns are equal.
            Step::Rows(0, rows) => extents.iter().enumerate().for_each(|(table, extent)| {
                (0..extent.len).for_each(|row| rows.row_mut(table, row).fill(extent.modulus.zero()))
            }),
            Step::Leaves(0, own) => leaves.extend(own.iter().copied()),
            Step::Columns(0, bytes) => {
                salt.copy_from_slice(&bytes[ring::bytes(extents)..][..SALT_LEN])
            }
            _ => (),
        });
    }
    assert!(leaves.contains(&leaf(&vec![0; ring::bytes(extents)], &salt)));
    assert_eq!(leaves.len(), 2 * setting.sizes().spots);
}

/// The challenge is public, and an undo has its book's seed. So neither alone may give a blinding row.
#[test]
fn every_row_of_the_second_tree_changes_with_the_secret_seed_and_with_the_challenge() {
    let setting = Setting::new(RINGS[0], 4, 10);
    // Each digit of each row, at a few spots.
    let mut digits = Vec::new();
    for (secret, public) in [(1, 1), (2, 1), (1, 2)] {
        setting.deal_with(seed(secret), setting.toy.book(0), &mut |step| match step {
            Step::Challenge(challenge) => *challenge = [public; 32],
            Step::Rows(1, rows) => {
                let columns = rows.columns(&SEEN, |_, column| column.into_bytes());
                let digit = |at| Vec::from_iter(columns.iter().map(|all| all.slice(at..at + 2)));
                digits.extend((0..columns[0].len()).step_by(2).map(digit));
            }
            _ => (),
        });
    }
    assert!(digits.len() > 3 * 40 && BTreeSet::from_iter(&digits).len() == digits.len());
}

#[test]
fn a_carrier_sees_columns_under_pads_that_serve_nothing_else() {
    let setting = Setting::new(RINGS[0], 7, 50);
    let mut plain = Vec::new();
    let dealing = setting.deal_with(seed(1), setting.toy.book(0), &mut |step| {
        if let Step::Columns(_, bytes) = step {
            plain.push(bytes.to_vec());
        }
    });
    let mut blocks = Vec::new();
    for (party, (plain, padded)) in plain.iter().zip(&dealing.columns).enumerate() {
        let pad = Vec::from_iter(plain.iter().zip(padded).map(|(a, b)| a ^ b));
        let of_shares = setting.key(&dealing, party).shares(setting.committee, &setting.shape, &[]);
        for pad in of_shares.iter().map(Column::as_bytes).chain([&pad[..]]) {
            blocks.extend_from_slice(pad.as_chunks::<8>().0);
        }
    }
    assert_eq!(BTreeSet::from_iter(&blocks).len(), blocks.len());
}

#[test]
fn the_shares_of_t_parties_and_the_checks_at_zero_are_uniform() {
    let mut setting = Setting::new(RINGS[0].map(|_| Modulus::ring(2)), 7, 5);
    setting.shape.proof = None;
    let unseeded = setting.committee.all() - setting.seeded;
    let is_uniform = |count| {
        has_full_rank(|sample| {
            let dealing = setting.deal_with(seed(sample), setting.toy.book(0), &mut |_| ());
            let shares = |party| setting.shares(&dealing, party).unwrap();
            let mut view = Vec::from_iter(unseeded.iter().take(count).flat_map(shares));
            // The coalition guesses the figures, and takes their part off the checks.
            let Link { forms, mut values, .. } =
                dealing.header.link(&setting.shape, setting.committee);
            values.sub(&forms.apply(&ring::views(&setting.toy.book(0).shared)));
            view.push(values);
            view
        })
    };
    assert!(is_uniform(2) && !is_uniform(3));
}
