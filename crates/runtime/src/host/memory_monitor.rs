//! Measures the memory of the process, and frees what the allocator and the kernel keep once it is short.

use std::{io, sync::Arc};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

use super::{
    memory::ALLOCATOR_PURGE,
    thread_pool::{ThreadPriority, spawn_thread},
};
use crate::MemoryAccount;

/// A smaller node uses no huge pages, and neither does one with a shortage. The freed part of a huge page stays
/// charged to the cgroup until the kernel splits it, but the measurement omits it. See `journal/decisions/memory.md`.
pub const MIN_HUGE_PAGE_MEMORY_BYTES: u64 = 1 << 30;

/// Runs until `account` is dropped.
pub(super) fn start_memory_monitor(account: &Arc<MemoryAccount>) -> io::Result<()> {
    let (account, is_disabled_by_parent) = (
        Arc::downgrade(account),
        transparent_huge_pages_are_disabled()?,
    );
    spawn_thread("memory-monitor", move || {
        ThreadPriority::Responsive.apply_to_current_thread();
        let mut are_huge_pages_disabled = false;
        while let Some(account) = account.upgrade() {
            let (delay, is_short) = (account.sample_when_due(), account.was_memory_short());
            let must_disable = is_short || account.get_total_bytes() < MIN_HUGE_PAGE_MEMORY_BYTES;
            drop(account);
            if std::mem::replace(&mut are_huge_pages_disabled, must_disable) != must_disable
                && let Err(error) =
                    disable_transparent_huge_pages(must_disable || is_disabled_by_parent)
            {
                tracing::warn!(%error, must_disable, "cannot configure huge pages");
            }
            if is_short && let Some(purge) = ALLOCATOR_PURGE.get() {
                purge();
            }
            std::thread::sleep(delay);
        }
    })
}
