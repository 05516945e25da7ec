//! Backups to a mock of S3 that refuses requests for a while.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    extract::{Query, State},
    http::{Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use itertools::Itertools;
use liveshard_testkit::{PortReservation, wait_until};
use serde_json::{Value, json};
use tokio::{net::TcpListener, process::Command, time::timeout};

use crate::harness::{Harness, S3_CREDENTIALS, StoreConfig};

/// More than the 11 attempts that `object_store` makes by default.
const REFUSAL_COUNT: usize = 12;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct MockBucket {
    objects: BTreeMap<String, Bytes>,
    /// By key prefix, the number of further writes that get `refusal_status`.
    refusal_counts: BTreeMap<&'static str, usize>,
    refusal_status: StatusCode,
}

async fn handle_request(
    State(bucket): State<Arc<Mutex<MockBucket>>>,
    Query(parameters): Query<BTreeMap<String, String>>,
    method: Method,
    uri: Uri,
    body: Bytes,
) -> Response {
    let bucket = &mut *bucket.lock().unwrap();
    if let Some(prefix) = parameters.get("prefix") {
        let contents = (bucket.objects.iter())
            .filter(|(key, _)| key.starts_with(prefix))
            .map(|(key, content)| {
                format!(
                    "<Contents><Key>{key}</Key><Size>{}</Size>\
                     <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>",
                    content.len()
                )
            })
            .join("");
        return format!("<ListBucketResult>{contents}</ListBucketResult>").into_response();
    }
    let key = uri.path().trim_start_matches("/bucket/");
    if method == Method::PUT {
        let prefix = key.split('/').next().unwrap();
        if let Some(refusal_count @ 1..) = bucket.refusal_counts.get_mut(prefix) {
            *refusal_count -= 1;
            return bucket.refusal_status.into_response();
        }
        bucket.objects.insert(key.into(), body);
    }
    match bucket.objects.get(key) {
        Some(content) => ([("etag", "1")], content.clone()).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

async fn serve_bucket(bucket: Arc<Mutex<MockBucket>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().fallback(handle_request).with_state(bucket);
    tokio::spawn(axum::serve(listener, router).into_future());
    address
}

/// The first writes below each of `prefixes` get `refusal_status`.
async fn start_harness(
    prefixes: [&'static str; 2],
    refusal_status: StatusCode,
) -> (Harness, Arc<Mutex<MockBucket>>) {
    let bucket = Arc::new(Mutex::new(MockBucket {
        objects: BTreeMap::new(),
        refusal_counts: prefixes.map(|prefix| (prefix, REFUSAL_COUNT)).into(),
        refusal_status,
    }));
    let store = StoreConfig {
        location: "s3://bucket".into(),
        s3_address: Some(serve_bucket(bucket.clone()).await),
    };
    let harness = Harness::start(1, Some(store)).await;
    harness.create_source(10, 4).await;
    (harness, bucket)
}

#[tokio::test]
async fn failed_backup_is_deleted_once_the_store_accepts_writes() {
    let (harness, _) = start_harness(["files", "deleted"], StatusCode::FORBIDDEN).await;
    let request = harness.send_request(0, "POST /collections/source/backups", Value::Null);
    assert_eq!(request.await.0, 503);
    let is_deleted =
        async || Ok(harness.fetch_result(0, "GET /backups", Value::Null).await == json!([]));
    wait_until(
        "the deletion",
        TIMEOUT,
        Duration::from_millis(100),
        is_deleted,
    )
    .await
    .unwrap();
}

#[tokio::test]
async fn backup_outlasts_consecutive_refusals() {
    let (harness, bucket) =
        start_harness(["files", "completed"], StatusCode::SERVICE_UNAVAILABLE).await;
    let backup = harness
        .fetch_result(0, "POST /collections/source/backups", Value::Null)
        .await;
    let backups = harness.fetch_result(0, "GET /backups", Value::Null).await;
    assert_eq!(backups, json!([backup]));
    let refusal_counts = &bucket.lock().unwrap().refusal_counts;
    assert!(refusal_counts.values().all(|count| *count == 0));
}

#[tokio::test]
async fn forbidden_http_endpoint_is_refused_at_startup() {
    let (directory, address) = (
        tempfile::tempdir().unwrap(),
        serve_bucket(Arc::default()).await,
    );
    let peer_port = PortReservation::reserve_free_port().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_liveshard"))
        .current_dir(&directory)
        .args([
            "serve",
            "--data-dir=data",
            "--bootstrap",
            "--backup-store=s3://bucket",
        ])
        .args(["--http-addr=127.0.0.1:0", "--grpc-addr=127.0.0.1:0"])
        .arg(format!("--peer-addr={}", peer_port.address))
        .env_clear()
        .envs(S3_CREDENTIALS)
        .env("AWS_ENDPOINT_URL", format!("http://{address}"))
        .env("AWS_ALLOW_HTTP", "false")
        .kill_on_drop(true)
        .output();
    let output = timeout(TIMEOUT, output).await;
    let output = output.expect("the process exits").unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains("AWS_ALLOW_HTTP"),
        "{stderr}"
    );
}
