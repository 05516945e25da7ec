//! Elections and handovers. Durations are virtual time.

use std::time::Duration;

use liveshard_model::NodeId;
use liveshard_replication::{BarrierError, HandoverError, ProposeError};
use liveshard_simulator::DiskOperation;
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{TIMEOUT, get_member, run_cluster_test},
    list_machine::APPLY_FAILPOINT,
};

#[test]
fn the_first_founder_leads_although_it_starts_last() {
    run_cluster_test(3, 3, async |cluster| {
        assert_eq!(cluster.get_status(0).term, 1);
        assert_eq!(cluster.append_value(0, 7).await, Ok(1));
        let leader = Some(NodeId(0));
        assert_eq!(
            cluster.append_value(1, 8).await,
            Err(ProposeError::NotLeader { leader })
        );
    });
}

#[test]
fn a_leader_crash_costs_one_term_and_no_timeout() {
    for voter_count in [3, 5] {
        run_cluster_test(voter_count, voter_count, async |cluster| {
            cluster.append_value(0, 7).await.unwrap();
            cluster.nodes[0].kill_process();
            let start_time = Instant::now();
            assert_eq!(cluster.read_values(2).await, Ok(vec![7]));
            // The read can complete without a leader, and the write cannot.
            let leader_index = cluster
                .wait_for_leader(&Vec::from_iter(1..voter_count))
                .await;
            cluster.append_value(leader_index, 8).await.unwrap();
            assert!(
                start_time.elapsed() < Duration::from_millis(80),
                "{:?}",
                start_time.elapsed()
            );
            assert_eq!(cluster.get_status(2).term, 2);
        });
    }
}

#[test]
fn a_stopped_leader_replica_is_replaced_while_its_node_stays_up() {
    run_cluster_test(3, 3, async |cluster| {
        cluster
            .get_replication(0)
            .stop_group(get_member(0, 0).replica_id)
            .await;
        let start_time = Instant::now();
        cluster.wait_for_leader(&[1, 2]).await;
        assert!(start_time.elapsed() < Duration::from_millis(80));
    });
}

#[test]
fn an_isolated_leader_fails_its_proposals_and_returns_without_disruption() {
    run_cluster_test(3, 3, async |cluster| {
        let network = cluster.simulation.get_network();
        network.isolate_nodes([&cluster.nodes[0]]);
        assert_eq!(
            cluster.append_value(0, 1).await,
            Err(ProposeError::UnknownOutcome)
        );
        assert_eq!(
            cluster.append_value(0, 2).await,
            Err(ProposeError::NotLeader { leader: None })
        );
        assert_eq!(cluster.read_values(0).await, Err(BarrierError::NoQuorum));
        let leader = cluster.wait_for_leader(&[1, 2]).await;
        cluster.append_value(leader, 3).await.unwrap();
        sleep(TIMEOUT).await;

        network.heal_partitions();
        sleep(TIMEOUT).await;
        assert_eq!(cluster.read_values(0).await, Ok(vec![3]));
        assert_eq!(cluster.get_status(0).term, 2);
    });
}

#[test]
fn a_follower_that_cannot_reach_the_leader_does_not_depose_it() {
    run_cluster_test(3, 3, async |cluster| {
        let _no_relays = Vec::from_iter(
            (cluster.nodes.iter())
                .map(|node| node.get_failpoints().hold_failpoint("transport.check_link")),
        );
        cluster
            .simulation
            .get_network()
            .block_link(&cluster.nodes[0], &cluster.nodes[1]);
        sleep(TIMEOUT).await;
        assert_eq!(cluster.get_status(1).leader, None);
        assert_eq!(cluster.append_value(0, 1).await, Ok(1));
        assert_eq!(cluster.get_status(0).term, 1);
    });
}

#[test]
fn a_leader_with_a_stalled_disk_commits_and_hands_over() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.nodes[0]
            .get_disk()
            .hold_operation(DiskOperation::Sync);
        assert_eq!(cluster.append_value(0, 1).await, Ok(1));
        let leader = cluster.wait_for_leader(&[1, 2]).await;
        assert_eq!(cluster.append_value(leader, 2).await, Ok(2));
    });
}

#[test]
fn a_leader_with_a_stalled_apply_loop_hands_over_and_the_retry_is_deduplicated() {
    run_cluster_test(3, 3, async |cluster| {
        let _failpoint = cluster.nodes[0]
            .get_failpoints()
            .hold_failpoint(APPLY_FAILPOINT);
        let lease = cluster.get_replication(2).allocate_request_id();
        let outcome = cluster
            .get_replica(0)
            .append_value(Some(lease.get_id()), 7)
            .await;
        assert_eq!(outcome, Some(Err(ProposeError::UnknownOutcome)));
        let leader = cluster.wait_for_leader(&[1, 2]).await;
        let outcome = cluster
            .get_replica(leader)
            .append_value(Some(lease.get_id()), 7)
            .await;
        assert_eq!(outcome, Some(Ok(1)));
        assert_eq!(cluster.read_values(leader).await, Ok(vec![7]));
    });
}

#[test]
fn a_shutdown_handover_leaves_no_unknown_outcome() {
    run_cluster_test(3, 3, async |cluster| {
        let append_until_rejected = async {
            loop {
                if let Err(error) = cluster.append_value(0, 1).await {
                    return error;
                }
            }
        };
        let replication = cluster.get_replication(0);
        let (error, ()) = tokio::join!(append_until_rejected, replication.hand_over_leaderships());
        let leader = cluster.get_status(0).leader.map(|leader| leader.node_id);
        assert!(matches!(leader, Some(NodeId(1 | 2))));
        assert_eq!(error, ProposeError::NotLeader { leader });
    });
}

#[test]
fn f21_leadership_moves_only_to_a_caught_up_voter() {
    run_cluster_test(3, 3, async |cluster| {
        let (group, target) = (cluster.get_replica(0).group, get_member(0, 2).replica_id);
        cluster.get_replication(2).stop_group(target).await;
        cluster.append_values(0, 30).await;
        assert_eq!(
            group.transfer_leadership(Some(target)).await,
            Err(HandoverError)
        );
        assert_eq!(cluster.append_value(0, 1).await, Ok(31));

        cluster.start_replica(0, 2).await;
        assert_eq!(group.transfer_leadership(Some(target)).await, Ok(()));
        assert_eq!(cluster.append_value(2, 1).await, Ok(32));
    });
}

#[test]
fn a_leader_steps_down_when_its_followers_vanish_from_live_nodes() {
    run_cluster_test(3, 3, async |cluster| {
        for node_index in [1, 2] {
            cluster
                .get_replication(node_index)
                .destroy_group(get_member(0, node_index).replica_id)
                .await;
            assert_eq!(cluster.get_replication(node_index).list_stored_groups(), []);
        }
        assert_eq!(
            cluster.append_value(0, 1).await,
            Err(ProposeError::UnknownOutcome)
        );
    });
}
