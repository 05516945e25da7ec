//! The memory of large entries in many groups.

use liveshard_runtime::MemoryConsumer;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, TIMEOUT},
    list_machine::APPLY_FAILPOINT,
};

const GROUP_COUNT: usize = 32;
const ENTRY_BYTES: u64 = 256 << 10;
const MEMORY_BYTES: u64 = 16 << 20;

#[test]
fn returning_node_holds_few_large_entries_at_a_time() {
    run_simulation(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3, vec![vec![0, 1, 2]; GROUP_COUNT]).await;
        let follower = &cluster.nodes[2];
        follower.kill_process();
        follower.set_available_memory_bytes(MEMORY_BYTES);
        let follower_id = cluster.get_replica(2).group.get_member().node_id;
        (cluster.get_replication(0)).set_maintenance_nodes([follower_id].into());
        for group_index in 0..GROUP_COUNT {
            let group = cluster.get_group_replica(group_index, 0).group;
            let command = vec![0; ENTRY_BYTES as usize].into();
            let proposal = async move { group.propose_command(None, command).await };
            cluster.nodes[0].run_task(proposal).await.unwrap();
        }

        // The first process receives the entries, and the second finds them in its WAL.
        let failpoint = follower.get_failpoints().hold_failpoint(APPLY_FAILPOINT);
        for _ in 0..2 {
            let initial_hit_count = failpoint.get_hit_count();
            cluster.restart_node(2).await;
            sleep(TIMEOUT).await;
            let held_bytes = (failpoint.get_hit_count() - initial_hit_count) * ENTRY_BYTES;
            assert!((1..=MEMORY_BYTES / 8).contains(&held_bytes), "{held_bytes}");
        }
        drop(failpoint);
        let has_value = |index| cluster.get_group_replica(index, 2).values.lock().len() == 1;
        wait_until(TIMEOUT, || (0..GROUP_COUNT).all(has_value)).await;
    });
}

#[test]
fn follower_on_a_slow_link_fills_no_more_than_the_memory_of_the_send_queues() {
    const TOTAL_BYTES: usize = 48 << 20;
    for entry_bytes in [32 << 10, 1 << 20] {
        run_simulation(0, async |simulation| {
            let network = simulation.get_network().clone();
            let cluster = Cluster::start(simulation, 3, vec![vec![0, 1, 2]; GROUP_COUNT]).await;
            let get_node_id = |index| cluster.get_replica(index).group.get_member().node_id;
            (cluster.get_replication(0)).set_maintenance_nodes([1, 2].map(get_node_id).into());
            let leader = &cluster.nodes[0];
            leader.set_memory_limit_bytes(MEMORY_BYTES);
            network.set_bandwidth(&cluster.nodes[2], Some(1 << 20));
            let (account, mut max_bytes) = (leader.get_runtime().get_memory_account().clone(), 0);
            let entry_count = TOTAL_BYTES / entry_bytes;
            for group_index in (0..GROUP_COUNT).cycle().take(entry_count) {
                let group = cluster.get_group_replica(group_index, 0).group;
                let command = vec![0; entry_bytes].into();
                let proposal = async move { group.propose_command(None, command).await };
                leader.run_task(proposal).await.unwrap();
                max_bytes = max_bytes.max(account.get_consumer_bytes(MemoryConsumer::SendQueues));
            }
            assert!((8 << 20..MEMORY_BYTES).contains(&max_bytes), "{max_bytes}");

            network.set_bandwidth(&cluster.nodes[2], None);
            sleep(12 * TIMEOUT).await;
            // The small WAL retains few entries for a slow follower.
            for group_index in 0..GROUP_COUNT {
                let status = cluster.get_group_replica(group_index, 2).group.get_status();
                if status.required_checkpoint_index.is_some() {
                    cluster.install_checkpoint(group_index, 0, 2).await;
                }
            }
            let count_values = |index| cluster.get_group_replica(index, 2).values.lock().len();
            wait_until(TIMEOUT, || {
                (0..GROUP_COUNT).map(count_values).sum::<usize>() == entry_count
            })
            .await;
        });
    }
}
