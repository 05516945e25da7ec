//! The operator's view of an online split. Like the types of `operator.rs`, these have their REST form.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Result, SplitId};

/// `name` is a collection name or an alias.
#[async_trait]
pub trait SplitService {
    /// Returns once the split has begun; it continues in the background. With `is_dry_run`, it is only
    /// validated and planned.
    async fn split_collection(
        &self,
        name: &str,
        shard_count: u32,
        is_dry_run: bool,
    ) -> Result<SplitPlan>;
    /// Returns the running split, or the latest one if that was cancelled.
    async fn find_split(&self, name: &str) -> Result<Option<SplitOverview>>;
    /// Fails once the split is decided.
    async fn cancel_split(&self, name: &str) -> Result<()>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitPlan {
    /// `None` in a dry run.
    pub split_id: Option<SplitId>,
    pub collection_name: String,
    pub previous_shard_number: u32,
    pub shard_number: u32,
    pub peers: Vec<SplitPeerPlan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitPeerPlan {
    pub peer_id: NodeId,
    pub new_replica_count: usize,
    /// The new replicas rewrite the files of the old ones, which are kept until the end.
    pub required_bytes: u64,
    /// Above the reserve. `None` if the peer has not reported.
    pub free_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitOverview {
    pub split_id: SplitId,
    pub collection_name: String,
    pub previous_shard_number: u32,
    pub shard_number: u32,
    pub state: SplitState,
    /// The replicas of the new shards.
    pub replica_count: usize,
    /// Those that are ready for the state after `state`.
    pub ready_replica_count: usize,
    /// From 0 to 1.
    pub prepared_fraction: f64,
    pub waits_for: Option<String>,
    pub cancellation_reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SplitState {
    /// The only state in which the split can be cancelled.
    Preparing,
    Starting,
    /// The collection has its new shards, and the old ones are not deleted yet.
    Finishing,
    Cancelled,
}
