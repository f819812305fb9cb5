//! Refuses rows of totals that nothing marks, where their amounts leave no room for chance.
//!
//! Trades of 1m, 1m and 2m are common. But if the first or last row of most entries is the sum of
//! the others, and not for being round, then it is their total.

use super::{Origin, subtotals::Sum};
use crate::rounding::{FINE, Unrounded};
use foldhash::HashMap;

/// How many entries with several rows are kept. The input is judged by those.
const MAX_ENTRIES: usize = 1 << 16;
/// Sums are taken for totals if chance would give them about once in 2 to this power.
const SURE_BITS: u32 = 10;

/// Where a row is, and its [fine](Unrounded::fine) amount.
type Row = (Origin, i128);

struct Entry {
    first: Row,
    /// Those between the first and the last.
    between: Sum,
    last: Row,
    /// The amounts right after the first row, and right before the last.
    inner: [i128; 2],
    /// The largest number of units that divides each row.
    step: u128,
}

#[derive(Default)]
pub(super) struct Unmarked(HashMap<usize, Entry>);

impl Unmarked {
    /// Takes in a row that is not its entry's first. `before` is the entry's last row, and what the
    /// entry held after that.
    pub fn note(&mut self, position: usize, before: (Origin, Unrounded), row: (Origin, Unrounded)) {
        let [before, last] = [before, row].map(|(origin, amount)| (origin, amount.fine()));
        if let Some(entry) = self.0.get_mut(&position) {
            entry.between.add(entry.last.1);
            (entry.inner[1], entry.last) = (entry.last.1, last);
            entry.step = common_step(entry.step, units(last.1));
        } else if self.0.len() < MAX_ENTRIES {
            let inner = [last.1, before.1];
            let step = common_step(units(before.1), units(last.1));
            self.0.insert(
                position,
                Entry { first: before, between: Sum::default(), last, inner, step },
            );
        }
    }

    /// The first row that is a total, if there are such rows.
    pub fn first_total(&self) -> Option<Origin> {
        let (mut totals, mut bits, mut misses) = (Vec::new(), 0, 0);
        for &Entry { first, between, last, inner, step } in self.0.values() {
            let ends = [(last, first.1, inner[1]), (first, last.1, inner[0])];
            let total = ends.into_iter().find(|(total, other, _)| {
                let mut others = between;
                others.add(*other);
                total.1 != 0 && others.is(total.1)
            });
            let is_equal = |a: i128, b: i128| a.abs_diff(b) < FINE.unsigned_abs();
            match total {
                // Two equal rows say nothing either way, also beside a trade and its reversal.
                Some((total, far, near)) if is_equal(total.1, far) || is_equal(total.1, near) => {}
                Some((total, ..)) => {
                    bits +=
                        units(total.1).checked_div(step).and_then(u128::checked_ilog2).unwrap_or(0);
                    totals.push(total.0);
                }
                None => misses += 1,
            }
        }
        totals.iter().copied().min().filter(|_| totals.len() > misses && bits >= SURE_BITS)
    }
}

/// The size of a fine amount, to the nearest unit.
fn units(fine: i128) -> u128 {
    (fine.unsigned_abs() + FINE.unsigned_abs() / 2) / FINE.unsigned_abs()
}

fn common_step(mut step: u128, mut rest: u128) -> u128 {
    while rest != 0 {
        (step, rest) = (rest, step % rest);
    }
    step
}
