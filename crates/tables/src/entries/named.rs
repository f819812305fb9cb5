//! Refuses a row of totals that would become a secret key, such as `Gesamtergebnis`.
//!
//! A catalogue refuses such a label, and so do check digits. Where any text is a key, only the row's
//! amount can show what it is, weighed against the rows whose keys could as well be a total's.

use super::{
    runs::{Found, bits_among, rarity, significant_bits, subtotals_throughout, sums_of_runs},
    subtotals::{Sum, refusal},
    unmarked::{ROUND_BITS, WAYS_BITS, beyond_chance, may_be_total},
};
use crate::{
    Error, ids::Ids, rounding::Unrounded, rows::Rows, secret::Wording, sheet::Sheet, sides::Signed,
};

/// By how much the bar rises for a list of names, so that hardly any sound one is refused.
const NAME_BITS: f32 = 1.0;
/// By how much it falls for the first and the last row, which seldom total all others by chance.
const END_BITS: f32 = 2.0;
/// One invoice may replace a few others. From this length on, a code does not excuse the total of a whole list.
const CODED_LIST: usize = 5;
/// By how much the bar rises for that.
const CODE_BITS: f32 = 2.0;
/// From this length on, a list is unlikely to have a row as large as all others together.
const LONG_LIST: usize = 8;

/// A table's rows that are not zero.
#[derive(Default)]
pub(super) struct Named {
    offsets: Vec<usize>,
    /// In [fine](crate::rounding::Unrounded::fine) parts.
    amounts: Vec<i128>,
    is_negated: Vec<bool>,
    wordings: Vec<Wording>,
    /// The rows that repeat the one above, with its key and one more word, as `Acme Total` does.
    echoes: Vec<usize>,
    last_key: String,
    /// The sum of the rows that were set aside, which a grand total has too.
    aside: i128,
}

impl Named {
    /// `column` has the row's key.
    pub fn note(&mut self, rows: &Rows, column: usize, Signed { value, is_negated }: Signed) {
        let (key, amount) = (rows.field(column), value.fine());
        if amount == 0 {
            return;
        }
        let added = key.strip_prefix(&self.last_key).and_then(|rest| rest.strip_prefix(' '));
        let is_echo = added.is_some_and(|word| word.chars().all(char::is_alphabetic));
        self.echoes.extend(
            (is_echo && self.amounts.last() == Some(&amount)).then_some(self.amounts.len()),
        );
        key.clone_into(&mut self.last_key);
        self.offsets.push(rows.offset);
        self.amounts.push(amount);
        self.is_negated.push(is_negated);
        self.wordings.push(Wording::of(key));
    }

    pub fn note_aside(&mut self, amount: Unrounded) {
        self.aside = self.aside.wrapping_add(amount.fine());
    }

    pub fn check(&self, sheet: &Sheet, column: usize, ids: &mut Ids) -> Result<(), Error> {
        let refuse = |at: usize| Err(refusal(sheet, sheet.places[column][0], self.offsets[at]));
        // A grand total may have the count of its rows where they have their numbers.
        let len = self.amounts.len();
        let ends = [0, len.saturating_sub(1)].into_iter().filter(|_| len >= CODED_LIST);
        let end = beyond_chance(ends.filter_map(|at| self.grand_total(at)).collect(), 2, CODE_BITS);
        if let Some(at) = end.filter(|at| may_be_total(ids.of(self.offsets[*at]))) {
            return refuse(at);
        }
        if self.wordings.iter().all(|own| *own == Wording::Code) {
            return Ok(());
        }
        let mut bits = vec![0f32; self.amounts.len()];
        let mut raise = |own: Found| bits[own.at] = own.bits.max(bits[own.at]);
        sums_of_runs(&self.amounts, |at| self.is_negated[at], |_| false, &mut raise);
        subtotals_throughout(&self.amounts).into_iter().for_each(raise);
        // Ids take another pass, which most tables are spared.
        let first = self
            .first_total(&bits, |_| true)
            .and_then(|_| self.first_total(&bits, |at| may_be_total(ids.of(self.offsets[at]))));
        first.map_or(Ok(()), refuse)
    }

    /// The evidence that the first or the last row has the net or the gross of all others.
    fn grand_total(&self, at: usize) -> Option<Found> {
        let (own, len) = (self.amounts[at], self.amounts.len());
        let others = if at == 0 { &self.amounts[1..] } else { &self.amounts[..at] };
        let sum =
            |of: fn(i128) -> i128| others.iter().fold(0i128, |sum, it| sum.wrapping_add(of(*it)));
        let net = sum(|it| it);
        let mut sums = [net, net.wrapping_add(self.aside), sum(i128::wrapping_abs)].into_iter();
        let sum = sums.find(|amount| Sum { rows: len as u32, amount: *amount }.is(own))?;
        let is_largest = others.iter().all(|it| it.unsigned_abs() < own.unsigned_abs());
        let bits = match len {
            2 if sum == net => Some(significant_bits(own)).filter(|bits| *bits > ROUND_BITS)?,
            LONG_LIST.. if is_largest => bits_among(own, others) + WAYS_BITS,
            _ => rarity(own, others, sum.abs_diff(own)),
        };
        (bits > 0.0).then_some(Found { at, bits })
    }

    /// `bits` has the evidence that each row sums a run. `lacks_id` says whether its other columns leave it open.
    fn first_total(&self, bits: &[f32], mut lacks_id: impl FnMut(usize) -> bool) -> Option<usize> {
        let len = self.amounts.len();
        let open = Vec::from_iter(
            (0..len).filter(|at| self.wordings[*at] != Wording::Code && lacks_id(*at)),
        );
        let ends = open.first().into_iter().chain(open.last());
        // Two rows with one amount show a total only if the other has a code.
        let ends = ends.filter(|at| [0, len - 1].contains(at) && (len > 2 || open.len() < len));
        let of_all = ends.copied().find_map(|at| self.grand_total(at));
        let is_marked = |at: &usize| self.wordings[*at] == Wording::Marked;
        let is_sum = |at: &usize| bits[*at] > 0.0 || self.echoes.binary_search(at).is_ok();
        // Firms may be called so too, and a few of them have round sums by chance.
        let (sums, others): (Vec<_>, Vec<_>) =
            open.iter().copied().filter(is_marked).partition(is_sum);
        let is_sure = |at: &usize| {
            sums.len() > 1
                || len < LONG_LIST
                || bits[*at] > ROUND_BITS
                || of_all.is_some_and(|own| own.at == *at)
        };
        let marked = sums.first().copied().filter(|at| sums.len() >= others.len() && is_sure(at));
        // The only name among codes stands out as much, where it totals them all.
        let odd = of_all.filter(|_| open.len() == 1).map(|own| own.at);
        let choices = if open.len() * 2 < len { 0.0 } else { NAME_BITS };
        let found = Vec::from_iter(open.iter().map(|&at| Found { at, bits: bits[at] - WAYS_BITS }));
        // A pivot table repeats each key that has one row, in any language. Flags repeat by themselves.
        let echoes =
            Vec::from_iter(self.echoes.iter().copied().filter(|at| open.binary_search(at).is_ok()));
        let vary = echoes.iter().any(|at| self.amounts[*at] != self.amounts[echoes[0]]);
        let echoed = echoes.first().copied().filter(|_| vary && echoes.len() * 3 >= len);
        (marked.or(odd).or(echoed))
            .or_else(|| beyond_chance(Vec::from_iter(of_all), 2, -END_BITS))
            .or_else(|| beyond_chance(found, open.len(), choices))
    }
}
