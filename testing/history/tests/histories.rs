//! Hand-written histories, and random ones against a search of all orders.

use itertools::Itertools;
use liveshard_history::{Outcome::*, Write::*, *};
use proptest::prelude::*;

fn create_interval(call_time: u64, return_time: u64) -> Interval {
    Interval {
        call_time,
        return_time,
    }
}

fn create_observation(upsert_id: WriteId, version: Option<u64>) -> Observation {
    Observation {
        value: Value {
            upsert_id,
            update_id: None,
        },
        version,
    }
}

/// The keys 0, 1 and 2 exist from time 1.
fn create_history() -> History {
    let mut history = History::default();
    (0..3)
        .for_each(|key| history.record_write(create_interval(0, 1), key, Upsert(1), Acknowledged));
    history
}

#[test]
fn stale_read_is_reported_as_the_last_operation() {
    let mut history = create_history();
    history.record_write(create_interval(2, 5), 0, Upsert(2), Acknowledged);
    history.record_read(
        create_interval(4, 6),
        [],
        [(0, create_observation(1, None))],
    );
    history.record_read(
        create_interval(8, 9),
        [],
        [(0, create_observation(2, None))],
    );
    assert_eq!(history.find_violations(), []);
    history.record_read(
        create_interval(6, 7),
        [],
        [(0, create_observation(1, None))],
    );
    let [Violation::NotLinearizable { key: 0, operations }] = &history.find_violations()[..] else {
        panic!("expected one violation for key 0");
    };
    assert_eq!(operations.last().unwrap().interval, create_interval(6, 7));
}

/// Without the log indexes, the search visits every subset of the deletions.
#[test]
fn log_indexes_order_many_concurrent_writes() {
    let mut history = create_history();
    for call_time in 2..100 {
        let (interval, write) = (
            create_interval(call_time, 100),
            if call_time == 2 { Upsert(2) } else { Delete },
        );
        history.record_write(interval, 0, write, Acknowledged);
        history.record_log_index(interval, 0, 100 - call_time);
    }
    history.record_count(create_interval(101, 102), vec![0], 1);
    assert_eq!(history.find_violations(), []);
}

/// Without an order of the upserts, the search tries every subset of them before the first read.
#[test]
fn many_concurrent_upserts_need_no_log_indexes() {
    let mut history = History::default();
    for call_time in 1..100 {
        history.record_write(
            create_interval(call_time, 200),
            0,
            Upsert(call_time),
            Acknowledged,
        );
    }
    history.record_read(create_interval(100, 101), [0], []);
    history.record_count(create_interval(201, 202), vec![0], 1);
    assert_eq!(history.find_violations(), []);
}

#[test]
fn value_with_two_versions_was_applied_twice() {
    let mut history = create_history();
    history.record_read(
        create_interval(2, 3),
        [],
        [(0, create_observation(1, Some(7)))],
    );
    history.record_read(
        create_interval(4, 5),
        [],
        [(0, create_observation(1, Some(8)))],
    );
    assert!(matches!(
        history.find_violations()[..],
        [Violation::AppliedTwice {
            versions: [7, 8],
            ..
        }]
    ));
}

#[test]
fn response_must_contain_each_covered_key_once() {
    let mut history = create_history();
    history.record_read(
        create_interval(2, 3),
        [0, 1],
        [(0, create_observation(1, None)); 2],
    );
    assert!(matches!(
        history.find_violations()[..],
        [
            Violation::DuplicateKey { key: 0, .. },
            Violation::NotLinearizable { key: 1, .. }
        ]
    ));
}

#[test]
fn count_is_bounded_by_certain_and_possible_keys() {
    let is_valid = |&count: &u64| {
        let mut history = create_history();
        history.record_write(create_interval(2, 3), 0, Delete, Unknown);
        history.record_write(create_interval(2, 3), 3, Upsert(1), Refused);
        history.record_write(create_interval(5, 9), 4, Upsert(1), Acknowledged);
        history.record_count(create_interval(4, 6), (0..6).collect(), count);
        history.find_violations().is_empty()
    };
    assert_eq!((0..8).filter(is_valid).collect_vec(), [2, 3, 4]);
}

#[test]
fn many_unknown_outcomes_keep_the_search_small() {
    let mut history = create_history();
    for id in 2..500 {
        let write = [Upsert(id), Update(id), Delete][id as usize % 3];
        history.record_write(create_interval(id, 1000), 0, write, Unknown);
    }
    history.record_read(create_interval(600, 601), [0], []);
    history.record_read(
        create_interval(602, 603),
        [],
        [(0, create_observation(1, None))],
    );
    assert_eq!(history.find_violations().len(), 1);
}

/// Returns the next value, or `None` if `action` is impossible.
fn apply_action(value: Option<Value>, action: Action) -> Option<Option<Value>> {
    let is_match = |upsert_id| value.is_some_and(|value| value.upsert_id == upsert_id);
    match action {
        Action::Read(point) => (point.map(|point| point.value) == value).then_some(value),
        Action::ReadPresence => value.map(Some),
        Action::Write(_, Refused) => Some(value),
        Action::Write(UpdateIf { upsert_id, .. } | DeleteIf { upsert_id }, _)
            if !is_match(upsert_id) =>
        {
            Some(value)
        }
        Action::Write(Upsert(upsert_id), _) => Some(Some(Value {
            upsert_id,
            update_id: None,
        })),
        Action::Write(Update(id) | UpdateIf { update_id: id, .. }, _) => Some(Some(Value {
            update_id: Some(id),
            ..value?
        })),
        Action::Write(Delete | DeleteIf { .. }, _) => Some(None),
    }
}

fn has_linearization(value: Option<Value>, operations: &[Operation]) -> bool {
    let required = operations
        .iter()
        .filter(|operation| !matches!(operation.action, Action::Write(_, Unknown)));
    let Some(deadline) = required
        .map(|operation| operation.interval.return_time)
        .min()
    else {
        return true;
    };
    (0..operations.len()).any(|index| {
        let mut remaining = operations.to_vec();
        let next = remaining.remove(index);
        next.interval.call_time <= deadline
            && apply_action(value, next.action)
                .is_some_and(|value| has_linearization(value, &remaining))
    })
}

const OPERATION_COUNT: u64 = 6;

fn generate_operation(id: WriteId) -> impl Strategy<Value = Operation> {
    (
        0..12u64,
        0..5u64,
        0..9usize,
        0..5usize,
        0..2u64,
        2..OPERATION_COUNT,
    )
        .prop_map(
            move |(call_time, duration, kind, outcome, upsert_id, update_id)| {
                let outcome = [Acknowledged, Acknowledged, Unknown, Unknown, Refused][outcome];
                let create_read = |update_id| {
                    Action::Read(Some(Observation {
                        value: Value {
                            upsert_id,
                            update_id,
                        },
                        version: None,
                    }))
                };
                let action = match kind {
                    _ if id < 2 => Action::Write(Upsert(id), outcome),
                    0 => Action::Write(Update(id), outcome),
                    1 => Action::Write(Delete, outcome),
                    2 => Action::Write(DeleteIf { upsert_id }, outcome),
                    3 => Action::Write(
                        UpdateIf {
                            upsert_id,
                            update_id: id,
                        },
                        outcome,
                    ),
                    4 => create_read(None),
                    5 => create_read(Some(update_id)),
                    6 => Action::ReadPresence,
                    _ => Action::Read(None),
                };
                Operation {
                    interval: create_interval(call_time, call_time + duration),
                    action,
                }
            },
        )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 30_000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn checker_agrees_with_exhaustive_search(
        operations in (0..OPERATION_COUNT).map(generate_operation).collect_vec(),
        log_indexes in prop::collection::vec(0..OPERATION_COUNT, 0..=OPERATION_COUNT as usize),
    ) {
        let mut history = History::default();
        for &Operation { interval, action } in &operations {
            match action {
                Action::Write(write, outcome) => history.record_write(interval, 0, write, outcome),
                Action::Read(point) => history.record_read(interval, [0], Some(0).zip(point)),
                Action::ReadPresence => history.record_count(interval, vec![0], 1),
            }
        }
        for (operation, log_index) in operations.iter().zip(log_indexes) {
            history.record_log_index(operation.interval, 0, log_index);
        }
        prop_assert_eq!(history.find_violations().is_empty(), has_linearization(None, &operations));
    }
}
