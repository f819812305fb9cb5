//! Measures the arithmetic on one core: `cargo run --release --example rates`.

use std::hint::black_box;
use std::time::{Duration, Instant};
use tidewater_algebra::*;

/// The median of five samples of the seconds that `work` takes.
fn seconds<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut samples = [(); 5].map(|()| {
        let (start, mut runs) = (Instant::now(), 0.0);
        while start.elapsed() < Duration::from_millis(10) {
            black_box(work());
            runs += 1.0;
        }
        start.elapsed().as_secs_f64() / runs
    });
    samples.sort_by(f64::total_cmp);
    samples[2]
}

fn matrices<F: Field>(prg: &mut Prg) {
    println!("10^9 multiply-accumulates a second (apply_into/apply) on rows of:");
    let lens = [2_000, 32_768, 500_000];
    println!("{:8}{}", "", lens.map(|len| format!("{len:>14}")).concat());
    for (rows, cols) in [(66, 34), (33, 67), (34, 34), (32, 33), (2, 100), (2, 2)] {
        let matrix = Matrix::from_fn(rows, cols, |_, _| prg.vector::<F>(1)[0]);
        let rates = lens.map(|len| {
            let inputs: Vec<Vec<F>> = (0..cols).map(|_| prg.vector(len)).collect();
            let inputs: Vec<&[F]> = inputs.iter().map(Vec::as_slice).collect();
            let mut outputs = matrix.apply(&inputs);
            let mut outputs: Vec<&mut [F]> = outputs.iter_mut().map(Vec::as_mut_slice).collect();
            let work = (rows * cols * len) as f64 / 1e9;
            let into = work / seconds(|| matrix.apply_into(&inputs, &mut outputs));
            format!("{:>14}", format!("{into:.2}/{:.2}", work / seconds(|| matrix.apply(&inputs))))
        });
        println!("{:8}{}", format!("{rows}x{cols}"), rates.concat());
    }
}

fn vectors<F: Field>(prg: &mut Prg) {
    const LEN: usize = 30_000;
    let [mut a, b, c] = [(); 3].map(|()| prg.vector::<F>(LEN));
    let report =
        |name: &str, seconds: f64| println!("{name:16}{:8.2} ns", seconds * 1e9 / LEN as f64);
    report("add", seconds(|| vector::add(&mut a, &b)));
    report("mul", seconds(|| vector::mul(&mut a, &b)));
    report("mul_add", seconds(|| vector::mul_add(&mut a, &b, &c)));
    report("add_scaled", seconds(|| vector::add_scaled(&mut a, &b, c[0])));
    report("dot", seconds(|| dot(&a, &b)));
    report("3 fingerprints", seconds(|| fingerprints([1; 32], 3, &a)));
    report("batch_inverse", seconds(|| batch_inverse(&mut a)));
    report("sqrt", seconds(|| vector::sqrt(&mut a)));
    report("from_bytes", seconds(|| from_bytes::<F>(as_bytes(&b))));
    report("Prg::fill", seconds(|| prg.fill(&mut a)));
    report("Prg::add_to", seconds(|| prg.add_to(&mut a)));
}

fn small_calls<F: Field>() {
    let points: Vec<F> = (0..100).map(point).collect();
    let report = |name: &str, seconds: f64| println!("{name:16}{:8.2} us", seconds * 1e6);
    report("lagrange 66x34", seconds(|| lagrange(&points[..34], &points[34..])));
    report("lagrange 1x67", seconds(|| lagrange(&points[..67], &[F::ZERO])));
    report("Prg of 10", seconds(|| Prg::new(black_box([1; 32])).vector::<F>(10)));
}

fn measure<F: Field>() {
    println!("\n{:?}", F::KIND);
    let mut prg = Prg::new([0; 32]);
    matrices::<F>(&mut prg);
    vectors::<F>(&mut prg);
    small_calls::<F>();
}

fn main() -> Result<(), rayon::ThreadPoolBuildError> {
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global()?;
    measure::<F61>();
    measure::<F127>();
    Ok(())
}
