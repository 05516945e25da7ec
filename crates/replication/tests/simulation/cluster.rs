//! Simulated nodes that each hold at most one replica of each group.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use liveshard_model::{ClusterId, MapVersion, NodeId, ReplicaId, TransferId};
use liveshard_replication::{
    BarrierError, Change, ChangeStep, Decision, Group, GroupStatus, InitialState, Member,
    ProposeError, Replication, ReplicationOptions, RequestId,
};
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation, wait_until};
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalOptions};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::list_machine::{ListMachine, read_checkpoint, write_checkpoint};

pub const TIMEOUT: Duration = Duration::from_secs(5);
pub const REBUILD_DELAY: Duration = Duration::from_secs(30);
pub const COMMAND_BYTES: usize = 1000;
pub const VOTER_RETENTION_COUNT: u64 = 100;
pub const TRANSFER_RETENTION_COUNT: u64 = 4000;

/// Runs `test` with several seeds on one group, whose founders are the first `voter_count` nodes.
pub fn run_cluster_test(node_count: usize, voter_count: usize, test: impl AsyncFn(&Cluster)) {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            test(&Cluster::start(simulation, node_count, vec![(0..voter_count).collect()]).await)
                .await;
        });
    }
}

pub fn get_member(group_index: usize, node_index: usize) -> Member {
    Member {
        replica_id: ReplicaId((100 * group_index + node_index) as u64),
        node_id: NodeId(node_index as u64),
    }
}

pub fn list_members(group_index: usize, node_indexes: &[usize]) -> Vec<Member> {
    node_indexes
        .iter()
        .map(|node_index| get_member(group_index, *node_index))
        .collect()
}

/// One run of one replica. Its operations execute on its node, and return `None` if that stops.
#[derive(Clone)]
pub struct Replica {
    pub group: Group,
    pub replication: Replication,
    pub values: Arc<Mutex<Vec<u64>>>,
    runtime: liveshard_runtime::Runtime,
}

impl Replica {
    /// Returns the length of the list after `value`.
    pub async fn append_value(
        &self,
        request_id: Option<RequestId>,
        value: u64,
    ) -> Option<Result<usize, ProposeError>> {
        let mut command = value.to_be_bytes().to_vec();
        command.resize(COMMAND_BYTES, 0);
        let group = self.group.clone();
        let proposal = async move {
            group
                .propose_command(request_id, Bytes::from(command))
                .await
        };
        let outcome = self.runtime.spawn_task(proposal).try_join().await?;
        Some(outcome.map(|mut applied| applied.response.get_u64() as usize))
    }

    pub async fn read_values(&self) -> Option<Result<Vec<u64>, BarrierError>> {
        let Self {
            group,
            replication,
            values,
            ..
        } = self.clone();
        let read = async move {
            let outcomes = replication
                .wait_for_read_barrier(&[&group], Instant::now() + TIMEOUT)
                .await;
            outcomes[0].map(|()| values.lock().clone())
        };
        self.runtime.spawn_task(read).try_join().await
    }
}

/// Methods without a group index refer to group 0.
pub struct Cluster {
    pub simulation: Simulation,
    pub nodes: Vec<SimulatedNode>,
    /// The node indexes of each group's founders.
    pub founders: Vec<Vec<usize>>,
    replications: RefCell<BTreeMap<usize, Replication>>,
    replicas: RefCell<BTreeMap<Member, Replica>>,
}

impl Cluster {
    pub async fn start(
        simulation: Simulation,
        node_count: usize,
        founders: Vec<Vec<usize>>,
    ) -> Self {
        let cluster = Self {
            nodes: (0..node_count)
                .map(|index| simulation.add_node(&format!("node{index}")))
                .collect(),
            simulation,
            founders,
            replications: RefCell::default(),
            replicas: RefCell::default(),
        };
        for node_index in (0..node_count).rev() {
            cluster.restart_node(node_index).await;
        }
        let has_caught_up = |replica: &Replica| replica.group.get_status().has_caught_up;
        wait_until(TIMEOUT, || {
            cluster.replicas.borrow().values().all(has_caught_up)
        })
        .await;
        cluster
    }

    pub async fn restart_node(&self, node_index: usize) {
        let runtime = self.nodes[node_index].restart_process();
        let get_address = |index| format!("node{index}:1");
        let peers = (0..self.nodes.len())
            .map(|index| (NodeId(index as u64), get_address(index)))
            .collect();
        let start_replication = async move {
            let transport = Transport::start(runtime.clone(), &get_address(node_index))
                .await
                .unwrap();
            transport.set_identity(ClusterId(1), NodeId(node_index as u64));
            transport.set_peers(peers);
            let wal_options = WalOptions {
                min_file_bytes: 128 << 10,
                max_file_bytes: 128 << 10,
                target_total_bytes: 1 << 20,
            };
            let wal = Wal::open(&runtime, wal_options).await.unwrap();
            let options = ReplicationOptions {
                rebuild_delay: REBUILD_DELAY,
                assumes_current_disk: false,
                voter_retention_bytes: VOTER_RETENTION_COUNT * COMMAND_BYTES as u64,
                transfer_retention_bytes: TRANSFER_RETENTION_COUNT * COMMAND_BYTES as u64,
            };
            Replication::start(runtime, transport, wal, options)
                .await
                .unwrap()
        };
        let replication = self.nodes[node_index].run_task(start_replication).await;
        self.replications
            .borrow_mut()
            .insert(node_index, replication);
        for group_index in 0..self.founders.len() {
            self.start_replica(group_index, node_index).await;
        }
    }

    /// Does nothing if the node is no founder and has no checkpoint.
    pub async fn start_replica(&self, group_index: usize, node_index: usize) {
        let (member, node) = (get_member(group_index, node_index), &self.nodes[node_index]);
        let (runtime, replication) = (node.get_runtime(), self.get_replication(node_index));
        let voters = list_members(group_index, &self.founders[group_index]);
        let (initial_state, values) = match read_checkpoint(&runtime, member.replica_id).await {
            Some(checkpoint) => (
                InitialState::Checkpoint {
                    replication_state: checkpoint.replication_state,
                },
                checkpoint.values,
            ),
            None if voters.contains(&member) => (InitialState::Founding { voters }, Vec::new()),
            None => return,
        };
        let start_group = async move {
            let machine = ListMachine::new(runtime.clone(), member.replica_id, values);
            let values = machine.published_values.clone();
            let group = replication
                .start_group(member, initial_state, machine)
                .await
                .unwrap();
            Replica {
                group,
                replication,
                values,
                runtime,
            }
        };
        let replica = node.run_task(start_group).await;
        self.replicas.borrow_mut().insert(member, replica);
    }

    /// Restarts the target's replica from a new checkpoint of the source's.
    pub async fn install_checkpoint(
        &self,
        group_index: usize,
        source_index: usize,
        target_index: usize,
    ) {
        let source = self.get_group_replica(group_index, source_index);
        source.group.create_checkpoint().await.unwrap();
        let checkpoint =
            read_checkpoint(&source.runtime, source.group.get_member().replica_id).await;
        let replica_id = get_member(group_index, target_index).replica_id;
        self.get_replication(target_index)
            .stop_group(replica_id)
            .await;
        write_checkpoint(
            self.nodes[target_index].get_runtime(),
            replica_id,
            checkpoint.unwrap(),
        )
        .await
        .unwrap();
        self.start_replica(group_index, target_index).await;
    }

    pub fn get_replication(&self, node_index: usize) -> Replication {
        self.replications.borrow()[&node_index].clone()
    }

    pub fn get_group_replica(&self, group_index: usize, node_index: usize) -> Replica {
        self.replicas.borrow()[&get_member(group_index, node_index)].clone()
    }

    pub fn get_replica(&self, node_index: usize) -> Replica {
        self.get_group_replica(0, node_index)
    }

    pub fn get_status(&self, node_index: usize) -> GroupStatus {
        self.get_replica(node_index).group.get_status()
    }

    pub async fn wait_for_leader(&self, node_indexes: &[usize]) -> usize {
        let find_leader = || {
            node_indexes
                .iter()
                .copied()
                .find(|index| self.get_status(*index).is_leader)
        };
        wait_until(TIMEOUT, || find_leader().is_some()).await;
        find_leader().unwrap()
    }

    pub async fn append_value(&self, node_index: usize, value: u64) -> Result<usize, ProposeError> {
        self.get_replica(node_index)
            .append_value(None, value)
            .await
            .unwrap()
    }

    /// Appends `0..value_count` with several proposals in flight.
    pub async fn append_values(&self, node_index: usize, value_count: u64) {
        for values in (0..value_count).collect::<Vec<_>>().chunks(10) {
            let appends = values
                .iter()
                .map(|value| self.append_value(node_index, *value));
            futures::future::try_join_all(appends).await.unwrap();
        }
    }

    pub async fn read_values(&self, node_index: usize) -> Result<Vec<u64>, BarrierError> {
        self.get_replica(node_index).read_values().await.unwrap()
    }

    /// Runs a step of transfer 1 on node 0.
    pub async fn change_configuration(&self, step: ChangeStep) -> Result<(), ProposeError> {
        let change = Change {
            transfer_id: TransferId(1),
            map_version: MapVersion(1),
            step,
        };
        self.get_replica(0).group.change_configuration(change).await
    }

    /// Reports the decision of transfer 1 to the replicas on `node_indexes`.
    pub fn set_decision(&self, node_indexes: &[usize], voter_indexes: &[usize]) {
        for node_index in node_indexes {
            self.get_replica(*node_index).group.set_decision(Decision {
                transfer_id: TransferId(1),
                map_version: MapVersion(2),
                voters: list_members(0, voter_indexes),
            });
        }
    }
}
