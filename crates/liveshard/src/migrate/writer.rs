//! Writes the differences of a pass, and replaces only what `migrate` itself has written.
//!
//! The `Marker` and the state file together have the digest of the points that `migrate` has left
//! in the target. An update compares it with the target before its first write. Each range is
//! checked again just before it is written, against that comparison, or else against an empty range.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::sync::Mutex;

use super::{
    collection::{Consistency, PointId, RemoteCollection},
    compatibility::report_incompatible_points,
    digest::{Digest, EMPTY_DIGEST, predict_digest},
    marker::Marker,
    pass::Migration,
    points::{Difference, SOURCE_FAILURE, Synchronizer, TARGET_FAILURE},
    source_reader::IdRange,
    state::{PassState, PendingWrite},
    summary::Summary,
};
use crate::progress::{Progress, Unit};

/// The ids that a pass may write.
pub enum WriteScope {
    /// All from `PassState::next_offset` on, of which the target has none.
    RemainingIds,
    /// `Plan::differing_ranges`.
    Ranges(Vec<(IdRange, Digest)>),
}

fn describe_foreign_writes(target: &RemoteCollection) -> String {
    format!(
        "{:?} has writes that this migration has not recorded: those of another client, of an \
         earlier release, or of an interrupted pass with another --state-file. --dry-run counts the \
         differences; --update --overwrite reverts those writes",
        target.get_location()
    )
}

impl Migration {
    /// Creates a missing target, or checks that the pass would revert no write of another client.
    pub async fn prepare_target(
        &self,
        synchronizer: &Arc<Synchronizer>,
        target_info: Option<&Value>,
        mut creation_request: Value,
        changes_indexes: bool,
    ) -> Result<(PassState, WriteScope)> {
        let Self {
            source,
            target,
            options,
        } = self;
        let mut state = PassState::new(
            source.collection.get_location(),
            target.get_location(),
            options.update,
        );
        let saved_state = state.load_matching_state(&options.state_file)?;
        let Some(target_info) = target_info else {
            // Without the file, a repeated command would refuse the new target.
            state.save_state(&options.state_file)?;
            state.to_marker().add_to_request(&mut creation_request);
            (target.create_collection(&creation_request).await)
                .context("cannot create the target collection")?;
            return Ok((state, WriteScope::RemainingIds));
        };

        let marker = Marker::from_info(target_info);
        let saved_state = saved_state.filter(|saved| match marker {
            Some(marker) => marker.pass_id.is_some() && marker.pass_id == saved.pass_id,
            None => saved.pass_id.is_none(),
        });
        // An update never resumes, because it would miss the changes before the saved position.
        ensure!(
            options.update || saved_state.as_ref().is_some_and(|saved| !saved.is_update),
            "{:?} exists. --verify compares it with the source; --update overwrites and deletes its points to make it equal",
            target.get_location()
        );
        state.digest = marker.map_or(EMPTY_DIGEST, |marker| marker.digest);
        // No digest describes an unfinished first copy whose state file is lost or has format version 1.
        let is_unrecorded_copy = match &saved_state {
            Some(saved) => saved.pass_id.is_none() && !options.update,
            None => marker
                .is_some_and(|marker| marker.pass_id.is_some() && marker.digest == EMPTY_DIGEST),
        };
        match saved_state {
            Some(mut saved) if !options.update => {
                eprintln!(
                    "Resuming after {} points.",
                    saved.summary.count_compared_points()
                );
                self.rewind_interrupted_copy(&saved).await?;
                if saved.pass_id.is_some() {
                    saved.pending_writes.clear();
                    return Ok((saved, WriteScope::RemainingIds));
                }
                // This copy skips the equal ranges, so it has no position to resume from.
                state.is_update = true;
            }
            Some(saved) if saved.pass_id.is_some() => {
                (state.pass_id, state.digest) = (saved.pass_id, saved.digest);
                for write in saved
                    .list_applied_writes(target, options.batch_size)
                    .await?
                {
                    state.digest += write.new_digest - write.old_digest;
                }
            }
            _ => {}
        }
        let scope = self
            .plan_update(
                synchronizer,
                &mut state,
                changes_indexes,
                is_unrecorded_copy,
            )
            .await?;
        state.save_state(&options.state_file)?;
        state.to_marker().write_to_target(target).await?;
        Ok((state, scope))
    }

    /// Deletes the points that the copy wrote beyond its position, and checks the number of the rest.
    async fn rewind_interrupted_copy(&self, state: &PassState) -> Result<()> {
        let Self {
            target, options, ..
        } = self;
        let writes = state
            .list_applied_writes(target, options.batch_size)
            .await?;
        let min_count = state.summary.count_compared_points() + writes.len() as u64;
        // Format version 1 does not record the batches in flight.
        let unrecorded_count = match state.pass_id {
            Some(_) => 0,
            None => options.batch_size.saturating_mul(options.concurrency).get() as u64,
        };
        let point_count = target.count_points(Consistency::One).await?;
        ensure!(
            point_count
                .checked_sub(min_count)
                .is_some_and(|count| count <= unrecorded_count),
            describe_foreign_writes(target)
        );
        for writes in writes.chunks(options.batch_size.get()) {
            target
                .delete_points(&Vec::from_iter(writes.iter().map(|write| write.id)))
                .await?;
        }
        Ok(())
    }

    /// Replaces the expected digest of the target in `state` with the actual one.
    async fn plan_update(
        &self,
        synchronizer: &Arc<Synchronizer>,
        state: &mut PassState,
        changes_indexes: bool,
        is_unrecorded_copy: bool,
    ) -> Result<WriteScope> {
        let Self {
            target, options, ..
        } = self;
        if state.digest == EMPTY_DIGEST && target.count_points(Consistency::One).await? == 0 {
            return Ok(WriteScope::RemainingIds);
        }
        let plan = self.compare_points(synchronizer).await?;
        plan.summary.check_compatibility()?;
        let only_inserts = plan.summary.changed_point_count + plan.summary.extra_point_count == 0;
        ensure!(
            options.overwrite
                || plan.target_digest == state.digest
                || (plan.differing_ranges.is_empty() && !changes_indexes)
                || (is_unrecorded_copy && only_inserts),
            describe_foreign_writes(target)
        );
        (state.digest, state.summary) = (plan.target_digest, plan.equal_summary);
        Ok(WriteScope::Ranges(plan.differing_ranges))
    }

    pub async fn synchronize_points(
        &self,
        synchronizer: &Arc<Synchronizer>,
        state: PassState,
        scope: WriteScope,
    ) -> Result<Summary> {
        let Self {
            source,
            target,
            options,
        } = self;
        let writer = Arc::new(RangeWriter {
            synchronizer: synchronizer.clone(),
            target: target.clone(),
            state: state.into(),
            state_path: options.state_file.clone(),
            overwrites: options.overwrite,
        });
        let (mut progress, point_count) =
            (Progress::new(Unit::Points), source.count_points().await?);
        let ranges = match scope {
            WriteScope::RemainingIds => {
                let ranges = synchronizer.list_ranges(writer.state.lock().await.next_offset);
                ranges
                    .map_ok(|(range, ids)| (range, Some(ids), EMPTY_DIGEST))
                    .boxed()
            }
            WriteScope::Ranges(ranges) => stream::iter(ranges)
                .map(|(range, digest)| Ok((range, None, digest)))
                .boxed(),
        };
        let tasks = ranges.map_ok(|(range, ids, digest)| {
            let task = tokio::spawn(writer.clone().synchronize_range(range, ids, digest));
            async move { Ok((range, task.await??)) }
        });
        let mut results = tasks.try_buffered(options.concurrency.get());
        while let Some((range, summary)) = results.try_next().await? {
            let mut state = writer.state.lock().await;
            state.summary.add_point_counts(&summary);
            state.complete_range(range);
            if range.end_id.is_some() {
                state.save_state(&options.state_file)?;
            }
            progress.show_progress(state.summary.count_compared_points(), point_count, "");
        }

        let mut state = writer.state.lock().await;
        let marker = Marker::from_info(&target.fetch_info().await?);
        ensure!(
            marker.is_some_and(|marker| marker.pass_id == state.pass_id),
            "{:?} was replaced during the pass, or another pass has written it",
            target.get_location()
        );
        Marker {
            pass_id: None,
            digest: state.digest,
        }
        .write_to_target(target)
        .await?;
        std::fs::remove_file(&options.state_file)?;
        Ok(std::mem::take(&mut state.summary))
    }
}

struct RangeWriter {
    synchronizer: Arc<Synchronizer>,
    target: Arc<RemoteCollection>,
    state: Mutex<PassState>,
    state_path: PathBuf,
    overwrites: bool,
}

impl RangeWriter {
    /// `ids` are those of the source in `range`, if they have just been listed.
    async fn synchronize_range(
        self: Arc<Self>,
        range: IdRange,
        ids: Option<Vec<PointId>>,
        expected_digest: Digest,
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
        let difference = self.synchronizer.compare_range(range, &ids).await?;
        difference.summary.check_compatibility()?;
        ensure!(
            self.overwrites || difference.target_digest == expected_digest,
            describe_foreign_writes(&self.target)
        );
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
        {
            let mut state = self.state.lock().await;
            state.pending_writes.append(&mut writes);
            state.save_state(&self.state_path)?;
        }
        for ids in deleted_ids.chunks(self.synchronizer.batch_size.get()) {
            self.target
                .delete_points(ids)
                .await
                .context(TARGET_FAILURE)?;
        }
        self.target
            .upsert_points(points.values())
            .await
            .context(TARGET_FAILURE)
    }
}
