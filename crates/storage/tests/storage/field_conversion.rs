//! Field files of format version 1, and the conversion of their rows.

use liveshard_model::{ClusterVersion, FieldType, Payload, PointId};
use liveshard_payload_index::FieldIndex;
use liveshard_simulator::run_simulation;
use liveshard_storage::{PointWrite, ShardWrite};
use serde_json::json;

use crate::{
    harness::{TestReplica, wait_for_background_work},
    workload::{create_deletion, create_price_update, create_targets},
};

const KEY: &str = "price";
const V1_HEADER: &[u8] = b"LSFIELDS\x01";
const V2_HEADER: &[u8] = b"LSFIELDS\x02";

async fn store_v1_index(replica: &mut TestReplica) {
    replica
        .store
        .set_index_targets(create_targets(None, &[(KEY, FieldType::Uuid)]));
    let create_point = |id| PointWrite {
        id: PointId::Integer(id),
        vectors: [].into(),
        payload: Payload::from_object(json!({KEY: format!("{id:032X}")}).as_object().unwrap()),
    };
    replica
        .apply_write(ShardWrite::Upsert((0..100).map(create_point).collect()))
        .await;
    replica.take_final_checkpoint().await;
    assert!(!replica.find_files(V1_HEADER).is_empty());
    assert!(replica.find_files(V2_HEADER).is_empty());
}

fn load_index(replica: &TestReplica) -> FieldIndex {
    let view = replica.store.load_view();
    view.get_field_index(&KEY.parse().unwrap()).unwrap().clone()
}

#[test]
fn conversion_keeps_concurrent_writes() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        store_v1_index(&mut replica).await;
        replica.restart_node().await;
        let failpoint = replica
            .node
            .get_failpoints()
            .hold_failpoint("storage.convert_fields");
        failpoint.wait_for_hits(1).await;
        assert_eq!(load_index(&replica).get_outdated_rows().len(), 100);
        assert!(replica.store.load_view().get_statistics().is_indexing);
        replica
            .apply_write(create_price_update((0..100).step_by(5), 500))
            .await;
        replica
            .apply_write(create_deletion((0..100).step_by(3)))
            .await;
        drop(failpoint);
        wait_for_background_work().await;
        assert!(load_index(&replica).get_outdated_rows().is_empty());
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        replica.check_content().await;
    });
}

#[test]
fn cluster_version_2_rewrites_the_files_of_an_idle_replica_once() {
    for is_restarted in [false, true] {
        run_simulation(2, async |simulation| {
            let mut replica = TestReplica::create(simulation.add_node("a")).await;
            store_v1_index(&mut replica).await;
            if is_restarted {
                replica.restart_node().await;
            }
            wait_for_background_work().await;
            assert!(!replica.store.is_checkpoint_due());

            replica
                .node
                .get_runtime()
                .raise_cluster_version(ClusterVersion::V2);
            assert!(replica.store.is_checkpoint_due());
            replica.start_checkpoint().await;
            wait_for_background_work().await;
            assert!(!replica.store.is_checkpoint_due());
            replica.restart_node().await;
            assert!(replica.find_files(V1_HEADER).is_empty());
            assert!(load_index(&replica).get_outdated_rows().is_empty());
        });
    }
}
