//! The limits on connections, on read times, and on the bodies in flight.

use std::time::Duration;

use liveshard_api::ServerOptions;
use qdrant_client::qdrant as proto;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::Code;

use crate::harness::{Harness, assert_status};

pub async fn open_socket(harness: &Harness) -> TcpStream {
    TcpStream::connect(harness.rest_url.trim_start_matches("http://"))
        .await
        .unwrap()
}

/// Returns all that the server sends until it closes the connection.
pub async fn exchange_text(mut socket: TcpStream, request: &str) -> String {
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn connections_above_the_limit_are_refused() {
    const REQUEST: &str = "GET /collections HTTP/1.1\r\nconnection: close\r\n\r\n";
    let mut harness = Harness::from_options(ServerOptions {
        max_connections: 1.try_into().unwrap(),
        ..ServerOptions::default()
    })
    .await;
    let first_socket = open_socket(&harness).await;
    let response = exchange_text(open_socket(&harness).await, REQUEST).await;
    assert!(response.starts_with("HTTP/1.1 429") && response.contains("--max-connections"));
    let probe = REQUEST.replace("/collections", "/livez");
    let response = exchange_text(open_socket(&harness).await, &probe).await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    let result = harness
        .collections
        .list(proto::ListCollectionsRequest {})
        .await;
    assert_status(result, Code::ResourceExhausted, "--max-connections");
    assert!(
        exchange_text(first_socket, REQUEST)
            .await
            .starts_with("HTTP/1.1 200")
    );
    let response = exchange_text(open_socket(&harness).await, REQUEST).await;
    assert!(response.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn incomplete_headers_time_out() {
    let harness = Harness::from_options(ServerOptions {
        header_timeout: Duration::from_millis(50),
        ..ServerOptions::default()
    })
    .await;
    for request in ["", "PRI", "GET / HTTP/1.1\r\nhost"] {
        assert_eq!(
            exchange_text(open_socket(&harness).await, request).await,
            ""
        );
    }
}

#[tokio::test]
async fn incomplete_body_times_out() {
    let harness = Harness::from_options(ServerOptions {
        body_timeout: Duration::from_millis(50),
        ..ServerOptions::default()
    })
    .await;
    let request = "PUT /collections/c HTTP/1.1\r\ncontent-length: 3\r\n\r\n{}";
    let response = exchange_text(open_socket(&harness).await, request).await;
    assert!(response.starts_with("HTTP/1.1 408") && response.contains("--body-timeout"));
    assert_eq!(*harness.service.calls.lock(), []);
}

#[tokio::test]
async fn body_counts_as_in_flight_until_its_response() {
    let mut harness = Harness::from_options(ServerOptions {
        max_inflight_body_bytes: 1000.try_into().unwrap(),
        ..ServerOptions::default()
    })
    .await;
    let (route, body) = ("POST C/points/count", format!("{:900}", "{}"));
    let failpoint_guard = harness.service.failpoint.write().await;
    let held_request = tokio::spawn(
        harness
            .build_request("GET /collections")
            .body(body.clone())
            .send(),
    );
    harness.service.call_started.notified().await;

    let (status, envelope) = harness.send_request(route, &body).await;
    assert!(status == 429 && envelope.to_string().contains("--max-inflight-body-bytes"));
    let count = proto::CountPointsBuilder::new("c".repeat(200)).build();
    assert_status(
        harness.points.count(count).await,
        Code::ResourceExhausted,
        "1000 bytes",
    );

    drop(failpoint_guard);
    assert_eq!(held_request.await.unwrap().unwrap().status(), 200);
    harness.fetch_result(route, &body).await;
}

#[tokio::test]
async fn response_without_a_flow_control_window_times_out() {
    let harness = Harness::from_options(ServerOptions {
        body_timeout: Duration::from_millis(50),
        ..ServerOptions::default()
    })
    .await;
    let request: [&[u8]; 3] = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        // SETTINGS with an initial window size of 0.
        b"\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0",
        // HEADERS of `GET http://localhost/` on stream 1.
        b"\0\0\x0e\x01\x05\0\0\0\x01\x82\x86\x84\x01\x09localhost",
    ];
    let (mut socket, mut frames) = (open_socket(&harness).await, Vec::new());
    socket.write_all(&request.concat()).await.unwrap();
    let read = tokio::time::timeout(Duration::from_secs(30), socket.read_to_end(&mut frames));
    read.await.unwrap().unwrap();
}
