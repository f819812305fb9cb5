//! Finds the rows whose amount is the sum of a run of rows beside them, and says how unlikely each
//! is to be so by chance. The time is linear in the rows.

use super::subtotals::Sum;
use crate::rounding::FINE;
use foldhash::HashMap;
use std::ops::Range;

/// Runs of up to this many rows are found even if their sum was rounded by itself.
const SHORT_RUN: usize = 6;
/// How many rows at each end of a run are looked at for its roundness.
const SAMPLED: usize = 8;
/// A factor below this, which a sum shares with one of its rows, may be luck.
const LUCKY_FACTOR: u64 = 512;
/// How many running sums are remembered. A longer run is found if it starts where a cell's rows
/// do, or after the last sum.
const MAX_SLOTS: usize = 1 << 14;

/// A row that may be a subtotal.
#[derive(Clone, Copy)]
pub(super) struct Found {
    /// The row's place among the amounts.
    pub at: usize,
    /// Chance would give such a sum about once in 2 to this power.
    pub bits: f32,
}

/// Visits each of `amounts` that sums two or more right above or below it. `is_negated(at)` says whether
/// the side has reversed the amount at that place, and `is_cut(at)` whether a group of rows is known to
/// end before it.
pub(super) fn sums_of_runs(
    amounts: &[i128],
    is_negated: impl Fn(usize) -> bool,
    is_cut: impl Fn(usize) -> bool,
    mut visit: impl FnMut(Found),
) {
    sums_beside(amounts, 1, &is_cut, |own, _| visit(own));
    // A report may add up both sides as they are written. A sum of the other side alone is a closing trade.
    let turns =
        Vec::from_iter((1..amounts.len()).filter(|at| is_negated(at - 1) != is_negated(*at)));
    if turns.is_empty() {
        return;
    }
    let written =
        |(at, own): (usize, &i128)| if is_negated(at) { own.wrapping_neg() } else { *own };
    sums_beside(
        &Vec::from_iter(amounts.iter().enumerate().map(written)),
        1,
        &is_cut,
        |own, run| {
            let next_turn = turns.get(turns.partition_point(|at| *at <= run.start));
            if next_turn.is_some_and(|at| *at < run.end) {
                visit(own);
            }
        },
    );
}

/// Visits each of `amounts` that offsets two or more right above or below it, as a closing trade does.
pub(super) fn offsets_of_runs(
    amounts: &[i128],
    is_cut: impl Fn(usize) -> bool,
    mut visit: impl FnMut(Found),
) {
    sums_beside(amounts, -1, is_cut, |own, _| visit(own));
}

/// Visits the amounts that are `sign` times the sum of a run, as they are given. Each sum comes with the places of its run.
fn sums_beside(
    amounts: &[i128],
    sign: i128,
    is_cut: impl Fn(usize) -> bool,
    mut visit: impl FnMut(Found, Range<usize>),
) {
    sums_below(amounts, sign, &is_cut, &mut visit);
    let reversed: Vec<_> = amounts.iter().rev().copied().collect();
    let len = amounts.len();
    sums_below(
        &reversed,
        sign,
        |at| is_cut(len - at),
        |own, run| visit(Found { at: len - 1 - own.at, ..own }, len - run.end..len - run.start),
    );
}

/// The same for sums that stand below their rows.
fn sums_below(
    amounts: &[i128],
    sign: i128,
    is_cut: impl Fn(usize) -> bool,
    mut visit: impl FnMut(Found, Range<usize>),
) {
    let mut running = Vec::with_capacity(amounts.len() + 1);
    // Where each running sum was last seen. A run adds up to the difference of two such sums.
    let slots_len = if amounts.len() > SHORT_RUN { (amounts.len() * 64).min(MAX_SLOTS) } else { 1 };
    let mut slots = vec![0u32; slots_len];
    let slot = |sum: i128| {
        let hash = (sum as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((hash * slots_len as u64) >> 32) as usize
    };
    let (mut sum, mut group, mut after_sum) = (0i128, 0, 0);
    for (at, &own) in amounts.iter().enumerate() {
        running.push(sum);
        let amount = own.wrapping_mul(sign);
        let wanted = sum.wrapping_sub(amount);
        let fits = |start: &usize| {
            let rows = at - start;
            // The first comparison is quick, and nearly always settles it.
            running[*start].abs_diff(wanted) <= u128::from(rows as u64 * FINE as u64)
                && rows > 1
                && Sum { rows: rows as u32, amount: sum.wrapping_sub(running[*start]) }.is(amount)
        };
        let known = [group, after_sum, 0].into_iter().find(fits);
        let any =
            || (at.saturating_sub(SHORT_RUN)..at).chain([slots[slot(wanted)] as usize]).find(fits);
        if let Some(start) = known.or_else(any) {
            let run = &amounts[start..at];
            // A run that may start anywhere has had a chance at each length.
            let tries = if known.is_some() { 1.0 } else { (run.len() as f32).sqrt() };
            let off = running[start].abs_diff(wanted);
            let bits = rarity(amount, run, off) - tries.log2();
            if bits > 0.0 {
                after_sum = at + 1;
                visit(Found { at, bits }, start..at);
            }
        }
        slots[slot(sum)] = at as u32;
        sum = sum.wrapping_add(own);
        if at + 1 < amounts.len() && is_cut(at + 1) {
            group = at + 1;
        }
    }
}

/// The row at either end of a cell's amounts that is their total. If several rows at one end add up
/// to the others, as sums by desk that were appended do, it is one of those.
pub(super) fn total_of_all(amounts: &[i128]) -> Option<Found> {
    let total = amounts.iter().fold(0i128, |sum, amount| sum.wrapping_add(*amount));
    let (len, mut head) = (amounts.len(), 0i128);
    let (cut, off) = (1..len).find_map(|cut| {
        head = head.wrapping_add(amounts[cut - 1]);
        let tail = total.wrapping_sub(head);
        let rows = Sum { rows: cut.max(len - cut) as u32, amount: head };
        (cut * 2 != len && head != 0 && rows.is(tail)).then_some((cut, head.abs_diff(tail)))
    })?;
    let (sums, run) = if cut * 2 < len { (0..cut, cut..len) } else { (cut..len, 0..cut) };
    let tries = if sums.len() == 1 { 1.0 } else { len as f32 };
    let found = sums.take(SAMPLED).map(|at| Found {
        at,
        bits: rarity(amounts[at], &amounts[run.clone()], off) - tries.log2(),
    });
    found.max_by(|one, other| one.bits.total_cmp(&other.bits)).filter(|own| own.bits > 0.0)
}

/// One of a cell's subtotals, if its amounts are nothing but runs that each have their sum, and
/// perhaps a total. Its bits are those of all the sums, so that many round ones count too.
pub(super) fn subtotals_throughout(amounts: &[i128]) -> Option<Found> {
    let reversed: Vec<_> = amounts.iter().rev().copied().collect();
    let above =
        || runs_with_sums(&reversed).map(|own| Found { at: amounts.len() - 1 - own.at, ..own });
    runs_with_sums(amounts).or_else(above)
}

/// The same for sums that stand below their rows.
fn runs_with_sums(amounts: &[i128]) -> Option<Found> {
    // By the running sum, each place above which all rows are such runs, with the running gross and
    // the bits of those runs.
    let mut starts = HashMap::from_iter([(0i128, (0, 0u128, 0f32))]);
    let (mut sum, mut gross, mut found) = (0i128, 0u128, None);
    for (at, &amount) in amounts.iter().enumerate() {
        let start = starts.get(&sum.wrapping_sub(amount)).filter(|(start, ..)| *start < at);
        let of_run = start.map(|&(start, gross_above, bits)| {
            // Rows that offset each other come near any amount again and again.
            let tries = gross.wrapping_sub(gross_above) as f32 / amount.unsigned_abs() as f32;
            bits + rarity(amount, &amounts[start..at], 0) - tries.log2()
        });
        let is_total = at + 1 == amounts.len() && sum == amount.wrapping_mul(2);
        let of_all = found.filter(|_| is_total);
        found = of_run.map(|bits| Found { at, bits }).or(of_all);
        (sum, gross) = (sum.wrapping_add(amount), gross.wrapping_add(amount.unsigned_abs()));
        if let Some(bits) = of_run {
            starts.insert(sum, (at + 1, gross, bits));
        }
    }
    found.filter(|own| own.bits > 0.0)
}

/// The bits of a sum that chance would have to get right. `off` is by how much it misses its rows.
///
/// Round amounts leave few, and so do multiples of one price. A sum that repeats one of its rows,
/// beside a trade and its reversal, leaves none.
pub(crate) fn rarity(sum: i128, run: &[i128], off: u128) -> f32 {
    let (head, tail) = run.split_at(run.len().min(SAMPLED));
    let own = units(sum.unsigned_abs());
    let least = 2 * units(off) + 1;
    // What divides the sum and all rows, and the most that divides it and any one.
    let (mut size, mut common, mut step) = (own, own, least);
    for row in head.iter().chain(tail.iter().rev().take(SAMPLED)) {
        size = size.min(units(sum.abs_diff(*row)).saturating_mul(4));
        let shared = common_step(own, units(row.unsigned_abs()));
        (common, step) = (common_step(shared, common), step.max(shared));
        if size <= step {
            return 0.0;
        }
    }
    // Long numbers share small factors by luck, and those make no sum likelier.
    let common = common.max(least);
    let is_luck = step / common < LUCKY_FACTOR && size / common > LUCKY_FACTOR.pow(2);
    (size as f32 / if is_luck { common } else { step } as f32).log2()
}

/// The bits of a total beyond what divides all of its rows. Unlike [`rarity`] it counts the small
/// factors that the total shares with single rows, which among many rows is luck.
pub(super) fn bits_among(total: i128, rows: &[i128]) -> f32 {
    let own = units(total.unsigned_abs());
    let common = rows.iter().fold(own, |step, row| common_step(units(row.unsigned_abs()), step));
    (own as f32 / common as f32).log2()
}

/// The bits of an amount without its last zeros.
pub(super) fn significant_bits(amount: i128) -> f32 {
    let own = units(amount.unsigned_abs());
    (own as f32 / common_step(own, 10u64.pow(19)) as f32).log2()
}

/// A fine amount to the nearest unit.
fn units(fine: u128) -> u64 {
    const UNIT: u64 = FINE as u64;
    match u64::try_from(fine) {
        Ok(fine) => fine.saturating_add(UNIT / 2) / UNIT,
        Err(_) => (fine / u128::from(UNIT)).try_into().unwrap_or(u64::MAX),
    }
}

fn common_step(mut step: u64, mut rest: u64) -> u64 {
    while rest != 0 {
        (step, rest) = (rest, step % rest);
    }
    step
}
