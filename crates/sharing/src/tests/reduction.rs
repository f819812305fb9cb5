use super::{choose, committees, has_full_rank, in_both_fields, open, random, seed, shared};
use crate::reduction::{Check, Kind, Layout, Round, SliceSecret, Stage, answer, items, publish};
use tidewater_algebra::{Extension, F61, Field, as_bytes, vector};
use tidewater_base::{Committee, Digest, Party, PartySet, PublicKey};

in_both_fields!(
    honest_slices_pass_and_give_right_items,
    wrong_products_are_caught,
    every_product_of_a_bundle_is_checked,
    a_king_cannot_cover_a_wrong_product,
    malformed_data_fails_at_the_usual_lengths,
    an_audit_finds_the_lying_member,
    a_layout_is_the_largest_that_fits,
    the_check_hides_the_items_in_the_whole_check_field,
);

const SLICE: Digest = Digest([7; 32]);

fn bundle() -> Kind {
    Kind::Products(vec![[0, 1], [1, 2], [2, 2], [0, 2]].try_into().unwrap())
}

fn kinds() -> [Kind; 4] {
    [Kind::TRIPLE, Kind::SQUARE, Kind::Bit, bundle()]
}

struct Slice<F> {
    committee: Committee,
    layout: Layout,
    shares: Vec<Vec<F>>,
    keys: Vec<PublicKey>,
}

fn secret(party: Party) -> SliceSecret {
    SliceSecret::from_seed(seed(party))
}

fn name<F: Field>(z: &[F]) -> Digest {
    Digest::of_bytes("tidewater 1 test product", as_bytes(z))
}

impl<F: Field> Slice<F> {
    fn new(committee: Committee, kind: Kind, items: usize) -> Self {
        let layout = Layout { kind, field: F::KIND, items };
        let shares = shared(committee, &random("randoms", layout.randoms()));
        let keys = (0..committee.n).map(|party| secret(party).public()).collect();
        Self { committee, layout, shares, keys }
    }

    /// The answers of a different set in each stage. The check stage is the one that has `z`.
    fn answers(&self, z: Option<&[F]>) -> Vec<Vec<F>> {
        let stage = if z.is_some() { Stage::Check } else { Stage::Product };
        let members = choose(stage, self.committee.all(), 2 * self.committee.t() + 1);
        let keys = |party| self.keys[party];
        let round = Round { slice: SLICE, stage, members, keys: &keys, product: z.map(name) };
        let answer =
            |me| answer(self.committee, &self.layout, &round, me, &secret(me), &self.shares[me]);
        let answers: Vec<_> = members.iter().map(answer).collect();
        assert!(answers.iter().all(|answer| answer.len() == self.layout.answer_len(stage)));
        answers
    }

    fn product(&self) -> Vec<F> {
        publish(&self.layout, Stage::Product, sum(self.answers(None)))
    }

    fn posting(&self, z: &[F]) -> Vec<F> {
        publish(&self.layout, Stage::Check, sum(self.answers(Some(z))))
    }

    /// Whether each of the two tests opens to zero.
    fn verdict(&self, z: &[F], posted: &[F]) -> [bool; 2] {
        let check = |shares: &Vec<F>| Check::new(&self.layout, SLICE, name(z), shares, z, posted);
        let checks: Vec<_> = self.shares.iter().map(check).collect();
        let first = open(self.committee, &checks.iter().map(Check::first).collect::<Vec<_>>());
        let second: Vec<_> = checks.iter().map(|check| check.second(&first)).collect();
        let (second, degree) = (open(self.committee, &second), F::Check::DEGREE);
        assert_eq!((first.len(), second.len()), (self.layout.opened_len(), 2 * degree));
        [0, 1].map(|test| second.iter().skip(test).step_by(2).all(|&value| value == F::ZERO))
    }
}

fn sum<F: Field>(mut answers: Vec<Vec<F>>) -> Vec<F> {
    let mut sum = answers.pop().unwrap();
    answers.iter().for_each(|answer| vector::add(&mut sum, answer));
    sum
}

fn honest_slices_pass_and_give_right_items<F: Field>() {
    for (committee, kind) in committees().flat_map(|c| kinds().map(|kind| (c, kind))) {
        let sizes: &[usize] = if committee.n < 100 { &[0, 1, 2, 7, 101, 9001] } else { &[101] };
        for &len in sizes {
            let slice = Slice::<F>::new(committee, kind, len);
            let z = slice.product();
            assert_eq!(slice.verdict(&z, &slice.posting(&z)), [true; 2]);
            let own = |shares: &Vec<F>| items(&slice.layout, shares, &z, len / 3..len).concat();
            let opened = open(committee, &slice.shares.iter().map(own).collect::<Vec<_>>());
            let count = len - len / 3;
            assert_eq!(opened.len(), count * kind.columns());
            let column = |index: usize| &opened[index * count..][..count];
            let claims: Vec<_> = match kind {
                Kind::Products(pattern) => pattern.pairs().zip(pattern.masks()..).collect(),
                Kind::Bit => vec![([0, 0], 0)],
            };
            for [a, b, c] in claims.into_iter().map(|([a, b], c)| [a, b, c].map(column)) {
                assert!((0..count).all(|i| a[i] * b[i] == c[i]));
            }
            if kind == Kind::Bit && count > 1000 {
                let ones = opened.iter().filter(|&&bit| bit == F::ONE).count();
                assert!(ones.abs_diff(count / 2) < 200, "five standard deviations");
            }
        }
    }
}

fn wrong_products_are_caught<F: Field>() {
    for (committee, kind) in committees().take(5).flat_map(|c| kinds().map(|kind| (c, kind))) {
        let slice = Slice::<F>::new(committee, kind, 53);
        let width = slice.layout.opened_len() / F::Check::DEGREE;
        // One error, then pairs that would cancel if two items had the same weight.
        for errors in [&[0][..], &[52], &[0, 1], &[0, width], &[1, width], &[width - 1, width]] {
            let mut z = slice.product();
            errors.iter().zip([F::ONE, -F::ONE]).for_each(|(&index, error)| z[index] += error);
            assert_eq!(slice.verdict(&z, &slice.posting(&z)), [true, false]);
        }
    }
}

fn every_product_of_a_bundle_is_checked<F: Field>() {
    let slice = Slice::<F>::new(Committee { n: 4 }, bundle(), 7);
    let honest = slice.product();
    assert_eq!(honest.len(), 4 * 7);
    for index in 0..honest.len() {
        // One error, then a second in the same bundle that would cancel it.
        let mut z = honest.clone();
        z[index] += F::ONE;
        assert_eq!(slice.verdict(&z, &slice.posting(&z)), [true, false]);
        z[(index + 7) % honest.len()] -= F::ONE;
        assert_eq!(slice.verdict(&z, &slice.posting(&z)), [true, false]);
    }
}

fn a_king_cannot_cover_a_wrong_product<F: Field>() {
    for committee in committees() {
        let slice = Slice::<F>::new(committee, Kind::TRIPLE, 20);
        let mut z = slice.product();
        let honest = slice.posting(&z);
        for index in 0..honest.len() {
            let mut posted = honest.clone();
            posted[index] += F::ONE;
            assert!(!slice.verdict(&z, &posted)[0]);
        }
        // The first item has weight one in H(1), so this error passes the test of the claims.
        z[0] += F::ONE;
        let mut posted = slice.posting(&z);
        posted[0] += F::ONE;
        assert_eq!(slice.verdict(&z, &posted), [false, true]);
    }
}

fn malformed_data_fails_at_the_usual_lengths<F: Field>() {
    for kind in kinds() {
        let slice = Slice::<F>::new(Committee { n: 4 }, kind, 20);
        let z = slice.product();
        let posted = slice.posting(&z);
        let longer = |values: &[F]| [values, &[F::ZERO]].concat();
        for bad in [vec![], z[1..].to_vec(), longer(&z)] {
            assert_eq!(slice.verdict(&bad, &posted), [false; 2]);
            assert!(items(&slice.layout, &slice.shares[0], &bad, 0..20).is_empty());
        }
        for bad in [vec![], posted[1..].to_vec(), longer(&posted)] {
            assert_eq!(slice.verdict(&z, &bad), [false; 2]);
        }
        let check = Check::new(&slice.layout, SLICE, name(&z), &slice.shares[0], &z, &posted);
        assert!(!check.second(&[]).contains(&F::ZERO));
    }
    // Zero is a true root of zero, but it gives no bit. And -1 has no root.
    let mut slice = Slice::<F>::new(Committee { n: 4 }, Kind::Bit, 20);
    slice.shares.iter_mut().for_each(|shares| shares[0] = F::ZERO);
    let z = slice.product();
    assert_eq!(slice.verdict(&z, &slice.posting(&z)), [false; 2]);
    assert_eq!(publish(&slice.layout, Stage::Product, vec![-F::ONE]), [F::ZERO]);
}

fn an_audit_finds_the_lying_member<F: Field>() {
    for kind in kinds() {
        let slice = Slice::<F>::new(Committee { n: 7 }, kind, 30);
        let mut answers = slice.answers(None);
        answers[2][slice.layout.answer_len(Stage::Product) - 19] += F::ONE;
        let z = publish(&slice.layout, Stage::Product, sum(answers.clone()));
        assert!(!slice.verdict(&z, &slice.posting(&z))[1]);
        let differs = answers.iter().zip(slice.answers(None)).map(|(got, due)| *got != due);
        assert!(differs.eq([false, false, true, false, false]));
    }
}

fn a_layout_is_the_largest_that_fits<F: Field>() {
    for (kind, randoms) in
        kinds().into_iter().flat_map(|k| (0..2500).chain([300_000]).map(move |r| (k, r)))
    {
        let layout = Layout::fitting(kind, F::KIND, randoms);
        assert!(layout.randoms() <= randoms);
        assert!(
            (1..4).all(|more| Layout { items: layout.items + more, ..layout }.randoms() > randoms)
        );
    }
    let overhead = |items| Layout { kind: Kind::Bit, field: F::KIND, items }.randoms() - items;
    assert!(overhead(1) <= 6 && overhead(100) <= 58 && overhead(100_000) < 6500);
}

/// With the items fixed, what the check opens and what the king sums must still vary freely.
fn the_check_hides_the_items_in_the_whole_check_field<F: Field>() {
    [Kind::TRIPLE, bundle()].into_iter().for_each(check_hides::<F>);
}

fn check_hides<F: Field>(kind: Kind) {
    let slice = Slice::<F>::new(Committee { n: 4 }, kind, 9);
    let (layout, z) = (slice.layout, slice.product());
    let (posted, hiding) = (slice.posting(&z), layout.opened_len());
    let view = |sample: usize, unused: std::ops::Range<usize>| {
        let mut fresh = random::<F>(sample, hiding + posted.len());
        fresh[unused].fill(F::ZERO);
        let randoms = [&random("items", 9 * kind.columns())[..], &fresh].concat();
        let slice = Slice { shares: vec![randoms.clone(); 4], keys: slice.keys.clone(), ..slice };
        let opened = Check::new(&layout, SLICE, name(&z), &randoms, &z, &posted).first();
        [opened, slice.posting(&z)].concat()
    };
    assert!(has_full_rank(|sample| view(sample, 0..0)));
    // In the narrow field, these are hiding terms and masks that lie in the base field only.
    assert!(!has_full_rank(|sample| view(sample, hiding / 2..hiding)));
    assert!(!has_full_rank(|sample| view(
        sample,
        hiding + posted.len() / 2..hiding + posted.len()
    )));
}

#[test]
fn an_invalid_key_blocks_nobody_and_an_invalid_round_gets_no_answer() {
    let slice = Slice::<F61>::new(Committee { n: 4 }, Kind::TRIPLE, 5);
    let keys = |party| if party == 2 { PublicKey([0xff; 32]) } else { slice.keys[party] };
    let ask = |members: &[Party], stage| {
        let members: PartySet = members.iter().copied().collect();
        let round = Round { slice: SLICE, stage, members, keys: &keys, product: None };
        answer(slice.committee, &slice.layout, &round, 0, &secret(0), &slice.shares[0])
    };
    assert_eq!(ask(&[0, 1, 2], Stage::Product).len(), 5);
    assert!(ask(&[0, 1, 2], Stage::Check).is_empty());
    for members in [&[][..], &[0], &[0, 1], &[1, 2, 3], &[0, 1, 200], &[0, 1, 2, 3]] {
        assert!(ask(members, Stage::Product).is_empty());
    }
}
