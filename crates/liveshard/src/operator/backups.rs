//! `liveshard backup` and `liveshard restore`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value, json};

use super::{
    Session,
    transfers::{MoveOptions, POLL_INTERVAL},
};
use crate::terminal::{Progress, Unit, escape_text, format_bytes, format_table};

/// For a request that reads or writes a whole backup.
const BACKUP_TIMEOUT: Duration = Duration::from_hours(24);

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Back up a collection to the cluster's --backup-store
    Create {
        collection: String,
        /// Upload all files, even those that the previous backup has
        #[arg(long)]
        full: bool,
    },
    /// List the backups in the store
    List,
    /// Read every file of a backup and verify its checksums
    Verify { backup: String },
    /// Delete a backup, or cancel a running one
    Delete { backup: String },
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A name from `liveshard backup list`
    backup: String,
    /// The collection to restore into
    collection: String,
    /// Replication factor of a new collection [default: that of the backup]
    #[arg(long, value_name = "COUNT")]
    replication_factor: Option<u32>,
    #[command(flatten)]
    options: MoveOptions,
}

#[derive(Serialize, Deserialize)]
struct Backup {
    name: String,
    collection_name: String,
    creation_time: String,
    status: String,
    shard_number: u32,
    points_count: u64,
    size_bytes: u64,
    uploaded_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Restore {
    id: u64,
    status: String,
    error: Option<String>,
    staged_bytes: u64,
    total_bytes: u64,
}

pub(super) async fn manage_backups(session: &Session, arguments: BackupArguments) -> Result<()> {
    let Session { client, output } = session;
    match arguments.action {
        Action::Create { collection, full } => {
            let request = client.build_request(
                Method::POST,
                &["collections", &collection, "backups"],
                &[("full", full.to_string())],
            )?;
            let backup: Backup =
                from_value(send_long_request(session, request, "Uploading").await?)?;
            output.print_result(&backup, format_backups([&backup]))
        }
        Action::List => {
            let backups = fetch_backups(session).await?;
            output.print_result(&backups, format_backups(&backups))
        }
        Action::Verify { backup } => {
            let request =
                client.build_request(Method::POST, &["backups", &backup, "verify"], &[])?;
            let result = send_long_request(session, request, "Verifying").await?;
            let errors = Vec::<String>::deserialize(&result["errors"])?;
            let text = match errors.is_empty() {
                true => "The backup is valid.".to_owned(),
                false => errors.iter().map(|error| escape_text(error)).join("\n"),
            };
            output.print_result(&result, text)?;
            ensure!(
                errors.is_empty(),
                "backup {backup:?} has {} errors",
                errors.len()
            );
            Ok(())
        }
        Action::Delete { backup } => {
            let request = client.build_request(Method::DELETE, &["backups", &backup], &[])?;
            let result = send_long_request(session, request, "Deleting").await?;
            output.print_result(&result, format!("Deleted backup {backup:?}."))
        }
    }
}

async fn fetch_backups(session: &Session) -> Result<Vec<Backup>> {
    Ok(from_value(
        session.client.fetch_resource(&["backups"]).await?,
    )?)
}

/// The server reports no progress for these requests, so only the elapsed time is shown.
async fn send_long_request(
    session: &Session,
    request: RequestBuilder,
    activity: &'static str,
) -> Result<Value> {
    let style = ProgressStyle::with_template("{spinner} {msg}, {elapsed}")?;
    let spinner = ProgressBar::new_spinner()
        .with_style(style)
        .with_message(activity);
    spinner.enable_steady_tick(POLL_INTERVAL);
    session
        .client
        .send_request(request.timeout(BACKUP_TIMEOUT))
        .await
}

fn format_backups<'a>(backups: impl IntoIterator<Item = &'a Backup>) -> String {
    let rows = backups.into_iter().map(|backup| {
        [
            backup.name.clone(),
            backup.collection_name.clone(),
            backup.creation_time.clone(),
            backup.status.clone(),
            backup.points_count.to_string(),
            format_bytes(backup.size_bytes),
            format_bytes(backup.uploaded_bytes),
        ]
    });
    format_table(
        [
            "NAME",
            "COLLECTION",
            "CREATED",
            "STATUS",
            "POINTS",
            "SIZE",
            "UPLOADED",
        ],
        rows,
    )
}

pub(super) async fn restore_backup(session: &Session, arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments {
        backup,
        collection,
        replication_factor,
        options,
    } = arguments;
    let Session { client, output } = session;
    if options.dry_run {
        return preview_restore(session, &backup, &collection).await;
    }
    let body = json!({"collection_name": collection, "replication_factor": replication_factor});
    let request = client.build_request(
        Method::POST,
        &["backups", &backup, "restore"],
        &[("wait", false.to_string())],
    )?;
    let result = client.send_request(request.json(&body)).await?;
    let id = &result["id"];
    if options.no_wait {
        return output.print_result(&result, format!("Started restore {id}."));
    }
    let restore = watch_restore(session, id).await?;
    output.print_result(&restore, format!("Restored collection {collection:?}."))
}

async fn watch_restore(session: &Session, id: &Value) -> Result<Restore> {
    let mut progress = Progress::new(Unit::Bytes);
    loop {
        let restores: Vec<Restore> =
            from_value(session.client.fetch_resource(&["restores"]).await?)?;
        let restore = (restores.into_iter().find(|restore| *id == restore.id))
            .with_context(|| format!("the cluster no longer lists restore {id}"))?;
        if let Some(error) = &restore.error {
            bail!("restore {id} was aborted: {}", escape_text(error));
        }
        if restore.status == "completed" {
            return Ok(restore);
        }
        progress.show_progress(restore.staged_bytes, restore.total_bytes, "");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn preview_restore(session: &Session, name: &str, collection: &str) -> Result<()> {
    let backup = (fetch_backups(session).await?.into_iter())
        .find(|backup| backup.name == name && backup.status == "complete")
        .with_context(|| format!("the store has no complete backup named {name:?}"))?;
    let collection_exists = session.client.has_collection(collection).await?;
    let effect = match collection_exists {
        true => format!(
            "Collection {collection:?} exists, so the restore would fail if it has ever been written."
        ),
        false => format!(
            "Would create collection {collection:?} with {} shards.",
            backup.shard_number
        ),
    };
    let text = format_backups([&backup]) + "\n" + &effect;
    session.output.print_result(
        &json!({"backup": backup, "collection_exists": collection_exists}),
        text,
    )
}
