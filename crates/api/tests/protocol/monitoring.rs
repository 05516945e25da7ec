//! Metrics, events and static assets.

use std::{collections::BTreeMap, time::Duration};

use liveshard_api::{Event, ServerOptions};
use liveshard_model::{Error, MapVersion};
use qdrant_client::qdrant as proto;

use crate::harness::Harness;

async fn fetch_series(harness: &Harness) -> BTreeMap<String, f64> {
    let response = harness.build_request("GET /metrics").send().await.unwrap();
    let text = response.text().await.unwrap();
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines
        .map(|line| line.rsplit_once(' ').unwrap())
        .map(|(name, value)| (name.replace('"', ""), value.parse().unwrap()))
        .collect()
}

async fn fetch_request_count(
    harness: &Harness,
    protocol: &str,
    operation: &str,
    outcome: &str,
) -> f64 {
    let labels = format!("operation={operation},outcome={outcome},protocol={protocol}");
    fetch_series(harness).await[&format!("liveshard_requests_total{{{labels}}}")]
}

/// Returns the numbers of requests and of failures in the first interval.
async fn sample_history(harness: &Harness, operation: &str) -> [u64; 2] {
    let history = &harness.server.history;
    harness.server.sample_requests(0);
    history.add_samples(&history.list_own_samples(0, 0));
    let report = harness.fetch_result("GET /cluster/history", "").await;
    ["request_count", "failure_count"]
        .map(|name| report["operations"][operation][0][name].as_u64().unwrap())
}

#[tokio::test]
async fn both_protocols_report_the_same_outcomes() {
    for (error, outcome) in [
        (None, "ok"),
        (Some(Error::NotFound("cause".into())), "client_error"),
        (Some(Error::Unsupported("cause".into())), "client_error"),
        (Some(Error::Overloaded("cause".into())), "refused"),
        (Some(Error::DiskFull("cause".into())), "refused"),
        (Some(Error::Unavailable("cause".into())), "server_error"),
        (Some(Error::UnknownOutcome("cause".into())), "server_error"),
    ] {
        let mut harness = Harness::new().await;
        *harness.service.error.lock() = error;
        harness.send_request("POST C/points/query", "{}").await;
        let result = harness
            .points
            .query(proto::QueryPointsBuilder::new("c").build())
            .await;
        assert_eq!(result.is_ok(), outcome == "ok");
        for protocol in ["rest", "grpc"] {
            let count = fetch_request_count(&harness, protocol, "search", outcome).await;
            assert_eq!(count, 1.0, "{protocol} {outcome}");
            let name = format!(
                "liveshard_request_duration_seconds_count{{operation=search,protocol={protocol}}}"
            );
            assert_eq!(fetch_series(&harness).await[&name], 1.0);
        }
        let failure_count = if matches!(outcome, "ok" | "client_error") {
            0
        } else {
            2
        };
        assert_eq!(
            sample_history(&harness, "search").await,
            [2, failure_count],
            "{outcome}"
        );
    }
}

#[tokio::test]
async fn requests_are_classified_by_route_and_add_no_series() {
    let harness = Harness::new().await;
    let series_count = fetch_series(&harness).await.len();
    *harness.service.error.lock() = Some(Error::NotFound("cause".into()));
    for (route, operation) in [
        ("POST C/points/search/batch", "search"),
        ("POST C/points", "read"),
        ("GET C/points/7", "read"),
        ("POST /collections/query/facet", "read"),
        ("PUT C/points", "write"),
        ("POST C/points/payload/clear", "write"),
        ("PUT /collections/points", "other"),
        ("GET /unknown/path", "other"),
    ] {
        let fetch_count = || fetch_request_count(&harness, "rest", operation, "client_error");
        let expected_count = fetch_count().await + 1.0;
        harness.build_request(route).send().await.unwrap();
        assert_eq!(fetch_count().await, expected_count, "{route}");
    }
    assert_eq!(fetch_series(&harness).await.len(), series_count);
}

#[tokio::test]
async fn disconnected_request_is_counted_as_cancelled() {
    let harness = Harness::new().await;
    let _failpoint_guard = harness.service.failpoint.write().await;
    let request = tokio::spawn(harness.build_request("GET C/points/1").send());
    harness.service.call_started.notified().await;
    request.abort();
    let wait_for_count =
        async { while fetch_request_count(&harness, "rest", "read", "cancelled").await != 1.0 {} };
    tokio::time::timeout(Duration::from_secs(120), wait_for_count)
        .await
        .unwrap();
    assert_eq!(sample_history(&harness, "read").await, [1, 1]);
}

#[tokio::test]
async fn event_log_retains_the_newest_events() {
    let harness = Harness::new().await;
    for version in 1..=600 {
        harness
            .server
            .events
            .record_event(MapVersion(version), Event::default());
    }
    let events = harness.fetch_result("GET /cluster/events", "").await;
    let versions = events
        .as_array()
        .unwrap()
        .iter()
        .map(|event| event["map_version"].as_u64().unwrap());
    assert!(versions.eq((101..=600).rev()));
}

#[tokio::test]
async fn data_needs_the_read_only_key_and_assets_need_none() {
    let mut options = ServerOptions::default();
    options.api_keys.add_read_only_key("reader").unwrap();
    let harness = Harness::from_options(options).await;
    for route in ["GET /metrics", "GET /cluster/events"] {
        let request = harness.build_request(route);
        assert_eq!(request.send().await.unwrap().status(), 401, "{route}");
        let request = harness.build_request(route).bearer_auth("reader");
        assert_eq!(request.send().await.unwrap().status(), 200, "{route}");
    }
    for route in ["GET /console", "GET /console/main.js", "GET /openapi.yaml"] {
        let response = harness.build_request(route).send().await.unwrap();
        assert_eq!(response.status(), 200, "{route}");
        let policy = response.headers()["content-security-policy"]
            .to_str()
            .unwrap();
        assert!(policy.starts_with("default-src 'none';") && !policy.contains("unsafe"));
    }
}
