//! The inner loops for small primes. Each is written once over [`Lanes`], and runs on the best that
//! the processor has.

mod lanes;
mod matrix;
mod negacyclic;
mod subsets;
mod vector;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::{ColumnView, ColumnViewMut, MAX_DIGITS, Scalar};
use std::cell::Cell;

pub use matrix::Packed;
pub use negacyclic::DEGREE;
pub use subsets::{CHOICES, Tables};
pub use vector::Factor;

/// A set of inner loops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kernels {
    /// For any processor.
    Portable,
    /// For x86-64 with AVX2.
    Avx2,
    /// For x86-64 with AVX-512, including its BW, VL and VNNI parts.
    Avx512,
}

thread_local! {
    static CHOSEN: Cell<Kernels> = Cell::new(Kernels::best());
}

impl Kernels {
    /// The fastest that this processor can run.
    pub fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        return x86::best();
        #[cfg(not(target_arch = "x86_64"))]
        Self::Portable
    }

    /// The kernels that this thread uses.
    pub(crate) fn chosen() -> Self {
        CHOSEN.get()
    }

    /// Does `work` with these kernels on this thread, or with the best if the processor lacks them.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let earlier = CHOSEN.replace(self.min(Self::best()));
        let result = work();
        CHOSEN.set(earlier);
        result
    }
}

/// Compiles each loop for every instruction set, behind a function that picks one.
macro_rules! dispatch {
    ($($module:ident::$name:ident($($arg:ident: $kind:ty),*) $(-> $out:ty)?;)*) => {$(
        #[allow(unsafe_code)]
        pub fn $name($($arg: $kind),*) $(-> $out)? {
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
            fn avx512($($arg: $kind),*) $(-> $out)? {
                $module::$name::<x86::Avx512>($($arg),*)
            }
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx2")]
            fn avx2($($arg: $kind),*) $(-> $out)? {
                $module::$name::<x86::Avx2>($($arg),*)
            }
            match CHOSEN.get() {
                #[cfg(target_arch = "x86_64")]
                // SAFETY: no kernels are chosen that the processor lacks.
                Kernels::Avx512 => unsafe { avx512($($arg),*) },
                #[cfg(target_arch = "x86_64")]
                // SAFETY: as above.
                Kernels::Avx2 => unsafe { avx2($($arg),*) },
                _ => $module::$name::<lanes::Portable>($($arg),*),
            }
        }
    )*};
}

dispatch! {
    subsets::spread(target: &mut ColumnViewMut, tables: &[Tables], choices: [&[u8]; CHOICES], signs: &[u8], offset: &Scalar);
    negacyclic::negacyclic(target: &mut ColumnViewMut, left: ColumnView, right: ColumnView);
    vector::add(target: &mut ColumnViewMut, other: ColumnView);
    vector::sub(target: &mut ColumnViewMut, other: ColumnView);
    vector::negate(target: &mut ColumnViewMut);
    vector::product(target: &mut ColumnViewMut, left: Option<ColumnView>, right: Factor);
    vector::dot(sums: &mut [u64; MAX_DIGITS], values: ColumnView, weights: ColumnView);
    vector::is_below(words: &[u16], prime: u16) -> bool;
    vector::reduce(words: &mut [u16], prime: u16);
    vector::settle(words: &mut [u16], prime: u16, redraw: &dyn Fn(usize) -> u16);
    vector::keep_low_bits(words: &mut [u64], mask: u64) -> bool;
    vector::accumulate(sums: &mut [u32], digits: &[u16], adds: bool);
    vector::carry(digits: &mut [u16], sums: &[u32], carries: &mut [u32], prime: u16);
    matrix::multiply(outputs: &mut [ColumnViewMut], packed: &Packed, inputs: &[ColumnView], adds: bool);
}
