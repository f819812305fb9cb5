//! Filers' rows that are encrypted: their limbs, and the rounding of their totals.

use crate::filers::{register, with_seats};
use crate::harness::{Books, Setup, run, shown, values};
use crate::stock::Masks;
use rand::Rng;
use tidewater_algebra::cipher::{ENTRY, MODULUS, NOISE_BOUND};
use tidewater_algebra::ring::{Column, Modulus};
use tidewater_algebra::statement::Witness;
use tidewater_program::library::{Disclosure, FILER_GROSS_BOUND, clearing, with_filers};
use tidewater_program::{Allowance, Encryption, Job, Plan, compile_within, limits::MAX_SEATS};

const PRIME: u128 = MODULUS.prime();
const MOST_NOISE: i128 = NOISE_BOUND as i128 * MAX_SEATS as i128;

pub fn plan(job: Job, banks: usize, encryption: Encryption) -> Plan {
    compile_within(job.into(), banks, Allowance { encryption, ..Allowance::default() }).unwrap()
}

fn clearing_job(level: Disclosure, cells: usize, groups: usize, seats: usize) -> Job {
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let group_of = (0..cells).map(|cell| (cell % groups) as u32).collect();
    let job = clearing(level, labels(cells), labels(groups), group_of, vec![1000; cells]);
    with_filers(job, level, &register(seats))
}

/// A row of filers' figures up to `bound` in size, whose total is also needed with more digits.
fn one_row(bound: i128, len: usize, seats: usize) -> Plan {
    let source = format!(
        "axis filer  axis k = {len}  input own: integer in 0 .. 9
         input held[k] from filer: integer in -{bound} .. {bound}
         output total[k]: integer = sum(held, filer)
         output scaled[k]: integer = sum(held, filer) * sum(own, bank) * 1000"
    );
    plan(with_seats(&source, seats), 4, Encryption::Always)
}

#[test]
fn the_clearing_job_is_exact_at_every_level() {
    let books: Books = (0..7).map(|bank| Some(vec![bank * 100 - 200; 12])).collect();
    let mut largest = vec![0; 12];
    largest[5] = -FILER_GROSS_BOUND;
    let filed = vec![largest, Vec::from_iter(-6..6), vec![FILER_GROSS_BOUND / 12; 12]];
    for level in Disclosure::ALL {
        let job = clearing_job(level, 12, 3, MAX_SEATS);
        let expected = plan(job.clone(), 7, Encryption::Never).evaluate_with_filers(&books, &filed);
        let plan = plan(job, 7, Encryption::Always);
        assert_eq!(plan.evaluate_with_filers(&books, &filed), expected);
        let setup = Setup { filed: filed.clone(), noise: -MOST_NOISE, ..Setup::default() };
        assert_eq!(run(&plan, &books, &setup).outcome, expected, "{level}");
    }
}

/// Rows and uses of any width, with and without screens, against the same program in plain integers.
#[test]
fn random_sums_over_filers_are_exact() {
    let (mut limbed, mut screened) = (0, 0);
    for seed in 0..60 {
        let mut rng = crate::harness::rng(seed);
        let (bound, scale) = (1i128 << rng.random_range(1..40), 1i128 << rng.random_range(0..20));
        let (low, seats) = (if rng.random() { -bound } else { 0 }, 1 << rng.random_range(2..10));
        let rows: [(&str, &dyn Fn(i128) -> i128); 4] = [
            ("held", &|it| it),
            ("held * held", &|it| it * it),
            ("abs(held) - 7", &|it| it.abs() - 7),
            ("held * 65521", &|it| it * 65521),
        ];
        let (row, of) = rows[rng.random_range(0..rows.len())];
        let source = format!(
            "axis filer  axis k = 4  input own: integer in 0 .. 9
             input held[k] from filer: integer in {low} .. {bound}
             let pool = sum({row}, filer)
             output scaled[k]: integer = pool * sum(own, bank) * {scale}
             output flag[k]: integer = select(pool > {bound}, 1, 0)
             output size[k]: integer = abs(sum(held, filer)) when pool > {bound}"
        );
        let (encryption, has_screens) = (Encryption::Always, rng.random());
        let allowance =
            Allowance { encryption, has_screens, least_screened: 1, ..Allowance::default() };
        let plan = compile_within(with_seats(&source, seats).into(), 4, allowance).unwrap();
        limbed += usize::from(plan.for_filers().unwrap().shared().len() > 2);
        screened += usize::from(plan.has_screens());

        let book = |_| vec![low, bound, 0, rng.random_range(low..=bound)];
        let filed = Vec::from_iter((0..4).map(book));
        let sums = |of: &dyn Fn(i128) -> i128| {
            [0, 1, 2, 3].map(|k| filed.iter().map(|it| of(it[k])).sum::<i128>())
        };
        let (pools, nets) = (sums(of), sums(&|it| it));
        let noise = [-MOST_NOISE, MOST_NOISE, rng.random_range(-99..99)][rng.random_range(0..3)];
        let setup = Setup { filed, noise, seed, ..Setup::default() };
        let outcome = run(&plan, &vec![Some(vec![2]); 4], &setup).outcome;
        assert_eq!(values(&outcome, "scaled"), shown(pools.map(|it| it * 8 * scale)), "{source}");
        assert_eq!(
            values(&outcome, "flag"),
            shown(pools.map(|it| i128::from(it > bound))),
            "{source}"
        );
        let sizes = [0, 1, 2, 3].map(|k| (pools[k] > bound).then_some(nets[k].abs()));
        assert_eq!(values(&outcome, "size"), sizes, "{source}");
    }
    assert!(limbed > 2 && screened > 2, "{limbed} had limbs, and {screened} screens");
}

/// The rows have one digit, fill the room, just miss it, and take three limbs.
#[test]
fn totals_at_their_bounds_are_exact_under_the_most_noise_and_any_borrow() {
    let room = (PRIME.pow(3) * (PRIME - (1 << 15))) as i128;
    for (bound, rows) in [(9, 1), ((room - 1) / 4, 1), (room / 4 + 1, 2), (1 << 80, 3)] {
        let plan = one_row(bound, 3, 2);
        assert_eq!(plan.for_filers().unwrap().shared().len(), rows, "{bound}");
        // The mask's second digit has five digits of precision, unless the result has more.
        let edges = [0, (1 << 15) - 1, 1 << 15, PRIME - 1];
        let fixed = edges.map(|digit| Masks::Fixed((0..8).map(|at| digit * PRIME.pow(at)).sum()));
        for masks in fixed.into_iter().chain([Masks::Random]) {
            for noise in [-MOST_NOISE, 0, MOST_NOISE] {
                let filed = vec![vec![-bound, -1, bound]; 2];
                let setup = Setup { filed, masks, noise, ..Setup::default() };
                let outcome = run(&plan, &vec![Some(vec![2]); 4], &setup).outcome;
                assert_eq!(values(&outcome, "total"), shown([-2 * bound, -2, 2 * bound]));
                assert_eq!(values(&outcome, "scaled")[2], Some(16_000 * bound));
            }
        }
    }
}

/// The noise of a total would give the sum of the keys away, and with one filer its book.
#[test]
fn every_digit_that_rounding_opens_is_masked() {
    let plan = one_row(1 << 50, 2000, 1);
    let setup = Setup { filed: vec![vec![0; 2000]], noise: 5, ..Setup::default() };
    let run = run(&plan, &vec![Some(vec![2]); 4], &setup);
    let opened = run.steps[0].iter().find(|column| column.modulus() == MODULUS).unwrap();
    for plane in opened.view().planes() {
        let mut counts = [0; 8];
        plane.iter().for_each(|digit| counts[usize::from(digit >> 13)] += 1);
        assert!(counts.iter().all(|count| (170..330).contains(count)), "{counts:?}");
    }
}

/// Such limbs add up to the true row, but their totals wrap round in an entry of the cipher.
#[test]
fn limbs_that_are_too_large_fail_in_the_first_part_and_in_the_last() {
    let (len, challenge) = (33_000, [1; 32]);
    let plan = one_row(1 << 80, len, 2).for_filers().unwrap();
    let figure = (5 << 62) + (6 << 31) + 7;
    let mut witness = plan.witness(&vec![figure; len], [0; 32]);
    let arrays = [witness.first(), witness.second(challenge)].concat();
    let holds =
        |arrays: &[Column]| plan.residuals(arrays, challenge).relations.iter().all(Column::is_zero);
    assert!(holds(&arrays));
    let is_top_limb = |array: &Column| array.len() == len && array.get(0).to_i128() == Some(5);
    let top_limb = arrays.iter().position(is_top_limb).unwrap();
    let modulus: Modulus = arrays[top_limb].modulus();
    for at in [0, len - 1] {
        for digit in ENTRY.digits()..modulus.digits() {
            let mut forged = arrays.clone();
            forged[top_limb].set(at, modulus.unsigned(5 + PRIME.pow(digit as u32)));
            assert!(!holds(&forged), "digit {digit} of entry {at}");
        }
    }
}

#[test]
fn a_long_book_among_many_members_is_encrypted_and_no_other() {
    let filers = |cells, banks| {
        let job = clearing_job(Disclosure::Groups, cells, cells / 100, MAX_SEATS);
        plan(job, banks, Encryption::IfShorter).for_filers().unwrap()
    };
    let standard = filers(200_000, 100);
    assert!(standard.is_encrypted());
    // The cells' total has no room with so many seats, and needs none. Only the squares have limbs.
    assert_eq!(standard.shared().len(), 6);
    assert!(standard.packet_len() < 12_000_000, "{}", standard.packet_len());
    let is_told = |banks| {
        let job = clearing_job(Disclosure::Groups, 20_000, 200, 10);
        plan(job, banks, Encryption::IfShorter).explain().contains("also rests on Ring-LWE")
    };
    assert!(is_told(16) && !is_told(15));
    assert!(filers(20_000, 16).is_encrypted());
    assert!(!filers(200_000, 15).is_encrypted() && !filers(1000, 100).is_encrypted());

    let source = "axis filer  input own: field  input held from filer: field
                  output total: field = sum(held, filer)";
    let wrapping = plan(with_seats(source, 2), 16, Encryption::Always);
    assert!(!wrapping.for_filers().unwrap().is_encrypted());
}
