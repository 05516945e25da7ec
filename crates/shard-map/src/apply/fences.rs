//! Records the fences of each node's replicas (G8). See `journal/decisions/old-disks.md`.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{ClusterVersion, Error, Fence, MapVersion, NodeId, ReplicaId, Result};
use serde::{Deserialize, Serialize};

use crate::ShardMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FenceRecord {
    /// The map version that last wrote this record.
    pub version: MapVersion,
    pub fences: BTreeMap<ReplicaId, Fence>,
}

impl ShardMap {
    pub fn get_fence_record(&self, node_id: NodeId) -> Arc<FenceRecord> {
        let record = self.fence_records.get(&node_id);
        record.cloned().unwrap_or_default()
    }

    fn insert_fence_record(&mut self, node_id: NodeId, fences: BTreeMap<ReplicaId, Fence>) {
        let record = FenceRecord {
            version: self.version,
            fences,
        };
        (self.fence_records).insert(node_id, Arc::new(record));
    }
}

pub(super) fn set_fences(
    map: &mut ShardMap,
    node_id: NodeId,
    expected_version: MapVersion,
    fences: &BTreeMap<ReplicaId, Fence>,
) -> Result<()> {
    map.require_node(node_id)?;
    if map.cluster_version < ClusterVersion::V2 {
        return Err(Error::InvalidInput(
            "Fences require cluster version 2".into(),
        ));
    }
    let version = map.get_fence_record(node_id).version;
    if version != expected_version {
        return Err(Error::Unavailable(format!(
            "The fences of peer {node_id} have version {version}, expected {expected_version}"
        )));
    }
    for recorded_id in map.fence_records.clone().keys() {
        if map.is_node_removed(*recorded_id) {
            map.fence_records.remove(recorded_id);
        }
    }
    map.insert_fence_record(node_id, fences.clone());
    Ok(())
}

/// A recovered map may lack the release of a fence, so it keeps none.
pub(super) fn clear_fences(map: &mut ShardMap) {
    if map.cluster_version >= ClusterVersion::V2 {
        for &node_id in map.nodes.clone().keys() {
            map.insert_fence_record(node_id, BTreeMap::new());
        }
    }
}
