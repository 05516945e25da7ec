//! The process's memory allocator. `journal/decisions/memory.md` compares the alternatives.

use std::{
    alloc::{GlobalAlloc, Layout},
    ffi::c_char,
    ptr::null_mut,
};

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// jemalloc's `realloc` looks up the old size, which takes two cache misses. Up to this size, a copy
/// between blocks of the thread cache is cheaper. See `journal/decisions/request-cost.md`.
const MAX_COPIED_BYTES: usize = 32 << 10;

struct Allocator;

// SAFETY: every block comes from `Jemalloc`, and returns to it with the same layout.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller meets the same requirements.
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller meets the same requirements.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller meets the same requirements.
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid for its
        // alignment. The copy stays within both blocks.
        unsafe {
            if layout.size().max(new_size) > MAX_COPIED_BYTES {
                return Jemalloc.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// jemalloc reads this symbol before the first allocation.
///
/// - `thp`: huge pages make a search 10% cheaper.
/// - `oversize_threshold`: large buffers get an arena of their own. Between the long-lived small
///   allocations, they would leave partly used huge pages.
/// - `narenas`: each arena holds partly used huge pages. Thread caches keep its locks uncontended.
#[unsafe(export_name = "_rjem_malloc_conf")]
// SAFETY: the pointer refers to a static string.
static ALLOCATOR_OPTIONS: &c_char =
    unsafe { &*c"thp:always,oversize_threshold:131072,narenas:4,tcache_max:65536".as_ptr() };

/// Returns the unused pages of all arenas to the kernel.
pub fn purge_arenas() {
    // 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: `name` is a static string, and this control reads and writes no value.
    let status = unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(status, 0, "jemalloc supports arena.<i>.purge");
}
