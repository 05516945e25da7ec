//! Work that needs a record of which no replica has an intact copy.
//!
//! These are known issues; see `journal/bugs/storage/record-without-intact-copy.md`.

use std::{sync::Arc, time::Duration};

use liveshard_fault_tests::RECOVERY_TIMEOUT;
use liveshard_history::Write;
use liveshard_model::{
    FieldSchema, FieldType, Payload, Service, ShardId, ShardOperation, SnapshotService,
};
use liveshard_node::BackupStore;
use object_store::memory::InMemory;
use tokio::time::{sleep, timeout};

use super::{
    confined_damage::list_record_files,
    truncated_wal::{find_marker, upsert_marked_point},
    *,
};

/// Returns the host of the only replica too, once the marked point is in a record file.
async fn start_cluster(simulation: &Simulation) -> (TestCluster, Workload, Host) {
    let objects = Arc::new(InMemory::new());
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.backup.store = Some(BackupStore::new(objects.clone(), "memory://backups"));
    })
    .await;
    let workload = load_collection(&cluster, 1).await;
    let host = cluster.list_first_shard_hosts(NAME).remove(0);
    upsert_marked_point(&host).await;
    sleep(Duration::from_secs(20)).await;
    (cluster, workload, host)
}

fn damage_marked_record(host: &Host) {
    let (path, offset) = find_marker(host, list_record_files(host));
    host.machine.get_disk().flip_bit(path, offset);
}

/// Runs `scenario` first without damage, which shows that the damage alone makes it fail.
fn assert_completion(scenario: impl AsyncFn(Simulation, fn(&Host)) -> bool) {
    run_seeds(async |simulation| assert!(scenario(simulation, |_| {}).await));
    run_seeds(async |simulation| {
        let is_complete = scenario(simulation, damage_marked_record).await;
        assert!(is_complete, "one corrupt record blocks the operation");
    });
}

#[test]
#[should_panic(expected = "one corrupt record blocks")]
fn index_build_completes_beside_a_corrupt_record() {
    assert_completion(async |simulation, damage_record| {
        let (cluster, _, host) = start_cluster(&simulation).await;
        damage_record(&host);
        let schema = FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        };
        let key = "price".parse().unwrap();
        let creation =
            host.run_request(async |node| node.set_payload_index(NAME, key, Some(schema)).await);
        creation.await.unwrap();
        sleep(RECOVERY_TIMEOUT).await;
        let replica = host.find_replica(get_global_shard_id(&cluster)).unwrap();
        let view = replica.get_store().load_view();
        view.get_field_index(&"price".parse().unwrap()).is_some()
    });
}

#[test]
#[should_panic(expected = "one corrupt record blocks")]
fn move_completes_beside_a_corrupt_record() {
    assert_completion(async |simulation, damage_record| {
        let (cluster, _, host) = start_cluster(&simulation).await;
        damage_record(&host);
        let to_node_id = cluster.get_host((host.index + 1) % 3).get_node_id();
        let operation = ShardOperation::Move {
            from_node_id: host.get_node_id(),
            to_node_id,
        };
        let request = host
            .run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await);
        request.await.unwrap();
        sleep(RECOVERY_TIMEOUT).await;
        cluster.get_collection(NAME).shards[0].list_node_ids() == [to_node_id]
    });
}

#[test]
#[should_panic(expected = "one corrupt record blocks")]
fn backup_completes_beside_a_corrupt_record() {
    assert_completion(async |simulation, damage_record| {
        let (_cluster, _, host) = start_cluster(&simulation).await;
        damage_record(&host);
        let backup = host.run_request(async |node| node.create_backup(NAME, false, false).await);
        matches!(timeout(RECOVERY_TIMEOUT, backup).await, Ok(Ok(_)))
    });
}

#[test]
#[should_panic(expected = "one corrupt record blocks")]
fn shard_serves_intact_points_although_a_logged_update_needs_a_corrupt_record() {
    assert_completion(async |simulation, damage_record| {
        let (_cluster, workload, host) = start_cluster(&simulation).await;
        let update = Write::Update(workload.allocate_write_id());
        workload.write_keys(&host, &[0], update).await.unwrap();
        host.machine.kill_process();
        damage_record(&host);
        host.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        (workload.retrieve_keys(&host, &[FIRST_STATIC_KEY]).await).is_ok()
    });
}
