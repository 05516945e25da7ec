//! Enforces the restrictions of a replica (G8): whatever commits or wins an election with its help is
//! durable on one of its recipients, or was in its WAL before the restriction.

use std::collections::BTreeSet;

use liveshard_model::ReplicaId;

use super::{Effect, HardState, Raft};
use crate::{Body, Member, PeerVoters};

impl Raft {
    pub fn get_hard_state(&self) -> HardState {
        self.hard_state
    }

    pub fn list_peer_voters(&self) -> PeerVoters {
        let list_ids = |is_live| {
            (self.configuration.list_voters())
                .filter(|voter| *voter != self.member && self.is_live(*voter) == is_live)
                .map(|voter| voter.replica_id)
                .collect()
        };
        // The configuration of a lagging replica may lack its leader or candidate.
        let contact = (self.get_leader().or(self.refused_candidate))
            .filter(|contact| *contact != self.member && self.is_live(*contact));
        let mut live_ids: BTreeSet<_> = list_ids(true);
        live_ids.extend(contact.map(|contact| contact.replica_id));
        PeerVoters {
            live_ids,
            down_ids: list_ids(false),
        }
    }

    /// From now on, forms quorums only through `recipient_ids`. `None` allows all members.
    pub fn set_recipients(&mut self, recipient_ids: Option<BTreeSet<ReplicaId>>) {
        let mut admitted_voters: Vec<Member> = self.configuration.list_voters().collect();
        admitted_voters.retain(|voter| *voter != self.member && !self.is_recipient(*voter));
        self.recipient_ids = recipient_ids;
        admitted_voters.retain(|voter| self.is_recipient(*voter));
        // These voters have missed messages.
        for voter in admitted_voters {
            self.handle_reconnection(voter.node_id);
            if self.get_leader().is_none() {
                self.request_report(voter);
            }
        }
    }

    /// Removes the messages that the restrictions forbid, and marks the remaining acknowledgements.
    pub(super) fn restrict_messages(&mut self) {
        if self.get_leader().is_some() {
            self.refused_candidate = None;
        }
        let Some(recipient_ids) = &self.recipient_ids else {
            return;
        };
        self.effects.retain_mut(|effect| {
            let Effect::Send { to, message } = effect else {
                return true;
            };
            let is_recipient = recipient_ids.contains(&to.replica_id);
            match message.body {
                Body::AppendAccepted {
                    received_index,
                    durable_index,
                    condition,
                } => {
                    message.body = Body::RestrictedAppendAccepted {
                        received_index,
                        durable_index,
                        condition,
                    };
                    is_recipient
                }
                // A learner counts only after a joint configuration that it receives as a voter.
                Body::Append(_) => is_recipient || !self.configuration.has_voter(*to),
                Body::PreVote { .. } | Body::Vote { .. } => is_recipient,
                Body::PreVoteResponse { is_granted: true } | Body::VoteGranted { .. }
                    if !is_recipient =>
                {
                    self.refused_candidate = Some(*to);
                    false
                }
                _ => true,
            }
        });
    }

    /// Returns the highest index that the leader may commit. A restricted follower relies on the
    /// leader's report for what it has acknowledged, so the leader's own copy must be durable.
    pub(super) fn get_commit_limit(&self) -> u64 {
        match self.log.durable_index {
            durable_index if durable_index < self.restricted_index => durable_index,
            _ => u64::MAX,
        }
    }

    fn is_recipient(&self, member: Member) -> bool {
        (self.recipient_ids.as_ref()).is_none_or(|ids| ids.contains(&member.replica_id))
    }
}
