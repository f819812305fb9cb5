//! Wiping what a computation on secrets has left on the stack, which no `Zeroizing` reaches.

use std::hint::black_box;

/// More than signing and proving use.
const DEPTH: usize = 32 << 10;

/// Runs `work`, and then zeroes the stack that it has used. Its result must hold no secret by value.
pub fn wiping_stack<T>(work: impl FnOnce() -> T) -> T {
    let result = in_own_frame(work);
    in_own_frame(|| _ = black_box(&mut [0u8; DEPTH]));
    result
}

/// Zeroes as much of this thread's stack as reading or dealing a whole book can use. That is too slow for small work.
pub fn wipe_deep_stack() {
    in_own_frame(|| _ = black_box(&mut [0u8; 16 * DEPTH]));
}

#[inline(never)]
fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
    work()
}
