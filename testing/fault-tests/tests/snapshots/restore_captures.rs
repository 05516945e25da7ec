//! Backups and snapshots of the target of a restore.

use liveshard_fault_tests::{Host, Workload};
use liveshard_model::*;
use liveshard_simulator::run_simulation;

use crate::fixture::*;

async fn back_up_target(host: &Host, is_asynchronous: bool) -> Result<BackupInfo> {
    host.run_request(async move |node| node.create_backup(TARGET, false, is_asynchronous).await)
        .await
}

async fn snapshot_target(host: &Host, shard_id: Option<u32>, is_asynchronous: bool) -> Result<()> {
    let scope = create_scope(TARGET, shard_id);
    let request =
        host.run_request(async move |node| node.create_snapshot(scope, is_asynchronous).await);
    request.await.map(drop)
}

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(result: Result<T>) {
    assert!(
        matches!(&result, Err(Error::Unavailable(text)) if text.contains("restore")),
        "{result:?}"
    );
}

#[test]
fn target_of_a_running_restore_is_not_captured() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(1);
        let source_backup = create_backup(host.clone()).await.unwrap();
        let decisions = fixture.hold_failpoints("restore.decide");
        let name = source_backup.name;
        begin_restore(&host, RestoreInput::Backup { name }).await;
        wait_for_hit(&decisions).await;
        for is_asynchronous in [false, true] {
            assert_refusal(back_up_target(&host, is_asynchronous).await);
            for shard_id in [None, Some(0)] {
                assert_refusal(snapshot_target(&host, shard_id, is_asynchronous).await);
            }
        }
        drop(decisions);
        fixture.cluster.wait_for_convergence().await;
        let backup = back_up_target(&host, false).await.unwrap();
        assert_eq!(backup.point_count, source_backup.point_count);
    });
}

#[test]
fn capture_that_a_whole_restore_overlaps_fails() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(1);
        let name = create_backup(host.clone()).await.unwrap().name;
        Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 3).await;
        let links = fixture.hold_failpoints("snapshot.link_checkpoint");
        let restore = async {
            wait_for_hit(&links).await;
            restore_target(host.clone(), RestoreInput::Backup { name })
                .await
                .unwrap();
            drop(links);
        };
        let (result, ()) = tokio::join!(back_up_target(&host, false), restore);
        assert_refusal(result);
    });
}

#[test]
fn shard_restore_permits_a_snapshot_of_another_shard() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(1);
        let name = create_backup(host.clone()).await.unwrap().name;
        Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 3).await;
        let _decisions = fixture.hold_failpoints("restore.decide");
        let options = RestoreOptions {
            is_asynchronous: true,
            ..RestoreOptions::default()
        };
        let (scope, input) = (create_scope(TARGET, Some(0)), RestoreInput::Backup { name });
        restore_scope(&host, scope, input, options).await.unwrap();
        snapshot_target(&host, Some(1), false).await.unwrap();
        assert_refusal(snapshot_target(&host, None, false).await);
    });
}
