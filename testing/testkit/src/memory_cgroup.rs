//! Limits the memory of a process, including its page cache. Requires root.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::commands::CleanupCommand;

/// Version 1 refuses a limit as soon as one pass of reclaim frees no page.
const MAX_ATTEMPT_COUNT: usize = 50;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The names that differ between the two versions of the cgroup interface.
struct Interface {
    limit_file_name: &'static str,
    unlimited_value: &'static str,
    anonymous_statistic: &'static str,
}

const VERSION_1: Interface = Interface {
    limit_file_name: "memory.limit_in_bytes",
    unlimited_value: "-1",
    anonymous_statistic: "rss ",
};
const VERSION_2: Interface = Interface {
    limit_file_name: "memory.max",
    unlimited_value: "max",
    anonymous_statistic: "anon ",
};

pub struct MemoryCgroup {
    directory: PathBuf,
    interface: Interface,
    _removal: CleanupCommand,
}

impl MemoryCgroup {
    /// Creates a cgroup without a limit.
    pub(crate) fn new(name: &str) -> Result<Self> {
        let own_cgroup = (procfs::process::Process::myself()?.cgroups()?.into_iter())
            .find(|cgroup| cgroup.controllers.iter().any(|name| name == "memory"));
        let (parent, interface) = match own_cgroup {
            Some(cgroup) => (format!("memory{}", cgroup.pathname), VERSION_1),
            // In version 2, only the root may have both processes and children with limits.
            None => (String::new(), VERSION_2),
        };
        let directory = Path::new("/sys/fs/cgroup").join(parent).join(name);
        fs::create_dir(&directory)
            .with_context(|| format!("cannot create the cgroup {}", directory.display()))?;
        // After a SIGKILL, the member may still be exiting.
        let removal = r#"rmdir "$1" || { sleep 5; rmdir "$1"; }"#;
        Ok(Self {
            _removal: CleanupCommand::new(removal, &[&directory])?,
            directory,
            interface,
        })
    }

    /// Makes the process of `command` a member before it allocates memory.
    pub(crate) fn configure_command(&self, command: &mut Command) -> Result<()> {
        let mut member_list = File::create(self.directory.join("cgroup.procs"))?;
        // SAFETY: the closure only makes a system call. Process id 0 is the writer.
        unsafe { command.pre_exec(move || member_list.write_all(b"0")) };
        Ok(())
    }

    pub fn read_anonymous_bytes(&self) -> Result<u64> {
        let statistics = fs::read_to_string(self.directory.join("memory.stat"))?;
        Ok((statistics.lines())
            .find_map(|line| line.strip_prefix(self.interface.anonymous_statistic))
            .context("memory.stat does not list the anonymous memory")?
            .parse()?)
    }

    pub fn limit_memory(&self, byte_count: u64) -> Result<()> {
        self.write_limit(&byte_count.to_string())
    }

    pub fn remove_limit(&self) -> Result<()> {
        self.write_limit(self.interface.unlimited_value)
    }

    fn write_limit(&self, value: &str) -> Result<()> {
        let path = self.directory.join(self.interface.limit_file_name);
        let mut result = Ok(());
        for _ in 0..MAX_ATTEMPT_COUNT {
            result = fs::write(&path, value);
            if !matches!(&result, Err(error) if error.kind() == ErrorKind::ResourceBusy) {
                break;
            }
            std::thread::sleep(RETRY_DELAY);
        }
        result.with_context(|| format!("cannot write {value} to {}", path.display()))
    }
}
