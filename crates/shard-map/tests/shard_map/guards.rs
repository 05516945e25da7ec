//! Commands that were planned before a removal, and apply after it.

use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

fn try_guarded(fixture: &mut Fixture, command: Command) -> Result<MapVersion> {
    fixture.try_command(command.with_guard(WorkingReplicas::default()))
}

/// Also asserts that the command of earlier releases keeps its effect.
fn assert_only_guard_refuses(fixture: &mut Fixture, command: Command) {
    apply_command(&fixture.map, &command).unwrap();
    try_guarded(fixture, command).unwrap_err();
}

fn start_transfer(
    fixture: &mut Fixture,
    operation: ShardOperation,
) -> impl Fn(TransferEvent) -> Command + use<> {
    fixture.request_operation(0, operation).unwrap();
    fixture.run_controller();
    let transfer = fixture.get_shard(0).transfer.unwrap();
    move |event| Command::AdvanceTransfer {
        global_shard_id: transfer.global_shard_id,
        transfer_id: transfer.id,
        event,
    }
}

#[test]
fn join_is_refused_once_an_observed_replica_is_removed() {
    let mut fixture = Fixture::new(6, 1).with_collection(1, 5);
    let ids = fixture.get_shard(0).list_node_ids();
    let guard = WorkingReplicas::from_map(&fixture.map, &[ids[0]].into(), |id, _| id != ids[1]);
    let join = fixture.create_join(fixture.map.nodes[&ids[0]].location.clone());
    let command = Command::JoinNode(join).with_guard(guard);
    apply_command(&fixture.map, &command).unwrap();
    fixture.run_command(fixture.plan_forced_removal(ids[2]));
    fixture.try_command(command).unwrap_err();
}

#[test]
fn drop_does_not_complete_to_voters_without_a_staying_majority() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
    let ids = fixture.get_shard(0).list_node_ids();
    let create_command = start_transfer(
        &mut fixture,
        ShardOperation::DropReplica { node_id: ids[0] },
    );
    fixture.run_command(fixture.plan_forced_removal(ids[1]));
    assert_only_guard_refuses(&mut fixture, create_command(TransferEvent::Complete));
}

#[test]
fn completed_move_keeps_its_last_copy() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 1);
    let (from_node_id, to_node_id) = (fixture.get_shard(0).list_node_ids()[0], NodeId(5));
    let create_command = start_transfer(
        &mut fixture,
        ShardOperation::Move {
            from_node_id,
            to_node_id,
        },
    );
    let removal = fixture.plan_forced_removal(to_node_id);
    try_guarded(&mut fixture, create_command(TransferEvent::Complete)).unwrap();
    fixture.try_command(removal).unwrap_err();
    fixture.run_command(Command::RemoveLostNodes(vec![to_node_id]));
    assert_only_guard_refuses(&mut fixture, create_command(TransferEvent::Retire));
}

#[test]
fn recovery_does_not_continue_on_a_removed_survivor() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
    let shard = fixture.get_shard(0);
    fixture.run_command(fixture.plan_forced_removal(shard.replicas[0].node_id));
    let command = Command::RecoverShard {
        source: RecoverySource::Survivors(vec![shard.replicas[0]]),
        expected_shard: shard.into(),
    };
    assert_only_guard_refuses(&mut fixture, command);
}

#[test]
fn unforced_removal_keeps_the_holder_of_a_new_snapshot() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 1);
    let (node_id, name) = (NodeId(5), "snapshot".to_owned());
    let id = fixture.run_command(
        SnapshotCommand::BeginSnapshot {
            name: name.clone(),
            owner_node_id: node_id,
        }
        .into(),
    );
    let publication = SnapshotPublication {
        scope: SnapshotScope {
            collection_name: "products".into(),
            shard_id: None,
        },
        info: SnapshotInfo {
            name,
            creation_time: Default::default(),
            size_bytes: 0,
            checksum: String::new(),
        },
        contents: SnapshotContents {
            index: Default::default(),
            location: FileLocation::Snapshot {
                id,
                holder_ids: [(ShardId(0), node_id)].into(),
            },
        },
    };
    fixture.run_command(SnapshotCommand::PublishSnapshot { id, publication }.into());
    let force = false;
    assert_only_guard_refuses(&mut fixture, Command::RemoveNode { node_id, force });
}

#[test]
fn restore_and_operator_transfer_exclude_each_other() {
    for first_index in 0..2 {
        let mut fixture = Fixture::new(3, 1).with_collection(1, 3);
        let transfer = Command::QueueTransfer(TransferRequest {
            global_shard_id: fixture.get_shard(0).key,
            added_node_id: None,
            removed_node_id: Some(NodeId(1)),
            source_node_id: None,
            cause: TransferCause::Operator,
        });
        let restore = SnapshotCommand::BeginRestore {
            collection_id: CollectionId(1),
            shard_id: None,
            contents: SnapshotContents {
                index: Default::default(),
                location: FileLocation::Backup {
                    name: "backup".into(),
                },
            },
        };
        let commands = [transfer, restore.into()];
        try_guarded(&mut fixture, commands[first_index].clone()).unwrap();
        assert_only_guard_refuses(&mut fixture, commands[1 - first_index].clone());
    }
}
