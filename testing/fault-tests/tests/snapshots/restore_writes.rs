//! Writes to the target of a running restore.

use std::time::Duration;

use liveshard_fault_tests::{Host, Workload};
use liveshard_model::*;
use liveshard_shard_map::{Command, TransferCause, TransferRequest};
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

use crate::fixture::*;

/// None of these writes finds a point in an empty collection.
fn list_writes() -> Vec<WriteRequest> {
    let selectors = [
        PointSelector::Filter(Filter::default()),
        PointSelector::Ids((0..16).map(PointId::Integer).collect()),
    ];
    let update = create_payload_update();
    let create_writes = |selector: PointSelector| {
        [PointChange::Delete, update.clone()].map(|change| WriteRequest::Change {
            selector: selector.clone(),
            change,
        })
    };
    selectors.into_iter().flat_map(create_writes).collect()
}

async fn assert_writes_are_refused(host: &Host) {
    let writes = (list_writes().into_iter())
        .map(|request| host.run_request(async |node| node.write_points(TARGET, request).await));
    for result in futures::future::join_all(writes).await {
        assert!(
            matches!(&result, Err(Error::Unavailable(text)) if text.contains("being restored")),
            "{result:?}"
        );
    }
}

#[test]
fn write_that_matches_nothing_fails_during_a_restore() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(1);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let failpoints = fixture.hold_failpoints("restore.decide");
        begin_restore(&host, snapshot.to_location()).await;
        wait_for_hit(&failpoints).await;
        assert_writes_are_refused(&host).await;
    });
}

#[test]
fn stale_coordinator_cannot_write_after_a_restore_is_acknowledged() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        // Host 0 also drives the restore, which it cannot do while its map is held.
        let [stale_host, host] = [0, 1].map(|index| fixture.cluster.get_host(index));
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 3).await;
        let decisions = fixture.hold_failpoints("restore.decide");
        let failpoint = (stale_host.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let send_requests = async {
            begin_restore(&host, snapshot.to_location()).await;
            assert_writes_are_refused(&stale_host).await;
        };
        let release_map = async move {
            sleep(Duration::from_secs(2)).await;
            drop(failpoint);
        };
        tokio::join!(send_requests, release_map);
        drop(decisions);
        fixture.cluster.wait_for_convergence().await;
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
    });
}

#[test]
fn collection_that_a_restore_creates_is_never_writable_before_it() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(1);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let id = begin_restore(&host, snapshot.to_location()).await;
        assert_eq!(fixture.cluster.get_collection(TARGET).created_version, id);
    });
}

#[test]
fn shard_that_is_recreated_during_its_restore_is_sealed_again() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 50).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        let name = create_backup(host.clone()).await.unwrap().name;
        Workload::create_collection(cluster, TARGET, SHARD_COUNT, 1).await;
        cluster.wait_for_convergence().await;
        let shards = cluster.get_collection(TARGET).shards.clone();
        let founder = cluster.list_first_shard_hosts(TARGET).remove(0);
        let has_no_replica = |host: &Host| {
            shards
                .iter()
                .all(|shard| host.find_replica(shard.key).is_none())
        };
        let lost_host = cluster
            .list_hosts()
            .into_iter()
            .rfind(has_no_replica)
            .unwrap();
        let failpoint = (founder.machine.get_failpoints()).hold_failpoint("transfer.write_chunk");
        let id = begin_restore(&host, RestoreInput::Backup { name }).await;

        let command = Command::QueueTransfer(TransferRequest {
            global_shard_id: shards[0].key,
            added_node_id: Some(lost_host.get_node_id()),
            removed_node_id: Some(founder.get_node_id()),
            source_node_id: None,
            cause: TransferCause::Rebalance,
        });
        let request = host
            .run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);
        request.await.unwrap();
        sleep(Duration::from_secs(3)).await;
        lost_host.machine.kill_process();
        sleep(Duration::from_secs(3)).await;
        cluster
            .retry_request(|node| async move {
                node.recover_shard(TARGET, ShardId(0), None, true).await
            })
            .await;
        assert_writes_are_refused(&host).await;

        // Only the seal stops a coordinator of an earlier release.
        sleep(Duration::from_secs(3)).await;
        let replica = cluster.list_first_shard_hosts(TARGET)[0].find_replica(shards[0].key);
        assert_eq!(replica.unwrap().get_seal(), Some(id));
        drop(failpoint);
    });
}

/// Backs up `SOURCE`, loses the only replica of shard 0 and recreates it empty. Returns a live host,
/// the backup and the id of a lost point.
async fn recreate_first_shard(simulation: &Simulation) -> (Fixture, Host, RestoreInput, PointId) {
    let fixture = Fixture::start(simulation, 3, 50).await;
    let cluster = &fixture.cluster;
    cluster.set_replication_factor(SOURCE, 1).await;
    cluster.wait_for_convergence().await;
    let collection = cluster.get_collection(SOURCE);
    let lost_id = (fixture.read_points(SOURCE).await.iter())
        .map(|record| record.id)
        .find(|&id| collection.route_point(id).key.shard_id == ShardId(0))
        .unwrap();
    let lost_host = cluster.list_first_shard_hosts(SOURCE).remove(0);
    let host = cluster.get_host((lost_host.index + 1) % 3);
    let name = create_backup(host.clone()).await.unwrap().name;
    lost_host.machine.kill_process();
    sleep(Duration::from_secs(20)).await;
    cluster
        .retry_request(
            |node| async move { node.recover_shard(SOURCE, ShardId(0), None, true).await },
        )
        .await;
    fixture.read_points(SOURCE).await;
    (fixture, host, RestoreInput::Backup { name }, lost_id)
}

fn create_payload_update() -> PointChange {
    PointChange::UpdatePayload(PayloadUpdate::Replace(Payload::default()))
}

async fn change_points(host: &Host, selector: PointSelector, change: PointChange) -> Result<u64> {
    let request = WriteRequest::Change { selector, change };
    host.run_request(async |node| node.write_points(SOURCE, request).await)
        .await
}

#[test]
fn restore_does_not_undo_a_write_by_filter_to_a_recreated_shard() {
    for change in [PointChange::Delete, create_payload_update()] {
        run_simulation(5, async move |simulation| {
            let (_fixture, host, input, _) = recreate_first_shard(&simulation).await;
            let selector = PointSelector::Filter(Filter::default());
            change_points(&host, selector, change).await.unwrap();
            let scope = create_scope(SOURCE, Some(0));
            let result = restore_scope(&host, scope, input, RestoreOptions::default()).await;
            assert_invalid_input(result, "never rolls back");
        });
    }
}

#[test]
fn rejected_write_does_not_block_the_restore_of_a_recreated_shard() {
    run_simulation(5, async |simulation| {
        let (fixture, host, input, lost_id) = recreate_first_shard(&simulation).await;
        let selector = PointSelector::Ids(vec![lost_id]);
        let result = change_points(&host, selector, create_payload_update()).await;
        assert_eq!(result, Err(Error::from_unknown_point(lost_id)));
        let scope = create_scope(SOURCE, Some(0));
        (restore_scope(&host, scope, input, RestoreOptions::default()).await).unwrap();
        assert_eq!(fixture.read_points(SOURCE).await.len(), 50);
    });
}
