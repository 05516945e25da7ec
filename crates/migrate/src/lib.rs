//! `liveshard migrate`: makes a collection equal to one in a running Qdrant.
//!
//! Every pass scrolls both sides in id order and writes their differences, so the first copy, an
//! update and a verification are one algorithm. See `journal/decisions/migration.md`.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod aliases;
mod collection;
mod comparison;
mod compatibility;
mod digest;
mod filtered_pass;
mod identity;
mod indexes;
mod lock;
mod marker;
mod pass;
mod plan;
mod points;
mod range_writer;
mod schema;
mod source;
mod source_reader;
mod staleness;
mod state;
mod summary;
mod writer;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use liveshard_cli_support::{
    rest_client::{ClientOptions, RestClient},
    terminal::OutputOptions,
};
use reqwest::Url;

use self::{
    collection::RemoteCollection,
    identity::check_target_server,
    lock::{check_lock_support, check_unfiltered_copy},
    pass::{Migration, PassOptions, SOURCE_FAILURE},
    source::Source,
};

#[derive(clap::Args)]
pub struct MigrateOptions {
    #[command(flatten)]
    pass: PassOptions,
    /// Only release the lock of an abandoned pass, so that the target accepts other clients' writes again
    #[arg(long, conflicts_with_all = ["update", "verify", "dry_run"])]
    unlock: bool,
    /// With --unlock after a pass with --filter, give up the changes that the filter did not select
    #[arg(long, requires = "unlock")]
    accept_data_loss: bool,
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
    #[arg(required_unless_present = "unlock")]
    source_url: Option<Url>,
    /// REST address of another peer of that Qdrant, to read its replicas. Repeat it for each peer
    #[arg(
        long,
        value_name = "URL",
        env = "LIVESHARD_SOURCE_PEER_URL",
        value_delimiter = ','
    )]
    source_peer_url: Vec<Url>,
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
        unlock,
        accept_data_loss,
        output,
        source,
        target,
    } = options;
    let target_name = &(pass.target_collection.clone()).unwrap_or_else(|| pass.collection.clone());
    if unlock {
        return target.run_command(async |client| {
            let target = RemoteCollection::from_target(client, target_name);
            if !accept_data_loss {
                check_unfiltered_copy(&target).await?;
            }
            target.release_lock().await?;
            output.print_result(&true, format!("{:?} is unlocked.", target.get_location()))
        });
    }
    let source_client = RestClient::new(
        source.source_url.expect("clap requires --source-url"),
        source.source_api_key,
        source.source_ca_cert,
    )?;
    target.run_command(async |target_client| {
        let (is_verification, is_read_only) = (pass.verify, pass.is_read_only());
        let is_filtered = pass.get_effective_filter().is_some();
        let collection = RemoteCollection::new(source_client, &pass.collection);
        let mut target = RemoteCollection::from_target(target_client, target_name);
        eprintln!(
            "Source: {:?}\nTarget: {:?}",
            collection.get_location(),
            target.get_location()
        );
        check_target_server(&target).await?;
        if !is_read_only {
            check_lock_support(&target).await?;
            target = target.with_new_token();
        }
        let source =
            Source::inspect_collection(collection, source.source_peer_url, pass.batch_size)
                .await
                .context(SOURCE_FAILURE)?;
        let uncounted_reason = source.describe_uncounted_replicas();
        // The operator must learn this before the application's writes are paused.
        if let Some(reason) = &uncounted_reason {
            eprintln!("--verify will fail, because {reason}.");
        }
        let migration = Migration {
            source: source.into(),
            target: target.into(),
            options: pass,
        };
        let summary = migration.run_pass().await?;
        output.print_result(
            &summary,
            summary.format_report(is_read_only, is_filtered, uncounted_reason.is_some()),
        )?;
        summary.check_completeness()?;
        ensure!(
            !is_verification || !summary.has_differences(),
            "the collections differ"
        );
        Ok(())
    })
}
