//! The part of the fence model for the production `VoterStop`. A metadata voter stops in order, and
//! then starts any number of times from the image of that stop or from an older one. Witnesses hear
//! those processes or miss them, and restart. No stop may be confirmed after a process has voted.

use std::collections::BTreeSet;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Configuration, Member, VoterStop};
use rustc_hash::FxHashSet;

/// A rule that a run omits, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ProcessAwaitsWitnesses,
    RestartedWitnessConfirmsNothing,
    VoterQuorumConfirms,
    MajorityConfirms,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// The witnesses whose latest known process is the stopped one.
    confirming_ids: BTreeSet<NodeId>,
    has_voted: bool,
}

#[derive(Default)]
struct Outcome {
    has_accepted_old_disk: bool,
    min_confirming_count: Option<usize>,
}

/// The stopped voter has the id 0, and the first witnesses are the other voters.
fn explore_states(voter_count: u64, witness_count: u64, omitted_rule: Option<Rule>) -> Outcome {
    let count_voters = |ids: &BTreeSet<NodeId>| ids.range(..NodeId(voter_count)).count() as u64;
    let has_quorum = |peer_voter_count: u64| 2 * (peer_voter_count + 1) > voter_count;
    let create_member = |id| Member {
        replica_id: ReplicaId(id),
        node_id: NodeId(id),
    };
    let configuration = Configuration::from_voters((0..voter_count).map(create_member).collect());
    let witness_ids = BTreeSet::from_iter((1..=witness_count).map(NodeId));
    let stop = VoterStop::new(0, witness_ids.clone(), &configuration).unwrap();
    let subsets = Vec::from_iter((0..1u64 << witness_count).map(|mask| {
        BTreeSet::from_iter(
            witness_ids
                .iter()
                .copied()
                .filter(|id| mask >> (id.0 - 1) & 1 == 1),
        )
    }));
    let mut pending_states = vec![State {
        confirming_ids: witness_ids.clone(),
        has_voted: false,
    }];
    let (mut visited_states, mut outcome) = (FxHashSet::default(), Outcome::default());
    while let Some(state) = pending_states.pop() {
        if !visited_states.insert(state.clone()) {
            continue;
        }
        let ids = &state.confirming_ids;
        let is_confirmed = match omitted_rule {
            Some(Rule::VoterQuorumConfirms) => 2 * ids.len() > witness_ids.len(),
            Some(Rule::MajorityConfirms) => has_quorum(count_voters(ids)),
            _ => stop.is_confirmed(&configuration, |id| ids.contains(&id)),
        };
        if is_confirmed {
            outcome.has_accepted_old_disk |= state.has_voted;
            let count = outcome.min_confirming_count.get_or_insert(ids.len());
            *count = ids.len().min(*count);
        }
        for subset in &subsets {
            // `subset` hears a process. From an older image, that process needs a report from each
            // quorum, or a waiver and therefore the verdicts of half of the witnesses.
            let may_vote = stop
                .list_awaited_witnesses(|id| subset.contains(&id))
                .is_empty()
                || !has_quorum(voter_count - 1 - count_voters(subset))
                || 2 * subset.len() >= witness_ids.len()
                || (omitted_rule == Some(Rule::ProcessAwaitsWitnesses)
                    && has_quorum(count_voters(subset)));
            pending_states.push(State {
                confirming_ids: ids - subset,
                has_voted: state.has_voted || may_vote,
            });
            // `subset` restarts.
            let confirming_ids = match omitted_rule {
                Some(Rule::RestartedWitnessConfirmsNothing) => ids | subset,
                _ => ids - subset,
            };
            pending_states.push(State {
                confirming_ids,
                ..state
            });
        }
    }
    outcome
}

#[test]
fn no_schedule_confirms_an_outdated_stop_and_a_majority_confirms_a_current_one() {
    for (voter_count, witness_count) in [
        (3, 3),
        (3, 4),
        (3, 7),
        (4, 5),
        (5, 4),
        (5, 5),
        (5, 7),
        (5, 8),
    ] {
        let outcome = explore_states(voter_count, witness_count, None);
        assert!(!outcome.has_accepted_old_disk);
        assert_eq!(
            outcome.min_confirming_count,
            Some(witness_count as usize / 2 + 1)
        );
    }
}

#[test]
fn omitting_any_rule_confirms_an_outdated_stop() {
    for rule in [
        Rule::ProcessAwaitsWitnesses,
        Rule::RestartedWitnessConfirmsNothing,
        Rule::VoterQuorumConfirms,
        Rule::MajorityConfirms,
    ] {
        assert!(
            explore_states(5, 8, Some(rule)).has_accepted_old_disk,
            "{rule:?}"
        );
    }
}
