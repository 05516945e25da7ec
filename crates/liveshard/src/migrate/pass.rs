//! The steps of one pass: the collection, its payload indexes, and its points.

use std::{num::NonZeroUsize, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use serde_json::Value;

use super::{
    collection::{Consistency, RemoteCollection},
    compatibility::list_incompatibilities,
    points::Synchronizer,
    schema,
    source_reader::SourceReader,
    staleness::wait_for_current_source,
    state::PassState,
    summary::Summary,
};
use crate::{
    progress::{Progress, Unit},
    terminal::escape_text,
};

const SOURCE_FAILURE: &str = "cannot read the source collection";

#[derive(clap::Args)]
pub struct PassOptions {
    /// Name of the collection in the source
    pub collection: String,
    /// Name of the collection in liveshard [default: the same]
    #[arg(long, value_name = "NAME")]
    pub target_collection: Option<String>,
    /// Number of shards, which cannot be changed later [default: that of the source]
    #[arg(long, value_name = "COUNT")]
    shards: Option<u32>,
    /// Replicas per shard [default: that of the source, and at least 3]
    #[arg(long, value_name = "COUNT")]
    replication_factor: Option<u32>,
    /// Make an existing target equal to the source, which overwrites and deletes its points
    #[arg(long)]
    update: bool,
    /// Only compare both sides, and fail if they differ
    #[arg(long, conflicts_with = "update")]
    pub verify: bool,
    /// List every incompatibility and what the pass would copy and delete, and change nothing
    #[arg(long, conflicts_with = "verify")]
    dry_run: bool,
    /// Points per read request
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    batch_size: NonZeroUsize,
    /// Batches that are read and written concurrently
    #[arg(long, value_name = "COUNT", default_value = "4")]
    concurrency: NonZeroUsize,
    /// How long to wait for a source that makes no progress in applying acknowledged writes
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = humantime::parse_duration)]
    source_lag_timeout: Duration,
    /// Records the position of an unfinished copy, from which the same command resumes
    #[arg(long, value_name = "FILE", default_value = "liveshard-migrate.json")]
    state_file: PathBuf,
}

impl PassOptions {
    pub fn is_read_only(&self) -> bool {
        self.verify || self.dry_run
    }
}

pub struct Migration {
    pub source: Arc<RemoteCollection>,
    pub target: Arc<RemoteCollection>,
    pub options: PassOptions,
}

impl Migration {
    pub async fn run_pass(&self) -> Result<Summary> {
        let Self {
            source,
            target,
            options,
        } = self;
        ensure!(
            source.get_location() != target.get_location(),
            "the source and the target are both {:?}",
            source.get_location()
        );
        let staleness = wait_for_current_source(source, options.source_lag_timeout)
            .await
            .context(SOURCE_FAILURE)?;
        let source_info = source.fetch_info().await.context(SOURCE_FAILURE)?;
        let creation_request = schema::build_creation_request(
            &source_info,
            options.shards,
            options.replication_factor,
        );
        let target_info = match options.verify || target.is_present().await? {
            true => Some(
                target
                    .fetch_info()
                    .await
                    .context("cannot read the target collection")?,
            ),
            false => None,
        };
        let has_target = target_info.is_some();

        let mut state = PassState::new(source.get_location(), target.get_location());
        for description in list_incompatibilities(
            &source_info,
            target.get_name(),
            target_info.as_ref(),
            &creation_request,
        )? {
            eprintln!("Incompatible {}", escape_text(&description));
            state.summary.incompatibility_count += 1;
        }
        if !options.dry_run {
            state.summary.check_compatibility()?;
        } else if !has_target {
            eprintln!(
                "Would create {:?} with {} shards and a replication factor of {}.",
                target.get_location(),
                creation_request["shard_number"],
                creation_request["replication_factor"]
            );
        }
        if !options.is_read_only() {
            state = self
                .prepare_target(has_target, &creation_request, state)
                .await?;
        }
        state.summary.changed_index_count += self
            .synchronize_indexes(&source_info, &target_info.unwrap_or_default())
            .await?;
        let synchronizer = Synchronizer {
            source: SourceReader::new(source.clone(), &source_info, staleness.as_ref())?,
            target: (has_target || !options.dry_run).then(|| target.clone()),
            schema: schema::parse_dense_vectors(&source_info)?,
            batch_size: options.batch_size,
            is_read_only: options.is_read_only(),
        };
        state.summary.record_staleness(staleness);
        let mut summary = self.synchronize_points(synchronizer.into(), state).await?;
        if options.verify && summary.stale_source_reason.is_none() {
            summary.record_staleness(wait_for_current_source(source, Duration::ZERO).await?);
        }
        if !options.is_read_only() {
            std::fs::remove_file(&options.state_file)?;
        }
        Ok(summary)
    }

    /// Returns the number of payload indexes that differed.
    async fn synchronize_indexes(&self, source_info: &Value, target_info: &Value) -> Result<u64> {
        let changes = schema::list_index_changes(source_info, target_info);
        if !self.options.is_read_only() {
            for &(field_name, index) in &changes {
                (self.target.set_index(field_name, index).await)
                    .with_context(|| format!("cannot copy the payload index of {field_name:?}"))?;
            }
        }
        Ok(changes.len() as u64)
    }

    /// Creates a missing target. Returns the state of an interrupted copy, or else `initial_state`.
    async fn prepare_target(
        &self,
        has_target: bool,
        creation_request: &Value,
        initial_state: PassState,
    ) -> Result<PassState> {
        let Self {
            target, options, ..
        } = self;
        let saved_state = initial_state.load_matching_state(&options.state_file)?;
        if !has_target {
            target
                .create_collection(creation_request)
                .await
                .context("cannot create the target collection")?;
        } else if !options.update {
            // An update never resumes, because it would miss the changes before the saved position.
            let state = saved_state.with_context(|| format!(
                "{:?} exists. --verify compares it with the source; --update overwrites and deletes its points to make it equal",
                target.get_location()
            ))?;
            eprintln!(
                "Resuming after {} points.",
                state.summary.count_compared_points()
            );
            return Ok(state);
        }
        initial_state.save_state(&options.state_file)?;
        Ok(initial_state)
    }

    async fn synchronize_points(
        &self,
        synchronizer: Arc<Synchronizer>,
        mut state: PassState,
    ) -> Result<Summary> {
        let Self {
            source, options, ..
        } = self;
        let mut progress = Progress::new(Unit::Points);
        let point_count = source.count_points(Consistency::One).await?;
        let mut ranges =
            pin!(synchronizer.synchronize_ranges(state.next_offset, options.concurrency));
        while let Some((end_id, summary)) = ranges.try_next().await? {
            state.summary.add_point_counts(&summary);
            state.next_offset = end_id;
            if !options.is_read_only() && end_id.is_some() {
                state.save_state(&options.state_file)?;
            }
            progress.show_progress(state.summary.count_compared_points(), point_count, "");
        }
        state.summary.source_point_count = source.count_points(Consistency::One).await?;
        if let Some(target) = &synchronizer.target {
            state.summary.target_point_count = target.count_points(Consistency::One).await?;
        }
        Ok(state.summary)
    }
}
