//! The explicit recovery of shards and of the metadata group.

use std::time::Duration;

use itertools::Itertools;
use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, create_collection_request, create_point,
};
use liveshard_history::Write;
use liveshard_model::{
    ClusterOperation, Filter, OperatorService, RecoveryOutcome, Result, Service, ShardId,
    ShardOperation, WriteRequest,
};
use liveshard_node::Exit;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

pub(super) async fn recover_shard(host: &Host, accepts_data_loss: bool) -> Result<RecoveryOutcome> {
    host.run_request(|node| async move {
        node.recover_shard(NAME, ShardId(0), None, accepts_data_loss)
            .await
    })
    .await
}

pub(super) async fn recover_metadata(
    host: &Host,
    accepts_data_loss: bool,
) -> Result<RecoveryOutcome> {
    host.run_request(|node| async move { node.recover_metadata(accepts_data_loss).await })
        .await
}

/// The write is not part of a workload's history, so it may be lost.
pub(super) async fn write_unrecorded_point(host: &Host, key: u64) -> Result<u64> {
    let request = WriteRequest::Upsert(vec![create_point(key, 1)]);
    host.run_request(|node| async move { node.write_points(NAME, request).await })
        .await
}

pub(super) async fn count_points(cluster: &TestCluster) -> u64 {
    cluster
        .retry_request(|node| async move { node.count_points(NAME, Filter::default()).await })
        .await
}

pub(super) async fn stop_hosts(hosts: &[Host]) {
    hosts.iter().for_each(|host| host.machine.cut_power());
    sleep(GUARANTEE_TIMEOUT).await;
}

async fn wait_for_removal(hosts: &[Host]) {
    wait_until(GUARANTEE_TIMEOUT, || {
        hosts
            .iter()
            .all(|host| matches!(host.get_exit(), Some(Ok(Exit::Removed(_)))))
    })
    .await;
}

#[test]
fn recovery_is_refused_with_a_majority_or_without_the_flag() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        stop_hosts(&hosts[2..]).await;
        assert_error_contains(recover_shard(&hosts[0], true).await, "has a majority");
        assert_error_contains(recover_metadata(&hosts[0], true).await, "has a majority");
        stop_hosts(&hosts[1..2]).await;
        let version = cluster.load_latest_map().version;
        assert_error_contains(recover_shard(&hosts[0], true).await, "recover it first");
        assert_error_contains(
            recover_metadata(&hosts[0], false).await,
            "--accept-data-loss",
        );
        assert_eq!(cluster.load_latest_map().version, version);
        hosts[1..].iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn restarted_sole_survivor_recovers_everything_and_the_cluster_regrows() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, mut hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&hosts).await;
        let survivor = hosts.remove(simulation.generate_in_range(0..3));
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;

        assert_eq!(
            recover_metadata(&survivor, true)
                .await
                .unwrap()
                .removed_node_ids
                .len(),
            2
        );
        assert_error_contains(recover_shard(&survivor, false).await, "--accept-data-loss");
        recover_shard(&survivor, true).await.unwrap();
        workload.start_clients(3);
        hosts.iter().for_each(Host::restart_process);
        wait_for_removal(&hosts).await;
        hosts.iter().for_each(Host::restart_with_empty_disk);
        cluster.wait_for_convergence().await;
        workload.finish_and_check().await;
        assert_eq!(cluster.list_first_shard_hosts(NAME).len(), 3);
        assert_eq!(cluster.load_latest_map().metadata_group.voters.len(), 3);
    });
}

/// Stops three replicas of a shard with `replica_count`, and returns the hosts of the others. Only
/// the first of them has the latest writes.
async fn create_lagging_survivors(
    simulation: &Simulation,
    replica_count: u32,
) -> (TestCluster, Workload, Vec<Host>) {
    let cluster = TestCluster::start(simulation, replica_count as usize).await;
    let workload = load_collection(&cluster, replica_count).await;
    let mut hosts = cluster.list_first_shard_hosts(NAME);
    let survivors = hosts.split_off(3);
    let network = simulation.get_network();
    network.isolate_nodes(survivors[1..].iter().map(|host| &host.machine));
    for key in 100..simulation.generate_in_range(101..300) {
        let write = Write::Upsert(workload.allocate_write_id());
        (workload.write_keys(&survivors[0], &[key], write).await).unwrap();
    }
    sleep(GUARANTEE_TIMEOUT).await;
    stop_hosts(&hosts).await;
    network.heal_partitions();
    sleep(2 * GUARANTEE_TIMEOUT).await;
    (cluster, workload, survivors)
}

#[test]
fn lagging_survivors_cannot_outvote_the_most_up_to_date_one() {
    run_seeds(async |simulation| {
        let (cluster, workload, survivors) = create_lagging_survivors(&simulation, 6).await;
        let current = &survivors[0];
        if let Err(error) = recover_metadata(current, true).await {
            assert!(error.to_string().contains("has a majority"), "{error}");
        }
        let replica = current.find_replica(get_global_shard_id(&cluster)).unwrap();
        let replica_id = replica.get_group().get_member().replica_id;
        drop(replica);
        let stalls = Vec::from_iter(survivors[1..].iter().map(|host| {
            let name = format!("replication.send.{replica_id}.{}", host.get_node_id());
            current.machine.get_failpoints().hold_failpoint(&name)
        }));
        let outcome = recover_shard(current, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(current.get_node_id()));
        drop(stalls);
        workload.finish_and_check().await;
    });
}

#[test]
fn shard_continues_from_the_most_up_to_date_survivor() {
    run_seeds(async |simulation| {
        let (_cluster, workload, survivors) = create_lagging_survivors(&simulation, 5).await;
        let (current, lagging) = (&survivors[0], &survivors[1]);
        let (first, second) = tokio::join!(
            recover_metadata(lagging, true),
            recover_metadata(current, true)
        );
        assert_ne!(first.is_ok(), second.is_ok(), "{first:?}, {second:?}");
        let outcome = recover_shard(lagging, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(current.get_node_id()));
        workload.finish_and_check().await;
    });
}

#[test]
fn lost_majority_that_kept_running_cannot_change_the_recovered_cluster() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, mut hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let survivor = hosts.remove(simulation.generate_in_range(0..3));
        simulation.get_network().isolate_nodes([&survivor.machine]);
        sleep(GUARANTEE_TIMEOUT).await;
        let create_collection = async |host: &Host| {
            let request = create_collection_request(1, 1);
            host.run_request(|node| async move { node.create_collection("other", request).await })
                .await
                .unwrap();
            host.load_map()
                .unwrap()
                .resolve_name("other")
                .unwrap()
                .clone()
        };
        let lost_collection = create_collection(&hosts[0]).await;
        // The restarts raise the terms of the old groups above those of the recovered ones.
        for key in 100..104 {
            hosts.iter().for_each(Host::restart_process);
            wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
            write_unrecorded_point(&hosts[0], key).await.unwrap();
        }

        recover_metadata(&survivor, true).await.unwrap();
        recover_shard(&survivor, true).await.unwrap();
        let new_collection = create_collection(&survivor).await;
        assert!(new_collection.id > lost_collection.id);
        assert!(
            new_collection.shards[0].replicas[0].replica_id
                > lost_collection.shards[0].replicas[0].replica_id
        );

        // The lost nodes keep sending to the survivor until they learn of their removal.
        let publications = hosts
            .iter()
            .map(|host| {
                host.machine
                    .get_failpoints()
                    .hold_failpoint("cluster.publish_map")
            })
            .collect_vec();
        simulation.get_network().heal_partitions();
        for key in 200..210 {
            sleep(Duration::from_millis(500)).await;
            workload
                .write_keys(
                    &survivor,
                    &[key],
                    Write::Upsert(workload.allocate_write_id()),
                )
                .await
                .unwrap();
        }
        drop(publications);
        wait_for_removal(&hosts).await;
        workload.finish_and_check().await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 10);
    });
}

#[test]
fn metadata_recovery_resumes_after_a_crash_of_its_founder() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        stop_hosts(&hosts[1..]).await;
        let publication = hosts[0]
            .machine
            .get_failpoints()
            .hold_failpoint("cluster.publish_recovered_map");
        let crash = async {
            publication.wait_for_hits(1).await;
            stop_hosts(&hosts[..1]).await;
        };
        tokio::join!(recover_metadata(&hosts[0], true), crash)
            .0
            .unwrap_err();
        hosts[0].restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_shard(&hosts[0], true).await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn target_of_an_unfinished_transfer_is_a_survivor() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 1).await;
        let sources = cluster.list_first_shard_hosts(NAME);
        let target = cluster.get_host((sources[0].index + 1) % 3);
        let _joint = sources[0]
            .machine
            .get_failpoints()
            .hold_failpoint("transfer.enter_joint");
        let operation = ShardOperation::Move {
            from_node_id: sources[0].get_node_id(),
            to_node_id: target.get_node_id(),
        };
        cluster
            .retry_request(
                |node| async move { node.change_shard(NAME, ShardId(0), operation).await },
            )
            .await;
        wait_until(RECOVERY_TIMEOUT, || {
            target.find_replica(get_global_shard_id(&cluster)).is_some()
        })
        .await;
        stop_hosts(&sources).await;
        let outcome = recover_shard(&target, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(target.get_node_id()));
        workload.finish_and_check().await;
    });
}

#[test]
fn shard_without_a_survivor_is_recreated_empty() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        load_collection(&cluster, 2).await;
        let lost_hosts = cluster.list_first_shard_hosts(NAME);
        stop_hosts(&lost_hosts).await;
        let host = cluster.choose_host();
        assert_error_contains(recover_shard(&host, false).await, "loses all its points");
        let expected = RecoveryOutcome {
            source_node_id: None,
            removed_node_ids: lost_hosts.iter().map(Host::get_node_id).collect(),
        };
        assert_eq!(recover_shard(&host, true).await, Ok(expected));
        write_unrecorded_point(&host, 1).await.unwrap();
        lost_hosts.iter().for_each(Host::restart_process);
        wait_for_removal(&lost_hosts).await;
        cluster.wait_for_convergence().await;
        assert_eq!(
            (
                count_points(&cluster).await,
                cluster.list_first_shard_hosts(NAME).len()
            ),
            (1, 2)
        );
    });
}

#[test]
fn corrupt_only_copy_is_not_replaced_by_an_empty_shard() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 1).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let replica_id = cluster.get_collection(NAME).shards[0].replicas[0].replica_id;
        host.machine
            .get_disk()
            .flip_bit(format!("replicas/{replica_id}/manifest"), 20);
        host.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        assert_error_contains(recover_shard(host, true).await, "are corrupt");
    });
}

#[test]
fn metadata_recovery_adopts_a_decision_that_only_a_shard_has_logged() {
    for is_transfer_cached in [true, false] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 5).await;
            let workload = load_collection(&cluster, 1).await;
            let source = cluster.list_first_shard_hosts(NAME).remove(0);
            let survivors = [cluster.get_host((source.index + 1) % 5), source];
            let [target, source] = &survivors;
            let read_cache = async || {
                sleep(Duration::from_secs(1)).await;
                target
                    .machine
                    .get_disk()
                    .get_file_content("shard-map")
                    .unwrap()
            };
            let mut old_cache = read_cache().await;
            let [completion, retirement] = ["transfer.complete", "transfer.retire"]
                .map(|name| target.machine.get_failpoints().hold_failpoint(name));
            let operation = ShardOperation::Move {
                from_node_id: source.get_node_id(),
                to_node_id: target.get_node_id(),
            };
            cluster
                .retry_request(|node| async move {
                    node.change_shard(NAME, ShardId(0), operation).await
                })
                .await;
            completion.wait_for_hits(1).await;
            if is_transfer_cached {
                old_cache = read_cache().await;
            }
            drop(completion);
            retirement.wait_for_hits(1).await;
            // Only the target has this write.
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(target, &[100], write).await.unwrap();

            assert_ne!(read_cache().await, old_cache);
            for host in &survivors {
                let runtime = host.machine.get_runtime();
                let content = old_cache.clone().into();
                runtime
                    .get_disk()
                    .write_atomically("shard-map".as_ref(), content)
                    .await
                    .unwrap();
            }
            let decided_version = cluster.load_latest_map().version;
            stop_hosts(&cluster.list_hosts()).await;
            drop(retirement);
            survivors.iter().for_each(Host::restart_process);
            sleep(5 * GUARANTEE_TIMEOUT).await;
            assert!(target.load_map().unwrap().version < decided_version);

            recover_metadata(source, true).await.unwrap();
            cluster.wait_for_convergence().await;
            workload.retrieve_keys(source, &[100]).await.unwrap();
            workload.finish_and_check().await;
            assert_eq!(cluster.list_first_shard_hosts(NAME)[0].index, target.index);
        });
    }
}

#[test]
fn survivor_abandons_the_checkpoint_of_a_lost_leader() {
    for is_apply_delayed in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            load_collection(&cluster, 3).await;
            let mut hosts = cluster.list_first_shard_hosts(NAME);
            let survivor = hosts.pop().unwrap();
            sleep(GUARANTEE_TIMEOUT).await;
            survivor.machine.kill_process();
            for key in 100..400 {
                write_unrecorded_point(&hosts[0], key).await.unwrap();
            }
            let failpoints = survivor.machine.get_failpoints();
            let copy = failpoints.hold_failpoint("transfer.sync");
            survivor.restart_process();
            copy.wait_for_hits(1).await;
            stop_hosts(&hosts).await;
            recover_metadata(&survivor, true).await.unwrap();
            // A replica that has not caught up does not cancel its copy.
            let apply = is_apply_delayed.then(|| {
                let group = survivor
                    .find_replica(get_global_shard_id(&cluster))
                    .unwrap()
                    .get_group()
                    .clone();
                let host = survivor.clone();
                cluster.spawn_task(async move {
                    drop(
                        group
                            .subscribe_status()
                            .wait_for(|status| status.is_leader)
                            .await,
                    );
                    host.machine
                        .get_failpoints()
                        .hold_failpoint("replication.apply_batch")
                })
            });
            recover_shard(&survivor, true).await.unwrap();
            if !is_apply_delayed {
                assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
            }
            drop(copy);
            sleep(GUARANTEE_TIMEOUT).await;
            drop(apply);
            write_unrecorded_point(&survivor, 1).await.unwrap();
            survivor.restart_process();
            assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
        });
    }
}

async fn fetch_proposed_recovery(host: &Host) -> Option<String> {
    let overview = host.run_request(async |node| node.get_overview().await);
    Some(overview.await.unwrap().quorum_loss?.remedy?.command)
}

#[test]
fn status_names_each_recovery_in_order() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        stop_hosts(&hosts[2..]).await;
        assert_eq!(fetch_proposed_recovery(&hosts[0]).await, None);
        stop_hosts(&hosts[1..2]).await;
        let command = fetch_proposed_recovery(&hosts[0]).await;
        assert_eq!(command.unwrap(), "liveshard recover metadata");
        recover_metadata(&hosts[0], true).await.unwrap();
        let command = fetch_proposed_recovery(&hosts[0]).await;
        assert_eq!(command.unwrap(), "liveshard recover shard products 0");
        recover_shard(&hosts[0], true).await.unwrap();
        assert_eq!(fetch_proposed_recovery(&hosts[0]).await, None);
        workload.finish_and_check().await;
    });
}

/// Stops the two voters that join host 0, after the group has entered the joint configuration.
async fn stop_new_voters(simulation: &Simulation) -> (TestCluster, Workload) {
    let cluster = TestCluster::start(simulation, 1).await;
    let (workload, founder) = (load_collection(&cluster, 1).await, cluster.get_host(0));
    let completion =
        (founder.machine.get_failpoints()).hold_failpoint("cluster.complete_voter_change");
    let new_hosts = [cluster.add_host(), cluster.add_host()];
    new_hosts.iter().for_each(Host::restart_process);
    completion.wait_for_hits(1).await;
    stop_hosts(&new_hosts).await;
    drop(completion);
    (cluster, workload)
}

#[test]
fn metadata_is_recovered_from_a_joint_configuration_whose_new_voters_are_lost() {
    run_seeds(async |simulation| {
        let (cluster, workload) = stop_new_voters(&simulation).await;
        let founder = cluster.get_host(0);
        let command = fetch_proposed_recovery(&founder).await;
        assert_eq!(command.unwrap(), "liveshard recover metadata");
        recover_metadata(&founder, true).await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn voter_change_aborts_once_its_new_voter_has_been_replaced() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let new_hosts = [cluster.add_host(), cluster.add_host()];
        let fetches = (new_hosts.each_ref())
            .map(|host| (host.machine.get_failpoints()).hold_failpoint("cluster.fetch_checkpoint"));
        new_hosts.iter().for_each(Host::restart_process);
        fetches[0].wait_for_hits(1).await;
        let find_change_id = || Some(cluster.load_latest_map().metadata_group.change.as_ref()?.id);
        let (change_id, node_id) = (find_change_id().unwrap(), new_hosts[0].get_node_id());

        new_hosts[0].restart_with_empty_disk();
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.load_latest_map().is_node_removed(node_id)
        })
        .await;
        wait_until(GUARANTEE_TIMEOUT, || find_change_id() != Some(change_id)).await;
        drop(fetches);
        cluster.wait_for_convergence().await;
    });
}

/// A known issue; see `journal/bugs/monitoring/status-named-no-working-remedy.md`.
#[test]
#[should_panic(expected = "the old voter has not aborted the voter change")]
fn old_voter_aborts_a_joint_configuration_whose_new_voters_are_lost() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = stop_new_voters(&simulation).await;
        sleep(RECOVERY_TIMEOUT).await;
        let group = &cluster.load_latest_map().metadata_group;
        assert_eq!(group.voters.len(), 1);
        assert!(
            group.change.is_none(),
            "the old voter has not aborted the voter change: {group:?}"
        );
    });
}

/// Drains two of five voters while no node caches the map. After a power loss, two of the new voters
/// do not return, but a majority of the voters of the cached map does.
async fn recover_after_uncached_voter_change(simulation: &Simulation, is_completed: bool) {
    let cluster = TestCluster::start(simulation, 5).await;
    let (workload, hosts) = (load_collection(&cluster, 1).await, cluster.list_hosts());
    sleep(GUARANTEE_TIMEOUT).await;
    let hold_failpoints = |name| {
        (hosts.iter())
            .map(|host| host.machine.get_failpoints().hold_failpoint(name))
            .collect_vec()
    };
    let cache_writes = hold_failpoints("cluster.cache_map");
    let completions = match is_completed {
        true => Vec::new(),
        false => hold_failpoints("cluster.complete_voter_change"),
    };
    let shard_host = cluster.list_first_shard_hosts(NAME).remove(0);
    let drained_ids = [1, 2].map(|offset| hosts[(shard_host.index + offset) % 5].get_node_id());
    let drain = ClusterOperation::Drain {
        peer_ids: drained_ids.into(),
    };
    let request = shard_host.run_request(async |node| node.run_operation(drain, false).await);
    request.await.unwrap();
    sleep(GUARANTEE_TIMEOUT).await;
    let map = cluster.load_latest_map();
    assert_eq!(map.metadata_group.change.is_none(), is_completed);
    let new_voters = map.metadata_group.iter_voter_sets().last().unwrap();
    assert_eq!(new_voters.len(), if is_completed { 3 } else { 4 });
    let lost_ids = (new_voters.iter().map(|voter| voter.node_id))
        .filter(|&id| id != shard_host.get_node_id())
        .take(2)
        .collect_vec();
    let mut survivors = hosts.clone();
    survivors.retain(|host| !lost_ids.contains(&host.get_node_id()));
    stop_hosts(&hosts).await;
    drop((cache_writes, completions));
    survivors.iter().for_each(Host::restart_process);
    sleep(10 * GUARANTEE_TIMEOUT).await;

    for host in &survivors {
        let group = host.load_map().unwrap().metadata_group.clone();
        assert_eq!((group.voters.len(), group.change.is_some()), (5, false));
        let command = fetch_proposed_recovery(host).await;
        assert_eq!(command.as_deref(), Some("liveshard recover metadata"));
        // No removal can commit.
        for remedy in (disk_waits::fetch_waits(host).await.into_iter()).flat_map(|wait| wait.remedy)
        {
            assert!(!remedy.command.contains("remove"), "{remedy:?}");
        }
    }
    let outcome = recover_metadata(&shard_host, true).await.unwrap();
    assert_eq!(outcome.removed_node_ids.len(), 2);
    workload.finish_and_check().await;
}

#[test]
fn metadata_is_recovered_from_a_joint_configuration_that_no_cached_map_has() {
    run_seeds(async |simulation| recover_after_uncached_voter_change(&simulation, false).await);
}

#[test]
fn metadata_is_recovered_from_a_completed_voter_change_that_no_cached_map_has() {
    run_seeds(async |simulation| recover_after_uncached_voter_change(&simulation, true).await);
}
