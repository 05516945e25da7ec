//! Drops the loopback packets of one node. Requires root and `nft`.
//!
//! All nodes share one address and connect from ephemeral ports, so a node's packets are
//! recognized by the group id of its process.

use std::process::Command;

use anyhow::Result;

use crate::NodeConfig;
use crate::commands::{CleanupCommand, run_command};

/// Above the ranges that distributions assign to accounts and containers.
const FIRST_GROUP_ID: u32 = 2_000_000_000;

/// Packets pass again when this value is dropped.
pub(crate) struct PacketFilter {
    _removal: CleanupCommand,
}

/// Unique on this machine, because the node has reserved its ports.
pub(crate) fn compute_group_id(node: &NodeConfig) -> u32 {
    FIRST_GROUP_ID + u32::from(node.peer_address.port())
}

impl PacketFilter {
    pub fn new(node: &NodeConfig) -> Result<Self> {
        let group_id = compute_group_id(node);
        let table_name = format!("liveshard_{group_id}");
        let [http_port, grpc_port, peer_port] =
            [node.http_address, node.grpc_address, node.peer_address].map(|address| address.port());
        // A drop in the output hook would be reported to the sender's TCP stack.
        let rules = format!(
            "table ip {table_name} {{
                chain output {{
                    type filter hook output priority 0
                    oif lo meta skgid {group_id} meta mark set {group_id}
                }}
                chain input {{
                    type filter hook input priority 0
                    iif lo meta mark {group_id} drop
                    iif lo tcp dport {{ {http_port}, {grpc_port}, {peer_port} }} drop
                }}
            }}"
        );
        let removal = CleanupCommand::new(r#"nft delete table ip "$1""#, &[table_name])?;
        run_command(Command::new("nft").arg(rules))?;
        Ok(Self { _removal: removal })
    }
}
