//! Sparse vectors through writes, restarts, a move, a snapshot and a backup.

use std::{collections::BTreeMap, time::Duration};

use liveshard_fault_tests::{RECOVERY_TIMEOUT, TestCluster, create_collection_request};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use serde_json::json;
use tokio::time::sleep;

use crate::fixture::*;

const VECTOR_NAME: &str = "terms";
const KEY_COUNT: u64 = 400;
const INDEXING_FAILPOINT: &str = "storage.index_sparse_vectors";

struct Reference<'a> {
    simulation: &'a Simulation,
    cluster: &'a TestCluster,
    /// The sparse vector of each point, if it has one.
    points: BTreeMap<u64, Option<Vector>>,
}

fn build_sparse_request() -> CreateCollection {
    let mut request = create_collection_request(3, 3);
    let params = VectorParams::from_sparse(SparseParams { has_idf: true });
    request.vectors.insert(VECTOR_NAME.into(), params);
    request
}

fn build_point(key: u64, vector_name: &str, vector: Vector) -> Point {
    Point {
        id: PointId::Integer(key),
        vectors: [(vector_name.into(), vector)].into(),
        payload: Payload::from_object(json!({"remainder": key % 20}).as_object().unwrap()),
    }
}

impl Reference<'_> {
    fn generate_vector(&self) -> Vector {
        let generate = |limit| self.simulation.generate_in_range(0..limit);
        let elements =
            (0..generate(9)).map(|_| (generate(1 + generate(40)) as u32, generate(8) as f32 - 2.0));
        Vector::from_sorted_elements(&Vec::from_iter(BTreeMap::from_iter(elements)))
    }

    async fn write_batches(&mut self, name: &'static str, batch_count: usize) {
        for _ in 0..batch_count {
            let operations = Vec::from_iter((0..40).map(|_| self.generate_write()));
            let request = &WriteRequest::Batch(operations);
            let host = self.cluster.choose_host();
            let write = host.run_request(|node| {
                let request = request.clone();
                async move { node.write_points(name, request).await }
            });
            write.await.unwrap();
            self.cluster.sleep_random_duration(60).await;
        }
    }

    fn generate_write(&mut self) -> WriteRequest {
        let (key, vector) = (
            self.simulation.generate_in_range(0..KEY_COUNT),
            self.generate_vector(),
        );
        let selector = PointSelector::Ids(vec![PointId::Integer(key)]);
        let points = vec![build_point(key, VECTOR_NAME, vector.clone())];
        match (
            self.points.contains_key(&key),
            self.simulation.generate_in_range(0..6),
        ) {
            (true, 0) => {
                self.points.remove(&key);
                WriteRequest::Change {
                    selector,
                    change: PointChange::Delete,
                }
            }
            (true, 1) => {
                self.points.insert(key, None);
                let change = PointChange::DeleteVectors(vec![VECTOR_NAME.into()]);
                WriteRequest::Change { selector, change }
            }
            // The point takes a new row, with a copy of its sparse vector.
            (true, 2) => WriteRequest::UpdateVectors {
                points: vec![build_point(key, "", vec![1.0; 8].into())],
                filter: None,
            },
            (true, 3) => {
                self.points.insert(key, Some(vector));
                WriteRequest::UpdateVectors {
                    points,
                    filter: None,
                }
            }
            _ => {
                self.points.insert(key, Some(vector));
                WriteRequest::Upsert(points)
            }
        }
    }

    fn rank_points(
        &self,
        query: SparseVector,
        is_match: impl Fn(u64) -> bool,
    ) -> Vec<(PointId, f32)> {
        let vectors = (self.points.iter())
            .filter_map(|(&key, vector)| Some((key, vector.as_ref()?.as_sparse()?)))
            .filter(|(_, vector)| !vector.indexes.is_empty());
        let vector_count = vectors.clone().count() as f64;
        let terms = Vec::from_iter(query.iterate_elements().map(|(index, value)| {
            let frequency = (vectors.clone())
                .filter(|(_, vector)| vector.indexes.contains(&index))
                .count() as f64;
            (
                index,
                value * ((vector_count - frequency + 0.5) / (frequency + 0.5)).ln_1p() as f32,
            )
        }));
        let mut hits = Vec::from_iter(vectors.filter(|(key, _)| is_match(*key)).filter_map(
            |(key, vector)| {
                let products = (terms.iter()).filter_map(|(index, value)| {
                    Some(value * vector.values[vector.indexes.binary_search(index).ok()?])
                });
                Some((
                    PointId::Integer(key),
                    products.reduce(|sum, product| sum + product)? + 0.0,
                ))
            },
        ));
        hits.sort_by(|left, right| right.1.total_cmp(&left.1));
        hits
    }

    async fn check_searches(&self, name: &'static str) {
        for (limit, remainder) in [(1, None), (10, None), (500, None), (5, Some(7))].repeat(4) {
            let vector = self.generate_vector();
            let is_match = |key| remainder.is_none_or(|remainder| key % 20 == remainder);
            let mut expected = self.rank_points(vector.as_sparse().unwrap(), is_match);
            expected.truncate(limit);
            let mut query = QueryRequest::new(QueryTarget::from_vector(vector), limit);
            query.vector_name = VECTOR_NAME.into();
            query.projection = Projection::from_vector_name(VECTOR_NAME);
            query
                .filter
                .must
                .extend(remainder.map(|remainder| Condition::Field {
                    key: "remainder".parse().unwrap(),
                    predicate: Predicate::MatchAny([MatchValue::Integer(remainder as i64)].into()),
                }));
            let search = self.cluster.retry_request(|node| {
                let queries = vec![query.clone()];
                async move { node.query_points(name, queries).await }
            });
            let hits = search.await.remove(0);
            assert_eq!(
                Vec::from_iter(hits.iter().map(|hit| (hit.record.id, hit.score))),
                expected
            );
            for ScoredRecord { record, .. } in hits {
                let PointId::Integer(key) = record.id else {
                    unreachable!()
                };
                assert_eq!(record.find_vector(VECTOR_NAME), self.points[&key].as_ref());
            }
        }
    }

    /// Waits until the checkpoints have all rows, and their postings.
    async fn wait_for_saved_indexes(&self) {
        self.cluster.wait_for_convergence().await;
        sleep(Duration::from_secs(30)).await;
    }

    async fn check_indexed_count(&self, name: &'static str) {
        let info = (self.cluster)
            .retry_request(|node| async move { node.get_collection_info(name).await });
        let indexed_count = info.await.statistics.unwrap().indexed_vector_count;
        assert_eq!(indexed_count, self.points.values().flatten().count() as u64);
    }
}

async fn check_history(simulation: &Simulation) {
    let fixture = Fixture::start(simulation, 4, 1).await;
    let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
    let recreate_source = host.run_request(async |node| {
        node.delete_collection(SOURCE, false).await?;
        node.create_collection(SOURCE, build_sparse_request()).await
    });
    recreate_source.await.unwrap();
    let mut reference = Reference {
        simulation,
        cluster,
        points: BTreeMap::new(),
    };
    for round in 0..6 {
        reference.write_batches(SOURCE, 5).await;
        reference.check_searches(SOURCE).await;
        // Rows are removed and reused while their segment is being built.
        let failpoints = fixture.hold_failpoints(INDEXING_FAILPOINT);
        reference.write_batches(SOURCE, 10).await;
        reference.check_searches(SOURCE).await;
        drop(failpoints);
        reference.write_batches(SOURCE, 1).await;
        if round % 2 == 1 {
            cluster.choose_host().restart_process();
            cluster.wait_for_convergence().await;
        }
        reference.check_searches(SOURCE).await;
    }
    reference.wait_for_saved_indexes().await;

    // From here on no replica can index a row, so each must load its whole index from files.
    let failpoints = fixture.hold_failpoints(INDEXING_FAILPOINT);
    let node_ids = cluster.get_collection(SOURCE).shards[0].list_node_ids();
    let target_host = (cluster.list_hosts().into_iter())
        .find(|host| !node_ids.contains(&host.get_node_id()))
        .unwrap();
    let operation = ShardOperation::Move {
        from_node_id: *node_ids.first().unwrap(),
        to_node_id: target_host.get_node_id(),
    };
    let change =
        host.run_request(async move |node| node.change_shard(SOURCE, ShardId(0), operation).await);
    change.await.unwrap();
    let global_shard_id = cluster.get_collection(SOURCE).shards[0].key;
    wait_until(RECOVERY_TIMEOUT, || {
        target_host.find_replica(global_shard_id).is_some()
    })
    .await;
    let view = target_host
        .find_replica(global_shard_id)
        .unwrap()
        .get_store()
        .load_view();
    let column = view.get_vector_column(VECTOR_NAME).unwrap();
    assert!(!column.get_rows().is_empty() && column.get_unindexed_rows().is_empty());
    drop(view);
    reference.check_searches(SOURCE).await;

    let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
    let archive = snapshot.download_archive(host.clone()).await;
    let backup = create_backup(host.clone()).await.unwrap();
    for input in [
        create_upload(&archive),
        RestoreInput::Location(format!("{STORE_URL}/{}", backup.name)),
    ] {
        restore_target(host.clone(), input).await.unwrap();
        reference.check_indexed_count(TARGET).await;
        reference.check_searches(TARGET).await;
        (host.run_request(async |node| node.delete_collection(TARGET, false).await))
            .await
            .unwrap();
    }
    drop(failpoints);
    reference.wait_for_saved_indexes().await;
    cluster
        .list_hosts()
        .iter()
        .for_each(|host| host.restart_process());
    let _failpoints = fixture.hold_failpoints(INDEXING_FAILPOINT);
    reference.check_searches(SOURCE).await;
    reference.check_indexed_count(SOURCE).await;
    cluster.wait_for_equal_replicas().await;
}

#[test]
fn searches_are_exact_through_restarts_a_move_and_restores() {
    for seed in 1..=3 {
        run_simulation(seed, async |simulation| check_history(&simulation).await);
    }
}

#[test]
fn sparse_vectors_need_cluster_version_4() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 3, 1, ClusterVersion::V3).await;
        let host = fixture.cluster.get_host(0);
        let creation = host
            .run_request(async |node| node.create_collection(TARGET, build_sparse_request()).await);
        assert_invalid_input(creation.await, "needs cluster version 4");
    });
}
