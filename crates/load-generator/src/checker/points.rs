//! Checks that each returned point is a version that the ledger allows.

use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use qdrant_client::qdrant::RetrievedPoint;
use qdrant_client::qdrant::vector_output::Vector;

use super::violations::{ViolationKind, Violations};
use crate::catalog::{Catalog, Product, SPARSE_VECTOR_NAME, generate_point_terms};
use crate::ledger::{Ledger, PointState};
use crate::requests::parse_point_id;

/// Covers differences in the order of `f32` summation and in normalization.
pub(super) const ROUNDING_TOLERANCE: f32 = 1e-5;

/// Checks the answer to a request for the payloads and vectors of all `ids`.
pub fn check_retrieval(
    catalog: &Catalog,
    ledger: &Ledger,
    ids: Range<u64>,
    interval: &Range<Instant>,
    points: &[RetrievedPoint],
) -> Violations {
    let mut checker = PointChecker::new(catalog, ledger);
    let mut points_by_id = points
        .iter()
        .into_group_map_by(|point| parse_point_id(point.id.as_ref()));
    for id in ids {
        match points_by_id.remove(&id).as_deref() {
            None => {
                let states = ledger.list_allowed_states(id, interval);
                if !states.iter().any(|state| state.is_deleted) {
                    checker.violations.add_violation(
                        ViolationKind::LostPoint,
                        format!("point {id} is missing, expected one of {states:?}"),
                    );
                }
            }
            Some([point]) => checker.check_stored_point(id, point, interval),
            Some(copies) => checker.violations.add_violation(
                ViolationKind::DuplicatePoint,
                format!("point {id} was retrieved {} times", copies.len()),
            ),
        }
    }
    for id in points_by_id.keys() {
        checker.violations.add_violation(
            ViolationKind::UnknownPoint,
            format!("point {id} was retrieved but not requested"),
        );
    }
    checker.violations
}

pub(super) fn is_approximately_equal(left: f32, right: f32) -> bool {
    (left - right).abs() <= ROUNDING_TOLERANCE
}

pub(super) struct PointChecker<'a> {
    pub(super) catalog: &'a Catalog,
    pub(super) ledger: &'a Ledger,
    pub(super) violations: Violations,
}

impl<'a> PointChecker<'a> {
    pub(super) fn new(catalog: &'a Catalog, ledger: &'a Ledger) -> Self {
        Self {
            catalog,
            ledger,
            violations: Violations::default(),
        }
    }

    /// Returns the state with `version` if a read during `interval` may return it.
    pub(super) fn check_version(
        &mut self,
        id: u64,
        version: Option<u32>,
        interval: &Range<Instant>,
    ) -> Option<PointState> {
        let states = self.ledger.list_allowed_states(id, interval);
        let state = states
            .iter()
            .find(|state| Some(state.version) == version && !state.is_deleted);
        let is_outdated = version.is_some_and(|version| version < states[0].version);
        let kind = match state {
            _ if id >= self.catalog.point_count => ViolationKind::UnknownPoint,
            Some(&state) => return Some(state),
            None if !is_outdated => ViolationKind::WrongPayload,
            None if states[0].is_deleted => ViolationKind::DeletedPoint,
            None => ViolationKind::StaleVersion,
        };
        self.violations.add_violation(
            kind,
            format!("point {id} has version {version:?}, expected one of {states:?}"),
        );
        None
    }

    fn check_stored_point(&mut self, id: u64, point: &RetrievedPoint, interval: &Range<Instant>) {
        let version = Product::identify_version(id, &point.payload);
        let Some(state) = self.check_version(id, version, interval) else {
            return;
        };
        let expected = self.catalog.generate_vector(id, state.vector_version);
        let find_vector = |name| point.vectors.as_ref()?.get_vector_by_name(name);
        let expected_terms = (self.catalog.is_hybrid)
            .then(|| Vector::Sparse(generate_point_terms(id, state.vector_version)));
        let actual = match find_vector("") {
            Some(Vector::Dense(dense)) => dense.data,
            _ => Vec::new(),
        };
        let is_equal = actual.len() == expected.len()
            && find_vector(SPARSE_VECTOR_NAME) == expected_terms
            && actual
                .iter()
                .zip(&expected)
                .all(|(&left, &right)| is_approximately_equal(left, right));
        if !is_equal {
            self.violations.add_violation(
                ViolationKind::WrongVector,
                format!("point {id} does not have the vector of {state:?}"),
            );
        }
    }
}
