//! The node's allocator. It wipes every block that is freed, and keeps large ones for reuse.
//!
//! A book passes through the buffers of HTTP, TLS, the parsers and the store, which no `Zeroizing`
//! reaches. So the wiping is done here.
//!
//! A night fills and frees several gigabytes of buffers, and a fresh page costs a virtual machine
//! ten times as much as filling it. So large blocks of all sizes and threads share one pool, which
//! gives nothing back to the system until [`release`] is called. A wiped block is also a zeroed one,
//! so there the wiping takes the place of the zeroing that most of them would need.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

mod gaps;
mod pool;

use pool::{GRAIN, Pool};
use std::{
    alloc::{GlobalAlloc, Layout, System},
    hint,
};

/// Blocks of this many bytes or more come from the pool, and the others from the system's allocator.
/// A batch of packets is just under 64 KiB, and the system would keep those pages for that thread.
const LARGE: usize = 32 << 10;

static POOL: Pool = Pool::new();

/// Gives unused pages back to the system.
pub fn release() {
    POOL.release();
    // That allocator keeps each thread's highest use for good, which would add to the next night's.
    #[cfg(target_env = "gnu")]
    // SAFETY: It takes the allocator's own locks, and touches no block that is in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Keeps the system's allocator to a quarter of the address space, if that has a limit.
///
/// It reserves 64 MiB for each thread. With many cores, those could leave no room for the next thread's stack.
pub fn share_address_space() {
    #[cfg(target_env = "gnu")]
    if let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::As).current {
        let arenas = (limit / 4 / (64 << 20)).clamp(1, 1 << 16);
        // SAFETY: It sets a number under the allocator's own lock.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, arenas as libc::c_int) };
    }
}

/// The allocator. `realloc` is left to its default, which frees the old block through `dealloc`.
pub struct Allocator;

fn is_pooled(layout: Layout) -> bool {
    layout.size() >= LARGE && layout.align() <= GRAIN
}

// SAFETY: A block's layout decides where it comes from, so it goes back there. The pool's blocks are
// disjoint, aligned to `GRAIN`, and zero.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_pooled(layout) {
            return POOL.take(layout.size());
        }
        // SAFETY: The caller's promises are those that the inner allocator asks for.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_pooled(layout) {
            return POOL.take(layout.size());
        }
        // SAFETY: The caller promises a size that is not zero, which is all that this asks.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The block is live, has this size, and is no longer used by the caller.
        unsafe { block.write_bytes(0, layout.size()) };
        // Or the compiler could drop writes that nothing reads.
        let block = hint::black_box(block);
        if is_pooled(layout) {
            // SAFETY: It came from the pool with this size, and has just been zeroed.
            unsafe { POOL.give_back(block, layout.size()) }
        } else {
            // SAFETY: A block with this layout came from the system's allocator, and the caller has
            // done with it.
            unsafe { System.dealloc(block, layout) }
        }
    }
}
