//! Shows by rank that what a lot publishes and opens says nothing of its items.
//!
//! The items and the challenges are held still, and only what should hide the items is drawn
//! again. The kings' products, their postings and the first opening must then vary in every way.

use super::{EqualSlices, FOUR, PLACES, assert_right, every_kind, name, numbers};
use crate::{
    reduction::{Candidates, Dealt, Dropped, Layout, Question, Shares, matrices::extended},
    tests::{has_full_rank, random},
};
use std::{collections::BTreeSet, ops::Range};
use tidewater_algebra::ring::{self, Column, Demand, Item, Modulus};

/// The number of each element of a slice's random sharings, counted through all their columns.
fn numbered(layout: &Layout) -> Vec<Column> {
    let mut next = 0;
    let column = |extent: &ring::Extent| {
        next += extent.len as i128;
        Column::from_i128s(Modulus::F61, &Vec::from_iter(next - extent.len as i128..next))
    };
    layout.randoms().iter().map(column).collect()
}

fn elements(numbers: ring::ColumnView) -> Range<usize> {
    let first = numbers.get(0).digit(0) as usize;
    first..first + numbers.len()
}

/// The random sharings that are the items' own secrets.
fn secrets(layout: &Layout) -> Vec<Range<usize>> {
    let numbers = numbered(layout);
    let mut secrets = Vec::new();
    let numbers = ring::views(&numbers);
    for part in &layout.parts {
        let claims = &part.recipe.claims;
        let number = part.recipe.number.as_ref();
        let pads = claims.iter().filter_map(|claim| claim.pad);
        let hiding: Vec<_> = pads.chain(number.map(|number| claims[number.test].left)).collect();
        let own = part.randoms.iter().enumerate().filter(|(at, _)| !hiding.contains(at));
        secrets.extend(own.map(|(_, span)| elements(span.of(&numbers))));
        if let Some(matrices) = &part.matrices {
            let whole = extended(matrices.modulus, matrices.shape);
            for item in matrices.randoms.of(&numbers).chunks(whole.elements()) {
                let [left, right, _] = whole.split(item);
                secrets.extend([left.part(0..matrices.shape.lens()[0]), right].map(elements));
            }
        }
    }
    secrets
}

/// Whether the view varies freely while the items, and these other elements, stay the same.
fn is_free(
    modulus: Modulus,
    is_taken: fn(Item) -> bool,
    stuck: fn(&Layout) -> Range<usize>,
) -> bool {
    let candidates = every_kind(modulus, 1).iter().filter(|(item, _)| is_taken(*item)).collect();
    let first = EqualSlices::new(FOUR, &candidates);
    let layout = &first.layout;
    let z = first.product();
    let posted = first.posting(&z);
    let fixed = random("randoms", layout.randoms());
    let held: Vec<_> = secrets(layout).into_iter().chain([stuck(layout)]).flatten().collect();
    has_full_rank(|sample| {
        let mut randoms = random(sample, layout.randoms());
        let mut start = 0;
        for (column, fixed) in randoms.iter_mut().zip(&fixed) {
            let own = (0..column.len()).filter(|at| held.contains(&(start + at)));
            own.for_each(|at| column.set(at, fixed.get(at)));
            start += column.len();
        }
        let slice = EqualSlices::of(FOUR, &candidates, &randoms);
        let products = slice.product();
        let [opened, _] = slice.check(&[(&z, &posted)]).1;
        let products = products.views();
        // The square behind a sign is public, and is the same for either sign.
        let padded = layout.parts.iter().flat_map(|part| {
            let claims = part.recipe.claims.iter().zip(&part.products);
            let padded = claims.filter(|(claim, _)| claim.pad.is_some()).map(|(_, span)| *span);
            padded.chain(part.matrices.as_ref().map(|matrices| matrices.products))
        });
        let mut view: Vec<_> = padded.map(|span| span.of(&products).to_column()).collect();
        view.extend(slice.reduce(Question::Check(name(&z))).to_columns());
        view.extend(opened);
        view
    })
}

#[test]
fn a_lot_shows_nothing_of_any_kind_of_item_in_any_digit() {
    for modulus in [Modulus::power(13, 2), Modulus::F61] {
        // A digit of the field has 61 bits, whose view is slow to rank.
        let is_small = |item| {
            !matches!(
                item,
                Item::Digit(Modulus::F61)
                    | Item::NarrowDigit(Modulus::F61)
                    | Item::Bare(Modulus::F61)
                    | Item::Parity(Modulus::F61)
            )
        };
        assert!(is_free(modulus, is_small, |_| 0..0), "{modulus}");
    }
    let is_plain = |item| is_bitless(item) && !matches!(item, Item::Blinded { .. });
    assert!(is_free(Modulus::ring(2), is_plain, |_| 0..0));
}

#[test]
fn a_lot_shows_nothing_of_the_blinds_masks() {
    assert!(is_free(Modulus::ring(1), |item| matches!(item, Item::Blinded { .. }), |_| 0..0));
}

fn is_bitless(item: Item) -> bool {
    !matches!(
        item,
        Item::Digit(_) | Item::NarrowDigit(_) | Item::Bare(_) | Item::Parity(_) | Item::Decimal(_)
    )
}

/// The first test holds the items still, so it would not notice two that are the same. In a field this
/// large, chance makes no two values equal or opposite.
#[test]
fn no_two_items_of_a_lot_share_a_secret() {
    let kinds = every_kind(Modulus::F61, 5);
    let candidates: Demand = kinds.iter().filter(|(item, _)| is_bitless(*item)).collect();
    let layout = Layout::new(&candidates);
    // With a sharing of degree 0, one party's shares are the values themselves.
    let dealt = Dealt::new(FOUR, &layout, FOUR.n, PLACES);
    let extracted =
        |dealt: &ring::Extent| ring::Extent { len: dealt.len * FOUR.quorum(), ..*dealt };
    let extents = Vec::from_iter(dealt.randoms.iter().map(extracted));
    let shares = Shares::new(FOUR, Layout::new(&candidates), FOUR.n, random("lot", &extents));
    let slice = |place: usize| {
        let randoms = shares.slice(place);
        let products = Question::Product.unmasked(&layout, &randoms);
        (place, Candidates::new(&layout, &randoms, &products.views()))
    };
    let slices = Vec::from_iter((0..PLACES).map(slice));
    let items = Candidates::keep(&layout, &slices, &Dropped::default());
    items.iter().for_each(|(item, columns)| assert_right(*item, columns));

    let values = Vec::from_iter(items.values().flatten().flat_map(numbers));
    let prime = Modulus::F61.prime();
    let sizes = BTreeSet::from_iter(values.iter().map(|value| (*value).min(prime - value)));
    assert_eq!(sizes.len(), values.len());
}

/// A tiny prime has few bits in a digit, so this takes the real one.
#[test]
fn the_bits_of_a_digit_and_of_its_neighbour_are_independent() {
    let item = Item::Digit(Modulus::ring(1));
    let candidates = [(item, 1000)].into_iter().collect();
    let digits = numbers(&EqualSlices::new(FOUR, &candidates).items(&candidates)[&item][0]);
    let pairs = Vec::from_iter(digits.array_windows().map(|[low, high]| high << 16 | low));
    for (upper, lower) in (0..32).flat_map(|upper| (0..upper).map(move |lower| (upper, lower))) {
        let alike = pairs.iter().filter(|bits| (*bits >> upper ^ *bits >> lower) & 1 == 0).count();
        assert!((400..600).contains(&alike), "bits {lower} and {upper} are alike {alike} times");
    }
}

#[test]
fn one_missing_coefficient_of_what_hides_the_check_is_caught() {
    fn last(layout: &Layout, span: crate::reduction::layout::Region) -> Range<usize> {
        let all = elements(span.of(&ring::views(&numbered(layout))));
        all.end - 1..all.end
    }
    let tiny = Modulus::power(13, 2);
    let is_product = |item| matches!(item, Item::Products { .. });
    assert!(is_free(tiny, is_product, |_| 0..0));
    assert!(!is_free(tiny, is_product, |layout| last(layout, layout.groups[1].hiding)));
    assert!(!is_free(tiny, is_product, |layout| last(layout, layout.check_pad.unwrap())));
}

/// If a test's factor were also its mask, each opening would look uniform, and the two would not.
#[test]
fn the_two_openings_of_a_kept_candidates_test_are_independent() {
    let candidates = [(Item::Decimal(Modulus::power(13, 1)), 40_000)].into_iter().collect();
    let slice = EqualSlices::new(FOUR, &candidates);
    let z = slice.product();
    let (verdict, openings) = slice.check(&[(&z, &slice.posting(&z))]);
    let [masked, products] = openings.each_ref().map(|opened| opened.last().unwrap().plane(0));
    let mut seen = [[0; 12]; 13];
    let dropped = BTreeSet::from_iter(verdict.dropped.within(0..40_000));
    for at in (0..40_000).filter(|at| !dropped.contains(at)) {
        seen[usize::from(masked[at])][usize::from(products[at]) - 1] += 1;
    }
    assert!(seen.as_flattened().iter().all(|count| (60..160).contains(count)), "{seen:?}");
}
