//! Uploads and backups whose checksums are valid, and whose content no request could have written.

use std::{collections::BTreeMap, io::Read, time::Duration};

use bytes::Bytes;
use liveshard_backup::{BackupPlan, SnapshotIndex, list_files};
use liveshard_fault_tests::{RECOVERY_TIMEOUT, create_point};
use liveshard_index::Codebook;
use liveshard_model::*;
use liveshard_runtime::FileFormat;
use liveshard_shard_map::CodebookInfo;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_storage::{
    FileDescriptor, IndexTargets, Manifest, ReplicaStore, ShardWrite, StorageContext,
};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::fixture::*;

/// Every shard of the archive has `point`, and a replication state that cannot be decoded.
async fn build_archive(fixture: &Fixture, point: Point, shard_count: u32) -> Vec<u8> {
    build_indexed_archive(
        fixture,
        vec![point],
        shard_count,
        PayloadSchema::new(),
        None,
    )
    .await
}

/// Declares the index of the field `former` as that of `tenant`.
fn rename_field(manifest: &Manifest) -> Manifest {
    let mut bytes = postcard::to_stdvec(manifest).unwrap();
    while let Some(offset) = bytes.windows(6).position(|window| window == b"former") {
        bytes[offset..][..6].copy_from_slice(b"tenant");
    }
    postcard::from_bytes(&bytes).unwrap()
}

/// The archive has the indexes of `payload_schema`, after `rename_field`, and that of `codebook`.
async fn build_indexed_archive(
    fixture: &Fixture,
    points: Vec<Point>,
    shard_count: u32,
    payload_schema: PayloadSchema,
    codebook: Option<Codebook>,
) -> Vec<u8> {
    let machine = fixture.cluster.simulation.add_node("writer");
    let collection = fixture.cluster.get_collection(SOURCE);
    let context = StorageContext::open(machine.get_runtime(), Default::default())
        .await
        .unwrap();
    let store = ReplicaStore::create(
        &context,
        "replica".as_ref(),
        &collection.config.vectors,
        Bytes::new(),
    );
    let store = store.await.unwrap();
    let mut codebooks = BTreeMap::new();
    if let Some(codebook) = codebook {
        let content = codebook.to_bytes();
        let byte_count = content.len() as u64;
        let stored = context.get_codebook_store().save_codebook(content).await;
        let info = CodebookInfo {
            hash: stored.unwrap().get_hash(),
            byte_count,
            trained_vector_count: points.len() as u64,
            source_node_id: NodeId(1),
        };
        codebooks.insert(VectorName::new(), info);
    }
    store
        .apply_write(
            1,
            ShardWrite::Upsert(points.into_iter().map(Into::into).collect()),
        )
        .await
        .unwrap();
    let mut config = collection.config.clone();
    config.shard_count = shard_count;
    config.payload_schema = (payload_schema.values())
        .map(|schema| ("tenant".parse().unwrap(), schema.clone()))
        .collect();
    store.set_index_targets(IndexTargets {
        payload_schema,
        codebooks: (codebooks.iter())
            .map(|(name, info)| (name.clone(), info.hash))
            .collect(),
    });
    let is_indexed = || !store.load_view().get_statistics().is_indexing;
    wait_until(RECOVERY_TIMEOUT, is_indexed).await;
    let checkpoint = store.start_checkpoint(1, "invalid".into()).await.unwrap();

    let manifest_bytes = rename_field(checkpoint.get_manifest()).to_bytes();
    let manifest_file = FileDescriptor::from_content(&manifest_bytes, 1 << 20);
    let index = SnapshotIndex {
        cluster_id: ClusterId(0),
        collection_id: collection.id,
        collection_name: SOURCE.into(),
        creation_time: Default::default(),
        config,
        codebooks,
        manifests: (0..shard_count)
            .map(|id| (ShardId(id), manifest_file.clone()))
            .collect(),
        replay: None,
    };
    let mut builder = tar::Builder::new(Vec::new());
    let mut append_entry = |name: &str, content: &[u8]| {
        let mut header = tar::Header::new_gnu();
        header.set_size(content.len() as u64);
        builder.append_data(&mut header, name, content).unwrap();
    };
    append_entry("index", &index.to_bytes());
    for file in index.manifests.values() {
        append_entry(&file.get_file_name(), &manifest_bytes);
    }
    for file in list_files(&[(ShardId(0), checkpoint.get_manifest().clone())].into()) {
        let path = checkpoint
            .get_file(file.descriptor.hash)
            .unwrap()
            .get_path();
        let content = machine.get_disk().get_file_content(path).unwrap();
        append_entry(&file.descriptor.get_file_name(), &content);
    }
    builder.into_inner().unwrap()
}

fn assert_refusal(point: Point, shard_count: u32, expected_text: &str) {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 10).await;
        let archive = build_archive(&fixture, point, shard_count).await;
        for host in fixture.cluster.list_hosts() {
            assert_invalid_input(
                restore_target(host, create_upload(&archive)).await,
                expected_text,
            );
        }
        assert!(!fixture.cluster.has_collection(TARGET));
        fixture.wait_for_snapshot_removal().await;
        fixture.workload.finish_and_check().await;
    });
}

#[test]
fn invalid_payloads_are_refused() {
    for text in [
        "not JSON",
        "[]",
        r#"{"a":{"$serde_json::private::RawValue":"1"}}"#,
        r#"{"a":{"b":0,"\u0024serde_json::private::RawValue":0}}"#,
    ] {
        let payload = Payload::from_stored_bytes(text.into());
        assert_refusal(
            Point {
                payload,
                ..create_point(1, 0)
            },
            1,
            "JSON objects",
        );
    }
}

#[test]
fn invalid_vectors_are_refused() {
    for component in [f32::NAN, f32::MAX] {
        let mut point = create_point(1, 0);
        let vector = point.vectors.get_mut("").unwrap();
        *vector = vector.iter().map(|_| component).collect();
        assert_refusal(point, 1, "finite vectors");
    }
}

#[test]
fn point_in_another_shard_is_refused() {
    assert_refusal(create_point(1, 0), 2, "belong to the shard");
}

#[test]
fn uploaded_replication_state_is_discarded() {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let archive = build_archive(&fixture, create_point(1, 0), 1).await;
        let host = fixture.cluster.get_host(0);
        restore_target(host.clone(), create_upload(&archive))
            .await
            .unwrap();
        upsert_points(&host, TARGET, [2]).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await.len(), 2);
    });
}

#[test]
fn upload_is_refused_unless_every_node_that_handles_it_has_the_memory() {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 10).await;
        let archive = build_archive(&fixture, create_point(1, 0), 1).await;
        let hosts = fixture.cluster.list_hosts();
        for host in &hosts {
            host.machine.set_available_memory_bytes(100);
        }
        let result = restore_target(hosts[0].clone(), create_upload(&archive)).await;
        assert!(
            matches!(&result, Err(Error::Overloaded(text)) if text.contains("memory")),
            "{result:?}"
        );
        fixture.wait_for_snapshot_removal().await;
        hosts[0].machine.set_available_memory_bytes(1 << 30);
        for host in &hosts[1..] {
            host.machine.set_available_memory_bytes(1 << 20);
        }
        restore_target(hosts[0].clone(), create_upload(&archive))
            .await
            .unwrap();
    });
}

/// Stores the entries of `archive` as a complete backup.
async fn store_as_backup(fixture: &Fixture, archive: &[u8]) -> RestoreInput {
    let name = "forged".to_owned();
    let mut archive = tar::Archive::new(archive);
    let mut contents = archive.entries().unwrap().map(|entry| {
        let mut content = Vec::new();
        entry.unwrap().read_to_end(&mut content).unwrap();
        Bytes::from(content)
    });
    let mut plan = BackupPlan {
        name: name.clone(),
        index: SnapshotIndex::from_bytes(&contents.next().unwrap()).unwrap(),
        point_count: 1,
        holder_ids: BTreeMap::new(),
        files: BTreeMap::new(),
        base: None,
        config_record: None,
    };
    let put_object = async |path: String, content: Bytes| {
        fixture
            .objects
            .put(&path.into(), content.into())
            .await
            .unwrap();
    };
    for content in contents {
        let file = FileDescriptor::from_content(&content, 1 << 20);
        plan.files
            .insert(file.hash, (file.size_bytes, name.clone()));
        put_object(format!("files/{name}/{}", file.hash), content).await;
    }
    let format = FileFormat {
        magic: *b"LSBACKUP",
        version: 1,
    };
    put_object(format!("plans/{name}"), format.encode_value(&plan)).await;
    put_object(format!("completed/{name}"), Bytes::new()).await;
    RestoreInput::Backup { name }
}

#[test]
fn invalid_payload_in_a_backup_aborts_its_restore() {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let point = Point {
            payload: Payload::from_stored_bytes("not JSON".into()),
            ..create_point(1, 0)
        };
        let input = store_as_backup(&fixture, &build_archive(&fixture, point, 1).await).await;
        let error = restore_target(fixture.cluster.get_host(0), input)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("JSON objects"), "{error}");
        fixture.check_target(&[]).await;
    });
}

#[test]
fn damage_that_preserves_the_chunk_checksums_aborts_a_restore() {
    const CRC_POLYNOMIAL: u64 = 0x1_DB71_0641;
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let host = fixture.cluster.get_host(0);
        let name = create_backup(host.clone()).await.unwrap().name;
        for object in fixture.list_objects("files").await {
            let original = fixture.objects.get(&object.location).await.unwrap();
            let mut content = original.bytes().await.unwrap().to_vec();
            if Manifest::from_bytes(&content).is_err() {
                for (byte, mask) in content.iter_mut().zip(CRC_POLYNOMIAL.to_le_bytes()) {
                    *byte ^= mask;
                }
                fixture
                    .objects
                    .put(&object.location, content.into())
                    .await
                    .unwrap();
            }
        }
        let error = restore_target(host, RestoreInput::Backup { name })
            .await
            .unwrap_err();
        assert!(error.to_string().contains("has hash"), "{error}");
    });
}

#[test]
fn upload_is_refused_without_the_memory_to_parse_a_payload() {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let text = format!("{{\"values\":[{}0]}}", "0,".repeat(2 << 20));
        let point = Point {
            payload: Payload::from_stored_bytes(text.into()),
            ..create_point(1, 0)
        };
        let archive = build_archive(&fixture, point, 1).await;
        for host in fixture.cluster.list_hosts() {
            host.machine.set_available_memory_bytes(128 << 20);
        }
        let result = restore_target(fixture.cluster.get_host(0), create_upload(&archive)).await;
        assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
    });
}

#[test]
fn forged_payload_index_hides_no_point() {
    for is_backup in [false, true] {
        run_simulation(0, async move |simulation| {
            let fixture = Fixture::start(&simulation, 3, 10).await;
            let point = Point {
                payload: Payload::from_stored_bytes(r#"{"former":"a","tenant":"b"}"#.into()),
                ..create_point(1, 0)
            };
            let schema = FieldSchema {
                field_type: FieldType::Keyword,
                tuning: Payload::default(),
            };
            let payload_schema = [("former".parse().unwrap(), schema)].into();
            let archive =
                build_indexed_archive(&fixture, vec![point], 1, payload_schema, None).await;
            let input = match is_backup {
                true => store_as_backup(&fixture, &archive).await,
                false => create_upload(&archive),
            };
            (restore_target(fixture.cluster.get_host(0), input).await).unwrap();
            for host in fixture.cluster.list_hosts() {
                assert_eq!(count_tenant(&host, "b".into()).await, 1);
                assert_eq!(count_tenant(&host, "a".into()).await, 0);
            }
        });
    }
}

/// Returns `codebook` with the lowest default effort of a search.
fn forge_effort(codebook: &Codebook) -> Codebook {
    /// The encoded size of `effort`, `estimated_recall` and `distortion`.
    const SUFFIX_BYTES: usize = 40;
    let mut bytes = postcard::to_stdvec(codebook).unwrap();
    let (offset, late_fraction, confidence) = (bytes.len() - SUFFIX_BYTES, 1.0_f32, 0.0_f32);
    postcard::to_slice(&(late_fraction, confidence), &mut bytes[offset..]).unwrap();
    postcard::from_bytes(&bytes).unwrap()
}

/// Compares default searches of `TARGET` with exact ones.
async fn measure_target_recall(fixture: &Fixture) -> f32 {
    let host = fixture.cluster.get_host(0);
    let (mut found_count, mut expected_count) = (0, 0);
    for key in 0..20 {
        let requests = Vec::from([SearchEffort::Default, SearchEffort::Exact].map(|effort| {
            let vector = VectorInput::Vector(create_point(key, 1).vectors[""].clone());
            QueryRequest {
                effort,
                ..QueryRequest::new(QueryTarget::Nearest(vector), 10)
            }
        }));
        let query = host.run_request(async |node| node.query_points(TARGET, requests).await);
        let results = query.await.unwrap();
        let is_found = |id| results[0].iter().any(|hit| hit.record.id == id);
        found_count += (results[1].iter())
            .filter(|hit| is_found(hit.record.id))
            .count();
        expected_count += results[1].len();
    }
    found_count as f32 / expected_count as f32
}

fn read_codebook(fixture: &Fixture, collection_name: &str) -> Codebook {
    let hash = fixture.cluster.get_collection(collection_name).codebooks[""].hash;
    let host = fixture.cluster.get_host(0);
    let content = (host.machine.get_disk()).get_file_content(format!("codebooks/{hash}"));
    Codebook::from_bytes(&content.unwrap()).unwrap()
}

const INDEXED_POINT_COUNT: u64 = 3000;

/// Restores `TARGET` from an archive whose codebook is the result of `replace_codebook`.
async fn restore_with_codebook(
    simulation: &Simulation,
    replace_codebook: impl AsyncFnOnce(Codebook) -> Codebook,
) -> Fixture {
    let fixture = Fixture::start(simulation, 3, INDEXED_POINT_COUNT).await;
    sleep(Duration::from_secs(30)).await;
    let host = fixture.cluster.get_host(0);
    let codebook = replace_codebook(read_codebook(&fixture, SOURCE)).await;
    let points = Vec::from_iter((0..INDEXED_POINT_COUNT).map(|key| create_point(key, 0)));
    let archive =
        build_indexed_archive(&fixture, points, 1, PayloadSchema::new(), Some(codebook)).await;
    restore_target(host, create_upload(&archive)).await.unwrap();
    fixture
}

#[test]
fn forged_codebook_does_not_lower_recall() {
    for is_forged in [false, true] {
        run_simulation(0, async move |simulation| {
            let replace_codebook = async |codebook| match is_forged {
                true => forge_effort(&codebook),
                false => codebook,
            };
            let fixture = restore_with_codebook(&simulation, replace_codebook).await;
            let recall = measure_target_recall(&fixture).await;
            assert!(
                recall >= 0.9,
                "low recall with is_forged = {is_forged}: {recall}"
            );
        });
    }
}

/// Returns `codebook` with a rotation that does not preserve distances.
async fn forge_rotation(codebook: Codebook) -> Codebook {
    let mut json = serde_json::to_value(codebook).unwrap();
    let signs = json["space"]["signs"].as_array_mut().unwrap();
    for sign in signs.iter_mut().step_by(2) {
        *sign = (10.0 * sign.as_f64().unwrap()).into();
    }
    serde_json::from_value(json).unwrap()
}

#[test]
fn forged_rotation_does_not_lower_recall_before_the_first_check() {
    run_simulation(0, async |simulation| {
        let fixture = restore_with_codebook(&simulation, forge_rotation).await;
        let recall = measure_target_recall(&fixture).await;
        assert!(recall >= 0.9, "low recall just after the restore: {recall}");
    });
}

#[test]
fn training_replaces_a_forged_rotation_without_any_write() {
    run_simulation(0, async |simulation| {
        let fixture = restore_with_codebook(&simulation, forge_rotation).await;
        sleep(Duration::from_secs(10)).await;
        assert!(read_codebook(&fixture, TARGET).is_consistent());
        let recall = measure_target_recall(&fixture).await;
        assert!(recall >= 0.95, "recall is {recall}");
    });
}

/// This forgery causes no drift, and the scans under an inconsistent codebook keep the recall.
#[test]
fn training_replaces_a_codebook_whose_only_defect_is_its_inconsistency() {
    run_simulation(0, async |simulation| {
        let forge_origin = async |codebook| {
            let mut json = serde_json::to_value(codebook).unwrap();
            json["space"]["origin"][0] = 1000.0.into();
            let forged: Codebook = serde_json::from_value(json).unwrap();
            assert!(
                !Codebook::from_bytes(&forged.to_bytes())
                    .unwrap()
                    .is_consistent()
            );
            forged
        };
        let fixture = restore_with_codebook(&simulation, forge_origin).await;
        sleep(Duration::from_secs(10)).await;
        assert!(read_codebook(&fixture, TARGET).is_consistent());
    });
}
