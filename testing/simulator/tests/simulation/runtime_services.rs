use std::{io::ErrorKind, num::NonZeroU64, path::Path, time::Duration};

use liveshard_runtime::{BulkClass, CachePolicy, FileFormat};
use liveshard_simulator::run_simulation;
use tokio::time::{Instant, timeout};

#[test]
fn failpoint_holds_only_its_own_node() {
    run_simulation(0, async |simulation| {
        let (held, other) = (
            simulation.add_node("a").get_runtime(),
            simulation.add_node("b").get_runtime(),
        );
        let failpoint = held.get_failpoints().hold_failpoint("step");
        other.pass_failpoint("step").await;
        let mut task = held
            .clone()
            .spawn_task(async move { held.pass_failpoint("step").await });
        failpoint.wait_for_hits(1).await;
        assert!(timeout(Duration::from_secs(60), &mut task).await.is_err());
        assert_eq!(failpoint.get_hit_count(), 1);
        drop(failpoint);
        task.await;
    });
}

#[test]
fn file_format_rejects_newer_versions_and_every_corrupt_byte() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let (runtime, path) = (node.get_runtime(), Path::new("file"));
        let format = FileFormat {
            magic: *b"TESTFILE",
            version: 1,
        };
        assert_eq!(format.read_file::<u8>(&runtime, path).await.unwrap(), None);
        let content = format.encode_value(&7u8);
        let newer_format = format.with_version(2);
        let decoded = newer_format.decode_by_version(&content, |version, body| Ok((version, body)));
        assert_eq!(decoded.unwrap(), (1, &[7u8][..]));
        let error = (format.decode_value::<u8>(&newer_format.encode_value(&7u8))).unwrap_err();
        assert_eq!(
            error.to_string(),
            "format version is 2, expected at most 1; a newer release of liveshard wrote it"
        );
        for offset in 0..content.len() {
            assert!(format.decode_value::<u8>(&content[..offset]).is_err());
            format.write_file(&runtime, path, &7u8).await.unwrap();
            assert_eq!(format.read_file(&runtime, path).await.unwrap(), Some(7u8));
            node.get_disk().flip_bit(path, offset as u64);
            assert_eq!(
                format
                    .read_file::<u8>(&runtime, path)
                    .await
                    .unwrap_err()
                    .kind(),
                ErrorKind::InvalidData
            );
        }
    });
}

#[test]
fn transfer_limit_slows_only_transfers() {
    run_simulation(0, async |simulation| {
        let bulk_io = simulation.add_node("a").get_runtime().get_bulk_io().clone();
        bulk_io.set_transfer_limit(NonZeroU64::new(1 << 20));
        for (class, expected_seconds) in [(BulkClass::Transfer, 8), (BulkClass::Flush, 0)] {
            let start_time = Instant::now();
            let mut writer = bulk_io
                .create_writer(Path::new("file"), class, CachePolicy::Bypass)
                .await
                .unwrap();
            writer.write_all(&vec![1; 8 << 20]).await.unwrap();
            writer.finish_file().await.unwrap();
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    });
}

#[test]
fn restart_resumes_deletion_of_trash() {
    for seed in 0..50 {
        run_simulation(seed, async |simulation| {
            let node = simulation.add_node("a");
            let runtime = node.get_runtime();
            runtime
                .get_disk()
                .create_directory(Path::new("tree/nested"))
                .await
                .unwrap();
            for path in ["tree/first", "tree/nested/second", "kept"] {
                runtime
                    .get_disk()
                    .write_atomically(Path::new(path), "content".into())
                    .await
                    .unwrap();
            }
            runtime
                .get_reclaimer()
                .move_to_trash(Path::new("tree"))
                .await
                .unwrap();
            node.cut_power();
            assert_eq!(node.get_disk().list_files("trash").len(), 2);
            let runtime = node.restart_process();
            runtime.get_reclaimer().resume_removals();
            runtime.get_reclaimer().wait_until_idle().await;
            assert_eq!(node.get_disk().list_files(""), [Path::new("kept")]);
        });
    }
}
