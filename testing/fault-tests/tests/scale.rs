//! Map delivery, idle traffic and the repair of a lost rack in large clusters.

use std::time::Duration;

use itertools::Itertools;
use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, Host, RECOVERY_TIMEOUT, TestCluster, Workload, create_point,
};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::{Instant, sleep, timeout};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NAME: &str = "products";
const RACK_COUNT: usize = 10;

#[test]
fn cluster_of_60_nodes_repairs_a_lost_rack() {
    repair_lost_rack(60, 64);
}

#[test]
#[ignore = "needs many gigabytes and minutes; run it with --release --nocapture"]
fn cluster_of_1000_nodes_repairs_a_lost_rack() {
    repair_lost_rack(1000, 1024);
}

fn repair_lost_rack(host_count: usize, shard_count: u32) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::new(&simulation, host_count);
        let hosts = cluster.list_hosts();
        for host in &hosts {
            host.update_options(|options| {
                options.cluster.location.rack = format!("rack{}", host.index % RACK_COUNT);
                options.cluster.join_addresses.truncate(3);
            });
            host.restart_process();
        }
        wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
        println!("ready after {:?}", simulation.get_elapsed_time());

        let workload = Workload::create_collection(&cluster, NAME, shard_count, 3).await;
        let point_count = 2 * u64::from(shard_count);
        workload.load_static_points(point_count).await;
        println!("loaded after {:?}", simulation.get_elapsed_time());

        sleep(Duration::from_secs(5)).await;
        let (network, idle_seconds) = (simulation.get_network(), 3);
        let initial_bytes = network.get_sent_bytes();
        sleep(Duration::from_secs(idle_seconds)).await;
        let idle_rate =
            (network.get_sent_bytes() - initial_bytes) / idle_seconds / host_count as u64;
        println!("an idle node sends {idle_rate} bytes per second");
        assert!(idle_rate < 200 * host_count as u64);

        let start_time = Instant::now();
        let tuning = Payload::from_object(&JsonObject::from_iter([("revision".into(), 1.into())]));
        let update = UpdateCollection {
            tuning_patch: tuning,
            replication_factor: None,
        };
        let request = async move |node: std::sync::Arc<liveshard_node::Node>| {
            node.update_collection(NAME, update).await
        };
        hosts[host_count - 1].run_request(request).await.unwrap();
        let version = cluster.load_latest_map().version;
        wait_until(GUARANTEE_TIMEOUT - start_time.elapsed(), || {
            (hosts.iter()).all(|host| host.load_map().unwrap().version >= version)
        })
        .await;
        println!("a map change took {:?}", start_time.elapsed());

        let start_time = Instant::now();
        let lost_hosts = hosts.iter().step_by(RACK_COUNT);
        let lost_ids = Vec::from_iter(lost_hosts.clone().map(Host::get_node_id));
        lost_hosts.for_each(|host| host.machine.cut_power());
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.get_collection(NAME).shards.iter().all(|shard| {
                let node_ids = shard.list_node_ids();
                shard.replicas.len() == 3 && !node_ids.iter().any(|id| lost_ids.contains(id))
            })
        })
        .await;
        println!("the repair took {:?}", start_time.elapsed());
        let count = cluster
            .retry_request(|node| async move { node.count_points(NAME, Filter::default()).await });
        assert_eq!(count.await, point_count);
    });
}

/// The best hits of low queries are all in one shard, which defeats the reduced limits.
#[test]
fn concurrent_searches_on_30_nodes_each_get_their_own_complete_result() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 30).await;
        Workload::create_collection(&cluster, NAME, 16, 3).await;
        let (collection, host) = (cluster.get_collection(NAME), cluster.get_host(7));
        let mut points = Vec::from_iter((0..160).map(|key| create_point(key, 1)));
        points.sort_by_key(|point| collection.route_point(point.id).key.shard_id.0 > 0);
        let create_vector = |position: f32| Vector::from(vec![position; 8]);
        for (rank, point) in points.iter_mut().enumerate() {
            point.vectors = [(String::new(), create_vector(rank as f32))].into();
        }
        let ids = Vec::from_iter(points.iter().map(|point| point.id));
        let write = WriteRequest::Upsert(points);
        let upsert = host.run_request(|node| async move { node.write_points(NAME, write).await });
        upsert.await.unwrap();

        let searches = (0..100_u8).map(async |index| {
            let position = f32::from(index) - 9.9;
            let query = QueryRequest {
                idf_corpus: None,
                target: QueryTarget::from_vector(create_vector(position)),
                prefetches: Vec::new(),
                vector_name: VectorName::new(),
                filter: Filter::default(),
                limit: 10,
                offset: 0,
                score_threshold: None,
                effort: SearchEffort::Default,
                projection: Projection::default(),
            };
            let search =
                host.run_request(|node| async move { node.query_points(NAME, vec![query]).await });
            if index == 1 {
                // A cancelled search must not affect the others.
                assert!(timeout(Duration::from_millis(1), search).await.is_err());
                return;
            }
            let expected_ids = (0..ids.len())
                .sorted_by_key(|&rank| (10.0 * (rank as f32 - position).abs()) as u32)
                .map(|rank| ids[rank]);
            let hits = search.await.unwrap().remove(0);
            itertools::assert_equal(hits.iter().map(|hit| hit.record.id), expected_ids.take(10));
        });
        futures::future::join_all(searches).await;
    });
}
