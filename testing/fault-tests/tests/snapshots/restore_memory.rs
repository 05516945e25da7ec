//! The memory of a restore does not grow with the number of shards per node.

use std::{collections::BTreeSet, time::Duration};

use liveshard_backup::BackupPlan;
use liveshard_fault_tests::{
    RECOVERY_TIMEOUT, Workload, assert_error_contains, create_point_with_values,
};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::fixture::*;

#[test]
fn node_with_little_memory_downloads_few_shards_at_a_time() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 0).await;
        let host = fixture.cluster.get_host(0);
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        deletion.await.unwrap();
        let workload = Workload::create_collection(&fixture.cluster, SOURCE, 16, 1).await;
        workload.load_static_points(400).await;
        let expected_points = fixture.read_points(SOURCE).await;
        let backup = create_backup(host.clone()).await.unwrap();
        host.machine.set_available_memory_bytes(512 << 20);
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;

        let failpoints = fixture.hold_failpoints("transfer.write_chunk");
        let location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
        begin_restore(&host, location).await;
        sleep(Duration::from_secs(5)).await;
        let paths = host.machine.get_disk().list_files("staging");
        let directories = BTreeSet::from_iter(paths.iter().map(|path| path.parent()));
        assert_eq!(directories.len(), 2);
        drop(failpoints);
        wait_until(RECOVERY_TIMEOUT, || {
            fixture.cluster.load_latest_map().restores.is_empty()
        })
        .await;
        assert_eq!(fixture.read_points(TARGET).await, expected_points);
    });
}

/// The plan only declares such a manifest, so an admitted read finds an object of another size.
#[test]
fn large_manifest_is_limited_only_by_the_memory() {
    for (memory_bytes, expected_text) in [
        (1 << 30, "bytes of free memory"),
        (64 << 30, "expected 314572800"),
    ] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::start(&simulation, 1, 10).await;
            let host = fixture.cluster.get_host(0);
            let name = create_backup(host.clone()).await.unwrap().name;
            let path = format!("plans/{name}").into();
            let content = fixture.objects.get(&path).await.unwrap().bytes().await;
            let mut plan = BackupPlan::from_bytes(&content.unwrap()).unwrap();
            for file in plan.index.manifests.values_mut() {
                (file.size_bytes, file.chunk_bytes) = (300 << 20, 1 << 20);
                file.chunk_checksums = [0; 300].into();
                fixture
                    .objects
                    .put(&format!("files/{name}/{}", file.hash).into(), "".into())
                    .await
                    .unwrap();
            }
            (fixture.objects.put(&path, plan.to_bytes().into()).await).unwrap();
            host.machine.set_available_memory_bytes(memory_bytes);
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
            let result = restore_target(host, RestoreInput::Backup { name }).await;
            assert_error_contains(result, expected_text);
        });
    }
}

#[test]
fn restore_is_refused_if_its_indexes_exceed_the_memory_but_not_their_files() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 0).await;
        let host = fixture.cluster.get_host(0);
        let schema = Some(FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        });
        let key = "values".parse().unwrap();
        (host.run_request(async |node| node.set_payload_index(SOURCE, key, schema).await))
            .await
            .unwrap();
        let request = WriteRequest::Upsert((0..3_000).map(create_point_with_values).collect());
        (host.run_request(async |node| node.write_points(SOURCE, request).await))
            .await
            .unwrap();
        sleep(Duration::from_secs(60)).await;
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let backup = create_backup(host.clone()).await.unwrap();
        let point_bytes = host
            .machine
            .get_runtime()
            .get_memory_account()
            .get_point_bytes();

        // Replicas may take 42/64, which is 1.9 times `point_bytes`.
        host.machine.set_memory_limit_bytes(point_bytes * 29 / 10);
        let backup_location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
        for input in [snapshot.to_location(), backup_location] {
            let result = restore_target(host.clone(), input).await;
            assert_error_contains(result, "bytes are free for points");
            sleep(Duration::from_secs(10)).await;
        }
        host.machine.set_memory_limit_bytes(point_bytes * 4);
        restore_target(host.clone(), snapshot.to_location())
            .await
            .unwrap();
    });
}
