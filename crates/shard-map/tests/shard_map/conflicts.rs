//! The outcome of every kind of command at every stage of every long operation. Logged commands must
//! keep these outcomes.

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

const PARENT_ID: CollectionId = CollectionId(1);
const CHILD_ID: CollectionId = CollectionId(2);
const COMMAND_NAMES: [&str; 10] = [
    "split",
    "restore",
    "restore_1",
    "lock",
    "drop_0",
    "drop_1",
    "rebalance",
    "vector",
    "index",
    "update",
];
/// Each row has the HTTP status of the `COMMAND_NAMES`. `_0` and `_1` select one shard.
#[rustfmt::skip]
const EXPECTED_STATUSES: [(&[&str], CollectionId, [u16; 10]); 12] = [
    (&[],                            PARENT_ID, [200, 200, 200, 200, 200, 200, 200, 200, 200, 200]),
    (&["split"],                     PARENT_ID, [409, 503, 503, 200, 200, 200, 200, 200, 200, 200]),
    (&["split", "decide"],           PARENT_ID, [409, 503, 503, 200, 503, 503, 503, 200, 200, 200]),
    (&["split", "decide"],           CHILD_ID,  [503, 503, 503, 503, 200, 200, 200, 503, 503, 503]),
    (&["split", "decide", "switch"], PARENT_ID, [503, 503, 503, 503, 503, 503, 503, 503, 503, 503]),
    (&["split", "decide", "switch"], CHILD_ID,  [409, 503, 503, 200, 200, 200, 200, 200, 200, 200]),
    (&["restore"],                   PARENT_ID, [400, 200, 200, 400, 400, 400, 200, 503, 200, 200]),
    (&["restore_1"],                 PARENT_ID, [400, 200, 200, 400, 200, 400, 200, 503, 200, 200]),
    (&["lock"],                      PARENT_ID, [400, 400, 400, 200, 200, 200, 200, 400, 400, 200]),
    (&["vector"],                    PARENT_ID, [200, 200, 200, 200, 200, 200, 200, 200, 200, 200]),
    (&["move_0"],                    PARENT_ID, [200, 400, 200, 200, 200, 200, 200, 200, 200, 200]),
    (&["move_0", "start"],           PARENT_ID, [200, 400, 200, 200, 200, 200, 200, 200, 200, 200]),
];

fn create_command(map: &ShardMap, name: &str, collection_id: CollectionId) -> Command {
    let collection = &map.collections[&collection_id];
    let create_removal = |shard_index: usize, replica_index: usize, cause| {
        let shard = &collection.shards[shard_index];
        TransferRequest {
            global_shard_id: shard.key,
            added_node_id: None,
            removed_node_id: Some(shard.replicas[replica_index].node_id),
            source_node_id: None,
            cause,
        }
    };
    let create_move = |shard_index: usize, cause| TransferRequest {
        added_node_id: (map.nodes.keys().copied())
            .find(|&id| collection.shards[shard_index].find_replica(id).is_none()),
        ..create_removal(shard_index, 1, cause)
    };
    let get_split = || map.find_split(collection_id).unwrap();
    match name {
        "split" => SplitCommand::Begin {
            collection_id,
            shard_count: 2 * collection.config.shard_count,
        }
        .into(),
        "decide" => SplitCommand::Decide {
            id: get_split().id,
            founders: get_split().founders.clone(),
        }
        .into(),
        "switch" => SplitCommand::Switch(get_split().id).into(),
        "restore" | "restore_1" => SnapshotCommand::BeginRestore {
            collection_id,
            shard_id: (name == "restore_1").then_some(ShardId(1)),
            contents: SnapshotContents {
                index: Default::default(),
                location: FileLocation::Backup { name: name.into() },
            },
        }
        .into(),
        "lock" => {
            let lock = MigrationLock {
                token: MigrationToken::from_u128(1),
                source: "source".into(),
            };
            Command::Migration(collection_id, MigrationCommand::AcquireLock(Tagged(lock)))
        }
        "drop_0" => Command::QueueTransfer(create_removal(0, 0, TransferCause::Operator)),
        "drop_1" => Command::QueueTransfer(create_removal(1, 0, TransferCause::Operator)),
        "move_0" => Command::QueueTransfer(create_move(0, TransferCause::Operator)),
        "start" => Command::StartTransfer {
            request: create_move(0, TransferCause::Operator),
            expected_node_ids: collection.shards[0].list_node_ids(),
            queued_id: map.queued_transfers.keys().next().copied(),
        },
        "rebalance" => Command::StartTransfer {
            request: create_move(1, TransferCause::Rebalance),
            expected_node_ids: collection.shards[1].list_node_ids(),
            queued_id: None,
        },
        "vector" => {
            let command = VectorCommand {
                vector_name: "image".into(),
                action: VectorAction::Prepare(VectorParams::from_dense(2, Distance::Dot)),
            };
            Command::Vector(collection_id, Tagged(command))
        }
        "index" => Command::SetPayloadIndex {
            collection_id,
            key: "key".parse().unwrap(),
            schema: None,
        },
        "update" => Command::UpdateCollection {
            collection_id,
            update: UpdateCollection {
                replication_factor: Some(3),
                tuning_patch: Payload::default(),
            },
        },
        _ => panic!("unknown command {name}"),
    }
    .with_guard(WorkingReplicas::default())
}

#[test]
fn each_pair_of_operations_has_its_outcome_at_each_stage() {
    for (running_names, collection_id, expected_statuses) in EXPECTED_STATUSES {
        let mut fixture = Fixture::new(4, 1).with_collection(2, 3);
        for name in running_names {
            fixture.run_command(create_command(&fixture.map, name, PARENT_ID));
        }
        let results = COMMAND_NAMES.map(|name| {
            let command = create_command(&fixture.map, name, collection_id);
            apply_command(&fixture.map, &command).map(|map| check_invariants(&map).unwrap())
        });
        let statuses = results.each_ref().map(|result| match result {
            Ok(()) => 200,
            Err(Error::InvalidInput(_)) => 400,
            Err(Error::AlreadyExists(_)) => 409,
            Err(Error::Unavailable(_)) => 503,
            Err(error) => panic!("unexpected {error:?} after {running_names:?}"),
        });
        assert_eq!(
            statuses,
            expected_statuses,
            "in collection {collection_id} after {running_names:?}: {:#?}",
            COMMAND_NAMES.iter().zip(&results).collect_vec()
        );
    }
}
