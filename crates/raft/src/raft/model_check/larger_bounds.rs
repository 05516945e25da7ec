//! Scenarios with larger bounds. Each is a test of its own, so that they run concurrently.

use super::*;

#[test]
#[ignore = "takes up to a few minutes"]
fn move_is_safe_with_any_candidate_and_either_decision() {
    check_scenario(Scenario {
        may_abort: true,
        candidates: "ABCD",
        ..THREE_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn move_of_the_leader_is_safe_with_any_candidate() {
    check_scenario(Scenario {
        candidates: "ABCD",
        ..LEADER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn addition_of_two_voters_is_safe() {
    check_scenario(Scenario {
        transfers: &[("DE", "")],
        ..THREE_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn move_among_three_voters_is_safe_for_three_terms() {
    check_scenario(Scenario {
        max_term: 3,
        ..THREE_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn move_among_two_voters_is_safe_for_three_terms() {
    check_scenario(Scenario {
        max_term: 3,
        ..TWO_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn move_is_safe_while_any_replica_restarts() {
    check_scenario(Scenario {
        restarting_replicas: "ABC",
        ..TWO_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn two_reads_at_the_former_leader_are_safe() {
    check_scenario(Scenario {
        max_ticket: 2,
        ..READ_AT_FORMER_LEADER
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn read_at_the_new_voter_is_safe() {
    check_scenario(Scenario {
        reader: "D",
        answering_replicas: "AB",
        ..READ_AT_FORMER_LEADER
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn reads_are_safe_during_the_move_of_a_sole_voter() {
    check_scenario(Scenario {
        max_term: 3,
        may_write: |_, _| true,
        reader: "A",
        answering_replicas: "B",
        max_ticket: 2,
        ..SOLE_VOTER_MOVE
    });
}

#[test]
#[ignore = "takes up to a few minutes"]
fn read_at_the_remaining_voter_is_safe() {
    check_scenario(Scenario {
        candidates: "BC",
        may_write: |term, _| term == 2,
        reader: "B",
        answering_replicas: "AC",
        ..TWO_VOTER_MOVE
    });
}
