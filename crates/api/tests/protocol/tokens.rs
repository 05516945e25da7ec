//! JWTs, and the access that each route and gRPC method requires.

use std::{collections::BTreeSet, time::Duration};

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use liveshard_api::ServerOptions;
use liveshard_model::Error;
use prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, MethodDescriptor};
use qdrant_client::qdrant::{CountPoints, CountPointsBuilder};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use tonic::Code;
use tower::ServiceExt;

use crate::harness::{Harness, assert_status};

const SECRET: &str = "secret";
const TEST_TIMEOUT: Duration = Duration::from_mins(1);
/// An anonymous connection is protected only in its first second.
const EVICTION_DELAY: Duration = Duration::from_millis(1_100);

/// The requirement, the method and the path of each route.
const ROUTES: &str = include_str!("route_access.txt");

async fn start_with_secret() -> Harness {
    add_secret_and_start(ServerOptions::default()).await
}

async fn add_secret_and_start(mut options: ServerOptions) -> Harness {
    options.api_keys.add_read_write_key("writer").unwrap();
    options.api_keys.add_read_only_key("reader").unwrap();
    options.api_keys.add_jwt_secret("former").unwrap();
    options.api_keys.add_jwt_secret(SECRET).unwrap();
    Harness::from_options(options).await
}

fn sign_claims(claims: Value, algorithm: Algorithm, secret: &str) -> String {
    let key = EncodingKey::from_secret(secret.as_bytes()).unwrap();
    jsonwebtoken::encode(&Header::new(algorithm), &claims, &key).unwrap()
}

fn create_token(access: Value) -> String {
    sign_claims(json!({"access": access}), Algorithm::HS256, SECRET)
}

fn create_collection_token(name: &str, mode: &str) -> String {
    create_token(json!([{"collection": name, "access": mode}]))
}

/// A route can exist only for one of these methods.
fn list_grpc_methods() -> Vec<(String, MethodDescriptor)> {
    let pool = DescriptorPool::decode(&include_bytes!("../../src/grpc/qdrant.binpb")[..]).unwrap();
    let services = pool
        .services()
        .filter(|service| service.package_name() == "qdrant");
    let methods = services.flat_map(|service| Vec::from_iter(service.methods()));
    Vec::from_iter(methods.map(|method| {
        (
            format!("{}/{}", method.parent_service().name(), method.name()),
            method,
        )
    }))
}

fn encode_request(method: &MethodDescriptor, collection_name: &str) -> Vec<u8> {
    let mut message = DynamicMessage::new(method.input());
    let name = prost_reflect::Value::String(collection_name.into());
    // Some requests name no collection.
    let _ = message.try_set_field_by_name("collection_name", name);
    message.encode_to_vec()
}

async fn is_grpc_call_refused(harness: &Harness, path: &str, message: &[u8], key: &str) -> bool {
    let frame = [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat();
    let request = axum::http::Request::post(format!("/qdrant.{path}"))
        .header("content-type", "application/grpc")
        .header("api-key", key)
        .body(tonic::body::Body::new(axum::body::Body::from(frame)));
    let response = (harness.channel.clone().oneshot(request.unwrap()).await).unwrap();
    (response.headers().get("grpc-status")).is_some_and(|code| code == "7" || code == "16")
}

async fn fetch_response(harness: &Harness, route: &str, body: Value, key: &str) -> (u16, String) {
    let request = harness.build_request(route).header("api-key", key);
    let response = request.body(body.to_string()).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

#[tokio::test]
async fn every_route_requires_its_access() {
    const READS: &str = "public listing read_points read_storage global_read";
    const ALL: &str =
        "public listing read_points read_storage global_read write_points write_storage manage";
    let (harness, grpc_methods) = (start_with_secret().await, list_grpc_methods());
    let tested_methods = ROUTES
        .lines()
        .filter_map(|line| Some(line.split_once(" GRPC ")?.1));
    assert_eq!(
        BTreeSet::from_iter(tested_methods),
        BTreeSet::from_iter(grpc_methods.iter().map(|(path, _)| &**path))
    );
    for (key, met_requirements) in [
        (String::new(), "public"),
        (create_token(json!([])), "public listing"),
        (create_collection_token("other", "rw"), "public listing"),
        (
            create_collection_token("c", "r"),
            "public listing read_points read_storage",
        ),
        (
            create_collection_token("c", "prw"),
            "public listing read_points write_points",
        ),
        (
            create_collection_token("c", "rw"),
            "public listing read_points read_storage write_points write_storage",
        ),
        (create_token(json!("r")), READS),
        ("reader".into(), READS),
        (create_token(json!("m")), ALL),
        ("writer".into(), ALL),
    ] {
        for line in ROUTES.lines() {
            let [requirement, method, path] = line.split(' ').collect::<Vec<_>>()[..] else {
                panic!("invalid line {line:?}");
            };
            harness.service.calls.lock().clear();
            let is_refused = match grpc_methods.iter().find(|(name, _)| name == path) {
                Some((_, method)) => {
                    is_grpc_call_refused(&harness, path, &encode_request(method, "c"), &key).await
                }
                None => {
                    let segments = path.split('/').map(|segment| match segment {
                        "{name}" => "c",
                        _ if segment.starts_with('{') => "1",
                        _ => segment,
                    });
                    let route = format!("{method} {}", Vec::from_iter(segments).join("/"));
                    matches!(
                        fetch_response(&harness, &route, json!({}), &key).await.0,
                        401 | 403
                    )
                }
            };
            let is_met = met_requirements.split(' ').any(|name| name == requirement);
            assert_eq!(is_refused, !is_met, "{line}, with {met_requirements}");
            assert!(is_met || harness.service.calls.lock().is_empty(), "{line}");
        }
    }
}

#[tokio::test]
async fn access_is_checked_for_the_name_that_the_handler_uses() {
    let (harness, methods) = (start_with_secret().await, list_grpc_methods());
    let (path, method) = methods
        .iter()
        .find(|(path, _)| path == "Points/Count")
        .unwrap();
    // The last value of a repeated field counts.
    let message = [encode_request(method, "%63"), encode_request(method, "c")].concat();
    for (name, is_refused) in [("%63", true), ("c", false)] {
        let token = create_collection_token(name, "r");
        assert_eq!(
            is_grpc_call_refused(&harness, path, &message, &token).await,
            is_refused
        );
        let (status, _) = fetch_response(
            &harness,
            "POST /collections/%63/points/count",
            json!({}),
            &token,
        )
        .await;
        assert_eq!(status, if is_refused { 403 } else { 200 });
    }
}

#[tokio::test]
async fn invalid_tokens_are_refused() {
    let harness = start_with_secret().await;
    let sign = |claims| sign_claims(claims, Algorithm::HS256, SECRET);
    let entry = json!({"collection": "c", "access": "r"});
    let valid_token = create_token(json!("m"));
    let payload = valid_token.split('.').nth(1).unwrap();
    for (token, expected_text) in [
        (sign(json!({})), "missing field `access`"),
        (sign(json!({"access": "rw"})), "`access` must be"),
        (sign(json!({"access": [entry, entry]})), "twice"),
        (
            sign(json!({"access": [{"collection": "c", "access": "r", "payload": {"a": 1}}]})),
            "`access` must be",
        ),
        (sign(json!({"access": "m", "exp": 1})), "`exp`"),
        (sign(json!({"access": "m", "exp": "1"})), "`exp`"),
        (sign(json!({"access": "m", "nbf": 1u64 << 40})), "`nbf`"),
        (
            sign_claims(json!({"access": "m"}), Algorithm::HS256, "writer"),
            "Invalid API key",
        ),
        (
            sign_claims(json!({"access": "m"}), Algorithm::HS512, SECRET),
            "Invalid API key",
        ),
        // The header is `{"alg":"none"}`.
        (format!("eyJhbGciOiJub25lIn0.{payload}."), "Invalid API key"),
        (SECRET.into(), "Invalid API key"),
    ] {
        let (status, text) = fetch_response(&harness, "GET /collections", json!({}), &token).await;
        assert!(
            status == 401 && text.contains(expected_text),
            "expected {expected_text}, got {status} {text}"
        );
    }
    assert_eq!(*harness.service.calls.lock(), []);
}

fn create_revocable_token() -> String {
    let condition = json!({"collection": "c", "matches": [{"key": "id", "value": 7}]});
    let claims = json!({"access": "r", "value_exists": condition});
    sign_claims(claims, Algorithm::HS256, SECRET)
}

fn build_count_request(name: &str, token: &str) -> tonic::Request<CountPoints> {
    let mut request = tonic::Request::new(CountPointsBuilder::new(name).build());
    (request.metadata_mut()).insert("api-key", token.parse().unwrap());
    request
}

#[tokio::test]
async fn check_of_a_token_ends_at_the_timeout_of_its_request() {
    let (harness, token) = (start_with_secret().await, create_revocable_token());
    let _failpoint_guard = harness.service.failpoint.write().await;
    let response = fetch_response(&harness, "POST C/points/count?timeout=1", json!({}), &token);
    assert_eq!(timeout(TEST_TIMEOUT, response).await.unwrap().0, 408);
}

#[tokio::test]
async fn body_counts_as_in_flight_during_the_check_of_its_token() {
    let harness = add_secret_and_start(ServerOptions {
        max_inflight_body_bytes: 1000.try_into().unwrap(),
        ..ServerOptions::default()
    })
    .await;
    let (mut client, token) = (harness.points.clone(), create_revocable_token());
    let failpoint_guard = harness.service.failpoint.write().await;
    let small_call = tokio::spawn({
        let (mut client, request) = (client.clone(), build_count_request("c", &token));
        async move { client.count(request).await }
    });
    harness.service.call_started.notified().await;
    let large_call = client.count(build_count_request(&"c".repeat(2000), &token));
    let result = timeout(TEST_TIMEOUT, large_call).await.unwrap();
    assert_status(result, Code::ResourceExhausted, "1000 bytes");
    drop(failpoint_guard);
    small_call.await.unwrap().unwrap();
}

/// Returns a server whose only connection has passed the check of `create_revocable_token`.
async fn occupy_only_connection() -> Harness {
    let harness = add_secret_and_start(ServerOptions {
        max_connections: 1.try_into().unwrap(),
        ..ServerOptions::default()
    })
    .await;
    let request = build_count_request("c", &create_revocable_token());
    harness.points.clone().count(request).await.unwrap();
    harness
}

#[tokio::test]
#[should_panic(expected = "a revoked token keeps its connection")]
async fn revoked_token_no_longer_protects_its_connection_from_eviction() {
    let harness = occupy_only_connection().await;
    *harness.service.error.lock() = Some(Error::NotFound("no collection `c`".into()));
    let request = build_count_request("c", &create_revocable_token());
    let result = harness.points.clone().count(request).await;
    assert_status(result, Code::Unauthenticated, "`value_exists`");
    *harness.service.error.lock() = None;
    sleep(EVICTION_DELAY).await;
    let (status, text) = fetch_response(&harness, "GET /collections", json!({}), "writer").await;
    assert_eq!(status, 200, "a revoked token keeps its connection: {text}");
}

#[tokio::test]
async fn checked_token_protects_its_connection_from_eviction() {
    let harness = occupy_only_connection().await;
    sleep(EVICTION_DELAY).await;
    let (status, text) = fetch_response(&harness, "GET /collections", json!({}), "writer").await;
    assert!(
        status == 429 && text.contains("--max-connections"),
        "{text}"
    );
}
