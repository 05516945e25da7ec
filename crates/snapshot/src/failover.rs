//! Repeats the creation of a snapshot or a backup on other replicas after a holder has failed,
//! or on the new shards after a split.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_backup::Repository;
use liveshard_model::{ContentHash, Error, NodeId};
use liveshard_runtime::BulkClass;
use liveshard_shard_map::Collection;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{coordinator::SnapshotCoordinator, server::SnapshotServer};

const MAX_ATTEMPT_COUNT: u32 = 4;

/// Makes the replicas of a node verify their copies of a file, which starts the repair of a corrupt
/// one.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyReplicaFile(ContentHash);

impl Rpc for VerifyReplicaFile {
    const NAME: &'static str = "snapshot.verify_replica_file";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = ();
}

pub(crate) async fn verify_replica_file(
    server: Arc<SnapshotServer>,
    VerifyReplicaFile(hash): VerifyReplicaFile,
) {
    let files: Vec<_> = (server.reconciler.load_table().values())
        .filter_map(|replica| replica.get_store().get_checkpoint().get_file(hash).cloned())
        .collect();
    for file in files {
        // An error makes the file a suspect.
        let _ = file.verify_content(BulkClass::Snapshot).await;
    }
}

/// The state that the attempts of one request share.
pub(crate) struct Failover {
    /// Each attempt must read the holders' files through this.
    pub repository: Repository,
    pub failed_node_ids: BTreeSet<NodeId>,
    /// The collection that the next attempt captures.
    pub collection: Arc<Collection>,
    follows_splits: bool,
    attempt_count: u32,
}

impl Failover {
    /// `follows_splits` is whether the new shards of a split can replace those of `collection`.
    pub fn new(
        snapshots: &SnapshotCoordinator,
        collection: Arc<Collection>,
        follows_splits: bool,
    ) -> Self {
        Self {
            repository: snapshots.repository.with_failure_log(),
            failed_node_ids: BTreeSet::new(),
            collection,
            follows_splits,
            attempt_count: 0,
        }
    }

    /// Returns whether another attempt should follow the one that failed with `error`.
    pub fn prepare_retry(&mut self, snapshots: &SnapshotCoordinator, error: &Error) -> bool {
        let mut has_new_failure = false;
        for (node_id, hash) in self.repository.take_failures() {
            has_new_failure |= self.failed_node_ids.insert(node_id);
            let (repository, request) = (snapshots.repository.clone(), VerifyReplicaFile(hash));
            let call = async move { repository.call_holder(node_id, &request).await };
            snapshots.runtime.spawn_task(call).detach();
        }
        let (map, previous_id) = (snapshots.cluster.load_map(), self.collection.id);
        if let Some(current) = map.find_visible_collection(&self.collection)
            && (self.follows_splits || current.id == previous_id)
        {
            self.collection = current.clone();
        }
        self.attempt_count += 1;
        let has_new_shards = self.collection.id != previous_id;
        let is_retried =
            (has_new_failure || has_new_shards) && self.attempt_count < MAX_ATTEMPT_COUNT;
        if is_retried {
            tracing::warn!(%error, peer_ids = ?self.failed_node_ids, has_new_shards, "capturing the shards again");
        }
        is_retried
    }
}
