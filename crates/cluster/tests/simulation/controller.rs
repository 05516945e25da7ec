//! The controller loop. The tests take the part of the nodes that execute transfers.

use liveshard_model::*;
use liveshard_shard_map::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::{Instant, sleep};

use crate::harness::*;

async fn wait_for_transfer(host: &Host) -> Transfer {
    let find_transfer = || host.load_map().iter_transfers().next().cloned();
    wait_until(TIMEOUT, || find_transfer().is_some()).await;
    find_transfer().unwrap()
}

async fn end_transfer(host: &Host, transfer: &Transfer, decision: TransferEvent) {
    for event in [decision, TransferEvent::Retire] {
        let command = Command::AdvanceTransfer {
            global_shard_id: transfer.global_shard_id,
            transfer_id: transfer.id,
            event,
        };
        host.submit_command(command).await.unwrap();
    }
}

#[test]
fn the_replicas_of_a_dead_metadata_leader_are_rebuilt_after_the_delay() {
    run_simulation(1, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 6).await;
        let hosts = harness.list_hosts_by_role().await;
        let (dead_id, observer) = (hosts[0].get_node_id(), hosts[5]);
        observer.create_collection("products").await.unwrap();
        hosts[0].node.cut_power();
        let failure_time = Instant::now();
        for _ in 0..3 {
            let transfer = wait_for_transfer(observer).await;
            assert!(failure_time.elapsed().abs_diff(REBUILD_DELAY) < REBUILD_DELAY / 10);
            assert_eq!(transfer.removed.unwrap().node_id, dead_id);
            end_transfer(observer, &transfer, TransferEvent::Complete).await;
        }
        wait_until(TIMEOUT, || {
            !observer.load_map().nodes[&dead_id].is_counted_in_majority
        })
        .await;
        harness.wait_for_convergence().await;

        hosts[0].restart_process();
        let map = harness.wait_for_convergence().await;
        assert_eq!(map.iter_node_members(dead_id).count(), 0);
    });
}

#[test]
fn a_failing_rebuild_is_retried_with_exponential_backoff() {
    run_simulation(2, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3).await;
        let host = &harness.hosts[0];
        let request = CreateCollection {
            shard_count: Some(1),
            ..create_request()
        };
        host.run_request(|cluster| async move {
            cluster
                .create_collection("products", request, async |_| Ok(()))
                .await
        })
        .await
        .unwrap();
        let global_shard_id = host.load_map().iter_shards().next().unwrap().key;
        let report = liveshard_cluster::ReplicaReport {
            size_bytes: 0,
            condition: ReplicaCondition::Healthy,
        };
        for host in &harness.hosts[..2] {
            (host.get_cluster())
                .set_report_source(move || [(global_shard_id, report)].into(), Default::default);
        }
        harness.hosts[2].restart_with_empty_disk();
        for expected_delay_s in [0, 1, 2, 4, 8] {
            let start_time = Instant::now();
            let transfer = wait_for_transfer(host).await;
            assert_eq!(
                start_time.elapsed().as_secs_f64().round() as u64,
                expected_delay_s
            );
            let reason = "injected failure".into();
            end_transfer(host, &transfer, TransferEvent::Abort { reason }).await;
        }
    });
}

#[test]
fn an_abandoned_rebind_is_aborted() {
    run_simulation(3, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 1).await;
        let host = &harness.hosts[0];
        host.create_collection("products").await.unwrap();
        let names = vec!["products".into()];
        host.submit_command(Command::BeginRebind { names })
            .await
            .unwrap();
        sleep(REBUILD_DELAY).await;
        assert!(host.load_map().is_rebind_pending(CollectionId(1)));
        wait_until(TIMEOUT, || host.load_map().pending_rebinds.is_empty()).await;
    });
}

#[test]
fn a_move_is_admitted_by_the_reported_disk_space() {
    run_simulation(4, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 4).await;
        let host = &harness.hosts[0];
        host.create_collection("products").await.unwrap();
        let shard = host
            .load_map()
            .iter_node_members(NodeId(1))
            .next()
            .unwrap()
            .1
            .clone();
        let global_shard_id = shard.key;
        let report = liveshard_cluster::ReplicaReport {
            size_bytes: 1_000_000_000,
            condition: ReplicaCondition::Healthy,
        };
        for host in &harness.hosts {
            host.get_cluster()
                .set_report_source(move || [(global_shard_id, report)].into(), Default::default);
        }
        let target = (harness.hosts.iter())
            .find(|host| shard.find_replica(host.get_node_id()).is_none())
            .unwrap();
        let operation = ShardOperation::Move {
            from_node_id: NodeId(1),
            to_node_id: target.get_node_id(),
        };
        let request_move = || {
            host.run_request(|cluster| async move {
                cluster.change_shard(global_shard_id, operation).await
            })
        };

        target.node.get_disk().set_capacity(Some(1_000_000_000));
        let message = request_move().await.unwrap_err().to_string();
        assert!(message.contains("requires 1100000000 bytes"), "{message}");
        target.node.get_disk().set_capacity(Some(2_000_000_000));
        request_move().await.unwrap();
        let transfer = wait_for_transfer(host).await;

        let map = host.load_map();
        let info = host
            .get_cluster()
            .get_collection_cluster_info(&map, &map.collections[&CollectionId(1)]);
        assert_eq!(info.transfers[0].transfer_id, transfer.id);
        let recovering = info
            .replicas
            .iter()
            .filter(|replica| replica.state == ReplicaState::Recovery);
        assert!(
            recovering
                .map(|replica| replica.node_id)
                .eq([target.get_node_id()])
        );
    });
}
