//! The process's memory allocator. `journal/decisions/memory.md` compares the alternatives.

use std::{
    alloc::{GlobalAlloc, Layout},
    ffi::{CStr, c_char},
    ptr::null_mut,
};

use tikv_jemallocator::Jemalloc;

/// A larger block may be resized in place. This size includes the buffer of a TLS record.
const MAX_COPIED_BYTES: usize = 20 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// jemalloc, without its `realloc` for small blocks. That function looks up the old size, which takes
/// two cache misses. See `journal/decisions/search-overhead.md`.
struct Allocator;

// SAFETY: every block comes from `Jemalloc`, and returns to it with the layout of its allocation.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of `Jemalloc`.
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of `Jemalloc`.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract is that of `Jemalloc`.
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid for its
        // alignment. The copy is within two distinct blocks, and a failure leaves `block` allocated.
        unsafe {
            if layout.size().max(new_size) > MAX_COPIED_BYTES {
                return Jemalloc.realloc(block, layout, new_size);
            }
            let new_block =
                Jemalloc.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                Jemalloc.dealloc(block, layout);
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
static ALLOCATOR_OPTIONS: &c_char = unsafe { &*OPTION_TEXT.as_ptr() };

/// jemalloc ignores an `oversize_threshold` below four pages, which have 64 KiB in the aarch64 build.
const OPTION_TEXT: &CStr = match cfg!(target_arch = "aarch64") {
    true => c"thp:always,oversize_threshold:262144,narenas:4,tcache_max:65536",
    false => c"thp:always,oversize_threshold:131072,narenas:4,tcache_max:65536",
};

/// Returns the unused pages of all arenas to the kernel.
pub fn purge_arenas() {
    // 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: `name` is a static string, and this control reads and writes no value.
    let status = unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(status, 0, "jemalloc supports arena.<i>.purge");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resized_block_keeps_its_content_and_alignment() {
        #[derive(Clone, Copy, Debug, PartialEq)]
        #[repr(align(256))]
        struct Element(usize);

        let max_count = 2 * MAX_COPIED_BYTES / size_of::<Element>();
        let mut elements = Vec::new();
        for count in (1..=max_count).chain((1..max_count).rev()) {
            elements.reserve_exact(count.saturating_sub(elements.len()));
            elements.resize(count, Element(count - 1));
            elements.shrink_to_fit();
            assert!(elements.as_ptr().is_aligned());
            assert_eq!(elements, Vec::from_iter((0..count).map(Element)));
        }
    }

    #[test]
    fn jemalloc_accepts_the_oversize_threshold() {
        let (mut threshold_bytes, mut value_size) = (0_usize, size_of::<usize>());
        let (name, value) = (c"opt.oversize_threshold".as_ptr(), &raw mut threshold_bytes);
        // SAFETY: this control writes one `size_t`, whose size is `value_size`.
        let status = unsafe {
            tikv_jemalloc_sys::mallctl(name, value.cast(), &raw mut value_size, null_mut(), 0)
        };
        assert_eq!(status, 0);
        // jemalloc replaces a threshold that it ignores with 0.
        assert!(
            (1..=256 << 10).contains(&threshold_bytes),
            "{threshold_bytes}"
        );
    }
}
