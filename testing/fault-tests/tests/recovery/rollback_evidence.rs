//! An old disk serves nothing while another node has, or can have, the evidence of its age (G8).

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, REBUILD_DELAY};
use liveshard_history::Write;
use liveshard_model::{NodeId, OperatorService, QuorumRestriction, Service};
use liveshard_runtime::FileFormat;
use liveshard_wal::{Wal, WalOptions};
use tokio::time::sleep;

use super::{
    joins::reboot_from_image,
    old_disk::{assert_remains_unavailable, write_key},
    removals::{list_free_hosts, request_move},
    *,
};

async fn assert_write_fails(workload: &Workload, host: &Host) {
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(host, &[0], write).await.unwrap_err();
}

/// Returns once `host` has confirmed the node majority for a write. The future completes that write.
async fn admit_write(
    cluster: &TestCluster,
    workload: &Workload,
    host: &Host,
) -> impl Future<Output = ()> + use<> {
    let proposal = host.machine.get_failpoints().hold_failpoint("node.propose");
    let (workload, host) = (workload.clone(), host.clone());
    let write = cluster.spawn_task(async move { write_key(&workload, &host).await });
    proposal.wait_for_hits(1).await;
    async move {
        drop(proposal);
        write.await;
    }
}

async fn assert_status_names_wait(waiting: &Host, awaited: &Host) {
    let overview = waiting.run_request(async |node| node.get_overview().await);
    let waits = overview.await.unwrap().disk_waits;
    let awaited_ids = Vec::from_iter(waits.iter().filter_map(|wait| wait.awaited_peer_id));
    assert_eq!(awaited_ids, [awaited.get_node_id()]);
}

fn restart_with_assumed_disk(host: &Host) {
    host.update_options(|options| options.replication.assumes_current_disk = true);
    host.restart_process();
}

#[test]
fn peers_learn_the_log_position_that_they_missed_in_a_partition() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let (workload, network) = (load_collection(&cluster, 1).await, simulation.get_network());
        let (mut hosts, group) = (
            cluster.list_hosts(),
            &cluster.load_latest_map().metadata_group,
        );
        hosts.sort_by_key(|host| group.find_member(host.get_node_id()).is_none());
        let (founder, isolated, old) = (&hosts[0], &hosts[1..3], &hosts[3]);
        request_move(&cluster.list_first_shard_hosts(NAME)[0], old).await;
        cluster.wait_for_convergence().await;
        let write = admit_write(&cluster, &workload, old).await;
        network.isolate_nodes(isolated.iter().map(|host| &host.machine));
        sleep(GUARANTEE_TIMEOUT / 2).await;
        let image = old.machine.get_disk().save_image();
        write.await;
        sleep(12 * REBUILD_DELAY).await;
        network.heal_partitions();
        sleep(REBUILD_DELAY).await;

        founder.machine.cut_power();
        reboot_from_image(old, &image);
        assert_remains_unavailable(&workload, [&isolated[0]]).await;
    });
}

#[test]
fn sole_voter_waits_for_the_target_of_its_aborted_transfer() {
    for is_rolled_back in [true, false] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 5).await;
            let (workload, network) =
                (load_collection(&cluster, 1).await, simulation.get_network());
            let source = cluster.list_first_shard_hosts(NAME).remove(0);
            let target = list_free_hosts(&cluster).remove(0);
            let joint = (source.machine.get_failpoints()).hold_failpoint("transfer.enter_joint");
            request_move(&source, &target).await;
            joint.wait_for_hits(1).await;
            sleep(GUARANTEE_TIMEOUT).await;
            let write = admit_write(&cluster, &workload, &source).await;
            network.isolate_nodes([&source.machine, &target.machine]);
            let mut image = source.machine.get_disk().save_image();
            drop(joint);
            sleep(GUARANTEE_TIMEOUT / 4).await;
            write.await;
            sleep(2 * REBUILD_DELAY).await;

            source.machine.cut_power();
            if !is_rolled_back {
                image = source.machine.get_disk().save_image();
            }
            network.heal_partitions();
            network.isolate_nodes([&target.machine]);
            reboot_from_image(&source, &image);
            assert_remains_unavailable(&workload, [&source]).await;
            assert_status_names_wait(&source, &target).await;
            network.heal_partitions();
            if is_rolled_back {
                assert_remains_unavailable(&workload, [&target]).await;
                assert!(!target.machine.get_disk().list_files("replicas").is_empty());
            } else {
                workload.finish_and_check().await;
            }
        });
    }
}

#[test]
fn assumed_disk_enforces_its_recorded_restriction() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 3).await;
        let (voters, others) = (
            cluster.list_first_shard_hosts(NAME),
            list_free_hosts(&cluster),
        );
        sleep(GUARANTEE_TIMEOUT).await;
        voters[0].shut_down_node().await.unwrap();
        voters[0].machine.cut_power();
        voters[2].machine.kill_process();
        let metadata_starts = Vec::from_iter((others.iter()).map(|host| {
            host.machine
                .get_failpoints()
                .hold_failpoint("cluster.start_voter")
        }));
        others.iter().for_each(Host::restart_process);
        restart_with_assumed_disk(&voters[0]);
        sleep(GUARANTEE_TIMEOUT).await;
        assert_write_fails(&workload, &voters[1]).await;
        drop(metadata_starts);
        voters[2].restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn orderly_reboot_of_one_of_three_nodes_waits_for_the_dead_one_or_for_its_removal() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let [dead, stopped, intact] = [0, 1, 2].map(|index| cluster.get_host(index));
        sleep(GUARANTEE_TIMEOUT).await;
        dead.machine.cut_power();
        sleep(2 * REBUILD_DELAY).await;
        stopped.shut_down_node().await.unwrap();
        stopped.machine.cut_power();
        stopped.restart_process();
        sleep(REBUILD_DELAY).await;
        assert_write_fails(&workload, &stopped).await;
        assert_status_names_wait(&stopped, &dead).await;
        assert_status_names_wait(&intact, &dead).await;

        let node_id = dead.get_node_id();
        let removal = stopped.run_request(async move |node| node.remove_node(node_id, true).await);
        removal.await.unwrap();
        workload.finish_and_check().await;
    });
}

type HardState = (u64, Option<(u64, u64)>);
const HARD_STATE_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSHARDS",
    version: 2,
};

/// Adds the observed stop of release 0.2.0 to each hard state of the stopped `host`.
async fn write_observed_stop(host: &Host, observer_id: NodeId) {
    let runtime = host.machine.restart_process();
    let task = runtime.clone().spawn_task(async move {
        let wal = Wal::open(&runtime, WalOptions::default()).await.unwrap();
        for replica_id in wal.list_groups() {
            let encoded = wal.get_group_state(replica_id).unwrap().hard_state.unwrap();
            let decoded =
                HARD_STATE_FORMAT.decode_by_version(&encoded, |version, body| match version {
                    1 => Ok((postcard::from_bytes(body)?, Vec::new())),
                    _ => postcard::from_bytes(body),
                });
            let (hard_state, restrictions): (HardState, Vec<QuorumRestriction>) = decoded.unwrap();
            let encoded = HARD_STATE_FORMAT.encode_value(&(
                hard_state,
                restrictions,
                Some((1_u64, observer_id)),
            ));
            let sequence = wal.set_hard_state(replica_id, encoded);
            wal.wait_until_durable(sequence).await;
        }
    });
    task.try_join().await.unwrap();
    host.machine.kill_process();
}

#[test]
fn replica_whose_hard_state_is_lost_repeats_no_term_of_its_log() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        let replica_id = cluster.get_collection(NAME).shards[0].replicas[0].replica_id;
        sleep(GUARANTEE_TIMEOUT).await;
        let mut previous_term = 0;
        for _ in 0..3 {
            let runtime = host.machine.restart_process();
            let wal = Wal::open(&runtime, WalOptions::default()).await.unwrap();
            let hard_state: HardState = (1, None);
            let encoded = HARD_STATE_FORMAT.with_version(1).encode_value(&hard_state);
            wal.wait_until_durable(wal.set_hard_state(replica_id, encoded))
                .await;
            drop(wal);
            host.restart_process();
            sleep(GUARANTEE_TIMEOUT).await;
            write_key(&workload, &host).await;
            let replica = host.find_replica(get_global_shard_id(&cluster)).unwrap();
            let term = replica.get_group().get_status().term;
            assert!(
                term > previous_term,
                "term {term} follows term {previous_term}"
            );
            previous_term = term;
        }
    });
}

#[test]
fn stop_of_release_0_2_0_is_no_evidence_of_a_current_disk() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, network) = (load_collection(&cluster, 3).await, simulation.get_network());
        let [dead, old, observer] = [0, 1, 2].map(|index| cluster.get_host(index));
        sleep(GUARANTEE_TIMEOUT).await;
        old.shut_down_node().await.unwrap();
        write_observed_stop(&old, observer.get_node_id()).await;
        let image = old.machine.get_disk().save_image();

        network.isolate_nodes([&observer.machine]);
        restart_with_assumed_disk(&old);
        sleep(2 * GUARANTEE_TIMEOUT).await;
        write_key(&workload, &dead).await;

        dead.machine.kill_process();
        old.update_options(|options| options.replication.assumes_current_disk = false);
        reboot_from_image(&old, &image);
        network.heal_partitions();
        assert_remains_unavailable(&workload, [&old, &observer]).await;
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn old_disk_waits_for_the_response_of_a_slow_peer() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let (workload, network) = (load_collection(&cluster, 3).await, simulation.get_network());
        let (voters, others) = (
            cluster.list_first_shard_hosts(NAME),
            list_free_hosts(&cluster),
        );
        let (dead, old, lagging, slow) = (&voters[0], &voters[1], &voters[2], &others[0]);
        network.isolate_nodes([&lagging.machine, &others[1].machine]);
        sleep(GUARANTEE_TIMEOUT / 2).await;
        let image = old.machine.get_disk().save_image();
        write_key(&workload, old).await;
        sleep(GUARANTEE_TIMEOUT).await;

        dead.machine.kill_process();
        old.machine.cut_power();
        for host in [lagging, &others[1]] {
            network.reset_connections(&old.machine, &host.machine);
        }
        old.machine.get_disk().restore_image(&image);
        network.heal_partitions();
        network.set_link_latency_ms(&slow.machine, &old.machine, 200..=200);
        sleep(GUARANTEE_TIMEOUT).await;
        // Like a boot record whose directory has since run on another machine.
        restart_with_assumed_disk(old);
        for _ in 0..200 {
            sleep(GUARANTEE_TIMEOUT / 200).await;
            let replica = old.find_replica(get_global_shard_id(&cluster));
            assert!(replica.is_none_or(|replica| replica.get_group().get_status().is_recovering));
        }
    });
}
