use std::time::Duration;

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, Host, TestCluster, Workload, assert_error_contains,
    create_collection_request,
};
use liveshard_model::*;
use liveshard_node::Exit;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

const ALIAS_NAME: &str = "current";
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

fn create_alias_operation(alias_name: &str, collection_name: &str) -> AliasOperation {
    AliasOperation::Create(Alias {
        alias_name: alias_name.into(),
        collection_name: collection_name.into(),
    })
}

async fn bind_alias(host: &Host, collection_name: &str, force: bool) -> Result<()> {
    let operation = create_alias_operation(ALIAS_NAME, collection_name);
    host.run_request(async move |node| node.update_aliases(vec![operation], force).await)
        .await
}

async fn force_deletion(host: &Host) -> Result<()> {
    host.run_request(async |node| node.delete_collection("old", true).await.map(drop))
        .await
}

async fn count_points(host: &Host) -> Result<u64> {
    host.run_request(async |node| node.count_points(ALIAS_NAME, Filter::default()).await)
        .await
}

/// Runs the recovery if the forced removal is refused. Retries, because a node that still counts as
/// reachable is not removed.
async fn force_removal(operator: &Host, host: &Host) {
    let node_id = host.get_node_id();
    let remove_node = || {
        operator.run_request(
            async move |node| match node.remove_node(node_id, true).await {
                Err(Error::InvalidInput(_)) => node.recover_without_node(node_id, true).await,
                result => result,
            },
        )
    };
    let removal = async {
        while remove_node().await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(REFUSAL_TIMEOUT, removal).await.unwrap();
}

/// A metadata voter stays a member until its replacement has committed.
async fn force_removals(operator: &Host, hosts: &[Host]) {
    for host in hosts {
        force_removal(operator, host).await;
        sleep(Duration::from_secs(5)).await;
    }
}

/// Returns the host of the only replica of `old`, and another one.
async fn start_hosts(simulation: &Simulation) -> (Host, Host) {
    let cluster = TestCluster::start(simulation, 3).await;
    let workload = Workload::create_collection(&cluster, "old", 1, 1).await;
    workload.load_static_points(10).await;
    Workload::create_collection(&cluster, "new", 1, 3).await;
    let holder = cluster.list_first_shard_hosts("old").remove(0);
    let operator = cluster.get_host((holder.index + 1) % 3);
    bind_alias(&operator, "old", false).await.unwrap();
    cluster.wait_for_convergence().await;
    (holder, operator)
}

async fn check_refusal_until_removal(holder: &Host, operator: &Host) {
    sleep(Duration::from_secs(15)).await;
    let node_id = holder.get_node_id();
    let results = [
        timeout(REFUSAL_TIMEOUT, bind_alias(operator, "new", true)).await,
        timeout(REFUSAL_TIMEOUT, force_deletion(operator)).await,
    ];
    for result in results {
        assert!(
            matches!(&result, Ok(Err(Error::Unavailable(text)))
                if text.contains(&format!("[{node_id}]")) && text.contains("liveshard remove")),
            "{result:?}"
        );
    }
    let map = operator.load_map().unwrap();
    assert_eq!(map.resolve_name(ALIAS_NAME).unwrap().name, "old");

    holder.machine.kill_process();
    sleep(Duration::from_secs(5)).await;
    let removal =
        operator.run_request(async move |node| node.recover_without_node(node_id, true).await);
    removal.await.unwrap();
    bind_alias(operator, "new", true).await.unwrap();
    force_deletion(operator).await.unwrap();
}

#[test]
fn force_does_not_skip_an_isolated_quorum() {
    run_simulation(1, async |simulation| {
        let (holder, operator) = start_hosts(&simulation).await;
        simulation.get_network().isolate_nodes([&holder.machine]);
        check_refusal_until_removal(&holder, &operator).await;
    });
}

#[test]
fn forced_change_beside_a_hung_disk_is_refused_before_the_rebind_expires() {
    run_simulation(2, async |simulation| {
        let (holder, operator) = start_hosts(&simulation).await;
        holder.machine.get_disk().hold_all_operations();
        check_refusal_until_removal(&holder, &operator).await;
    });
}

#[test]
fn force_skips_a_blocked_shard_once_every_node_has_stored_the_rebind() {
    run_simulation(3, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let operator = cluster.get_host(0);
        Workload::create_collection(&cluster, "new", 1, 3).await;
        let _failpoints: Vec<_> = (cluster.list_hosts().iter())
            .map(|host| (host.machine.get_failpoints()).hold_failpoint("transfer.publish"))
            .collect();
        let request = create_collection_request(1, 3);
        let creation =
            operator.run_request(async |node| node.create_collection("old", request).await);
        creation.await.unwrap();
        bind_alias(&operator, "old", false).await.unwrap();

        let result = bind_alias(&operator, "new", false).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        bind_alias(&operator, "new", true).await.unwrap();
        force_deletion(&operator).await.unwrap();
    });
}

#[test]
fn node_that_is_removed_in_isolation_serves_no_old_name() {
    for delay_ms in [0, 15_000] {
        run_simulation(4, async move |simulation| {
            let (holder, operator) = start_hosts(&simulation).await;
            assert_eq!(count_points(&holder).await, Ok(10));
            simulation.get_network().isolate_nodes([&holder.machine]);
            sleep(Duration::from_millis(delay_ms)).await;
            force_removal(&operator, &holder).await;
            bind_alias(&operator, "new", true).await.unwrap();
            let result = count_points(&holder).await;
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        });
    }
}

/// Separates three of five metadata voters from the other four of seven nodes, which keep the node
/// majority. Returns one of the three, and the four. The first of those has the only replica of the
/// alias's collection.
async fn split_voters_from_node_majority(simulation: &Simulation) -> (Host, Vec<Host>) {
    let cluster = TestCluster::start(simulation, 7).await;
    let workload = Workload::create_collection(&cluster, "old", 1, 1).await;
    workload.load_static_points(10).await;
    Workload::create_collection(&cluster, "new", 1, 7).await;
    let holder = cluster.list_first_shard_hosts("old").remove(0);
    bind_alias(&holder, "old", false).await.unwrap();
    cluster.wait_for_convergence().await;
    let group = cluster.load_latest_map().metadata_group.clone();
    let mut hosts = cluster.list_hosts();
    hosts.sort_by_key(|host| {
        let is_voter = group.find_member(host.get_node_id()).is_some();
        (host.index != holder.index, is_voter)
    });
    let operator = hosts.split_off(4).remove(0);
    (simulation.get_network()).isolate_nodes(hosts.iter().map(|host| &host.machine));
    sleep(Duration::from_secs(5)).await;
    (operator, hosts)
}

#[test]
fn force_is_refused_while_silent_members_may_reach_a_removed_node() {
    run_simulation(6, async |simulation| {
        let (operator, hosts) = split_voters_from_node_majority(&simulation).await;
        // The last member is no majority of any map by itself, but is one with the removed nodes.
        for index in 1..hosts.len() {
            force_removals(&operator, &hosts[index - 1..index]).await;
            let mut silent_ids =
                Vec::from_iter(hosts[index..].iter().map(|host| host.get_node_id().0));
            silent_ids.sort();
            for result in [
                bind_alias(&operator, "new", true).await,
                force_deletion(&operator).await,
            ] {
                assert!(
                    matches!(&result, Err(Error::Unavailable(text))
                        if text.contains(&format!("{silent_ids:?}"))),
                    "{index}: {result:?}"
                );
            }
            assert_eq!(count_points(&hosts[index]).await, Ok(10));
        }

        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(15)).await;
        bind_alias(&operator, "new", true).await.unwrap();
        assert_eq!(count_points(&hosts[3]).await, Ok(0));
    });
}

#[test]
fn forced_change_waits_until_a_removed_node_misses_the_node_majority() {
    for has_member_quorum in [false, true] {
        run_simulation(5, async move |simulation| {
            let (operator, hosts) = split_voters_from_node_majority(&simulation).await;
            force_removals(&operator, &hosts).await;
            // Unbinding `other` also skips the fence of a shard whose replicas are all members.
            let mut operations = vec![create_alias_operation(ALIAS_NAME, "new")];
            if has_member_quorum {
                let request = create_collection_request(1, 1);
                let creation = operator.run_request(async |node| {
                    node.create_collection("blocked", request).await?;
                    (node.update_aliases(vec![create_alias_operation("other", "blocked")], false))
                        .await
                });
                creation.await.unwrap();
                operations.push(create_alias_operation("other", "new"));
            }
            // The fences time out after 20 s, 100 ms after the holder's last heartbeats.
            let _failpoint = (operator.machine.get_failpoints()).hold_failpoint("node.propose");
            let rebind =
                operator.run_request(async |node| node.update_aliases(operations, true).await);
            let isolate_holder = async {
                sleep(Duration::from_millis(19_900)).await;
                assert_eq!(count_points(&hosts[0]).await, Ok(10));
                simulation.get_network().isolate_nodes([&hosts[0].machine]);
            };
            tokio::join!(rebind, isolate_holder).0.unwrap();
            let result = count_points(&hosts[0]).await;
            assert!(
                matches!(result, Err(Error::Unavailable(_))),
                "has_member_quorum={has_member_quorum}: {result:?}"
            );
        });
    }
}

#[test]
fn node_majority_is_not_removed_across_a_split() {
    run_simulation(7, async |simulation| {
        let (operator, hosts) = split_voters_from_node_majority(&simulation).await;
        for node_id in hosts.iter().map(Host::get_node_id) {
            let removal =
                operator.run_request(async move |node| node.remove_node(node_id, true).await);
            assert_error_contains(removal.await, "no node majority");
        }
        bind_alias(&operator, "new", true).await.unwrap_err();
        assert_eq!(count_points(&hosts[0]).await, Ok(10));
        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(15)).await;
        assert_eq!(count_points(&operator).await, Ok(10));
        bind_alias(&operator, "new", true).await.unwrap();
        assert_eq!(count_points(&hosts[0]).await, Ok(0));
    });
}

/// To the recovery, a partitioned node majority looks dead.
#[test]
fn node_majority_that_a_recovery_has_removed_exits_on_contact() {
    run_simulation(7, async |simulation| {
        let (operator, hosts) = split_voters_from_node_majority(&simulation).await;
        let node_id = hosts[0].get_node_id();
        let recovery =
            operator.run_request(async move |node| node.recover_without_node(node_id, false).await);
        assert_error_contains(recovery.await, "no node majority");
        force_removals(&operator, &hosts).await;
        bind_alias(&operator, "new", true).await.unwrap();
        simulation.get_network().heal_partitions();
        let has_exited = |host: &Host| matches!(host.get_exit(), Some(Ok(Exit::Removed(_))));
        wait_until(GUARANTEE_TIMEOUT, || hosts.iter().all(has_exited)).await;
        assert!(operator.is_ready());
        assert_eq!(
            operator
                .load_map()
                .unwrap()
                .resolve_name(ALIAS_NAME)
                .unwrap()
                .name,
            "new"
        );
    });
}

#[test]
fn fence_of_a_recovered_shard_does_not_suffice_beside_its_lost_replica() {
    check_rebind_after_recovery(false);
}

#[test]
fn split_does_not_hide_the_recovery_of_a_shard_from_a_rebind() {
    check_rebind_after_recovery(true);
}

fn check_rebind_after_recovery(splits_shard: bool) {
    run_simulation(7, async move |simulation| {
        let (operator, hosts) = split_voters_from_node_majority(&simulation).await;
        let recovery = operator
            .run_request(async |node| node.recover_shard("old", ShardId(0), None, true).await);
        recovery.await.unwrap();
        sleep(Duration::from_secs(5)).await;
        if splits_shard {
            let split =
                operator.run_request(async |node| node.split_collection("old", 2, false).await);
            split.await.unwrap();
            wait_until(REFUSAL_TIMEOUT, || {
                operator
                    .load_map()
                    .unwrap()
                    .resolve_name("old")
                    .unwrap()
                    .shards
                    .len()
                    == 2
            })
            .await;
        }
        assert_error_contains(
            bind_alias(&operator, "new", false).await,
            "No name was changed",
        );
        assert_eq!(count_points(&hosts[0]).await, Ok(10));
        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(15)).await;
        bind_alias(&operator, "new", false).await.unwrap();
    });
}
