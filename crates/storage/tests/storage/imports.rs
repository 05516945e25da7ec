//! The comparison of imported indexes with their points.

use liveshard_model::{
    ClusterVersion, Error, FieldType, MapVersion, ShardSchema, format::has_positional_encoding,
};
use liveshard_simulator::run_simulation;
use liveshard_storage::{MANIFEST_FILE_NAME, Manifest, ShardWrite, prepare_import};

use crate::{
    harness::{DIRECTORY, TestReplica},
    workload::{Workload, create_deletion, create_price_update, create_schema, create_targets},
};

/// Returns the manifest of a checkpoint, and the result of importing it.
async fn import_checkpoint(replica: &TestReplica) -> [Manifest; 2] {
    let manifest = replica.take_final_checkpoint().await.get_manifest().clone();
    replica.store.close_store().await;
    let (path, codebooks, mut point_memory) = (DIRECTORY.as_ref(), [].into(), None);
    let import = prepare_import(
        &replica.context,
        path,
        manifest.clone(),
        &codebooks,
        0..=u64::MAX,
        &mut point_memory,
    );
    [manifest, import.await.unwrap()]
}

#[test]
fn import_keeps_the_indexes_that_a_replica_has_built() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let fields = [
            ("category", FieldType::Keyword),
            ("price", FieldType::Float),
        ];
        (replica.store).set_index_targets(create_targets(Some(0), &fields));
        let mut workload = Workload::new(1);
        for write in [
            workload.generate_upsert(0..200, Some(0)),
            workload.generate_upsert(150..300, None),
            create_deletion(10..20),
            create_price_update(30..40, u64::from(u32::MAX) << 30),
        ] {
            replica.apply_write(write).await;
            replica.start_checkpoint().await;
        }
        let [original, imported] = import_checkpoint(&replica).await;
        assert!(imported.to_bytes() == original.to_bytes());
    });
}

#[test]
fn import_removes_postings_with_the_code_of_another_vector() {
    run_simulation(2, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        (replica.store).set_index_targets(create_targets(Some(0), &[]));
        let ShardWrite::Upsert(mut points) = Workload::new(2).generate_upsert(0..200, Some(0))
        else {
            unreachable!("`generate_upsert` returns an upsert");
        };
        points[7].vectors[0].1.encoding = points[8].vectors[0].1.encoding.clone();
        replica.apply_write(ShardWrite::Upsert(points)).await;
        let [_, imported] = import_checkpoint(&replica).await;

        let path = std::path::Path::new(DIRECTORY).join(MANIFEST_FILE_NAME);
        let runtime = replica.node.get_runtime();
        let write = runtime
            .get_disk()
            .write_atomically(&path, imported.to_bytes());
        write.await.unwrap();
        replica.reopen_store().await;
        let view = replica.store.load_view();
        let columns = view.iterate_vector_columns();
        let unindexed_counts = columns.map(|column| column.get_unindexed_rows().len());
        assert_eq!(Vec::from_iter(unindexed_counts), [200, 0]);
        replica.check_directory();
        replica.check_content().await;
    });
}

/// Release 0.3.0 requires every column in every point file.
#[test]
fn import_below_version_4_refuses_points_from_before_a_vector_name() {
    run_simulation(3, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let upsert = Workload::new(3).generate_upsert(0..200, None);
        replica.apply_write(upsert).await;
        replica.take_final_checkpoint().await;
        let mut vectors = create_schema();
        vectors.insert("text".into(), vectors[""]);
        replica.store.apply_schema(&ShardSchema {
            version: MapVersion(5),
            vectors: vectors.clone(),
            added_versions: [("text".into(), MapVersion(5))].into(),
        });
        let manifest = replica.take_final_checkpoint().await.get_manifest().clone();
        replica.store.close_store().await;
        // As after a restore into a new collection.
        let manifest = manifest.into_schema(&vectors, MapVersion::default());
        assert!(has_positional_encoding(&manifest));

        let import_manifest = async || {
            let (context, path) = (&replica.context, DIRECTORY.as_ref());
            prepare_import(
                context,
                path,
                manifest.clone(),
                &[].into(),
                0..=u64::MAX,
                &mut None,
            )
            .await
        };
        let error = import_manifest().await.unwrap_err();
        assert!(
            matches!(&error, Error::InvalidInput(message) if message.contains("cluster version 4")),
            "{error}"
        );
        (replica.node.get_runtime()).raise_cluster_version(ClusterVersion::V4);
        import_manifest().await.unwrap();
    });
}
