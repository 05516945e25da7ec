//! Voter changes.

use liveshard_model::TransferId;
use liveshard_replication::{BarrierError, ChangeStep, ProposeError, Stage};
use liveshard_simulator::wait_until;
use tokio::time::timeout;

use crate::cluster::{Cluster, TIMEOUT, get_member, list_members, run_cluster_test};

async fn enter_joint(cluster: &Cluster, new_voters: &[usize]) {
    if let Some(&target) = new_voters
        .iter()
        .find(|index| !cluster.founders[0].contains(index))
    {
        cluster
            .change_configuration(ChangeStep::AddLearners(vec![get_member(0, target)]))
            .await
            .unwrap();
        cluster.install_checkpoint(0, 0, target).await;
    }
    cluster
        .change_configuration(ChangeStep::EnterJoint(list_members(0, new_voters)))
        .await
        .unwrap();
}

async fn wait_until_finished(cluster: &Cluster, node_index: usize) {
    let get_stage = || {
        cluster
            .get_status(node_index)
            .applied_configuration
            .get_stage(TransferId(1))
    };
    wait_until(TIMEOUT, || get_stage() == Some(Stage::Finished)).await;
}

#[test]
fn each_kind_of_change_completes_and_a_removed_leader_hands_over() {
    let cases: [(usize, &[usize]); 6] = [
        (1, &[1]),
        (1, &[0, 1]),
        (2, &[0]),
        (2, &[1]),
        (3, &[1, 2, 3]),
        (3, &[0, 1, 2, 3]),
    ];
    for (voter_count, new_voters) in cases {
        run_cluster_test(4, voter_count, async |cluster| {
            cluster.append_value(0, 1).await.unwrap();
            enter_joint(cluster, new_voters).await;
            cluster.append_value(0, 2).await.unwrap();
            cluster.set_decision(&[0], new_voters);
            let leader = cluster.wait_for_leader(new_voters).await;
            cluster.append_value(leader, 3).await.unwrap();
            for &node_index in new_voters {
                wait_until_finished(cluster, node_index).await;
                assert_eq!(cluster.read_values(node_index).await, Ok(vec![1, 2, 3]));
            }
            for node_index in (0..voter_count).filter(|index| !new_voters.contains(index)) {
                wait_until_finished(cluster, node_index).await;
                assert_eq!(
                    cluster.read_values(node_index).await,
                    Err(BarrierError::NotServing)
                );
            }
        });
    }
}

#[test]
fn the_decided_voters_finish_without_the_joint_quorum() {
    // The founder count, the new voters, the dead nodes and the decided voters.
    let cases: [(usize, [&[usize]; 3]); 5] = [
        (1, [&[1], &[1], &[0]]),
        (1, [&[1], &[0], &[1]]),
        (1, [&[0, 1], &[1], &[0]]),
        (3, [&[1, 2, 3], &[2, 3], &[0, 1, 2]]),
        (3, [&[1, 2, 3], &[0, 1], &[1, 2, 3]]),
    ];
    for (voter_count, [new_voters, dead_nodes, decided_voters]) in cases {
        run_cluster_test(4, voter_count, async |cluster| {
            enter_joint(cluster, new_voters).await;
            cluster.append_value(0, 1).await.unwrap();
            dead_nodes
                .iter()
                .for_each(|index| cluster.nodes[*index].cut_power());
            let mut survivors = decided_voters.to_vec();
            survivors.retain(|index| !dead_nodes.contains(index));
            assert_eq!(
                cluster.read_values(survivors[0]).await,
                Err(BarrierError::NoQuorum)
            );

            cluster.set_decision(&survivors, decided_voters);
            wait_until_finished(cluster, survivors[0]).await;
            assert_eq!(cluster.read_values(survivors[0]).await, Ok(vec![1]));
        });
    }
}

#[test]
fn an_abort_fences_a_delayed_step() {
    run_cluster_test(2, 2, async |cluster| {
        cluster.set_decision(&[0], &[0, 1]);
        wait_until_finished(cluster, 0).await;
        // The restart discards the decision, so only the log can refuse the step.
        cluster.nodes.iter().for_each(|node| node.kill_process());
        for node_index in 0..2 {
            cluster.restart_node(node_index).await;
        }
        cluster.wait_for_leader(&[0]).await;
        let step = ChangeStep::EnterJoint(list_members(0, &[0]));
        assert_eq!(
            cluster.change_configuration(step).await,
            Err(ProposeError::Superseded)
        );
    });
}

#[test]
fn f20_a_configuration_without_a_live_majority_is_deferred() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.nodes[2].kill_process();
        cluster.append_values(0, 50).await;
        let change = cluster.change_configuration(ChangeStep::EnterJoint(list_members(0, &[0, 2])));
        assert!(timeout(TIMEOUT, change).await.is_err());
        assert_eq!(cluster.append_value(0, 1).await, Ok(51));
    });
}
