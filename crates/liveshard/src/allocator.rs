//! The process's memory allocator. `journal/decisions/memory.md` compares the alternatives.

use std::{
    ffi::{CStr, c_char},
    ptr::null_mut,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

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
