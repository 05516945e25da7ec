//! A shard is recovered from two survivors whose logs diverge as in figure 8 of the Raft paper.

use std::{collections::BTreeMap, time::Duration};

use liveshard_fault_tests::GUARANTEE_TIMEOUT;
use liveshard_model::{Service, ShardId};
use liveshard_simulator::SimulatedNode;
use tokio::time::{sleep, timeout};

use super::{
    majority_loss::{
        count_points, recover_metadata, recover_shard, stop_hosts, write_unrecorded_point,
    },
    *,
};

const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns a survivor with a committed write, and one that lacks it but ends in a later term.
async fn create_divergent_survivors(
    simulation: &Simulation,
    has_later_write: bool,
) -> (TestCluster, [Host; 2]) {
    let cluster = TestCluster::start(simulation, 5).await;
    load_collection(&cluster, 5).await;
    sleep(GUARANTEE_TIMEOUT).await;
    simulation.get_network().set_latency_ms(5..=5);
    let get_group = |host: &Host| {
        host.find_replica(get_global_shard_id(&cluster))
            .unwrap()
            .get_group()
            .clone()
    };
    let remove_leader = async |hosts: &mut Vec<Host>| loop {
        match hosts
            .iter()
            .position(|host| get_group(host).get_status().is_leader)
        {
            Some(index) => break hosts.remove(index),
            None => sleep(Duration::from_millis(1)).await,
        }
    };
    let apply_fault = |hosts: &[Host], fault: fn(&SimulatedNode)| {
        hosts.iter().for_each(|host| fault(&host.machine))
    };

    let mut hosts = cluster.list_hosts();
    let first_leader = remove_leader(&mut hosts).await;
    let follower = hosts.pop().unwrap();
    // The next leader will reach no majority, so its writes must have been admitted before.
    let mut later_writes = BTreeMap::new();
    for host in hosts.iter().filter(|_| has_later_write) {
        let proposals = host.machine.get_failpoints().hold_failpoint("node.propose");
        let writes = [2, 3].map(|key| {
            let host = host.clone();
            cluster.spawn_task(async move { write_unrecorded_point(&host, key).await })
        });
        proposals.wait_for_hits(2).await;
        later_writes.insert(host.index, (proposals, writes));
    }
    let replica_id = get_group(&first_leader).get_member().replica_id;
    let stalls = Vec::from_iter(hosts.iter().map(|host| {
        let name = format!("replication.send.{replica_id}.{}", host.get_node_id());
        first_leader.machine.get_failpoints().hold_failpoint(&name)
    }));
    timeout(WRITE_TIMEOUT, write_unrecorded_point(&first_leader, 1))
        .await
        .unwrap_err();
    first_leader.machine.kill_process();
    follower.machine.kill_process();
    drop(stalls);

    let second_leader = remove_leader(&mut hosts).await;
    apply_fault(&hosts, SimulatedNode::pause_process);
    if let Some((proposals, writes)) = later_writes.remove(&second_leader.index) {
        drop(proposals);
        timeout(WRITE_TIMEOUT, futures::future::join_all(writes))
            .await
            .unwrap_err();
    }
    sleep(WRITE_TIMEOUT).await;
    second_leader.machine.kill_process();
    apply_fault(&hosts, SimulatedNode::kill_process);

    hosts.push(first_leader);
    hosts.iter().for_each(Host::restart_process);
    assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
    stop_hosts(&hosts).await;
    let survivors = [follower, second_leader];
    survivors.iter().for_each(Host::restart_process);
    sleep(GUARANTEE_TIMEOUT).await;
    recover_metadata(&survivors[0], true).await.unwrap();
    (cluster, survivors)
}

#[test]
fn later_term_without_a_write_does_not_replace_a_committed_write() {
    run_seeds(async |simulation| {
        let (cluster, [earlier, later]) = create_divergent_survivors(&simulation, false).await;
        let outcome = recover_shard(&later, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(earlier.get_node_id()));
        cluster.wait_for_convergence().await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
    });
}

#[test]
fn conflicting_writes_require_an_explicit_source() {
    for (source_index, write_count) in [(0, 1), (1, 2)] {
        run_seeds(async |simulation| {
            let (cluster, survivors) = create_divergent_survivors(&simulation, true).await;
            assert_error_contains(recover_shard(&survivors[0], true).await, "--source-peer-id");
            let source_id = Some(survivors[source_index].get_node_id());
            let recovery = survivors[0].run_request(async move |node| {
                node.recover_shard(NAME, ShardId(0), source_id, true).await
            });
            assert_eq!(recovery.await.unwrap().source_node_id, source_id);
            cluster.wait_for_convergence().await;
            assert_eq!(
                count_points(&cluster).await,
                STATIC_POINT_COUNT + write_count
            );
        });
    }
}

#[test]
fn missed_failover_is_no_conflict_for_a_lagging_coordinator() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        load_collection(&cluster, 5).await;
        sleep(GUARANTEE_TIMEOUT).await;
        // The first host is the leader.
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (lagging, current) = (&hosts[1], &hosts[2]);
        stop_hosts(&hosts[..2]).await;
        write_unrecorded_point(current, 1).await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&hosts[3..]).await;
        lagging.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(lagging, true).await.unwrap();
        let outcome = recover_shard(lagging, true).await.unwrap();
        assert_eq!(outcome.source_node_id, Some(current.get_node_id()));
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
    });
}
