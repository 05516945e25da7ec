//! `liveshard backup schedule`, `unschedule` and `windows`.

use std::time::Duration;

use anyhow::Result;
use liveshard_cli_support::{
    arguments::parse_duration,
    terminal::{escape_text, format_table},
};
use liveshard_model::{ScheduleOverview, WindowOverview};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use super::{
    Session,
    backups::{send_backup_request, send_long_request},
};

#[derive(clap::Args)]
pub struct ScheduleArguments {
    collection: String,
    /// The time between two backups [example: 24h]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    interval: humantime::Duration,
    /// How far back a restore can go [example: 7d]. A shorter value than before deletes backups
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: humantime::Duration,
}

#[derive(clap::Args)]
pub struct SourceOptions {
    /// The cluster that archived the collection [default: this one, or else the only one]
    #[arg(long, value_name = "ID")]
    pub source_cluster_id: Option<u64>,
    /// Use only this scheduled backup and its log, if a copy of the cluster has written the archive too
    #[arg(long, value_name = "NAME")]
    pub source_backup: Option<String>,
}

impl SourceOptions {
    pub(super) fn build_request(
        &self,
        session: &Session,
        method: Method,
        [collection, resource]: [&str; 2],
        mut query_pairs: Vec<(&str, String)>,
    ) -> Result<RequestBuilder> {
        query_pairs
            .extend((self.source_cluster_id).map(|id| ("source_cluster_id", id.to_string())));
        query_pairs.extend((self.source_backup.clone()).map(|name| ("source_backup", name)));
        let path_segments = ["collections", collection, "backups", resource];
        (session.client).build_request(method, &path_segments, &query_pairs)
    }
}

fn build_schedule_request(
    session: &Session,
    method: Method,
    collection: &str,
) -> Result<RequestBuilder> {
    let path_segments = ["collections", collection, "backups", "schedule"];
    session.client.build_request(method, &path_segments, &[])
}

pub(super) async fn set_schedule(session: &Session, arguments: ScheduleArguments) -> Result<()> {
    let ScheduleArguments {
        collection,
        interval,
        retention,
    } = arguments;
    let body = json!({
        "interval_seconds": interval.as_secs(),
        "retention_seconds": retention.as_secs(),
    });
    let request = build_schedule_request(session, Method::PUT, &collection)?.json(&body);
    let _: Value = send_backup_request(session, &collection, request).await?;
    let text = format!(
        "Collection {collection:?} is backed up every {interval}. From now on, it can be restored to \
         any time of the last {retention}."
    );
    session.output.print_result(&body, text)
}

pub(super) async fn remove_schedule(session: &Session, collection: &str) -> Result<()> {
    let request = build_schedule_request(session, Method::DELETE, collection)?;
    let result: Value = session.client.send_request(request).await?;
    let text = format!(
        "Collection {collection:?} has no schedule any more. Its backups remain until you delete them."
    );
    session.output.print_result(&result, text)
}

pub(super) async fn list_windows(
    session: &Session,
    collection: &str,
    source: SourceOptions,
) -> Result<()> {
    let request =
        source.build_request(session, Method::GET, [collection, "windows"], Vec::new())?;
    let result = send_long_request(session, request, "Listing").await?;
    let windows: Vec<WindowOverview> = serde_json::from_value(result)?;
    let rows = (windows.iter()).map(|window| [window.start_time.clone(), window.end_time.clone()]);
    (session.output).print_result(&windows, format_table(["FROM", "TO"], rows))
}

/// Returns the lines of `liveshard status`, each after a line break.
pub(super) fn format_schedule(schedule: &ScheduleOverview) -> String {
    let format_seconds = |seconds: Option<u64>| match seconds.map(Duration::from_secs) {
        Some(duration) => humantime::format_duration(duration).to_string(),
        None => "-".to_owned(),
    };
    let mut text = format!(
        "\nBackups:    `{}` every {} for {}, backup age {}, archive lag {}",
        escape_text(&schedule.collection_name),
        format_seconds(Some(schedule.interval_seconds)),
        format_seconds(Some(schedule.retention_seconds)),
        format_seconds(schedule.backup_age_seconds),
        format_seconds(schedule.archive_lag_seconds),
    );
    for window in &schedule.windows {
        let times = format!("{} to {}", window.start_time, window.end_time);
        text += &format!("\n  Window:   {}", escape_text(&times));
    }
    text
}
