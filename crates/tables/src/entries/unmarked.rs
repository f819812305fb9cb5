//! Refuses subtotals that no known word marks, where their amounts leave no room for chance.
//!
//! Trades of 1m, 1m and 2m are common, and a long book has some sums by luck even in its cents. So
//! the rows that [sum a run](super::runs) are weighed against the rows that might have done so: all
//! rows, the cells with several rows, or the rows that share a label such as `Result`.
//! `journal/subtotals.md` has the measured rates of both kinds of error.

use super::{
    Origin,
    runs::{
        Found, offsets_of_runs, significant_bits, subtotals_throughout, sums_of_runs, total_of_all,
    },
};
use crate::{
    ids::{BLOCK_ROWS, Block, Id, tally},
    sheet::Sheet,
    sides::Signed,
    words::is_missing,
};
use foldhash::HashMap;
use std::ops::Range;

/// How many rows are kept, and judged together.
const MAX_ROWS: usize = 1 << 20;
/// How many blocks of those are read again, for their ids and labels. Those with the rarest sums are.
const MAX_BLOCKS: usize = 8;
/// Among a few rows, sums are subtotals if chance would give them once in 2 to the first power.
/// Among more rows the bar rises up to the second, since a long book meets any bar that chance can.
const SURE_BITS: [f32; 2] = [9.0, 12.0];
/// By how much it rises when the rows double.
const RISE: f32 = 0.2;
/// A run may lie above or below, and in the file or in the cell.
pub(super) const WAYS_BITS: f32 = 2.0;
/// A sum's own bits suppose that about one row in 2 to this power has its sign and size.
const USUAL_SIZE_BITS: f32 = 2.0;
/// A sum with no more bits than this is round, and its size says nothing.
pub(super) const ROUND_BITS: f32 = 8.0;
/// Totals of cells and groups, and sums that are not round, come by chance less often than their bits say. With this
/// many more, they get under one sound book in a thousand refused, of each kind that was measured.
const SLACK_BITS: f32 = 3.0;
/// What it counts for that rows have a word where the others have ids.
const WORD_BITS: f32 = 8.0;
/// By how much the bar rises for rows that seem to have ids.
const ID_BITS: f32 = 4.0;
/// A trade may replace some others, and so may two. But rows with ids of their own are subtotals if at least so many
/// are sums that are not round, and one row in so many is.
const HABIT: [usize; 2] = [3, 64];
/// By how much the bar rises for those.
const HABIT_BITS: f32 = 16.0;

/// What the amounts say of one row. Each is zero, or the bits of a [`Found`].
#[derive(Clone, Copy, Default)]
struct RowEvidence {
    /// The evidence that the row sums a run of rows.
    run: f32,
    /// The evidence that the row sums all other rows of its cell, or the last of runs that each
    /// have their sum.
    cell: f32,
    /// The evidence that the row equals the row before or after it in its cell.
    repeat: f32,
    /// The evidence that the row has the net of a run of rows, and the opposite side.
    offset: f32,
}

/// The rows of an input that are not zero.
#[derive(Default)]
pub(super) struct Unmarked {
    origins: Vec<Origin>,
    positions: Vec<u32>,
    /// In [fine](crate::rounding::Unrounded::fine) parts.
    amounts: Vec<i128>,
    is_negated: Vec<bool>,
    /// Whether any cell has a second row. A cell's only row has that cell for its id.
    has_repeats: bool,
    first_total: Option<Origin>,
}

impl Unmarked {
    pub fn note(&mut self, sheets: &[Sheet], row: (Origin, usize, Signed), is_repeat: bool) {
        let (origin, position, Signed { value, is_negated }) = row;
        let amount = value.fine();
        if amount == 0 || self.first_total.is_some() {
            return;
        }
        self.origins.push(origin);
        self.positions.push(position as u32);
        self.amounts.push(amount);
        self.is_negated.push(is_negated);
        self.has_repeats |= is_repeat;
        if self.amounts.len() == MAX_ROWS {
            *self = Self { first_total: self.first_total(sheets), ..Self::default() };
        }
    }

    /// A row that is a subtotal, if there are such rows.
    pub fn first_total(&self, sheets: &[Sheet]) -> Option<Origin> {
        if self.first_total.is_some() || !self.has_repeats {
            return self.first_total;
        }
        let (signs, cells) = self.signs();
        let mut blocks = Vec::new();
        let mut start = 0;
        for part in self.origins.chunk_by(|one, other| one.part == other.part) {
            // Blocks of one size, so that the last has enough rows to compare.
            for block in part.chunks(part.len().div_ceil(part.len().div_ceil(BLOCK_ROWS))) {
                let rows = start..start + block.len();
                let bits = signs[rows.clone()]
                    .iter()
                    .map(|own| own.run.max(own.cell).max(own.repeat.max(own.offset) / 4.0));
                start = rows.end;
                blocks.push((bits.map(|bits| bits * bits).sum::<f32>(), rows));
            }
        }
        let others = (self.origins.len().div_ceil(BLOCK_ROWS) as f32).log2();
        blocks.retain(|(weight, _)| *weight > 0.0);
        blocks.sort_by(|one, other| other.0.total_cmp(&one.0));
        // The totals of cells may be spread over all blocks, so they are weighed together.
        let mut totals = Vec::new();
        for (_, rows) in blocks.into_iter().take(MAX_BLOCKS) {
            let origins = &self.origins[rows.clone()];
            let offsets: Vec<_> = origins.iter().map(|origin| origin.offset as usize).collect();
            let block = Block::read(&sheets[origins[0].part as usize], &offsets);
            let signs = &signs[rows.clone()];
            let of_group = || self.total_of_group(&block, rows.clone(), others);
            if let Some(at) =
                subtotal_in(&block, &self.amounts[rows.clone()], signs, others).or_else(of_group)
            {
                return Some(origins[at]);
            }
            let open = (0..signs.len()).filter(|at| may_be_total(block.ids[*at]));
            totals.extend(open.map(|at| Found { at: rows.start + at, bits: signs[at].cell }));
        }
        beyond_chance(totals, cells, -SLACK_BITS).map(|at| self.origins[at])
    }

    /// The first of a block's rows that total a group: the rows of a cell that stand together and
    /// share a value, such as their desk. There are far fewer groups than rows, so chance gives fewer.
    fn total_of_group(&self, block: &Block, rows: Range<usize>, others: f32) -> Option<usize> {
        let (amounts, positions) = (&self.amounts[rows.clone()], &self.positions[rows]);
        let places = Vec::from_iter(0..amounts.len());
        let choices = others + 1.0 - SLACK_BITS + (block.columns.len() as f32).log2();
        block.columns.iter().find_map(|(_, fields)| {
            let key = |at: &usize| (positions[*at], &fields[*at]);
            let groups = places.chunk_by(|one, other| key(one) == key(other));
            let groups: Vec<_> = groups.filter(|group| group.len() > 2).collect();
            let totals = groups.iter().filter_map(|group| {
                let own = total_of_all(&amounts[group[0]..][..group.len()])?;
                Some(Found { at: group[own.at], ..own })
            });
            let open = totals.filter(|own| may_be_total(block.ids[own.at]));
            beyond_chance(open.collect(), groups.len(), choices)
        })
    }

    /// Each row's signs, and how many cells have enough rows for a total.
    fn signs(&self) -> (Vec<RowEvidence>, usize) {
        let mut signs = vec![RowEvidence::default(); self.amounts.len()];
        let mut by_cell: Vec<_> = self.positions.iter().copied().zip(0u32..).collect();
        by_cell.sort_unstable();
        let mut is_alone = vec![false; signs.len()];
        let (mut cells, mut amounts) = (0, Vec::new());
        for rows in by_cell.chunk_by(|one, other| one.0 == other.0) {
            let row = |at: usize| rows[at].1 as usize;
            is_alone[row(0)] = rows.len() == 1;
            amounts.clear();
            amounts.extend((0..rows.len()).map(|at| self.amounts[row(at)]));
            for at in (1..rows.len()).filter(|at| amounts[at - 1] == amounts[*at]) {
                let bits = significant_bits(amounts[at]);
                (signs[row(at - 1)].repeat, signs[row(at)].repeat) = (bits, bits);
            }
            if rows.len() < 3 {
                continue;
            }
            cells += 1;
            let totals = [total_of_all(&amounts), subtotals_throughout(&amounts)];
            let rarest =
                totals.into_iter().flatten().max_by(|one, other| one.bits.total_cmp(&other.bits));
            if let Some(Found { at, bits }) = rarest {
                signs[row(at)].cell = bits;
            }
            // Rows that stand together are covered by the file's order.
            if row(rows.len() - 1) - row(0) >= rows.len() {
                let raise = |Found { at, bits }| signs[row(at)].run = bits.max(signs[row(at)].run);
                sums_of_runs(&amounts, |at| self.is_negated[row(at)], |_| false, raise);
            }
        }
        let is_cut = |at: usize| self.positions[at - 1] != self.positions[at];
        sums_of_runs(
            &self.amounts,
            |at| self.is_negated[at],
            is_cut,
            |Found { at, bits }| {
                if !is_alone[at] {
                    signs[at].run = bits.max(signs[at].run);
                }
            },
        );
        if self.is_negated.contains(&true) {
            offsets_of_runs(&self.amounts, is_cut, |Found { at, bits }| {
                signs[at].offset = if is_alone[at] { 0.0 } else { bits.max(signs[at].offset) };
            });
        }
        (signs, cells)
    }
}

pub(super) fn may_be_total(id: Id) -> bool {
    !matches!(id, Id::Own | Id::Rising | Id::Numbered)
}

/// The first of a block's rows that are subtotals. `others` is the bits for how many blocks there are.
fn subtotal_in(
    block: &Block,
    amounts: &[i128],
    signs: &[RowEvidence],
    others: f32,
) -> Option<usize> {
    let rows = || 0..signs.len();
    let sum_at = |at: usize| Found { at, bits: signs[at].run.max(signs[at].cell) };
    // The fewer rows have a sum's sign and size, the less likely it is that one has its very digits.
    let size = |at: usize| (amounts[at] < 0, amounts[at].unsigned_abs().leading_zeros());
    let sizes = tally(rows().map(size));
    let any_way = |at: usize| {
        let bits = sum_at(at).bits;
        let unusual = (signs.len() as f32 / sizes[&size(at)] as f32).log2() - USUAL_SIZE_BITS;
        Found {
            at,
            bits: bits - WAYS_BITS
                + if bits > ROUND_BITS { unusual.max(0.0) + SLACK_BITS } else { 0.0 },
        }
    };
    let among_all = || {
        let open: Vec<_> = rows().filter(|at| may_be_total(block.ids[*at])).map(any_way).collect();
        let tries = open.len();
        beyond_chance(open, tries, others)
    };
    // Only a row that lacks an id is doubted for repeating one other, since equal trades are common.
    let among_words = || {
        let words: Vec<_> = rows().filter(|at| block.ids[*at] == Id::Word).collect();
        let sums = words.iter().filter(|at| sum_at(**at).bits > 0.0).count();
        // One round sum under a word such as `MANUAL` is common in a book of round trades.
        let is_kind =
            sums * 2 > words.len() && (sums > 1 || words.iter().any(|at| signs[*at].cell > 0.0));
        let bonus = if is_kind { WORD_BITS } else { 0.0 };
        let found =
            words.iter().map(|&at| Found { at, bits: sum_at(at).bits.max(signs[at].repeat) });
        beyond_chance(found.collect(), words.len(), others - bonus)
    };
    let among_labels = |(_, fields): &(usize, Vec<String>)| {
        // `FX Ergebnis` and `Rates Ergebnis` share their last word.
        [str::split_once::<char>, str::rsplit_once::<char>].iter().zip(0..).find_map(
            |(split, side)| {
                let label = |at: usize| {
                    split(&fields[at], ' ')
                        .map_or(&*fields[at], |(first, last)| [first, last][side])
                };
                let counts = tally(rows().map(label));
                let mut sums = HashMap::<_, Vec<_>>::default();
                for at in rows().filter(|at| block.ids[*at] != Id::Own && sum_at(*at).bits > 0.0) {
                    sums.entry(label(at))
                        .or_default()
                        .push(Found { at, bits: sum_at(at).bits - 1.0 });
                }
                let choices = ((counts.len() * block.columns.len()) as f32).log2();
                let judge = |(label, found): (&str, Vec<Found>)| {
                    // Rows that an export has numbered are totals only as a whole kind.
                    let is_kind = found.len() > 1 && found.len() * 2 > counts[label];
                    // One such row is a kind if the column's other labels are shared by several.
                    let stands_out = counts[label] == 1
                        && counts.len() * 2 <= signs.len() + 1
                        && !is_missing(label)
                        && match block.ids[found[0].at] {
                            Id::Numbered => true,
                            // Rising numbers may be ids, so all other rows must be of one kind.
                            Id::Rising => counts.len() == 2 && signs.len() > 4,
                            _ => false,
                        };
                    let is_open = is_kind
                        || stands_out
                        || found.iter().all(|own| may_be_total(block.ids[own.at]));
                    let has_ids =
                        stands_out || found.iter().any(|own| block.ids[own.at] == Id::Rising);
                    let choices = others + choices + if has_ids { ID_BITS } else { 0.0 };
                    beyond_chance(found, counts[label], choices).filter(|_| is_open)
                };
                sums.into_iter().filter_map(judge).min()
            },
        )
    };
    // A rising number is a line's if its row lacks the id that the others have too.
    let among_lines = || {
        let lines = rows().filter(|at| block.ids[*at] == Id::Rising && block.lacks_id[*at]);
        let found: Vec<_> = lines.map(sum_at).collect();
        let tries = found.len();
        beyond_chance(found, tries, others + ID_BITS)
    };
    // `SUB-1` and `SUB-2` are labels, if only they are sums among codes such as `TRD-1`.
    let among_series = |(_, fields): &(usize, Vec<String>)| {
        let (mut series, counts) = (HashMap::<_, Vec<_>>::default(), tally(fields.iter()));
        for at in rows().filter(|at| block.ids[*at] == Id::Own && counts[&fields[*at]] == 1) {
            if let Some((letters, _)) = fields[at].split_once(char::is_numeric) {
                series.entry(letters).or_default().push(sum_at(at));
            }
        }
        let choices = others + ID_BITS + ((series.len() * block.columns.len()) as f32).log2();
        let has_others = series.len() > 1;
        let judge = |found: Vec<Found>| {
            let (sums, tries) = (found.iter().filter(|own| own.bits > 0.0).count(), found.len());
            let is_kind = has_others && sums > 1 && sums * 2 > tries;
            beyond_chance(found, tries, choices).filter(|_| is_kind)
        };
        series.into_values().filter_map(judge).min()
    };
    // A trade that closes a position has an id, where the others have.
    let among_offsets = || {
        let bare = rows().filter(|at| matches!(block.ids[*at], Id::Word | Id::Blank));
        let found: Vec<_> = bare.map(|at| Found { at, bits: signs[at].offset }).collect();
        let (sums, tries) = (found.iter().filter(|own| own.bits > 0.0).count(), found.len());
        beyond_chance(found, tries, others + ID_BITS).filter(|_| sums * 2 > tries)
    };
    let among_ids = || {
        let found: Vec<_> = rows().map(sum_at).filter(|own| own.bits > ROUND_BITS).collect();
        let is_habit = found.len() >= HABIT[0] && found.len() * HABIT[1] >= signs.len();
        beyond_chance(found, signs.len(), others + HABIT_BITS).filter(|_| is_habit)
    };
    let by_column = |column| among_labels(column).or_else(|| among_series(column));
    among_all()
        .or_else(among_words)
        .or_else(among_lines)
        .or_else(|| block.columns.iter().find_map(by_column))
        .or_else(among_offsets)
        .or_else(among_ids)
}

/// The first of some sums, if so many of such rarity are too unlikely in this many tries. `choices` is
/// the bits for the other ways in which the tries could have been chosen.
pub(super) fn beyond_chance(mut found: Vec<Found>, tries: usize, choices: f32) -> Option<usize> {
    found.retain(|own| own.bits > 0.0);
    found.sort_by(|one, other| other.bits.total_cmp(&one.bits));
    let size = (tries as f32).log2() + choices.max(0.0);
    let bar = (SURE_BITS[0] + size * RISE).min(SURE_BITS[1]) + choices;
    let mut bits = 0.0;
    for (taken, own) in found.iter().enumerate() {
        // These terms add up to the ways of choosing so many among the tries.
        bits += own.bits - (tries.saturating_sub(taken).max(1) as f32 / (taken + 1) as f32).log2();
        if bits >= bar {
            return found[..=taken].iter().map(|own| own.at).min();
        }
    }
    None
}
