//! `liveshard migrate`: makes a collection equal to one in a running Qdrant.
//!
//! Every pass scrolls both sides in id order and writes their differences, so the first copy, an
//! update and a verification are one algorithm. See `journal/migration.md`.

mod collection;
mod comparison;
mod compatibility;
mod pass;
mod points;
mod schema;
mod source_reader;
mod staleness;
mod state;
mod summary;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use reqwest::Url;

use self::{
    collection::RemoteCollection,
    pass::{Migration, PassOptions},
};
use crate::{
    rest_client::{ClientOptions, RestClient},
    terminal::OutputOptions,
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
        let (is_verification, is_read_only) = (pass.verify, pass.is_read_only());
        let migration = Migration {
            source: RemoteCollection::new(source_client, &pass.collection).into(),
            target: RemoteCollection::new(target_client, target_name).into(),
            options: pass,
        };
        let summary = migration.run_pass().await?;
        output.print_result(&summary, summary.format_report(is_read_only))?;
        summary.check_completeness()?;
        ensure!(
            !is_verification || !summary.has_differences(),
            "the collections differ"
        );
        Ok(())
    })
}
