//! The stored layouts of the records in the shard map.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{
    CollectionConfig, CollectionId, GlobalShardId, MapVersion, NodeId, RestoreId, ShardId,
    SnapshotScope, VectorName, format::define_format,
};

use crate::{
    CodebookInfo, Collection, FinishedRestore, JoinToken, Node, NodeLocation, NodeState, Replica,
    Restore, Shard, Snapshot, SnapshotContents, SnapshotPublication, Transfer,
};

define_format!(Node {
    positional {
        id: NodeId,
        join_token: JoinToken,
        location: NodeLocation,
        location_version: MapVersion,
        state: NodeState,
        is_counted_in_majority: bool,
        is_fill_pending: bool,
        max_maintenance_downtime: Option<Duration>,
    }
    tagged {}
});

define_format!(Collection {
    positional {
        id: CollectionId,
        name: String,
        created_version: MapVersion,
        config: CollectionConfig,
        shards: Vec<Arc<Shard>>,
        codebooks: BTreeMap<VectorName, CodebookInfo>,
    }
    tagged {
        vector_changes: Option<crate::VectorChanges>,
        probe_budgets: BTreeMap<VectorName, crate::ProbeBudgets>,
        backup_schedule: Option<crate::BackupSchedule>,
        split_origin: Option<crate::SplitOrigin>,
    }
});

define_format!(Shard {
    positional {
        key: GlobalShardId,
        first_hash: u64,
        replicas: Vec<Replica>,
        founding_replicas: Vec<Replica>,
        restored_version: Option<MapVersion>,
        replica_count_override: Option<u32>,
        pinned_node_ids: BTreeSet<NodeId>,
        transfer: Option<Transfer>,
    }
    tagged {}
});

define_format!(Snapshot {
    positional {
        name: String,
        owner_node_id: NodeId,
        publication: Option<SnapshotPublication>,
    }
    tagged {
        pending_collection_name: Option<String>,
    }
});

define_format!(FinishedRestore {
    positional {
        scope: SnapshotScope,
        outcome: liveshard_model::Result<()>,
    }
    tagged {
        preserves_matches: bool,
    }
});

define_format!(Restore {
    positional {
        id: RestoreId,
        collection_id: CollectionId,
        scope: SnapshotScope,
        contents: SnapshotContents,
        replicas: BTreeMap<ShardId, Vec<Replica>>,
    }
    tagged {}
});
