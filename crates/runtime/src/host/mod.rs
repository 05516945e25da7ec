//! The Linux implementation of the runtime.
#![allow(clippy::disallowed_methods)]

mod bulk_cpu;
mod bulk_scheduler;
mod cgroups;
mod descriptors;
mod disk;
mod file;
mod foreground;
mod memory;
mod memory_monitor;
mod network;
mod pacer;
mod page_cache;
mod platform;
mod shared_memory;
mod short_queue_writer;
mod thread_pool;

use std::{io, path::Path, sync::Arc};

use rustix::process::{Resource, getrlimit};

use self::{disk::HostDisk, network::HostNetwork, platform::HostPlatform};
pub use self::{
    foreground::ForegroundExecutor, memory::set_allocator_purge,
    memory_monitor::MIN_HUGE_PAGE_MEMORY_BYTES, network::bind_listener, pacer::DiskLimits,
};
use crate::{Failpoints, QuotaAwareDisk, Runtime};

impl Runtime {
    /// Creates `data_directory` if necessary and locks it; fails with
    /// [`io::ErrorKind::ResourceBusy`] if it is in use. Without a [`ForegroundExecutor`], the calling
    /// tokio runtime becomes [`crate::Executor::Foreground`].
    pub fn from_host(data_directory: &Path) -> io::Result<Self> {
        Self::from_host_with_limits(data_directory, DiskLimits::default())
    }

    pub fn from_host_with_limits(data_directory: &Path, limits: DiskLimits) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism()?.get();
        // The other descriptors are for connections and for files that are being written.
        let max_read_descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
        let disk = HostDisk::open(
            data_directory,
            core_count,
            limits,
            max_read_descriptors as usize,
        )?;
        let platform = Arc::new(HostPlatform::new(core_count)?);
        let runtime = Self::new(
            platform,
            Arc::new(QuotaAwareDisk::new(disk)),
            Arc::new(HostNetwork),
            Failpoints::default(),
        );
        memory_monitor::start_memory_monitor(runtime.get_memory_account())?;
        Ok(runtime)
    }
}
