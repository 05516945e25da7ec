//! Searches that are planned once and rescored globally, with changes between their phases.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, TestCluster, create_collection_request};
use liveshard_index::compute_score;
use liveshard_model::*;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation, wait_until};
use liveshard_storage::StorageOptions;
use serde_json::json;
use tokio::time::sleep;

const NAME: &str = "products";
const DIMENSION: usize = 64;
const POINT_COUNT: u64 = 4_000;
const TOPIC_COUNT: u64 = 40;
const SHARD_COUNT: u32 = 10;
/// With three replicas, a search needs five nodes, and so has two phases.
const WIDE_HOST_COUNT: usize = 15;
const NARROW_HOST_COUNT: usize = 7;
/// A coordinator passes it before each round that follows a scan.
const SECOND_PHASE_FAILPOINT: &str = "node.rescore_candidates";

type Hits = Vec<ScoredRecord>;

struct Fixture {
    simulation: Simulation,
    cluster: TestCluster,
    /// The latest vector of each point that was ever written.
    vectors: RefCell<BTreeMap<PointId, Vector>>,
}

fn create_payload(generation: u64) -> Payload {
    let fields = [("generation".to_owned(), json!(generation))];
    Payload::from_object(&JsonObject::from_iter(fields))
}

fn create_generation_filter(generation: i64) -> Filter {
    Filter::from(Condition::Field {
        key: "generation".parse().unwrap(),
        predicate: Predicate::MatchAny([MatchValue::Integer(generation)].into()),
    })
}

fn create_update(ids: impl IntoIterator<Item = PointId>, generation: u64) -> WriteRequest {
    WriteRequest::Change {
        selector: PointSelector::Ids(ids.into_iter().collect()),
        change: PointChange::UpdatePayload(PayloadUpdate::Merge {
            payload: create_payload(generation),
            key: None,
        }),
    }
}

fn list_ids(hits: &[ScoredRecord]) -> Vec<PointId> {
    hits.iter().map(|hit| hit.record.id).collect()
}

fn get_vector(query: &QueryRequest) -> &Vector {
    match &query.target {
        QueryTarget::Nearest(VectorInput::Vector(vector)) => vector,
        other => panic!("{other:?} has no vector"),
    }
}

async fn run_queries(host: &Host, queries: Vec<QueryRequest>) -> Vec<Hits> {
    let results = host.run_request(|node| async move { node.query_points(NAME, queries).await });
    results.await.unwrap()
}

async fn run_query(host: &Host, query: &QueryRequest) -> Hits {
    run_queries(host, vec![query.clone()]).await.remove(0)
}

/// Runs `action` after the first phase of `query`, and before its second.
async fn interrupt_query(host: &Host, query: &QueryRequest, action: impl Future) -> Hits {
    let hold = (host.machine.get_failpoints()).hold_failpoint(SECOND_PHASE_FAILPOINT);
    let run_action = async {
        hold.wait_for_hits(1).await;
        action.await;
        // The followers apply a write after its acknowledgement.
        sleep(Duration::from_millis(500)).await;
        drop(hold);
    };
    tokio::join!(run_query(host, query), run_action).0
}

impl Fixture {
    async fn start(simulation: &Simulation, host_count: usize) -> Self {
        Self::start_at_version(simulation, host_count, ClusterVersion::LATEST).await
    }

    async fn start_at_version(
        simulation: &Simulation,
        host_count: usize,
        version: ClusterVersion,
    ) -> Self {
        let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
            options.storage = StorageOptions::default();
            options.cluster.max_cluster_version = version;
        });
        let fixture = Self {
            simulation: simulation.clone(),
            cluster: cluster.await,
            vectors: RefCell::default(),
        };
        (fixture.cluster)
            .retry_request(|node| async move {
                let mut request = create_collection_request(SHARD_COUNT, 3);
                request.vectors.get_mut("").unwrap().dimension = DIMENSION;
                node.create_collection(NAME, request).await
            })
            .await;
        (fixture.cluster)
            .retry_request(|node| async move {
                let schema = FieldSchema {
                    field_type: FieldType::Integer,
                    tuning: Payload::default(),
                };
                let key = "generation".parse().unwrap();
                node.set_payload_index(NAME, key, Some(schema)).await
            })
            .await;
        fixture.upsert_points(0..POINT_COUNT, 0).await;
        wait_until(RECOVERY_TIMEOUT, || fixture.find_codebook_hash().is_some()).await;
        sleep(Duration::from_secs(20)).await;
        fixture
    }

    fn find_codebook_hash(&self) -> Option<ContentHash> {
        Some(self.cluster.get_collection(NAME).codebooks.get("")?.hash)
    }

    fn generate_vector(&self, topic: u64) -> Vector {
        let signs = PointId::Integer(topic).compute_hash();
        (0..DIMENSION)
            .map(|axis| (signs >> axis & 1) as f32 + self.simulation.generate_in_range(-0.3..0.3))
            .collect()
    }

    fn create_query(&self, topic: u64) -> QueryRequest {
        QueryRequest {
            projection: Projection {
                payload: PayloadSelector::All,
                vectors: VectorSelector::None,
            },
            ..QueryRequest::new(QueryTarget::from_vector(self.generate_vector(topic)), 10)
        }
    }

    async fn write_points(&self, request: WriteRequest) {
        let host = self.cluster.get_host(0);
        let write = host.run_request(|node| async move { node.write_points(NAME, request).await });
        write.await.unwrap();
    }

    async fn upsert_points(&self, keys: impl IntoIterator<Item = u64>, first_topic: u64) {
        let points = Vec::from_iter(keys.into_iter().map(|key| {
            let id = PointId::Integer(key);
            let vector = self.generate_vector(first_topic + key % TOPIC_COUNT);
            self.vectors.borrow_mut().insert(id, vector.clone());
            Point {
                id,
                vectors: [(VectorName::new(), vector)].into(),
                payload: create_payload(0),
            }
        }));
        self.write_points(WriteRequest::Upsert(points)).await;
    }

    fn get_shard_id(&self, id: PointId) -> ShardId {
        let collection = self.cluster.get_collection(NAME);
        collection.route_point(id).key.shard_id
    }

    /// Returns the first host that holds no replica of the shard, and those that hold one.
    fn partition_hosts(&self, shard_id: ShardId) -> (Host, Vec<Host>) {
        let shard = self.cluster.get_collection(NAME).shards[shard_id.0 as usize].clone();
        let (owners, others): (Vec<_>, Vec<_>) = (self.cluster.list_hosts().into_iter())
            .partition(|host| shard.find_replica(host.get_node_id()).is_some());
        (others[0].clone(), owners)
    }

    fn list_topic_ids(&self, topic: u64) -> impl Iterator<Item = PointId> {
        ((topic..POINT_COUNT).step_by(TOPIC_COUNT as usize)).map(PointId::Integer)
    }

    /// Checks the count, the order and the scores of `hits`, and returns how many are true neighbors.
    fn check_hits(&self, query: &QueryRequest, hits: &[ScoredRecord]) -> usize {
        let vectors = self.vectors.borrow();
        let compute_distance = |vector| compute_score(Distance::Euclid, get_vector(query), vector);
        assert_eq!(hits.len(), query.limit);
        assert!(hits.is_sorted_by_key(|hit| hit.score));
        assert!(list_ids(hits).iter().all_unique());
        for hit in hits {
            assert_eq!(hit.score, compute_distance(&vectors[&hit.record.id]));
            assert!(hit.record.payload.is_some());
        }
        let distances = vectors.values().map(|vector| compute_distance(vector));
        let max_distance = distances.sorted_by(f32::total_cmp).nth(query.limit - 1);
        (hits.iter())
            .filter(|hit| Some(hit.score) <= max_distance)
            .count()
    }

    fn count_disk_reads(&self) -> u64 {
        let hosts = self.cluster.list_hosts().into_iter();
        hosts
            .map(|host| (host.machine.get_disk()).get_operation_count(DiskOperation::Read))
            .sum()
    }
}

#[test]
fn hits_are_exact_and_depend_on_no_coordinator_batch_or_page() {
    for host_count in [NARROW_HOST_COUNT, WIDE_HOST_COUNT] {
        run_simulation(1, async move |simulation| {
            let fixture = Fixture::start(&simulation, host_count).await;
            let hosts = fixture.cluster.list_hosts();
            // The last topics have no points.
            let queries = (0..TOPIC_COUNT + 10).map(|topic| fixture.create_query(topic));
            let (queries, mut found_count) = (queries.collect_vec(), 0);
            let batch_results = run_queries(&hosts[0], queries.clone()).await;
            for (query, expected) in queries.iter().zip(&batch_results) {
                found_count += fixture.check_hits(query, expected);
                for host in &hosts {
                    assert_eq!(&run_query(host, query).await, expected);
                }
            }
            assert!(
                found_count * 100 >= 97 * 10 * queries.len(),
                "{found_count}"
            );

            for query in queries.iter().step_by(5) {
                let create_page = |offset, limit| QueryRequest {
                    offset,
                    limit,
                    ..query.clone()
                };
                let mut pages = Vec::new();
                let ranges = [0, 3, 10, 24, 150, 320].into_iter().tuple_windows();
                for ((start, end), host) in ranges.zip(&hosts) {
                    pages.extend(run_query(host, &create_page(start, end - start)).await);
                }
                pages.sort_by(|left, right| left.score.total_cmp(&right.score));
                assert_eq!(pages, run_query(&hosts[0], &create_page(0, 320)).await);
            }
        });
    }
}

/// Returns the disk reads and the rounds of a search. Medians exclude the measurements of recall.
fn measure_searches(host_count: usize, version: ClusterVersion) -> [u64; 2] {
    run_simulation(1, async move |simulation| {
        let fixture = Fixture::start_at_version(&simulation, host_count, version).await;
        // Afterwards no record is in a memtable.
        for host in fixture.cluster.list_hosts() {
            host.shut_down_node().await.unwrap();
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
        }
        sleep(Duration::from_secs(20)).await;
        let host = fixture.cluster.get_host(0);
        let rounds = (host.machine.get_failpoints()).count_hits(SECOND_PHASE_FAILPOINT);
        let (mut read_counts, mut round_counts) = (Vec::new(), Vec::new());
        for topic in 0..TOPIC_COUNT {
            let query = fixture.create_query(topic);
            let initial_counts = (fixture.count_disk_reads(), rounds.get_hit_count());
            fixture.check_hits(&query, &run_query(&host, &query).await);
            read_counts.push(fixture.count_disk_reads() - initial_counts.0);
            round_counts.push(1 + rounds.get_hit_count() - initial_counts.1);
            sleep(Duration::from_secs(1)).await;
        }
        [read_counts, round_counts]
            .map(|mut counts| *counts.select_nth_unstable(TOPIC_COUNT as usize / 2).1)
    })
}

#[test]
fn wide_search_halves_the_reads_in_two_rounds() {
    let [old_read_count, old_round_count] = measure_searches(WIDE_HOST_COUNT, ClusterVersion::V3);
    let [read_count, round_count] = measure_searches(WIDE_HOST_COUNT, ClusterVersion::LATEST);
    assert!(
        2 * read_count < old_read_count,
        "{read_count} and {old_read_count} reads"
    );
    assert_eq!([old_round_count, round_count], [1, 2]);
}

#[test]
fn narrow_search_reads_less_in_one_round() {
    let [old_read_count, _] = measure_searches(NARROW_HOST_COUNT, ClusterVersion::V3);
    let [read_count, round_count] = measure_searches(NARROW_HOST_COUNT, ClusterVersion::LATEST);
    assert!(
        read_count < old_read_count,
        "{read_count} and {old_read_count} reads"
    );
    assert_eq!(round_count, 1);
}

#[test]
fn update_between_the_phases_is_atomic_per_shard() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        for (topic, host) in (0..).zip(fixture.cluster.list_hosts()) {
            let query = QueryRequest {
                limit: [10, 25][topic as usize % 2],
                ..fixture.create_query(topic)
            };
            let update = fixture.write_points(create_update(fixture.list_topic_ids(topic), 1));
            let hits = interrupt_query(&host, &query, update).await;
            fixture.check_hits(&query, &hits);
            // The payload, the version and the score of each hit are those of the same instant.
            assert_eq!(hits, run_query(&host, &query).await);
        }
    });
}

#[test]
fn hits_that_are_deleted_or_stop_matching_between_the_phases_are_replaced() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        for (topic, host) in (0..).zip(fixture.cluster.list_hosts()) {
            let query = QueryRequest {
                filter: create_generation_filter(0),
                ..fixture.create_query(topic)
            };
            let ids = list_ids(&run_query(&host, &query).await);
            let write = match topic % 2 {
                0 => create_update(ids.clone(), 1),
                _ => WriteRequest::Change {
                    selector: PointSelector::Ids(ids.clone()),
                    change: PointChange::Delete,
                },
            };
            let hits = interrupt_query(&host, &query, fixture.write_points(write)).await;
            fixture.check_hits(&query, &hits);
            assert!(!hits.iter().any(|hit| ids.contains(&hit.record.id)));
            assert_eq!(hits, run_query(&host, &query).await);
        }
    });
}

/// One write moves a hit away from the query, and another point of its shard onto the query.
#[test]
fn shard_shows_all_or_none_of_an_upsert_between_the_phases() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        for (topic, host) in (0..).zip(fixture.cluster.list_hosts()) {
            let query = fixture.create_query(topic);
            let old_id = run_query(&host, &query).await[0].record.id;
            let new_id = ((topic + 1) * POINT_COUNT..)
                .map(PointId::Integer)
                .find(|&id| fixture.get_shard_id(id) == fixture.get_shard_id(old_id))
                .unwrap();
            let vectors = [
                (old_id, fixture.generate_vector(1_000 + topic)),
                (new_id, get_vector(&query).clone()),
            ];
            fixture.vectors.borrow_mut().extend(vectors.clone());
            let points = vectors.map(|(id, vector)| Point {
                id,
                vectors: [(VectorName::new(), vector)].into(),
                payload: create_payload(1),
            });
            let upsert = fixture.write_points(WriteRequest::Upsert(points.into()));
            let hits = interrupt_query(&host, &query, upsert).await;
            let ids = list_ids(&hits);
            assert_ne!(ids.contains(&old_id), ids.contains(&new_id));
            fixture.check_hits(&query, &hits);
        }
    });
}

#[test]
fn search_ends_although_each_round_loses_its_hits() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        let [host, other_host] = [0, 1].map(|index| fixture.cluster.get_host(index));
        let query = QueryRequest {
            filter: create_generation_filter(0),
            ..fixture.create_query(0)
        };
        let mut round_count = 0;
        let failpoints = host.machine.get_failpoints();
        let update_before_each_round = async {
            loop {
                let hold = failpoints.hold_failpoint(SECOND_PHASE_FAILPOINT);
                hold.wait_for_hits(1).await;
                let ids = list_ids(&run_query(&other_host, &query).await);
                fixture.write_points(create_update(ids, 1)).await;
                round_count += 1;
            }
        };
        let hits = tokio::select! {
            biased;
            () = update_before_each_round => unreachable!("the loop does not end"),
            hits = run_query(&host, &query) => hits,
        };
        assert!((1..=4).contains(&round_count), "{round_count} rounds");
        fixture.check_hits(&query, &hits);
        assert!((hits.iter()).all(|hit| hit.record.payload == Some(create_payload(0))));
    });
}

#[test]
fn failure_of_a_scanning_node_between_the_phases_changes_no_hit() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        let query = fixture.create_query(0);
        let expected = run_query(&fixture.cluster.get_host(0), &query).await;
        let (host, owners) = fixture.partition_hosts(fixture.get_shard_id(expected[0].record.id));
        let faults: [fn(&Host); 3] = [
            |host| host.machine.pause_process(),
            Host::restart_process,
            |host| host.machine.kill_process(),
        ];
        for fault in faults {
            let counters = (owners.iter())
                .map(|owner| owner.machine.get_failpoints().count_hits("node.read_views"))
                .collect_vec();
            let mut scanner = None;
            let inject_fault = async {
                let index = (counters.iter()).position(|counter| counter.get_hit_count() > 0);
                fault(scanner.insert(owners[index.unwrap()].clone()));
            };
            assert_eq!(interrupt_query(&host, &query, inject_fault).await, expected);
            scanner.unwrap().restart_process();
            fixture.cluster.wait_for_convergence().await;
            sleep(Duration::from_secs(20)).await;
        }
    });
}

/// All replicas of the shard move, and its hits change afterwards.
#[test]
fn cutover_between_the_phases_loses_no_hit() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        let query = fixture.create_query(0);
        let best_id = run_query(&fixture.cluster.get_host(0), &query).await[0]
            .record
            .id;
        let shard_id = fixture.get_shard_id(best_id);
        let (host, owners) = fixture.partition_hosts(shard_id);
        let targets = (fixture.cluster.list_hosts().into_iter().rev())
            .filter(|target| owners.iter().all(|owner| owner.index != target.index));
        let move_replicas = async {
            for (owner, target) in owners.iter().zip(targets) {
                let operation = ShardOperation::Move {
                    from_node_id: owner.get_node_id(),
                    to_node_id: target.get_node_id(),
                };
                let request = owner.run_request(async move |node| {
                    node.change_shard(NAME, shard_id, operation).await
                });
                request.await.unwrap();
                let key = fixture
                    .cluster
                    .get_collection(NAME)
                    .route_point(best_id)
                    .key;
                wait_until(RECOVERY_TIMEOUT, || owner.find_replica(key).is_none()).await;
            }
            fixture.write_points(create_update([best_id], 1)).await;
        };
        let hits = interrupt_query(&host, &query, move_replicas).await;
        assert!(fixture.check_hits(&query, &hits) >= 9);
        assert_eq!(hits[0].record.payload, Some(create_payload(1)));
    });
}

/// All points but those of the first topic move to new topics, which needs a new codebook.
#[test]
fn retraining_between_the_phases_and_during_searches_loses_no_hit() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, WIDE_HOST_COUNT).await;
        let [host, other_host] = [0, 1].map(|index| fixture.cluster.get_host(index));
        let (query, old_hash) = (fixture.create_query(0), fixture.find_codebook_hash());
        let expected = run_query(&host, &query).await;
        let retrain_codebook = async {
            let keys = (0..POINT_COUNT).filter(|key| key % TOPIC_COUNT != 0);
            fixture.upsert_points(keys, 1_000).await;
            let mut remaining_count = 100;
            while remaining_count > 0 {
                remaining_count -= u32::from(fixture.find_codebook_hash() != old_hash);
                assert!(fixture.check_hits(&query, &run_query(&other_host, &query).await) >= 9);
                sleep(Duration::from_millis(20)).await;
            }
        };
        let hits = interrupt_query(&host, &query, retrain_codebook).await;
        assert_eq!(hits, expected);
    });
}

/// Each group is searched for fewer than 10 hits, unless the merged hits show that it has more.
#[test]
fn search_finds_hits_that_are_all_in_one_shard() {
    for host_count in [NARROW_HOST_COUNT, WIDE_HOST_COUNT] {
        run_simulation(1, async move |simulation| {
            let fixture = Fixture::start(&simulation, host_count).await;
            let query = fixture.create_query(0);
            let ids = ((POINT_COUNT..).map(PointId::Integer))
                .filter(|&id| fixture.get_shard_id(id) == ShardId(0));
            let points = ids.take(20).map(|id| {
                let vector = Vector::from_iter(get_vector(&query).iter().map(|value| value + 0.15));
                fixture.vectors.borrow_mut().insert(id, vector.clone());
                Point {
                    id,
                    vectors: [(VectorName::new(), vector)].into(),
                    payload: create_payload(0),
                }
            });
            (fixture.write_points(WriteRequest::Upsert(points.collect()))).await;
            let hits = run_query(&fixture.cluster.get_host(0), &query).await;
            assert_eq!(fixture.check_hits(&query, &hits), 10);
        });
    }
}

/// The rounding errors of components with equal magnitudes would add up.
#[test]
fn wide_search_of_binary_vectors_has_the_scores_of_an_exact_one() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 8, |options| {
            options.storage = StorageOptions::default();
        });
        let cluster = cluster.await;
        let creation = cluster.retry_request(|node| async move {
            let request = CreateCollection {
                vectors: [(
                    VectorName::new(),
                    VectorParams::from_dense(384, Distance::Cosine),
                )]
                .into(),
                ..create_collection_request(8, 1)
            };
            node.create_collection(NAME, request).await
        });
        creation.await;
        let generate_vector = |key: u64| {
            let hashes = (0..384).map(|axis| PointId::Integer(384 * key + axis).compute_hash());
            Vector::from_iter(hashes.map(|hash| (hash % 2 * 2) as f32 - 1.0))
        };
        let points = (0..2_400).map(|key| Point {
            id: PointId::Integer(key),
            vectors: [(VectorName::new(), generate_vector(key))].into(),
            payload: Payload::default(),
        });
        let (host, upsert) = (cluster.get_host(0), WriteRequest::Upsert(points.collect()));
        let write = host.run_request(|node| async move { node.write_points(NAME, upsert).await });
        write.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || {
            !cluster.get_collection(NAME).codebooks.is_empty()
        })
        .await;
        sleep(Duration::from_secs(20)).await;
        for key in 0..10 {
            let query = QueryRequest::new(QueryTarget::from_vector(generate_vector(key)), 1);
            let exact_query = QueryRequest {
                effort: SearchEffort::Exact,
                ..query.clone()
            };
            assert_eq!(
                run_query(&host, &query).await,
                run_query(&host, &exact_query).await
            );
        }
    });
}
