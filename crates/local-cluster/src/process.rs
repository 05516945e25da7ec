//! Child processes that never outlive their parent.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use rustix::thread::CpuSet;

/// Resources that a process has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// Anonymous memory and mapped file pages. Excludes page cache that is not mapped.
    pub resident_bytes: u64,
}

/// A process that is killed when this value is dropped or when the parent process dies.
pub struct ChildProcess {
    child: Child,
    /// Keeps the thread that spawned `child` alive.
    _parent_thread_guard: mpsc::Sender<()>,
}

impl ChildProcess {
    /// Starts `command` in its own process group, so that Ctrl-C reaches only the parent.
    /// With empty `cpus` the child inherits the caller's CPU affinity.
    pub fn spawn_command(mut command: Command, cpus: &[usize]) -> Result<Self> {
        let program = command.get_program().to_owned();
        let cpu_set = (!cpus.is_empty()).then(|| build_cpu_set(cpus));
        let parent_pid = rustix::process::getpid();
        command.stdin(Stdio::null()).process_group(0);
        // SAFETY: the closure only makes system calls; it neither allocates nor takes locks.
        unsafe {
            command.pre_exec(move || {
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
                if rustix::process::getppid() != Some(parent_pid) {
                    return Err(rustix::io::Errno::SRCH.into());
                }
                if let Some(cpu_set) = &cpu_set {
                    rustix::thread::sched_setaffinity(None, cpu_set)?;
                }
                Ok(())
            });
        }

        // Linux sends the parent death signal when the spawning thread exits, not its process.
        let (child_sender, child_receiver) = mpsc::channel();
        let (guard_sender, guard_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let child = command.spawn();
            // Closes this process's copies of the child's pipes, so that a reader sees their end.
            drop(command);
            if child_sender.send(child).is_ok() {
                let _ = guard_receiver.recv();
            }
        });
        let child = child_receiver
            .recv()?
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self {
            child,
            _parent_thread_guard: guard_sender,
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns `None` while the process is running or paused.
    pub fn poll_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }

    /// Does nothing after the process has exited, because its pid may have been reused.
    pub(crate) fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.poll_exit_status()?.is_none() {
            rustix::process::kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    pub fn read_resource_usage(&self) -> Result<ResourceUsage> {
        let stat = procfs::process::Process::new(self.get_pid().try_into()?)?.stat()?;
        let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Ok(ResourceUsage {
            cpu_time: Duration::from_secs_f64(cpu_seconds),
            resident_bytes: stat.rss * procfs::page_size(),
        })
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns the CPUs on which the calling thread may run, in ascending order.
pub fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let cpu_set = rustix::thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&cpu| cpu_set.is_set(cpu))
        .collect())
}

/// Restricts the calling thread, and the threads that it starts afterwards, to `cpus`.
pub fn pin_current_thread(cpus: &[usize]) -> io::Result<()> {
    Ok(rustix::thread::sched_setaffinity(
        None,
        &build_cpu_set(cpus),
    )?)
}

fn build_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
    cpu_set
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    fn spawn_sleep(cpus: &[usize]) -> ChildProcess {
        let mut command = Command::new("sleep");
        command.arg("600");
        ChildProcess::spawn_command(command, cpus).unwrap()
    }

    #[test]
    fn child_outlives_the_calling_thread() {
        let mut process = std::thread::spawn(|| spawn_sleep(&[])).join().unwrap();
        process.send_signal(Signal::TERM).unwrap();
        assert_eq!(
            process.child.wait().unwrap().signal(),
            Some(Signal::TERM.as_raw())
        );
    }

    #[test]
    fn child_is_pinned_and_is_killed_on_drop() {
        let cpus = &list_allowed_cpus().unwrap()[..1];
        let process = spawn_sleep(cpus);
        let pid = Pid::from_child(&process.child);
        assert_eq!(
            rustix::thread::sched_getaffinity(Some(pid)).unwrap(),
            build_cpu_set(cpus)
        );
        drop(process);
        assert!(rustix::process::test_kill_process(pid).is_err());
    }
}
