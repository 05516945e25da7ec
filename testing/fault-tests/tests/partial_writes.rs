//! Batches of which some or all shards refuse their parts: after an alias is rebound, on full disks,
//! or without a leader.

use std::time::Duration;

use liveshard_fault_tests::{Host, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_model::{Alias, AliasOperation, Error, Service};
use liveshard_simulator::run_simulation;
use tokio::time::sleep;

const ALIAS_NAME: &str = "current";

async fn bind_alias(host: &Host, collection_name: &str) {
    let operation = AliasOperation::Create(Alias {
        alias_name: ALIAS_NAME.into(),
        collection_name: collection_name.into(),
    });
    host.run_request(|node| async move { node.update_aliases(vec![operation], false).await })
        .await
        .unwrap();
}

fn check_partial_write(is_coordinator_map_held: bool) {
    run_simulation(1, async move |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let old_collection = Workload::create_collection(&cluster, "old", 2, 1).await;
        let new_collection = Workload::create_collection(&cluster, "new", 2, 3).await;
        let shards = &cluster.get_collection("old").shards;
        let [coordinator, delayed_host] = [0, 1].map(|index| {
            cluster
                .find_host(shards[index].replicas[0].node_id)
                .unwrap()
        });
        let operator = cluster.get_host(3 - coordinator.index - delayed_host.index);
        bind_alias(&operator, "old").await;
        cluster.wait_for_convergence().await;

        let failpoints = coordinator.machine.get_failpoints();
        let _failpoint =
            is_coordinator_map_held.then(|| failpoints.hold_failpoint("cluster.publish_map"));
        let network = simulation.get_network();
        network.set_link_latency_ms(&coordinator.machine, &delayed_host.machine, 200..=200);
        let rebind_alias = async {
            sleep(Duration::from_millis(50)).await;
            assert!(old_collection.count_keys(&operator, None).await.unwrap() > 0);
            bind_alias(&operator, "new").await;
        };
        let (alias, keys) = (Workload::new(&cluster, ALIAS_NAME), Vec::from_iter(0..16));
        let (result, ()) = tokio::join!(
            alias.write_keys(&coordinator, &keys, Write::Upsert(1)),
            rebind_alias
        );
        assert!(
            matches!(result, Err(Error::UnknownOutcome(_))),
            "{result:?}"
        );
        assert_eq!(new_collection.count_keys(&operator, None).await, Ok(0));
    });
}

#[test]
fn partly_applied_batch_is_not_repeated_after_a_rebind() {
    check_partial_write(false);
}

#[test]
fn partly_applied_batch_is_not_reported_as_refused_when_the_map_is_late() {
    check_partial_write(true);
}

/// Another program takes all free space, including what the node frees in response.
async fn keep_disk_full(host: Host) {
    let disk = host.machine.get_disk();
    loop {
        disk.set_capacity(Some(disk.get_used_bytes()));
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn batch_on_full_disks_fails_with_disk_full() {
    (0..4).for_each(check_batch_on_full_disks);
}

fn check_batch_on_full_disks(seed: u64) {
    run_simulation(seed, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, "products", 2, 1).await;
        let keys = Vec::from_iter(0..16);
        // A replica cannot be created on a full disk.
        cluster.wait_for_convergence().await;
        let shards = &cluster.get_collection("products").shards;
        let mut fill_tasks = Vec::new();
        for (shard, is_partial) in shards.iter().zip([true, false]) {
            let host = cluster.find_host(shard.replicas[0].node_id).unwrap();
            fill_tasks.push(cluster.spawn_task(keep_disk_full(host.clone())));
            sleep(Duration::from_secs(10)).await;
            let write = Write::Upsert(workload.allocate_write_id());
            let result = workload.write_keys(&host, &keys, write).await;
            assert!(
                matches!(&result, Err(Error::DiskFull(message))
                    if message.contains("may have been applied") == is_partial),
                "{result:?}"
            );
        }
    });
}

#[test]
fn batch_that_no_shard_receives_fails_with_unavailable() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = Workload::create_collection(&cluster, "products", 2, 1).await;
        for shard in &cluster.get_collection("products").shards {
            let host = cluster.find_host(shard.replicas[0].node_id).unwrap();
            host.machine.cut_power();
        }
        sleep(Duration::from_secs(5)).await;
        let (host, keys) = (&cluster.list_running_hosts()[0], Vec::from_iter(0..16));
        let result = workload.write_keys(host, &keys, Write::Upsert(1)).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    });
}
