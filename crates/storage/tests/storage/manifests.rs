//! The size of a manifest, and the two forms of its obsolete rows.

use futures::FutureExt;
use liveshard_model::{ClusterVersion, FieldType, format::has_positional_encoding};
use liveshard_simulator::{Simulation, run_simulation};
use liveshard_storage::{CheckpointReader, FileDescriptor, Manifest, StorageOptions};

use crate::{
    harness::{DIRECTORY, TestReplica},
    workload::{Workload, create_deletion, create_price_update, create_schema, create_targets},
};

const POINT_COUNT: u64 = 4000;

/// Has `POINT_COUNT` points and eight indexed fields, and has updated each point twice on average.
async fn create_updated_replica(simulation: &Simulation, version: ClusterVersion) -> TestReplica {
    let options = StorageOptions {
        max_row_file_rows: 1024,
        ..StorageOptions::default()
    };
    let node = simulation.add_node("a");
    node.get_runtime().raise_cluster_version(version);
    let mut replica = TestReplica::create_with(node, options, &create_schema()).await;
    let fields = ["price", "b", "c", "d", "e", "f", "g", "h"].map(|key| (key, FieldType::Integer));
    (replica.store).set_index_targets(create_targets(Some(0), &fields));
    let upsert = Workload::new(1).generate_upsert(0..POINT_COUNT, Some(0));
    replica.apply_write(upsert).await;
    replica.take_final_checkpoint().await;
    for price in 0..20 {
        update_points(simulation, &mut replica, price).await;
    }
    replica
}

/// Changes about a tenth of the points.
async fn update_points(simulation: &Simulation, replica: &mut TestReplica, price: u64) {
    let ids = (0..POINT_COUNT / 10).map(|_| simulation.generate_in_range(0..POINT_COUNT));
    replica.apply_write(create_price_update(ids, price)).await;
    replica.start_checkpoint().await;
}

/// Returns the size of the manifest without 150 bytes per file, which covers its hashes and checksums.
fn measure_row_bytes(replica: &TestReplica) -> usize {
    let checkpoint = replica.store.get_checkpoint();
    let file_bytes = 150 * checkpoint.get_manifest().get_files().len();
    (checkpoint.get_manifest_bytes().len()).saturating_sub(file_bytes)
}

#[test]
fn manifest_of_version_4_does_not_grow_with_updates() {
    run_simulation(1, async |simulation| {
        let mut replica = create_updated_replica(&simulation, ClusterVersion::V4).await;
        assert_eq!(measure_row_bytes(&replica), 0);
        replica.restart_node().await;
    });
}

#[test]
fn manifest_of_version_3_keeps_its_format_and_shrinks_after_the_upgrade() {
    run_simulation(2, async |simulation| {
        let mut replica = create_updated_replica(&simulation, ClusterVersion::V3).await;
        let checkpoint = replica.store.get_checkpoint();
        assert!(has_positional_encoding(checkpoint.get_manifest()));
        assert!(measure_row_bytes(&replica) > 4 * POINT_COUNT as usize);
        drop(checkpoint);

        replica.restart_node().await;
        (replica.node.get_runtime()).raise_cluster_version(ClusterVersion::V4);
        replica.apply_write(create_deletion(0..100)).await;
        replica.start_checkpoint().await;
        assert_eq!(measure_row_bytes(&replica), 0);
        replica.restart_node().await;
    });
}

/// Copies the files of the replica, which later checkpoints may delete.
fn create_reader(replica: &TestReplica) -> CheckpointReader {
    let checkpoint = replica.store.get_checkpoint();
    let manifest = Manifest::from_bytes(checkpoint.get_manifest_bytes()).unwrap();
    let files = std::collections::BTreeMap::from_iter(manifest.get_files().iter().map(|file| {
        let path = std::path::Path::new(DIRECTORY).join(file.get_file_name());
        let content = replica.node.get_disk().get_file_content(&path).unwrap();
        (file.hash, bytes::Bytes::from(content))
    }));
    let read_suffix = move |file: &FileDescriptor, offset: u64| {
        std::future::ready(Ok(files[&file.hash].slice(offset as usize..))).boxed()
    };
    CheckpointReader {
        runtime: replica.node.get_runtime(),
        manifest,
        read_suffix: Box::new(read_suffix),
    }
}

#[test]
fn both_forms_of_a_manifest_have_the_same_writes() {
    run_simulation(3, async |simulation| {
        let mut replica = create_updated_replica(&simulation, ClusterVersion::V3).await;
        let listed = create_reader(&replica);
        (replica.node.get_runtime()).raise_cluster_version(ClusterVersion::V4);
        replica.apply_write(create_deletion([POINT_COUNT])).await;
        replica.start_checkpoint().await;
        let implied = create_reader(&replica);
        assert!(!has_positional_encoding(&implied.manifest));
        assert!(implied.has_writes_of(&listed).await.unwrap());
        assert!(listed.has_writes_of(&implied).await.unwrap());

        update_points(&simulation, &mut replica, 100).await;
        assert!(
            !implied
                .has_writes_of(&create_reader(&replica))
                .await
                .unwrap()
        );
    });
}
