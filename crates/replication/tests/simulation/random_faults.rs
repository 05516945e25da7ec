//! Concurrent writes and reads under random crashes, pauses, partitions and disk stalls.
//!
//! Each group is an append-only list of unique values. A history is linearizable if all observed
//! lists are prefixes of the final list, and no operation observes a shorter list than one that had
//! been observed when it started.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Replica, TIMEOUT};

const FAULT_COUNT: usize = 25;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
/// This node holds no replica and allocates the request ids.
const COORDINATOR_INDEX: usize = 5;

struct Workload {
    cluster: Cluster,
    /// Per group, the last value of each list length that a completed operation has observed.
    observations: RefCell<Vec<BTreeMap<usize, u64>>>,
    last_value: Cell<u64>,
    read_count: Cell<usize>,
}

impl Workload {
    fn choose_replica(&self, group_index: usize) -> Replica {
        let founders = &self.cluster.founders[group_index];
        let node_index = founders[self.cluster.simulation.generate_in_range(0..founders.len())];
        self.cluster.get_group_replica(group_index, node_index)
    }

    async fn sleep_randomly(&self, max_ms: u64) {
        sleep(Duration::from_millis(
            self.cluster.simulation.generate_in_range(1..=max_ms),
        ))
        .await;
    }

    fn get_observed_length(&self, group_index: usize) -> usize {
        self.observations.borrow()[group_index]
            .last_key_value()
            .map_or(0, |(length, _)| *length)
    }

    fn record_observation(&self, group_index: usize, length: usize, value: u64) {
        let previous = self.observations.borrow_mut()[group_index].insert(length, value);
        assert!(
            previous.is_none_or(|previous| previous == value),
            "two values at length {length}"
        );
    }

    async fn run_writer(&self, group_index: usize) {
        loop {
            let value = self.last_value.get() + 1;
            self.last_value.set(value);
            let lease = self
                .cluster
                .get_replication(COORDINATOR_INDEX)
                .allocate_request_id();
            let min_length = self.get_observed_length(group_index) + 1;
            let length = loop {
                self.sleep_randomly(20).await;
                let replica = self.choose_replica(group_index);
                let attempt = replica.append_value(Some(lease.get_id()), value);
                if let Ok(Some(Ok(length))) = timeout(ATTEMPT_TIMEOUT, attempt).await {
                    break length;
                }
            };
            assert!(
                length >= min_length,
                "write at length {length}, expected at least {min_length}"
            );
            self.record_observation(group_index, length, value);
        }
    }

    /// Has no timeout, so that reads sent to a paused node are checked when it resumes.
    async fn run_reader(&self, group_index: usize) {
        loop {
            self.sleep_randomly(30).await;
            let min_length = self.get_observed_length(group_index);
            if let Some(Ok(values)) = self.choose_replica(group_index).read_values().await {
                assert!(
                    values.len() >= min_length,
                    "read {} values, expected at least {min_length}",
                    values.len()
                );
                self.read_count.set(self.read_count.get() + 1);
                if let Some(value) = values.last() {
                    self.record_observation(group_index, values.len(), *value);
                }
            }
        }
    }

    async fn inject_fault(&self) {
        let Cluster {
            simulation, nodes, ..
        } = &self.cluster;
        let [node, other_node] =
            [(); 2].map(|()| &nodes[simulation.generate_in_range(0..COORDINATOR_INDEX)]);
        match simulation.generate_in_range(0..16) {
            0 => node.kill_process(),
            1 | 2 => node.cut_power(),
            3 => nodes[..COORDINATOR_INDEX]
                .iter()
                .for_each(|node| node.cut_power()),
            4 | 5 => node.pause_process(),
            6 => simulation.get_network().isolate_nodes([node, other_node]),
            7 => simulation.get_network().block_link(node, other_node),
            8 => simulation.get_network().reset_connections(node, other_node),
            9 => node.get_disk().hold_operation(DiskOperation::Sync),
            _ => self.end_faults().await,
        }
    }

    async fn end_faults(&self) {
        let cluster = &self.cluster;
        cluster.simulation.get_network().heal_partitions();
        for (node_index, node) in cluster.nodes.iter().enumerate() {
            node.get_disk().release_operations();
            node.resume_process();
            if !node.is_running() {
                cluster.restart_node(node_index).await;
            }
        }
        for (group_index, founders) in cluster.founders.iter().enumerate() {
            let get_group =
                |node_index: &usize| cluster.get_group_replica(group_index, *node_index).group;
            for target in founders {
                if get_group(target)
                    .get_status()
                    .required_checkpoint_index
                    .is_some()
                {
                    let source = founders
                        .iter()
                        .max_by_key(|index| get_group(index).get_progress().applied_index);
                    cluster
                        .install_checkpoint(group_index, *source.unwrap(), *target)
                        .await;
                }
            }
        }
    }

    async fn check_final_lists(&self, group_index: usize) {
        let mut lists = BTreeSet::new();
        for node_index in &self.cluster.founders[group_index] {
            let replica = self.cluster.get_group_replica(group_index, *node_index);
            wait_until(TIMEOUT, || replica.group.get_status().has_caught_up).await;
            lists.insert(replica.read_values().await.unwrap().unwrap());
        }
        assert_eq!(lists.len(), 1, "the replicas of group {group_index} differ");
        let values = lists.pop_first().unwrap();
        assert_eq!(
            values.iter().collect::<BTreeSet<_>>().len(),
            values.len(),
            "a value was applied twice"
        );
        for (length, value) in &self.observations.borrow()[group_index] {
            assert_eq!(values.get(length - 1), Some(value));
        }
    }
}

/// Returns the trace hash and the count of successful reads.
async fn run_workload(simulation: Simulation) -> (u64, usize) {
    let founders = vec![
        vec![0, 1, 2],
        vec![2, 3, 4],
        vec![4, 3, 2, 1, 0],
        vec![1, 3],
        vec![0],
    ];
    let group_indexes = 0..founders.len();
    let workload = Workload {
        observations: RefCell::new(vec![BTreeMap::new(); founders.len()]),
        cluster: Cluster::start(simulation.clone(), COORDINATOR_INDEX + 1, founders).await,
        last_value: Cell::new(0),
        read_count: Cell::new(0),
    };
    let list_clients = |count| {
        group_indexes
            .clone()
            .flat_map(move |index| std::iter::repeat_n(index, count))
    };
    let inject_faults = async {
        for _ in 0..FAULT_COUNT {
            workload.sleep_randomly(1500).await;
            workload.inject_fault().await;
        }
    };
    tokio::select! {
        () = inject_faults => {}
        _ = join_all(list_clients(2).map(|index| workload.run_writer(index))) => {}
        _ = join_all(list_clients(3).map(|index| workload.run_reader(index))) => {}
    }
    // The second round installs the checkpoints that the restarted replicas have asked for.
    for _ in 0..2 {
        workload.end_faults().await;
        sleep(TIMEOUT).await;
    }
    for group_index in group_indexes {
        workload.check_final_lists(group_index).await;
    }
    (simulation.get_trace_hash(), workload.read_count.get())
}

/// Set `LIVESHARD_FIRST_SEED` and `LIVESHARD_SEED_COUNT` for other seeds.
#[test]
fn writes_apply_exactly_once_and_reads_are_linearizable() {
    let get_setting =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let seed_count = get_setting("LIVESHARD_SEED_COUNT", 30);
    let seeds = (get_setting("LIVESHARD_FIRST_SEED", 0) as u64..).take(seed_count);
    let read_count: usize = seeds.map(|seed| run_simulation(seed, run_workload).1).sum();
    assert!(
        read_count > 1000 * seed_count,
        "only {read_count} reads succeeded"
    );
}

#[test]
fn a_seed_determines_the_execution() {
    assert_eq!(
        run_simulation(1, run_workload),
        run_simulation(1, run_workload)
    );
}
