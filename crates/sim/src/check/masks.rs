//! Finds a reused mask from the wire alone.
//!
//! A masked value is uniform, and the secrets of simulated programs are small. So if one mask hides
//! two secrets, two opened values are close in all the digits that both have. Chance all but never
//! makes wide values so. Narrow ones count only if a run of them is close to another run, as they
//! are when stock is read twice.

use super::{Breach, Promise, Tally};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_algebra::ring::{self, Column, Extent, Matrix, point};
use tidewater_base::{Committee, Digest, Party};
use tidewater_program::{Machine, Pace, Plan, Status, Step, Stock, Totals, kept::Read};
use tidewater_protocol::{AttemptId, LotId, SessionId};
use tidewater_sharing::opening::Hop;

/// What counts as two runs of values being close.
#[derive(Clone, Copy)]
struct Test {
    /// The bytes that are compared of each value.
    bytes: usize,
    /// How many values in a row.
    run: usize,
    /// How close each must be.
    close: u128,
}

/// Among 10,000 uniform values, two runs meet one of these less than once in 10^7 nights.
const TESTS: [Test; 3] = [
    Test { bytes: 8, run: 1, close: 1 << 11 },
    Test { bytes: 4, run: 3, close: 1 << 11 },
    Test { bytes: 2, run: 8, close: 1 << 8 },
];
/// Values below this part of their modulus are outputs, which have no mask.
const SMALL: u128 = 1 << 10;

/// One opening of an evaluation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Opening {
    pub session: SessionId,
    pub attempt: AttemptId,
    pub step: u64,
    pub chunk: u8,
}

/// What honest parties sent in one opening, leaving out digests.
#[derive(Default)]
struct Sent {
    /// For each sender, its first hop's first recipient and message.
    first: BTreeMap<Party, (Party, Bytes)>,
    /// Some sender gave two recipients the same, so that is the whole batch.
    direct: bool,
    second: BTreeMap<Party, Bytes>,
    whole: BTreeMap<Party, Bytes>,
}

impl Sent {
    fn record(&mut self, hop: Hop, from: Party, to: Party, m: &Bytes) {
        match hop {
            // Values take an even number of bytes, so this is a digest.
            _ if m.len() % 2 == 1 => {}
            Hop::First => {
                let (recipient, message) = self.first.entry(from).or_insert((to, m.clone()));
                self.direct |= *recipient != to && message == m;
            }
            Hop::Second => _ = self.second.insert(from, m.clone()),
            Hop::Whole => _ = self.whole.insert(from, m.clone()),
        }
    }
}

pub(super) struct Masks {
    pub committee: Committee,
    /// What each session evaluates.
    pub plans: BTreeMap<SessionId, (Plan, Pace)>,
    openings: BTreeMap<Opening, Sent>,
    /// The columns of each session's inputs.
    pub dealt: BTreeMap<SessionId, Vec<Extent>>,
    /// The pieces of each session's inputs, if they are long.
    pub pieces: BTreeMap<SessionId, Vec<Extent>>,
    /// Each piece of each repair. That of short inputs has only one.
    repairs: BTreeMap<(SessionId, LotId), BTreeMap<u32, Sent>>,
    /// The columns of each session's totals of filers.
    pub totals: BTreeMap<SessionId, Vec<Extent>>,
    folds: BTreeMap<(SessionId, LotId), Sent>,
}

/// Runs a plan on zeros, and calls `open` with each step and its columns. Those depend on no value but a
/// screen's. So a plan with screens goes on with the values that `open` gives, and ends where it has none.
/// Says whether it came to the plan's end.
fn follow_steps(
    plan: &Plan,
    pace: Pace,
    mut open: impl FnMut(u64, &[Extent]) -> Option<Vec<Column>>,
) -> bool {
    let pools =
        plan.for_filers().map(|filers| Totals::new(&filers).into_columns()).unwrap_or_default();
    let statuses = vec![Status::Absent; plan.banks()];
    let missing = vec![None; Read::all_of(plan.job()).len()];
    let mut machine = Machine::new(
        plan,
        Totals::new(plan).with_filers(pools).with_nights(&[], &missing),
        statuses,
        pace,
    );
    let mut in_flight = VecDeque::new();
    loop {
        let Some(take) = machine.needs() else {
            let Some(values) = in_flight.pop_front().expect("it waits for a step") else {
                return false;
            };
            machine.resume(values);
            continue;
        };
        let mut stock = Stock::default();
        for (item, count) in take.count.iter() {
            let zeros = |modulus| Column::zeros(modulus, count as usize);
            stock.put(item, item.columns().into_iter().map(zeros).collect());
        }
        match machine.step(stock) {
            Step::Open { step, shares } => {
                let values = open(step, &ring::extents(&shares));
                in_flight.push_back(if plan.has_screens() { values } else { Some(shares) });
            }
            Step::Worked => {}
            Step::Done(_) => return true,
        }
    }
}

impl Masks {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            plans: BTreeMap::new(),
            openings: BTreeMap::new(),
            dealt: BTreeMap::new(),
            pieces: BTreeMap::new(),
            repairs: BTreeMap::new(),
            totals: BTreeMap::new(),
            folds: BTreeMap::new(),
        }
    }

    pub fn record(&mut self, at: Opening, hop: Hop, from: Party, to: Party, m: &Bytes) {
        self.openings.entry(at).or_default().record(hop, from, to, m);
    }

    pub fn record_fold(
        &mut self,
        session: SessionId,
        lot: LotId,
        hop: Hop,
        from: Party,
        to: Party,
        m: &Bytes,
    ) {
        self.folds.entry((session, lot)).or_default().record(hop, from, to, m);
    }

    /// The party under repair can interpolate all that its helpers send.
    pub fn record_repair(
        &mut self,
        (session, lot, piece): (SessionId, LotId, u32),
        from: Party,
        shares: &Bytes,
    ) {
        let pieces = self.repairs.entry((session, lot)).or_default();
        pieces.entry(piece).or_default().whole.insert(from, shares.clone());
    }

    /// The values of each chunk of each step for which t+1 honest parties sent data.
    pub fn opened(&self) -> impl Iterator<Item = (Opening, Vec<Column>)> {
        self.attempts().flat_map(|(opened, _)| opened)
    }

    /// The openings of each attempt, and whether it has screens and was followed through all of
    /// them.
    fn attempts(&self) -> impl Iterator<Item = (Vec<(Opening, Vec<Column>)>, bool)> {
        let attempts = BTreeSet::from_iter(self.openings.keys().map(|at| (at.session, at.attempt)));
        attempts.into_iter().filter_map(|(session, attempt)| {
            let mut opened = Vec::new();
            let (plan, pace) = self.plans.get(&session)?;
            let is_whole = follow_steps(plan, *pace, |step, extents| {
                let chunks = self.chunks(Opening { session, attempt, step, chunk: 0 }, extents);
                let whole = |(index, extent): (usize, &Extent)| {
                    let pieces = Vec::from_iter(chunks.iter().map(|(_, all)| all[index].clone()));
                    Some(Column::concat(extent.modulus, &pieces))
                        .filter(|all| all.len() == extent.len)
                };
                let values = extents.iter().enumerate().map(whole).collect();
                opened.extend(chunks);
                values
            });
            Some((opened, is_whole && plan.has_screens()))
        })
    }

    /// The same for the step that begins with this chunk, and opens these columns.
    fn chunks(&self, first: Opening, extents: &[Extent]) -> Vec<(Opening, Vec<Column>)> {
        let all = self.openings.range(first..=Opening { chunk: u8::MAX, ..first });
        // A step's columns are each cut into as many equal pieces as it has chunks.
        let chunks = all.clone().next_back().map_or(1, |(last, _)| usize::from(last.chunk) + 1);
        let start = |len: usize, chunk: u8| len * usize::from(chunk) / chunks;
        let values = all.filter_map(|(&at, sent)| {
            let piece = |&Extent { modulus, len }| Extent {
                modulus,
                len: start(len, at.chunk + 1) - start(len, at.chunk),
            };
            Some((at, self.values(sent, &Vec::from_iter(extents.iter().map(piece)))?))
        });
        values.collect()
    }

    /// The values of each repair, and then of each fold.
    pub fn under_lots(&self) -> impl Iterator<Item = ((SessionId, LotId), Vec<Column>)> {
        let folded = self.folds.iter();
        self.repaired().chain(
            folded.filter_map(|(at, sent)| Some((*at, self.values(sent, &self.totals[&at.0])?))),
        )
    }

    fn repaired(&self) -> impl Iterator<Item = ((SessionId, LotId), Vec<Column>)> {
        self.repairs.iter().filter_map(|(at, sent)| {
            let (dealt, pieces) = (&self.dealt[&at.0], &self.pieces[&at.0]);
            let values = |(index, sent): (&u32, &Sent)| {
                if !pieces.is_empty() {
                    return self.values(sent, &[pieces[*index as usize]]);
                }
                let inputs = sent.whole.values().next()?.len() / ring::bytes(dealt);
                self.values(sent, &dealt.repeat(inputs))
            };
            let columns = Vec::from_iter(sent.iter().filter_map(values).flatten());
            (!columns.is_empty()).then_some((*at, columns))
        })
    }

    fn values(&self, sent: &Sent, extents: &[Extent]) -> Option<Vec<Column>> {
        let needed = self.committee.t() + 1;
        let (messages, targets): (Vec<_>, Vec<_>) = if sent.whole.len() >= needed {
            (sent.whole.iter().collect(), vec![0])
        } else if sent.direct && sent.second.is_empty() {
            (sent.first.iter().map(|(from, (_, m))| (from, m)).collect(), vec![0])
        } else {
            (sent.second.iter().collect(), (0..needed).map(point).collect())
        };
        let row = |&Extent { modulus, len }| Extent { modulus, len: len.div_ceil(targets.len()) };
        let messages = messages.get(..needed)?;
        let row = Vec::from_iter(extents.iter().map(row));
        let points: Vec<_> = messages.iter().map(|(from, _)| point(**from)).collect();
        let rows =
            messages.iter().map(|(_, m)| ring::decode(&row, m)).collect::<Option<Vec<_>>>()?;
        let column = |(index, extent): (usize, &Extent)| {
            let known = ring::views(rows.iter().map(|row| &row[index]));
            let parts = Matrix::lagrange(extent.modulus, &points, &targets).apply(&known);
            Column::concat(extent.modulus, &parts).part(0..extent.len).to_column()
        };
        Some(extents.iter().enumerate().map(column).collect())
    }

    /// `parts` has what was opened in annexes.
    pub fn conclude(
        &self,
        parts: &BTreeMap<Digest, Vec<Column>>,
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        let masked = |(at, columns): (String, Vec<Column>)| {
            columns.into_iter().map(move |column| (at.clone(), without_outputs(&column)))
        };
        let attempts = Vec::from_iter(self.attempts());
        let screened = attempts.iter().filter(|(_, is_screened)| *is_screened).count();
        tally.add("screened nights compared", screened as u64);
        let in_pieces =
            self.repaired().filter(|((session, _), _)| !self.pieces[session].is_empty());
        tally.add("repairs in pieces compared", in_pieces.count() as u64);
        let opened = attempts.into_iter().flat_map(|(opened, _)| opened);
        let opened = opened.map(|(at, columns)| (format!("{at:?}"), columns));
        let under_lots = self.under_lots().map(|(at, columns)| (format!("{at:?}"), columns));
        let parts = parts.iter().map(|(at, columns)| (format!("the part {at}"), columns.clone()));
        let masked: Vec<_> = opened.chain(under_lots).chain(parts).flat_map(masked).collect();
        let count: usize = masked.iter().map(|(_, column)| column.len()).sum();
        tally.add("masked values compared", count as u64);
        TESTS.into_iter().try_for_each(|test| search(&masked, test))
    }
}

/// The extents of these columns as an opening lays them out: one for each precision, the lowest
/// first.
pub(super) fn by_precision(columns: &[Extent]) -> Vec<Extent> {
    let mut lens = BTreeMap::new();
    columns.iter().for_each(|it| *lens.entry(it.modulus).or_default() += it.len);
    lens.into_iter().map(|(modulus, len)| Extent { modulus, len }).collect()
}

fn without_outputs(column: &Column) -> Column {
    let modulus = column.modulus();
    let size = modulus.prime().saturating_pow(modulus.digits() as u32);
    let is_masked =
        |&at: &usize| column.get(at).to_i128().is_none_or(|v| v.unsigned_abs() > size / SMALL);
    column.gather(&Vec::from_iter((0..column.len()).filter(is_masked)))
}

/// Requires that no two runs of values are close, unless they are the same.
fn search(masked: &[(String, Column)], test: Test) -> Result<(), Breach> {
    let Test { bytes, run, close } = test;
    let cut = |(at, column): &(String, Column)| {
        let modulus = column.modulus();
        let digit = column.modulus().base().bytes();
        let modulus = (digit <= bytes && modulus.bytes() >= bytes)
            .then(|| modulus.with_digits(bytes / digit))?;
        Some((at.clone(), column.cut(modulus).to_i128s()?))
    };
    let columns: Vec<_> = masked.iter().filter_map(cut).collect();
    let mut runs: Vec<_> = columns
        .iter()
        .flat_map(|(at, values)| values.windows(run).map(move |run| (run, at)))
        .collect();
    runs.sort_unstable();
    runs.dedup_by_key(|(run, _)| *run);
    for (index, (a, here)) in runs.iter().enumerate() {
        for (b, there) in runs[index + 1..].iter().take_while(|(b, _)| a[0].abs_diff(b[0]) <= close)
        {
            let gap = a.iter().zip(*b).map(|(a, b)| a.abs_diff(*b)).max().unwrap_or(0);
            let why = || format!("values opened in {here} and {there} differ by only {gap}");
            Promise::Privacy.require(gap > close, why)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_algebra::ring::{Modulus, Stream};

    /// Whether two openings at these precisions pass, if the last `shared` of their masks are the same.
    fn pass(precisions: [usize; 2], shared: usize) -> bool {
        let opening = |nth: usize| {
            let modulus = Modulus::ring(precisions[nth]);
            let masks = Stream::new([7; 32]);
            let parts = [masks.lane(1 + nth).column(modulus, 3000), masks.column(modulus, shared)];
            let mut values = Column::concat(modulus, &parts);
            let secrets: Vec<i128> = (0..values.len()).map(|at| (at * nth % 50) as i128).collect();
            values.add(&Column::from_i128s(modulus, &secrets));
            (format!("step {nth}"), values)
        };
        TESTS.into_iter().all(|test| search(&[0, 1].map(opening), test).is_ok())
    }

    #[test]
    fn a_reused_mask_is_found_at_any_pair_of_precisions() {
        for (precisions, shared) in [([1, 1], 8), ([1, 12], 8), ([2, 3], 3), ([4, 9], 2)] {
            assert!(pass(precisions, 0) && !pass(precisions, shared), "{precisions:?}");
        }
    }
}
