//! Run as root: `cargo test -p liveshard-testkit --test throttled_disk -- --ignored`.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;
use std::time::{Duration, Instant};

use liveshard_testkit::{ChildProcess, DiskOptions, DiskSpeed, ThrottledDisk};

const OPTIONS: DiskOptions = DiskOptions {
    capacity_bytes: 1 << 30,
    write_cache_bytes: 16 << 20,
};

fn write_durable_file(disk: &ThrottledDisk, name: &str, contents: &[u8]) {
    let mut file = File::create(disk.get_mount_point().join(name)).unwrap();
    file.write_all(contents).unwrap();
    file.sync_all().unwrap();
}

#[test]
#[ignore = "requires root"]
fn power_loss_keeps_only_synced_data() {
    let directory = tempfile::tempdir().unwrap();
    check_power_loss(&ThrottledDisk::new(directory.path(), OPTIONS).unwrap());
}

#[test]
#[ignore = "requires root"]
fn power_loss_keeps_only_synced_data_while_another_namespace_has_the_mount() {
    let directory = tempfile::tempdir().unwrap();
    let disk = ThrottledDisk::new(directory.path(), OPTIONS).unwrap();
    let (mut reader, writer) = std::io::pipe().unwrap();
    let mut command = Command::new("unshare");
    command
        .args(["--mount", "sh", "-c", "echo && exec sleep infinity"])
        .stdout(writer);
    let _process = ChildProcess::spawn_command(command, &[]).unwrap();
    reader.read_exact(&mut [0]).unwrap();
    check_power_loss(&disk);
}

fn check_power_loss(disk: &ThrottledDisk) {
    write_durable_file(disk, "synced", b"durable");
    std::fs::write(disk.get_mount_point().join("unsynced"), b"volatile").unwrap();
    disk.cut_power().unwrap();
    disk.restore_power().unwrap();
    let read_file = |name| std::fs::read(disk.get_mount_point().join(name)).unwrap_or_default();
    assert_eq!(read_file("synced"), b"durable");
    assert_eq!(read_file("unsynced"), b"");
    write_durable_file(disk, "later", b"durable");
}

#[test]
#[ignore = "requires root"]
fn speed_limit_covers_writeback_and_drop_unmounts() {
    let directory = tempfile::tempdir().unwrap();
    let disk = ThrottledDisk::new(directory.path(), OPTIONS).unwrap();
    disk.set_speed(Some(DiskSpeed {
        bytes_per_second: 16 << 20,
        operations_per_second: 10_000,
    }));
    let started_at = Instant::now();
    write_durable_file(&disk, "large", &vec![1; 16 << 20]);
    assert!(started_at.elapsed() > Duration::from_millis(990));
    assert!(disk.get_traffic().written_bytes >= 16 << 20);

    drop(disk);
    let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap();
    assert!(
        !mounts.contains(directory.path().to_str().unwrap()),
        "{mounts}"
    );
}
