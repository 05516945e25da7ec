//! What a node supplies for Qdrant's strict mode. `liveshard-api` defines and enforces the limits.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, CollectionConfig, CollectionId, Error, Result, TuningParams};

/// A collection in one version of the shard map.
pub trait CollectionView: Send + Sync {
    fn get_id(&self) -> CollectionId;
    fn get_name(&self) -> &str;
    fn get_config(&self) -> &CollectionConfig;
}

/// The live points of one replica of each shard. The byte counts are estimates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CollectionSize {
    pub point_count: u64,
    pub vector_bytes: u64,
    pub payload_bytes: u64,
}

impl AddAssign for CollectionSize {
    fn add_assign(&mut self, other: Self) {
        self.point_count += other.point_count;
        self.vector_bytes += other.vector_bytes;
        self.payload_bytes += other.payload_bytes;
    }
}

/// Returns the JSON form of the limits in `tuning`, if they are enabled.
pub fn find_strict_mode(tuning: &TuningParams) -> Option<serde_json::Value> {
    // Every request asks, and few collections have the key.
    memchr::memmem::find(tuning.as_bytes(), b"\"strict_mode\"")?;
    let text = tuning.find_value_texts(&["strict_mode"])[0]?;
    let limits: serde_json::Value = serde_json::from_str(text).ok()?;
    (limits["enabled"] == true).then_some(limits)
}

/// Fails if `tuning` enables strict mode while a node of release 0.3.0, which ignores it, may serve.
pub fn check_strict_mode_support(tuning: &TuningParams, version: ClusterVersion) -> Result<()> {
    match version < ClusterVersion::V4 && find_strict_mode(tuning).is_some() {
        true => Err(Error::InvalidInput(format!(
            "Strict mode needs cluster version {}, but the cluster has version {version}. Finish the upgrade first",
            ClusterVersion::V4
        ))),
        false => Ok(()),
    }
}
