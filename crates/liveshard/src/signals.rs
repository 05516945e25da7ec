//! The reactions of `serve` to signals.

use std::{io, time::Duration};

use liveshard_api::Server;
use liveshard_node::Node;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::security::SecurityOptions;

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
    pub async fn wait_for_stop_signal(
        &mut self,
        server: &Server,
        security: &SecurityOptions,
        shutdown_delay: Duration,
    ) -> Duration {
        loop {
            tokio::select! {
                _ = self.terminate.recv() => break shutdown_delay,
                _ = self.interrupt.recv() => break Duration::ZERO,
                _ = self.hangup.recv() => reload_certificate(server, security),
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
