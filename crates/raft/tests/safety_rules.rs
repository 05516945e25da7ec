//! Rules whose violation needs a schedule that the random test rarely draws, and flow control.

use std::sync::Arc;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{
    Absence, Append, Body, Condition, Configuration, Effect, Evidence, HardState, Log, LogId,
    LoggedConfiguration, Member, Message, Payload, Raft, Rejection, Report, Startup,
    list_waived_voters,
};

const TERM: u64 = 3;
const LAST_ID: LogId = LogId { term: 2, index: 2 };

fn get_member(number: u64) -> Member {
    Member {
        replica_id: ReplicaId(number),
        node_id: NodeId(number),
    }
}

/// Describes the first of three voters, in `TERM`, with an uncommitted log that ends at `LAST_ID`.
fn build_startup() -> Startup {
    build_startup_of_group(3)
}

fn build_startup_of_group(voter_count: u64) -> Startup {
    let configuration = Arc::new(Configuration::from_voters(
        (0..voter_count).map(get_member).collect(),
    ));
    let id = LogId::default();
    Startup {
        member: get_member(0),
        hard_state: HardState {
            term: TERM,
            voted_for: None,
        },
        log: Log::new(
            id,
            &[1, LAST_ID.term],
            0,
            vec![LoggedConfiguration { id, configuration }],
        ),
        checkpoint_term: 0,
        live_nodes: Arc::new((0..voter_count).map(NodeId).collect()),
        vote_floor: Some(id),
        random_seed: 0,
    }
}

/// Syncs every write, and returns the messages to member 1.
fn execute_effects(raft: &mut Raft) -> Vec<Body> {
    let (mut bodies, mut write_count) = (Vec::new(), 0);
    for effect in raft.take_effects() {
        match effect {
            Effect::Send { to, message } if to == get_member(1) => bodies.push(message.body),
            Effect::WriteHardState(_) | Effect::WriteEntries(_) => write_count += 1,
            _ => {}
        }
    }
    if write_count > 0 {
        raft.confirm_writes(write_count);
        bodies.extend(execute_effects(raft));
    }
    bodies
}

fn deliver_message(raft: &mut Raft, sender_number: u64, term: u64, body: Body) -> Vec<Body> {
    raft.handle_message(get_member(sender_number), Message { term, body });
    execute_effects(raft)
}

fn start_candidate() -> Raft {
    let mut raft = Raft::new(build_startup());
    deliver_message(&mut raft, 1, TERM, Body::TimeoutNow);
    raft
}

fn start_leader() -> Raft {
    let mut raft = start_candidate();
    deliver_message(
        &mut raft,
        1,
        TERM + 1,
        Body::VoteGranted { last_id: LAST_ID },
    );
    assert!(raft.is_leader());
    raft
}

fn acknowledge_index(raft: &mut Raft, index: u64) -> Vec<Body> {
    let body = Body::AppendAccepted {
        received_index: index,
        durable_index: index,
        condition: Condition::default(),
    };
    deliver_message(raft, 1, TERM + 1, body)
}

#[test]
fn an_entry_of_an_earlier_term_commits_only_with_one_of_the_current_term() {
    let mut raft = start_leader();
    acknowledge_index(&mut raft, LAST_ID.index);
    assert_eq!(raft.get_log().get_commit_index(), 0);
    acknowledge_index(&mut raft, LAST_ID.index + 1);
    assert_eq!(raft.get_log().get_commit_index(), LAST_ID.index + 1);
}

#[test]
fn a_vote_for_a_log_that_was_lost_in_a_crash_does_not_count() {
    let mut raft = start_candidate();
    let last_id = LogId {
        index: LAST_ID.index + 1,
        ..LAST_ID
    };
    deliver_message(&mut raft, 1, TERM + 1, Body::VoteGranted { last_id });
    assert!(!raft.is_leader());
}

/// While the candidate was cut off, voter 1 may have forgotten its vote and rejoined the former leader.
#[test]
fn a_vote_from_before_the_reconnection_of_another_voter_does_not_count() {
    let mut raft = Raft::new(build_startup_of_group(5));
    deliver_message(&mut raft, 1, TERM, Body::TimeoutNow);
    let vote = Body::VoteGranted { last_id: LAST_ID };
    deliver_message(&mut raft, 1, TERM + 1, vote.clone());
    raft.handle_reconnection(NodeId(2));
    let requests = deliver_message(&mut raft, 2, TERM + 1, vote.clone());
    assert!(!raft.is_leader());
    assert_eq!(requests, [Body::Vote { last_id: LAST_ID }]);
    deliver_message(&mut raft, 1, TERM + 1, vote);
    assert!(raft.is_leader());
}

#[test]
fn a_leader_older_than_the_checkpoint_is_rejected() {
    let mut raft = Raft::new(Startup {
        checkpoint_term: TERM + 1,
        ..build_startup()
    });
    let append = Append {
        previous_id: LAST_ID,
        entries: Vec::new(),
        commit_id: LogId::default(),
        replicated_index: 0,
        is_log_start: false,
        is_probe: true,
    };
    let responses = deliver_message(&mut raft, 1, TERM, Body::Append(append));
    assert!(
        matches!(responses.last(), Some(Body::AppendRejected { .. })),
        "{responses:?}"
    );
}

#[test]
fn a_restarted_replica_abstains_in_the_highest_reported_term() {
    let mut raft = Raft::new(Startup {
        vote_floor: None,
        ..build_startup()
    });
    let [Body::ReportRequest { nonce }] = execute_effects(&mut raft)[..] else {
        panic!("expected one report request");
    };
    let configuration = raft.get_configuration().clone();
    let report = Report {
        last_id: LAST_ID,
        leader_commit_id: None,
        configuration,
    };
    for sender_number in [1, 2] {
        assert!(raft.is_recovering());
        deliver_message(
            &mut raft,
            sender_number,
            TERM + 1,
            Body::Report {
                nonce,
                report: report.clone(),
            },
        );
    }
    let vote = Body::Vote { last_id: LAST_ID };
    assert_eq!(deliver_message(&mut raft, 1, TERM + 1, vote.clone()), []);
    assert_eq!(
        deliver_message(&mut raft, 1, TERM + 2, vote),
        [Body::VoteGranted { last_id: LAST_ID }]
    );
}

#[test]
fn unacknowledged_and_unapplied_bytes_are_bounded() {
    let mut raft = start_leader();
    let payload = Payload::from_command(&[], &vec![0; 1 << 20]);
    for _ in 0..64 {
        raft.propose_command(payload.clone()).unwrap();
    }
    assert_eq!(raft.propose_command(payload), Err(Rejection::Overloaded));
    assert_eq!(execute_effects(&mut raft).len(), 4);
    // The entry that starts the term, and two commands.
    assert_eq!(acknowledge_index(&mut raft, LAST_ID.index + 3).len(), 2);
}

#[test]
fn a_restricted_leader_sends_entries_to_an_excluded_voter_only_after_the_release() {
    let mut raft = start_leader();
    raft.set_recipients(Some([ReplicaId(2)].into()));
    raft.propose_command(Payload::default()).unwrap();
    assert_eq!(execute_effects(&mut raft), []);
    raft.set_recipients(None);
    assert!(matches!(execute_effects(&mut raft)[..], [Body::Append(_)]));
}

#[test]
fn a_restricted_follower_votes_for_and_acknowledges_only_a_recipient() {
    let list_responses = |recipient_number| {
        let mut raft = Raft::new(build_startup());
        execute_effects(&mut raft);
        raft.set_recipients(Some([ReplicaId(recipient_number)].into()));
        let mut leader = start_leader();
        leader.audit_peers();
        let Some(Body::Append(probe)) = execute_effects(&mut leader).pop() else {
            panic!("an audit sends a probe");
        };
        let append = Body::Append(Append {
            previous_id: LAST_ID,
            ..probe
        });
        [Body::Vote { last_id: LAST_ID }, append]
            .map(|body| deliver_message(&mut raft, 1, TERM + 1, body))
            .concat()
    };
    assert!(matches!(
        list_responses(1)[..],
        [
            Body::VoteGranted { .. },
            Body::RestrictedAppendAccepted { .. }
        ]
    ));
    assert_eq!(list_responses(2), []);
}

#[test]
fn a_restricted_acknowledgement_counts_once_the_entry_is_durable_on_the_leader() {
    let mut raft = start_leader();
    let index = raft.propose_command(Payload::default()).unwrap().index;
    drop(raft.take_effects());
    acknowledge_index(&mut raft, index);
    let body = Body::RestrictedAppendAccepted {
        received_index: index,
        durable_index: index,
        condition: Condition::default(),
    };
    deliver_message(&mut raft, 2, TERM + 1, body);
    assert_eq!(raft.get_log().get_commit_index(), index - 1);
    raft.confirm_writes(1);
    execute_effects(&mut raft);
    assert_eq!(raft.get_log().get_commit_index(), index);
}

#[test]
fn a_restriction_with_recipients_needs_all_voters_of_a_small_group() {
    let is_waived = |has_all_voters, voter_count| {
        let evidence = Evidence {
            is_disk_current: false,
            has_all_voters,
            voter_count,
            recipient_ids: Some([ReplicaId(1)].into()),
            reported_ids: [ReplicaId(1)].into(),
            absences: [(get_member(2), Absence::Temporary)].into(),
        };
        list_waived_voters(&evidence).contains(&get_member(2))
    };
    assert!(is_waived(true, 3) && !is_waived(false, 3) && !is_waived(true, 5));
}

#[test]
fn a_dead_voter_with_the_only_log_at_the_vote_floor_blocks_until_it_is_waived() {
    let mut raft = Raft::new(Startup {
        vote_floor: None,
        ..build_startup()
    });
    let [Body::ReportRequest { nonce }] = execute_effects(&mut raft)[..] else {
        panic!("a restarted replica requests a report");
    };
    for (sender_number, index) in [(1, LAST_ID.index), (2, LAST_ID.index + 1)] {
        let report = Report {
            last_id: LogId { index, ..LAST_ID },
            leader_commit_id: None,
            configuration: raft.get_configuration().clone(),
        };
        deliver_message(
            &mut raft,
            sender_number,
            TERM,
            Body::Report { nonce, report },
        );
    }
    assert_eq!(raft.list_blocking_voters(), []);
    raft.set_live_nodes(Arc::new([NodeId(1)].into()));
    assert_eq!(raft.list_blocking_voters(), [get_member(2)]);
    raft.waive_node(NodeId(2));
    execute_effects(&mut raft);
    assert_eq!(raft.get_vote_floor(), Some(LogId::default()));
}

#[test]
fn a_learner_with_a_log_at_the_vote_floor_does_not_hide_the_dead_voter() {
    let mut raft = Raft::new(Startup {
        vote_floor: None,
        ..build_startup()
    });
    let [Body::ReportRequest { nonce }] = execute_effects(&mut raft)[..] else {
        panic!("a restarted replica requests a report");
    };
    let configuration = Arc::new(Configuration {
        learners: vec![get_member(3)],
        ..Configuration::clone(raft.get_configuration())
    });
    for (sender_number, extra_entry_count) in [(1, 0), (2, 1), (3, 1)] {
        let index = LAST_ID.index + extra_entry_count;
        let report = Report {
            last_id: LogId { index, ..LAST_ID },
            leader_commit_id: None,
            configuration: configuration.clone(),
        };
        deliver_message(
            &mut raft,
            sender_number,
            TERM,
            Body::Report { nonce, report },
        );
    }
    raft.set_live_nodes(Arc::new([NodeId(1), NodeId(3)].into()));
    assert_eq!(raft.list_blocking_voters(), [get_member(2)]);
}
