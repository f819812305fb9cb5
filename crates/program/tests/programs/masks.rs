//! Every digit that a program opens has a mask of its own, entry by entry.
//!
//! A program runs several times on the same books. A digit with no mask then stands still, and two under one mask move
//! together. Unlike the tests in `privacy`, this finds a single entry, and works over the real primes. Each test
//! also spoils one entry of each kind of stock in turn, and the check must find that.

use crate::encrypted;
use crate::filers::with_seats;
use crate::harness::{Books, Run, Setup, job, plan, run, thrifty};
use crate::screens::screened;
use crate::stock::{Masks, items};
use tidewater_algebra::ring::{Column, Draws};
use tidewater_program::{Encryption, Item, Plan, keys};

/// Chance then hardly has two decimal digits move together.
const RUNS: usize = 12;
/// A digit may move by this much under a fixed mask, through a carry or a count that depends on other masks.
const NEAR: i128 = 16;
/// The power of ten above the squares that are rounded here.
const ROUNDED: i128 = 100_000_000;

/// A fault in the first entries of each batch of one item.
#[derive(Clone, Copy, Debug)]
pub enum Plant {
    /// One entry is the same in every run, as a zero would be.
    Known(Item),
    /// Two entries are the same.
    Reused(Item),
}

impl Plant {
    /// Spoils a batch, if it is of that item. Results stay right.
    pub fn spoil(self, item: Item, columns: &mut [Column]) {
        let (place, source) = match self {
            Self::Known(own) if own == item => {
                (0, items(item, 1, Masks::Random, &mut Draws::new([0; 32])))
            }
            Self::Reused(own) if own == item => (1.min(columns[0].len() - 1), columns.to_vec()),
            _ => return,
        };
        columns
            .iter_mut()
            .zip(source)
            .for_each(|(column, source)| column.set(place, source.get(0)));
    }
}

/// How the opened digits behave from run to run.
#[derive(Debug, PartialEq)]
struct View {
    /// The place and the value of each that stands still.
    still: Vec<(usize, i128)>,
    /// How many pairs of the others move together.
    pairs: usize,
}

/// Each digit of these columns, with its base.
///
/// A rounding's mask is decimal below `ROUNDED`, so a value that may be one also gives its last decimal digit, spread
/// out so that none is near another, and the digits of what lies above.
fn digits(columns: &[Column]) -> Vec<(i128, i128)> {
    let mut digits = Vec::new();
    for column in columns {
        let (prime, places) = (column.modulus().prime() as i128, column.modulus().digits());
        for value in (0..column.len()).map(|at| column.get(at)) {
            digits.extend((0..places).map(|place| (value.digit(place) as i128, prime)));
            if let Some(whole) = value.to_u128().filter(|_| places == 6).map(|whole| whole as i128)
            {
                digits.push((whole % 10 * 100, 1000));
                digits.extend(
                    (0..4).map(|place| (whole / ROUNDED / prime.pow(place) % prime, prime)),
                );
            }
        }
    }
    digits
}

/// A program.
struct Case(Plan);

/// The banks' books, the filers', and the noise in their total.
type Secrets = (Books, Vec<Vec<i128>>, i128);

impl Case {
    fn run(&self, (books, filed, noise): &Secrets, plant: Option<Plant>, seed: u64) -> Run {
        run(
            &self.0,
            books,
            &Setup { seed, plant, filed: filed.clone(), noise: *noise, ..Setup::default() },
        )
    }

    fn view(&self, secrets: &Secrets, plant: Option<Plant>) -> View {
        let opened = |seed| digits(&self.run(secrets, plant, seed).steps.concat());
        let runs = Vec::from_iter((0..RUNS as u64).map(opened));
        let (mut still, mut moving) = (Vec::new(), Vec::new());
        for (place, &(first, base)) in runs[0].iter().enumerate() {
            let shift = |run: &Vec<(i128, i128)>| {
                (run[place].0 - first + base / 2).rem_euclid(base) - base / 2
            };
            let moves = Vec::from_iter(runs[1..].iter().map(shift));
            if moves.iter().all(|shift| shift.abs() <= NEAR) {
                still.push((place, first));
            } else {
                // A mask may be added to one value and taken from another.
                moving.push(Vec::from_iter(moves.iter().map(|shift| -shift)));
                moving.push(moves);
            }
        }
        moving.sort_unstable();
        let is_near = |one: &i128, other: &i128| (one - other).abs() <= NEAR;
        let twins = |(at, own): (usize, &Vec<i128>)| {
            let later = moving[at + 1..].iter().take_while(|other| is_near(&own[0], &other[0]));
            later
                .filter(|other| own.iter().zip(*other).all(|(one, other)| is_near(one, other)))
                .count()
        };
        View { still, pairs: moving.iter().enumerate().map(twins).sum() }
    }

    /// No two digits move together, and each plant shows.
    fn sound_view(&self, secrets: &Secrets) -> View {
        let sound = self.view(secrets, None);
        assert_eq!(sound.pairs, 0);
        let used = self.run(secrets, None, 0).used;
        let plants = used.iter().flat_map(|(item, _)| [Plant::Known(item), Plant::Reused(item)]);
        let is_missed = |plant: &Plant| {
            let View { still, pairs } = self.view(secrets, Some(*plant));
            still.len() == sound.still.len() && pairs == 0
        };
        let missed = Vec::from_iter(plants.filter(is_missed));
        assert!(used.bytes() > 0 && missed.is_empty(), "{missed:?}");
        sound
    }

    /// Both secrets give the same outputs, so whatever stands still must be the same.
    fn assert_alike(&self, [one, other]: [Secrets; 2]) {
        assert_eq!(self.sound_view(&one), self.view(&other, None));
    }
}

/// The flags `up` of four entries, of which three are 1, and then this output of the secrets `b`.
fn assert_hidden_behind_a_screen(output: &str, secrets: [[i128; 4]; 2]) {
    let source = format!(
        "axis i = 4  input x[i]: integer in -9 .. 9  input y[i]: integer in -4000 .. 4000
         let b = sum(y, bank)  let up = sum(x, bank) > 0  output is_up[i]: integer = up
         output out[i]: integer = {output}"
    );
    let plan = screened(job(&source), 2, 2);
    assert!(plan.has_screens());
    let books = |b| vec![Some([[1, 2, -3, 4], b].concat()), None];
    Case(plan).assert_alike(secrets.map(|b| (books(b), Vec::new(), 0)));
}

#[test]
fn each_entry_behind_a_screen_has_masks_of_its_own() {
    assert_hidden_behind_a_screen("up and b * b > 900", [[31, 5, 7, -999], [-4000, -30, 3999, 77]]);
}

#[test]
fn each_digit_that_a_screened_rounding_drops_has_a_mask_of_its_own() {
    let secrets = [[1001, 32, 7, -2999], [-1413, -44, 3999, 2829]];
    assert_hidden_behind_a_screen("significant(b * b, 1) when up", secrets);
}

/// The limits take both classes of window. Each figure is over its limit by another digit than its twin is.
#[test]
fn each_round_of_a_deep_window_has_masks_of_its_own() {
    let source = "axis i = 6  input x[i]: integer in -100_000_000_000_000_000 .. 100_000_000_000_000_000
                  output out[i]: integer = abs(sum(x, bank)) > select(index(i) < 3, 1000, 10_000_000_000)";
    let plan = thrifty(&plan(job(source), 1));
    assert_eq!(
        plan.cost().demand.get(Item::Blinded { modulus: plan.base(), degree: 1, paired: false }),
        6
    );
    let [square, cube] = [2, 3].map(|power| 65521i128.pow(power));
    let secrets = [
        [1001, cube, 0, cube, -10_000_000_001, 7],
        [square, -5000, -1000, 1 << 40, -cube, 1 << 33],
    ];
    Case(plan).assert_alike(secrets.map(|book| (vec![Some(book.into())], Vec::new(), 0)));
}

#[test]
fn each_lifted_flag_has_a_mask_of_its_own() {
    let source = "axis i = 3  input x[i]: integer in -9 .. 9
                  output out: integer = sum(select(sum(x, bank) > 0, 1_000_000_000, 0))";
    let plan = thrifty(&plan(job(source), 1));
    assert!(plan.cost().demand.iter().any(|(item, _)| matches!(item, Item::Parity(_))));
    let secrets = [[1, -2, 0], [0, -9, 9]];
    Case(plan).assert_alike(secrets.map(|book| (vec![Some(book.into())], Vec::new(), 0)));
}

#[test]
fn each_entry_of_an_encrypted_total_has_masks_of_its_own() {
    let source = "axis filer  axis k = 3  input own: integer in 0 .. 9
                  input held[k] from filer: integer gross 1_000_000_000_000
                  output large[k]: integer = sum(held, filer) > sum(own, bank)";
    let with = |book: [i128; 3], noise| (vec![Some(vec![2]); 4], vec![book.into()], noise);
    Case(encrypted::plan(with_seats(source, 2), 4, Encryption::Always))
        .assert_alike([with([9, 0, 10], 5), with([1 << 38, -77, 123_456_789_012], -9000)]);
}

/// Only the padded outputs stand still.
#[test]
fn each_step_of_matching_keys_has_masks_of_its_own() {
    let source = "axis row secret 2  input amount[row]: integer in -1000 .. 1000
                  private output hit[bank, row]: integer = matched(amount, row) > 10";
    let case = Case(plan(job(source), 2));
    let book = |numbers| Some([3, 9].into_iter().chain(keys::figures(numbers)).collect());
    let view = case.sound_view(&(vec![book(&[0, 5]), book(&[5, 1 << 40])], Vec::new(), 0));
    assert_eq!(view.still.len(), case.0.output_len());
}
