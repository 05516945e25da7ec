//! The file from which an interrupted pass resumes.

use std::{
    collections::BTreeMap,
    io::{ErrorKind, Write},
    num::NonZeroUsize,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::{
    collection::{Consistency, IdRange, PointId, RemoteCollection},
    digest::{Digest, EMPTY_DIGEST, compute_digest},
    marker::Marker,
    schema::collect_index_schemas,
    summary::Summary,
};

const FORMAT_VERSION: u32 = 2;

/// An upsert or a deletion that is recorded before it is sent.
#[derive(Serialize, Deserialize)]
pub struct PendingWrite {
    pub id: PointId,
    pub old_digest: Digest,
    pub new_digest: Digest,
}

#[derive(Serialize, Deserialize)]
pub struct PassState {
    format_version: u32,
    source: String,
    target: String,
    /// The file is valid while the target's `Marker` has this id. `None` in format version 1.
    pub pass_id: Option<i64>,
    #[serde(default)]
    pub is_update: bool,
    /// Of all points of the target, if none of `pending_writes` has taken effect.
    #[serde(default)]
    pub digest: Digest,
    #[serde(default)]
    pub pending_writes: Vec<PendingWrite>,
    /// The pass has written its differences for all lower ids.
    pub next_offset: Option<PointId>,
    pub summary: Summary,
}

impl PassState {
    pub fn new(source: String, target: String, is_update: bool) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            source,
            target,
            pass_id: Some(rand::random()),
            is_update,
            digest: EMPTY_DIGEST,
            pending_writes: Vec::new(),
            next_offset: None,
            summary: Summary::default(),
        }
    }

    pub fn to_marker(&self, target_info: &Value, is_partial_copy: bool) -> Marker {
        Marker {
            pass_id: self.pass_id,
            digest: self.digest,
            is_partial_copy,
            index_versions: vec![collect_index_schemas(target_info)],
            verified_tokens: Vec::new(),
            is_filtered_copy: Marker::from_info(target_info)
                .is_some_and(|marker| marker.is_filtered_copy),
        }
    }

    /// Call it in id order, once the target has acknowledged the writes of `range`. The last
    /// range leaves `next_offset` at its start.
    pub fn complete_range(&mut self, range: IdRange) {
        for write in self
            .pending_writes
            .extract_if(.., |write| range.is_before_end(write.id))
        {
            self.digest += write.new_digest - write.old_digest;
        }
        self.next_offset = range.end_id.or(range.start_id);
    }

    /// Adds the pending writes that have taken effect in `target` to `digest`, and discards the others.
    pub async fn resolve_pending_writes(
        &mut self,
        target: &RemoteCollection,
        batch_size: NonZeroUsize,
    ) -> Result<()> {
        for writes in std::mem::take(&mut self.pending_writes).chunks(batch_size.get()) {
            let ids: Vec<_> = writes.iter().map(|write| write.id).collect();
            let mut digests = BTreeMap::new();
            for point in target
                .retrieve_points(&ids, &true.into(), Consistency::One)
                .await?
            {
                digests.insert(point.id, compute_digest(&point)?);
            }
            for write in writes {
                if write.new_digest == *digests.get(&write.id).unwrap_or(&EMPTY_DIGEST) {
                    self.digest += write.new_digest - write.old_digest;
                }
            }
        }
        Ok(())
    }

    fn from_json(content: &[u8]) -> Result<Self> {
        let state: Value = serde_json::from_slice(content)?;
        let version = &state["format_version"];
        ensure!(
            (1..=FORMAT_VERSION).any(|known| *version == known),
            "format version is {version}, expected at most {FORMAT_VERSION}"
        );
        Ok(Self::deserialize(state)?)
    }

    /// Fails if the file belongs to another pair of collections.
    pub fn load_matching_state(&self, path: &Path) -> Result<Option<Self>> {
        let content = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read --state-file {path:?}"))?,
        };
        let state =
            Self::from_json(&content).with_context(|| format!("invalid --state-file {path:?}"))?;
        ensure!(
            (&state.source, &state.target) == (&self.source, &self.target),
            "{path:?} records an unfinished pass from {:?} to {:?}; delete it, or choose another --state-file",
            state.source,
            state.target
        );
        Ok(Some(state))
    }

    pub fn save_state(&self, path: &Path) -> Result<()> {
        let replace_file = || -> Result<()> {
            let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.as_file().sync_data()?;
            file.persist(path)?;
            Ok(())
        };
        replace_file().with_context(|| format!("cannot write --state-file {path:?}"))
    }
}
