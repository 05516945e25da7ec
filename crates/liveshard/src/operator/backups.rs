//! `liveshard backup`.

use std::{convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use liveshard_cli_support::{
    progress::{Progress, Unit},
    terminal::{escape_text, format_bytes, format_table},
};
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use super::{
    Session,
    schedules::{ScheduleArguments, SourceOptions, list_windows, remove_schedule, set_schedule},
    transfers::POLL_INTERVAL,
};

/// For a request that reads or writes a whole backup.
const BACKUP_TIMEOUT: Duration = Duration::from_hours(24);
/// Each poll reads the plan of every backup in the store.
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_secs(2);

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
        /// Show how much would be uploaded, and upload nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Back up a collection now and then repeatedly, and archive its log for `restore --to-time`
    Schedule(ScheduleArguments),
    /// End the schedule of a collection, and keep its backups
    Unschedule { collection: String },
    /// List the times to which the store can restore a collection
    Windows {
        collection: String,
        #[command(flatten)]
        source: SourceOptions,
    },
    /// List the backups in the store
    List,
    /// Read every file of a backup and verify its checksums
    Verify { backup: String },
    /// Delete a backup, or cancel a running one
    Delete { backup: String },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Backup {
    pub name: String,
    #[serde(default)]
    cluster_id: String,
    collection_name: String,
    creation_time: String,
    pub status: String,
    #[serde(default)]
    is_scheduled: bool,
    pub shard_number: u32,
    points_count: u64,
    size_bytes: u64,
    uploaded_bytes: u64,
    remaining_bytes: u64,
}

impl Backup {
    fn get_stored_bytes(&self) -> u64 {
        self.uploaded_bytes - self.remaining_bytes
    }
}

pub(super) async fn manage_backups(session: &Session, arguments: BackupArguments) -> Result<()> {
    let Session { client, output } = session;
    match arguments.action {
        Action::Create {
            collection,
            full,
            dry_run,
        } => create_backup(session, &collection, full, dry_run).await,
        Action::Schedule(arguments) => set_schedule(session, arguments).await,
        Action::Unschedule { collection } => remove_schedule(session, &collection).await,
        Action::Windows { collection, source } => list_windows(session, &collection, source).await,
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

async fn create_backup(
    session: &Session,
    collection: &str,
    is_full: bool,
    is_dry_run: bool,
) -> Result<()> {
    let Session { client, output } = session;
    let request = client.build_request(
        Method::POST,
        &["collections", collection, "backups"],
        &[
            ("full", is_full.to_string()),
            ("dry_run", is_dry_run.to_string()),
        ],
    )?;
    let backup: Backup = send_backup_request(session, collection, request).await?;
    let text = match is_dry_run {
        true => format!(
            "Would upload {} of {}, for {} points.",
            format_bytes(backup.uploaded_bytes),
            format_bytes(backup.size_bytes),
            backup.points_count
        ),
        false => format_backups([&backup]),
    };
    output.print_result(&backup, text)
}

/// Shows the progress of the backup of `collection` that `request` takes.
pub(super) async fn send_backup_request<T: DeserializeOwned>(
    session: &Session,
    collection: &str,
    request: RequestBuilder,
) -> Result<T> {
    let earlier_backups = fetch_backups(session).await?;
    // With `wait=false`, the cause of a failed upload would appear only in the server's log.
    tokio::select! {
        result = session.client.send_request(request.timeout(BACKUP_TIMEOUT)) => result,
        never = watch_upload(session, collection, &earlier_backups) => match never {},
    }
}

/// Shows the progress of the oldest backup that is not in `earlier_backups`. It prefers one of
/// `collection`, which may be an alias.
async fn watch_upload(
    session: &Session,
    collection: &str,
    earlier_backups: &[Backup],
) -> Infallible {
    let mut progress = Progress::new(Unit::Bytes);
    loop {
        tokio::time::sleep(UPLOAD_POLL_INTERVAL).await;
        // A failed poll must not end the command, whose own request reports the outcome.
        let backups = fetch_backups(session).await.unwrap_or_default();
        let new_backup = (backups.iter())
            .filter(|backup| {
                earlier_backups
                    .iter()
                    .all(|earlier| earlier.name != backup.name)
            })
            .find_or_first(|backup| backup.collection_name == collection);
        if let Some(backup) = new_backup {
            progress.show_progress(backup.get_stored_bytes(), backup.uploaded_bytes, "");
        }
    }
}

pub(super) async fn fetch_backups(session: &Session) -> Result<Vec<Backup>> {
    session.client.fetch_resource(&["backups"]).await
}

/// The server reports no progress for these requests, so only the elapsed time is shown.
pub(super) async fn send_long_request(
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

pub(super) fn format_backups<'a>(backups: impl IntoIterator<Item = &'a Backup>) -> String {
    let rows = backups.into_iter().map(|backup| {
        [
            backup.name.clone(),
            backup.collection_name.clone(),
            backup.creation_time.clone(),
            backup.status.clone(),
            backup.points_count.to_string(),
            format_bytes(backup.size_bytes),
            format_bytes(backup.get_stored_bytes()),
            if backup.is_scheduled {
                "scheduled"
            } else {
                "manual"
            }
            .to_owned(),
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
            "KIND",
        ],
        rows,
    )
}
