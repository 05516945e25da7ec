//! Clients without an API key cannot exhaust a node, or keep out those that have one.

use std::{io::Write, time::Duration};

use flate2::{Compression, write::GzEncoder};
use liveshard_api::ServerOptions;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};
use tonic::{Code, transport::Channel};
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use crate::{
    harness::Harness,
    limits::{exchange_text, open_socket},
};

const AUTHORIZED_HEAD: &str = "GET /collections HTTP/1.1\r\napi-key: secret\r\n";
const CLOSING_HEADER: &str = "connection: close\r\n\r\n";

async fn start_server(max_connections: usize) -> Harness {
    let mut options = ServerOptions {
        max_connections: max_connections.try_into().unwrap(),
        ..ServerOptions::default()
    };
    options.api_keys.add_read_write_key("secret").unwrap();
    Harness::from_options(options).await
}

/// Returns the number of watches that were open at the first failure, and its status.
async fn open_watches_until_failure(channel: Channel) -> (usize, tonic::Status) {
    let (mut client, mut watches) = (HealthClient::new(channel), Vec::new());
    while watches.len() < 3_000 {
        match client.watch(HealthCheckRequest::default()).await {
            Ok(mut watch) => {
                watch.get_mut().message().await.unwrap();
                watches.push(watch);
            }
            Err(status) => return (watches.len(), status),
        }
    }
    panic!("the watches have no limit");
}

#[tokio::test]
async fn connection_with_the_most_anonymous_streams_is_closed() {
    let harness = start_server(10).await;
    let mut probe = HealthClient::new(harness.channel.clone());
    let mut watch = probe
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    watch.message().await.unwrap();
    let channel = Channel::from_shared(harness.grpc_url.clone())
        .unwrap()
        .connect_lazy();
    assert_eq!(open_watches_until_failure(channel).await.0, 2_047);
    assert!(
        timeout(Duration::from_millis(100), watch.message())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn anonymous_streams_on_an_authenticated_connection_are_refused() {
    let harness = start_server(10).await;
    let mut request = tonic::Request::new(HealthCheckRequest::default());
    request
        .metadata_mut()
        .insert("api-key", "secret".parse().unwrap());
    HealthClient::new(harness.channel.clone())
        .check(request)
        .await
        .unwrap();
    let (watch_count, status) = open_watches_until_failure(harness.channel.clone()).await;
    assert_eq!(
        (watch_count, status.code()),
        (2_048, Code::ResourceExhausted)
    );
}

#[tokio::test]
async fn only_anonymous_connections_are_closed_for_new_ones() {
    let harness = start_server(2).await;
    let request = format!("{AUTHORIZED_HEAD}{CLOSING_HEADER}");
    let mut authenticated_socket = open_socket(&harness).await;
    let first_request = format!("{AUTHORIZED_HEAD}\r\n");
    authenticated_socket
        .write_all(first_request.as_bytes())
        .await
        .unwrap();
    authenticated_socket.peek(&mut [0]).await.unwrap();
    let mut anonymous_socket = open_socket(&harness).await;
    anonymous_socket
        .write_all(b"GET /livez HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    anonymous_socket.peek(&mut [0]).await.unwrap();
    sleep(Duration::from_secs(1)).await;

    let response = exchange_text(open_socket(&harness).await, &request).await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    anonymous_socket.read_to_end(&mut Vec::new()).await.unwrap();
    let responses = exchange_text(authenticated_socket, &request).await;
    assert_eq!(responses.matches("HTTP/1.1 200").count(), 2);
}

#[tokio::test]
async fn unfinished_headers_are_refused_at_their_size_limit() {
    let harness = start_server(2).await;
    let head = "GET / HTTP/1.1\r\npadding: ";
    let request = head.to_owned() + &"x".repeat((64 << 10) - head.len());
    let response = exchange_text(open_socket(&harness).await, &request).await;
    assert!(response.starts_with("HTTP/1.1 431"), "{response}");
}

/// Inflating the body would fail at its first block, and leave the rest unread, which closes the connection.
#[tokio::test]
async fn body_of_a_refused_request_is_not_inflated() {
    let harness = start_server(2).await;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(&vec![0; 1 << 18]).unwrap();
    let mut body = encoder.finish().unwrap();
    body[10..20].fill(0xff);
    let head = format!(
        "PUT /collections/c HTTP/1.1\r\ncontent-encoding: gzip\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = open_socket(&harness).await;
    socket
        .write_all(&[head.as_bytes(), &body].concat())
        .await
        .unwrap();
    let responses = exchange_text(socket, &format!("{AUTHORIZED_HEAD}{CLOSING_HEADER}")).await;
    assert!(
        responses.starts_with("HTTP/1.1 401") && responses.contains("HTTP/1.1 200"),
        "{responses}"
    );
}
