//! A map with observations, and a model of the nodes that execute the controller's commands.

use std::{collections::BTreeMap, time::Duration};

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

pub const BRIEF_DOWNTIME: Duration = Duration::from_secs(5);
pub const REBUILD_DELAY: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub map: ShardMap,
    pub observations: Observations,
}

pub fn create_location(host_index: usize, rack_index: usize) -> NodeLocation {
    NodeLocation {
        peer_address: format!("host{host_index}:6335"),
        rack: format!("rack{rack_index}"),
    }
}

pub fn create_request(shard_count: u32, replication_factor: u32) -> CreateCollection {
    CreateCollection {
        vectors: VectorSchema::new(),
        shard_count: Some(shard_count),
        replication_factor: Some(replication_factor),
        tuning: Payload::default(),
    }
}

impl Fixture {
    /// Node `i + 1` runs on host `i` in rack `i % rack_count`.
    pub fn new(node_count: usize, rack_count: usize) -> Self {
        let mut fixture = Self {
            map: ShardMap::new(ClusterId(1), JoinToken(0), create_location(0, 0)),
            observations: Observations::default(),
        };
        for index in 1..node_count {
            fixture.join_node(create_location(index, index % rack_count));
        }
        fixture
    }

    /// Adds the collection `products`.
    pub fn with_collection(mut self, shard_count: u32, replication_factor: u32) -> Self {
        self.create_collection("products", shard_count, replication_factor);
        self.run_until_idle();
        self
    }

    pub fn get_planner(&self) -> Planner<'_> {
        Planner {
            map: &self.map,
            observations: &self.observations,
            policy: ControllerPolicy {
                rebuild_delay: REBUILD_DELAY,
                max_transfers_per_node: 2,
            },
        }
    }

    pub fn try_command(&mut self, command: Command) -> Result<MapVersion> {
        self.map = apply_command(&self.map, &command)?;
        check_invariants(&self.map).unwrap();
        Ok(self.map.version)
    }

    pub fn run_command(&mut self, command: Command) -> MapVersion {
        self.try_command(command).unwrap()
    }

    /// Returns the removal of a running node, planned while all replicas work.
    pub fn plan_forced_removal(&self, node_id: NodeId) -> Command {
        let working_replicas = WorkingReplicas::from_map(&self.map, &[node_id].into(), |_, _| true);
        let force = true;
        Command::RemoveNode { node_id, force }.with_guard(working_replicas)
    }

    pub fn create_join(&self, location: NodeLocation) -> JoinNode {
        JoinNode {
            join_token: JoinToken(self.map.version.0),
            location,
            predecessor_id: None,
            observed_version: self.map.version,
        }
    }

    pub fn join_node(&mut self, location: NodeLocation) -> NodeId {
        let join = self.create_join(location);
        self.run_command(Command::JoinNode(join.clone()));
        self.map.find_node_by_token(join.join_token).unwrap().id
    }

    pub fn create_collection(&mut self, name: &str, shard_count: u32, replication_factor: u32) {
        let request = create_request(shard_count, replication_factor);
        self.run_command(self.get_planner().plan_collection(name, request).unwrap());
    }

    pub fn set_replication_factor(&mut self, replication_factor: u32) {
        self.run_command(Command::UpdateCollection {
            collection_id: CollectionId(1),
            update: UpdateCollection {
                replication_factor: Some(replication_factor),
                tuning_patch: Payload::default(),
            },
        });
    }

    pub fn get_shard(&self, index: usize) -> Shard {
        Shard::clone(&self.map.collections[&CollectionId(1)].shards[index])
    }

    pub fn set_downtime(&mut self, node_id: NodeId, downtime: Duration) {
        self.observations
            .unreachable_durations
            .insert(node_id, downtime);
    }

    /// Reports `condition` for every shard on the node.
    pub fn set_condition(&mut self, node_id: u64, condition: ReplicaCondition) {
        let conditions = self.map.iter_shards().map(|shard| (shard.key, condition));
        (self.observations.replica_conditions).insert(NodeId(node_id), conditions.collect());
    }

    pub fn request_operation(
        &mut self,
        shard_index: usize,
        operation: ShardOperation,
    ) -> Result<MapVersion> {
        self.try_command(
            self.get_planner()
                .plan_operation(self.get_shard(shard_index).key, operation)?,
        )
    }

    pub fn advance_transfer(
        &mut self,
        transfer: &Transfer,
        event: TransferEvent,
    ) -> Result<MapVersion> {
        self.try_command(Command::AdvanceTransfer {
            global_shard_id: transfer.global_shard_id,
            transfer_id: transfer.id,
            event,
        })
    }

    /// Applies one plan, and checks the transfer limits and F20 for each transfer that it starts.
    pub fn run_controller(&mut self) -> usize {
        let planned_version = self.map.version;
        let commands = self.get_planner().plan_commands();
        for command in &commands {
            self.run_command(command.clone());
        }
        let running = self
            .map
            .iter_transfers()
            .filter(|transfer| transfer.is_running())
            .filter(|transfer| {
                transfer.started_version > planned_version
                    || !self.map.is_transfer_suspended(transfer)
            })
            .collect_vec();
        let incoming_counts = running
            .iter()
            .filter_map(|transfer| transfer.added)
            .counts_by(|added| added.node_id);
        let outgoing_counts = running
            .iter()
            .filter_map(|transfer| transfer.source_node_id)
            .counts();
        assert!(
            incoming_counts
                .values()
                .chain(outgoing_counts.values())
                .all(|&count| count <= 2)
        );
        for transfer in running
            .iter()
            .filter(|transfer| transfer.started_version > planned_version)
        {
            let replicas = transfer.compute_new_replicas();
            let live_count = replicas
                .iter()
                .filter(|replica| self.get_planner().is_reachable(replica.node_id))
                .count();
            assert!(2 * live_count > replicas.len(), "{transfer:?}");
        }
        commands.len()
    }

    /// Takes every transfer and the voter change one stage further.
    pub fn advance_changes(&mut self) -> usize {
        let initial_version = self.map.version;
        let select_event = |stage: &TransferStage| match stage {
            TransferStage::Running => TransferEvent::Complete,
            TransferStage::Finishing { .. } => TransferEvent::Retire,
        };
        for transfer in self.map.clone().iter_transfers() {
            self.advance_transfer(transfer, select_event(&transfer.stage))
                .unwrap();
        }
        if let Some(change) = &self.map.metadata_group.change {
            self.run_command(Command::AdvanceVoterChange {
                change_id: change.id,
                event: select_event(&change.stage),
            });
        }
        (self.map.version.0 - initial_version.0) as usize
    }

    pub fn run_until_idle(&mut self) {
        let is_idle = (0..1000).any(|_| self.run_controller() + self.advance_changes() == 0);
        assert!(
            is_idle,
            "the controller still plans commands after 1000 passes"
        );
    }

    pub fn count_replicas(&self) -> BTreeMap<u64, usize> {
        let node_ids = self
            .map
            .iter_shards()
            .flat_map(|shard| shard.list_node_ids());
        node_ids
            .counts_by(|node_id| node_id.0)
            .into_iter()
            .collect()
    }

    pub fn count_racks(&self, replicas: &[Replica]) -> usize {
        let racks = replicas
            .iter()
            .map(|replica| &self.map.nodes[&replica.node_id].location.rack);
        racks.unique().count()
    }
}

pub fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
