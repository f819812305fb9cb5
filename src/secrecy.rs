//! Keeps keys, tokens and books out of core dumps, and out of freed memory.

use rustix::process::{Resource, Rlimit, setrlimit};
use std::{
    alloc::{GlobalAlloc, Layout},
    hint,
};

/// A process may always give these rights up, so neither call can fail.
pub fn forbid_core_dumps() {
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    // Linux ignores that limit when it pipes dumps to a collector.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable);
}

/// An allocator that zeroes each block as it is freed.
///
/// A book passes through the buffers of HTTP, TLS, the parsers and the store, which no `Zeroizing`
/// reaches, and several threads free them at their own times. So all is wiped (`journal/wiping.md`).
/// `realloc` is left to its default, which frees the old block through `dealloc`.
pub struct Wiping<A>(pub A);

#[expect(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: Every block comes from the inner allocator, and goes back to it with its own layout.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Wiping<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's promises are those that the inner allocator asks for.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As for `alloc`.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The block is live, has this size, and is no longer used by the caller.
        unsafe { block.write_bytes(0, layout.size()) };
        // Or the compiler could drop writes that nothing reads.
        hint::black_box(block);
        // SAFETY: As for `alloc`.
        unsafe { self.0.dealloc(block, layout) }
    }
}
