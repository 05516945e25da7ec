//! The steps of one pass: the collection, its payload indexes, and its points.

use std::{num::NonZeroUsize, path::PathBuf, pin::pin, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use serde_json::Value;

use super::{
    collection::RemoteCollection, comparison::Comparator, points::Synchronizer, schema,
    state::PassState, summary::Summary,
};
use crate::progress::{Progress, Unit};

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
    /// Show what the pass would create, copy and delete, and change nothing
    #[arg(long, conflicts_with = "verify")]
    dry_run: bool,
    /// Points per scroll request
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    batch_size: NonZeroUsize,
    /// Batches that are read and written concurrently
    #[arg(long, value_name = "COUNT", default_value = "4")]
    concurrency: NonZeroUsize,
    /// Records the position of an unfinished pass, from which the same command resumes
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
        let source_info = source
            .fetch_info()
            .await
            .context("cannot read the source collection")?;
        let creation_request = schema::build_creation_request(
            &source_info,
            options.shards,
            options.replication_factor,
        );
        if options.dry_run && !target.is_present().await? {
            return self.preview_creation(&source_info, &creation_request).await;
        }
        let mut state = PassState::new(source.get_location(), target.get_location());
        if !options.is_read_only() {
            state = self.prepare_target(&creation_request, state).await?;
        }
        let target_info = target
            .fetch_info()
            .await
            .context("cannot read the target collection")?;
        let comparator =
            Comparator::new(schema::require_equal_vectors(&source_info, &target_info)?);
        for (field_name, index) in schema::list_index_changes(&source_info, &target_info) {
            state.summary.changed_index_count += 1;
            if !options.is_read_only() {
                (target.set_index(field_name, index).await)
                    .with_context(|| format!("cannot copy the payload index of {field_name:?}"))?;
            }
        }
        let mut summary = self.synchronize_points(comparator, state).await?;
        (summary.source_point_count, summary.target_point_count) =
            tokio::try_join!(source.count_points(), target.count_points())?;
        if !options.is_read_only() {
            std::fs::remove_file(&options.state_file)?;
        }
        Ok(summary)
    }

    async fn preview_creation(
        &self,
        source_info: &Value,
        creation_request: &Value,
    ) -> Result<Summary> {
        eprintln!(
            "Would create {:?} with {} shards and a replication factor of {}.",
            self.target.get_location(),
            creation_request["shard_number"],
            creation_request["replication_factor"]
        );
        let point_count = self.source.count_points().await?;
        Ok(Summary {
            missing_point_count: point_count,
            changed_index_count: schema::list_index_changes(source_info, &Value::Null).len() as u64,
            source_point_count: point_count,
            ..Summary::default()
        })
    }

    /// Creates a missing target. Returns the state of an interrupted pass, or else `initial_state`.
    async fn prepare_target(
        &self,
        creation_request: &Value,
        initial_state: PassState,
    ) -> Result<PassState> {
        let Self {
            target, options, ..
        } = self;
        let saved_state = initial_state.load_matching_state(&options.state_file)?;
        if !target.is_present().await? {
            target
                .create_collection(creation_request)
                .await
                .context("cannot create the target collection")?;
        } else if let Some(state) = saved_state {
            eprintln!(
                "Resuming after {} points.",
                state.summary.count_compared_points()
            );
            return Ok(state);
        } else {
            ensure!(
                options.update,
                "{:?} exists. --verify compares it with the source; --update overwrites and deletes its points to make it equal",
                target.get_location()
            );
        }
        initial_state.save_state(&options.state_file)?;
        Ok(initial_state)
    }

    async fn synchronize_points(
        &self,
        comparator: Comparator,
        mut state: PassState,
    ) -> Result<Summary> {
        let Self {
            source,
            target,
            options,
        } = self;
        let synchronizer = Arc::new(Synchronizer {
            source: source.clone(),
            target: target.clone(),
            comparator,
            batch_size: options.batch_size,
            is_read_only: options.is_read_only(),
        });
        let (mut progress, point_count) =
            (Progress::new(Unit::Points), source.count_points().await?);
        let mut ranges =
            pin!(synchronizer.synchronize_ranges(state.next_offset, options.concurrency));
        while let Some((range, summary)) = ranges.try_next().await? {
            state.summary.add_point_counts(&summary);
            state.next_offset = range.end_id;
            if !options.is_read_only() && range.end_id.is_some() {
                state.save_state(&options.state_file)?;
            }
            progress.show_progress(state.summary.count_compared_points(), point_count, "");
        }
        Ok(state.summary)
    }
}
