use qdrant_client::qdrant::{self as proto, snapshots_client::SnapshotsClient};
use serde_json::{Value, json};

use crate::harness::Harness;

#[tokio::test]
async fn rest_routes_serve_collection_and_shard_snapshots_on_every_node() {
    let harness = Harness::start(3, None).await;
    harness.create_source(600, 16).await;
    let expected_revisions = harness.read_revisions("source").await;
    for (base_path, upload_path, recover_path) in [
        ("/collections/source/snapshots", "uploaded", "recovered"),
        (
            "/collections/source/shards/1/snapshots",
            "source/shards/1",
            "source/shards/1",
        ),
    ] {
        let (path, snapshot) = harness.create_snapshot(base_path).await;
        assert_eq!(
            harness
                .fetch_result(1, &format!("GET {base_path}"), Value::Null)
                .await,
            json!([snapshot])
        );
        let archive = harness.download_archive(2, &path).await;
        assert_eq!(snapshot["size"], archive.len());
        let mut entries = tar::Archive::new(&archive[..]);
        assert!(entries.entries().unwrap().all(|entry| entry.is_ok()));

        let checksum = snapshot["checksum"].as_str().unwrap();
        let upload_path =
            format!("/collections/{upload_path}/snapshots/upload?checksum={checksum}");
        let (status, body) = harness.upload_archive(&upload_path, &archive).await;
        assert_eq!((status, &body["result"]), (200, &json!(true)), "{body}");
        let (line, location) = (
            format!("PUT /collections/{recover_path}/snapshots/recover"),
            harness.get_url(0, &path),
        );
        assert_eq!(
            harness
                .fetch_result(2, &line, json!({"location": location}))
                .await,
            true
        );
        let (status, body) = harness
            .send_request(
                1,
                &line,
                json!({"location": location, "priority": "snapshot"}),
            )
            .await;
        assert!(
            status == 400 && body.to_string().contains("never rolls back"),
            "{body}"
        );

        let line = format!("DELETE {path}?wait=false");
        assert_eq!(harness.send_request(1, &line, Value::Null).await.0, 202);
        assert_eq!(harness.send_request(2, &line, Value::Null).await.0, 404);
    }
    for name in ["source", "uploaded", "recovered"] {
        assert_eq!(harness.read_revisions(name).await, expected_revisions);
    }
}

#[tokio::test]
async fn grpc_creates_lists_and_deletes_snapshots() {
    let harness = Harness::start(1, None).await;
    harness.create_source(10, 4).await;
    let url = harness.cluster.get_nodes()[0].get_grpc_url();
    let mut client = SnapshotsClient::connect(url).await.unwrap();
    let request = proto::CreateSnapshotRequest {
        collection_name: "source".into(),
        wait: None,
    };
    let snapshot = client
        .create(request)
        .await
        .unwrap()
        .into_inner()
        .snapshot_description
        .unwrap();
    let delete_request = proto::DeleteSnapshotRequest {
        collection_name: "source".into(),
        snapshot_name: snapshot.name.clone(),
        wait: None,
    };
    let list_request = proto::ListSnapshotsRequest {
        collection_name: "source".into(),
    };
    assert_eq!(
        client
            .list(list_request.clone())
            .await
            .unwrap()
            .into_inner()
            .snapshot_descriptions,
        [snapshot]
    );
    client.delete(delete_request).await.unwrap();
    assert_eq!(
        client
            .list(list_request)
            .await
            .unwrap()
            .into_inner()
            .snapshot_descriptions,
        []
    );
}
