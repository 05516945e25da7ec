//! Checkpoints, file lifetimes, corruption and codebooks.

use std::{collections::BTreeSet, path::Path};

use liveshard_model::{Distance, Error, FieldType, Payload, PointId, VectorParams};
use liveshard_runtime::BulkClass;
use liveshard_simulator::{DiskOperation, run_simulation};
use liveshard_storage::{
    FileDescriptor, MANIFEST_FILE_NAME, PointWrite, ReplicaStore, ShardWrite, StorageContext,
    StorageOptions, VectorWrite,
};

use crate::{
    harness::{DIRECTORY, TestReplica, wait_for_background_work},
    workload::{CODEBOOKS, Workload, create_codebook, create_deletion, create_targets},
};

#[test]
fn held_checkpoint_can_be_copied_after_all_its_points_are_replaced() {
    run_simulation(1, async |simulation| {
        let mut source = TestReplica::create(simulation.add_node("source")).await;
        let mut workload = Workload::new(1);
        source
            .store
            .set_index_targets(create_targets(Some(0), &[("price", FieldType::Integer)]));
        source
            .apply_write(workload.generate_upsert(0..300, None))
            .await;
        let checkpoint = source.take_final_checkpoint().await;
        let (reference, old_view) = (source.reference.clone(), source.store.load_view());
        source
            .apply_write(workload.generate_upsert(0..300, None))
            .await;
        source.take_final_checkpoint().await;
        reference.check_view(&old_view).await;
        drop(old_view);
        wait_for_background_work().await;

        let read_content = async |descriptor: &FileDescriptor| {
            let mut content = Vec::new();
            for chunk_index in 0..descriptor.get_chunk_count() {
                let file = checkpoint.get_file(descriptor.hash).unwrap();
                content.extend(
                    file.read_chunk(chunk_index, BulkClass::Transfer)
                        .await
                        .unwrap(),
                );
            }
            content.into()
        };
        let runtime = simulation.add_node("target").get_runtime();
        let (disk, directory) = (runtime.get_disk(), Path::new(DIRECTORY));
        disk.create_directory(directory).await.unwrap();
        for descriptor in checkpoint.get_manifest().get_files() {
            disk.write_atomically(
                &directory.join(descriptor.get_file_name()),
                read_content(descriptor).await,
            )
            .await
            .unwrap();
        }
        let context = StorageContext::open(runtime.clone(), StorageOptions::default())
            .await
            .unwrap();
        assert!(matches!(
            ReplicaStore::open(&context, directory).await,
            Err(Error::NotFound(_))
        ));
        disk.write_atomically(
            &directory.join(MANIFEST_FILE_NAME),
            checkpoint.get_manifest_bytes().clone(),
        )
        .await
        .unwrap();

        // The first open lacks the codebook, which only leaves the vectors unindexed.
        for expected_indexed_count in [0, 600] {
            let target = ReplicaStore::open(&context, directory).await.unwrap();
            target.warm_files(u64::MAX).await.unwrap();
            let statistics = target.load_view().get_statistics();
            assert_eq!(statistics.indexed_vector_count, expected_indexed_count);
            assert!(statistics.indexed_point_counts.values().eq(&[300]));
            reference.check_view(&target.load_view()).await;
            target.close_store().await;
            let content = read_content(&checkpoint.get_manifest().get_codebooks()[0]).await;
            context
                .get_codebook_store()
                .save_codebook(content)
                .await
                .unwrap();
        }

        drop(checkpoint);
        wait_for_background_work().await;
        source.check_directory();
    });
}

#[test]
fn checkpoint_after_replacing_one_percent_of_points_shares_most_bytes() {
    let params = VectorParams::from_dense(384, Distance::Dot);
    let (hash, codebook) = create_codebook(params, 0);
    run_simulation(2, async |simulation| {
        let options = StorageOptions {
            min_record_file_bytes: 64 << 10,
            ..StorageOptions::default()
        };
        let mut replica = TestReplica::create_with(
            simulation.add_node("a"),
            options,
            &[(String::new(), params)].into(),
        )
        .await;
        replica
            .context
            .get_codebook_store()
            .save_codebook(codebook.to_bytes())
            .await
            .unwrap();
        let mut workload = Workload::new(2);
        let mut generate_point = |id| {
            let vector = workload.generate_vector(params.dimension);
            let encoding = Some((hash, codebook.encode_vector(&vector)));
            PointWrite {
                id: PointId::Integer(id),
                vectors: [(String::new(), VectorWrite { vector, encoding })].into(),
                payload: Payload::default(),
            }
        };
        replica
            .apply_write(ShardWrite::Upsert(
                (0..5000).map(&mut generate_point).collect(),
            ))
            .await;
        let mut previous = replica.take_final_checkpoint().await;
        for round in 0..10 {
            replica
                .apply_write(ShardWrite::Upsert(
                    (round..5000)
                        .step_by(100)
                        .map(&mut generate_point)
                        .collect(),
                ))
                .await;
            let checkpoint = replica.take_final_checkpoint().await;
            let new_files = checkpoint
                .get_manifest()
                .get_files()
                .iter()
                .filter(|file| previous.get_file(file.hash).is_none());
            let new_bytes: u64 = new_files.map(|file| file.size_bytes).sum();
            let total_bytes = checkpoint.get_manifest().get_size_bytes();
            println!("{new_bytes} of {total_bytes} bytes are new");
            assert!(new_bytes * 10 < total_bytes);
            previous = checkpoint;
        }

        let disk = replica.node.get_disk().clone();
        let initial_read_bytes = disk.get_byte_count(DiskOperation::Read);
        replica.store.close_store().await;
        let store = ReplicaStore::open(&replica.context, DIRECTORY.as_ref())
            .await
            .unwrap();
        assert_eq!(
            store.load_view().get_statistics().indexed_vector_count,
            5000
        );
        let read_bytes = disk.get_byte_count(DiskOperation::Read) - initial_read_bytes;
        assert!(
            read_bytes * 4 < previous.get_manifest().get_size_bytes(),
            "open read {read_bytes} bytes"
        );
    });
}

#[test]
fn corrupt_truncated_or_missing_file_is_reported_by_name() {
    run_simulation(3, async |simulation| {
        let node = simulation.add_node("a");
        let mut replica = TestReplica::create(node.clone()).await;
        let targets = create_targets(Some(0), &[("price", FieldType::Integer)]);
        replica.store.set_index_targets(targets.clone());
        replica
            .apply_write(Workload::new(3).generate_upsert(0..20, Some(0)))
            .await;
        replica.take_final_checkpoint().await;
        wait_for_background_work().await;
        let (image, paths) = (
            node.get_disk().save_image(),
            node.get_disk().list_files(DIRECTORY),
        );

        for (path, damage) in
            itertools::iproduct!(&paths, ["first byte", "last byte", "truncated", "missing"])
        {
            node.kill_process();
            node.get_disk().restore_image(&image);
            let runtime = node.restart_process();
            let content = runtime.get_disk().read_file(path).await.unwrap();
            match damage {
                "first byte" => node.get_disk().flip_bit(path, 0),
                "last byte" => node.get_disk().flip_bit(path, content.len() as u64 - 1),
                "truncated" => runtime
                    .get_disk()
                    .write_atomically(path, content.slice(..content.len() / 2))
                    .await
                    .unwrap(),
                _ => runtime.get_disk().remove_file(path).await.unwrap(),
            }
            let remaining_paths = node.get_disk().list_files(DIRECTORY);
            let context = StorageContext::open(runtime, StorageOptions::with_tiny_thresholds())
                .await
                .unwrap();
            if content.starts_with(b"LSPS") || content.starts_with(b"LSFIELDS") {
                let store = ReplicaStore::open(&context, DIRECTORY.as_ref())
                    .await
                    .unwrap();
                assert_eq!(store.list_suspect_files()[0].get_path(), *path);
                store.set_index_targets(targets.clone());
                wait_for_background_work().await;
                assert!(!store.load_view().get_statistics().is_indexing);
                replica.reference.check_view(&store.load_view()).await;
                for file in store.list_files() {
                    file.verify_content(BulkClass::Scrub).await.unwrap();
                }
                continue;
            }
            let read_all_points = async {
                let view = ReplicaStore::open(&context, DIRECTORY.as_ref())
                    .await?
                    .load_view();
                let rows = Vec::from_iter(view.get_live_rows().iter());
                for column in view.iterate_vector_columns() {
                    column.read_vectors(&rows).await?;
                }
                view.read_payloads(&rows).await
            };
            let message = read_all_points.await.unwrap_err().to_string();
            assert!(
                message.contains(path.file_name().unwrap().to_str().unwrap()),
                "{damage}: {message}"
            );
            wait_for_background_work().await;
            assert_eq!(node.get_disk().list_files(DIRECTORY), remaining_paths);
        }
    });
}

#[test]
fn codebook_is_collected_only_after_the_last_manifest_releases_it() {
    run_simulation(4, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let count_retained_files = async |replica: &TestReplica, retained_hashes| {
            replica
                .context
                .get_codebook_store()
                .collect_garbage(&retained_hashes);
            wait_for_background_work().await;
            replica.node.get_disk().list_files("codebooks").len()
        };
        replica
            .apply_write(Workload::new(4).generate_upsert(0..20, Some(0)))
            .await;
        replica.start_checkpoint().await;
        replica.apply_write(create_deletion(0..20)).await;
        assert_eq!(
            count_retained_files(&replica, [CODEBOOKS[1].0].into()).await,
            2
        );
        assert_eq!(count_retained_files(&replica, BTreeSet::new()).await, 1);
        replica.start_checkpoint().await;
        assert_eq!(count_retained_files(&replica, BTreeSet::new()).await, 0);
    });
}

#[test]
fn file_written_again_during_its_removal_survives() {
    for (seed, codebook_index) in itertools::iproduct!(0..40, 0..CODEBOOKS.len()) {
        run_simulation(seed, async |simulation| {
            let replica = TestReplica::create(simulation.add_node("a")).await;
            replica.node.get_disk().set_sync_latency_ms(0..=0);
            let (codebook_store, content) = (
                replica.context.get_codebook_store(),
                CODEBOOKS[codebook_index].1.to_bytes(),
            );
            let collect_garbage = async {
                for _ in 0..seed {
                    tokio::task::yield_now().await;
                }
                codebook_store.collect_garbage(&BTreeSet::new());
            };
            let (codebook, ()) = futures::join!(
                codebook_store.save_codebook(content.clone()),
                collect_garbage
            );
            wait_for_background_work().await;
            let path = codebook.unwrap().get_file().get_path();
            assert_eq!(
                replica.node.get_disk().get_file_content(path),
                Some(content.to_vec())
            );
        });
    }
}
