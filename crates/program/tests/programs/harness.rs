//! Runs a plan on real shares, and checks the machine's promises at every step.

use crate::stock::{Masks, items};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_algebra::ring::{self, Column, Draws, Modulus};
use tidewater_base::Digest;
use tidewater_program::{
    Allowance, Demand, Job, Machine, Outcome, Plan, Prover, Status, Step, Stock, Totals, compile,
    compile_over,
};

/// The parties that hold shares. The machine does not mind that there may be more banks.
const HOLDERS: usize = 4;
/// The most stock that one entry of a gate takes in a round. A step never splits an entry.
const ENTRY_BYTES: usize = 96 << 10;

pub type Books = Vec<Option<Vec<i128>>>;

pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn job(source: &str) -> Job {
    Job { source: source.into(), ..Job::default() }
}

pub fn plan(job: Job, banks: usize) -> Plan {
    compile(job.into(), banks).unwrap()
}

/// A plan whose shares are modulo powers of this prime.
pub fn plan_over(prime: u16, job: Job, banks: usize) -> Plan {
    compile_over(job.into(), banks, Allowance::default(), Modulus::power(prime, 1)).unwrap()
}

pub fn pad_seed(bank: usize) -> [u8; 32] {
    Digest::of("test pad", &bank).0
}

pub fn values<'a>(outcome: &'a Outcome, name: &str) -> &'a [Option<i128>] {
    &outcome.outputs.iter().find(|output| output.name == name).unwrap().values
}

pub fn shown(values: impl IntoIterator<Item = impl Into<i128>>) -> Vec<Option<i128>> {
    values.into_iter().map(|value| Some(value.into())).collect()
}

/// A number with all but its leading digits set to zero.
pub fn significant(value: i128, digits: usize) -> i128 {
    let unit = 10i128.pow(value.abs().to_string().len().saturating_sub(digits) as u32);
    value / unit * unit
}

pub struct Setup {
    pub step_bytes: usize,
    /// Whether one holder saves and restores its machine after every step.
    pub restarts: bool,
    /// A bank that adds 1 to the element at this position of its dealing.
    pub cheat: Option<(usize, usize)>,
    pub masks: Masks,
    /// Of all the shares and the stock.
    pub seed: u64,
    /// The books of filers.
    pub filed: Vec<Vec<i128>>,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            step_bytes: 1 << 30,
            restarts: false,
            cheat: None,
            masks: Masks::Random,
            seed: 0,
            filed: Vec::new(),
        }
    }
}

pub struct Run {
    pub outcome: Outcome,
    /// All that checking the proofs opened.
    pub proofs: Vec<Column>,
    /// What each step of the machine opened.
    pub steps: Vec<Vec<Column>>,
    pub layers: u64,
    /// The most bytes of stock that a step took.
    pub most_stock: usize,
    /// With restarts, the most bytes that a machine saved.
    pub most_saved: usize,
}

impl Run {
    /// Every value that the machine opened, or its lowest eight digits.
    pub fn opened(&self) -> Vec<i128> {
        let values = |column: &Column| {
            let modulus = column.modulus();
            column.cut(modulus.with_digits(modulus.digits().min(8))).to_i128s().unwrap()
        };
        self.steps.iter().flatten().flat_map(values).collect()
    }
}

/// The outcome, once the cleartext evaluator and the machine agree on it.
pub fn both_ways(plan: &Plan, books: &Books) -> Outcome {
    let run = run(plan, books, &Setup::default());
    assert_eq!(run.outcome, plan.evaluate(books));
    assert_eq!(run.layers, plan.cost().layers);
    run.outcome
}

/// All that a bank deals, and its challenges.
fn deal(plan: &Plan, bank: usize, figures: &[i128], setup: &Setup) -> (Vec<Column>, Vec<[u8; 32]>) {
    let mut prover = Prover::new(plan, figures, pad_seed(bank), Digest::of("test blind", &bank).0);
    let (mut challenges, mut dealt) = (vec![Digest::of("test start", &bank).0], Vec::new());
    let mut cheat = setup.cheat.filter(|&(cheat, _)| cheat == bank).map(|(_, at)| at);
    for (nth, extents) in plan.sections().into_iter().enumerate() {
        let mut section = prover.section(challenges[nth]);
        assert_eq!(ring::extents(&section), extents);
        for column in &mut section {
            if let Some(at) = cheat.filter(|&at| at < column.len()) {
                column.set(at, column.get(at) + column.modulus().one());
            }
            cheat = cheat.and_then(|at| at.checked_sub(column.len()));
        }
        dealt.extend(section);
        challenges.push(Digest::of_bytes("test challenge", &ring::encode(&dealt)).0);
    }
    (dealt, challenges)
}

/// Each holder's shares of some columns. Holder i has the point i + 1 on a random line.
fn shared(columns: &[Column], draws: &mut Draws) -> Vec<Vec<Column>> {
    let mut holders = vec![Vec::new(); HOLDERS];
    for column in columns {
        let (mut shares, slopes) = (column.clone(), draws.column(column.modulus(), column.len()));
        for holder in &mut holders {
            shares.add(&slopes);
            holder.push(shares.clone());
        }
    }
    holders
}

fn open(shares: &[Vec<Column>]) -> Vec<Column> {
    let column = |at: usize| {
        let mut slopes = shares[1][at].clone();
        slopes.sub(&shares[0][at]);
        let mut values = shares[HOLDERS - 1][at].clone();
        for holder in shares.iter().rev() {
            assert!(values == holder[at], "these are no shares of the right degree");
            values.sub(&slopes);
        }
        values
    };
    (0..shares[0].len()).map(column).collect()
}

fn stocks(needs: &Demand, masks: Masks, draws: &mut Draws) -> Vec<Stock> {
    let mut stocks: Vec<_> = (0..HOLDERS).map(|_| Stock::default()).collect();
    for (item, count) in needs.iter() {
        let holders = shared(&items(item, count as usize, masks, draws), draws);
        stocks.iter_mut().zip(holders).for_each(|(stock, columns)| stock.put(item, columns));
    }
    stocks
}

/// Each holder's machine, and what the banks' proofs opened.
fn intake(
    plan: &Plan,
    books: &Books,
    setup: &Setup,
    draws: &mut Draws,
) -> (Vec<Machine>, Vec<Column>) {
    let (mut totals, statuses, proofs) = sum_books(plan, books, setup, draws);
    if let Some(filers) = plan.for_filers() {
        let filed = setup.filed.iter().cloned().map(Some).collect();
        let (pools, ..) = sum_books(&filers, &filed, &Setup::default(), draws);
        let joined = totals.into_iter().zip(pools);
        totals = joined.map(|(own, pools)| own.with_filers(pools.into_columns())).collect();
    }
    let machine = |totals| Machine::new(plan, totals, statuses.clone(), setup.step_bytes);
    (totals.into_iter().map(machine).collect(), proofs)
}

/// Each holder's totals, the statuses, and what the proofs opened. A book whose proof fails goes into
/// the totals and comes out again, as a draft does.
fn sum_books(
    plan: &Plan,
    books: &Books,
    setup: &Setup,
    draws: &mut Draws,
) -> (Vec<Totals>, Vec<Status>, Vec<Column>) {
    let (mut totals, mut proofs) = (vec![Totals::new(plan); HOLDERS], Vec::new());
    let mut statuses = vec![Status::Absent; plan.banks().max(books.len())];
    for (bank, book) in books.iter().enumerate() {
        let Some(figures) = book else { continue };
        let (dealt, challenges) = deal(plan, bank, figures, setup);
        let holders = shared(&dealt, draws);
        let queries: Vec<_> = holders.iter().map(|dealt| plan.query(dealt, &challenges)).collect();
        let opened = open(&queries);
        assert_eq!(ring::extents(&opened), plan.queries());
        let accepted = plan.accepts(&opened, &challenges);
        statuses[bank] = if accepted { Status::Counted } else { Status::OutOfRange };
        proofs.extend(opened);
        for (totals, dealt) in totals.iter_mut().zip(&holders) {
            totals.add(bank, dealt);
            if !accepted {
                totals.remove(bank, dealt);
            }
        }
    }
    (totals, statuses, proofs)
}

pub fn run(plan: &Plan, books: &Books, setup: &Setup) -> Run {
    let mut draws = Draws::new(Digest::of("test shares", &setup.seed).0);
    let (mut machines, proofs) = intake(plan, books, setup, &mut draws);
    let (mut used, mut steps) = (Demand::default(), Vec::<Vec<Column>>::new());
    let (mut most_stock, mut most_saved) = (0, 0);
    loop {
        let needs = machines[0].needs();
        used.add_all(&needs, 1);
        most_stock = most_stock.max(needs.bytes() as usize);
        assert!(most_stock <= (4 * setup.step_bytes).max(ENTRY_BYTES));
        let (mut shares, mut outcomes) = (Vec::new(), Vec::new());
        for (machine, stock) in machines.iter_mut().zip(stocks(&needs, setup.masks, &mut draws)) {
            match machine.step(stock) {
                Step::Open(own) => shares.push(own),
                Step::Drawn => {}
                Step::Done(outcome) => outcomes.push(outcome),
            }
        }
        if let Some(outcome) = outcomes.pop() {
            assert_eq!(outcomes, vec![outcome.clone(); HOLDERS - 1]);
            assert_eq!(used, plan.cost().demand);
            let opened = proofs.iter().chain(steps.iter().flatten()).map(Column::len);
            assert!(opened.sum::<usize>() as u64 <= plan.cost().opened);
            return Run {
                outcome,
                proofs,
                layers: steps.len() as u64,
                steps,
                most_stock,
                most_saved,
            };
        }
        if shares.is_empty() {
            continue;
        }
        let opened = open(&shares);
        assert!(ring::bytes(&ring::extents(&opened)) <= setup.step_bytes.max(ENTRY_BYTES / 4));
        machines.iter_mut().for_each(|machine| machine.resume(opened.clone()));
        steps.push(opened);
        if setup.restarts {
            let saved = machines[1].save();
            most_saved = most_saved.max(saved.len());
            machines[1] = Machine::restore(plan, &saved).unwrap();
        }
    }
}
