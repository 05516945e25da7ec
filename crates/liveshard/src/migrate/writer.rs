//! Writes the differences of a pass, and replaces only what `migrate` itself has written.
//!
//! The `Marker` and the state file together have the digest of the points that `migrate` has left
//! in the target. An update or a resumed copy compares it with the target before its first write. Each
//! range is checked again just before it is written, against that comparison, or else against an empty range.

use std::{collections::BTreeMap, iter, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::{
    collection::{Consistency, PointId, RemoteCollection, UpdateMode},
    comparison::are_points_equal,
    compatibility::report_incompatible_points,
    digest::{Digest, EMPTY_DIGEST, compute_digest, predict_digest},
    marker::Marker,
    pass::Migration,
    points::{Difference, SOURCE_FAILURE, Synchronizer, TARGET_FAILURE},
    precondition::split_into_chunks,
    schema::list_index_changes,
    source_reader::IdRange,
    state::{PassState, PendingWrite},
    summary::Summary,
};
use crate::progress::{Progress, Unit};

/// The ids that a pass may write.
pub enum WriteScope {
    /// All from `PassState::next_offset` on, with the digests of those that the target has.
    RemainingIds(BTreeMap<PointId, Digest>),
    /// `Plan::differing_ranges`.
    Ranges(Vec<(IdRange, Digest)>),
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
    /// Creates a missing target, or checks that the pass would revert no write of another client.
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
        let mut state = PassState::new(
            source.collection.get_location(),
            target.get_location(),
            options.update,
        );
        let saved_state = state.load_matching_state(&options.state_file)?;
        let Some(target_info) = target_info else {
            // Without the file, a repeated command would refuse the new target.
            state.save_state(&options.state_file)?;
            state
                .to_marker(&Value::Null, true)
                .add_to_request(&mut creation_request);
            (target.create_collection(&creation_request).await)
                .context("cannot create the target collection")?;
            return Ok((state, WriteScope::RemainingIds(BTreeMap::new())));
        };

        let marker = Marker::from_info(target_info);
        let saved_state = saved_state.filter(|saved| match &marker {
            Some(marker) => marker.pass_id.is_some() && marker.pass_id == saved.pass_id,
            None => saved.pass_id.is_none(),
        });
        // An update never resumes, because it would miss the changes before the saved position.
        ensure!(
            options.update || saved_state.as_ref().is_some_and(|saved| !saved.is_update),
            "{:?} exists. --verify compares it with the source; --update overwrites and deletes its points to make it equal",
            target.get_location()
        );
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
                    let scope = self.plan_resumption(&saved).await?;
                    return Ok((saved, scope));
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
        let marker = state.to_marker(target_info, matches!(scope, WriteScope::RemainingIds(_)));
        marker.write_to_target(target).await?;
        Ok((state, scope))
    }

    /// Reads the whole target, and fails unless it has `state.digest`.
    async fn plan_resumption(&self, state: &PassState) -> Result<WriteScope> {
        let (mut offset, mut target_digest) = (None, EMPTY_DIGEST);
        let mut remaining_digests = BTreeMap::new();
        loop {
            let page = self
                .target
                .scroll_points(offset, self.options.batch_size, true);
            let page = page.await.context(TARGET_FAILURE)?;
            for point in &page.points {
                let digest = compute_digest(point)?;
                target_digest += digest;
                if Some(point.id) >= state.next_offset {
                    remaining_digests.insert(point.id, digest);
                }
            }
            offset = page.next_page_offset;
            if offset.is_none() {
                break;
            }
        }
        ensure!(
            target_digest == state.digest,
            describe_foreign_writes(&self.target)
        );
        Ok(WriteScope::RemainingIds(remaining_digests))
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
            return Ok(WriteScope::RemainingIds(BTreeMap::new()));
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
            overwrites: options.overwrite,
        });
        let (mut progress, point_count) =
            (Progress::new(Unit::Points), source.count_points().await?);
        let ranges = match scope {
            WriteScope::RemainingIds(digests) => {
                let mut digests = digests.into_iter().peekable();
                let ranges = synchronizer.list_ranges(writer.state.lock().await.next_offset);
                ranges
                    .map_ok(move |(range, ids)| {
                        let entries =
                            iter::from_fn(|| digests.next_if(|&(id, _)| range.is_before_end(id)));
                        (range, Some(ids), entries.map(|(_, digest)| digest).sum())
                    })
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
        if self.overwrites {
            return (self.overwrite_points(difference, &deleted_ids).await).context(TARGET_FAILURE);
        }
        (self.write_unchanged_points(difference, &deleted_ids).await).context(TARGET_FAILURE)?;
        self.check_replaced_points(difference).await
    }

    async fn overwrite_points(
        &self,
        difference: &Difference,
        deleted_ids: &[PointId],
    ) -> Result<()> {
        for ids in deleted_ids.chunks(self.synchronizer.batch_size.get()) {
            self.target.delete_points(&json!({"points": ids})).await?;
        }
        let points = difference.upserted_points.values();
        self.target
            .upsert_points(points, UpdateMode::Upsert, None)
            .await
    }

    /// Skips a point that another client has created or deleted since the comparison, or that fails
    /// its precondition.
    async fn write_unchanged_points(
        &self,
        difference: &Difference,
        deleted_ids: &[PointId],
    ) -> Result<()> {
        let (target, preconditions) = (&self.target, &difference.preconditions);
        for (ids, mut filter) in split_into_chunks(deleted_ids, |id| &preconditions[id]) {
            // Avoids a scan of the collection.
            filter["must"] = json!([{"has_id": ids}]);
            target.delete_points(&json!({"filter": filter})).await?;
        }
        let (changed_points, missing_points): (Vec<_>, Vec<_>) =
            (difference.upserted_points.values())
                .partition(|point| preconditions.contains_key(&point.id));
        target
            .upsert_points(missing_points.into_iter(), UpdateMode::InsertOnly, None)
            .await?;
        for (points, filter) in
            split_into_chunks(&changed_points, |point| &preconditions[&point.id])
        {
            target
                .upsert_points(
                    points.iter().copied(),
                    UpdateMode::UpdateOnly,
                    Some(&filter),
                )
                .await?;
        }
        Ok(())
    }

    /// Fails if the target has skipped a replacement or a deletion, which its response does not show.
    async fn check_replaced_points(&self, difference: &Difference) -> Result<()> {
        let Synchronizer {
            schema, batch_size, ..
        } = &*self.synchronizer;
        let replaced_ids = Vec::from_iter(difference.replaced_digests.keys().copied());
        for ids in replaced_ids.chunks(batch_size.get()) {
            let points = self
                .target
                .retrieve_points(ids, &Value::Bool(true), Consistency::One);
            let points = points.await.context(TARGET_FAILURE)?;
            let expected_points = &difference.upserted_points;
            let expected_count = ids
                .iter()
                .filter(|id| expected_points.contains_key(id))
                .count();
            let are_equal = points.iter().all(|point| {
                (expected_points.get(&point.id))
                    .is_some_and(|expected| are_points_equal(schema, expected, point))
            });
            ensure!(
                are_equal && points.len() == expected_count,
                describe_foreign_writes(&self.target)
            );
        }
        Ok(())
    }
}
