//! One node of a local cluster: its process, its ports and its environment.

use std::fs::File;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use crate::ports::PortReservation;
use crate::{ChildProcess, Launcher, NodeConfig, NodeEnvironment, wait_until};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const LOG_TAIL_LINE_COUNT: usize = 20;

/// Dropping a node kills its process. Fields drop in order: the process exits before its
/// environment is removed.
pub struct LocalNode<E = ()> {
    pub(crate) process: Option<ChildProcess>,
    pub(crate) environment: E,
    pub(crate) config: NodeConfig,
    /// The nodes that existed when this one was created.
    pub(crate) cluster_nodes: Arc<[NodeConfig]>,
    pub(crate) launcher: Arc<dyn Launcher>,
    pub(crate) _ports: [PortReservation; 3],
}

impl<E: NodeEnvironment> LocalNode<E> {
    pub fn get_config(&self) -> &NodeConfig {
        &self.config
    }

    pub fn get_http_url(&self) -> String {
        format!("http://{}", self.config.http_address)
    }

    pub fn get_grpc_url(&self) -> String {
        format!("http://{}", self.config.grpc_address)
    }

    pub fn get_environment(&self) -> &E {
        &self.environment
    }

    pub fn get_environment_mut(&mut self) -> &mut E {
        &mut self.environment
    }

    /// Returns `None` once the process has been killed or its exit has been observed.
    pub fn get_process(&self) -> Option<&ChildProcess> {
        self.process.as_ref()
    }

    /// Starts or restarts the process, always with the same arguments. Does not wait for readiness.
    pub fn start_process(&mut self) -> Result<()> {
        ensure!(
            self.process.is_none(),
            "node {} is already running",
            self.config.index
        );
        let log_path = &self.config.log_path;
        let log_file = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = self
            .launcher
            .build_command(&self.config, &self.cluster_nodes);
        command.stdout(log_file.try_clone()?).stderr(log_file);
        self.environment.configure_command(&mut command)?;
        self.process = Some(ChildProcess::spawn_command(command, &self.config.cpus)?);
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_process(&mut self) {
        self.process = None;
    }

    /// Sends SIGKILL without waiting, so that several nodes can fail at once. Call `kill_process` next.
    pub fn send_kill_signal(&mut self) -> Result<()> {
        self.require_process()?.send_signal(Signal::KILL)
    }

    /// Sends SIGSTOP: the node's sockets stay open, but it answers nothing.
    pub fn pause_process(&mut self) -> Result<()> {
        self.require_process()?.send_signal(Signal::STOP)
    }

    pub fn resume_process(&mut self) -> Result<()> {
        self.require_process()?.send_signal(Signal::CONT)
    }

    /// Sends SIGTERM, resumes the process if it is paused, and waits for the exit.
    pub async fn terminate_process(&mut self) -> Result<ExitStatus> {
        self.stop_process(Signal::TERM).await
    }

    pub(crate) async fn stop_process(&mut self, signal: Signal) -> Result<ExitStatus> {
        let description = format!("node {} to exit after {signal:?}", self.config.index);
        let process = self.require_process()?;
        process.send_signal(signal)?;
        process.send_signal(Signal::CONT)?;
        let mut exit_status = None;
        wait_until(&description, EXIT_TIMEOUT, POLL_INTERVAL, async || {
            exit_status = process.poll_exit_status()?;
            Ok(exit_status.is_some())
        })
        .await?;
        self.process = None;
        Ok(exit_status.expect("the wait ends only with an exit status"))
    }

    /// Returns an error with the end of the node's log if the process has exited by itself.
    pub fn check_process(&mut self) -> Result<()> {
        let Some(exit_status) = self.require_process()?.poll_exit_status()? else {
            return Ok(());
        };
        self.process = None;
        let log = std::fs::read(&self.config.log_path)?;
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        bail!(
            "node {} exited with {exit_status}; {} ends with:\n{}",
            self.config.index,
            self.config.log_path.display(),
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
        )
    }

    /// Waits until `GET /readyz` returns 200. Fails at once if the process exits.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        wait_until_nodes_ready(vec![self]).await
    }

    fn require_process(&mut self) -> Result<&mut ChildProcess> {
        let index = self.config.index;
        self.process
            .as_mut()
            .with_context(|| format!("node {index} is not running"))
    }
}

/// Watches all of `nodes` for an exit, because one node's readiness can depend on the others.
pub(crate) async fn wait_until_nodes_ready(
    mut nodes: Vec<&mut LocalNode<impl NodeEnvironment>>,
) -> Result<()> {
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .timeout(Duration::from_secs(5))
        .build()?;
    for position in 0..nodes.len() {
        let url = format!("{}/readyz", nodes[position].get_http_url());
        let log_path = nodes[position].config.log_path.display();
        let description = format!("status 200 from {url} (log: {log_path})");
        wait_until(&description, READY_TIMEOUT, POLL_INTERVAL, async || {
            nodes.iter_mut().try_for_each(|node| node.check_process())?;
            let response = client.get(&url).send().await;
            Ok(response.is_ok_and(|response| response.status().is_success()))
        })
        .await?;
    }
    Ok(())
}
