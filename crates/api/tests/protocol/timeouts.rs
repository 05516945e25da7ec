//! The `timeout` parameter, gRPC deadlines, and clients that do not read their responses.

use std::time::Duration;

use futures::future::join_all;
use liveshard_runtime::RequestScope;
use qdrant_client::qdrant as proto;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::Code;

use crate::harness::{Harness, assert_status};

const EMPTY_MESSAGE: &[u8] = &[0; 5];

async fn wait_until(is_reached: impl Fn() -> bool) {
    let poll_condition = async {
        while !is_reached() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(1), poll_condition)
        .await
        .unwrap();
}

#[tokio::test]
async fn timeout_ends_a_blocked_request() {
    let harness = Harness::new().await;
    let _failpoint_guard = harness.service.failpoint.write().await;
    let rest_cases = [
        ("POST C/points/count?timeout=1", 408, "timeout of 1s"),
        (
            "POST C/points/delete?wait=true&timeout=1",
            504,
            "may still take effect",
        ),
        ("POST C/points/count?timeout=0", 400, "invalid `timeout`"),
        ("POST C/points/count?timeout=1s", 400, "invalid `timeout`"),
    ];
    let rest_requests = rest_cases.map(async |(route, expected_status, expected_text)| {
        let (status, envelope) = harness.send_request(route, json!({"points": [1]})).await;
        assert!(
            status == expected_status && envelope.to_string().contains(expected_text),
            "{route}: {envelope}"
        );
    });
    let grpc_cases = [
        (1, Code::DeadlineExceeded, "timeout of 1s"),
        (0, Code::InvalidArgument, "timeout must be 1"),
    ];
    let grpc_calls = grpc_cases.map(async |(seconds, code, expected_text)| {
        let count = proto::CountPointsBuilder::new("c").timeout(seconds).build();
        assert_status(
            harness.points.clone().count(count).await,
            code,
            expected_text,
        );
    });
    let requests = futures::future::join(join_all(rest_requests), join_all(grpc_calls));
    tokio::time::timeout(Duration::from_mins(1), requests)
        .await
        .unwrap();
}

#[tokio::test]
async fn server_enforces_the_deadline_of_a_client_that_does_not() {
    let harness = Harness::new().await;
    let _failpoint_guard = harness.service.failpoint.write().await;
    let request = (harness
        .http_client
        .post(format!("{}/qdrant.Collections/List", harness.grpc_url)))
    .header("grpc-timeout", "20m")
    .body(EMPTY_MESSAGE)
    .timeout(Duration::from_mins(1));
    let status = tonic::Status::from_header_map(request.send().await.unwrap().headers());
    assert_status::<()>(
        Err(status.unwrap()),
        Code::DeadlineExceeded,
        "timeout of 20ms",
    );
}

/// A client library would interleave the frames differently in each run.
#[tokio::test]
async fn burst_of_cancelled_calls_does_not_close_their_connection() {
    let [data, headers, reset, settings, ping, go_away] = [0, 1, 3, 4, 6, 7];
    let (end_headers, post_to_root, cancel) = (4, [0x83, 0x86, 0x84], 8_u32.to_be_bytes());
    let harness = Harness::new().await;
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut add_frame = |frame_type, flags, stream_id: u32, content: &[u8]| {
        bytes.extend([0, 0, content.len() as u8, frame_type, flags]);
        bytes.extend(stream_id.to_be_bytes().iter().chain(content));
    };
    add_frame(settings, 0, 0, &[]);
    for stream_id in (1..).step_by(2).take(10_000) {
        add_frame(headers, end_headers, stream_id, &post_to_root);
        add_frame(data, 0, stream_id, EMPTY_MESSAGE);
        add_frame(reset, 0, stream_id, &cancel);
    }
    add_frame(ping, 0, 0, &[0; 8]);
    let mut socket = TcpStream::connect(harness.grpc_url.trim_start_matches("http://"))
        .await
        .unwrap();
    socket.write_all(&bytes).await.unwrap();
    loop {
        let [_, high, low, frame_type] = socket.read_u32().await.unwrap().to_be_bytes();
        let mut remainder = vec![0; 5 + usize::from(u16::from_be_bytes([high, low]))];
        socket.read_exact(&mut remainder).await.unwrap();
        assert_ne!(frame_type, go_away, "{}", remainder.escape_ascii());
        if frame_type == ping {
            return;
        }
    }
}

#[tokio::test]
async fn unread_response_counts_in_the_memory_budget_until_another_request_needs_its_memory() {
    let harness = Harness::new().await;
    let endpoint = tonic::transport::Channel::from_shared(harness.grpc_url.clone()).unwrap();
    let channel = endpoint.initial_stream_window_size(1).connect_lazy();
    let batch =
        proto::QueryBatchPointsBuilder::new("c", vec![proto::QueryPoints::default(); 10_000]);
    let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(usize::MAX);
    let (path, codec) = (
        "/qdrant.Points/QueryBatch".parse().unwrap(),
        tonic_prost::ProstCodec::<_, proto::QueryBatchResponse>::default(),
    );
    client.ready().await.unwrap();
    let _response = client
        .server_streaming(tonic::Request::new(batch.build()), path, codec)
        .await
        .unwrap();
    let get_reserved_mib = || harness.runtime.get_reserved_memory_bytes() >> 20;
    wait_until(|| get_reserved_mib() == 1).await;

    // Without any allocation, this fills the budget until it has to wait.
    let (runtime, scopes) = (&harness.runtime, parking_lot::Mutex::new(Vec::new()));
    let fill_budget = async {
        loop {
            let scope = RequestScope::new(runtime);
            scope.reserve_large_memory(32 << 20).await.unwrap();
            scopes.lock().push(scope);
        }
    };
    tokio::select! {
        () = fill_budget => {}
        () = wait_until(|| get_reserved_mib() == 32 * scopes.lock().len()) => {}
    }
}
