//! System commands that create kernel objects, and remove those that would outlive this process.

use std::ffi::OsStr;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

/// A process that runs a shell command when its stdin closes: when this value is dropped, and also
/// when this process is killed with SIGKILL.
pub(crate) struct CleanupCommand(Child);

impl CleanupCommand {
    pub fn new(script: &str, arguments: &[impl AsRef<OsStr>]) -> io::Result<Self> {
        let child = Command::new("sh")
            .args(["-c", &format!("read -r line; {script}"), "sh"])
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self(child))
    }
}

impl Drop for CleanupCommand {
    fn drop(&mut self) {
        // `wait` closes the child's stdin first.
        let _ = self.0.wait();
    }
}

/// Runs `command` to completion. A nonzero exit status is an error that includes its stderr.
pub(crate) fn run_command(command: &mut Command) -> Result<()> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
