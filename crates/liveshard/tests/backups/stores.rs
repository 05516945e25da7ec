use std::{cell::Cell, fs::File, path::Path, process::Command, time::Duration};

use liveshard_testkit::{ChildProcess, PortReservation, wait_until};
use serde_json::{Value, json};

use crate::harness::{Harness, S3_CREDENTIALS, StoreConfig};

const POINT_COUNT: u64 = 3000;
const DIMENSION: u64 = 32;
/// The points that the load rewrites, each time with the next revision.
const LOADED_POINT_COUNT: u64 = 30;

/// Backs up a cluster twice under load, destroys it, and restores into a smaller one.
async fn check_disaster_recovery(store: StoreConfig) {
    let harness = Harness::start(3, Some(store.clone())).await;
    harness.create_source(POINT_COUNT, DIMENSION).await;
    let acknowledged_revision = Cell::new(0);
    let generate_load = async {
        for revision in 1.. {
            harness
                .upsert_points(0..LOADED_POINT_COUNT, DIMENSION, revision)
                .await;
            acknowledged_revision.set(revision);
        }
    };
    let create_backups = async {
        let create_backup = |node_index| {
            harness.fetch_result(node_index, "POST /collections/source/backups", Value::Null)
        };
        (
            create_backup(1).await,
            acknowledged_revision.get(),
            create_backup(2).await,
        )
    };
    let (first, min_revision, second) = tokio::select! {
        () = generate_load => unreachable!("the load does not end"),
        backups = create_backups => backups,
    };
    drop(harness);

    let harness = Harness::start(2, Some(store)).await;
    let fetch_result = async |line: String| harness.fetch_result(1, &line, Value::Null).await;
    assert_eq!(
        fetch_result("GET /backups".into()).await,
        json!([first, second])
    );
    let [first_path, second_path] =
        [first, second].map(|backup| format!("/backups/{}", backup["name"].as_str().unwrap()));
    fetch_result(format!("DELETE {first_path}")).await;
    assert_eq!(
        fetch_result(format!("POST {second_path}/verify")).await,
        json!({"valid": true, "errors": []})
    );
    let restore = harness
        .fetch_result(
            0,
            &format!("POST {second_path}/restore"),
            json!({"collection_name": "target"}),
        )
        .await;
    let restores = fetch_result("GET /restores".into()).await;
    assert_eq!(
        (&restores[0]["id"], &restores[0]["status"]),
        (&restore["id"], &json!("completed"))
    );

    let revisions = harness.read_revisions("target").await;
    assert!(revisions.keys().copied().eq(0..POINT_COUNT));
    assert!(
        revisions
            .range(..LOADED_POINT_COUNT)
            .all(|(_, &revision)| revision >= min_revision)
    );
    fetch_result(format!("DELETE {second_path}")).await;
    assert_eq!(fetch_result("GET /backups".into()).await, json!([]));
}

/// A payload is never split, so this one makes a file of more than one upload part.
async fn check_multipart_upload(store: StoreConfig) {
    let harness = Harness::start(1, Some(store)).await;
    harness.create_source(0, 1).await;
    let payload = json!({"text": "0123456789".repeat(900_000)});
    let points = json!({"points": [{"id": 1, "vector": [1], "payload": payload}]});
    harness
        .fetch_result(0, "PUT /collections/source/points", points)
        .await;
    let backup = harness
        .fetch_result(0, "POST /collections/source/backups", Value::Null)
        .await;
    let line = format!("POST /backups/{}/restore", backup["name"].as_str().unwrap());
    harness
        .fetch_result(0, &line, json!({"collection_name": "target"}))
        .await;

    let (path, _) = harness
        .create_snapshot("/collections/target/snapshots")
        .await;
    let archive = harness.download_archive(0, &path).await;
    assert_eq!(
        harness
            .upload_archive("/collections/copy/snapshots/upload", &archive)
            .await
            .0,
        200
    );
    let point = harness
        .fetch_result(0, "GET /collections/copy/points/1", Value::Null)
        .await;
    assert!(point["payload"] == payload);
}

#[tokio::test]
async fn directory_backup_restores_a_destroyed_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreConfig {
        location: directory.path().display().to_string(),
        s3_address: None,
    };
    check_disaster_recovery(store.clone()).await;
    check_multipart_upload(store).await;
}

#[tokio::test]
#[ignore = "needs the `weed` binary of SeaweedFS in PATH"]
async fn s3_backup_restores_a_destroyed_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let ports = std::array::from_fn(|_| PortReservation::reserve_free_port().unwrap());
    let (_server, store) = start_seaweedfs(directory.path(), &ports).await;
    check_disaster_recovery(store.clone()).await;
    check_multipart_upload(store).await;
}

#[tokio::test]
#[ignore = "needs the `weed` binary of SeaweedFS in PATH"]
async fn s3_archive_restores_to_a_time_also_in_another_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let ports = std::array::from_fn(|_| PortReservation::reserve_free_port().unwrap());
    let (_server, store) = start_seaweedfs(directory.path(), &ports).await;
    crate::time_restores::check_time_restores(store).await;
}

/// `ports` has an HTTP port and a gRPC port for each of the four services.
async fn start_seaweedfs(
    directory: &Path,
    ports: &[PortReservation; 8],
) -> (ChildProcess, StoreConfig) {
    let mut command = Command::new("weed");
    command
        .current_dir(directory)
        .envs(S3_CREDENTIALS)
        .args([
            "-logtostderr",
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
        ])
        .args([
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=64",
        ])
        .args(["-volume.max=32", "-s3", "-s3.port.iceberg=0"])
        .args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"])
        .stderr(File::create(directory.join("weed.log")).unwrap());
    for (service, ports) in ["master", "volume", "filer", "s3"]
        .iter()
        .zip(ports.chunks(2))
    {
        command.arg(format!("-{service}.port={}", ports[0].address.port()));
        command.arg(format!("-{service}.port.grpc={}", ports[1].address.port()));
    }
    let server = ChildProcess::spawn_command(command, &[]).unwrap();
    let (filer_address, s3_address) = (ports[4].address, ports[6].address);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    // The first object creates the bucket, and shows that a volume accepts writes.
    let is_ready = async || {
        let write = client
            .put(format!("http://{filer_address}/buckets/backups/ready"))
            .body(vec![0; 4096]);
        Ok(write
            .send()
            .await
            .is_ok_and(|response| response.status().is_success())
            && client
                .get(format!("http://{s3_address}"))
                .send()
                .await
                .is_ok())
    };
    wait_until(
        "SeaweedFS",
        Duration::from_secs(180),
        Duration::from_millis(200),
        is_ready,
    )
    .await
    .unwrap();
    (
        server,
        StoreConfig {
            location: "s3://backups/prefix".into(),
            s3_address: Some(s3_address),
        },
    )
}
