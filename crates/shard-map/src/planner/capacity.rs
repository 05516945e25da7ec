//! Whether a node has the disk space and the memory for another replica.

use std::{collections::BTreeSet, ops::AddAssign};

use liveshard_model::{Error, GlobalShardId, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::Planner;

/// The memory that a node has charged for points, and its limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeMemory {
    pub point_bytes: u64,
    /// Above this, all shards of the node refuse new points.
    pub point_limit_bytes: u64,
    /// The node refuses a replica that would take `point_bytes` above this.
    pub replica_limit_bytes: u64,
    /// The shards whose running or staged replicas `point_bytes` includes.
    pub charged_shards: BTreeSet<GlobalShardId>,
}

impl NodeMemory {
    pub fn is_full(&self) -> bool {
        self.point_bytes > self.point_limit_bytes
    }
}

/// What planned replicas will use on a node, in addition to its reported usage.
#[derive(Clone, Copy, Default)]
pub(super) struct Reservation {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl AddAssign for Reservation {
    fn add_assign(&mut self, other: Self) {
        self.disk_bytes += other.disk_bytes;
        self.memory_bytes += other.memory_bytes;
    }
}

impl Planner<'_> {
    /// The size of the shard, plus 10% for the writes and merges during its transfer.
    pub fn estimate_required_bytes(&self, global_shard_id: GlobalShardId) -> u64 {
        let byte_count = self.observations.shard_byte_counts.get(&global_shard_id);
        byte_count.map_or(0, |byte_count| byte_count + byte_count / 10)
    }

    pub fn check_disk_space(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
        reserved_byte_count: u64,
    ) -> Result<()> {
        // The staged files already occupy an unknown part of the space that was checked for them.
        if (self.map.find_requeued_transfer(global_shard_id))
            .is_some_and(|requeued| requeued.staged_replica.node_id == node_id)
        {
            return Ok(());
        }
        let required_byte_count = self.estimate_required_bytes(global_shard_id);
        let available_byte_count = (self.observations.free_byte_counts.get(&node_id))
            .map_or(u64::MAX, |free| free.saturating_sub(reserved_byte_count));
        if required_byte_count > available_byte_count {
            return Err(Error::InvalidInput(format!(
                "Shard {} requires {required_byte_count} bytes, but peer {node_id} has \
                 {available_byte_count} bytes available",
                global_shard_id.shard_id
            )));
        }
        Ok(())
    }

    pub(super) fn estimate_reservation(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
    ) -> Reservation {
        Reservation {
            disk_bytes: self.estimate_required_bytes(global_shard_id),
            memory_bytes: self.estimate_uncharged_memory(global_shard_id, node_id),
        }
    }

    /// Returns the memory of a replica of the shard, or 0 if the node's report already includes one.
    pub(super) fn estimate_uncharged_memory(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
    ) -> u64 {
        let is_charged = (self.observations.node_memories.get(&node_id))
            .is_some_and(|memory| memory.charged_shards.contains(&global_shard_id));
        let byte_count = self.observations.shard_memory_bytes.get(&global_shard_id);
        byte_count.filter(|_| !is_charged).copied().unwrap_or(0)
    }

    /// Fails if the node would refuse a replica of the shard for lack of disk space or memory.
    pub(super) fn check_capacity(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
        reserved: Reservation,
    ) -> Result<()> {
        self.check_disk_space(global_shard_id, node_id, reserved.disk_bytes)?;
        let Some(memory) = self.observations.node_memories.get(&node_id) else {
            return Ok(());
        };
        let required_bytes = self.estimate_uncharged_memory(global_shard_id, node_id);
        let available_bytes =
            (memory.replica_limit_bytes).saturating_sub(memory.point_bytes + reserved.memory_bytes);
        if required_bytes > available_bytes {
            return Err(Error::InvalidInput(format!(
                "Shard {} requires {required_bytes} bytes of memory, but peer {node_id} has \
                 {available_bytes} bytes available for points",
                global_shard_id.shard_id
            )));
        }
        Ok(())
    }

    /// Whether the node would refuse new points once it has a replica of the shard.
    pub(super) fn exceeds_point_limit(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
        reserved: Reservation,
    ) -> bool {
        let added_bytes =
            reserved.memory_bytes + self.estimate_uncharged_memory(global_shard_id, node_id);
        (self.observations.node_memories.get(&node_id))
            .is_some_and(|memory| memory.point_bytes + added_bytes > memory.point_limit_bytes)
    }
}
