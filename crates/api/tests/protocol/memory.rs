//! Connections and requests on a node with little memory.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, join, join_all, select};
use liveshard_api::ServerOptions;
use liveshard_runtime::{
    Executor, Failpoints, MemoryConsumer, MemorySample, Platform, Pool, Runtime, TaskHandle,
    VolatileFile,
};
use qdrant_client::qdrant as proto;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tonic::Code;

use crate::{
    harness::{Harness, assert_status},
    limits::open_socket,
};

const MEMORY_BYTES: u64 = 64 << 20;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(100);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs all tasks on the test's runtime, and reports `available_bytes`.
struct TestPlatform {
    available_bytes: AtomicU64,
}

impl Platform for TestPlatform {
    fn spawn_future(&self, _: Executor, future: BoxFuture<'static, ()>) -> TaskHandle {
        TaskHandle::Tokio(tokio::spawn(future).abort_handle())
    }

    fn submit_job(&self, _: Pool, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn get_thread_count(&self, _: Pool) -> usize {
        1
    }

    fn get_foreground_busy_time(&self) -> Duration {
        Duration::ZERO
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }

    fn get_unix_time(&self) -> Duration {
        Duration::ZERO
    }

    fn measure_memory(&self) -> MemorySample {
        MemorySample {
            available_bytes: self.available_bytes.load(Relaxed),
            limit_bytes: u64::MAX,
            allocated_bytes: 0,
            dictionary_bytes: 0,
        }
    }

    fn open_volatile_file(&self, _: &str) -> io::Result<Arc<dyn VolatileFile>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn stop_node(&self, reason: &str) -> ! {
        panic!("{reason}")
    }
}

async fn start_server() -> (Harness, Arc<TestPlatform>) {
    let directory = tempfile::tempdir().unwrap();
    let host = Runtime::from_host(directory.path()).unwrap();
    let platform = Arc::new(TestPlatform {
        available_bytes: MEMORY_BYTES.into(),
    });
    let (disk, network) = (host.get_disk().clone(), host.get_network().clone());
    let runtime = Runtime::new(platform.clone(), disk, network, Failpoints::default());
    assert_eq!(runtime.get_memory_account().get_total_bytes(), MEMORY_BYTES);
    (
        Harness::from_runtime(runtime, ServerOptions::default()).await,
        platform,
    )
}

async fn set_exhausted(harness: &Harness, platform: &TestPlatform, is_exhausted: bool) {
    let available_bytes = if is_exhausted {
        MEMORY_BYTES / 64
    } else {
        MEMORY_BYTES
    };
    platform.available_bytes.store(available_bytes, Relaxed);
    while harness.runtime.get_memory_account().is_exhausted() != is_exhausted {
        sleep(POLL_INTERVAL).await;
    }
}

/// Sends a request of 100 kB on a new connection. Returns it, and the start of the response.
async fn send_large_request(harness: &Harness) -> (TcpStream, String) {
    let (mut socket, body) = (
        open_socket(harness).await,
        format!("{{}}{}", " ".repeat(100_000)),
    );
    let header = format!(
        "POST /collections/c/points/count HTTP/1.1\r\ncontent-length: {}",
        body.len()
    );
    (socket
        .write_all(format!("{header}\r\n\r\n{body}").as_bytes())
        .await)
        .unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        response.push(socket.read_u8().await.unwrap());
    }
    (socket, String::from_utf8(response).unwrap())
}

async fn wait_for_close(mut socket: TcpStream) {
    let result = timeout(CLOSE_TIMEOUT, socket.read_to_end(&mut Vec::new())).await;
    result.expect("the server closes the connection").unwrap();
}

#[tokio::test]
async fn idle_connections_stay_within_their_memory() {
    let (harness, _) = start_server().await;
    let (account, consumer) = (
        harness.runtime.get_memory_account(),
        MemoryConsumer::Connections,
    );
    let mut sockets = Vec::new();
    for _ in 0..200 {
        let (socket, response) = send_large_request(&harness).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        assert!(account.get_consumer_bytes(consumer) < MEMORY_BYTES / 7);
        assert!(!sockets.is_empty() || !response.contains("connection: close"));
        sockets.push(socket);
    }
    wait_for_close(sockets.remove(0)).await;
    drop(sockets);
    while account.get_consumer_bytes(consumer) > 0 {
        sleep(POLL_INTERVAL).await;
    }
}

#[tokio::test]
async fn requests_are_refused_while_active_connections_exceed_their_memory() {
    let (harness, _) = start_server().await;
    let account = harness.runtime.get_memory_account();
    let _other_connections = account.charge_consumer(MemoryConsumer::Connections, MEMORY_BYTES / 4);
    let (socket, response) = send_large_request(&harness).await;
    assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    wait_for_close(socket).await;
    let response = harness.build_request("GET /livez").send().await.unwrap();
    assert_eq!(response.status(), 200);
}

#[tokio::test]
async fn exhausted_node_admits_only_deletions_probes_and_one_read() {
    const UPSERT: (&str, &str) = ("PUT C/points", r#"{"points": [{"id": 1, "vector": [1]}]}"#);
    let (mut harness, platform) = start_server().await;
    let (idle_socket, _) = send_large_request(&harness).await;
    set_exhausted(&harness, &platform, true).await;
    wait_for_close(idle_socket).await;

    let (status, envelope) = harness.send_request(UPSERT.0, UPSERT.1).await;
    assert!(
        status == 429 && envelope.to_string().contains("memory limit of"),
        "{envelope}"
    );
    let upsert = proto::UpsertPointsBuilder::new("c", Vec::new()).build();
    assert_status(
        harness.points.upsert(upsert).await,
        Code::ResourceExhausted,
        "memory limit of",
    );
    harness
        .fetch_result("POST C/points/delete", r#"{"points": [1]}"#)
        .await;
    harness.fetch_result("DELETE C", "").await;
    for route in ["GET /livez", "GET /metrics"] {
        assert_eq!(
            harness.build_request(route).send().await.unwrap().status(),
            200
        );
    }

    let failpoint_guard = harness.service.failpoint.write().await;
    let send_read = || {
        tokio::spawn(
            harness
                .build_request("POST C/points/count")
                .body("{}")
                .send(),
        )
    };
    let (refused_read, held_read) = select(send_read(), send_read()).await.factor_first();
    assert_eq!(refused_read.unwrap().unwrap().status(), 429);
    drop(failpoint_guard);
    assert_eq!(held_read.await.unwrap().unwrap().status(), 200);

    set_exhausted(&harness, &platform, false).await;
    harness.fetch_result(UPSERT.0, UPSERT.1).await;
}

#[tokio::test]
async fn bodies_that_exceed_the_pool_of_small_requests_wait_for_memory() {
    const BODY_BYTES: usize = 2 << 20;
    let (harness, _platform) = start_server().await;
    let send_request = async |is_grpc| {
        if is_grpc {
            let filter =
                proto::Filter::must([proto::Condition::matches_text("k", "x".repeat(BODY_BYTES))]);
            let count = proto::CountPointsBuilder::new("c").filter(filter).build();
            harness.points.clone().count(count).await.unwrap();
        } else {
            let body = "{}".to_owned() + &" ".repeat(BODY_BYTES);
            harness.fetch_result("POST C/points/count", body).await;
        }
    };
    for is_grpc in [false, true] {
        let failpoint_guard = harness.service.failpoint.write().await;
        let release_requests = async {
            while !harness.runtime.has_memory_waiters() {
                sleep(POLL_INTERVAL).await;
            }
            drop(failpoint_guard);
        };
        let requests = join_all((0..16).map(|_| send_request(is_grpc)));
        join(requests, release_requests).await;
    }
}
