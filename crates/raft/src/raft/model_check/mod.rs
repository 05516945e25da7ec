//! An exhaustive check of the production [`super::Raft`] and [`crate::ReadQuorum`] during transfers.
//! See `journal/decisions/cutover-model.md`.
//!
//! Every message, step and decision stays deliverable forever, so each may be lost, delayed,
//! duplicated and reordered. No replica has to act, and a removed one may act forever.
//! `cargo test -p liveshard-raft --lib -- --ignored --nocapture` checks larger bounds.

mod history;
mod interner;
mod larger_bounds;
mod replica;
mod scenario;
mod search;
mod state_sets;

use self::{
    history::Violation,
    scenario::{MapRule, Scenario},
    search::search_states,
};

const SOLE_VOTER_MOVE: Scenario = Scenario {
    founders: "A",
    transfers: &[("B", "A")],
    may_abort: true,
    max_term: 2,
    candidates: "ABCDE",
    restarting_replicas: "",
    may_write: |_, _| false,
    reader: "",
    answering_replicas: "",
    max_ticket: 1,
    removed_rule: None,
};
const TWO_MOVES: Scenario = Scenario {
    transfers: &[("B", "A"), ("C", "B")],
    ..SOLE_VOTER_MOVE
};
const TWO_VOTER_MOVE: Scenario = Scenario {
    founders: "AB",
    transfers: &[("C", "A")],
    ..SOLE_VOTER_MOVE
};
/// The smallest group whose joint entry can commit without a new voter that leads.
const THREE_VOTER_MOVE: Scenario = Scenario {
    founders: "ABC",
    transfers: &[("D", "C")],
    may_abort: false,
    candidates: "B",
    ..SOLE_VOTER_MOVE
};
const LEADER_MOVE: Scenario = Scenario {
    transfers: &[("D", "A")],
    may_abort: true,
    candidates: "BD",
    ..THREE_VOTER_MOVE
};
const READ_AT_FORMER_LEADER: Scenario = Scenario {
    may_write: |term, index| (term, index) == (2, 3),
    reader: "A",
    answering_replicas: "D",
    ..THREE_VOTER_MOVE
};

fn check_scenario(scenario: Scenario) {
    let statistics = search_states(&scenario).unwrap_or_else(|counterexample| {
        (counterexample.events.iter()).for_each(|event| println!("{event:?}"));
        panic!(
            "{:?} in state {} of {scenario:?}, after the {} printed events",
            counterexample.violation,
            counterexample.state_count,
            counterexample.events.len()
        );
    });
    println!("{scenario:?}: {statistics:?}");
    assert!(statistics.has_retired_all_transfers);
    assert_eq!(statistics.has_confirmed_read, !scenario.reader.is_empty());
}

#[test]
fn small_groups_are_safe_with_restarts() {
    check_scenario(Scenario {
        max_term: 3,
        restarting_replicas: "AB",
        ..SOLE_VOTER_MOVE
    });
    check_scenario(Scenario {
        restarting_replicas: "B",
        ..TWO_VOTER_MOVE
    });
}

#[test]
fn consecutive_transfers_are_safe() {
    for transfers in [TWO_MOVES.transfers, &[("B", ""), ("", "A")]] {
        check_scenario(Scenario {
            transfers,
            max_term: 3,
            ..TWO_MOVES
        });
    }
}

#[test]
fn move_is_safe_while_the_former_leader_restarts_and_campaigns() {
    check_scenario(Scenario {
        candidates: "AB",
        restarting_replicas: "A",
        ..THREE_VOTER_MOVE
    });
}

#[test]
fn move_of_the_leader_is_safe_with_either_decision() {
    check_scenario(Scenario {
        max_term: 4,
        ..SOLE_VOTER_MOVE
    });
    check_scenario(LEADER_MOVE);
}

#[test]
fn changes_of_several_voters_are_safe() {
    for (founders, transfers) in [("A", &[("BC", "")]), ("ABC", &[("", "BC")])] {
        check_scenario(Scenario {
            founders,
            transfers,
            ..SOLE_VOTER_MOVE
        });
    }
    check_scenario(Scenario {
        transfers: &[("DE", "BC")],
        ..THREE_VOTER_MOVE
    });
}

#[test]
fn reads_see_every_earlier_write() {
    check_scenario(Scenario {
        may_write: |_, _| true,
        reader: "A",
        answering_replicas: "BC",
        ..TWO_MOVES
    });
    check_scenario(READ_AT_FORMER_LEADER);
}

#[test]
fn removing_any_rule_of_the_map_violates_an_invariant() {
    for (rule, expected) in [
        (
            MapRule::CompleteAfterJointCommit,
            Violation::CommitWithoutMajority,
        ),
        (
            MapRule::RetireAfterFinishedCommit,
            Violation::VotersDifferFromMap,
        ),
        (MapRule::DecideOnce, Violation::CommitWithoutMajority),
    ] {
        let result = search_states(&Scenario {
            removed_rule: Some(rule),
            ..SOLE_VOTER_MOVE
        });
        let violation = result.err().map(|counterexample| counterexample.violation);
        assert_eq!(violation, Some(expected), "without {rule:?}");
    }
}
