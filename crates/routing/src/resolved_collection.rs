//! A collection together with the map version in which its name was resolved.

use std::sync::Arc;

use liveshard_model::{Error, MapVersion, Result};
use liveshard_shard_map::{Collection, ShardMap};

/// The collection that a name was bound to in `map_version`.
#[derive(Clone)]
pub struct ResolvedCollection {
    pub collection: Arc<Collection>,
    pub map_version: MapVersion,
}

/// Why a request on a [`ResolvedCollection`] did not complete.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CollectionError {
    #[error("the collection name must be resolved again by map version {minimum_version} or later")]
    StaleMap { minimum_version: MapVersion },
    #[error(transparent)]
    Failed(#[from] Error),
}

pub type CollectionResult<T> = Result<T, CollectionError>;

impl ResolvedCollection {
    /// For work that identifies its collection by id, and is therefore unaffected by rebinds.
    pub fn from_collection(collection: Arc<Collection>) -> Self {
        Self {
            collection,
            map_version: MapVersion(u64::MAX),
        }
    }

    pub fn from_name(map: &ShardMap, name: &str) -> Result<Self> {
        Ok(Self {
            collection: require_collection(map, name)?.clone(),
            map_version: map.version,
        })
    }
}

pub fn require_collection<'a>(map: &'a ShardMap, name: &str) -> Result<&'a Arc<Collection>> {
    map.resolve_name(name)
        .ok_or_else(|| Error::NotFound(format!("Not found: Collection `{name}` doesn't exist!")))
}
