//! Keeps a small node from using huge pages. The freed part of one stays charged to the cgroup until
//! the kernel splits it, but the measurement of the available memory omits it. See `journal/decisions/memory.md`.

const MIN_MEMORY_BYTES: u64 = 1 << 30;

pub fn limit_huge_pages(available_bytes: u64) -> rustix::io::Result<()> {
    if available_bytes < MIN_MEMORY_BYTES {
        rustix::thread::disable_transparent_huge_pages(true)?;
    }
    Ok(())
}
