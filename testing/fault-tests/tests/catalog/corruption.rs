//! Damaged source files and interrupted connections.

use std::path::PathBuf;

use liveshard_fault_tests::Host;

use crate::scenario::*;

/// Returns the files of the replica on `host` that outlast a checkpoint.
async fn list_static_files(scenario: &Scenario, host: &Host) -> Vec<PathBuf> {
    let mut paths = host.machine.get_disk().list_files("replicas");
    scenario.wait_for_log_purge().await;
    retain_checkpoint_files(scenario, host, &mut paths);
    paths
}

fn retain_checkpoint_files(scenario: &Scenario, host: &Host, paths: &mut Vec<PathBuf>) {
    let checkpoint = scenario.get_replica(host).get_store().get_checkpoint();
    let files = checkpoint.get_manifest().get_files();
    paths.retain(|path| {
        files
            .iter()
            .any(|file| path.ends_with(file.get_file_name()))
    });
    assert!(paths.len() >= 3);
}

#[test]
fn f11_transfer_avoids_a_source_with_corrupt_truncated_and_missing_files() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let mut paths = list_static_files(scenario, &transfer.source).await;
        let probe = transfer.start_and_hold("transfer.read_chunk").await;
        retain_checkpoint_files(scenario, &transfer.source, &mut paths);
        let (machine, runtime) = (
            &transfer.source.machine,
            transfer.source.machine.get_runtime(),
        );
        for (index, path) in paths.iter().enumerate() {
            match index % 3 {
                0 => machine.get_disk().flip_bit(path, 0),
                1 => drop(runtime.get_disk().create_file(path).await.unwrap()),
                _ => runtime.get_disk().remove_file(path).await.unwrap(),
            }
        }
        drop(probe);
        transfer.assert_completion().await;
    });
}

#[test]
fn f11_transfer_without_a_valid_source_fails_with_the_file_name() {
    Layout::new(3, 1)
        .with_replication_factor(1)
        .run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let path = list_static_files(scenario, &transfer.source)
                .await
                .remove(0);
            let machine = &transfer.source.machine;
            let content = machine.get_disk().get_file_content(&path).unwrap();
            machine.get_disk().flip_bit(&path, 0);
            let publications = Probe::count_on_hosts([&transfer.target], "transfer.commit");
            let reason = transfer.start_and_await_abort_reason().await;
            assert!(
                reason.contains(path.file_name().unwrap().to_str().unwrap()),
                "{reason}"
            );
            assert_eq!(publications.get_hit_count(), 0);
            assert!(machine.is_running());

            // Reads of the only copy of the damaged record fail until the file is restored.
            machine
                .get_runtime()
                .get_disk()
                .write_atomically(&path, content.into())
                .await
                .unwrap();
            transfer.source.restart_process();
            scenario.end_outage().await;
        });
}

#[test]
fn f12_transfer_resumes_after_connection_resets() {
    Layout::new(4, 1)
        .with_point_count(1800)
        .run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let (target, sources) = (&transfer.target, scenario.list_replica_hosts(0));
            let writes = Probe::count_on_hosts([target], "transfer.write_chunk");
            let end = Probe::count_on_hosts([target], "transfer.sync");
            let mut reads = transfer.start_and_hold("transfer.read_chunk").await;
            let checkpoint = scenario
                .get_replica(&transfer.source)
                .get_store()
                .get_checkpoint();
            let files = checkpoint.get_manifest().get_files();
            let chunk_count: usize = files.iter().map(|file| file.get_chunk_count()).sum();
            // Every second batch of requests loses its responses, from the first chunk to the last.
            let mut batch_count = 0;
            while end.get_hit_count() == 0 {
                for source in sources.iter().filter(|_| batch_count % 2 == 0) {
                    scenario
                        .get_network()
                        .reset_connections(&source.machine, &target.machine);
                }
                drop(reads);
                reads = scenario.hold_on_all_hosts("transfer.read_chunk");
                sleep_seconds(0.3).await;
                batch_count += 1;
            }
            assert!(batch_count >= 6, "only {batch_count} batches");
            transfer.assert_completion().await;
            assert_eq!(writes.get_hit_count(), chunk_count as u64);
        });
}

#[test]
fn files_that_fail_to_open_are_not_replaced_by_an_older_checkpoint() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [leader, follower, outdated_host] = scenario.get_replica_hosts();
        let replica_id = scenario
            .get_replica(&leader)
            .get_group()
            .get_member()
            .replica_id;
        outdated_host.machine.cut_power();
        scenario.wait_for_log_purge().await;
        leader.machine.cut_power();
        follower.machine.cut_power();
        let path = PathBuf::from(format!("replicas/{replica_id}/manifest"));
        let content = leader.machine.get_disk().get_file_content(&path).unwrap();
        leader.machine.get_disk().flip_bit(&path, 0);

        let [attempts, commits] = ["transfer.fetch_manifest", "transfer.commit"]
            .map(|name| Probe::count_on_hosts([&leader], name));
        outdated_host.restart_process();
        leader.restart_process();
        wait_for_condition(|| attempts.get_hit_count() > 5 || commits.get_hit_count() > 0).await;
        assert_eq!(commits.get_hit_count(), 0);

        let runtime = leader.machine.get_runtime();
        runtime
            .get_disk()
            .write_atomically(&path, content.into())
            .await
            .unwrap();
        wait_for_condition(|| leader.find_replica(scenario.get_shard(0).key).is_some()).await;
        follower.restart_process();
        scenario.end_outage().await;
    });
}
