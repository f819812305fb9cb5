//! Vectors modulo a power of a prime, their kernels, Shamir sharing and error correction.

#[cfg(target_endian = "big")]
compile_error!("digits are stored and sent as they lie in little-endian memory");

/// Calls intrinsics that touch no memory, in a method of a type of lanes.
#[cfg(target_arch = "x86_64")]
macro_rules! simd {
    ($call:expr) => {
        // SAFETY: each type of lanes is used only once the processor is known to have its
        // instructions, as its module explains.
        unsafe { $call }
    };
}

pub mod cipher;
mod mersenne;
mod pattern;
pub mod proof;
pub mod ring;
pub mod statement;

pub use pattern::Pattern;
