use super::{choose, committees, has_full_rank, in_both_fields, open, random, seed, shared};
use crate::reduction::{Check, Kind, Layout, Stage, agreeing, answer, interpolate, items, publish};
use tidewater_algebra::{Extension, Field, Prg, as_bytes, point, share};
use tidewater_base::{Committee, Digest, Party, PartySet};

in_both_fields!(
    honest_slices_pass_and_give_right_items,
    wrong_products_are_caught,
    a_king_cannot_cover_a_wrong_product,
    malformed_data_fails_at_the_usual_lengths,
    a_king_corrects_half_of_t_liars_and_t_can_frame_two_others,
    a_layout_is_the_largest_that_fits,
    the_check_hides_the_items_in_the_whole_check_field,
);

const KINDS: [Kind; 3] = [Kind::Triple, Kind::Square, Kind::Bit];
const SLICE: Digest = Digest([7; 32]);

struct Slice<F> {
    committee: Committee,
    layout: Layout,
    shares: Vec<Vec<F>>,
    masks: Vec<Vec<F>>,
}

fn name<F: Field>(z: &[F]) -> Digest {
    Digest::of_bytes("tidewater 1 test product", as_bytes(z))
}

impl<F: Field> Slice<F> {
    fn new(committee: Committee, kind: Kind, items: usize) -> Self {
        let layout = Layout { kind, field: F::KIND, items };
        let shares = shared(committee, &random("randoms", layout.randoms()));
        let zeros = vec![F::ZERO; layout.masks()];
        let masks = share(&zeros, committee.n, 2 * committee.t(), &mut Prg::new(seed("masks")));
        Self { committee, layout, shares, masks }
    }

    /// Everyone's answer. The check stage is the one that has `z`.
    fn answers(&self, z: Option<&[F]>) -> Vec<Vec<F>> {
        let own = self.shares.iter().zip(&self.masks);
        own.map(|(shares, masks)| answer(&self.layout, SLICE, z.map(name), shares, masks)).collect()
    }

    /// Uses a different set in each stage.
    fn reduce(&self, stage: Stage, answers: &[Vec<F>]) -> Vec<F> {
        assert!(answers.iter().all(|answer| answer.len() == self.layout.answer_len(stage)));
        let members = choose(stage, self.committee.all(), 2 * self.committee.t() + 1);
        publish(&self.layout, stage, interpolate(members, |member| &answers[member]))
    }

    fn product(&self) -> Vec<F> {
        self.reduce(Stage::Product, &self.answers(None))
    }

    fn posting(&self, z: &[F]) -> Vec<F> {
        self.reduce(Stage::Check, &self.answers(Some(z)))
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

fn honest_slices_pass_and_give_right_items<F: Field>() {
    for (committee, kind) in committees().flat_map(|c| KINDS.map(|kind| (c, kind))) {
        let sizes: &[usize] = if committee.n < 100 { &[0, 1, 2, 7, 101, 9001] } else { &[101] };
        for &len in sizes {
            let slice = Slice::<F>::new(committee, kind, len);
            let z = slice.product();
            assert_eq!(slice.verdict(&z, &slice.posting(&z)), [true; 2]);
            let own = |shares: &Vec<F>| items(&slice.layout, shares, &z, len / 3..len).concat();
            let opened = open(committee, &slice.shares.iter().map(own).collect::<Vec<_>>());
            let count = len - len / 3;
            let (a, rest) = opened.split_at(count);
            let (b, c) = match kind {
                Kind::Triple => rest.split_at(count),
                Kind::Square => (a, rest),
                Kind::Bit => (a, a),
            };
            assert!(c.len() == count && (0..count).all(|i| a[i] * b[i] == c[i]));
            if kind == Kind::Bit && count > 1000 {
                let ones = a.iter().filter(|&&bit| bit == F::ONE).count();
                assert!(ones.abs_diff(count / 2) < 200, "five standard deviations");
            }
        }
    }
}

fn wrong_products_are_caught<F: Field>() {
    for (committee, kind) in committees().take(5).flat_map(|c| KINDS.map(|kind| (c, kind))) {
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

fn a_king_cannot_cover_a_wrong_product<F: Field>() {
    for committee in committees() {
        let slice = Slice::<F>::new(committee, Kind::Triple, 20);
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
    for kind in KINDS {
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

fn a_king_corrects_half_of_t_liars_and_t_can_frame_two_others<F: Field>() {
    let committee = Committee { n: 13 };
    let honest = Slice::<F>::new(committee, Kind::Triple, 1).answers(None);
    let with = |liars: usize, error: &dyn Fn(Party) -> F| {
        let told =
            |party: Party| honest[party][0] + if party < liars { error(party) } else { F::ZERO };
        agreeing(committee, &(0..13).map(|party| (party, told(party))).collect::<Vec<_>>())
    };
    let noise = |party| random::<F>(party, 1)[0];
    assert_eq!(with(2, &noise), Some((2..13).collect::<PartySet>()));
    assert_eq!(with(3, &noise), None);
    // This error has degree 2t, and vanishes at zero and at all honest parties but 4 and 5.
    let framing =
        |party| (6..13).fold(point::<F>(party), |e, root| e * (point::<F>(party) - point(root)));
    assert_eq!(with(4, &framing), Some((0..4).chain(6..13).collect::<PartySet>()));
}

fn a_layout_is_the_largest_that_fits<F: Field>() {
    for (kind, randoms) in
        KINDS.iter().flat_map(|&k| (0..2500).chain([300_000]).map(move |r| (k, r)))
    {
        let layout = Layout::fitting(kind, F::KIND, randoms, usize::MAX);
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
    let slice = Slice::<F>::new(Committee { n: 4 }, Kind::Triple, 9);
    let (layout, z) = (slice.layout, slice.product());
    let (posted, hiding) = (slice.posting(&z), layout.opened_len());
    let view = |sample: usize, unused: std::ops::Range<usize>| {
        let mut fresh = random::<F>(sample, hiding + posted.len());
        fresh[unused].fill(F::ZERO);
        let randoms = [&random("items", 27)[..], &fresh].concat();
        let slice = Slice { shares: vec![randoms.clone(); 4], masks: slice.masks.clone(), ..slice };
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
