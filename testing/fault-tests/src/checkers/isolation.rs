//! The check of G3 and G4.

use std::time::Duration;

use itertools::Itertools;
use liveshard_model::{Service, ShardOperation, UpdateCollection};
use tokio::time::sleep;

use crate::{GUARANTEE_TIMEOUT, TestCluster, Workload};

/// Moves every shard of `workload` at once and holds the transfers on `failpoint`. Panics if a
/// request fails, if the maximum read latency of another collection doubles, or if a metadata
/// change takes longer than G4 allows.
///
/// The clients of `workload` must be running, no fault may be active, and every shard needs a node
/// that holds none of its replicas.
pub async fn check_transfer_isolation(cluster: &TestCluster, workload: &Workload, failpoint: &str) {
    let (name, hosts) = (workload.get_collection_name(), cluster.list_hosts());
    let unaffected = Workload::create_collection(cluster, "unaffected", 4, 3).await;
    unaffected.load_static_points(32).await;
    unaffected.start_clients(4);
    workload.take_statistics();
    sleep(GUARANTEE_TIMEOUT).await;
    let baseline = unaffected.take_statistics();

    let _failpoints = hosts
        .iter()
        .map(|host| host.machine.get_failpoints().hold_failpoint(failpoint))
        .collect_vec();
    for shard in &cluster.get_collection(name).shards {
        let free_node_ids = hosts
            .iter()
            .map(|host| host.get_node_id())
            .filter(|&id| shard.find_member(id).is_none());
        let operation = ShardOperation::Move {
            from_node_id: cluster
                .choose_item(shard.list_node_ids())
                .expect("a shard has a replica"),
            to_node_id: cluster
                .choose_item(free_node_ids)
                .expect("a node has no replica of the shard"),
        };
        let shard_id = shard.key.shard_id;
        cluster
            .retry_request(|node| async move { node.change_shard(name, shard_id, operation).await })
            .await;
    }
    sleep(Duration::from_millis(500)).await;

    let previous_version = cluster.load_latest_map().version;
    let tuning = serde_json::Map::from_iter([("marker".to_owned(), previous_version.0.into())]);
    let update = UpdateCollection {
        replication_factor: None,
        tuning_patch: liveshard_model::Payload::from_object(&tuning),
    };
    let host = cluster.choose_host();
    let _request = cluster.spawn_task(async move {
        host.run_request(|node| async move { node.update_collection(name, update).await })
            .await
    });
    sleep(GUARANTEE_TIMEOUT).await;
    for host in &hosts {
        let map = host.load_map().expect("the node has joined the cluster");
        let applied_tuning = map
            .resolve_name(name)
            .map(|collection| collection.config.tuning.to_object());
        assert_eq!(
            applied_tuning.as_ref(),
            Some(&tuning),
            "G4: host{} did not apply a change within {GUARANTEE_TIMEOUT:?} with {failpoint} held",
            host.index
        );
    }

    assert_eq!(
        workload.take_statistics().errors,
        [],
        "G6: requests failed with {failpoint} held"
    );
    let statistics = unaffected.take_statistics();
    assert!(
        statistics.errors.is_empty()
            && statistics.max_read_latency < 2 * baseline.max_read_latency
            && 2 * statistics.read_count > baseline.read_count,
        "G3: with {failpoint} held, the clients had {statistics:?}, against the baseline {baseline:?}"
    );
    unaffected.stop_clients().await;
    unaffected.check_history();
}
