//! The disk space of splits, and backups that overlap a split.

use std::time::Duration;

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, Workload};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::{backups::list_backups, fixture::*};

async fn request_split(host: Host, name: &'static str, is_dry_run: bool) -> Result<SplitPlan> {
    host.run_request(async move |node| node.split_collection(name, 16, is_dry_run).await)
        .await
}

async fn complete_split(fixture: &Fixture) {
    let host = fixture.cluster.get_host(0);
    request_split(host, SOURCE, false).await.unwrap();
    wait_until(RECOVERY_TIMEOUT, || {
        fixture.cluster.load_latest_map().splits.is_empty()
    })
    .await;
}

/// Sums the record files that the checkpoints of `SOURCE` list on `host`, once per replica.
fn sum_record_bytes(fixture: &Fixture, host: &Host) -> usize {
    let mut byte_count = 0;
    for shard in &fixture.cluster.get_collection(SOURCE).shards {
        let checkpoint = host
            .find_replica(shard.key)
            .unwrap()
            .get_store()
            .get_checkpoint();
        for descriptor in checkpoint.get_manifest().get_files() {
            let path = checkpoint.get_file(descriptor.hash).unwrap().get_path();
            let content = host.machine.get_disk().get_file_content(path).unwrap();
            if content.windows(8).any(|window| window == b"LSRECORD") {
                byte_count += content.len();
            }
        }
    }
    byte_count
}

#[test]
fn split_is_decided_after_the_compaction_of_its_children() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 4000).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        sleep(Duration::from_secs(30)).await;
        let parent_bytes = sum_record_bytes(&fixture, &host);
        let compactions = fixture.hold_failpoints("storage.compaction");
        request_split(host.clone(), SOURCE, false).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let split = host.run_request(async |node| node.find_split(SOURCE).await);
        assert_eq!(
            split.await.unwrap().map(|split| split.state),
            Some(SplitState::Preparing)
        );

        let decision = fixture.hold_failpoints("split.decide");
        drop(compactions);
        wait_for_hit(&decision).await;
        let _compactions = fixture.hold_failpoints("storage.compaction");
        drop(decision);
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.load_latest_map().splits.is_empty()
        })
        .await;
        let child_bytes = sum_record_bytes(&fixture, &host);
        assert!(
            child_bytes <= parent_bytes * 11 / 10,
            "the children have {child_bytes} bytes, and their parents had {parent_bytes}"
        );
    });
}

#[test]
fn disk_space_is_granted_to_one_of_two_splits() {
    for is_concurrent in [false, true] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 4000).await;
            let hosts = fixture.cluster.list_hosts();
            let workload =
                Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 3).await;
            workload.load_static_points(4000).await;
            sleep(Duration::from_secs(30)).await;
            let plan = request_split(hosts[0].clone(), SOURCE, true).await.unwrap();
            let disk = hosts[0].machine.get_disk();
            let usable_bytes = disk.get_used_bytes() + plan.peers[0].required_bytes * 3 / 2;
            disk.set_capacity(Some(usable_bytes * 8 / 7));

            let _forks = fixture.hold_failpoints("split.fork_parent");
            let first = request_split(hosts[1].clone(), SOURCE, false);
            let second = request_split(hosts[2].clone(), TARGET, false);
            let results = match is_concurrent {
                true => tokio::join!(first, second),
                false => (first.await, second.await),
            };
            assert!(
                matches!(
                    &results,
                    (Ok(_), Err(Error::DiskFull(text))) | (Err(Error::DiskFull(text)), Ok(_))
                        if text.contains("Wait for the running splits")
                ),
                "{results:?}"
            );
            sleep(Duration::from_secs(1)).await;
            assert_eq!(fixture.cluster.load_latest_map().splits.len(), 1);
        });
    }
}

#[test]
fn backup_is_repeated_on_the_new_shards_after_the_crash_of_an_uploading_node() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let hosts = fixture.cluster.list_first_shard_hosts(SOURCE);
        let uploads = [(hosts[2].machine.get_failpoints()).hold_failpoint("backup.upload_file")];
        let backup = fixture.cluster.spawn_task(create_backup(hosts[0].clone()));
        wait_for_hit(&uploads).await;
        complete_split(&fixture).await;
        hosts[2].machine.kill_process();

        let backup = backup.await.unwrap();
        assert_eq!((backup.shard_count, backup.point_count), (16, 300));
        assert_eq!(list_backups(&hosts[0]).await, [backup]);
    });
}

#[test]
fn snapshot_is_repeated_on_the_new_shards_if_its_capture_outlasts_the_old_ones() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let hosts = fixture.cluster.list_first_shard_hosts(SOURCE);
        let links =
            [(hosts[2].machine.get_failpoints()).hold_failpoint("snapshot.link_checkpoint")];
        let snapshot = (fixture.cluster).spawn_task(Snapshot::create(hosts[0].clone(), None));
        wait_for_hit(&links).await;
        complete_split(&fixture).await;
        drop(links);

        let location = snapshot.await.unwrap().to_location();
        restore_target(hosts[0].clone(), location).await.unwrap();
        assert_eq!(
            fixture.cluster.get_collection(TARGET).config.shard_count,
            16
        );
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
    });
}
