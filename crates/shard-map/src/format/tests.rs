//! Compares the encodings with `golden.txt`, whose lines have a name and hexadecimal bytes. Append a
//! line for each new variant, and never change a released one.

use std::fmt::Debug;

use liveshard_model::*;
use serde::{Serialize, de::DeserializeOwned};

use super::samples::*;
use crate::*;

fn find_golden_text(name: &str) -> Option<&'static str> {
    let mut lines = include_str!("golden.txt").lines();
    lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
}

fn assert_encoding(name: &str, value: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_stdvec(value).unwrap();
    assert_eq!(
        Some(&*hex::encode(&content)),
        find_golden_text(name),
        "{name}"
    );
    content
}

fn assert_golden_bytes<T: Debug + PartialEq + Serialize + DeserializeOwned>(name: &str, value: T) {
    let content = assert_encoding(name, &value);
    assert_eq!(postcard::take_from_bytes(&content), Ok((value, &[][..])));
}

#[test]
fn released_maps_have_their_golden_bytes() {
    for version in 1..=3 {
        assert_golden_bytes(
            &format!("map_v{version}"),
            create_map(ClusterVersion(version)),
        );
    }
}

#[test]
fn tagged_fields_of_the_map_are_stored_only_from_cluster_version_4() {
    let mut map = create_map(ClusterVersion::V4);
    map.recovery_history.append_recovery(RecoveryId(1));
    map.migration_locks.insert(CollectionId(2), create_lock());
    let previous_map = map.clone();
    let collection = previous_map.collections.values().next().unwrap();
    map.version.0 += 1 << 42;
    map.record_gap(&previous_map);
    map.record_deletion(collection);
    map.record_shard_recovery(collection.shards[0].key);
    map.version = previous_map.version;
    assert_golden_bytes("map_v4", map.clone());
    map.cluster_version = ClusterVersion::V3;
    assert_encoding("map_v3", &map);
}

#[test]
fn records_have_their_golden_bytes_inside_tagged() {
    let map = create_map(ClusterVersion::V4);
    let records = (map.nodes, map.collections, map.snapshots, map.restores);
    assert_golden_bytes("tagged_records", Tagged(records));
}

#[test]
fn commands_have_their_golden_bytes() {
    for (kind, commands) in [
        ("extensible", list_extensible_commands()),
        ("fixed", list_fixed_commands()),
        ("v4", list_version_4_commands()),
    ] {
        for (index, command) in commands.into_iter().enumerate() {
            assert_golden_bytes(&format!("{kind}_command_{index}"), command);
        }
    }
}

#[test]
fn snapshot_records_of_cluster_version_5_have_their_golden_bytes() {
    let (name, owner_node_id) = ("a".to_owned(), NodeId(1));
    let command = Command::from(SnapshotCommand::BeginCollectionSnapshot {
        name: name.clone(),
        owner_node_id,
        collection_name: "b".into(),
    });
    let snapshot = Snapshot {
        name,
        owner_node_id,
        publication: None,
        pending_collection_name: Some("b".into()),
    };
    let restore = FinishedRestore {
        scope: SnapshotScope::from_collection("b"),
        outcome: Ok(()),
        preserves_matches: true,
    };
    assert_golden_bytes(
        "v5_snapshot_records",
        (command, Tagged((snapshot, restore))),
    );
}

#[test]
fn vector_commands_and_their_result_have_their_golden_bytes() {
    let map = create_map(ClusterVersion::V4);
    let collection = map.collections.values().next().unwrap().clone();
    let (added_version, tuning_patch) = (map.version, collection.config.tuning.clone());
    let actions = [
        VectorAction::Prepare(VectorParams::from_dense(3, Distance::Dot)),
        VectorAction::Publish {
            added_version,
            tuning_patch: tuning_patch.clone(),
        },
        VectorAction::SetCodebook {
            added_version,
            expected_hash: None,
            codebook: collection.codebooks["a"],
        },
        VectorAction::Remove { tuning_patch },
    ];
    let commands = actions.map(|action| {
        let vector_name = "b".into();
        Command::Vector(
            collection.id,
            Tagged(VectorCommand {
                vector_name,
                action,
            }),
        )
    });
    assert_golden_bytes("vector_commands", commands);
    let changes = VectorChanges {
        founding_vectors: collection.config.vectors.clone(),
        shard_schema: ShardSchema::default(),
        addition_count: 1,
    };
    let collection = Collection {
        vector_changes: Some(changes),
        shards: Vec::new(),
        ..Collection::clone(&collection)
    };
    assert_golden_bytes("collection_with_vector_changes", Tagged(collection));
}

#[test]
fn schedule_commands_and_their_result_have_their_golden_bytes() {
    let [first_time, second_time] = [60, 3600].map(std::time::Duration::from_secs);
    let (archive_id, created_version) = (ArchiveId(1), MapVersion(2));
    let policy = BackupPolicy {
        interval: first_time,
        retention: second_time,
    };
    let record = Some(ArchiveRecord {
        last_backup_time: first_time,
        windows: vec![RestoreWindow {
            start_time: first_time,
            end_time: second_time,
        }],
        chain_digest: Some(3),
        fork_time: None,
    });
    let commands = [
        ScheduleCommand::Set { archive_id, policy },
        ScheduleCommand::Remove(archive_id),
        ScheduleCommand::Record(archive_id, record.clone()),
    ];
    let commands = commands.map(|command| Command::Schedule(CollectionId(4), Tagged(command)));
    assert_golden_bytes("schedule_commands", commands);
    let schedule = BackupSchedule {
        archive_id,
        created_version,
        policy,
        record,
    };
    assert_golden_bytes("backup_schedule", Tagged(schedule));
}

#[test]
fn split_commands_and_their_results_have_their_golden_bytes() {
    let (id, collection_id, reason) = (MapVersion(1), CollectionId(2), String::from("reason"));
    let (shard_count, founders) = (3, vec![vec![create_replica(4)]]);
    let stages = [
        SplitStage::Preparing,
        SplitStage::Starting,
        SplitStage::Finishing {
            switched_version: MapVersion(5),
        },
    ];
    let splits = stages.map(|stage| Split {
        id,
        parent_id: collection_id,
        child_id: CollectionId(6),
        founders: founders.clone(),
        stage,
    });
    let origin = SplitOrigin {
        lineage_id: CollectionId(7),
        parent_id: collection_id,
        children_per_shard: 8,
    };
    let cancelled_split = CancelledSplit {
        id,
        shard_count,
        reason: reason.clone(),
    };
    assert_golden_bytes("split_records", Tagged((splits, origin, cancelled_split)));
    let commands = [
        SplitCommand::Begin {
            collection_id,
            shard_count,
        },
        SplitCommand::Cancel { id, reason },
        SplitCommand::Decide { id, founders },
        SplitCommand::Switch(id),
        SplitCommand::Retire(id),
    ];
    assert_golden_bytes("split_commands", commands.map(Command::from));
}

#[test]
fn tagged_commands_decode() {
    let commands = list_extensible_commands()
        .into_iter()
        .chain([create_migration_index_command()]);
    for (index, command) in commands.enumerate() {
        let content = assert_encoding(
            &format!("tagged_command_{index}"),
            &(127u32, Tagged(&command)),
        );
        assert_eq!(postcard::from_bytes(&content), Ok(command));
    }
}

/// A map that was within its size limit therefore still fits in a peer message.
#[test]
fn upgrade_to_cluster_version_4_adds_at_most_200_bytes() {
    let [old_size, new_size] = [ClusterVersion::V3, ClusterVersion::V4].map(|version| {
        let mut map = create_map(version);
        let collection = map.collections.values().next().unwrap().clone();
        map.collections
            .extend((0..1000).map(|id| (CollectionId(id), collection.clone())));
        count_serialized_bytes(&map)
    });
    assert!(new_size <= old_size + 200, "{old_size} to {new_size} bytes");
}
