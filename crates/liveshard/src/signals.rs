//! The reactions of `serve` to signals.

use std::{io, time::Duration};

use liveshard_api::Server;
use liveshard_node::Node;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::security::SecurityOptions;

const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
}

impl Signals {
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
        })
    }

    /// Returns how long the listeners must stay open: `shutdown_delay`, or zero after SIGINT.
    /// Until then, reloads the certificate after SIGHUP or a change of its files.
    pub async fn wait_for_stop_signal(
        &mut self,
        server: &Server,
        security: &SecurityOptions,
        shutdown_delay: Duration,
    ) -> Duration {
        let mut file_times = None;
        let mut polls = tokio::time::interval(CERTIFICATE_POLL_INTERVAL);
        loop {
            tokio::select! {
                _ = self.terminate.recv() => break shutdown_delay,
                _ = self.interrupt.recv() => break Duration::ZERO,
                _ = self.hangup.recv() => reload_certificate(server, security),
                _ = polls.tick() => {
                    let new_times = security.read_tls_file_times();
                    if file_times.replace(new_times).is_some_and(|times| times != new_times) {
                        reload_certificate(server, security);
                    }
                }
            }
        }
    }

    /// Returns when the listeners must close. A second signal skips `delay`.
    pub async fn prepare_shutdown(&mut self, node: &Node, server: &Server, delay: Duration) {
        tracing::info!(?delay, "handing over leaderships and finishing requests");
        server.disable_keep_alive();
        let wait_for_load_balancers = async {
            tokio::select! {
                () = tokio::time::sleep(delay) => {}
                _ = self.terminate.recv() => {}
                _ = self.interrupt.recv() => {}
            }
        };
        tokio::join!(node.prepare_shutdown(), wait_for_load_balancers);
    }
}

fn reload_certificate(server: &Server, security: &SecurityOptions) {
    match security.load_tls_identity() {
        Ok(Some(identity)) => {
            server.set_tls_identity(identity);
            tracing::info!("reloaded --tls-cert and --tls-key");
        }
        Ok(None) => tracing::info!("ignoring SIGHUP, because --tls-cert is not set"),
        Err(error) => tracing::error!(
            error = format!("{error:#}"),
            "keeping the previous certificate"
        ),
    }
}
