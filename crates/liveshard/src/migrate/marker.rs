//! The entry in the target's collection metadata that records what `migrate` has left there.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{collection::RemoteCollection, digest::Digest};

const METADATA_KEY: &str = "liveshard_migration";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Marker {
    /// The unfinished pass, whose state file has a newer digest. Any other state file is outdated.
    pub pass_id: Option<i64>,
    /// Of all points, at the start of that pass, or else at the end of the last one.
    pub digest: Digest,
}

impl Marker {
    pub fn from_info(info: &Value) -> Option<Self> {
        Self::deserialize(&info["config"]["metadata"][METADATA_KEY]).ok()
    }

    pub fn add_to_request(self, creation_request: &mut Value) {
        creation_request["metadata"][METADATA_KEY] = json!(self);
    }

    pub async fn write_to_target(self, target: &RemoteCollection) -> Result<()> {
        target.set_metadata(METADATA_KEY, &self).await
    }
}
