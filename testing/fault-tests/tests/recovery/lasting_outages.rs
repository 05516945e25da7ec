//! Outages that the random fault test has found. Each must end by itself, or through the first command
//! that the status proposes. A `should_panic` marks a bug of `docs/known-issues.md`.

use std::{path::Path, time::Duration};

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_model::{ClusterOperation, ClusterOverview, Error, OperatorService};
use liveshard_simulator::{DiskImage, wait_until};
use tokio::time::{sleep, timeout};

use super::{
    majority_loss::{count_points, recover_metadata, stop_hosts, write_unrecorded_point},
    *,
};

async fn fetch_overview(host: &Host) -> ClusterOverview {
    let overview = host.run_request(async |node| node.get_overview().await);
    overview.await.unwrap()
}

/// Returns the first command that the status of `host` proposes.
pub(super) async fn fetch_first_command(host: &Host) -> Option<String> {
    let mut overview = fetch_overview(host).await;
    Some(overview.iter_remedies_mut().next()?.command.clone())
}

/// The former leader stays passive beside the dead voter, so the three others must elect one of themselves.
#[test]
fn uncommitted_entry_of_a_passive_voter_blocks_no_election() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        sleep(GUARANTEE_TIMEOUT).await;
        let overview = fetch_overview(&cluster.get_host(0)).await;
        let leader = (cluster.find_host(overview.metadata_leader_id.unwrap())).unwrap();
        let mut followers = cluster.list_hosts();
        followers.retain(|host| host.index != leader.index);
        let (dead, restarted, observer) = (&followers[0], &followers[1], &followers[2]);
        dead.machine.cut_power();
        sleep(4 * GUARANTEE_TIMEOUT).await;

        let map = cluster.load_latest_map();
        let replica = map.metadata_group.find_member(leader.get_node_id());
        let messages = Vec::from_iter(followers[1..].iter().map(|host| {
            let (replica_id, node_id) = (replica.unwrap().replica_id, host.get_node_id());
            let name = format!("replication.send.{replica_id}.{node_id}");
            leader.machine.get_failpoints().hold_failpoint(&name)
        }));
        let drain = ClusterOperation::Drain {
            peer_ids: [observer.get_node_id()].into(),
        };
        let request = leader.run_request(async |node| node.run_operation(drain, false).await);
        timeout(Duration::from_millis(200), request)
            .await
            .unwrap_err();
        leader.machine.cut_power();
        restarted.machine.kill_process();
        drop(messages);
        sleep(GUARANTEE_TIMEOUT).await;
        [&leader, restarted]
            .into_iter()
            .for_each(Host::restart_process);
        sleep(RECOVERY_TIMEOUT).await;
        let overview = fetch_overview(observer).await;
        assert!(
            overview.metadata_leader_id.is_some() && overview.disk_waits.is_empty(),
            "{overview:?}"
        );
    });
}

/// Drains the metadata leader. All nodes stop `delay` after it has begun to decide its replacement, and
/// another voter loses its disk.
async fn crash_during_voter_change(simulation: &Simulation, delay: Duration) -> Host {
    let cluster = TestCluster::start(simulation, 4).await;
    sleep(GUARANTEE_TIMEOUT).await;
    let leader_id = fetch_overview(&cluster.get_host(0))
        .await
        .metadata_leader_id;
    let leader = cluster.find_host(leader_id.unwrap()).unwrap();
    let mut followers = Vec::from_iter(
        (cluster.load_latest_map().metadata_group.voters.iter())
            .filter_map(|voter| cluster.find_host(voter.node_id)),
    );
    followers.retain(|host| host.index != leader.index);
    let completion =
        (leader.machine.get_failpoints()).hold_failpoint("cluster.complete_voter_change");
    let drain = ClusterOperation::Drain {
        peer_ids: [leader.get_node_id()].into(),
    };
    let request = leader.run_request(async |node| node.run_operation(drain, false).await);
    request.await.unwrap();
    completion.wait_for_hits(1).await;
    let mut new_voters = cluster.list_hosts();
    new_voters.retain(|host| {
        host.index != leader.index && followers.iter().all(|voter| voter.index != host.index)
    });
    new_voters[0].machine.kill_process();
    drop(completion);
    sleep(delay).await;
    (followers.iter()).for_each(|host| host.machine.cut_power());
    let mut survivors = cluster.list_hosts();
    survivors.retain(|host| host.index != followers[0].index);
    survivors.iter().for_each(Host::restart_process);
    sleep(2 * GUARANTEE_TIMEOUT).await;
    followers[0].restart_with_empty_disk();
    sleep(2 * REBUILD_DELAY).await;
    leader
}

/// The final configuration is only in the log of the leader that it removes.
#[test]
fn status_names_a_remedy_after_a_crash_during_a_voter_change() {
    for delay_ms in 0..12 {
        run_seeds(async |simulation| {
            let host =
                crash_during_voter_change(&simulation, Duration::from_millis(delay_ms)).await;
            let mut overview = fetch_overview(&host).await;
            assert!(
                overview.is_available() || overview.iter_remedies_mut().next().is_some(),
                "the status names no remedy: {overview:?}"
            );
        });
    }
}

/// An announced removal of the founder has not committed, so the other survivor ignores its maps.
#[test]
fn survivor_that_ignores_the_founder_receives_the_recovered_map() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let hosts = cluster.list_hosts();
        let (founder, survivor) = (&hosts[0], &hosts[1]);
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&hosts[2..]).await;
        let runtime = survivor.machine.get_runtime();
        let (disk, directory) = (runtime.get_disk(), Path::new("metadata/ignored-peers"));
        disk.create_directory(directory).await.unwrap();
        let path = directory.join(founder.get_node_id().to_string());
        disk.create_file(&path).await.unwrap();
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(founder, true).await.unwrap();
        sleep(RECOVERY_TIMEOUT).await;
        assert!(
            survivor.load_map().unwrap().nodes.len() == 2,
            "a survivor has not received the recovered map"
        );
        assert!(fetch_overview(survivor).await.is_available());
    });
}

/// Host 1 needs a checkpoint, and host 0, the only other current one, loads slowly after a reboot. Host 2
/// confirms that disk and loses power. `after_power_loss` runs before the replica of host 0 has loaded.
async fn lose_witness_during_a_load(
    simulation: &Simulation,
    after_power_loss: impl AsyncFnOnce(&Host, &DiskImage),
) -> (TestCluster, Workload) {
    let cluster = TestCluster::start(simulation, 3).await;
    let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
    let [rebooted, lagging, witness] = [0, 1, 2].map(|index| &hosts[index]);
    let image = witness.machine.get_disk().save_image();
    lagging.machine.cut_power();
    for key in 0..400 {
        let write = async |_| write_unrecorded_point(rebooted, FIRST_STATIC_KEY + key).await;
        cluster.retry_on_hosts(write).await;
    }
    let copy = (lagging.machine.get_failpoints()).hold_failpoint("transfer.write_chunk");
    lagging.restart_process();
    copy.wait_for_hits(1).await;
    let opening = (rebooted.machine.get_failpoints()).hold_failpoint("transfer.open_replica");
    rebooted.machine.cut_power();
    rebooted.restart_process();
    sleep(2 * GUARANTEE_TIMEOUT).await;
    // Another node becomes the metadata leader first, because a join during an election is accepted.
    witness.machine.cut_power();
    sleep(Duration::from_secs(1)).await;
    after_power_loss(witness, &image).await;
    drop((opening, copy));
    sleep(RECOVERY_TIMEOUT).await;
    (cluster, workload)
}

#[test]
fn confirmed_disk_serves_after_its_witness_is_rolled_back() {
    run_seeds(async |simulation| {
        let roll_back = async |witness: &Host, image: &DiskImage| {
            joins::reboot_from_image(witness, image);
            wait_until(RECOVERY_TIMEOUT, || witness.find_node_id().is_none()).await;
        };
        let (cluster, workload) = lose_witness_during_a_load(&simulation, roll_back).await;
        let rebooted = cluster.get_host(0);
        let result = workload.count_keys(&rebooted, None).await;
        let overview = fetch_overview(&rebooted).await;
        assert!(result.is_ok(), "the shard has no leader: {overview:?}");
        cluster.wait_for_equal_replicas().await;
        assert_eq!(count_points(&cluster).await, 400);
    });
}

#[test]
fn removal_of_a_dead_witness_is_accepted_beside_a_replica_that_needs_a_checkpoint() {
    run_seeds(async |simulation| {
        let (cluster, _) = lose_witness_during_a_load(&simulation, async |_, _| {}).await;
        disk_waits::run_proposed_removals(&cluster.get_host(0), 1).await;
        assert_eq!(count_points(&cluster).await, 400);
    });
}

#[test]
fn status_reports_a_node_whose_points_fill_its_memory() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::new(&simulation, 3);
        (cluster.get_host(2).machine).set_available_memory_bytes(256 << 10);
        cluster.start_hosts(|_| {}).await;
        Workload::create_collection(&cluster, NAME, 1, 3).await;
        let (host, mut keys) = (cluster.get_host(0), 0..100_000);
        let nodes = fetch_overview(&host).await.nodes;
        assert!(nodes.iter().all(|node| !node.is_memory_full));
        while !matches!(
            write_unrecorded_point(&host, keys.next().unwrap()).await,
            Err(Error::DiskFull(_))
        ) {}
        sleep(GUARANTEE_TIMEOUT).await;
        let (overview, full_id) = (
            fetch_overview(&host).await,
            cluster.get_host(2).get_node_id(),
        );
        let full_nodes = overview.nodes.iter().filter(|node| node.is_memory_full);
        assert_eq!(
            Vec::from_iter(full_nodes.map(|node| node.peer_id)),
            [full_id]
        );
        let warnings = overview.list_warnings().into_iter();
        let expected_message = format!("full on peers {full_id}, whose shards refuse new points");
        assert_eq!(
            Vec::from_iter(warnings.map(|warning| (warning.label, warning.message))),
            [("Memory", expected_message)]
        );
    });
}
