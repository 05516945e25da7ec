//! Records the restrictions of each node's replicas (G8). See `journal/decisions/old-disks.md`.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{
    ClusterVersion, Error, MapVersion, NodeId, QuorumRestriction, ReplicaId, Result,
};
use serde::{Deserialize, Serialize};

use crate::ShardMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestrictionRecord {
    /// The map version that last wrote this record.
    pub version: MapVersion,
    pub restrictions: BTreeMap<ReplicaId, QuorumRestriction>,
}

impl ShardMap {
    pub fn get_restriction_record(&self, node_id: NodeId) -> Arc<RestrictionRecord> {
        let record = self.restriction_records.get(&node_id);
        record.cloned().unwrap_or_default()
    }

    fn insert_restriction_record(
        &mut self,
        node_id: NodeId,
        restrictions: BTreeMap<ReplicaId, QuorumRestriction>,
    ) {
        let record = RestrictionRecord {
            version: self.version,
            restrictions,
        };
        (self.restriction_records).insert(node_id, Arc::new(record));
    }
}

pub(super) fn set_restrictions(
    map: &mut ShardMap,
    node_id: NodeId,
    expected_version: MapVersion,
    restrictions: &BTreeMap<ReplicaId, QuorumRestriction>,
) -> Result<()> {
    map.require_node(node_id)?;
    if map.cluster_version < ClusterVersion::V2 {
        return Err(Error::InvalidInput(
            "Fences require cluster version 2".into(),
        ));
    }
    let version = map.get_restriction_record(node_id).version;
    if version != expected_version {
        return Err(Error::Unavailable(format!(
            "The fences of peer {node_id} have version {version}, expected {expected_version}"
        )));
    }
    for recorded_id in map.restriction_records.clone().keys() {
        if map.is_node_removed(*recorded_id) {
            map.restriction_records.remove(recorded_id);
        }
    }
    map.insert_restriction_record(node_id, restrictions.clone());
    Ok(())
}

/// A recovered map may lack the release of a restriction, so it keeps none.
pub(super) fn clear_restrictions(map: &mut ShardMap) {
    if map.cluster_version >= ClusterVersion::V2 {
        for &node_id in map.nodes.clone().keys() {
            map.insert_restriction_record(node_id, BTreeMap::new());
        }
    }
}
