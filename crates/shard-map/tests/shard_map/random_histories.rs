//! Random interleavings of faults, operator requests and controller passes. `Fixture` checks the
//! invariants after every command, and the limits and F20 after every pass.

use liveshard_model::*;
use liveshard_shard_map::*;
use proptest::{prelude::*, sample::Index};

use crate::fixture::*;

const SHARD_COUNT: usize = 6;

#[derive(Clone, Debug)]
enum Event {
    Join { host_index: usize },
    Fail { is_past_delay: bool },
    Recover,
    Drain(bool),
    Remove { force: bool },
    SetReplicationFactor(u32),
    Move,
    Replicate,
    Drop,
    Abort,
    RunController,
    AdvanceChanges,
}

fn generate_event() -> impl Strategy<Value = Event> {
    prop_oneof![
        1 => (0..10usize).prop_map(|host_index| Event::Join { host_index }),
        2 => any::<bool>().prop_map(|is_past_delay| Event::Fail { is_past_delay }),
        4 => Just(Event::Recover),
        1 => any::<bool>().prop_map(Event::Drain),
        1 => any::<bool>().prop_map(|force| Event::Remove { force }),
        1 => (1..6u32).prop_map(Event::SetReplicationFactor),
        3 => Just(Event::Move),
        1 => Just(Event::Replicate),
        1 => Just(Event::Drop),
        2 => Just(Event::Abort),
        8 => Just(Event::RunController),
        8 => Just(Event::AdvanceChanges),
    ]
}

fn apply_event(fixture: &mut Fixture, event: Event, choices: [Index; 3]) -> Result<()> {
    let node_ids: Vec<_> = fixture.map.nodes.keys().copied().collect();
    let node_id = *choices[0].get(&node_ids);
    let shard_index = choices[1].index(SHARD_COUNT);
    let shard = fixture.get_shard(shard_index);
    let (from_node_id, to_node_id) = (choices[2].get(&shard.replicas).node_id, node_id);
    match event {
        Event::Join { host_index } => {
            let location = create_location(host_index, host_index % 3);
            let join = fixture.create_join(location.clone());
            // A node that a shard's majority needs is replaced only after its forced removal.
            if let Err(error) =
                liveshard_shard_map::apply_command(&fixture.map, &Command::JoinNode(join.clone()))
            {
                assert!(error.to_string().contains("has no majority"), "{error}");
                for node_id in fixture.map.list_predecessors(&join)? {
                    fixture.try_command(Command::RemoveNode {
                        node_id,
                        force: true,
                    })?;
                }
            }
            fixture.join_node(location);
        }
        Event::Fail {
            is_past_delay: true,
        } => fixture.set_downtime(node_id, REBUILD_DELAY),
        Event::Fail {
            is_past_delay: false,
        } => fixture.set_downtime(node_id, BRIEF_DOWNTIME),
        Event::Recover => _ = fixture.observations.unreachable_durations.remove(&node_id),
        Event::Drain(is_draining) => {
            _ = fixture.try_command(Command::SetNodeDraining {
                node_id,
                is_draining,
            })?
        }
        Event::Remove { force } => {
            _ = fixture.try_command(Command::RemoveNode { node_id, force })?
        }
        Event::SetReplicationFactor(factor) => fixture.set_replication_factor(factor),
        Event::Move => {
            _ = fixture.request_operation(
                shard_index,
                ShardOperation::Move {
                    from_node_id,
                    to_node_id,
                },
            )?
        }
        Event::Replicate => {
            _ = fixture.request_operation(
                shard_index,
                ShardOperation::Replicate {
                    from_node_id,
                    to_node_id,
                },
            )?
        }
        Event::Drop => {
            _ = fixture.request_operation(
                shard_index,
                ShardOperation::DropReplica {
                    node_id: from_node_id,
                },
            )?
        }
        Event::Abort => {
            if let Some(transfer) = shard.transfer {
                fixture.try_command(Command::abort_transfer(shard.key, transfer.id, "test"))?;
            }
        }
        Event::RunController => _ = fixture.run_controller(),
        Event::AdvanceChanges => _ = fixture.advance_changes(),
    }
    Ok(())
}

fn check_convergence(events: Vec<(Event, [Index; 3])>) {
    let mut fixture = Fixture::new(7, 3).with_collection(SHARD_COUNT as u32, 3);
    for (event, choices) in events {
        // A random request may be invalid.
        let _ = apply_event(&mut fixture, event, choices);
    }
    let encoded_map = postcard::to_stdvec(&fixture.map).unwrap();
    assert_eq!(
        postcard::from_bytes::<ShardMap>(&encoded_map).unwrap(),
        fixture.map
    );

    fixture.observations = Observations::default();
    for host_index in 10..20 {
        fixture.join_node(create_location(host_index, host_index % 3));
    }
    fixture.run_until_idle();

    let map = &fixture.map;
    let is_active = |replica: &Replica| {
        (map.nodes.get(&replica.node_id)).is_some_and(|node| node.state == NodeState::Active)
    };
    assert!(map.metadata_group.voters.iter().all(is_active));
    let replication_factor = map.collections[&CollectionId(1)].config.replication_factor;
    for shard in map.iter_shards() {
        let removed_count = shard
            .replicas
            .iter()
            .filter(|replica| map.is_node_removed(replica.node_id))
            .count();
        // Only an operator can recover a shard that has lost its majority.
        if 2 * removed_count < shard.replicas.len() {
            let expected_count = shard.replica_count_override.unwrap_or(replication_factor);
            assert_eq!(shard.replicas.len(), expected_count as usize);
            assert!(shard.replicas.iter().all(is_active));
            assert_eq!(map.iter_undecided_transfers(shard.key).count(), 0);
        }
    }
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn the_cluster_converges_once_faults_stop(
        events in prop::collection::vec((generate_event(), any::<[Index; 3]>()), 0..150),
    ) {
        check_convergence(events);
    }
}
