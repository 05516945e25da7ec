use std::{io::Write, time::Duration};

use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use liveshard_api::ServerOptions;
use tokio::{net::TcpStream, task::JoinHandle, time::timeout};

use flate2::{Compression, write::GzEncoder};
use qdrant_client::qdrant::{self as proto, qdrant_client::QdrantClient};
use tonic::codec::CompressionEncoding;

use crate::harness::Harness;

#[tokio::test]
async fn only_readiness_depends_on_the_service() {
    let harness = Harness::new().await;
    let fetch_status = async |route| harness.build_request(route).send().await.unwrap().status();
    assert_eq!(fetch_status("GET /healthz").await, 200);
    assert_eq!(fetch_status("GET /livez").await, 200);
    assert_eq!(fetch_status("GET /readyz").await, 503);
    let (_, root) = harness.send_request("GET /", "").await;
    let reply = QdrantClient::new(harness.channel.clone())
        .health_check(proto::HealthCheckRequest {})
        .await;
    assert_eq!(root["version"], reply.unwrap().into_inner().version);

    *harness.service.is_ready.lock() = true;
    assert_eq!(fetch_status("GET /readyz").await, 200);
}

#[tokio::test]
async fn rest_body_limit_applies_after_decompression() {
    let harness = Harness::new().await;
    for (byte_count, expected_status) in [(32 << 20, 200), ((32 << 20) + 1, 400)] {
        let mut body = b"{}".to_vec();
        body.resize(byte_count, b' ');
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(&body).unwrap();
        let request = harness
            .build_request("POST C/points/count")
            .header("content-encoding", "gzip")
            .body(encoder.finish().unwrap());
        assert_eq!(request.send().await.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn unsupported_content_encoding_is_named() {
    let harness = Harness::new().await;
    let send_count = async |encoding| {
        let request = harness.build_request("POST C/points/count").body("{}");
        let request = request.header("content-encoding", encoding);
        request.send().await.unwrap()
    };
    assert_eq!(send_count("identity").await.status(), 200);
    for encoding in ["br", "utf-8"] {
        let response = send_count(encoding).await;
        assert_eq!(response.status(), 415);
        assert_eq!(response.headers()["accept-encoding"], "gzip");
        let body: serde_json::Value = response.json().await.unwrap();
        let message = body["status"]["error"].as_str().unwrap();
        assert!(message.contains("Content-Encoding"), "{message}");
    }
}

#[tokio::test]
async fn syntax_error_between_top_level_keys_has_no_path() {
    let harness = Harness::new().await;
    let request = harness.build_request("POST C/points/count");
    let response = request.body(r#"{"exact": true,}"#).send().await.unwrap();
    let text = response.text().await.unwrap();
    assert!(text.contains("JSON body: trailing comma"), "{text}");
}

#[tokio::test]
async fn only_large_rest_responses_are_compressed() {
    let harness = Harness::new().await;
    for (query_count, is_compressed) in [(10, false), (1000, true)] {
        let body = serde_json::json!({"searches": vec![serde_json::json!({}); query_count]});
        let request = harness
            .build_request("POST C/points/query/batch")
            .header("accept-encoding", "gzip")
            .json(&body);
        let response = request.send().await.unwrap();
        assert_eq!(
            response.headers().contains_key("content-encoding"),
            is_compressed
        );
    }
}

#[tokio::test]
async fn grpc_message_limit_applies_after_decompression() {
    let harness = Harness::new().await;
    let mut client = harness
        .points
        .clone()
        .send_compressed(CompressionEncoding::Gzip);
    for (byte_count, is_accepted) in [(40 << 20, true), (65 << 20, false)] {
        let point =
            proto::PointStruct::new(1, vec![0.0; byte_count / 4], qdrant_client::Payload::new());
        let result = client
            .upsert(proto::UpsertPointsBuilder::new("c", [point]).build())
            .await;
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}

#[tokio::test]
async fn shutdown_finishes_requests_in_flight() {
    let mut harness = Harness::new().await;
    let failpoint_guard = harness.service.failpoint.write().await;
    let rest_request = tokio::spawn(harness.build_request("GET /collections").send());
    harness.service.call_started.notified().await;
    let mut client = harness.collections.clone();
    let grpc_request =
        tokio::spawn(async move { client.list(proto::ListCollectionsRequest {}).await });
    harness.service.call_started.notified().await;

    harness.shutdown.cancel();
    // The test runtime has one thread, so yielding lets both servers observe the cancellation.
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    assert!(harness.servers.try_join_next().is_none());

    drop(failpoint_guard);
    assert_eq!(rest_request.await.unwrap().unwrap().status(), 200);
    grpc_request.await.unwrap().unwrap();
    for result in harness.servers.join_all().await {
        result.unwrap();
    }
}

/// Opens an HTTP/2 connection with one call, and returns its task, which ends with the connection.
async fn open_grpc_connection(
    harness: &Harness,
) -> (http2::SendRequest<String>, JoinHandle<hyper::Result<()>>) {
    let address = harness.grpc_url.trim_start_matches("http://");
    let socket = TokioIo::new(TcpStream::connect(address).await.unwrap());
    let (mut sender, connection) = http2::handshake(TokioExecutor::new(), socket)
        .await
        .unwrap();
    let task = tokio::spawn(connection);
    let request = hyper::Request::post(&harness.grpc_url).body(String::new());
    sender.send_request(request.unwrap()).await.unwrap();
    (sender, task)
}

#[tokio::test]
async fn grpc_connection_is_closed_gracefully_at_its_age_limit_or_on_request() {
    for max_age_seconds in [2, 3600] {
        let harness = Harness::from_options(ServerOptions {
            max_connection_age: Duration::from_secs(max_age_seconds),
            header_timeout: Duration::from_secs(3600),
            ..ServerOptions::default()
        })
        .await;
        let (_sender, connection) = open_grpc_connection(&harness).await;
        if max_age_seconds == 3600 {
            harness.server.request_reconnection();
        }
        let result = timeout(Duration::from_secs(120), connection).await;
        result.unwrap().unwrap().unwrap();
    }
}
