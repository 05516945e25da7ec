use liveshard_fault_tests::Host;
use liveshard_model::*;
use liveshard_simulator::run_simulation;
use object_store::ObjectStoreExt;

use crate::fixture::*;

fn find_host_without_replica(fixture: &Fixture) -> Host {
    let global_shard_id = fixture.cluster.get_collection(SOURCE).shards[0].key;
    let mut hosts = fixture.cluster.list_hosts().into_iter();
    hosts
        .find(|host| host.find_replica(global_shard_id).is_none())
        .unwrap()
}

async fn seed_replica(host: Host, input: RestoreInput) {
    let result = restore_scope(
        &host,
        create_scope(SOURCE, Some(0)),
        input,
        RestoreOptions::default(),
    );
    assert_eq!(result.await, Ok(None));
}

#[test]
fn f01_replica_is_seeded_from_an_old_snapshot_and_catches_up() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 1000).await;
        let host = find_host_without_replica(&fixture);
        let snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
        fixture.workload.load_static_points(200).await;

        let failpoints = fixture.hold_failpoints("snapshot.read_range");
        let seeding = fixture
            .cluster
            .spawn_task(seed_replica(host.clone(), snapshot.to_location()));
        wait_for_hit(&failpoints).await;
        fixture.check_availability(SOURCE).await;
        assert!(!seeding.is_finished());
        drop(failpoints);
        let seed_reads = fixture.count_hits("snapshot.read_range");
        seeding.await;
        assert!(
            sum_hits(&seed_reads) > 10,
            "{} reads",
            sum_hits(&seed_reads)
        );

        // A node that has a current replica keeps it.
        let shard = fixture.cluster.get_collection(SOURCE).shards[0].clone();
        assert!(shard.find_replica(host.get_node_id()).is_some());
        seed_replica(
            host.clone(),
            create_upload(&snapshot.download_archive(host).await),
        )
        .await;
        assert_eq!(
            fixture.cluster.get_collection(SOURCE).shards[0].replicas,
            shard.replicas
        );
        fixture.workload.finish_and_check().await;
    });
}

#[test]
fn seeded_replica_replaces_the_one_in_its_rack() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        let host = find_host_without_replica(&fixture);
        let snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
        seed_replica(host.clone(), snapshot.to_location()).await;
        fixture.workload.finish_and_check().await;
        let shard = fixture.cluster.get_collection(SOURCE).shards[0].clone();
        let map = fixture.cluster.load_latest_map();
        let mut racks = Vec::from_iter(
            (shard.replicas.iter()).map(|replica| map.nodes[&replica.node_id].location.get_rack()),
        );
        racks.sort();
        assert_eq!(racks, ["rack0", "rack1", "rack2"]);
        assert!(shard.find_replica(host.get_node_id()).is_some());
        assert!(shard.pinned_node_ids.is_empty());
    });
}

#[test]
fn stalled_seed_is_abandoned() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        let host = find_host_without_replica(&fixture);
        let snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
        let failpoints = fixture.hold_failpoints("snapshot.read_range");
        seed_replica(host, snapshot.to_location()).await;
        assert!(sum_hits(&failpoints) > 0);
        fixture.workload.finish_and_check().await;
    });
}

/// Returns the share of a rebuild's chunks that replicas supply.
fn measure_replica_share(is_backup_corrupt: bool) -> f64 {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 1800).await;
        let cluster = &fixture.cluster;
        cluster.wait_for_convergence().await;
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        create_backup(cluster.get_host(0)).await.unwrap();
        fixture.workload.load_static_points(20).await;
        for object in fixture.list_objects("files").await {
            let content = fixture
                .objects
                .get(&object.location)
                .await
                .unwrap()
                .bytes()
                .await
                .unwrap();
            if is_backup_corrupt && !content.starts_with(b"LSMANIFE") {
                fixture
                    .objects
                    .put(&object.location, vec![0; content.len()].into())
                    .await
                    .unwrap();
            }
        }
        let (reads, writes) = (
            fixture.count_hits("transfer.read_chunk"),
            fixture.count_hits("transfer.write_chunk"),
        );
        let node_id = cluster.get_collection(SOURCE).shards[0].replicas[0].node_id;
        cluster.find_host(node_id).unwrap().machine.kill_process();
        fixture.workload.finish_and_check().await;
        sum_hits(&reads) as f64 / sum_hits(&writes) as f64
    })
}

#[test]
fn rebuild_takes_its_bulk_from_a_backup() {
    let replica_share = measure_replica_share(false);
    assert!(
        replica_share < 0.35,
        "replicas supplied {replica_share} of the chunks"
    );
}

#[test]
fn rebuild_replaces_corrupt_backup_files_from_replicas() {
    assert!(measure_replica_share(true) >= 1.0);
}
