//! Writes the differences of a pass, and replaces only what `migrate` itself has written.
//!
//! The `Marker` and the state file together have the digest of the points that `migrate` has left
//! in the target. A pass locks the target, and compares it with that digest before its first write.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use liveshard_cli_support::progress::{Progress, Unit};
use serde_json::Value;
use tokio::sync::Mutex;

use crate::{
    collection::{Consistency, PointId, RemoteCollection},
    compatibility::report_incompatible_points,
    digest::{Digest, EMPTY_DIGEST, compute_digest, predict_digest},
    marker::Marker,
    pass::Migration,
    points::{Difference, SOURCE_FAILURE, Synchronizer, TARGET_FAILURE},
    schema::list_index_changes,
    source_reader::IdRange,
    state::{PassState, PendingWrite},
    summary::Summary,
};

/// The ids that a pass may write.
pub enum WriteScope {
    /// All from `PassState::next_offset` on.
    RemainingIds,
    /// `Plan::differing_ranges`.
    Ranges(Vec<IdRange>),
}

/// What is known about the points that `migrate` has left in the target.
#[derive(Clone, Copy, PartialEq)]
enum ExpectedContent {
    /// They have `PassState::digest`.
    RecordedDigest,
    /// They are the first points of the source. The state file of a partial copy is lost, or has
    /// format version 1.
    SourcePrefix,
    /// The state file of a pass is lost that may have made all its writes.
    Unknown,
}

pub fn describe_foreign_writes(target: &RemoteCollection) -> String {
    format!(
        "{:?} has writes that this migration has not recorded: those of another client, of an \
         earlier release, or of an interrupted pass with another --state-file. --dry-run counts the \
         differences; --update --overwrite reverts those writes",
        target.get_location()
    )
}

impl Migration {
    /// Creates the target if it is missing, locks it, and checks that the pass would revert no write of another client.
    pub async fn prepare_target(
        &self,
        synchronizer: &Arc<Synchronizer>,
        source_info: &Value,
        target_info: Option<&Value>,
        mut creation_request: Value,
    ) -> Result<(PassState, WriteScope)> {
        let Self {
            source,
            target,
            options,
        } = self;
        let state = PassState::new(
            source.collection.get_location(),
            target.get_location(),
            options.update,
        );
        if let Some(target_info) = target_info {
            // A command that cannot run must not take the lock from a running pass.
            self.load_valid_state(&state, Marker::from_info(target_info).as_ref())?;
            let planning = self.plan_existing_target(synchronizer, source_info, state);
            return self.lock_target(planning).await;
        }
        state.load_matching_state(&options.state_file)?;
        // Without the file, a repeated command would refuse the new target.
        state.save_state(&options.state_file)?;
        state
            .to_marker(&Value::Null, true)
            .add_to_request(&mut creation_request);
        (target.create_collection(&creation_request).await)
            .context("cannot create the target collection")?;
        self.lock_target(async {
            self.check_index_changes(source_info, &target.fetch_info().await?)?;
            self.check_target_digest(state.digest).await
        })
        .await?;
        Ok((state, WriteScope::RemainingIds))
    }

    /// Returns the state file if it belongs to the pass of `marker`. Fails if a pass without
    /// `--update` has nothing to resume.
    fn load_valid_state(
        &self,
        new_state: &PassState,
        marker: Option<&Marker>,
    ) -> Result<Option<PassState>> {
        let saved_state = new_state.load_matching_state(&self.options.state_file)?;
        let saved_state = saved_state.filter(|saved| match marker {
            Some(marker) => marker.pass_id.is_some() && marker.pass_id == saved.pass_id,
            None => saved.pass_id.is_none(),
        });
        // An update never resumes, because it would miss the changes before the saved position.
        ensure!(
            self.options.update || saved_state.as_ref().is_some_and(|saved| !saved.is_update),
            "{:?} exists. --verify compares it with the source; --update overwrites and deletes its points to make it equal",
            self.target.get_location()
        );
        Ok(saved_state)
    }

    /// The target is locked.
    async fn plan_existing_target(
        &self,
        synchronizer: &Arc<Synchronizer>,
        source_info: &Value,
        mut state: PassState,
    ) -> Result<(PassState, WriteScope)> {
        let Self {
            target, options, ..
        } = self;
        let target_info = &target.fetch_info().await?;
        let marker = Marker::from_info(target_info);
        let saved_state = self.load_valid_state(&state, marker.as_ref())?;
        self.check_index_changes(source_info, target_info)?;
        state.digest = marker.as_ref().map_or(EMPTY_DIGEST, |marker| marker.digest);
        let expected_content = match (saved_state, marker) {
            (Some(mut saved), _) if !options.update => {
                eprintln!(
                    "Resuming after {} points.",
                    saved.summary.count_compared_points()
                );
                if saved.pass_id.is_some() {
                    saved
                        .resolve_pending_writes(target, options.batch_size)
                        .await?;
                    self.check_target_digest(saved.digest).await?;
                    return Ok((saved, WriteScope::RemainingIds));
                }
                self.check_legacy_point_count(&saved).await?;
                // This copy skips the equal ranges, so it has no position to resume from.
                state.is_update = true;
                ExpectedContent::SourcePrefix
            }
            (Some(mut saved), Some(_)) => {
                saved
                    .resolve_pending_writes(target, options.batch_size)
                    .await?;
                (state.pass_id, state.digest) = (saved.pass_id, saved.digest);
                ExpectedContent::RecordedDigest
            }
            (None, Some(marker)) if marker.is_partial_copy => ExpectedContent::SourcePrefix,
            (None, Some(marker)) if marker.pass_id.is_some() => ExpectedContent::Unknown,
            _ => ExpectedContent::RecordedDigest,
        };
        let changes_indexes = !list_index_changes(source_info, target_info).is_empty();
        let scope = self
            .plan_update(synchronizer, &mut state, changes_indexes, expected_content)
            .await?;
        state.save_state(&options.state_file)?;
        let marker = state.to_marker(target_info, matches!(scope, WriteScope::RemainingIds));
        marker.write_to_target(target).await?;
        Ok((state, scope))
    }

    /// Reads the whole target, and fails unless it has `expected_digest`.
    async fn check_target_digest(&self, expected_digest: Digest) -> Result<()> {
        let (mut offset, mut target_digest) = (None, EMPTY_DIGEST);
        loop {
            let page = self
                .target
                .scroll_points(offset, self.options.batch_size, true);
            let page = page.await.context(TARGET_FAILURE)?;
            for point in &page.points {
                target_digest += compute_digest(point)?;
            }
            offset = page.next_page_offset;
            if offset.is_none() {
                break;
            }
        }
        ensure!(
            target_digest == expected_digest,
            describe_foreign_writes(&self.target)
        );
        Ok(())
    }

    /// `state` has format version 1, which does not record the batches in flight.
    async fn check_legacy_point_count(&self, state: &PassState) -> Result<()> {
        let Self {
            target, options, ..
        } = self;
        let unrecorded_count = options.batch_size.saturating_mul(options.concurrency).get() as u64;
        let point_count = target.count_points(Consistency::One).await?;
        ensure!(
            point_count
                .checked_sub(state.summary.count_compared_points())
                .is_some_and(|count| count <= unrecorded_count),
            describe_foreign_writes(target)
        );
        Ok(())
    }

    /// Replaces the expected digest of the target in `state` with the actual one.
    async fn plan_update(
        &self,
        synchronizer: &Arc<Synchronizer>,
        state: &mut PassState,
        changes_indexes: bool,
        expected_content: ExpectedContent,
    ) -> Result<WriteScope> {
        let Self {
            target, options, ..
        } = self;
        if expected_content != ExpectedContent::Unknown
            && state.digest == EMPTY_DIGEST
            && target.count_points(Consistency::One).await? == 0
        {
            return Ok(WriteScope::RemainingIds);
        }
        let plan = self.compare_points(synchronizer).await?;
        plan.summary.check_compatibility()?;
        let has_expected_content = match expected_content {
            ExpectedContent::RecordedDigest => plan.target_digest == state.digest,
            ExpectedContent::SourcePrefix => plan.is_append_only() && !changes_indexes,
            ExpectedContent::Unknown => false,
        };
        ensure!(
            options.overwrite
                || has_expected_content
                || (plan.differing_ranges.is_empty() && !changes_indexes),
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
        });
        let (mut progress, point_count) =
            (Progress::new(Unit::Points), source.count_points().await?);
        let ranges = match scope {
            WriteScope::RemainingIds => {
                let ranges = synchronizer.list_ranges(writer.state.lock().await.next_offset);
                ranges.map_ok(|(range, ids)| (range, Some(ids))).boxed()
            }
            WriteScope::Ranges(ranges) => {
                stream::iter(ranges).map(|range| Ok((range, None))).boxed()
            }
        };
        let tasks = ranges.map_ok(|(range, ids)| {
            let task = tokio::spawn(writer.clone().synchronize_range(range, ids));
            async move { Ok((range, task.await??)) }
        });
        let mut results = tasks.try_buffered(options.concurrency.get());
        while let Some((range, summary)) = results.try_next().await? {
            let mut state = writer.state.lock().await;
            state.complete_range(range);
            if range.end_id.is_some() {
                state.summary.add_point_counts(&summary);
                state.save_state(&options.state_file)?;
            } else {
                // A resumed copy compares and counts the last range again.
                state.save_state(&options.state_file)?;
                state.summary.add_point_counts(&summary);
            }
            progress.show_progress(state.summary.count_compared_points(), point_count, "");
        }

        let mut state = writer.state.lock().await;
        Marker::update_in_target(target, state.pass_id, |marker| {
            (marker.pass_id, marker.digest) = (None, state.digest);
        })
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
}

impl RangeWriter {
    /// `ids` are those of the source in `range`, if they have just been listed.
    async fn synchronize_range(
        self: Arc<Self>,
        range: IdRange,
        ids: Option<Vec<PointId>>,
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
        {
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
