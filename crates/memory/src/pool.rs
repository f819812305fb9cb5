//! Large blocks, cut from regions whose unused bytes are always zero.
//!
//! The record of what is unused lies outside the regions. It is made of small blocks, so changing
//! it never comes back here for the lock.

use crate::gaps::Gaps;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::process::{Resource, getrlimit};
use std::{
    ptr,
    sync::{Mutex, MutexGuard, PoisonError},
};

/// Blocks start and end on multiples of this, so that no two share a cache line.
pub const GRAIN: usize = 128;
/// The least address space that is mapped at once. Each region is as large as all before it
/// together, so there are few.
const FIRST_REGION: usize = 1 << 30;
/// What is mapped at once under a limit on address space. Stacks and small blocks need the rest.
const SCARCE_REGION: usize = 64 << 20;

pub struct Pool {
    /// Oldest first, which is also the order in which they are tried. None is ever unmapped.
    regions: Mutex<Vec<Region>>,
}

struct Region {
    base: *mut u8,
    len: usize,
    gaps: Gaps,
}

// SAFETY: The pointer is to a mapping of the whole process, which is tied to no thread.
unsafe impl Send for Region {}

impl Pool {
    pub const fn new() -> Self {
        Self { regions: Mutex::new(Vec::new()) }
    }

    /// A block of `len` zeros, or null if the system has no memory for it.
    pub fn take(&self, len: usize) -> *mut u8 {
        let len = len.next_multiple_of(GRAIN);
        let mut regions = self.lock();
        for region in regions.iter_mut() {
            if let Some(block) = region.take(len) {
                return block;
            }
        }
        let mapped: usize = regions.iter().map(|region| region.len).sum();
        let ample = if is_limited() { SCARCE_REGION } else { mapped.max(FIRST_REGION) };
        let mut sizes = [ample, SCARCE_REGION, 0].map(|it| it.max(len)).into_iter();
        let Some(mut region) = sizes.find_map(Region::map) else { return ptr::null_mut() };
        let block = region.take(len);
        regions.push(region);
        block.unwrap_or(ptr::null_mut())
    }

    /// # Safety
    ///
    /// [`Pool::take`] gave the block for this `len`. It is all zeros, and nothing uses it any more.
    pub unsafe fn give_back(&self, block: *mut u8, len: usize) {
        for region in self.lock().iter_mut() {
            // An address below the region wraps to something huge, so one comparison tests both
            // ends.
            let start = block.addr().wrapping_sub(region.base.addr());
            if start < region.len {
                return region.gaps.give_back(start..start + len.next_multiple_of(GRAIN));
            }
        }
    }

    pub fn release(&self) {
        let page = rustix::param::page_size();
        for region in self.lock().iter() {
            for gap in region.gaps.iter() {
                // Only the pages that lie wholly in the gap. There may be none.
                let pages = gap.start.next_multiple_of(page)..gap.end / page * page;
                let start = region.base.wrapping_add(pages.start).cast();
                // SAFETY: These pages lie within a gap, which the lock keeps unused. They read as
                // zeros afterwards, as they did before. If the call fails they merely stay.
                let _ = unsafe { madvise(start, pages.len(), Advice::LinuxDontNeed) };
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Region>> {
        self.regions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether the process has a limit that counts what is mapped, even if it is never touched.
fn is_limited() -> bool {
    [Resource::As, Resource::Data].into_iter().any(|it| getrlimit(it).current.is_some())
}

impl Region {
    /// Maps address space, which takes no memory until it is touched.
    fn map(len: usize) -> Option<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: The kernel picks the address, so the mapping overlaps nothing.
        let base = unsafe { mmap_anonymous(ptr::null_mut(), len, access, flags) }.ok()?;
        // SAFETY: The advice changes no contents. A kernel without huge pages only refuses it.
        let _ = unsafe { madvise(base, len, Advice::LinuxHugepage) };
        Some(Self { base: base.cast(), len, gaps: Gaps::new(len) })
    }

    fn take(&mut self, len: usize) -> Option<*mut u8> {
        self.gaps.take(len).map(|start| self.base.wrapping_add(start))
    }
}
