//! Whole slices on real shares, with the usual prime, a field, and tiny primes at which rare
//! failures are common.

mod liars;
mod privacy;

use super::*;
use crate::tests::{choose, random, seed};

use std::collections::BTreeMap;
use tidewater_algebra::{
    Pattern,
    ring::{self, Column, Demand, Draws, Item, Joined, Matrix, Modulus, Monomial, Shape},
};
use tidewater_base::{Committee, Digest, Party};

const PLACES: usize = 3;
const FOUR: Committee = Committee { n: 4 };

/// Each prime, at a precision with room below it if there is any.
fn moduli() -> [Modulus; 4] {
    [Modulus::ring(3), Modulus::power(13, 3), Modulus::power(241, 2), Modulus::F61]
}

fn products(modulus: Modulus, pattern: Pattern) -> Item {
    Item::Products { modulus, pattern }
}

fn every_kind(modulus: Modulus, count: u64) -> Demand {
    let base = modulus.base();
    let bundle = vec![[0, 1], [1, 2], [2, 2], [0, 2]].try_into().unwrap();
    let powers = [2, 3, 4, 9].map(|degree| Item::Powers { modulus: base, degree });
    let items = [
        products(modulus, Pattern::TRIPLE),
        products(base, Pattern::SQUARE),
        products(modulus, bundle),
        Item::Random(modulus),
        Item::Digit(modulus),
        Item::Digit(base),
        Item::NarrowDigit(modulus),
        Item::Bare(modulus),
        Item::Parity(modulus),
        Item::Decimal(modulus),
        Item::Matrices { modulus, shape: Shape { rows: 2, inner: 3, columns: 2 } },
        Item::Multiples { modulus: base, degree: 1 },
        Item::Multiples { modulus: base, degree: 5 },
        Item::Blinded { modulus: base, degree: 1, paired: false },
        Item::Blinded { modulus: base, degree: 2, paired: false },
        Item::Blinded { modulus: base, degree: 5, paired: true },
    ];
    items
        .into_iter()
        .chain(powers)
        .map(|item| (item, count * item.unit() as u64))
        .collect::<BTreeMap<_, _>>()
        .into_iter()
        .collect()
}

/// The secrets behind every party's columns, which must lie on polynomials of degree t.
fn open(committee: Committee, shares: &[Vec<Column>]) -> Vec<Column> {
    let points: Vec<_> = (1..=committee.n).chain([0]).collect();
    let (from, to) = points.split_at(committee.t() + 1);
    let column = |at: usize| {
        let views = ring::views(shares.iter().map(|own| &own[at]));
        let mut rows = Matrix::lagrange(views[0].modulus(), from, to).apply(&views[..from.len()]);
        let secrets = rows.pop().unwrap();
        assert!(ring::views(&rows) == views[from.len()..], "the shares have too high a degree");
        secrets
    };
    (0..shares[0].len()).map(column).collect()
}

fn name(z: &Joined) -> Digest {
    Digest::of_bytes("tidewater 1 test product", z.as_bytes())
}

/// Adds `times` the highest power of p, which nothing modulo a lower power can see.
fn spoil(values: &mut Joined, column: usize, at: usize, times: i128) {
    let value = values.views()[column].get(at);
    let mut target = values.views_mut().swap_remove(column);
    target.set(at, value + value.modulus().base().scalar(times).raise(value.modulus()));
}

/// A lot of `PLACES` slices that all have the same random sharings.
struct EqualSlices {
    committee: Committee,
    layout: Layout,
    shares: Vec<Shares>,
}

impl EqualSlices {
    fn new(committee: Committee, candidates: &Demand) -> Self {
        let secrets = random("randoms", Layout::new(candidates).randoms());
        Self::of(committee, candidates, &secrets)
    }

    fn of(committee: Committee, candidates: &Demand, secrets: &[Column]) -> Self {
        let n = committee.n;
        let t = committee.t();
        let layout = Layout::new(candidates);
        let mut all = vec![Vec::new(); n];
        let mut draws = Draws::new(seed("sharing"));
        let randoms = secrets.iter().map(|own| (Column::concat(own.modulus(), [own; PLACES]), t));
        let zeros = Dealt::new(committee, &layout, n, PLACES).zeros.into_iter();
        for (column, degree) in randoms
            .chain(zeros.map(|dealt| (Column::zeros(dealt.modulus, dealt.len * (n - t)), 2 * t)))
        {
            let dealt = ring::share(column.view(), n, degree, &mut draws);
            all.iter_mut().zip(dealt).for_each(|(own, share)| own.push(share));
        }
        let shares =
            all.into_iter().map(|own| Shares::new(committee, Layout::new(candidates), n, own));
        Self { committee, layout, shares: shares.collect() }
    }

    /// What the king makes of the answers of some 2t+1 parties.
    fn reduce(&self, question: Question) -> Joined {
        let basis = choose(question.stage(), self.committee.all(), 2 * self.committee.t() + 1);
        let mut tally = Tally::new(
            self.committee,
            self.layout.answer(question.stage()),
            crate::tests::private(0),
        );
        for party in basis.iter() {
            assert!(tally.add(party, self.shares[party].answer(0, question).unwrap().as_bytes()));
        }
        tally.secrets(basis)
    }

    fn product(&self) -> Joined {
        self.reduce(Question::Product)
    }

    fn posting(&self, z: &Joined) -> Joined {
        self.reduce(Question::Check(name(z)))
    }

    fn candidates(&self, party: Party, z: &Joined) -> Candidates {
        Candidates::new(&self.layout, &self.shares[party].slice(0), &z.views())
    }

    /// Checks these versions of the slice as a lot. Also returns the two openings.
    fn check(&self, versions: &[(&Joined, &Joined)]) -> (Grade, [Vec<Column>; 2]) {
        let check = |party: Party| {
            let candidates: Vec<_> =
                versions.iter().map(|(z, _)| self.candidates(party, z)).collect();
            let published = versions.iter().zip(&candidates).enumerate().map(
                |(place, ((z, posted), candidates))| Published {
                    place,
                    name: name(z),
                    products: z.views(),
                    posted: posted.as_bytes(),
                    candidates,
                },
            );
            Check::new(&self.shares[party], &published.collect::<Vec<_>>())
        };
        let mut checks: Vec<_> = (0..self.committee.n).map(check).collect();
        let first = open(self.committee, &checks.iter_mut().map(Check::first).collect::<Vec<_>>());
        let second: Vec<_> = checks.iter().map(|check| check.second(&first)).collect();
        let second = open(self.committee, &second);
        for opened in [&first, &second] {
            assert!(
                ring::bytes(&ring::extents(opened)) <= versions.len() * self.layout.opened_bytes()
            );
        }
        (checks[0].grade(&second), [first, second])
    }

    fn passes(&self, z: &Joined, posted: &Joined) -> bool {
        self.check(&[(z, posted)]).0.good[0]
    }

    /// The kept items of an honest run, in the clear.
    fn items(&self, candidates: &Demand) -> BTreeMap<Item, Vec<Column>> {
        let z = self.product();
        let (Grade { good, dropped }, _) = self.check(&[(&z, &self.posting(&z))]);
        assert_eq!(good, [true]);
        let keep =
            |party| Candidates::keep(&self.layout, &[(0, self.candidates(party, &z))], &dropped);
        let kept: Vec<_> = (0..self.committee.n).map(keep).collect();
        let opened = candidates.iter().map(|(item, _)| {
            let columns = open(
                self.committee,
                &kept.iter().map(|own| own[&item].clone()).collect::<Vec<_>>(),
            );
            assert_eq!(columns[0].len() as u64, dropped.kept(candidates, 0).get(item));
            (item, columns)
        });
        opened.collect()
    }
}

fn numbers(column: &Column) -> Vec<u128> {
    (0..column.len()).map(|at| column.get(at).to_u128().unwrap()).collect()
}

fn assert_right(item: Item, columns: &[Column]) {
    assert!(columns.iter().map(Column::modulus).eq(item.columns()));
    let assert_product = |left: usize, right: usize, product: usize| {
        let mut due = columns[left].clone();
        due.mul(&columns[right]);
        assert_eq!(due, columns[product], "{item:?}");
    };
    let values = || numbers(&columns[0]).into_iter();
    let assert_table = |bound: u128, entries: Vec<(u32, u32, u128)>| {
        assert!(values().all(|value| value < bound), "{item:?}");
        assert_eq!(entries.len(), columns.len() - 1);
        for ((first, width, limit), column) in entries.into_iter().zip(&columns[1..]) {
            let above = values().map(|value| u128::from((value >> first) % (1 << width) > limit));
            assert!(above.eq(numbers(column)), "{item:?}: leaf at {first} above {limit}");
        }
    };
    match item {
        Item::Products { pattern, .. } => (pattern.pairs().zip(pattern.masks()..))
            .for_each(|([left, right], product)| assert_product(left, right, product)),
        Item::Multiples { degree, .. } => {
            let degree = usize::from(degree);
            (1..=2 * degree).filter(|&at| at != degree).for_each(|at| assert_product(0, at - 1, at))
        }
        Item::Powers { degree, .. } => {
            (1..degree.into()).for_each(|at| assert_product(0, at - 1, at))
        }
        Item::Digit(modulus) | Item::NarrowDigit(modulus) => {
            let higher = if let Item::Digit(_) = item { 4 } else { 3 };
            let firsts = (4..modulus.digit_bits()).step_by(higher as usize);
            let leaves = firsts.map(|first| (higher.min(modulus.digit_bits() - first), first));
            let entries = [(4, 0)]
                .into_iter()
                .chain(leaves)
                .flat_map(|(width, first)| (0..(1 << width) - 1).map(move |v| (first, width, v)));
            assert_table(modulus.prime(), entries.collect());
        }
        Item::Bare(modulus) => {
            assert_table(modulus.prime(), vec![(modulus.digit_bits() - 1, 1, 0)])
        }
        Item::Parity(modulus) => {
            for at in 0..columns[0].len() {
                let [low, top, number] = [0, 1, 2].map(|column| columns[column].get(at).to_u128());
                assert_eq!(low, number.map(|number| number & 1));
                assert_eq!(top, number.map(|number| number >> (modulus.digit_bits() - 1)));
            }
        }
        Item::Matrices { shape, .. } => {
            for all in columns[0].view().chunks(item.unit()) {
                let [left, right, product] = shape.split(all);
                for at in 0..product.len() {
                    let row = at / shape.columns;
                    let column = at % shape.columns;
                    let term =
                        |k| left.get(row * shape.inner + k) * right.get(k * shape.columns + column);
                    assert_eq!(
                        (0..shape.inner).map(term).reduce(|a, b| a + b),
                        Some(product.get(at))
                    );
                }
            }
        }
        Item::Decimal(_) => assert_table(10, (0..9).map(|v| (0, 4, v)).collect()),
        Item::Blinded { degree, paired, .. } => {
            assert!(values().all(|unit| unit != 0), "{item:?}");
            let mut mask = 1;
            for blind in Item::blinds(degree, paired) {
                let mut places = BTreeMap::from([([0, 0], 0)]);
                for (Monomial([_, a, b]), at) in blind.multiples().zip(mask + blind.masks()..) {
                    match a {
                        0 => assert_product(mask + 1, places[&[a, b - 1]], at),
                        _ => assert_product(mask, places[&[a - 1, b]], at),
                    }
                    places.insert([a, b], at);
                }
                mask += blind.masks() + blind.multiples().count();
            }
            assert_eq!(mask, columns.len());
        }
        Item::Random(_) => {}
    }
}

#[test]
fn honest_slices_pass_and_give_right_items() {
    let sizes = [(4, 1), (4, 301), (5, 2), (6, 7), (7, 40), (10, 3)];
    let cases =
        moduli().into_iter().flat_map(|modulus| sizes.map(|(n, count)| (modulus, n, count)));
    for (modulus, n, count) in cases.chain([(Modulus::ring(7), 100, 2)]) {
        let candidates = every_kind(modulus, count);
        for (item, columns) in EqualSlices::new(Committee { n }, &candidates).items(&candidates) {
            assert_right(item, &columns);
        }
    }
}

#[test]
fn the_blinds_of_the_widest_windows_are_right() {
    for (degree, paired) in [(8, true), (12, false), (12, true)] {
        let item = Item::Blinded { modulus: Modulus::ring(1), degree, paired };
        let candidates = [(item, 50)].into_iter().collect();
        assert_right(item, &EqualSlices::new(FOUR, &candidates).items(&candidates)[&item]);
    }
}

/// Without the test of the bound, a digit modulo 13 would be 0, 1 or 2 twice as often.
#[test]
fn kept_numbers_are_uniform_and_as_many_as_the_odds_say() {
    let tiny = Modulus::power(13, 2);
    let count = 20_000;
    let items = [
        Item::Digit(tiny),
        Item::Bare(tiny),
        Item::Decimal(tiny),
        Item::Digit(Modulus::power(241, 1)),
    ];
    for item in items {
        let candidates = [(item, count)].into_iter().collect();
        let values = numbers(&EqualSlices::new(FOUR, &candidates).items(&candidates)[&item][0]);
        let odds = Odds::of(item);
        let kept = values.len() as u64;
        assert!(kept.abs_diff(odds.kept(count)) <= odds.margin(kept), "{item:?} kept {kept}");
        assert!(odds.candidates(odds.kept(count)).abs_diff(count) <= 2);
        let bound = if item == Item::Decimal(tiny) { 10 } else { item.columns()[0].prime() };
        let mean = values.len() / bound as usize;
        for value in 0..bound {
            let seen = values.iter().filter(|other| **other == value).count();
            assert!(seen.abs_diff(mean) < 5 * mean.isqrt(), "{item:?} is {value} {seen} times");
        }
    }
}

/// A μ of zero would hide an alert. And if the king's product gave μ away, even up to its sign, what the
/// window gate opens would show the net's high digits.
#[test]
fn a_blinding_unit_is_never_zero_and_what_is_published_says_nothing_of_it() {
    const COUNT: u64 = 30_000;
    let item = Item::Blinded { modulus: Modulus::power(13, 1), degree: 3, paired: true };
    let candidates = [(item, COUNT)].into_iter().collect();
    let slice = EqualSlices::new(FOUR, &candidates);
    let units = numbers(&slice.items(&candidates)[&item][0]);
    let odds = Odds::of(item);
    assert!((units.len() as u64).abs_diff(odds.kept(COUNT)) <= odds.margin(COUNT));
    let z = slice.product();
    let published =
        slice.layout.parts[0].products.iter().map(|span| span.of(&z.views()).to_column());
    let published: Vec<_> = published.map(|column| numbers(&column)).collect();
    for (claim, values) in published.iter().enumerate() {
        let kept = values.iter().zip(&published[0]).filter(|(_, covered)| **covered != 0);
        let mut seen = [[0usize; 13]; 13];
        kept.zip(&units).for_each(|((value, _), unit)| seen[*unit as usize][*value as usize] += 1);
        assert_eq!(seen[0], [0; 13]);
        let mut others = seen[1..].iter().flat_map(|row| &row[usize::from(claim == 0)..]);
        assert!(others.all(|count| (105..245).contains(count)), "claim {claim}: {seen:?}");
    }
}

/// A test that was opened bare, or under a factor that another shares, would count a digit's bits.
#[test]
fn what_the_tests_open_is_the_same_for_every_kept_digit() {
    let item = Item::Digit(Modulus::power(241, 1));
    let candidates = [(item, 40_000)].into_iter().collect();
    let slice = EqualSlices::new(FOUR, &candidates);
    let z = slice.product();
    let (Grade { dropped, .. }, openings) = slice.check(&[(&z, &slice.posting(&z))]);
    let dropped: Vec<_> = dropped.within(0..40_000).collect();
    let digits = slice.items(&candidates);
    for (opened, least) in openings.iter().zip([0, 1]) {
        let shown = numbers(opened.last().unwrap()).into_iter().enumerate();
        let shown =
            shown.filter(|(at, _)| dropped.binary_search(at).is_err()).map(|(_, value)| value);
        let mut seen = [[0usize; 241]; 2];
        for (value, digit) in shown.zip(numbers(&digits[&item][0])) {
            seen[digit.count_ones() as usize % 2][value as usize] += 1;
        }
        assert!(seen.iter().flat_map(|half| &half[least..]).all(|count| (30..125).contains(count)));
    }
}

#[test]
fn a_lie_in_the_top_digit_of_any_product_is_caught() {
    for modulus in moduli() {
        let slice = EqualSlices::new(FOUR, &every_kind(modulus, 1));
        let honest = slice.product();
        for (column, extent) in honest.extents().iter().enumerate() {
            for at in (0..extent.len).step_by(extent.len.div_ceil(12)).chain([extent.len - 1]) {
                let mut z = honest.clone();
                spoil(&mut z, column, at, 1);
                assert!(!slice.passes(&z, &slice.posting(&z)), "{modulus}, {column}, {at}");
            }
        }
    }
}

#[test]
fn matrices_alone_are_checked_in_every_entry() {
    let shape = Shape { rows: 3, inner: 2, columns: 2 };
    let two = |modulus| {
        Demand::from_iter([(Item::Matrices { modulus, shape }, 2 * shape.elements() as u64)])
    };
    for modulus in moduli() {
        let slice = EqualSlices::new(FOUR, &two(modulus));
        slice.items(&two(modulus)).iter().for_each(|(item, columns)| assert_right(*item, columns));
        let honest = slice.product();
        for at in 0..honest.extents()[1].len {
            let mut z = honest.clone();
            spoil(&mut z, 1, at, 1);
            assert!(!slice.passes(&z, &slice.posting(&z)), "{modulus}, {at}");
        }
    }
}

#[test]
fn two_errors_never_cancel() {
    for modulus in moduli() {
        let slice = EqualSlices::new(FOUR, &every_kind(modulus, 5));
        let honest = slice.product();
        let groups = &slice.layout.groups;
        // In one row, in one column, and at the same place of another precision.
        for (column, at) in [(0, 1), (0, groups[0].width), (1, 0), (groups.len() - 1, 0)] {
            let mut z = honest.clone();
            spoil(&mut z, 0, 0, 1);
            spoil(&mut z, column, at, -1);
            assert!(!slice.passes(&z, &slice.posting(&z)));
        }
    }
}

/// With challenges modulo 13 alone, about one of these lies in seven would pass.
#[test]
fn a_king_cannot_grind_its_challenges() {
    let item = products(Modulus::power(13, 2), Pattern::TRIPLE);
    let slice = EqualSlices::new(FOUR, &[(item, 150)].into_iter().collect());
    let honest = slice.product();
    for at in 0..150 {
        let mut z = honest.clone();
        spoil(&mut z, 0, at, 1 + at as i128 % 12);
        assert!(!slice.passes(&z, &slice.posting(&z)));
    }
}

#[test]
fn a_wrong_posting_fails_its_own_slice_only() {
    for modulus in moduli() {
        let slice = EqualSlices::new(FOUR, &every_kind(modulus, 9));
        let z = slice.product();
        let honest = slice.posting(&z);
        for at in (0..honest.extents()[0].len).step_by(7) {
            let mut posted = honest.clone();
            spoil(&mut posted, 0, at, 1);
            let (grade, _) = slice.check(&[(&z, &honest), (&z, &posted), (&z, &honest)]);
            assert_eq!(grade.good, [true, false, true]);
            let kept = [0, 2].map(|place| grade.dropped.kept(&every_kind(modulus, 9), place));
            assert_eq!(kept[0], kept[1]);
        }
    }
}

#[test]
fn a_square_with_no_root_fails_the_slice_and_a_zero_drops_its_digit() {
    let modulus = Modulus::ring(2);
    let item = Item::Digit(Modulus::ring(2));
    let candidates = [(item, 3)].into_iter().collect();
    let mut secrets = random("randoms", Layout::new(&candidates).randoms());
    secrets[1].set(1, modulus.unsigned(modulus.prime()));
    let slice = EqualSlices::of(FOUR, &candidates, &secrets);
    let columns = &slice.items(&candidates)[&item];
    assert_eq!(columns[0].len(), 2);
    assert_right(item, columns);

    let mut z = slice.product();
    z.views_mut()[1].set(0, modulus.scalar(17));
    assert!(!slice.passes(&z, &slice.posting(&z)));
}

/// Each product but a sign's square is published under a pad of its own.
#[test]
fn no_pad_serves_twice() {
    let base = Modulus::ring(1);
    let items = [Item::Digit(base), Item::Powers { modulus: base, degree: 4 }];
    let layout = Layout::new(&items.map(|item| (item, 2)).into_iter().collect());
    let pads = layout.groups.iter().flat_map(|group| &group.runs).filter_map(|run| run.pad);
    let all = random("randoms", layout.randoms());
    let values = Column::concat(base, pads.map(|pad| pad.of(&ring::views(&all))));
    let distinct: std::collections::BTreeSet<_> = numbers(&values).into_iter().collect();
    assert_eq!((values.len(), distinct.len()), (2 * (44 + 1 + 3), values.len()));
}

#[test]
fn the_check_of_a_large_slice_costs_little() {
    let candidates = (1..=4).map(|digits| (Item::Digit(Modulus::ring(digits)), 700)).collect();
    let layout = Layout::new(&candidates);
    let items = 700 * 2 * (16 * (1 + 2 + 3 + 4) + 4 * 47);
    assert!((items..items + items / 11).contains(&ring::bytes(layout.randoms())));
    let widest = Layout::new(&[(Item::Digit(Modulus::ring(24)), 10_000)].into_iter().collect());
    assert!(widest.answer_bytes(Stage::Check) <= 48 << 10, "it must fit a vote");
}
