//! The ring's product against that of big integers. A prover and a checker would agree on a wrong one.

use num_bigint::BigUint;
use tidewater_algebra::cipher::{DEGREE, KEY, MODULUS, product};
use tidewater_algebra::ring::{Column, ColumnView, Draws, Kernels};

/// The bytes that hold a coefficient of the product over the integers, which is below 2^204.
const CELL: usize = 26;

/// The product by Kronecker's substitution: one product of two long integers, by `num-bigint`.
pub fn by_library(left: ColumnView, right: ColumnView) -> Column {
    let integer = |polynomial: ColumnView| {
        let mut bytes = vec![0; CELL * DEGREE];
        for (at, cell) in bytes.chunks_mut(CELL).enumerate() {
            cell[..16].copy_from_slice(&polynomial.get(at).to_u128().unwrap().to_le_bytes());
        }
        BigUint::from_bytes_le(&bytes)
    };
    let mut bytes = (integer(left) * integer(right)).to_bytes_le();
    bytes.resize(2 * CELL * DEGREE, 0);
    let modulus = BigUint::from(MODULUS.prime()).pow(MODULUS.digits() as u32);
    let coefficient = |at: usize| {
        let residue = BigUint::from_bytes_le(&bytes[CELL * at..][..CELL]) % &modulus;
        MODULUS.unsigned(residue.try_into().unwrap())
    };
    Column::from_scalars(MODULUS, (0..DEGREE).map(|at| coefficient(at) - coefficient(DEGREE + at)))
}

#[test]
fn every_kernel_gives_the_librarys_product_at_every_coefficient() {
    let mut draws = Draws::new([4; 32]);
    let mut random = || draws.column(MODULUS, DEGREE);
    let largest = Column::filled(-MODULUS.one(), DEGREE);
    let mut highest_power = KEY.zeros();
    highest_power.set(DEGREE - 1, MODULUS.one());
    let pairs = [
        (random(), random()),
        (largest.clone(), largest.clone()),
        (largest, random()),
        (highest_power.clone(), random()),
        (random(), highest_power),
    ];
    for (left, right) in pairs {
        let expected = by_library(left.view(), right.view());
        let all = [Kernels::Portable, Kernels::Avx2, Kernels::Avx512];
        for kernels in all.into_iter().filter(|kernels| *kernels <= Kernels::best()) {
            let found = kernels.run(|| product(left.view(), right.view()));
            assert!(found == expected, "{kernels:?}");
        }
    }
}
