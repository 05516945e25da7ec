//! `liveshard migrate`: makes a collection equal to one in a running Qdrant.
//!
//! Every pass scrolls both sides in id order and writes their differences, so the first copy, an
//! update and a verification are one algorithm. See `journal/migration.md`.

mod collection;
mod comparison;
mod schema;
mod state;

use std::{collections::BTreeMap, num::NonZeroUsize, path::PathBuf};

use anyhow::{Context, Result, ensure};
use reqwest::Url;

use self::{
    collection::RemoteCollection,
    comparison::Comparator,
    state::{PassState, Summary},
};
use crate::{
    rest_client::{ClientOptions, RestClient},
    terminal::{OutputOptions, Progress, Unit},
};

#[derive(clap::Args)]
pub struct MigrateOptions {
    #[command(flatten)]
    pass: PassOptions,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten, next_help_heading = "Source")]
    source: SourceOptions,
    #[command(flatten, next_help_heading = "Target")]
    target: ClientOptions,
}

#[derive(clap::Args)]
struct SourceOptions {
    /// REST address of the Qdrant to copy from
    #[arg(long, value_name = "URL", env = "LIVESHARD_SOURCE_URL")]
    source_url: Url,
    /// API key of the source; a read-only key suffices
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    #[arg(env = "LIVESHARD_SOURCE_API_KEY", hide_env_values = true)]
    source_api_key: Option<String>,
    /// Certificates in PEM format to trust for --source-url, instead of the system's
    #[arg(long, value_name = "FILE", env = "LIVESHARD_SOURCE_CA_CERT")]
    source_ca_cert: Option<PathBuf>,
}

#[derive(clap::Args)]
struct PassOptions {
    /// Name of the collection in the source
    collection: String,
    /// Name of the collection in liveshard [default: the same]
    #[arg(long, value_name = "NAME")]
    target_collection: Option<String>,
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
    verify: bool,
    /// Points per scroll request
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    batch_size: NonZeroUsize,
    /// Records the position of an unfinished pass, from which the same command resumes
    #[arg(long, value_name = "FILE", default_value = "liveshard-migrate.json")]
    state_file: PathBuf,
}

pub fn run_migration(options: MigrateOptions) -> Result<()> {
    let MigrateOptions {
        pass,
        output,
        source,
        target,
    } = options;
    let source_client = RestClient::new(
        source.source_url,
        source.source_api_key,
        source.source_ca_cert,
    )?;
    target.run_command(async |target_client| {
        let target_name = pass.target_collection.as_ref().unwrap_or(&pass.collection);
        let migration = Migration {
            source: RemoteCollection::new(source_client, &pass.collection),
            target: RemoteCollection::new(target_client, target_name),
            options: pass,
        };
        let summary = migration.run_pass().await?;
        let is_verification = migration.options.verify;
        output.print_result(&summary, summary.format_report(is_verification))?;
        ensure!(
            !is_verification || !summary.has_differences(),
            "the collections differ"
        );
        Ok(())
    })
}

struct Migration {
    source: RemoteCollection,
    target: RemoteCollection,
    options: PassOptions,
}

impl Migration {
    async fn run_pass(&self) -> Result<Summary> {
        let Self {
            source,
            target,
            options,
        } = self;
        let source_info = source
            .fetch_info()
            .await
            .context("cannot read the source collection")?;
        let mut state = PassState::new(source.get_location(), target.get_location());
        if !options.verify {
            state = self.prepare_target(&source_info, state).await?;
        }
        let target_info = target
            .fetch_info()
            .await
            .context("cannot read the target collection")?;
        let comparator =
            Comparator::new(schema::require_equal_vectors(&source_info, &target_info)?);
        for (field_name, index) in schema::list_index_changes(&source_info, &target_info) {
            state.summary.changed_index_count += 1;
            if !options.verify {
                (target.set_index(field_name, index).await)
                    .with_context(|| format!("cannot copy the payload index of {field_name:?}"))?;
            }
        }
        let mut summary = self.synchronize_points(&comparator, state).await?;
        (summary.source_point_count, summary.target_point_count) =
            tokio::try_join!(source.count_points(), target.count_points())?;
        if !options.verify {
            std::fs::remove_file(&options.state_file)?;
        }
        Ok(summary)
    }

    /// Creates a missing target. Returns the state of an interrupted pass, or else `initial_state`.
    async fn prepare_target(
        &self,
        source_info: &serde_json::Value,
        initial_state: PassState,
    ) -> Result<PassState> {
        let Self {
            target, options, ..
        } = self;
        let saved_state = initial_state.load_matching_state(&options.state_file)?;
        if !target.is_present().await? {
            let request = schema::build_creation_request(
                source_info,
                options.shards,
                options.replication_factor,
            );
            target
                .create_collection(&request)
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
        comparator: &Comparator,
        mut state: PassState,
    ) -> Result<Summary> {
        let Self {
            source, options, ..
        } = self;
        let mut progress = Progress::new(Unit::Points);
        let point_count = source.count_points().await?;
        let fetch_page = async |offset| {
            source
                .scroll_points(offset, options.batch_size)
                .await
                .context("cannot read points from the source")
        };
        let mut page = fetch_page(state.next_offset).await?;
        loop {
            progress.show_progress(state.summary.count_compared_points(), point_count, "");
            let next_offset = page.next_page_offset;
            let prefetch = async {
                match next_offset {
                    Some(_) => fetch_page(next_offset).await.map(Some),
                    None => Ok(None),
                }
            };
            let synchronization = async {
                self.synchronize_page(comparator, page, &mut state)
                    .await
                    .context("a request to the target failed")
            };
            let (Some(next_page), ()) = tokio::try_join!(prefetch, synchronization)? else {
                return Ok(state.summary);
            };
            (page, state.next_offset) = (next_page, next_offset);
            if !options.verify {
                state.save_state(&options.state_file)?;
            }
        }
    }

    /// Covers the ids from `state.next_offset` up to the first id of the source's next page.
    async fn synchronize_page(
        &self,
        comparator: &Comparator,
        page: collection::Page,
        state: &mut PassState,
    ) -> Result<()> {
        let Self {
            target, options, ..
        } = self;
        let is_in_range = |id| page.next_page_offset.is_none_or(|end_id| id < end_id);
        let mut differing_points: BTreeMap<_, _> =
            page.points.iter().map(|point| (point.id, point)).collect();
        let (summary, mut offset, mut changed_count) = (&mut state.summary, state.next_offset, 0);
        loop {
            let target_page = target.scroll_points(offset, options.batch_size).await?;
            let mut extra_ids = Vec::new();
            for point in target_page
                .points
                .iter()
                .filter(|point| is_in_range(point.id))
            {
                match differing_points.get(&point.id) {
                    None => extra_ids.push(point.id),
                    Some(source_point) if comparator.are_points_equal(source_point, point) => {
                        differing_points.remove(&point.id);
                        summary.equal_point_count += 1;
                    }
                    Some(_) => changed_count += 1,
                }
            }
            summary.extra_point_count += extra_ids.len() as u64;
            if !options.verify && !extra_ids.is_empty() {
                target.delete_points(&extra_ids).await?;
            }
            offset = target_page.next_page_offset;
            if !offset.is_some_and(is_in_range) {
                break;
            }
        }
        summary.changed_point_count += changed_count;
        summary.missing_point_count += differing_points.len() as u64 - changed_count;
        if !options.verify {
            target.upsert_points(differing_points.into_values()).await?;
        }
        Ok(())
    }
}
