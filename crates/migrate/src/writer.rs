//! Writes the differences of a pass, and replaces only what `migrate` itself has written.
//!
//! The `Marker` and the state file together have the digest of the points that `migrate` has left
//! in the target. A pass locks the target, and compares it with that digest before its first write.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;

use crate::{
    collection::{Consistency, IdRange, RemoteCollection},
    digest::{Digest, EMPTY_DIGEST, compute_digest},
    marker::Marker,
    pass::Migration,
    points::{Synchronizer, TARGET_FAILURE},
    range_writer::{Comparison, RangeWriter},
    schema::list_index_changes,
    state::PassState,
    summary::Summary,
};

/// The ids that a pass may write.
pub enum WriteScope<'a> {
    /// All from `PassState::next_offset` on.
    RemainingIds,
    /// `Plan::differing_ranges`.
    Ranges(Vec<IdRange>),
    /// Those that match this filter in the source, and those that the source lacks.
    Matches(&'a Value),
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
    ) -> Result<(PassState, WriteScope<'static>)> {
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
    pub fn load_valid_state(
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
    ) -> Result<(PassState, WriteScope<'static>)> {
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
    ) -> Result<WriteScope<'static>> {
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
        scope: WriteScope<'_>,
    ) -> Result<Summary> {
        let Self {
            source,
            target,
            options,
        } = self;
        let next_offset = state.next_offset;
        let writer = Arc::new(RangeWriter {
            synchronizer: synchronizer.clone(),
            target: target.clone(),
            state: state.into(),
            state_path: options.state_file.clone(),
            concurrency: options.concurrency,
            point_count: source.count_points().await?,
        });
        let list_ranges = |filter, start_id| {
            let ranges = synchronizer.list_ranges(filter, start_id);
            ranges.map_ok(|(range, ids)| (range, Some(ids)))
        };
        let is_filtered = matches!(scope, WriteScope::Matches(_));
        match scope {
            WriteScope::RemainingIds => {
                let ranges = list_ranges(&Value::Null, next_offset);
                writer.write_ranges(ranges, Comparison::AllPoints).await?;
            }
            WriteScope::Ranges(ranges) => {
                let ranges = stream::iter(ranges).map(|range| Ok((range, None)));
                writer.write_ranges(ranges, Comparison::AllPoints).await?;
            }
            WriteScope::Matches(filter) => {
                writer
                    .write_ranges(list_ranges(filter, None), Comparison::ListedPoints)
                    .await?;
                // If the filter selects every new point, equal counts rule out a deletion.
                if source.count_points().await? != target.count_points(Consistency::One).await? {
                    eprintln!("The point counts differ, so all ids are compared.");
                    writer
                        .write_ranges(
                            list_ranges(&Value::Null, None),
                            Comparison::Ids(filter.clone().into()),
                        )
                        .await?;
                }
            }
        }

        let mut state = writer.state.lock().await;
        Marker::update_in_target(target, state.pass_id, |marker| {
            (marker.pass_id, marker.digest) = (None, state.digest);
            // No filter selects what an incomplete full pass has missed.
            if is_filtered || state.summary.check_completeness().is_ok() {
                marker.verified_tokens = vec![target.get_token()];
                marker.is_filtered_copy = is_filtered;
            }
        })
        .await?;
        std::fs::remove_file(&options.state_file)?;
        Ok(std::mem::take(&mut state.summary))
    }
}
