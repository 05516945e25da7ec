//! The memory of large entries in many groups.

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
