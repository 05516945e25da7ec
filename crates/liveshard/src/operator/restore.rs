//! `liveshard restore`.

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    Session,
    backups::{fetch_backups, format_backups},
    transfers::{MoveOptions, POLL_INTERVAL},
};
use crate::{
    progress::{Progress, Unit},
    terminal::escape_text,
};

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
struct Restore {
    id: u64,
    status: String,
    error: Option<String>,
    staged_bytes: u64,
    total_bytes: u64,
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
    let result: Value = client.send_request(request.json(&body)).await?;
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
        let restores: Vec<Restore> = session.client.fetch_resource(&["restores"]).await?;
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
    let effect = if collection_exists {
        let info: Value = session
            .client
            .fetch_resource(&["collections", collection])
            .await?;
        ensure!(
            info["points_count"] == 0,
            "collection {collection:?} has {} points, and a restore never overwrites data",
            info["points_count"]
        );
        format!(
            "Would restore into the empty collection {collection:?}, unless it has ever been written."
        )
    } else {
        format!(
            "Would create collection {collection:?} with {} shards.",
            backup.shard_number
        )
    };
    let text = format_backups([&backup]) + "\n" + &effect;
    session.output.print_result(
        &json!({"backup": backup, "collection_exists": collection_exists}),
        text,
    )
}
