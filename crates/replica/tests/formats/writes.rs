use liveshard_model::*;
use liveshard_replica::{
    ArchiveChange, CommandStamp, ShardCommand, ShardResponse, SnapshotHashChange,
};
use liveshard_storage::{PointWrite, ShardWrite, VectorWrite};
use serde_json::json;

use crate::{
    filters::{create_filter, create_path},
    golden::{assert_golden_value, assert_golden_variants, convert_json},
};

pub const POINT_ID: PointId = PointId::Integer(300);

pub fn create_payload() -> Payload {
    Payload::from_object(&convert_json(json!({"key": [1, "a"]})))
}

pub fn create_vector(first_component: f32) -> Vector {
    vec![first_component, -2.5].into()
}

fn create_points() -> Vec<PointWrite> {
    let create_write = |encoding| VectorWrite {
        vector: create_vector(1.0),
        encoding,
    };
    let encoding = (ContentHash([0xab; 32]), convert_json(json!([1, 2, 3])));
    vec![PointWrite {
        id: POINT_ID,
        vectors: vec![
            ("".into(), create_write(None)),
            ("image".into(), create_write(Some(encoding))),
        ],
        payload: create_payload(),
    }]
}

#[test]
fn commands_have_their_golden_bytes() {
    let params = VectorParams {
        datatype: Datatype::Float16,
        is_multi: true,
        ..VectorParams::from_dense(3, Distance::Dot)
    };
    assert_golden_variants([
        ShardCommand::Write {
            map_version: MapVersion(1),
            write: ShardWrite::Upsert(create_points()),
        },
        ShardCommand::RaiseMinimumMapVersion(MapVersion(2)),
        ShardCommand::Seal(MapVersion(3)),
        ShardCommand::Unseal(MapVersion(4)),
        ShardCommand::TryWrite {
            map_version: MapVersion(5),
            write: ShardWrite::Batch(Vec::new()),
        },
        ShardCommand::ChangeSnapshotHashes(Tagged(SnapshotHashChange::Insert {
            name: "name".into(),
            manifest_hash: ContentHash([0xab; 32]),
        })),
        ShardCommand::SetSchema(Tagged(ShardSchema {
            version: MapVersion(7),
            vectors: [("a".into(), params)].into(),
            added_versions: [("a".into(), MapVersion(6))].into(),
        })),
        ShardCommand::Archive(Tagged(ArchiveChange::End(ChainId(8)))),
        ShardCommand::Split(Tagged(liveshard_replica::Cutover {
            split_id: MapVersion(9),
            switched_version: MapVersion(10),
            child_count: 0,
        })),
    ]);
    let names = ["name".into()].into();
    assert_golden_value(
        "snapshot_hash_removal",
        Tagged(SnapshotHashChange::Remove { names }),
    );
}

#[test]
fn archive_changes_and_stamps_have_their_golden_bytes() {
    let time = std::time::Duration::from_micros(1_000_002);
    let cursor = ArchiveCursor {
        archive_id: ArchiveId(1),
        chain_id: ChainId(2),
        start_version: MapVersion(3),
        segment_id: SegmentId(4),
        idle_segment_id: Some(SegmentId(5)),
        log_index: 6,
        end_time: time,
        cutover: None,
    };
    let children = ChildChains::new(cursor.chain_id, 11, 2);
    let cutover = ChainCutover {
        log_index: 11,
        children,
    };
    assert_golden_value(
        "chain_cutover",
        Tagged((cutover, children.compute_chain_id(1))),
    );
    let changes = [
        ArchiveChange::Start {
            cursor,
            minimum_map_version: MapVersion(7),
        },
        ArchiveChange::Advance {
            previous: cursor,
            next: cursor,
        },
    ];
    assert_golden_value("archive_changes", Tagged(changes));
    let record = ConfigRecord {
        time,
        map_version: MapVersion(8),
        config: CollectionConfig {
            vectors: Default::default(),
            shard_count: 9,
            replication_factor: 10,
            payload_schema: Default::default(),
            tuning: Default::default(),
        },
        shard_schema: Some(ShardSchema::default()),
    };
    assert_golden_variants([
        CommandStamp::Time(time),
        CommandStamp::Config(Tagged(record.into())),
        CommandStamp::Undated,
        CommandStamp::LeaderTime(time),
    ]);
}

#[test]
fn writes_have_their_golden_bytes() {
    assert_golden_variants([
        ShardWrite::Upsert(create_points()),
        ShardWrite::Change {
            ids: vec![POINT_ID],
            filter: Some(create_filter()),
            change: PointChange::Delete,
        },
        ShardWrite::ConditionalUpsert {
            points: create_points(),
            condition: UpsertCondition {
                allows_insert: false,
                update_filter: Some(create_filter()),
            },
        },
        ShardWrite::UpdateVectors {
            points: create_points(),
            filter: Some(create_filter()),
        },
        ShardWrite::Batch(vec![ShardWrite::Upsert(Vec::new())]),
        ShardWrite::ChangeVersions {
            points: vec![(POINT_ID, 1)],
            read_index: 2,
            change: PointChange::Delete,
        },
        ShardWrite::WithValueLimit(ShardWrite::Upsert(Vec::new()).into()),
    ]);
    assert_golden_variants([
        PointChange::Delete,
        PointChange::UpdatePayload(PayloadUpdate::Replace(create_payload())),
        PointChange::DeleteVectors(vec!["image".into()]),
    ]);
    assert_golden_variants([
        PayloadUpdate::Merge {
            payload: create_payload(),
            key: Some(create_path()),
        },
        PayloadUpdate::Replace(create_payload()),
        PayloadUpdate::DeleteKeys(vec![create_path()]),
    ]);
    let uuid = "00112233-4455-6677-8899-aabbccddeeff".parse().unwrap();
    assert_golden_variants([POINT_ID, PointId::Uuid(uuid)]);
}

#[test]
fn responses_and_errors_have_their_golden_bytes() {
    assert_golden_variants([
        ShardResponse::Applied,
        ShardResponse::PointNotFound(POINT_ID),
        ShardResponse::Rejected(Error::OutOfRange("text".into())),
        ShardResponse::StaleMap {
            minimum_version: MapVersion(1),
        },
        ShardResponse::Skipped(vec![POINT_ID]),
    ]);
    let constructors = [
        Error::InvalidInput,
        Error::OutOfRange,
        Error::Unsupported,
        Error::NotFound,
        Error::AlreadyExists,
        Error::Overloaded,
        Error::Unavailable,
        Error::UnknownOutcome,
        Error::Internal,
        Error::DiskFull,
        Error::Forbidden,
        |message| Error::RateLimited {
            message,
            retry_after_seconds: 1,
        },
    ];
    assert_golden_variants(constructors.map(|create_error| create_error("text".into())));
}
