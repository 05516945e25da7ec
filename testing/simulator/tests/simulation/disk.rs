use std::{collections::BTreeSet, io::ErrorKind, path::Path, time::Duration};

use liveshard_simulator::{DiskOperation, run_simulation};
use tokio::time::{Instant, timeout};

#[test]
fn power_loss_loses_tears_or_keeps_only_unsynced_changes() {
    let run_seed = |seed| {
        run_simulation(seed, async |simulation| {
            let node = simulation.add_node("a");
            let file = node
                .get_runtime()
                .get_disk()
                .create_file(Path::new("file"))
                .await
                .unwrap();
            file.write_at(0, vec![1; 1000].into()).await.unwrap();
            file.sync_data().await.unwrap();
            file.write_at(1000, vec![2; 4000].into()).await.unwrap();
            node.cut_power();
            let Some(content) = node.get_disk().get_file_content("file") else {
                return "missing";
            };
            let (synced, unsynced) = content.split_at(1000);
            assert_eq!(synced, [1; 1000]);
            match unsynced {
                [] => "lost",
                _ if unsynced == [2; 4000] => "kept",
                _ => "torn",
            }
        })
    };
    assert_eq!(
        BTreeSet::from_iter((0..200).map(run_seed)),
        ["kept", "lost", "missing", "torn"].into()
    );
}

#[test]
fn atomic_write_leaves_old_or_new_content() {
    let run_seed = |seed| {
        run_simulation(seed, async |simulation| {
            let node = simulation.add_node("a");
            node.get_disk().set_latency_ms(0..=2);
            let (disk, path) = (node.get_runtime().get_disk().clone(), Path::new("a/b/file"));
            disk.create_directory(Path::new("a/b")).await.unwrap();
            disk.write_atomically(path, "old".into()).await.unwrap();
            let delay = Duration::from_millis(simulation.generate_in_range(0..8));
            let result = timeout(delay, disk.write_atomically(path, "new".into())).await;
            node.cut_power();
            let content = node.get_disk().get_file_content(path).unwrap();
            assert!(result.is_err() || content == b"new");
            content
        })
    };
    assert_eq!(
        BTreeSet::from_iter((0..200).map(run_seed)),
        ["new".into(), "old".into()].into()
    );
}

#[test]
fn image_restores_old_content_and_wipe_removes_it() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let (disk, path) = (node.get_runtime().get_disk().clone(), Path::new("file"));
        disk.write_atomically(path, "old".into()).await.unwrap();
        let image = node.get_disk().save_image();
        disk.write_atomically(path, "new".into()).await.unwrap();
        node.kill_process();
        node.get_disk().restore_image(&image);
        assert!(
            disk.write_atomically(path, "stale handle".into())
                .await
                .is_err()
        );
        assert_eq!(node.get_disk().get_file_content(path).unwrap(), b"old");
        node.get_disk().wipe_content();
        assert_eq!(node.get_disk().get_file_content(path), None);
    });
}

#[test]
fn disk_can_be_slow_full_held_or_failing() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let disk = node.get_disk();
        let file = node
            .get_runtime()
            .get_disk()
            .create_file(Path::new("file"))
            .await
            .unwrap();

        disk.set_bandwidth(Some(100));
        let start_time = Instant::now();
        file.write_at(0, vec![1; 1000].into()).await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 10);

        disk.set_capacity(Some(1000));
        file.write_at(999, "x".into()).await.unwrap();
        assert_eq!(
            file.write_at(1000, "x".into()).await.unwrap_err().kind(),
            ErrorKind::StorageFull
        );

        disk.hold_operation(DiskOperation::Sync);
        let mut sync = file.sync_data();
        assert!(timeout(Duration::from_secs(60), &mut sync).await.is_err());
        disk.release_operations();
        sync.await.unwrap();

        disk.set_failure_probability(DiskOperation::Read, 1.0);
        assert!(file.read_at(0, 1).await.is_err());
    });
}
