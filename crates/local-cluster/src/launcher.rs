//! Command lines of server processes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

/// In the environment of another cluster's node, these would make a launched node join that cluster.
const MEMBERSHIP_VARIABLES: [&str; 4] = [
    "LIVESHARD_ADVERTISE_ADDR",
    "LIVESHARD_BOOTSTRAP",
    "LIVESHARD_CONFIG",
    "LIVESHARD_JOIN",
];

/// The settings of one node, which stay the same across its restarts.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub index: usize,
    pub data_directory: PathBuf,
    /// Receives the process's stdout and stderr, appended across restarts.
    pub log_path: PathBuf,
    pub http_address: SocketAddr,
    pub grpc_address: SocketAddr,
    pub peer_address: SocketAddr,
    pub rack: Option<String>,
    /// The CPUs that the process is pinned to; empty for no pinning.
    pub cpus: Vec<usize>,
}

/// Builds the command line for one kind of server, which must answer `GET /readyz`.
pub trait Launcher: Send + Sync {
    /// `cluster_nodes` lists all nodes known so far, including `node`. Node 0 founds the cluster.
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command;

    /// Whether each node of a new cluster must be ready before the next one starts.
    fn is_startup_sequential(&self) -> bool {
        false
    }
}

/// Launches `liveshard serve`.
pub struct LiveshardLauncher {
    pub binary_path: PathBuf,
    /// Appended to each node's arguments, for example `--rebuild-delay=1s`.
    pub extra_arguments: Vec<String>,
}

impl Launcher for LiveshardLauncher {
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command {
        let mut command = Command::new(&self.binary_path);
        command
            .args(["serve", "--data-dir"])
            .arg(&node.data_directory)
            .arg(format!("--http-addr={}", node.http_address))
            .arg(format!("--grpc-addr={}", node.grpc_address))
            .arg(format!("--peer-addr={}", node.peer_address))
            .args(node.rack.iter().map(|rack| format!("--rack={rack}")));
        for name in MEMBERSHIP_VARIABLES {
            command.env_remove(name);
        }
        if node.index == 0 {
            command.arg("--bootstrap");
        }
        // Node 0 lists its peers too, so that it rejoins them after it loses its disk.
        let peer_addresses: Vec<String> = cluster_nodes
            .iter()
            .filter(|peer| peer.index != node.index)
            .map(|peer| peer.peer_address.to_string())
            .collect();
        if !peer_addresses.is_empty() {
            command.arg(format!("--join={}", peer_addresses.join(",")));
        }
        command.args(&self.extra_arguments);
        command
    }
}
