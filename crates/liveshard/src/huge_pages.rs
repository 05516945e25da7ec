//! Maps the program text with huge pages.

use std::{io, ops::Range, time::Duration};

use anyhow::{Context, Result};
use liveshard_runtime::MIN_HUGE_PAGE_MEMORY_BYTES;
use procfs::process::Process;

/// `build.rs` aligns the segments of the executable to this size.
const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// Since Linux 6.1. The `libc` crate defines it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;
/// A collapse fails while a page is dirty, as after an installation, or while another process uses it.
const MAX_COLLAPSE_ATTEMPT_COUNT: u32 = 4;
const COLLAPSE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub fn configure_huge_pages(available_bytes: u64) {
    if available_bytes < MIN_HUGE_PAGE_MEMORY_BYTES {
        return;
    }
    tokio::task::spawn_blocking(|| {
        if let Err(error) = collapse_program_text() {
            tracing::debug!(%error, "cannot map the program text with huge pages");
        }
    });
}

/// A thread that wakes for one message executes code from hundreds of pages, and each is a
/// TLB miss. The collapsed pages remain in the page cache, where processes share
/// them. See `journal/decisions/program-text.md`.
fn collapse_program_text() -> Result<()> {
    let code_address = (collapse_program_text as *const ()).addr() as u64;
    let (start, end) = (Process::myself()?.maps()?.iter())
        .map(|mapping| mapping.address)
        .find(|&(start, end)| (start..end).contains(&code_address))
        .context("no mapping contains the program text")?;
    let addresses = start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES;
    for _ in 1..MAX_COLLAPSE_ATTEMPT_COUNT {
        match collapse_pages(addresses.clone()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                std::thread::sleep(COLLAPSE_RETRY_DELAY);
            }
            result => return Ok(result?),
        }
    }
    Ok(collapse_pages(addresses)?)
}

fn collapse_pages(addresses: Range<u64>) -> io::Result<()> {
    let byte_count = addresses.end.saturating_sub(addresses.start) as usize;
    // SAFETY: `MADV_COLLAPSE` changes neither the content nor the protection of any page.
    match unsafe { libc::madvise(addresses.start as *mut _, byte_count, MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
