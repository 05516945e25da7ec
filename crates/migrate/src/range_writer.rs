//! Compares and writes ranges of ids concurrently, and records their writes in the state file.

use std::{num::NonZeroUsize, path::PathBuf, pin::pin, sync::Arc};

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt};
use liveshard_cli_support::progress::{Progress, Unit};
use serde_json::Value;
use tokio::sync::Mutex;

use crate::{
    collection::{IdRange, PointId, RemoteCollection},
    compatibility::report_incompatible_points,
    digest::{EMPTY_DIGEST, predict_digest},
    marker::Marker,
    points::{Difference, SOURCE_FAILURE, Synchronizer, TARGET_FAILURE},
    state::{PassState, PendingWrite},
    summary::Summary,
};

/// What is compared in a range.
#[derive(Clone)]
pub enum Comparison {
    AllPoints,
    ListedPoints,
    /// The ids, and the missing points that match this filter.
    Ids(Arc<Value>),
}

pub struct RangeWriter {
    pub synchronizer: Arc<Synchronizer>,
    pub target: Arc<RemoteCollection>,
    pub state: Mutex<PassState>,
    pub state_path: PathBuf,
    pub concurrency: NonZeroUsize,
    /// That of the source, for the progress.
    pub point_count: u64,
}

impl RangeWriter {
    /// `ranges` must be in id order.
    pub async fn write_ranges(
        self: &Arc<Self>,
        ranges: impl Stream<Item = Result<(IdRange, Option<Vec<PointId>>)>>,
        comparison: Comparison,
    ) -> Result<()> {
        let mut progress = Progress::new(Unit::Points);
        let tasks = ranges.map_ok(|(range, ids)| {
            let task = tokio::spawn(
                self.clone()
                    .synchronize_range(range, ids, comparison.clone()),
            );
            async move { Ok((range, task.await??)) }
        });
        let mut results = pin!(tasks.try_buffered(self.concurrency.get()));
        while let Some((range, summary)) = results.try_next().await? {
            let mut state = self.state.lock().await;
            state.complete_range(range);
            if range.end_id.is_some() {
                state.summary.add_point_counts(&summary);
            }
            // An update does not resume, and its next write saves the state anyway.
            if !state.is_update {
                state.save_state(&self.state_path)?;
            }
            // A resumed copy compares and counts the last range again.
            if range.end_id.is_none() {
                state.summary.add_point_counts(&summary);
            }
            progress.show_progress(state.summary.count_compared_points(), self.point_count, "");
        }
        Ok(())
    }

    /// `ids` are those of the source in `range`, if they have just been listed.
    async fn synchronize_range(
        self: Arc<Self>,
        range: IdRange,
        ids: Option<Vec<PointId>>,
        comparison: Comparison,
    ) -> Result<Summary> {
        let Synchronizer {
            source,
            schema,
            batch_size,
            ..
        } = &*self.synchronizer;
        let ids = match ids {
            Some(ids) => ids,
            None => source
                .list_ids_in_range(range, *batch_size)
                .await
                .context(SOURCE_FAILURE)?,
        };
        let difference = match comparison {
            Comparison::AllPoints => self.synchronizer.compare_range(range, &ids).await?,
            Comparison::ListedPoints => {
                self.synchronizer
                    .compare_listed_points(&self.target, &ids)
                    .await?
            }
            Comparison::Ids(filter) => {
                self.synchronizer
                    .compare_ids(&self.target, range, &ids, &filter)
                    .await?
            }
        };
        difference.summary.check_compatibility()?;
        if range.end_id.is_none() {
            let pass_id = self.state.lock().await.pass_id;
            Marker::update_in_target(&self.target, pass_id, |marker| {
                marker.is_partial_copy = false
            })
            .await?;
        }
        if let Err(error) = self.write_difference(&difference).await {
            report_incompatible_points(schema, difference.upserted_points.values())?;
            return Err(error);
        }
        Ok(difference.summary)
    }

    async fn write_difference(&self, difference: &Difference) -> Result<()> {
        let (points, old_digests) = (&difference.upserted_points, &difference.replaced_digests);
        let deleted_ids = Vec::from_iter(
            old_digests
                .keys()
                .copied()
                .filter(|id| !points.contains_key(id)),
        );
        let mut writes = Vec::new();
        for &id in deleted_ids.iter().chain(points.keys()) {
            writes.push(PendingWrite {
                id,
                old_digest: *old_digests.get(&id).unwrap_or(&EMPTY_DIGEST),
                new_digest: match points.get(&id) {
                    Some(point) => predict_digest(&self.synchronizer.schema, point)?,
                    None => EMPTY_DIGEST,
                },
            });
        }
        if !writes.is_empty() {
            let mut state = self.state.lock().await;
            state.pending_writes.append(&mut writes);
            state.save_state(&self.state_path)?;
        }
        for ids in deleted_ids.chunks(self.synchronizer.batch_size.get()) {
            (self.target.delete_points(ids).await).context(TARGET_FAILURE)?;
        }
        (self.target.upsert_points(points.values()).await).context(TARGET_FAILURE)
    }
}
