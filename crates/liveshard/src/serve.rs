//! `liveshard serve`: one node.

use std::{
    cell::Cell,
    io::Write,
    net::{SocketAddr, ToSocketAddrs},
    num::{NonZeroU64, NonZeroUsize},
    os::unix::process::CommandExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use liveshard_api::{Server, ServerOptions};
use liveshard_cli_support::arguments::parse_duration;
use liveshard_model::{ClusterVersion, NodeId, Service};
use liveshard_node::{BackupOptions, BackupStore, ClusterOptions, Exit, Node, NodeOptions};
use liveshard_runtime::Runtime;
use liveshard_shard_map::{ControllerPolicy, NodeLocation};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::{
    backup_store::open_backup_store,
    cluster_monitor::monitor_cluster,
    history_exchange::exchange_history,
    logging::{LogFormat, install_logger},
    peer_markers::MarkerFiles,
    security::SecurityOptions,
    signals::Signals,
};

/// Tells a service manager that a restart is useless.
const REMOVED_EXIT_STATUS: i32 = 3;
/// How long requests in flight may take after the listeners have closed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// A load balancer has stopped choosing an unready node by then.
const UNREADY_RECONNECTION_DELAY: Duration = Duration::from_secs(10);
pub const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
pub struct ServeOptions {
    /// Directory for all data of this node; created if missing
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Address of the REST interface
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6333")]
    http_addr: String,
    /// Address of the gRPC interface
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6334")]
    grpc_addr: String,
    /// Address on which this node listens for other nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6335")]
    peer_addr: String,
    /// Address by which other nodes reach --peer-addr [default: --peer-addr]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_addr: Option<String>,
    /// Failure domain of this node; the replicas of a shard are spread over racks
    #[arg(long, value_name = "NAME", default_value = "default", value_parser = parse_rack_name)]
    rack: String,
    /// How long a node stays unreachable before its replicas are rebuilt on other nodes
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = ControllerPolicy::default().rebuild_delay.into())]
    rebuild_delay: humantime::Duration,
    /// Found a cluster if this node and all nodes of --join are uninitialized. With a peer address
    /// other than loopback, --join must list another node; otherwise run `liveshard init`
    #[arg(long)]
    bootstrap: bool,
    /// Peer addresses of other nodes of the cluster
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_join_address)]
    join: Vec<String>,
    /// Limit on concurrent transfers to a node, and separately on those from a node
    #[arg(long, value_name = "COUNT", default_value = ControllerPolicy::default().max_transfers_per_node.to_string())]
    max_transfers_per_node: NonZeroUsize,
    /// Limit on this node's transfer disk traffic [default: the spare CPU time and disk bandwidth]
    #[arg(long, value_name = "BYTES_PER_SECOND")]
    max_transfer_rate: Option<NonZeroU64>,
    /// Throughput limit of the data volume, for reads plus writes [default: estimated from stalls]
    #[arg(long, value_name = "BYTES_PER_SECOND")]
    disk_bandwidth: Option<NonZeroU64>,
    /// Limit of the data volume on requests per second [default: none]
    #[arg(long, value_name = "COUNT")]
    disk_iops: Option<NonZeroU64>,
    /// Store for backups, the same on all nodes: a shared directory, or s3://BUCKET[/PREFIX] with
    /// the AWS_* environment variables
    #[arg(long, value_name = "LOCATION", value_parser = open_backup_store)]
    backup_store: Option<BackupStore>,
    /// Copy to new replicas from the latest backup, and only the newer files from other replicas
    #[arg(long, requires = "backup_store")]
    rebuild_from_backup: bool,
    /// Period in which the checksums of every stored file are verified once; 0s disables the scrub
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = NodeOptions::DEFAULT_SCRUB_INTERVAL.into())]
    scrub_interval: humantime::Duration,
    /// If the write-ahead log is corrupt, join as a new peer even if a shard or the metadata group has
    /// no majority without this one
    #[arg(long)]
    rejoin_if_wal_corrupt: bool,
    /// If the write-ahead log is corrupt and this peer has the only copy of a shard, continue with the
    /// intact part of the log. The shard is served once you delete the file wal-truncated
    #[arg(long)]
    salvage_corrupt_wal: bool,
    /// After a reboot, do not wait for unreachable peers to confirm that --data-dir is current. A
    /// restored copy of it can then lose acknowledged writes
    #[arg(long)]
    assume_current_disk: bool,
    /// Keep the cluster at this version or below, so that nodes can return to an earlier release
    #[arg(long, value_name = "VERSION", default_value_t = ClusterVersion::LATEST.0,
        value_parser = clap::value_parser!(u32)
            .range(i64::from(ClusterVersion::MINIMUM.0)..=i64::from(ClusterVersion::LATEST.0)))]
    max_cluster_version: u32,
    /// Peers whose processes have ended. An upgrade from cluster version 1 or 2 waits for all others
    #[arg(long, value_name = "PEER_ID", value_delimiter = ',')]
    stopped_peers: Vec<u64>,
    /// How long the node keeps serving after SIGTERM, while /readyz tells load balancers to stop
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5s")]
    shutdown_delay: humantime::Duration,
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    #[command(flatten, next_help_heading = "Security and limits")]
    security: SecurityOptions,
}

impl ServeOptions {
    fn validate_advertised_address(&self) -> Result<()> {
        if let Some(address) = &self.advertise_addr {
            // A pod's own name may not resolve yet, so only the syntax is checked.
            let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
                let is_host_valid = match host.trim_matches(['[', ']']).parse::<std::net::IpAddr>()
                {
                    Ok(ip) => !ip.is_unspecified(),
                    Err(_) => !host.is_empty() && !host.contains(['/', ' ']),
                };
                is_host_valid && port.parse::<std::num::NonZeroU16>().is_ok()
            });
            ensure!(
                is_valid,
                "other nodes cannot connect to --advertise-addr; expected HOST:PORT"
            );
            return Ok(());
        }
        ensure!(
            resolve_address("--peer-addr", &self.peer_addr)?
                .all(|address| !address.ip().is_unspecified() && address.port() != 0),
            "other nodes cannot connect to --peer-addr {}; set --advertise-addr",
            self.peer_addr
        );
        Ok(())
    }

    fn is_loopback_only(&self) -> bool {
        let mut addresses = std::iter::once(&self.peer_addr).chain(&self.advertise_addr);
        addresses.all(|address| {
            (address.to_socket_addrs())
                .is_ok_and(|mut resolved| resolved.all(|address| address.ip().is_loopback()))
        })
    }

    fn to_node_options(&self) -> NodeOptions {
        let peer_address = self
            .advertise_addr
            .as_ref()
            .unwrap_or(&self.peer_addr)
            .clone();
        let cluster = ClusterOptions {
            location: NodeLocation {
                peer_address,
                rack: self.rack.clone(),
            },
            bootstrap: self.bootstrap,
            is_loopback_only: self.is_loopback_only(),
            join_addresses: self
                .join
                .iter()
                .map(|address| address.trim().to_owned())
                .filter(|address| !address.is_empty())
                .collect(),
            peer_markers: (self.is_loopback_only()).then(|| Arc::new(MarkerFiles) as _),
            stopped_peer_ids: self.stopped_peers.iter().copied().map(NodeId).collect(),
            max_cluster_version: ClusterVersion(self.max_cluster_version),
            policy: ControllerPolicy {
                rebuild_delay: self.rebuild_delay.into(),
                max_transfers_per_node: self.max_transfers_per_node.get(),
            },
        };
        let mut defaults = NodeOptions::new(self.peer_addr.clone(), cluster);
        defaults.replication.assumes_current_disk = self.assume_current_disk;
        NodeOptions {
            backup: BackupOptions {
                store: self.backup_store.clone(),
                rebuilds_from_backup: self.rebuild_from_backup,
            },
            scrub_interval: self.scrub_interval.into(),
            max_transfer_rate: self.max_transfer_rate,
            rejoins_if_wal_is_corrupt: self.rejoin_if_wal_corrupt,
            salvages_corrupt_wal: self.salvage_corrupt_wal,
            ..defaults
        }
    }
}

fn parse_rack_name(text: &str) -> Result<String> {
    let name = liveshard_model::normalize_rack_name(text);
    ensure!(
        !name.contains(char::is_control),
        "the rack name contains a control character"
    );
    // Only an environment file passes a comment on as part of the value.
    ensure!(
        !name.contains(" #") || std::env::var("LIVESHARD_RACK").as_deref() != Ok(text),
        "the rack name in LIVESHARD_RACK contains a comment. If it is part of the name, \
         use --rack or the configuration file instead of the variable"
    );
    Ok(name.to_owned())
}

/// The log names each address that does not answer, so a misplaced secret must not count as one.
fn parse_join_address(text: &str) -> Result<String> {
    ensure!(
        text.contains(':') || liveshard_model::trim_setting(text).is_empty(),
        "expected HOST:PORT"
    );
    Ok(text.to_owned())
}

pub fn resolve_address(flag: &str, address: &str) -> Result<impl Iterator<Item = SocketAddr>> {
    address
        .to_socket_addrs()
        .with_context(|| format!("cannot resolve {flag}; expected HOST:PORT"))
}

pub fn run_server(options: ServeOptions) -> Result<()> {
    // After the restart below, the process is named `exe`.
    let _ = std::fs::write("/proc/self/comm", "liveshard");
    install_logger(options.log_format)?;
    let max_open_files =
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    let server_options = options.security.to_server_options(
        &options.http_addr,
        &options.grpc_addr,
        &options.peer_addr,
        max_open_files as usize,
    )?;
    options.validate_advertised_address()?;
    // Acknowledged writes are durable and startup always recovers from the log, so the node's tasks
    // need no orderly end. They run until the process exits.
    let executor = liveshard_runtime::ForegroundExecutor::start()?;
    match executor.block_on(serve_until_exit(&options, server_options))? {
        None => Ok(()),
        Some(Exit::Removed(message)) => {
            drop(writeln!(std::io::stderr(), "Error: {message}"));
            std::process::exit(REMOVED_EXIT_STATUS)
        }
        Some(Exit::Rejoin) => {
            // The path of the binary may hold another release by now, or no file.
            let mut arguments = std::env::args_os();
            let error = std::process::Command::new("/proc/self/exe")
                .arg0(arguments.next().unwrap_or_default())
                .args(arguments)
                .exec();
            Err(error).context("cannot restart to rejoin the cluster")
        }
    }
}

/// Returns `None` after SIGTERM or SIGINT.
async fn serve_until_exit(
    options: &ServeOptions,
    server_options: ServerOptions,
) -> Result<Option<Exit>> {
    let mut signals = Signals::install_handlers()?;
    let disk_limits = liveshard_runtime::DiskLimits {
        bytes_per_second: options.disk_bandwidth,
        requests_per_second: options.disk_iops,
    };
    let runtime = Runtime::from_host_with_limits(&options.data_dir, disk_limits)
        .with_context(|| format!("cannot open --data-dir {}", options.data_dir.display()))?;
    crate::private_files::restrict_data_directory(&options.data_dir);
    crate::huge_pages::configure_huge_pages(runtime.get_available_memory_bytes());
    let runtime = options.security.secure_network(runtime)?;
    let server = Server::new(runtime.clone(), server_options);
    let bind = async |address: &str| {
        liveshard_runtime::bind_listener(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))
    };
    let (node, shutdown) = (Node::new(), CancellationToken::new());
    let max_version = ClusterVersion(options.max_cluster_version);
    let _monitor = runtime.spawn_task(monitor_cluster(node.clone(), server.clone(), max_version));
    let _history = runtime.spawn_task(exchange_history(node.clone(), server.clone()));
    let _readiness_monitor =
        runtime.spawn_task(release_clients_when_unready(node.clone(), server.clone()));
    let rest = runtime.spawn_task(liveshard_api::serve_rest(
        bind(&options.http_addr).await?,
        node.clone(),
        server.clone(),
        shutdown.clone(),
    ));
    let grpc_listener = bind(&options.grpc_addr).await?;
    let grpc = async {
        shutdown
            .run_until_cancelled(close_connections_until_ready(&grpc_listener, &node))
            .await;
        let serve = liveshard_api::serve_grpc(
            grpc_listener,
            node.clone(),
            server.clone(),
            shutdown.clone(),
        );
        runtime.spawn_task(serve).await
    };
    let has_signal = Cell::new(false);
    let stop_on_signal = async {
        let delay = signals
            .wait_for_stop_signal(&server, &options.security, *options.shutdown_delay)
            .await;
        has_signal.set(true);
        signals.prepare_shutdown(&node, &server, delay).await;
        shutdown.cancel();
        tokio::time::sleep(DRAIN_TIMEOUT).await;
        tracing::warn!("requests are still running after {DRAIN_TIMEOUT:?}");
    };
    tokio::select! {
        exit = node.run_until_exit(runtime.clone(), options.to_node_options()) => {
            // The new identity is stored, so the next start completes a rejoin.
            return Ok(Some(exit?).filter(|exit| !(matches!(exit, Exit::Rejoin) && has_signal.get())));
        }
        result = async { tokio::try_join!(rest, grpc) } => result.map(drop)?,
        () = stop_on_signal => {}
    }
    node.finish_shutdown().await;
    Ok(None)
}

/// A gRPC client sends requests to every node that accepts its connection, and a starting node
/// would fail them. Runs on the task that makes `node` ready, so it closes no later connection.
async fn close_connections_until_ready(listener: &TcpListener, node: &Node) {
    while !node.is_ready() {
        if !matches!(listener.accept().now_or_never(), Some(Ok(_))) {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }
}

/// A load balancer acts only on new connections. This asks once for each period of unreadiness, so
/// clients that have no other node do not reconnect in a loop.
async fn release_clients_when_unready(node: Arc<Node>, server: Arc<Server>) {
    let wait_for_readiness = async |is_ready| {
        while node.is_ready() != is_ready {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    loop {
        wait_for_readiness(true).await;
        wait_for_readiness(false).await;
        if (tokio::time::timeout(UNREADY_RECONNECTION_DELAY, wait_for_readiness(true)).await)
            .is_err()
        {
            tracing::info!("asking gRPC clients to reconnect, because this node is not ready");
            server.request_reconnection();
        }
    }
}
