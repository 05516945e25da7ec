//! The process's memory allocator. `journal/memory.md` compares the alternatives.

use std::ffi::c_char;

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
static ALLOCATOR_OPTIONS: &c_char =
    unsafe { &*c"thp:always,oversize_threshold:131072,narenas:4,tcache_max:65536".as_ptr() };
