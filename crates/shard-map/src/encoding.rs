//! The binary form of the shard map, which depends on its cluster version.
//!
//! | Cluster version | Fields |
//! | --- | --- |
//! | 1 | `cluster_id`, `version`, base fields |
//! | 2 | `cluster_id`, `VERSION_MARKER`, `cluster_version`, `version`, base fields, `additions` |
//! | 3 | Those of version 2, `additions_v3` |
//! | 4 | Those of version 3, `tagged_fields` |

use std::fmt;

use liveshard_model::{ClusterVersion, MapVersion, Tagged};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::ShardMap;

/// No map has this version, so it distinguishes the later forms from that of cluster version 1.
const VERSION_MARKER: MapVersion = MapVersion(0);
const MAX_ELEMENT_COUNT: usize = 8;

#[derive(Serialize)]
struct BorrowedBaseFields<'a>(#[serde(with = "ShardMap")] &'a ShardMap);

#[derive(Deserialize)]
struct BaseFields(#[serde(with = "ShardMap")] ShardMap);

impl Serialize for ShardMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let base_fields = BorrowedBaseFields(self);
        if self.cluster_version == ClusterVersion::V1 {
            return (self.cluster_id, self.version, base_fields).serialize(serializer);
        }
        let version_2_fields = (
            self.cluster_id,
            VERSION_MARKER,
            self.cluster_version,
            self.version,
            base_fields,
            &self.additions,
        );
        if self.cluster_version == ClusterVersion::V2 {
            return version_2_fields.serialize(serializer);
        }
        let version_3_fields = (version_2_fields, &self.additions_v3);
        if self.cluster_version == ClusterVersion::V3 {
            return version_3_fields.serialize(serializer);
        }
        (version_3_fields, Tagged(&self.tagged_fields)).serialize(serializer)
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
        let cluster_id = read_element(&mut elements)?;
        let (cluster_version, version) = match read_element(&mut elements)? {
            VERSION_MARKER => (read_element(&mut elements)?, read_element(&mut elements)?),
            version => (ClusterVersion::V1, version),
        };
        if cluster_version > ClusterVersion::LATEST {
            return Err(A::Error::custom(format!(
                "cluster version is {cluster_version}, expected at most {}",
                ClusterVersion::LATEST
            )));
        }
        let BaseFields(mut map) = read_element(&mut elements)?;
        if cluster_version >= ClusterVersion::V2 {
            map.additions = read_element(&mut elements)?;
        }
        if cluster_version >= ClusterVersion::V3 {
            map.additions_v3 = read_element(&mut elements)?;
        }
        if cluster_version >= ClusterVersion::V4 {
            Tagged(map.tagged_fields) = read_element(&mut elements)?;
        }
        Ok(ShardMap {
            cluster_id,
            cluster_version,
            version,
            ..map
        })
    }
}

fn read_element<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    (elements.next_element()?).ok_or_else(|| A::Error::custom("the shard map is truncated"))
}
