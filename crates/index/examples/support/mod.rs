//! The allocator, threads, clock and output of the benchmarks.

mod jobs;

use std::io::Write;
use std::ops::Range;
use std::time::Duration;

pub use jobs::*;

/// Uses huge pages like the server's allocator. They matter for the scan.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub fn map_in_parallel<T: Send>(
    count: usize,
    map_range: impl Fn(Range<usize>) -> Vec<T> + Sync,
) -> Vec<T> {
    const THREAD_COUNT: usize = 16;
    let map_range = &map_range;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREAD_COUNT)
            .map(|part| {
                scope.spawn(move || {
                    map_range(part * count / THREAD_COUNT..(part + 1) * count / THREAD_COUNT)
                })
            })
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a thread panicked"))
            .collect()
    })
}

/// The CPU time of this thread, which other processes disturb less than the wall clock.
pub fn get_thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Writes `vectors` to stdout as raw `f32` values.
pub fn export_vectors(vectors: &[Vec<f32>]) -> std::io::Result<()> {
    let mut output = std::io::stdout().lock();
    for batch in vectors.chunks(256) {
        output.write_all(bytemuck::cast_slice(&batch.concat()))?;
    }
    output.flush()
}
