//! A removal or a deletion proceeds only if verified copies remain, in every map that may commit.

use std::{path::PathBuf, time::Duration};

use futures::future::join_all;
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, create_write_request};
use liveshard_history::Write;
use liveshard_model::{ClusterVersion, Error, NodeId, PENDING_VERIFICATION_TEXT, Result, Service};
use liveshard_simulator::wait_until;
use tokio::time::{sleep, timeout};

use super::{
    corrupt_wal::corrupt_wal,
    corruption::{corrupt_files_with_magic, start_cluster},
    disk_waits::fetch_waits,
    lost_nodes::{assert_recovery_is_required, recover_without_node},
    majority_loss::stop_hosts,
    *,
};

const NO_SCRUB: Duration = Duration::ZERO;

async fn remove_by_force(host: &Host, node_id: NodeId) -> Result<()> {
    (host.run_request(async move |node| node.remove_node(node_id, true).await)).await
}

async fn assert_wait_requires_recovery(host: &Host, node_id: NodeId, expected_reason: &str) {
    let mut waits = fetch_waits(host).await.into_iter();
    let wait = waits.find(|wait| wait.awaited_peer_id == Some(node_id));
    assert_recovery_is_required(host, node_id, wait.unwrap().remedy, expected_reason).await;
}

#[test]
fn only_replica_that_no_cached_map_has_prevents_a_removal() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        // The third host then has the fewest replicas, and gets the next one.
        Workload::create_collection(&cluster, "pair", 1, 2).await;
        let survivors = cluster.list_first_shard_hosts("pair");
        sleep(GUARANTEE_TIMEOUT).await;
        let cache_writes = Vec::from_iter(
            (survivors.iter())
                .map(|host| (host.machine.get_failpoints()).hold_failpoint("cluster.cache_map")),
        );
        let workload = Workload::create_collection(&cluster, "single", 1, 1).await;
        workload.load_static_points(10).await;
        let holder = cluster.list_first_shard_hosts("single").remove(0);
        assert!(survivors.iter().all(|host| host.index != holder.index));
        stop_hosts(&cluster.list_hosts()).await;
        drop(cache_writes);
        survivors.iter().for_each(Host::restart_process);
        sleep(5 * GUARANTEE_TIMEOUT).await;
        assert!(
            survivors[0]
                .load_map()
                .unwrap()
                .resolve_name("single")
                .is_none()
        );

        assert_wait_requires_recovery(&survivors[0], holder.get_node_id(), "`single`").await;
        holder.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn waiting_voters_do_not_complete_a_removal_that_its_guard_refuses() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        load_collection(&cluster, 3).await;
        let group = cluster.load_latest_map().metadata_group.clone();
        let (voters, others): (Vec<_>, Vec<_>) = (cluster.list_hosts().into_iter())
            .partition(|host| group.find_member(host.get_node_id()).is_some());
        let (coordinator, node_id) = (others[0].clone(), voters[2].get_node_id());
        let submission =
            (coordinator.machine.get_failpoints()).hold_failpoint("cluster.submit_removal");
        voters[2].machine.kill_process();
        let removal = cluster.spawn_task(async move {
            sleep(GUARANTEE_TIMEOUT).await;
            remove_by_force(&coordinator, node_id).await
        });
        submission.wait_for_hits(1).await;
        voters[2].restart_process();
        cluster.wait_for_convergence().await;
        let workload = Workload::create_collection(&cluster, "single", 8, 1).await;
        workload.load_static_points(50).await;
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&voters).await;
        voters[..2].iter().for_each(Host::restart_process);
        sleep(5 * GUARANTEE_TIMEOUT).await;

        drop(submission);
        assert_error_contains(removal.await, "Cannot remove peer");
        sleep(5 * GUARANTEE_TIMEOUT).await;
        assert!(cluster.load_latest_map().is_staying(node_id));
        voters[2].restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn damage_that_no_read_has_found_prevents_a_removal() {
    for is_running in [false, true] {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, NO_SCRUB).await;
            let hosts = cluster.list_hosts();
            let node_id = hosts[2].get_node_id();
            let mut repairs = Vec::new();
            for host in &hosts[..2] {
                repairs.extend(
                    ["transfer.restore_chunk", "transfer.fetch_manifest"]
                        .map(|name| host.machine.get_failpoints().hold_failpoint(name)),
                );
                corrupt_files_with_magic(host, b"LSRECORD");
            }
            if !is_running {
                stop_hosts(&hosts[2..]).await;
            }
            let result = remove_by_force(&hosts[0], node_id).await;
            assert!(matches!(result, Err(Error::InvalidInput(_))), "{result:?}");
            drop(repairs);
            hosts[2].restart_process();
            workload.finish_and_check().await;
            assert_eq!(hosts[2].get_node_id(), node_id);
        });
    }
}

#[test]
fn repeated_removal_finds_the_verification_that_it_has_started() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = start_cluster(&simulation, 3, NO_SCRUB).await;
        let hosts = cluster.list_hosts();
        let (node_id, failpoints) = (hosts[2].get_node_id(), hosts[1].machine.get_failpoints());
        stop_hosts(&hosts[2..]).await;
        let verification = failpoints.hold_failpoint("transfer.verify_on_request");
        let result = remove_by_force(&hosts[0], node_id).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert_error_contains(result, PENDING_VERIFICATION_TEXT);
        let result = recover_without_node(&hosts[0], node_id, false).await;
        assert_error_contains(result, PENDING_VERIFICATION_TEXT);
        assert!(cluster.load_latest_map().is_staying(node_id));

        drop(verification);
        sleep(RECOVERY_TIMEOUT).await;
        let _second_verification = failpoints.hold_failpoint("transfer.verify_on_request");
        remove_by_force(&hosts[0], node_id).await.unwrap();
    });
}

#[test]
fn verification_does_not_count_after_the_node_has_returned() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = start_cluster(&simulation, 3, NO_SCRUB).await;
        let hosts = cluster.list_hosts();
        let (node_id, failpoints) = (hosts[2].get_node_id(), hosts[1].machine.get_failpoints());
        for _ in 0..2 {
            stop_hosts(&hosts[2..]).await;
            let verification = failpoints.hold_failpoint("transfer.verify_on_request");
            let result = remove_by_force(&hosts[0], node_id).await;
            assert_error_contains(result, PENDING_VERIFICATION_TEXT);
            drop(verification);
            hosts[2].restart_process();
            sleep(RECOVERY_TIMEOUT).await;
        }
    });
}

fn list_record_files(host: &Host) -> Vec<PathBuf> {
    let mut paths = corruption::list_files(host, "replicas", true);
    paths.retain(|path| corruption::has_magic(host, path, b"LSRECORD"));
    assert!(!paths.is_empty());
    paths
}

fn has_stored_files(host: &Host, paths: &[PathBuf]) -> bool {
    let disk = host.machine.get_disk();
    let stored_paths = ["replicas", "outdated", "orphaned"].map(|name| disk.list_files(name));
    (paths.iter()).all(|path| (stored_paths.iter().flatten()).any(|other| other.ends_with(path)))
}

/// Returns a stopped host whose replica has been rebuilt, and the hosts of the current replicas.
async fn rebuild_replica(
    simulation: &Simulation,
    version: ClusterVersion,
    host_count: usize,
) -> (TestCluster, Host, Vec<Host>) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        options.cluster.max_cluster_version = version;
        options.scrub_interval = NO_SCRUB;
    })
    .await;
    // This keeps the next collection off the first hosts, which are the metadata voters.
    for index in 1..host_count / 3 {
        Workload::create_collection(&cluster, format!("empty{index}").leak(), 1, 3).await;
    }
    load_collection(&cluster, 3).await;
    sleep(Duration::from_secs(8)).await;
    let host = cluster.list_first_shard_hosts(NAME).remove(2);
    host.machine.kill_process();
    wait_until(RECOVERY_TIMEOUT, || {
        let collection = cluster.get_collection(NAME);
        collection.shards[0]
            .find_member(host.get_node_id())
            .is_none()
    })
    .await;
    sleep(Duration::from_secs(8)).await;
    let holders = cluster.list_first_shard_hosts(NAME);
    (cluster, host, holders)
}

#[test]
fn returning_node_keeps_its_replica_until_another_one_is_verified() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        for has_corrupt_wal in [false, true] {
            println!("{version:?}, has_corrupt_wal {has_corrupt_wal}");
            run_seeds(async |simulation| {
                let (_cluster, host, holders) = rebuild_replica(&simulation, version, 4).await;
                let paths = list_record_files(&host);
                let has_files = || has_stored_files(&host, &paths);
                (holders.iter()).for_each(|holder| corrupt_files_with_magic(holder, b"LSRECORD"));
                if has_corrupt_wal {
                    corrupt_wal(&host);
                }
                for _ in 0..2 {
                    host.restart_process();
                    sleep(Duration::from_secs(60)).await;
                    assert!(has_files());
                }
                let deletion = create_write_request(&Vec::from_iter(STATIC_KEYS), Write::Delete);
                let request =
                    holders[0].run_request(async |node| node.write_points(NAME, deletion).await);
                request.await.unwrap();
                wait_until(RECOVERY_TIMEOUT, || !has_files()).await;
            });
        }
    }
}

#[test]
fn outdated_map_with_a_transfer_permits_no_deletion() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 4, |options| {
            options.scrub_interval = NO_SCRUB;
        })
        .await;
        load_collection(&cluster, 3).await;
        sleep(Duration::from_secs(8)).await;
        let mut holders = cluster.list_first_shard_hosts(NAME);
        let mut hosts = cluster.list_hosts().into_iter();
        let target = hosts.find(|host| holders.iter().all(|holder| holder.index != host.index));
        let (target, host) = (target.unwrap(), holders.remove(2));
        let paths = list_record_files(&host);
        let publication = (host.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let copy = (target.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        let operation = liveshard_model::ShardOperation::Move {
            from_node_id: host.get_node_id(),
            to_node_id: target.get_node_id(),
        };
        let shard_id = liveshard_model::ShardId(0);
        let request = target
            .run_request(async move |node| node.change_shard(NAME, shard_id, operation).await);
        request.await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        simulation.get_network().isolate_nodes([&host.machine]);
        drop(copy);
        sleep(Duration::from_secs(120)).await;
        holders.push(target);
        (holders.iter()).for_each(|holder| corrupt_files_with_magic(holder, b"LSRECORD"));
        // A metadata voter that replays its log also publishes the maps of past transfers.
        drop(publication);
        sleep(GUARANTEE_TIMEOUT).await;
        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(60)).await;
        let shard = &host.load_map().unwrap().resolve_name(NAME).unwrap().shards[0].clone();
        assert!(shard.find_member(host.get_node_id()).is_none());
        assert!(has_stored_files(&host, &paths));
    });
}

#[test]
fn recovery_continues_from_the_replica_of_a_returning_node() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        run_seeds(async |simulation| {
            let (cluster, host, holders) = rebuild_replica(&simulation, version, 9).await;
            stop_hosts(&holders).await;
            host.restart_process();
            sleep(5 * GUARANTEE_TIMEOUT).await;
            let outcome = majority_loss::recover_shard(&host, true).await.unwrap();
            assert_eq!(outcome.source_node_id, Some(host.get_node_id()));
            assert_eq!(
                majority_loss::count_points(&cluster).await,
                STATIC_POINT_COUNT
            );
        });
    }
}

#[test]
fn recovery_continues_from_the_former_replica_with_the_longest_log() {
    run_seeds(async |simulation| {
        let (cluster, older, mut holders) =
            rebuild_replica(&simulation, ClusterVersion::LATEST, 9).await;
        majority_loss::write_unrecorded_point(&holders[0], 0)
            .await
            .unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        // Of two replicas with equal checkpoints, this one has the lower id.
        let newer = holders.remove(0);
        newer.machine.kill_process();
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.get_collection(NAME).shards[0]
                .find_member(newer.get_node_id())
                .is_none()
        })
        .await;
        sleep(Duration::from_secs(8)).await;
        let holders = cluster.list_first_shard_hosts(NAME);
        stop_hosts(&holders).await;
        [&older, &newer].into_iter().for_each(Host::restart_process);
        sleep(5 * GUARANTEE_TIMEOUT).await;
        let outcome = majority_loss::recover_shard(&older, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(newer.get_node_id()));
        assert_eq!(
            majority_loss::count_points(&cluster).await,
            STATIC_POINT_COUNT + 1
        );
    });
}

#[test]
fn recovery_prefers_a_later_term_to_a_longer_log() {
    run_seeds(async |simulation| {
        let (cluster, _, holders) = rebuild_replica(&simulation, ClusterVersion::LATEST, 12).await;
        let key = cluster.get_collection(NAME).shards[0].key;
        let get_group = |host: &Host| host.find_replica(key).unwrap().get_group().clone();
        let (leaders, followers): (Vec<_>, Vec<_>) =
            (holders.into_iter()).partition(|host| get_group(host).get_status().is_leader);
        let (deposed, newer) = (&leaders[0], &followers[0]);
        followers
            .iter()
            .for_each(|host| host.machine.pause_process());
        let writes = (0..20).map(|key| majority_loss::write_unrecorded_point(deposed, key));
        (timeout(Duration::from_millis(200), join_all(writes)).await).ok();
        let deposed_index = get_group(deposed).get_progress().last_index;
        followers
            .iter()
            .chain([deposed])
            .for_each(|host| host.machine.kill_process());
        followers.iter().for_each(Host::restart_process);
        sleep(GUARANTEE_TIMEOUT).await;
        (majority_loss::write_unrecorded_point(newer, 100).await).unwrap();
        for host in [deposed, newer] {
            if host.machine.is_running() {
                assert!(get_group(host).get_progress().last_index < deposed_index);
            }
            host.machine.kill_process();
            wait_until(RECOVERY_TIMEOUT, || {
                (cluster.get_collection(NAME).shards[0].find_member(host.get_node_id())).is_none()
            })
            .await;
            sleep(Duration::from_secs(8)).await;
        }
        stop_hosts(&cluster.list_first_shard_hosts(NAME)).await;
        [deposed, newer].into_iter().for_each(Host::restart_process);
        sleep(5 * GUARANTEE_TIMEOUT).await;
        let outcome = majority_loss::recover_shard(deposed, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(newer.get_node_id()));
        assert_eq!(
            majority_loss::count_points(&cluster).await,
            STATIC_POINT_COUNT + 1
        );
    });
}

#[test]
fn recovery_is_not_repeated_while_its_founder_replays_a_former_replica() {
    run_seeds(async |simulation| {
        let (cluster, host, holders) =
            rebuild_replica(&simulation, ClusterVersion::LATEST, 9).await;
        stop_hosts(&holders).await;
        host.restart_process();
        sleep(5 * GUARANTEE_TIMEOUT).await;
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("recovery.install_copy");
        majority_loss::recover_shard(&host, true).await.unwrap();
        let error = majority_loss::recover_shard(&host, true).await.unwrap_err();
        assert!(error.to_string().contains("still replaying"), "{error}");
        drop(failpoint);
        assert_eq!(
            majority_loss::count_points(&cluster).await,
            STATIC_POINT_COUNT
        );
    });
}

/// Returns a stopped host that has forgotten a write, a running one that missed it, and a stopped one that has it.
async fn roll_back_without_witness(simulation: &Simulation) -> (Workload, [Host; 3]) {
    let cluster = TestCluster::start(simulation, 3).await;
    let workload = load_collection(&cluster, 3).await;
    let [restored, lagging, lost] = [0, 1, 2].map(|index| cluster.get_host(index));
    sleep(GUARANTEE_TIMEOUT).await;
    lagging.machine.cut_power();
    sleep(Duration::from_secs(3)).await;
    let image = restored.machine.get_disk().save_image();
    old_disk::write_key(&workload, &lost).await;
    stop_hosts(&[restored.clone(), lost.clone()]).await;
    restored.machine.get_disk().restore_image(&image);
    lagging.restart_process();
    (workload, [restored, lagging, lost])
}

#[test]
fn disk_that_only_the_lost_node_could_confirm_prevents_its_removal() {
    run_seeds(async |simulation| {
        let (workload, [restored, lagging, lost]) = roll_back_without_witness(&simulation).await;
        // The second process must not take the peers of the first one for evidence.
        for _ in 0..2 {
            restored.restart_process();
            sleep(5 * GUARANTEE_TIMEOUT).await;
            assert_wait_requires_recovery(&lagging, lost.get_node_id(), "may be an old copy").await;
        }
        lost.restart_process();
        workload.finish_and_check().await;
    });
}

/// A known issue; see `journal/bugs/rollback-detection/undetected-rollback-after-removal.md`.
#[test]
#[should_panic(expected = "the count lacks the acknowledged write")]
fn old_disk_beside_an_emptied_one_answers_no_read() {
    run_seeds(async |simulation| {
        let (workload, [restored, lagging, lost]) = roll_back_without_witness(&simulation).await;
        restored.restart_process();
        lost.restart_with_empty_disk();
        sleep(15 * GUARANTEE_TIMEOUT).await;
        let result = workload.count_keys(&lagging, Some(&[0])).await;
        assert_ne!(result, Ok(0), "the count lacks the acknowledged write");
    });
}
