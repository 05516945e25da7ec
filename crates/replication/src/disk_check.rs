//! Collects the evidence by which restarted replicas continue without a voter's report (G8).

use std::collections::BTreeSet;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{
    Absence, Body, Configuration, Evidence, Member, Message, Raft, list_waived_voters,
};

use crate::{Group, Replication, checkpoint::read_log_end, driver::Driver};

/// What the shard map says about the local replicas. No method may block or call into a group.
pub trait MapEvidence: Send + Sync + 'static {
    fn is_metadata_replica(&self, member: Member) -> bool;

    /// Whether `configuration` has every voter that can report to the local replica `member`.
    fn has_all_voters(&self, member: Member, configuration: &Configuration) -> bool;

    /// Whether the local replica `member` may rely on the removal of `node_id`.
    fn is_node_removed(&self, member: Member, node_id: NodeId) -> bool;

    /// Returns the other members of the shard of the local replica `member`, including the target
    /// and the losing replica of a transfer.
    fn list_shard_peers(&self, member: Member) -> Vec<Member>;

    /// Whether no peer that may be up can supply a newer map.
    fn has_newest_map(&self) -> bool;

    /// Returns the local replicas whose shards have no other voter.
    fn list_only_replicas(&self) -> Vec<ReplicaId>;

    /// Returns the local metadata replica, if its group has no other member.
    fn find_only_metadata_replica(&self) -> Option<ReplicaId>;

    /// Whether the shard of the local replica `member` has an undecided transfer.
    fn has_running_transfer(&self, member: Member) -> bool;

    /// Whether no process can have deleted the log of `replica_id` after its retirement.
    fn is_replica_current(&self, replica_id: ReplicaId) -> bool;
}

impl Group {
    /// Whether the replica has passed the check, and its log lets it commit alone.
    pub fn is_active_sole_voter(&self) -> bool {
        let driver = self.0.driver.lock();
        driver.has_completed_disk_check()
            && (driver.raft.get_configuration().list_voters()).eq([self.0.member])
    }

    /// Whether the replica takes part in no election until a voter returns or is waived.
    pub fn is_awaiting_voter(&self) -> bool {
        let raft = &self.0.driver.lock().raft;
        raft.is_recovering() || !raft.list_blocking_voters().is_empty()
    }
}

impl Replication {
    /// Call it once, before the first group starts, unless the groups have no shard map.
    pub fn set_map_evidence(&self, evidence: impl MapEvidence) {
        let result = self.0.map_evidence.set(Box::new(evidence));
        assert!(result.is_ok(), "the map evidence is set once");
    }

    /// Returns the other nodes for whose reports passive replicas wait.
    pub fn list_awaited_nodes(&self) -> BTreeSet<NodeId> {
        (self.list_groups().iter())
            .flat_map(|group| self.list_nodes_awaited_by(group))
            .collect()
    }

    /// Returns the part of `list_awaited_nodes` for which `group` waits.
    pub fn list_nodes_awaited_by(&self, group: &Group) -> BTreeSet<NodeId> {
        let mut node_ids = BTreeSet::new();
        let is_removed = |node_id| self.is_node_removed(group.0.member, node_id);
        if self.lacks_confirmations_without(group, is_removed) {
            let context = &self.0.context;
            node_ids.extend(
                (context.watermarks.list_unconfirmed_peers().into_iter())
                    .filter(|&id| context.transport.get_peer_status(id).is_down && !is_removed(id)),
            );
        }
        let (member, raft) = (group.0.member, &group.0.driver.lock().raft);
        node_ids.extend(
            raft.list_blocking_voters()
                .iter()
                .map(|voter| voter.node_id),
        );
        if raft.list_awaited_voters() == [member] {
            node_ids.extend(self.list_unconfirmed_transfer_peers(member));
        }
        node_ids
    }

    /// Whether `group` awaits a voter, and too few peers have accepted the watermark to waive one unless
    /// some are removed.
    pub fn lacks_confirmations(&self, group: &Group) -> bool {
        self.lacks_confirmations_without(group, |_| false)
    }

    fn lacks_confirmations_without(
        &self,
        group: &Group,
        is_removed: impl Fn(NodeId) -> bool,
    ) -> bool {
        let is_sole_voter = group.0.driver.lock().raft.list_awaited_voters() == [group.0.member];
        group.is_awaiting_voter()
            && !(self.0.context.watermarks).has_enough_confirmations(is_sole_voter, is_removed)
    }

    /// Replaces the waivers of `group`, so that none outlasts its evidence.
    pub(crate) fn refresh_waivers(&self, group: &Group) {
        let is_waiting = |raft: &Raft| {
            !raft.list_awaited_voters().is_empty() || raft.is_blocked_by_former_voter()
        };
        if !is_waiting(&group.0.driver.lock().raft) {
            return;
        }
        group.step_driver(|driver| {
            let replica_id = group.0.member.replica_id;
            let mut evidence = self.collect_evidence(group, driver);
            // The log of a former voter counts only toward the waivers that rely on the restriction.
            if driver.raft.is_blocked_by_former_voter() && !evidence.needs_restriction() {
                evidence.recipient_ids = None;
            }
            let (raft, waived_voters) = (&mut driver.raft, list_waived_voters(&evidence));
            let mut required_ids = evidence.recipient_ids.clone().unwrap_or_default();
            required_ids.retain(|id| waived_voters.iter().all(|voter| voter.replica_id != *id));
            self.request_reports_of_former_voters(group.0.member, raft, &required_ids);
            raft.reset_waivers(required_ids);
            for voter in raft.list_awaited_voters() {
                if waived_voters.contains(&voter)
                    && (self.0.context.watermarks).request_waiver(
                        voter.node_id,
                        evidence.is_voter_excluded(voter),
                        |id| self.is_node_removed(group.0.member, id),
                    )
                {
                    raft.waive_node(voter.node_id);
                    if (self.0.context.watermarks).is_intact_by_boot_record(replica_id) {
                        raft.ignore_passive_logs();
                    }
                } else if evidence.has_all_voters {
                    raft.accept_stored_log(voter);
                }
            }
        });
    }

    /// The losing replica of a transfer runs until no restriction has it as a recipient.
    fn request_reports_of_former_voters(
        &self,
        member: Member,
        raft: &mut Raft,
        recipient_ids: &BTreeSet<ReplicaId>,
    ) {
        let Some(map) = (self.0.map_evidence.get()).filter(|_| !recipient_ids.is_empty()) else {
            return;
        };
        for peer in map.list_shard_peers(member) {
            if recipient_ids.contains(&peer.replica_id)
                && !raft.get_newest_configuration().has_voter(peer)
            {
                raft.request_missing_report(peer);
            }
        }
    }

    fn collect_evidence(
        &self,
        group: &Group,
        Driver {
            raft, restrictions, ..
        }: &Driver,
    ) -> Evidence {
        let (member, configuration) = (group.0.member, raft.get_newest_configuration());
        Evidence {
            is_disk_current: self
                .0
                .context
                .watermarks
                .is_replica_intact(member.replica_id),
            has_all_voters: (self.0.map_evidence.get())
                .is_none_or(|map| map.has_all_voters(member, configuration)),
            voter_count: (configuration.voters.len()).max(configuration.incoming_voters.len()),
            recipient_ids: (restrictions.state.get_confirmed_restriction())
                .map(|restriction| restriction.recipient_ids.clone()),
            reported_ids: raft.list_reported_replicas(),
            absences: (raft.list_awaited_voters().into_iter())
                .filter_map(|voter| Some((voter, self.classify_absence(group, voter)?)))
                .collect(),
        }
    }

    /// Whether the shard map can record restrictions of the local replica `member`.
    pub fn is_shard_replica(&self, member: Member) -> bool {
        (self.0.map_evidence.get()).is_some_and(|map| !map.is_metadata_replica(member))
    }

    fn classify_absence(&self, group: &Group, voter: Member) -> Option<Absence> {
        let (context, member) = (&self.0.context, group.0.member);
        if voter == member {
            return (!context.watermarks.get_truncation().is_pending()
                && !self.is_awaiting_cancellation(member)
                && self.list_unconfirmed_transfer_peers(member).is_empty())
            .then_some(Absence::SoleVoter);
        }
        let is_down = context.transport.get_peer_status(voter.node_id).is_down;
        if is_down && self.is_node_removed(member, voter.node_id) {
            return Some(Absence::Removed);
        }
        // The response of a reachable voter can still disprove `assumes_current_disk`.
        let is_confirmation_pending = !is_down
            && !context.watermarks.is_confirmed_by(voter.node_id)
            && group.0.start_time.elapsed() < context.options.rebuild_delay;
        (!is_confirmation_pending).then_some(Absence::Temporary)
    }

    /// An old log of the sole voter `member` may lack a joint configuration. The other replica of that
    /// transfer then has later writes, and its node rejects the watermark of this process.
    fn list_unconfirmed_transfer_peers(&self, member: Member) -> Vec<NodeId> {
        let watermarks = &self.0.context.watermarks;
        (self.0.map_evidence.get().into_iter())
            .filter(|_| !watermarks.is_replica_intact(member.replica_id))
            .flat_map(|map| map.list_shard_peers(member))
            .map(|peer| peer.node_id)
            .filter(|&id| !watermarks.is_confirmed_by(id) && !self.is_node_removed(member, id))
            .collect()
    }

    pub(crate) fn is_node_removed(&self, member: Member, node_id: NodeId) -> bool {
        (self.0.map_evidence.get()).is_some_and(|map| map.is_node_removed(member, node_id))
    }

    /// Answers a report request for `replica_id`, which is not running. Its log and its vote are in
    /// the WAL, even if its files cannot be opened.
    pub(crate) fn report_stored_log(&self, replica_id: ReplicaId, to: Member, nonce: u64) {
        let context = &self.0.context;
        // The log of a retired replica is deleted, not empty.
        let is_log_complete = context.wal.list_groups().contains(&replica_id)
            || (self.0.map_evidence.get()).is_some_and(|map| map.is_replica_current(replica_id));
        if is_log_complete && let Ok((term, last_id)) = read_log_end(&context.wal, replica_id) {
            let body = Body::StoredLog { nonce, last_id };
            (context.outbox).queue_message(replica_id, to, Message { term, body });
        }
    }
}
