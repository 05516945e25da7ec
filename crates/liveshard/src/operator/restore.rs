//! `liveshard restore`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use liveshard_cli_support::{
    progress::{Progress, Unit},
    rest_client::{RestClient, is_temporary},
    terminal::escape_text,
};
use liveshard_model::{limits, validate_name};
use liveshard_runtime::Backoff;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    Session,
    backups::{fetch_backups, format_backups, send_long_request},
    schedules::SourceOptions,
    transfers::{MoveOptions, POLL_INTERVAL},
};

/// A restore continues through a metadata outage, during which it cannot be listed.
const LISTING_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(300));

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A name from `liveshard backup list`, or with --to-time a collection that has had a backup schedule
    source: String,
    /// The collection to restore into
    collection: String,
    /// Restore the writes up to this RFC 3339 time, such as 2027-01-10T04:30:00Z, or `latest`
    #[arg(long, value_name = "TIME")]
    to_time: Option<String>,
    #[command(flatten)]
    source_options: SourceOptions,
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
    if let Some(time) = &arguments.to_time {
        return restore_to_time(session, &arguments, time).await;
    }
    let RestoreArguments {
        source: backup,
        collection,
        replication_factor,
        options,
        source_options,
        ..
    } = arguments;
    ensure!(
        source_options.source_cluster_id.is_none(),
        "--source-cluster-id requires --to-time"
    );
    ensure!(
        source_options.source_backup.is_none(),
        "--source-backup requires --to-time"
    );
    let Session { client, output } = session;
    if options.dry_run {
        return preview_restore(session, &backup, &collection, replication_factor).await;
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

async fn restore_to_time(
    session: &Session,
    arguments: &RestoreArguments,
    time: &str,
) -> Result<()> {
    let (collection, options) = (&arguments.collection, arguments.options);
    let request = arguments.source_options.build_request(
        session,
        Method::POST,
        [&arguments.source, "restore"],
        vec![
            ("wait", false.to_string()),
            ("dry_run", options.dry_run.to_string()),
        ],
    )?;
    let body = json!({
        "collection_name": collection,
        "time": time,
        "replication_factor": arguments.replication_factor,
    });
    let result = send_long_request(session, request.json(&body), "Reading the archive").await?;
    let [time, backup] =
        ["time", "backup"].map(|key| escape_text(result[key].as_str().unwrap_or_default()));
    let action = match options {
        MoveOptions { dry_run: true, .. } => "Would restore".to_owned(),
        MoveOptions { no_wait: true, .. } => format!("Started restore {} of", result["id"]),
        _ => {
            watch_restore(session, &result["id"]).await?;
            "Restored".to_owned()
        }
    };
    let text = format!("{action} collection {collection:?} as of {time}, from backup {backup}.");
    session.output.print_result(&result, text)
}

async fn fetch_restores(client: &RestClient) -> Result<Vec<Restore>> {
    LISTING_BACKOFF
        .retry_operation(|| client.fetch_resource(&["restores"]), is_temporary)
        .await
}

async fn watch_restore(session: &Session, id: &Value) -> Result<Restore> {
    let mut progress = Progress::new(Unit::Bytes);
    loop {
        let restores = fetch_restores(&session.client)
            .await
            .with_context(|| format!("restore {id} may still be running; see GET /restores"))?;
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

async fn preview_restore(
    session: &Session,
    name: &str,
    collection: &str,
    replication_factor: Option<u32>,
) -> Result<()> {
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
        let expected_count = &info["config"]["params"]["shard_number"];
        ensure!(
            *expected_count == backup.shard_number,
            "the backup has {} shards, expected {expected_count} shards as in collection {collection:?}",
            backup.shard_number
        );
        format!(
            "Would restore into the empty collection {collection:?}, unless it has ever been written, \
             or its vectors or payload indexes conflict with those of the backup."
        )
    } else {
        validate_name(collection)?;
        if let Some(factor) = replication_factor {
            limits::REPLICATION_FACTOR.check_value(factor as usize)?;
        }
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use axum::{Router, http::StatusCode, routing::get};

    use super::*;

    #[tokio::test]
    async fn listing_outlasts_the_retries_of_an_ordinary_request() {
        static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
        let list_restores = async || match REQUEST_COUNT.fetch_add(1, SeqCst) {
            0 => Err(StatusCode::SERVICE_UNAVAILABLE),
            1 => {
                tokio::time::sleep(Duration::from_secs(5)).await;
                Err(StatusCode::SERVICE_UNAVAILABLE)
            }
            _ => Ok(r#"{"result": []}"#),
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = axum::serve(
            listener,
            Router::new().route("/restores", get(list_restores)),
        );
        let client = RestClient::new(url.parse().unwrap(), None, None).unwrap();
        tokio::select! {
            result = fetch_restores(&client) => assert!(result.unwrap().is_empty()),
            _ = server.into_future() => unreachable!("the server does not end"),
        }
    }
}
