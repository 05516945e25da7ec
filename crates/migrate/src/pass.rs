//! The steps of one pass: the collection, its payload indexes, its points and its aliases.

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use liveshard_api::dry_run::find_creation_warning;
use liveshard_cli_support::terminal::escape_text;
use liveshard_model::JsonObject;
use serde_json::Value;

use crate::{
    collection::{Consistency, RemoteCollection},
    compatibility::list_incompatibilities,
    identity::check_distinct_collections,
    points::Synchronizer,
    schema,
    source::Source,
    source_reader::SourceReader,
    staleness::wait_for_current_source,
    summary::Summary,
};

pub const SOURCE_FAILURE: &str = "cannot read the source collection";

#[derive(clap::Args)]
pub struct PassOptions {
    /// Name of the collection in the source
    pub collection: String,
    /// Name of the collection in liveshard [default: the same]
    #[arg(long, value_name = "NAME")]
    pub target_collection: Option<String>,
    /// Number of shards, which a split can only multiply [default: that of the source]
    #[arg(long, value_name = "COUNT")]
    shards: Option<u32>,
    /// Replicas per shard [default: that of the source, and at least 3]
    #[arg(long, value_name = "COUNT")]
    replication_factor: Option<u32>,
    /// Make an existing target equal to the source, unless another client has written to it
    #[arg(long)]
    pub update: bool,
    /// With --update, also revert the writes that other clients have made in the target
    #[arg(long, requires = "update")]
    pub overwrite: bool,
    /// With --update and --keep-lock, compare only the points of the source that match this filter. The previous pass needs --keep-lock too
    #[arg(long, value_name = "JSON", requires = "update", conflicts_with_all = ["overwrite", "dry_run"])]
    #[arg(value_parser = |text: &str| serde_json::from_str::<JsonObject>(text).map(Value::Object))]
    pub filter: Option<Value>,
    /// Leave the target locked against other clients' writes, so that the next pass can have a --filter
    #[arg(long, conflicts_with_all = ["verify", "dry_run"])]
    keep_lock: bool,
    /// Only compare both sides, and fail if they differ
    #[arg(long, conflicts_with = "update")]
    pub verify: bool,
    /// List every incompatibility and what the pass would copy and delete, and change nothing
    #[arg(long, conflicts_with = "verify")]
    dry_run: bool,
    /// Points per read request
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    pub batch_size: NonZeroUsize,
    /// Batches that are read and written concurrently
    #[arg(long, value_name = "COUNT", default_value = "4")]
    pub concurrency: NonZeroUsize,
    /// How long to wait for a source that makes no progress in applying acknowledged writes
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = |text: &str| liveshard_cli_support::arguments::parse_duration(text).map(Duration::from))]
    source_lag_timeout: Duration,
    /// Records the position of an unfinished copy, from which the same command resumes
    #[arg(long, value_name = "FILE", default_value = "liveshard-migrate.json")]
    pub state_file: PathBuf,
}

impl PassOptions {
    pub fn is_read_only(&self) -> bool {
        self.verify || self.dry_run
    }

    /// Returns the filter that limits the comparison. Only a comparison of all points shows that it
    /// has selected every change, so a pass that unlocks the target has none.
    pub fn get_effective_filter(&self) -> Option<&Value> {
        self.filter.as_ref().filter(|_| self.keep_lock)
    }

    /// These flags take effect only when the target is created.
    fn check_target_parameters(&self, target_info: &Value) -> Result<()> {
        for (flag, expected, key, remedy) in [
            ("--shards", self.shards, "shard_number", "Delete the target"),
            (
                "--replication-factor",
                self.replication_factor,
                "replication_factor",
                "Update the target",
            ),
        ] {
            if let Some(expected) = expected {
                let actual = &target_info["config"]["params"][key];
                ensure!(
                    *actual == expected,
                    "{flag} is {expected}, but the existing target has {key} {actual}. {remedy}, or omit the flag"
                );
            }
        }
        Ok(())
    }
}

pub struct Migration {
    pub source: Arc<Source>,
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
        if let Some(target_info) = &target_info {
            if source.is_liveshard {
                check_distinct_collections(&source.collection, target).await?;
            }
            options.check_target_parameters(target_info)?;
        }

        let mut schema_summary = Summary::default();
        for description in list_incompatibilities(
            &source_info,
            target.get_name(),
            target_info.as_ref(),
            &creation_request,
        )? {
            eprintln!("Incompatible {}", escape_text(&description));
            schema_summary.incompatibility_count += 1;
        }
        if !has_target && let Some(warning) = find_creation_warning(&creation_request) {
            eprintln!("Warning: {warning}.");
        }
        if !options.dry_run {
            schema_summary.check_compatibility()?;
        } else if !has_target {
            eprintln!(
                "Would create {:?} with {} shards and a replication factor of {}.",
                target.get_location(),
                creation_request["shard_number"],
                creation_request["replication_factor"]
            );
        }
        let synchronizer = Arc::new(Synchronizer {
            source: SourceReader::new(source.clone(), &source_info, staleness.as_ref())?,
            target: (has_target || !options.dry_run).then(|| target.clone()),
            schema: schema::parse_vector_schema(target_info.as_ref().unwrap_or(&source_info))?,
            batch_size: options.batch_size,
            is_read_only: options.is_read_only(),
        });
        let mut summary = if options.is_read_only() {
            let mut summary = self.compare_points(&synchronizer).await?.summary;
            summary.incompatibility_count += schema_summary.incompatibility_count;
            let index_changes = schema::list_index_changes(
                &source_info,
                target_info.as_ref().unwrap_or(&Value::Null),
            );
            for (field_name, _) in index_changes.iter().filter(|_| has_target) {
                eprintln!("The payload index of {field_name:?} differs.");
            }
            summary.changed_index_count = index_changes.len() as u64;
            summary.record_staleness(staleness);
            summary
        } else {
            let (mut state, scope) = match &options.filter {
                Some(_) => {
                    self.prepare_filtered_pass(&source_info, target_info.as_ref())
                        .await?
                }
                None => {
                    self.prepare_target(
                        &synchronizer,
                        &source_info,
                        target_info.as_ref(),
                        creation_request,
                    )
                    .await?
                }
            };
            state.summary.record_staleness(staleness);
            let writes = async {
                self.synchronize_indexes(&source_info, &mut state).await?;
                let summary = self.synchronize_points(&synchronizer, state, scope).await?;
                // Without the lock, only a full pass could complete the copy.
                match options.keep_lock
                    || (options.filter.is_some() && summary.check_completeness().is_err())
                {
                    true => self.report_remaining_lock(),
                    false => target.release_lock().await?,
                }
                anyhow::Ok(summary)
            };
            writes.await.inspect_err(|_| self.report_remaining_lock())?
        };
        // No application may reach an incomplete copy through an alias.
        if options.is_read_only() || summary.check_completeness().is_ok() {
            summary.missing_alias_count = self.synchronize_aliases().await?;
        }
        summary.source_point_count = source.count_points().await?;
        if let Some(target) = &synchronizer.target {
            summary.target_point_count = target.count_points(Consistency::One).await?;
        }
        if options.verify && summary.stale_source_reason.is_none() {
            summary.stale_source_reason = source.describe_uncounted_replicas();
            summary.record_staleness(wait_for_current_source(source, Duration::ZERO).await?);
        }
        Ok(summary)
    }
}
