//! The limits on the parts of the map that clients enlarge.

use std::ops::Range;

use liveshard_model::{limits::Limit, *};
use liveshard_shard_map::*;
use serde_json::json;

use crate::fixture::*;

fn create_tuning(key: &str, byte_count: usize) -> Payload {
    Payload::from_object(json!({key: "x".repeat(byte_count)}).as_object().unwrap())
}

/// Then applies `command` without a guard, as an earlier release would.
fn assert_exceeds_limit(fixture: &mut Fixture, command: Command, limit: Limit) {
    let error = check_size_limits(&fixture.map, &command).unwrap_err();
    assert!(error.to_string().starts_with(limit.name), "{error}");
    let guarded_command = command.clone().with_guard(WorkingReplicas::default());
    assert_eq!(fixture.try_command(guarded_command), Err(error));
    fixture.run_command(command);
}

fn run_guarded(fixture: &mut Fixture, command: Command) {
    fixture.run_command(command.with_guard(WorkingReplicas::default()));
}

#[test]
fn alias_count_is_limited_and_existing_aliases_can_be_replaced() {
    let create_aliases = |indexes: Range<usize>| Command::UpdateAliases {
        operations: Vec::from_iter(indexes.map(|index| {
            AliasOperation::Create(Alias {
                alias_name: index.to_string(),
                collection_name: "products".into(),
            })
        })),
        rebind_version: None,
    };
    let (mut fixture, limit) = (
        Fixture::new(1, 1).with_collection(1, 1),
        limits::ALIAS_COUNT,
    );
    run_guarded(&mut fixture, create_aliases(1..limit.max + 1));
    assert_exceeds_limit(&mut fixture, create_aliases(0..1), limit);
    run_guarded(&mut fixture, create_aliases(0..2));
}

#[test]
fn payload_indexes_are_limited_in_count_and_total_size() {
    for (index_count, byte_count, limit) in [
        (256, 0, limits::PAYLOAD_INDEX_COUNT),
        (8, 1_000_000, limits::PAYLOAD_SCHEMA_BYTE_COUNT),
    ] {
        let create_index = |index: usize| Command::SetPayloadIndex {
            collection_id: CollectionId(1),
            key: format!("field_{index}").parse().unwrap(),
            schema: Some(FieldSchema {
                field_type: FieldType::Bool,
                tuning: create_tuning("key", byte_count),
            }),
        };
        let mut fixture = Fixture::new(1, 1).with_collection(1, 1);
        (0..index_count).for_each(|index| run_guarded(&mut fixture, create_index(index)));
        assert_exceeds_limit(&mut fixture, create_index(index_count), limit);
    }
}

#[test]
fn catalog_size_is_limited_and_nodes_still_join() {
    let plan_collection = |fixture: &Fixture, index: usize| {
        let request = CreateCollection {
            tuning: create_tuning("key", 1_040_000),
            ..create_request(1, 1)
        };
        (fixture
            .get_planner()
            .plan_collection(&index.to_string(), request))
        .unwrap()
    };
    let mut fixture = Fixture::new(1, 1);
    for index in 0..64 {
        let command = plan_collection(&fixture, index);
        run_guarded(&mut fixture, command);
    }
    let command = plan_collection(&fixture, 64);
    assert_exceeds_limit(&mut fixture, command, limits::CATALOG_BYTE_COUNT);
    let join = fixture.create_join(create_location(1, 0));
    run_guarded(&mut fixture, Command::JoinNode(join));
}

/// The index of the snapshot has `byte_count` bytes.
fn try_create_snapshot(
    fixture: &mut Fixture,
    collection_name: &str,
    byte_count: usize,
) -> Result<()> {
    let id = fixture.try_command(create_begin_command(collection_name))?;
    let publication = SnapshotPublication {
        scope: SnapshotScope::from_collection(collection_name),
        info: SnapshotInfo {
            name: id.to_string(),
            creation_time: Default::default(),
            size_bytes: 0,
            checksum: String::new(),
        },
        contents: SnapshotContents {
            index: vec![0; byte_count].into(),
            location: FileLocation::Snapshot {
                id,
                holder_ids: Default::default(),
            },
        },
    };
    let command = Command::from(SnapshotCommand::PublishSnapshot { id, publication });
    (fixture.try_command(command.with_guard(WorkingReplicas::default()))).map(drop)
}

fn create_begin_command(collection_name: &str) -> Command {
    Command::from(SnapshotCommand::BeginCollectionSnapshot {
        name: "snapshot".into(),
        owner_node_id: NodeId(1),
        collection_name: collection_name.into(),
    })
}

#[test]
fn unfinished_snapshots_of_any_collections_leave_room_for_backups() {
    let mut fixture = Fixture::new(1, 1);
    let counts = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| {
        (std::iter::from_fn(|| fixture.try_command(create_begin_command(name)).ok())).count()
    });
    assert_eq!(counts, [2880, 720, 180, 45, 12, 3, 0, 0]);
    let (name, owner_node_id) = ("backup".into(), NodeId(1));
    fixture.run_command(
        SnapshotCommand::BeginSnapshot {
            name,
            owner_node_id,
        }
        .into(),
    );
}

#[test]
fn large_snapshots_of_one_collection_leave_room_in_the_catalog() {
    let mut fixture = Fixture::new(1, 1);
    let results = std::iter::repeat_with(|| try_create_snapshot(&mut fixture, "sandbox", 4 << 20));
    assert_eq!(results.take_while(Result::is_ok).count(), 11);
    try_create_snapshot(&mut fixture, "products", 8 << 20).unwrap();
}
