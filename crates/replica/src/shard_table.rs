//! The immutable table of a node's running replicas.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::GlobalShardId;

use crate::ShardReplica;

/// A node holds at most one replica of a shard. A request clones the replicas that it needs and
/// drops the table before any `.await`.
pub type ShardTable = BTreeMap<GlobalShardId, Arc<ShardReplica>>;
