//! An allocator that reuses large buffers.
//!
//! The system's hands them back to the kernel at once, and a night then spends much of its time
//! faulting the same pages in again.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;

/// Keeps freed memory for 10 s, since a night's steps are often more than the default 1 s apart.
/// It must be called before any thread is started.
#[allow(unsafe_code)]
pub fn tune() {
    // SAFETY: the call only races with other threads' use of the options, and there are none yet.
    unsafe { mi_option_set_default(PURGE_DELAY, 10_000) };
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code)]
    fn the_option_is_the_one_whose_default_is_a_second() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
