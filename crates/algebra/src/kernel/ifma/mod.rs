//! Eight lanes, with the 52-bit multiply-add instructions of AVX-512.
//!
//! The lane types are private to this module, and only [`execute`] instantiates them. That is what
//! makes their use of these instructions sound.
#![allow(unsafe_code)]

mod f127;
mod f61;
mod words;

use super::{Lanes, Task};
use crate::{F61, F127};

/// Runs `task`, or hands it back if the processor lacks the instructions.
pub fn try_f61<'a, 'b>(task: Task<'a, 'b, F61>) -> Option<Task<'a, 'b, F61>> {
    attempt::<f61::Eight>(task)
}

/// Runs `task`, or hands it back if the processor lacks the instructions.
pub fn try_f127<'a, 'b>(task: Task<'a, 'b, F127>) -> Option<Task<'a, 'b, F127>> {
    attempt::<f127::Eight>(task)
}

fn attempt<'a, 'b, L: Lanes>(task: Task<'a, 'b, L::F>) -> Option<Task<'a, 'b, L::F>> {
    if !(is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")) {
        return Some(task);
    }
    // SAFETY: the processor has both features.
    unsafe { execute::<L>(task) };
    None
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn execute<L: Lanes>(task: Task<L::F>) {
    super::execute::<L>(task);
}
