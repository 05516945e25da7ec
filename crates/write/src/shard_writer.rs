//! Converts the writes of one request into the commands of one shard.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use liveshard_model::{PointChange, PointId, ShardId};
use liveshard_read::ShardReader;
use liveshard_replica::ShardCommand;
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_storage::ShardWrite;

use crate::proposal::{Proposer, propose_to_shard};

/// Proposes the entries of one request to one shard.
pub(crate) struct ShardWriter<'a> {
    pub reader: &'a ShardReader,
    pub proposer: &'a Proposer,
    pub resolved: &'a ResolvedCollection,
    pub shard_id: ShardId,
    pub max_index: &'a AtomicU64,
}

impl ShardWriter<'_> {
    /// Makes the shard refuse restores. No point changes, so the request can still start again.
    pub async fn mark_as_written(&self) -> CollectionResult<()> {
        let command = ShardCommand::Write {
            map_version: self.resolved.map_version,
            write: ShardWrite::Change {
                ids: Vec::new(),
                filter: None,
                change: PointChange::Delete,
            },
        };
        propose_to_shard(self.proposer, self.resolved, self.shard_id, command).await?;
        Ok(())
    }

    /// Returns the points that `write` skipped.
    pub async fn propose_write(&self, mut write: ShardWrite) -> CollectionResult<Vec<PointId>> {
        let is_update = !matches!(write, ShardWrite::Upsert(_)) && !write.is_deletion();
        if is_update {
            write = ShardWrite::WithValueLimit(Box::new(write));
        }
        let map_version = self.resolved.map_version;
        let command = match is_update {
            true => ShardCommand::TryWrite { map_version, write },
            false => ShardCommand::Write { map_version, write },
        };
        let (index, skipped_ids) =
            propose_to_shard(self.proposer, self.resolved, self.shard_id, command).await?;
        self.max_index.fetch_max(index, Relaxed);
        Ok(skipped_ids)
    }
}
