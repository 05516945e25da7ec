//! A data directory with content, but without the identity file, is left unchanged.

use std::path::Path;

use liveshard_fault_tests::REBUILD_DELAY;
use tokio::time::sleep;

use super::{joins::reboot_from_image, *};

async fn write_files(host: &Host, paths: &[&str]) {
    let runtime = host.machine.restart_process();
    for path in paths.iter().map(Path::new) {
        let disk = runtime.get_disk();
        disk.create_directory(path.parent().unwrap()).await.unwrap();
        disk.write_atomically(path, "content".into()).await.unwrap();
    }
}

async fn assert_start_changes_nothing(host: &Host, expected_text: &str) {
    let disk = host.machine.get_disk();
    let read_files = || {
        let paths = disk.list_files("").into_iter();
        Vec::from_iter(paths.map(|path| (disk.get_file_content(&path), path)))
    };
    let files = read_files();
    host.restart_process();
    sleep(4 * REBUILD_DELAY).await;
    assert!(read_files() == files, "the start has changed the files");
    assert_error_contains(host.get_exit().unwrap(), expected_text);
}

#[test]
fn lost_identity_file_founds_no_cluster_over_the_data() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        host.shut_down_node().await.unwrap();
        let runtime = host.machine.restart_process();
        let image = host.machine.get_disk().save_image();
        (runtime.get_disk().remove_file(Path::new("node")).await).unwrap();
        assert_start_changes_nothing(&host, "no identity file").await;
        reboot_from_image(&host, &image);
        workload.finish_and_check().await;
    });
}

#[test]
fn files_of_another_program_are_not_deleted() {
    for (path, expected_text) in [("outdated/catalog", "no identity file"), ("node", "node")] {
        run_seeds(async |simulation| {
            let host = TestCluster::new(&simulation, 1).get_host(0);
            write_files(&host, &["trash/report", path]).await;
            assert_start_changes_nothing(&host, expected_text).await;
        });
    }
}

#[test]
fn new_file_system_and_interrupted_first_start_count_as_empty() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::new(&simulation, 1);
        let paths = ["lock", "lost+found/#12", "node.tmp", "quota-probe"];
        write_files(&cluster.get_host(0), &paths).await;
        cluster.get_host(0).restart_process();
        sleep(REBUILD_DELAY).await;
        assert!(cluster.get_host(0).is_ready());
    });
}

#[test]
fn volume_that_is_mounted_under_a_waiting_node_keeps_its_identity() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (host, network) = (cluster.get_host(1), simulation.get_network());
        let (node_id, disk) = (host.get_node_id(), host.machine.get_disk());
        let identity = disk.get_file_content("node").unwrap();
        network.isolate_nodes([&host.machine]);
        host.restart_with_empty_disk();
        sleep(REBUILD_DELAY / 2).await;
        let runtime = host.machine.get_runtime();
        let write =
            (runtime.get_disk()).write_atomically(Path::new("node"), identity.clone().into());
        write.await.unwrap();
        network.heal_partitions();
        sleep(4 * REBUILD_DELAY).await;
        assert!(cluster.load_latest_map().nodes.contains_key(&node_id));
        assert_eq!(disk.get_file_content("node"), Some(identity));
        assert_error_contains(host.get_exit().unwrap(), "Start the node again");
    });
}

#[test]
fn identity_of_a_node_that_never_joined_does_not_cover_copied_data() {
    run_seeds(async |simulation| {
        let host = TestCluster::new(&simulation, 1).get_host(0);
        host.restart_process();
        sleep(REBUILD_DELAY / 10).await;
        write_files(&host, &["metadata/checkpoint", "replicas/2/manifest"]).await;
        assert_start_changes_nothing(&host, "has never joined").await;
    });
}
