//! The entry in the target's collection metadata that records what `migrate` has left there.

use anyhow::{Context, Result};
use liveshard_model::MigrationToken;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{collection::RemoteCollection, digest::Digest, schema::IndexSchemas};

const METADATA_KEY: &str = "liveshard_migration";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Marker {
    /// The unfinished pass, whose state file has a newer digest. Any other state file is outdated.
    pub pass_id: Option<i64>,
    /// Of all points, at the start of that pass, or else at the end of the last one.
    pub digest: Digest,
    /// The pass fills an empty target and has not sent its last range, so no verification has passed.
    #[serde(default)]
    pub is_partial_copy: bool,
    /// The payload indexes that `migrate` has left. While it changes them, both the old and the new ones.
    #[serde(default)]
    pub index_versions: Vec<IndexSchemas>,
    /// If the lock has one of these tokens, a full pass has succeeded under it, or under the locks that it
    /// has replaced without a gap. The target then has no write of another client.
    #[serde(default)]
    pub verified_tokens: Vec<MigrationToken>,
    /// A pass has ended after comparing only the matches of its filter, and no full pass has succeeded since.
    #[serde(default)]
    pub is_filtered_copy: bool,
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

    /// Fails unless the marker of `target` belongs to `pass_id`.
    pub async fn update_in_target(
        target: &RemoteCollection,
        pass_id: Option<i64>,
        update: impl FnOnce(&mut Self),
    ) -> Result<()> {
        let old_marker = Self::from_info(&target.fetch_info().await?)
            .filter(|marker| marker.pass_id == pass_id)
            .with_context(|| {
                format!(
                    "{:?} was replaced during the pass, or another pass has written it",
                    target.get_location()
                )
            })?;
        let mut marker = old_marker.clone();
        update(&mut marker);
        if marker != old_marker {
            marker.write_to_target(target).await?;
        }
        Ok(())
    }
}
