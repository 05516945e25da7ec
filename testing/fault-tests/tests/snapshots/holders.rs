//! The files of a snapshot on a node that no longer has the replica.

use std::time::Duration;

use liveshard_fault_tests::RECOVERY_TIMEOUT;
use liveshard_model::*;
use liveshard_shard_map::Command;
use liveshard_simulator::{run_simulation, wait_until};
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use crate::fixture::*;

const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a node with snapshot files, other than host 0, once it has no replica.
async fn drain_holder(fixture: &Fixture) -> NodeId {
    let cluster = &fixture.cluster;
    let holder = (cluster.list_hosts().into_iter().skip(1))
        .find(|host| !host.machine.get_disk().list_files("snapshots").is_empty());
    let holder_id = holder.unwrap().get_node_id();
    cluster
        .retry_request(|node| async move { node.set_node_draining(holder_id, true).await })
        .await;
    wait_until(RECOVERY_TIMEOUT, || {
        cluster
            .load_latest_map()
            .iter_node_members(holder_id)
            .count()
            == 0
    })
    .await;
    holder_id
}

async fn remove_node(fixture: &Fixture, node_id: NodeId) -> Result<()> {
    let host = fixture.cluster.get_host(0);
    host.run_request(async move |node| node.remove_node(node_id, false).await)
        .await
}

#[test]
fn drained_node_is_not_removed_while_it_holds_a_snapshot() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 100).await;
        let host = fixture.cluster.get_host(0);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let holder_id = drain_holder(&fixture).await;

        assert_invalid_input(remove_node(&fixture, holder_id).await, &snapshot.info.name);
        snapshot.clone().download_archive(host.clone()).await;
        snapshot.delete_snapshot(&host).await.unwrap();
        remove_node(&fixture, holder_id).await.unwrap();
    });
}

/// A coordinator that has paused after its own check submits the command without repeating it.
#[test]
fn removal_command_is_refused_if_a_snapshot_was_published_after_its_check() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 100).await;
        let host = fixture.cluster.get_host(0);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let command = Command::RemoveNode {
            node_id: drain_holder(&fixture).await,
            force: false,
        };
        let removal = host
            .run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);

        assert_invalid_input(removal.await, &snapshot.info.name);
        snapshot.download_archive(host).await;
    });
}

#[test]
fn snapshot_fails_if_its_holder_is_removed_before_its_publication() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 100).await;
        let (cluster, failpoints) = (
            &fixture.cluster,
            fixture.hold_failpoints("snapshot.publish"),
        );
        let creation = cluster.spawn_task(Snapshot::create(cluster.get_host(0), None));
        wait_for_hit(&failpoints).await;
        let holder_id = drain_holder(&fixture).await;
        remove_node(&fixture, holder_id).await.unwrap();
        drop(failpoints);

        let error = creation.await.map(|snapshot| snapshot.info).unwrap_err();
        assert!(error.to_string().contains("was removed"), "{error}");
        assert!(cluster.load_latest_map().snapshots.is_empty());
    });
}

#[test]
fn scrub_repairs_a_snapshot_from_the_replicas() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        let host = fixture.cluster.get_host(0);
        sleep(Duration::from_secs(10)).await;
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let holder = fixture
            .cluster
            .find_host(drain_holder(&fixture).await)
            .unwrap();
        holder.update_options(|options| options.scrub_interval = SCRUB_INTERVAL);
        holder.restart_process();
        fixture.cluster.wait_for_convergence().await;

        let replica_paths = host.machine.get_disk().list_files("replicas");
        let mut paths = holder.machine.get_disk().list_files("snapshots");
        paths.retain(|path| {
            replica_paths
                .iter()
                .any(|other| other.file_name() == path.file_name())
        });
        assert!(!paths.is_empty());
        for path in paths {
            holder.machine.get_disk().flip_bit(path, 20);
        }
        sleep(2 * SCRUB_INTERVAL).await;

        let archive = snapshot.clone().download_archive(host).await;
        assert_eq!(hex::encode(Sha256::digest(archive)), snapshot.info.checksum);
    });
}

#[test]
fn scrub_removes_appended_bytes_from_a_snapshot_file() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        Snapshot::create(fixture.cluster.get_host(0), None)
            .await
            .unwrap();
        let holder = fixture
            .cluster
            .find_host(drain_holder(&fixture).await)
            .unwrap();
        let (disk, runtime) = (holder.machine.get_disk(), holder.machine.get_runtime());
        let (path, content) = (disk.list_files("snapshots").into_iter())
            .map(|path| (path.clone(), disk.get_file_content(path).unwrap()))
            .find(|(_, content)| liveshard_storage::Manifest::from_bytes(content).is_err())
            .unwrap();
        let extended_content = [&content[..], b"appended"].concat().into();
        (runtime
            .get_disk()
            .write_atomically(&path, extended_content)
            .await)
            .unwrap();

        holder.update_options(|options| options.scrub_interval = SCRUB_INTERVAL);
        holder.restart_process();
        sleep(3 * SCRUB_INTERVAL).await;
        assert_eq!(disk.get_file_content(path), Some(content));
    });
}

#[test]
fn snapshot_is_readable_after_its_holder_has_rejoined() {
    run_simulation(6, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 100).await;
        let (cluster, expected_points) = (&fixture.cluster, fixture.read_points(SOURCE).await);
        let host = cluster.get_host(0);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let holder = (cluster.list_hosts().into_iter().skip(1))
            .find(|host| !host.machine.get_disk().list_files("snapshots").is_empty())
            .unwrap();
        let wait_for_rejoin = async |old_id| {
            wait_until(RECOVERY_TIMEOUT, || holder.find_node_id() > Some(old_id)).await;
            cluster.wait_for_convergence().await;
        };
        let (first_id, image) = (holder.get_node_id(), holder.machine.get_disk().save_image());
        holder.restart_with_empty_disk();
        wait_for_rejoin(first_id).await;
        let restore = restore_target(host.clone(), snapshot.to_location());
        tokio::time::timeout(RECOVERY_TIMEOUT, restore)
            .await
            .unwrap()
            .unwrap_err();

        let second_id = holder.get_node_id();
        holder.machine.kill_process();
        holder.machine.get_disk().restore_image(&image);
        holder.restart_process();
        wait_for_rejoin(second_id).await;
        restore_target(host, snapshot.to_location()).await.unwrap();
        fixture.check_target(&expected_points).await;
    });
}
