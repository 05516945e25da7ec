//! Each test corrupts a correct answer and expects the checker to name the defect.

use std::ops::Range;
use std::time::{Duration, Instant};

use qdrant_client::qdrant::vector_output::Vector;
use qdrant_client::qdrant::vectors_output::VectorsOptions;
use qdrant_client::qdrant::{DenseVector, RetrievedPoint, VectorOutput, VectorsOutput};

use super::violations::ViolationKind::{self, *};
use super::*;
use crate::catalog::{Catalog, FilterKind, Product, QueryPurpose};
use crate::ledger::{Ledger, WriteKind};
use crate::queries::{QueryKey, QuerySet};
use crate::requests::Hit;

const KEY: QueryKey = QueryKey {
    limit: 10,
    row: 0,
    filter_kind: FilterKind::Category,
};
/// Reads run from second 10 to second 20.
const BEFORE_READ: Range<u64> = 1..2;
const DURING_READ: Range<u64> = 5..15;
const AFTER_READ: Range<u64> = 21..22;

struct Fixture {
    catalog: Catalog,
    queries: QuerySet,
    ledger: Ledger,
    epoch: Instant,
}

impl Fixture {
    fn new() -> Self {
        let catalog = Catalog::from_seed(1, 1_000, 32);
        let queries = QuerySet::new(&catalog, QueryPurpose::Reporting, 1, 10).unwrap();
        Self {
            catalog,
            queries,
            ledger: Ledger::default(),
            epoch: Instant::now(),
        }
    }

    /// Writes to the nearest neighbor of the query.
    fn from_write(kind: WriteKind, seconds: Range<u64>) -> Self {
        let mut fixture = Self::new();
        let (id, interval) = (
            fixture.build_hits(0..1)[0].id,
            fixture.build_interval(seconds),
        );
        fixture
            .ledger
            .begin_write(id, kind, interval.start)
            .unwrap();
        fixture.ledger.acknowledge_write(id, interval.end, false);
        fixture
    }

    fn build_interval(&self, seconds: Range<u64>) -> Range<Instant> {
        self.epoch + Duration::from_secs(seconds.start)
            ..self.epoch + Duration::from_secs(seconds.end)
    }

    fn build_hits(&self, ranks: Range<usize>) -> Vec<Hit> {
        let neighbors = self.queries.get_query(KEY).neighbors[ranks].iter();
        neighbors
            .map(|neighbor| Hit {
                id: neighbor.id,
                score: neighbor.score,
                version: Some(0),
            })
            .collect()
    }

    fn check_hits(&self, hits: Vec<Hit>) -> (f64, Vec<ViolationKind>) {
        let answer = SearchAnswer {
            key: KEY,
            interval: self.build_interval(10..20),
            hits,
        };
        let (recall, violations) =
            check_searches(&self.catalog, &self.ledger, &self.queries, &[&answer]);
        (recall.mean, violations.0.into_keys().collect())
    }

    fn check_modified_hits(&self, modify: impl FnOnce(&mut Vec<Hit>)) -> Vec<ViolationKind> {
        let mut hits = self.build_hits(0..10);
        modify(&mut hits);
        self.check_hits(hits).1
    }

    /// Checks a retrieval of the nearest neighbor with the given payload and vector versions.
    fn check_stored_versions(&self, versions: Option<(u32, u32)>) -> Vec<ViolationKind> {
        let id = self.build_hits(0..1)[0].id;
        let point = versions.map(|(version, vector_version)| {
            let data = self.catalog.generate_vector(id, vector_version).to_vec();
            let vector = VectorOutput {
                vector: Some(Vector::Dense(DenseVector { data })),
                ..VectorOutput::default()
            };
            RetrievedPoint {
                id: Some(id.into()),
                payload: Product::new(id, version).to_payload(),
                vectors: Some(VectorsOutput {
                    vectors_options: Some(VectorsOptions::Vector(vector)),
                }),
                ..RetrievedPoint::default()
            }
        });
        let interval = self.build_interval(10..20);
        check_retrieval(
            &self.catalog,
            &self.ledger,
            id..id + 1,
            &interval,
            point.as_slice(),
        )
        .0
        .into_keys()
        .collect()
    }
}

#[test]
fn omitted_neighbors_lower_recall_without_a_violation() {
    let fixture = Fixture::new();
    assert_eq!(fixture.check_hits(fixture.build_hits(0..10)), (1.0, vec![]));
    assert_eq!(fixture.check_hits(fixture.build_hits(2..12)), (0.8, vec![]));
    assert_eq!(
        fixture.check_hits(fixture.build_hits(20..30)),
        (0.0, vec![])
    );
}

#[test]
fn detects_malformed_answers() {
    let fixture = Fixture::new();
    assert_eq!(
        fixture.check_modified_hits(|hits| hits.swap(0, 1)),
        [WrongOrder]
    );
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[0].score += 0.0001),
        [WrongScore]
    );
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[0].score = f32::NAN),
        [WrongOrder, WrongScore]
    );
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[1] = hits[0]),
        [DuplicatePoint]
    );
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[0].id = 1_000),
        [UnknownPoint]
    );
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[0].version = None),
        [WrongPayload]
    );
    assert_eq!(
        fixture.check_hits(fixture.build_hits(0..9)),
        (0.9, vec![WrongLength])
    );
    assert_eq!(
        fixture.check_hits(fixture.build_hits(0..11)).1,
        [WrongLength]
    );

    let filter = &fixture.queries.get_query(KEY).filter;
    let other_id = (0..1_000)
        .find(|&id| !filter.is_match(&Product::new(id, 0)))
        .unwrap();
    assert!(
        fixture
            .check_modified_hits(|hits| hits[0].id = other_id)
            .contains(&FilterMismatch)
    );
}

#[test]
fn allows_only_versions_that_overlap_the_read() {
    let check_versions = |seconds| {
        let fixture = Fixture::from_write(WriteKind::SetPayload, seconds);
        [0, 1].map(|version| fixture.check_modified_hits(|hits| hits[0].version = Some(version)))
    };
    assert_eq!(check_versions(BEFORE_READ), [vec![StaleVersion], vec![]]);
    assert_eq!(check_versions(DURING_READ), [vec![], vec![]]);
    assert_eq!(check_versions(AFTER_READ), [vec![], vec![WrongPayload]]);
}

#[test]
fn detects_a_deleted_point_and_does_not_expect_it() {
    let fixture = Fixture::from_write(WriteKind::Delete, BEFORE_READ);
    assert_eq!(
        fixture.check_hits(fixture.build_hits(0..10)).1,
        [DeletedPoint]
    );
    assert_eq!(fixture.check_hits(fixture.build_hits(1..11)), (1.0, vec![]));
    assert_eq!(fixture.check_stored_versions(Some((0, 0))), [DeletedPoint]);
    assert_eq!(fixture.check_stored_versions(None), []);
}

#[test]
fn detects_a_lost_or_partly_applied_upsert() {
    let fixture = Fixture::from_write(WriteKind::Upsert, BEFORE_READ);
    assert_eq!(
        fixture.check_modified_hits(|hits| hits[0].version = Some(1)),
        [WrongScore]
    );
    assert_eq!(fixture.check_stored_versions(Some((1, 1))), []);
    assert_eq!(fixture.check_stored_versions(Some((1, 0))), [WrongVector]);
    assert_eq!(fixture.check_stored_versions(Some((0, 0))), [StaleVersion]);
    assert_eq!(fixture.check_stored_versions(None), [LostPoint]);
}

#[test]
fn hybrid_answer_needs_the_best_sparse_hit() {
    let mut catalog = Catalog::from_seed(1, 1_000, 32);
    catalog.is_hybrid = true;
    let queries = QuerySet::new(&catalog, QueryPurpose::Reporting, 2, 10).unwrap();
    let key = QueryKey { row: 1, ..KEY };
    let neighbors = &queries.get_query(key).neighbors;
    let list_violations = |first_index: usize| {
        let hits = (2..).zip([&neighbors[first_index]].into_iter().chain(&neighbors[..9]));
        let hits = hits.map(|(divisor, neighbor)| Hit {
            id: neighbor.id,
            score: 1.0 / divisor as f32,
            version: Some(0),
        });
        let answer = SearchAnswer {
            key,
            interval: Instant::now()..Instant::now(),
            hits: hits.collect(),
        };
        let (_, violations) = check_searches(&catalog, &Ledger::default(), &queries, &[&answer]);
        Vec::from_iter(violations.0.into_keys())
    };
    assert_eq!(list_violations(neighbors.len() - 1), []);
    assert_eq!(list_violations(neighbors.len() - 2), [WrongScore]);
}
