//! API keys, and the protection of a server without keys from web pages.

use liveshard_api::ServerOptions;
use qdrant_client::qdrant::{self as proto, qdrant_client::QdrantClient};
use tonic::{Code, Request};

use crate::harness::{Harness, assert_status};

async fn start_with_keys() -> Harness {
    let mut options = ServerOptions::default();
    options.api_keys.add_read_write_key("writer").unwrap();
    options.api_keys.add_read_only_key("reader").unwrap();
    Harness::from_options(options).await
}

async fn fetch_status(harness: &Harness, route: &str, headers: &[(&str, &str)]) -> u16 {
    let mut request = harness.build_request(route).body("{}");
    for &(name, value) in headers {
        request = request.header(name, value);
    }
    request.send().await.unwrap().status().as_u16()
}

fn attach_key<T>(key: &str, message: T) -> Request<T> {
    let mut request = Request::new(message);
    request
        .metadata_mut()
        .insert("api-key", key.parse().unwrap());
    request
}

#[tokio::test]
async fn rest_requests_need_a_sufficient_key() {
    let harness = start_with_keys().await;
    for route in [
        "GET /collections",
        "DELETE C",
        "GET /unknown",
        "POST /healthz",
        "GET /healthz/x",
    ] {
        for headers in [
            &[][..],
            &[("api-key", "")],
            &[("api-key", "write")],
            &[("api-key", "writer2")],
            &[("authorization", "Basic writer")],
        ] {
            assert_eq!(
                fetch_status(&harness, route, headers).await,
                401,
                "{route} {headers:?}"
            );
        }
    }
    for route in [
        "DELETE C",
        "PUT C/points",
        "POST C/points/delete",
        "POST C/points/payload",
        "POST C/cluster",
        "POST C/snapshots",
        "POST C/snapshots/upload",
        "POST /collections/aliases",
        "POST /collections/points",
        "GET /unknown",
    ] {
        assert_eq!(
            fetch_status(&harness, route, &[("api-key", "reader")]).await,
            403,
            "{route}"
        );
    }
    assert_eq!(*harness.service.calls.lock(), []);
    for (route, headers) in [
        ("GET /", &[][..]),
        ("GET /healthz", &[]),
        (
            "GET /collections",
            &[("api-key", "reader"), ("host", "db.example")],
        ),
        ("POST C/points/count", &[("authorization", "Bearer reader")]),
        ("POST C/points/count", &[("api-key", "writer")]),
        ("DELETE C", &[("authorization", "bearer writer")]),
    ] {
        assert_eq!(fetch_status(&harness, route, headers).await, 200, "{route}");
    }
}

#[tokio::test]
async fn grpc_requests_need_a_sufficient_key() {
    let harness = start_with_keys().await;
    let mut client = harness.collections.clone();
    let (list, delete) = (
        proto::ListCollectionsRequest {},
        proto::DeleteCollection::from("c"),
    );
    assert_status(
        client.list(list).await,
        Code::Unauthenticated,
        "Must provide",
    );
    assert_status(
        client.list(attach_key("other", list)).await,
        Code::Unauthenticated,
        "Invalid",
    );
    let result = client.delete(attach_key("reader", delete.clone())).await;
    assert_status(result, Code::PermissionDenied, "read-write");
    assert_eq!(*harness.service.calls.lock(), []);
    client.list(attach_key("reader", list)).await.unwrap();
    client.delete(attach_key("writer", delete)).await.unwrap();
    let mut client = QdrantClient::new(harness.channel.clone());
    client
        .health_check(proto::HealthCheckRequest {})
        .await
        .unwrap();
}

#[tokio::test]
async fn server_without_keys_serves_only_its_own_origin() {
    let harness = Harness::new().await;
    for (headers, expected_status) in [
        (&[("origin", "https://site.example")][..], 403),
        (&[("origin", "null")], 403),
        (
            &[("host", "localhost:1"), ("origin", "http://localhost:2")],
            403,
        ),
        (&[("sec-fetch-site", "cross-site")], 403),
        (&[("sec-fetch-site", "same-site")], 403),
        (
            &[
                ("host", "rebound.example:1"),
                ("sec-fetch-site", "same-origin"),
            ],
            403,
        ),
        (&[("host", "127.0.0.1.rebound.example")], 403),
        (
            &[("host", "localhost:1"), ("origin", "http://localhost:1")],
            200,
        ),
        (
            &[("host", "[::1]:1"), ("sec-fetch-site", "same-origin")],
            200,
        ),
        (&[("sec-fetch-site", "none")], 200),
    ] {
        let status = fetch_status(&harness, "POST C/points/count", headers).await;
        assert_eq!(status, expected_status, "{headers:?}");
    }
}
