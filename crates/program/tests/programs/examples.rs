//! The example programs and the yardstick.

use crate::harness::{
    Books, Setup, both_ways, job, pad_seed, plan, rng, run, shown, significant, values,
};
use rand::Rng;
use tidewater_algebra::Pattern;
use tidewater_algebra::ring::{Extent, Item, Modulus};
use tidewater_program::library::{EXAMPLES, yardstick};
use tidewater_program::{Job, Outcome, Plan, Status};

pub fn example(name: &str) -> Job {
    job(EXAMPLES.iter().find(|example| example.0 == name).unwrap().1)
}

#[test]
fn the_auction_goes_to_the_first_highest_bid_at_the_second_price() {
    let plan = plan(example("auction"), 5);
    let mut rng = rng(1);
    let choices = [
        None,
        Some(0),
        Some(9_999),
        Some(10_000),
        Some(10_001),
        Some(77_777),
        Some(100_000_000_000),
    ];
    for round in 0..60 {
        let bids: Vec<Option<i128>> =
            (0..5).map(|_| choices[rng.random_range(0..2 + round % 6)]).collect();
        let outcome = both_ways(&plan, &bids.iter().map(|bid| bid.map(|bid| vec![bid])).collect());
        let mut order: Vec<usize> = (0..5).collect();
        order.sort_by_key(|&bank| -bids[bank].unwrap_or(0));
        let sold = bids[order[0]] >= Some(10_000);
        assert_eq!(values(&outcome, "winner"), shown((0..5).map(|bank| sold && bank == order[0])));
        assert_eq!(
            values(&outcome, "price"),
            [sold.then(|| bids[order[1]].unwrap_or(0).max(10_000))]
        );
    }
}

/// Against the rule of the textbook, which takes one last payment at a time from a bank that is short.
#[test]
fn gridlock_settles_the_longest_queues_that_are_funded() {
    let (plan, mut rng, mut partly) = (plan(example("gridlock"), 4), rng(2), 0);
    for _ in 0..12 {
        let mut queue =
            |_| Vec::from_iter((0..20).map(|_| (rng.random_range(0..4), rng.random_range(1..100))));
        let queues: [Vec<(usize, i128)>; 4] = std::array::from_fn(&mut queue);
        let balances: [i128; 4] = std::array::from_fn(|_| rng.random_range(0..60));
        let mut depths = [20; 4];
        let is_short = |bank: usize, depths: &[usize; 4]| {
            let paid = |own: usize| &queues[own][..depths[own]];
            let inflow = (0..4).flat_map(paid).filter(|it| it.0 == bank).map(|it| it.1);
            balances[bank] + inflow.sum::<i128>() < paid(bank).iter().map(|it| it.1).sum()
        };
        while let Some(bank) = (0..4).find(|&bank| is_short(bank, &depths)) {
            depths[bank] -= 1;
        }
        let book = |bank: usize| {
            let slots = queues[bank]
                .iter()
                .flat_map(|&(to, amount)| (0..4).map(move |peer| amount * i128::from(peer == to)));
            Some(slots.chain([balances[bank]]).collect())
        };
        let outcome = plan.evaluate(&Vec::from_iter((0..4).map(book)));
        assert_eq!(values(&outcome, "settled"), [Some(1)]);
        assert_eq!(values(&outcome, "own.payments"), shown(depths.map(|depth| depth as i128)));
        partly += usize::from(depths.iter().any(|depth| (1..20).contains(depth)));
    }
    assert!(partly > 5);
}

#[test]
fn contagion_counts_the_cascade_and_says_if_it_has_not_stopped() {
    let (mut rng, mut spread) = (rng(3), 0);
    let small = plan(example("contagion"), 6);
    for _ in 0..40 {
        // What it owes each bank, its capital, and its loss.
        let mut book = |_| {
            Vec::from_iter([40, 40, 40, 40, 40, 40, 120, 50].map(|most| rng.random_range(0..most)))
        };
        let mut books: Books = (0..6).map(|bank| Some(book(bank))).collect();
        books[5] = None;
        let mut fails = [false; 6];
        let is_broke = |bank: usize, fails: &[bool; 6]| {
            let lost =
                (0..5).filter(|&peer| fails[peer]).map(|peer| books[peer].as_ref().unwrap()[bank]);
            books[bank].as_ref().is_some_and(|own| own[7] + lost.sum::<i128>() > own[6])
        };
        while let Some(bank) = (0..6).find(|&bank| !fails[bank] && is_broke(bank, &fails)) {
            spread += usize::from(!is_broke(bank, &[false; 6]));
            fails[bank] = true;
        }
        let outcome = small.evaluate(&books);
        assert_eq!(values(&outcome, "own.fails")[..5], shown(fails)[..5]);
        assert_eq!(
            values(&outcome, "cascade.failures"),
            [Some(fails.map(i128::from).iter().sum())]
        );
        assert_eq!(values(&outcome, "cascade.stopped"), [Some(1)]);
    }
    assert!(spread > 10);
    let link = |bank: usize| {
        Some(
            (0..25)
                .map(|peer| i128::from(peer == bank + 1))
                .chain([0, (bank == 0).into()])
                .collect(),
        )
    };
    let outcome = plan(example("contagion"), 25).evaluate(&Vec::from_iter((0..25).map(link)));
    assert_eq!(
        ["cascade.failures", "cascade.stopped"].map(|it| values(&outcome, it)[0]),
        [Some(21), Some(0)]
    );
}

/// The manual's way to sort, and to follow up on a few of many flags.
#[test]
fn the_manuals_recipes_hold() {
    let source = "axis a = 5  axis b = a  axis hot = 2  input x[a]: integer in -9 .. 9
        let v = sum(x, bank)  let alert = v > 0
        output sorted[b]: integer = sum(v * (rank(v * 5 + index(a), a) == index(b)), a)
        output argmax: integer = min(select(v == max(v, a), index(a), 5), a)
        output alert[a]: integer = alert
        output first[hot]: integer = dot(v, alert and cumsum(alert, a) == index(hot) + 1, a)";
    let outcome = both_ways(&plan(job(source), 2), &vec![Some(vec![-2, 3, 9, 3, 9]), None]);
    assert_eq!(values(&outcome, "sorted"), shown([-2, 3, 3, 9, 9]));
    assert_eq!(values(&outcome, "argmax"), [Some(2)]);
    assert_eq!(values(&outcome, "first"), shown([3, 9]));
}

/// The manual's way to rank the banks in the first few groups with an alert.
fn ranks_in_breaches(groups: usize, hot: usize, banks: usize) -> Plan {
    let source = format!(
        "axis group = {groups}  axis hot = {hot}
         input amount[group]: integer gross 9_000_000_000_000_000
         let alert = abs(sum(amount, bank)) > 100
         let chosen = alert and cumsum(alert, group) == index(hot) + 1
         let size = min(dot(abs(amount), chosen, group), 9_000_000_000_000_000)
         output alert[group]: integer = alert
         output place[bank, group]: integer = dot(rank(size, bank), chosen, hot)"
    );
    plan(job(&source), banks)
}

#[test]
fn ranks_in_a_few_groups_are_exact_and_cost_what_the_manual_says() {
    let books = [[0, 9_000_000_000_000_000, 0, 0], [5, -7, 300, 900], [-5, 8, -20, 1]];
    let outcome = both_ways(&ranks_in_breaches(4, 2, 3), &books.map(|it| Some(it.into())).into());
    assert_eq!(values(&outcome, "place"), shown([0, 2, 0, 0, 0, 0, 2, 0, 0, 1, 1, 0]));
    let sent = ranks_in_breaches(2000, 50, 100).footprint().sent;
    assert!(sent <= 1_050_000_000, "{sent}");
}

fn half_even(a: i128, b: i128) -> i128 {
    let quotient = a / b;
    let twice_rest = 2 * (a % b);
    quotient + i128::from(twice_rest > b || (twice_rest == b && quotient % 2 == 1))
}

#[test]
fn salaries_give_the_mean_and_variance_of_roles_with_enough_employers() {
    for banks in [7, 256] {
        let mut job = example("salaries");
        let mut rng = rng(banks as u64);
        job.axes.insert(
            "role".into(),
            ["none", "rare", "common", "top", "split"].map(String::from).into(),
        );
        let mut book = |bank: usize| {
            let rare = if bank < (banks - 1) / 3 + 2 { 5_000_000 } else { 0 };
            Some(vec![
                0,
                rare,
                rng.random_range(1..20_000_000),
                1_000_000_000,
                [1, 1_000_000_000][bank % 2],
            ])
        };
        let mut books: Books = (0..banks).map(&mut book).collect();
        books[6] = None;
        let outcome = both_ways(&plan(job, banks), &books);
        for role in 0..5 {
            let paid: Vec<i128> =
                books.iter().flatten().map(|book| book[role]).filter(|&pay| pay > 0).collect();
            let count = paid.len() as i128;
            let total = paid.iter().sum::<i128>();
            let deviations: i128 = paid.iter().map(|pay| (count * pay - total).pow(2)).sum();
            assert_eq!(values(&outcome, "roles.employers")[role], Some(count));
            assert_eq!(
                values(&outcome, "roles.mean")[role],
                (role > 1).then(|| half_even(total, count))
            );
            let variance =
                (role > 1).then(|| significant(half_even(deviations, 100 * count.pow(3)), 2));
            assert_eq!(values(&outcome, "roles.variance")[role], variance);
        }
    }
}

/// Uneven books for 16 banks along an axis of 12, where more banks hold each later position.
fn uneven(name: &str, axis: &str, most: i128) -> (Outcome, Vec<Vec<i128>>) {
    let mut job = example(name);
    let mut rng = rng(4);
    job.axes.insert(axis.into(), (0..12).map(|label| label.to_string()).collect());
    let mut book = |bank: usize| {
        let mut figure = |at: usize| {
            if bank < at + 5 { rng.random_range(1..=most) >> (bank % 3 * 4) } else { 0 }
        };
        (bank != 2).then(|| (0..12).map(&mut figure).collect())
    };
    let books: Books = (0..16).map(&mut book).collect();
    let held = |at: usize| {
        let mut held: Vec<i128> =
            books.iter().flatten().map(|book| book[at]).filter(|&x| x > 0).collect();
        held.sort_unstable();
        held
    };
    (both_ways(&plan(job, 16), &books), (0..12).map(held).collect())
}

/// A result for each position with at least this many holders besides t = 5.
fn with_holders(
    held: &[Vec<i128>],
    least: usize,
    result: fn(&[i128]) -> i128,
) -> Vec<Option<i128>> {
    let results: Vec<_> =
        held.iter().map(|held| (held.len() >= 5 + least).then(|| result(held))).collect();
    assert!(results[0].is_none() && results[11].is_some());
    results
}

#[test]
fn the_herfindahl_index_is_the_sum_of_the_squared_shares() {
    let (outcome, held) = uneven("herfindahl", "market", 700_000_000_000_000);
    let index = |held: &[i128]| {
        half_even(held.iter().map(|x| 10_000 * x * x).sum(), held.iter().sum::<i128>().pow(2))
    };
    assert_eq!(values(&outcome, "markets.herfindahl"), with_holders(&held, 3, index));
}

#[test]
fn the_top_share_is_that_of_the_five_largest() {
    let (outcome, held) = uneven("top-share", "market", 10_000_000_000_000);
    let share = |held: &[i128]| {
        half_even(1000 * held.iter().rev().take(5).sum::<i128>(), held.iter().sum())
    };
    assert_eq!(values(&outcome, "markets.top_five"), with_holders(&held, 8, share));
}

#[test]
fn the_median_is_that_of_the_banks_that_quote() {
    let (outcome, held) = uneven("median", "tenor", 1_000_000);
    assert_eq!(
        values(&outcome, "tenors.median"),
        with_holders(&held, 3, |held| held[(held.len() - 1) / 2])
    );
}

#[test]
fn cover_two_is_the_worst_sum_of_the_two_largest_losses_to_two_digits() {
    let (outcome, held) = uneven("cover-two", "scenario", 10_000_000_000_000);
    let worst = held.iter().map(|held| held.iter().rev().take(2).sum::<i128>()).max().unwrap();
    let unit = 10i128.pow(worst.ilog10() - 1);
    assert_ne!(worst % unit, 0);
    assert_eq!(values(&outcome, "fund"), [Some(worst - worst % unit)]);
}

#[test]
fn currencies_are_converted_before_they_are_netted() {
    let labels = |labels: &[&str]| labels.iter().map(|&label| label.into()).collect();
    let axes = [
        ("cell", labels(&["a", "b", "c", "d"])),
        ("group", labels(&["x", "y"])),
        ("currency", labels(&["USD", "JPY"])),
    ];
    let job = Job {
        axes: axes.map(|(name, labels)| (name.into(), labels)).into(),
        maps: [("group_of".into(), vec![0, 0, 1, 1]), ("currency_of".into(), vec![0, 1, 0, 1])]
            .into(),
        params: [("rate".into(), vec![1_000_000, 6_400]), ("limit".into(), vec![3_600; 2])].into(),
        ..example("currencies")
    };
    // 100.00 dollars less 10,000.00 yen are just the limit of 36.00, and one sen less is over it.
    let books = vec![Some(vec![10_000, 0, 10_000, 1]), Some(vec![0, -1_000_000, 0, -1_000_000])];
    assert_eq!(values(&both_ways(&plan(job, 2), &books), "groups.alert"), shown([0, 1]));
}

#[test]
fn each_bank_learns_only_its_own_nets() {
    let plan = plan(example("netting"), 6);
    let mut rng = rng(2);
    let mut books: Books =
        (0..6).map(|_| Some((0..6).map(|_| rng.random_range(0..1_000_000)).collect())).collect();
    books[4] = None;
    books[5].as_mut().unwrap()[0] = -1;
    let run = run(&plan, &books, &Setup::default());
    assert_eq!(run.outcome.statuses[3..], [Status::Counted, Status::Absent, Status::Absent]);
    assert!(
        run.opened().iter().all(|&value| value == 0 || value.abs() > 1 << 30),
        "a net was opened"
    );
    assert_eq!(values(&run.outcome, "bilateral.net")[24..], [None; 12]);
    let owes = |from: usize, to: usize| {
        if from.max(to) < 4 { books[from].as_ref().unwrap()[to] } else { 0 }
    };
    for bank in 0..6 {
        let mut own = run.outcome.clone();
        plan.unpad(&mut own, bank, pad_seed(bank));
        let net = |row: usize, peer: usize| {
            (row == bank && bank < 4).then(|| owes(peer, row) - owes(row, peer))
        };
        let pairs: Vec<_> = (0..36).map(|at| net(at / 6, at % 6)).collect();
        let totals: Vec<Option<i128>> =
            (0..6).map(|row| (0..6).map(|peer| net(row, peer)).sum()).collect();
        assert_eq!(
            (values(&own, "bilateral.net"), values(&own, "overall.net")),
            (&pairs[..], &totals[..])
        );
        assert_eq!(values(&plan.evaluate(&books), "overall.net")[bank], totals[bank]);
    }
}

#[test]
fn the_yardstick_multiplies_distinct_non_zero_secrets_with_banks_absent() {
    const P: i128 = (1 << 61) - 1;
    let banks = 7;
    let lanes = 50;
    let layers = 6;
    let parts = 8;
    let plan = plan(yardstick(banks, 300, 6), banks);
    let mut rng = rng(3);
    let cost = plan.cost();
    let triple = Item::Products { modulus: Modulus::F61, pattern: Pattern::TRIPLE };
    assert_eq!((Vec::from_iter(cost.demand.iter()), cost.layers), (vec![(triple, 300)], 7));
    assert_eq!(plan.shared(), [Extent { modulus: Modulus::F61, len: 2 * parts }]);
    assert_eq!(plan.sizes(), None);
    let book =
        |bank| (bank % 3 != 1).then(|| (0..2 * parts).map(|_| rng.random_range(0..P)).collect());
    let books: Books = (0..banks).map(book).collect();
    let start = |side: usize, lane: usize| {
        let figure = |at: usize| {
            books[at / parts].as_ref().map_or(0, |book| book[side * parts + at % parts])
        };
        let terms = (0..banks * parts).map(|at| figure(at) * (1 + i128::from(at % lanes == lane)));
        (terms.sum::<i128>() + lane as i128) % P
    };
    let last = |lane| {
        let step = |(a, b): (i128, i128), _| {
            assert!(a != b && a * b % P != 0);
            (a * b % P, a)
        };
        (0..layers).fold((start(0, lane), start(1, lane)), step).0
    };
    let digest = shown([(0..lanes).map(last).sum::<i128>() % P]);
    assert_eq!(values(&both_ways(&plan, &books), "digest"), digest);
    for step_bytes in [8, 200] {
        let setup = Setup { step_bytes, restarts: true, ..Setup::default() };
        assert_eq!(values(&run(&plan, &books, &setup).outcome, "digest"), digest);
    }
}

#[test]
fn only_payments_that_both_sides_give_alike_settle() {
    let mut job = example("settle");
    job.axes.insert("currency".into(), vec!["EUR".into()]);
    // What each bank pays the four, and then what it expects from them. Bank 3 is absent.
    let books: Books = vec![
        Some(vec![0, 100, 30, 9, 0, 40, 0, 0]),
        Some(vec![40, 0, 7, 0, 100, 0, 0, 0]),
        Some(vec![0, 0, 0, 0, 31, 7, 0, 5]),
        None,
    ];
    let plan = plan(job, 4);
    let shared = run(&plan, &books, &Setup::default()).outcome;
    let nets = [-60, 53, 7];
    let unpaid = [[0, 0, 1, 1], [0; 4], [0; 4]];
    let unmet = [[0; 4], [0; 4], [1, 0, 0, 1]];
    for bank in 0..3 {
        let mut own = shared.clone();
        plan.unpad(&mut own, bank, pad_seed(bank));
        let row = 4 * bank..4 * bank + 4;
        assert_eq!(values(&own, "settlement.net")[bank], Some(nets[bank]));
        assert_eq!(values(&own, "breaks.pays")[row.clone()], shown(unpaid[bank]));
        assert_eq!(values(&own, "breaks.expects")[row], shown(unmet[bank]));
    }
}
