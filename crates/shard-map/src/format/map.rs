//! The stored layout of the shard map, which depends on its cluster version.
//!
//! | Cluster version | Fields |
//! | --- | --- |
//! | 1 | `cluster_id`, `version`, `v1` |
//! | 2 | The header (`cluster_id`, `VERSION_MARKER`, `cluster_version`, `version`), `v1`, `v2` |
//! | 3 | The header, `v1`, `v2`, `v3` |
//! | 4 | The header, then a `Tagged` of `v1`, `v2` and `v3` as `Compact` fields, and of `tagged` |

use std::{fmt, sync::Arc};

use imbl::OrdMap;
use liveshard_model::{
    ClusterVersion, CollectionId, MapVersion, MigrationLock, RecoveryHistory, SplitId,
    format::{Compact, Tagged, define_tagged_fields},
};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{CancelledSplit, ShardMap, Split, redundancy::ReplicaHistory};

/// No map has this version, so it distinguishes the later forms from that of cluster version 1.
const VERSION_MARKER: MapVersion = MapVersion(0);
const MAX_ELEMENT_COUNT: usize = 7;

/// Like `define_format!`, with one list of positional fields per released cluster version.
macro_rules! define_map_format {
    (
        v1 { $($v1:ident,)+ }
        v2 { $($v2:ident,)+ }
        v3 { $($v3:ident,)+ }
        tagged { $($tagged:ident: $type:ty,)+ }
    ) => {
        define_tagged_fields!($($tagged: $type,)+);

        impl Serialize for ShardMap {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let header = (self.cluster_id, VERSION_MARKER, self.cluster_version, self.version);
                if self.cluster_version >= ClusterVersion::V4 {
                    let v1 = ($(Compact(&self.$v1),)+);
                    let v2 = ($(Compact(&self.$v2),)+);
                    let v3 = ($(Compact(&self.$v3),)+);
                    let tagged_fields = TaggedFields { $($tagged: self.$tagged.clone(),)+ };
                    return (header, Tagged((v1, v2, v3, tagged_fields))).serialize(serializer);
                }
                let (v1, v2, v3) = (($(&self.$v1,)+), ($(&self.$v2,)+), ($(&self.$v3,)+));
                match self.cluster_version {
                    ClusterVersion::V1 => (self.cluster_id, self.version, v1).serialize(serializer),
                    ClusterVersion::V2 => (header, v1, v2).serialize(serializer),
                    _ => (header, v1, v2, v3).serialize(serializer),
                }
            }
        }

        fn read_map<'de, A: SeqAccess<'de>>(elements: &mut A) -> Result<ShardMap, A::Error> {
            let cluster_id = read_element(elements)?;
            let (cluster_version, version) = read_versions(elements)?;
            let ($($v1,)+ $($v2,)+ $($v3,)+ $($tagged,)+);
            if cluster_version >= ClusterVersion::V4 {
                Tagged((
                    ($(Compact($v1),)+),
                    ($(Compact($v2),)+),
                    ($(Compact($v3),)+),
                    TaggedFields { $($tagged,)+ },
                )) = read_element(elements)?;
            } else {
                ($($v1,)+) = read_element(elements)?;
                ($($v2,)+) = read_element_if(cluster_version >= ClusterVersion::V2, elements)?;
                ($($v3,)+) = read_element_if(cluster_version >= ClusterVersion::V3, elements)?;
                TaggedFields { $($tagged,)+ } = TaggedFields::default();
            }
            Ok(ShardMap { cluster_id, cluster_version, version, $($v1,)+ $($v2,)+ $($v3,)+ $($tagged,)+ })
        }
    };
}

define_map_format! {
    v1 {
        nodes,
        removed_addresses,
        metadata_group,
        collections,
        collection_names,
        aliases,
        pending_rebinds,
        queued_transfers,
        snapshots,
        restores,
        finished_restores,
        throttle_bytes_per_second,
        last_ids,
    }
    v2 {
        upgrade_version,
        requeued_transfers,
        restriction_records,
    }
    v3 {
        minimum_map_versions,
        first_restore_id,
        blocked_transfer_ids,
        majority_change,
    }
    tagged {
        migration_locks: OrdMap<CollectionId, MigrationLock>,
        recovery_history: RecoveryHistory,
        replica_history: ReplicaHistory,
        splits: OrdMap<SplitId, Arc<Split>>,
        cancelled_splits: OrdMap<CollectionId, CancelledSplit>,
    }
}

impl<'de> Deserialize<'de> for ShardMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_ELEMENT_COUNT, MapVisitor)
    }
}

struct MapVisitor;

impl<'de> Visitor<'de> for MapVisitor {
    type Value = ShardMap;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a shard map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<ShardMap, A::Error> {
        read_map(&mut elements)
    }
}

fn read_versions<'de, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<(ClusterVersion, MapVersion), A::Error> {
    let (cluster_version, version) = match read_element(elements)? {
        VERSION_MARKER => (read_element(elements)?, read_element(elements)?),
        version => (ClusterVersion::V1, version),
    };
    if cluster_version > ClusterVersion::LATEST {
        return Err(A::Error::custom(format!(
            "cluster version is {cluster_version}, expected at most {}",
            ClusterVersion::LATEST
        )));
    }
    Ok((cluster_version, version))
}

fn read_element<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    (elements.next_element()?).ok_or_else(|| A::Error::custom("the shard map is truncated"))
}

fn read_element_if<'de, A: SeqAccess<'de>, T: Deserialize<'de> + Default>(
    is_present: bool,
    elements: &mut A,
) -> Result<T, A::Error> {
    match is_present {
        true => read_element(elements),
        false => Ok(T::default()),
    }
}
