//! Requests that resolve several names.

use serde_json::json;

use crate::{harness::Harness, recording_service::Call};

#[tokio::test]
async fn request_with_a_lookup_is_repeated_after_a_rebind_between_its_reads() {
    let harness = Harness::new().await;
    *harness.service.rebind_call_count.lock() = Some(1);
    for (route, body) in [
        (
            "POST C/points/query",
            json!({"query": u64::MAX, "lookup_from": {"collection": "c"}}),
        ),
        (
            "POST C/points/query/groups",
            json!({"query": [1, 2], "group_by": "a", "with_lookup": "c"}),
        ),
    ] {
        harness.fetch_result(route, body).await;
        let calls: Vec<Call> = std::mem::take(&mut harness.service.calls.lock());
        assert_eq!(calls[..2], calls[2..], "{route}");
    }
}
