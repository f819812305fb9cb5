//! Times the cipher on one core: `cargo run --release -p tidewater-sharing --example cipher -- CELLS`.

mod timing;

use tidewater_algebra::cipher::{Cipher, DEGREE, ENTRY, MODULUS, Randomness, product};
use tidewater_algebra::ring::{Draws, Extent};

fn time<T>(label: &str, work: impl FnMut() -> T) -> T {
    let (result, ms) = timing::best_of(20, work);
    println!("{ms:>8.2} ms  {label}");
    result
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let len = std::env::args().nth(1).map_or(200_000, |cells| cells.parse().unwrap());
    let mut draws = Draws::new([1; 32]);
    let [left, right] = [(); 2].map(|()| draws.column(MODULUS, DEGREE));
    time("one product", || product(left.view(), right.view()));

    let cipher = Cipher::new([2; 32], &[Extent { modulus: ENTRY, len }]);
    let rows = [draws.column(ENTRY, len)];
    time("draw the multipliers", || cipher.multipliers());
    let randomness = time("draw the key and the noise", || Randomness::new(&cipher, [3; 32]));
    let text = time("encrypt a book", || cipher.encrypt(&randomness, &rows));
    time("unlock a total", || cipher.unlock(text.clone(), left.view()));
}
