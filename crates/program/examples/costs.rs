//! Prints what the full clearing night and the yardstick cost, and times one party's own work.
//!
//! `RAYON_NUM_THREADS=1 cargo run --release -p tidewater-program --example costs`
//!
//! Each value stands in as its own share, and all banks deal the same book.

use std::time::{Duration, Instant};
use tidewater_algebra::{F61, F127, Field, Prg};
use tidewater_program::library::{Disclosure, clearing, yardstick};
use tidewater_program::{Contributor, Demand, Job, Machine, Plan, Prover, Step, Stock, compile};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANKS: usize = 100;
const CELLS: u32 = 200_000;
const STEP_BYTES: usize = 32 << 20;

fn main() {
    let labels = |count: u32| (0..count).map(|label| label.to_string()).collect();
    for level in Disclosure::ALL {
        let (group_of, limits) =
            ((0..CELLS).map(|cell| cell / 100).collect(), vec![1 << 40; CELLS as usize]);
        measure::<F127>(
            &format!("level {level}"),
            clearing(level, labels(CELLS), labels(CELLS / 100), group_of, limits),
        );
    }
    measure::<F61>("yardstick", yardstick(BANKS, 50_000_000, 40));
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn stock<F: Field>(plan: &Plan, needs: Demand, prg: &mut Prg) -> Stock<F> {
    let [triples, squares, bits, bundles] = needs.map(|count| count as usize);
    let [a, b, root, coins] = [triples, triples, squares, bits].map(|len| prg.vector::<F>(len));
    let product = |a: &[F], b: &[F]| a.iter().zip(b).map(|(&a, &b)| a * b).collect();
    let (ab, square) = (product(&a, &b), product(&root, &root));
    let bits = coins.iter().map(|coin| F::from_u128(coin.to_u128() & 1)).collect();
    let pattern = plan.pattern();
    let mut bundles: Vec<Vec<F>> = (0..pattern.masks()).map(|_| prg.vector(bundles)).collect();
    pattern.pairs().for_each(|[a, b]| bundles.push(product(&bundles[a], &bundles[b])));
    Stock { triples: [a, b, ab], squares: [root, square], bits, bundles }
}

fn measure<F: Field>(name: &str, job: Job) {
    let [mut compiling, mut proving, mut running, mut clear] = [Duration::ZERO; 4];
    let plan =
        timed(&mut compiling, || compile(job.into(), BANKS)).expect("a library job compiles");
    let figures: Vec<i128> =
        (0..plan.input_len() as i128).map(|at| at * 7_919 % 1_000_003).collect();
    let challenges: Vec<[u8; 32]> =
        (0..=plan.sections().len() as u8).map(|nth| [nth; 32]).collect();
    let dealt: Vec<F> = timed(&mut proving, || {
        let mut prover = Prover::new(&plan, &figures, [8; 32], [9; 32]);
        challenges[..challenges.len() - 1]
            .iter()
            .flat_map(|&challenge| prover.section(challenge))
            .collect()
    });
    let contributors = (0..BANKS).map(|bank| Contributor { bank, challenges: challenges.clone() });
    let mut machine = Machine::new(&plan, contributors.collect(), STEP_BYTES);
    let (mut prg, mut steps) = (Prg::new([0; 32]), 0);
    let outcome = loop {
        let stock = stock(&plan, machine.needs(), &mut prg);
        match timed(&mut running, || machine.step(stock, &mut |_| dealt.clone())) {
            Step::Open(values) => timed(&mut running, || machine.resume(&values)),
            Step::Drawn => continue,
            Step::Done(outcome) => break outcome,
        }
        steps += 1;
    };
    let books = vec![Some(figures); BANKS];
    assert!(outcome == timed(&mut clear, || plan.evaluate(&books)), "the machine is wrong");
    println!(
        "{name}: {} operations, sections {:?}, {:?}",
        plan.operations(),
        plan.sections(),
        plan.cost()
    );
    println!(
        "  compile {compiling:.1?}, prove {proving:.1?}, machine {running:.2?} in {steps} steps, cleartext {clear:.2?}"
    );
}
