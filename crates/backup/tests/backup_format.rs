//! Golden bytes of the snapshot index, the backup plan and its summary. Never regenerate them.

use std::time::Duration;

use liveshard_backup::{ArchiveBase, BackupPlan, BackupSummary, SnapshotIndex};
use liveshard_model::*;
use liveshard_runtime::FileFormat;
use liveshard_shard_map::CodebookInfo;
use liveshard_storage::FileDescriptor;

fn create_plan() -> BackupPlan {
    let tuning = Payload::from_object(&JsonObject::from_iter([("k".into(), 1.into())]));
    let params = VectorParams::from_dense(768, Distance::Dot);
    let schema = FieldSchema {
        field_type: FieldType::Geo,
        tuning: tuning.clone(),
    };
    let codebook = CodebookInfo {
        hash: ContentHash([0xab; 32]),
        byte_count: 7,
        trained_vector_count: 8,
        source_node_id: NodeId(9),
    };
    let index = SnapshotIndex {
        cluster_id: ClusterId(1),
        collection_id: CollectionId(2),
        collection_name: "products".into(),
        creation_time: Duration::new(3, 4),
        config: CollectionConfig {
            vectors: [("a".into(), params)].into(),
            shard_count: 5,
            replication_factor: 6,
            payload_schema: [("b".parse().unwrap(), schema)].into(),
            tuning,
        },
        codebooks: [("a".into(), codebook)].into(),
        manifests: [(ShardId(2), FileDescriptor::from_content(b"manifest", 5))].into(),
        replay: None,
    };
    BackupPlan {
        name: "backup".into(),
        index,
        point_count: 10,
        holder_ids: [(ShardId(2), NodeId(11))].into(),
        files: [(ContentHash([0xcd; 32]), (12, "parent".into()))].into(),
        base: None,
        config_record: None,
    }
}

const INDEX_V1: &[u8] = include_bytes!("golden/index_v1.bin");
const PLAN_V1: &[u8] = include_bytes!("golden/plan_v1.bin");
const INDEX_V2: &[u8] = include_bytes!("golden/index_v2.bin");
const PLAN_V2: &[u8] = include_bytes!("golden/plan_v2.bin");

#[test]
fn index_and_plan_have_their_golden_bytes() {
    assert_eq!(create_plan().index.to_bytes(), INDEX_V1);
    assert_eq!(create_plan().to_bytes(), PLAN_V1);
}

#[test]
fn format_version_2_has_its_golden_bytes() {
    let create_format = |magic| FileFormat { magic, version: 2 };
    let tagged_index = create_format(*b"LSSNAPSH").encode_value(&Tagged(create_plan().index));
    assert_eq!(tagged_index, INDEX_V2);
    let tagged_plan = create_format(*b"LSBACKUP").encode_value(&Tagged(create_plan()));
    assert_eq!(tagged_plan, PLAN_V2);
}

#[test]
fn both_format_versions_decode() {
    for content in [INDEX_V1, INDEX_V2] {
        assert_eq!(
            SnapshotIndex::from_bytes(content).unwrap().to_bytes(),
            INDEX_V1
        );
    }
    for content in [PLAN_V1, PLAN_V2] {
        assert_eq!(BackupPlan::from_bytes(content).unwrap().to_bytes(), PLAN_V1);
    }
}

#[test]
fn summary_has_its_golden_bytes() {
    const SUMMARY_V1: &[u8] = include_bytes!("golden/summary_v1.bin");
    let summary = BackupSummary::from_plan(&create_plan());
    assert_eq!(summary.to_bytes(), SUMMARY_V1);
    assert_eq!(BackupSummary::from_bytes(SUMMARY_V1).unwrap(), summary);
}

/// Releases 0.3.0 and 0.4.0 ignore the bytes after a positional plan.
#[test]
fn earlier_releases_decode_the_files_of_a_plan_of_cluster_version_5() {
    let format = FileFormat {
        magic: *b"LSBACKUP",
        version: 1,
    };
    let base = ArchiveBase {
        archive_id: ArchiveId(1),
        time: Duration::ZERO,
        links: Vec::new(),
    };
    let mut plan = BackupPlan {
        base: Some(base),
        ..create_plan()
    };
    let analysis = TextAnalysis {
        version: AnalyzerVersion::V2,
        ..TextAnalysis::default()
    };
    let params = TextParams {
        analysis: Some(analysis.into()),
        tokenizer: Tokenizer::Word,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
    };
    let schema = FieldSchema {
        field_type: FieldType::Text(params),
        tuning: Payload::default(),
    };
    assert_eq!(schema.get_min_cluster_version(), ClusterVersion::V5);
    (plan.index.config.payload_schema).insert("c".parse().unwrap(), schema);
    let decoded = BackupPlan::from_bytes(&plan.to_bytes()).unwrap();
    assert_eq!(format!("{decoded:?}"), format!("{plan:?}"));
    let prefix: BackupPlan = format.decode_value(&plan.to_bytes()).unwrap();
    assert_eq!(prefix.files, plan.files);
    assert!(prefix.index.manifests.is_empty());
}
