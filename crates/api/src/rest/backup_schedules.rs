//! Handlers of backup schedules and of restores to a time.

use std::time::Duration;

use liveshard_model::*;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{call::Call, snapshots::is_asynchronous};

pub async fn set_schedule(mut call: Call) -> Result<bool> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct ScheduleRequest {
        interval_seconds: u64,
        retention_seconds: u64,
    }

    let body: ScheduleRequest = call.parse_body().await?;
    let policy = BackupPolicy {
        interval: Duration::from_secs(body.interval_seconds),
        retention: Duration::from_secs(body.retention_seconds),
    };
    (call
        .service
        .set_backup_schedule(call.get_collection_name(), Some(policy)))
    .await?;
    Ok(true)
}

pub async fn remove_schedule(call: Call) -> Result<bool> {
    (call
        .service
        .set_backup_schedule(call.get_collection_name(), None))
    .await?;
    Ok(true)
}

fn parse_source(call: &Call) -> Result<ArchiveSource> {
    Ok(ArchiveSource {
        collection_name: call.get_collection_name().to_owned(),
        cluster_id: call.parse_query_param("source_cluster_id")?.map(ClusterId),
        backup_name: call.parse_query_param("source_backup")?,
    })
}

pub async fn list_windows(call: Call) -> Result<Vec<WindowOverview>> {
    let windows = call
        .service
        .list_restore_windows(parse_source(&call)?)
        .await?;
    Ok(windows.into_iter().map(Into::into).collect())
}

pub async fn restore_to_time(mut call: Call) -> Result<Value> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct RestoreRequest {
        collection_name: String,
        time: String,
        replication_factor: Option<u32>,
    }

    let body: RestoreRequest = call.parse_body().await?;
    let request = TimeRestore {
        source: parse_source(&call)?,
        target_name: body.collection_name,
        time: match body.time.as_str() {
            "latest" => None,
            text => Some(parse_unix_time(text)?),
        },
        is_dry_run: call.parse_flag("dry_run")?,
    };
    let options = RestoreOptions {
        replication_factor: body.replication_factor,
        is_asynchronous: is_asynchronous(&call)?,
        ..RestoreOptions::default()
    };
    let info = call.service.restore_to_time(request, options).await?;
    Ok(json!({"id": info.id, "time": format_unix_time(info.time), "backup": info.backup_name}))
}
