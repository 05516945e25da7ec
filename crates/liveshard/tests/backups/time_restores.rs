//! `liveshard backup schedule` and `liveshard restore --to-time`.

use std::{
    cell::Cell,
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

use liveshard_testkit::wait_until;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::{Harness, StoreConfig};

const POINT_COUNT: u64 = 3000;
const DIMENSION: u64 = 32;
/// The points that the load rewrites, each time with the next revision.
const LOADED_POINT_COUNT: u64 = 30;
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A time, with the revisions that a restore to it may give the loaded points.
struct TimeSample {
    time: String,
    revisions: RangeInclusive<u64>,
}

impl Harness {
    /// Returns the JSON output, or the error message.
    async fn run_command(&self, line: &str) -> Result<Value, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_liveshard"));
        let url = self.get_url(1, "");
        command
            .args(line.split(' '))
            .args(["--json", "--url", &url]);
        let output = command.output().await.unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    async fn check_time_restore(&self, target_name: &str, sample: &TimeSample) {
        let line = format!("restore source {target_name} --to-time {}", sample.time);
        assert_eq!(self.run_command(&line).await.unwrap()["time"], sample.time);
        let revisions = self.read_revisions(target_name).await;
        assert!(revisions.keys().copied().eq(0..POINT_COUNT));
        for (id, revision) in revisions.range(..LOADED_POINT_COUNT) {
            assert!(
                sample.revisions.contains(revision),
                "point {id} has revision {revision}, expected {:?}",
                sample.revisions
            );
        }
    }
}

/// Restores beside a load whose requests must all succeed, and then in another cluster.
pub async fn check_time_restores(store: StoreConfig) {
    let harness = Harness::start(3, Some(store.clone())).await;
    harness.create_source(POINT_COUNT, DIMENSION).await;
    let acknowledged_revision = Cell::new(0);
    let generate_load = async {
        for revision in 1.. {
            (harness.upsert_points(0..LOADED_POINT_COUNT, DIMENSION, revision)).await;
            acknowledged_revision.set(revision);
        }
    };
    let wait_for_writes = async || {
        let revision = acknowledged_revision.get() + 3;
        let is_written = async || Ok(acknowledged_revision.get() >= revision);
        (wait_until("writes", TIMEOUT, POLL_INTERVAL, is_written).await).unwrap();
    };
    let restore_live = async {
        let line = "backup schedule source --interval 24h --retention 7d";
        harness.run_command(line).await.unwrap();
        wait_for_writes().await;
        // The load runs in this task, so it sends nothing between these two statements.
        let revision = acknowledged_revision.get();
        let sample = TimeSample {
            time: humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
            revisions: revision..=revision + 1,
        };
        tokio::time::sleep(POLL_INTERVAL).await;
        wait_for_writes().await;
        harness.check_time_restore("live", &sample).await;
        sample
    };
    let sample = tokio::select! {
        () = generate_load => unreachable!("the load does not end"),
        sample = restore_live => sample,
    };
    let status = harness.run_command("status").await.unwrap();
    assert_eq!(status["backup_schedules"][0]["needs_backup"], false);
    drop(harness);

    let harness = Harness::start(2, Some(store)).await;
    let windows = harness.run_command("backup windows source").await.unwrap();
    assert_eq!(windows.as_array().unwrap().len(), 1);
    let preview = harness.run_command("restore source copy --to-time latest --dry-run");
    let preview = preview.await.unwrap();
    assert_eq!(
        (&preview["id"], &preview["time"]),
        (&Value::Null, &windows[0]["end_time"])
    );
    for (time, expected_text) in [
        ("2020-01-01T00:00:00+02:00", "the store covers only"),
        ("2020-01-01T00:00:00", "with an offset"),
    ] {
        let line = format!("restore source copy --to-time {time}");
        let error = harness.run_command(&line).await.unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
    let existence = harness.fetch_result(0, "GET /collections/copy/exists", Value::Null);
    assert_eq!(existence.await["exists"], false);
    harness.check_time_restore("copy", &sample).await;

    let line = format!("backup delete {}", preview["backup"].as_str().unwrap());
    harness.run_command(&line).await.unwrap();
    assert_eq!(harness.run_command("backup list").await.unwrap(), json!([]));
}

#[tokio::test]
async fn directory_archive_restores_to_a_time_also_in_another_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreConfig {
        location: directory.path().display().to_string(),
        s3_address: None,
    };
    check_time_restores(store).await;
    let entries = std::fs::read_dir(directory.path().join("logs")).unwrap();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    assert_eq!(names, ["probe"]);
}
