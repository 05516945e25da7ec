//! Cache prefetching, which lets the misses of independent reads overlap.

use std::sync::Arc;

pub const CACHE_LINE_BYTES: usize = 64;

/// How many cache lines a loop prefetches ahead of its reads. A core drops the prefetches that exceed its
/// miss buffers, so a longer distance is slower. See `journal/decisions/scan-of-a-part.md`.
pub const PREFETCH_LINE_COUNT: usize = 48;

/// Starts loading the cache line at `address`, which need not be valid. On x86-64 the target is the L2 cache,
/// which has more miss buffers than L1.
#[inline(always)]
pub fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults and has no visible effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T1);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults and has no visible effect.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Call it at each `position` of a loop over `items` that reads one cache line at `get_address` of each.
#[inline(always)]
pub fn prefetch_ahead<T, U>(items: &[T], position: usize, get_address: impl Fn(&T) -> *const U) {
    if position == 0 {
        prefetch_pages(items.iter().take(PREFETCH_LINE_COUNT).map(&get_address));
    }
    if let Some(item) = items.get(position + PREFETCH_LINE_COUNT) {
        prefetch_address(get_address(item));
    }
}

/// A prefetch that misses the TLB does not retire until its page walk ends, and in a virtual machine that
/// takes hundreds of nanoseconds. Walks overlap only if few instructions lie between their prefetches,
/// so this loop does nothing else. See `journal/decisions/page-walks.md`.
#[inline(always)]
pub fn prefetch_pages<T>(addresses: impl Iterator<Item = *const T>) {
    addresses.for_each(prefetch_address);
}

#[inline(always)]
pub fn prefetch_slice<T>(values: &[T]) {
    let start = values.as_ptr().cast::<u8>();
    let mut offset = 0;
    while offset < size_of_val(values) {
        prefetch_address(start.wrapping_add(offset));
        offset += CACHE_LINE_BYTES;
    }
    prefetch_address(start.wrapping_add(size_of_val(values)).wrapping_sub(1));
}

/// An atomic increment waits for its cache line before the next one starts, so call this for all
/// pointers of a tree node before cloning them. The two counts of an `Arc` precede its value.
#[inline(always)]
pub fn prefetch_reference_count<T>(pointer: &Arc<T>) {
    prefetch_address(Arc::as_ptr(pointer).cast::<usize>().wrapping_sub(2));
}
