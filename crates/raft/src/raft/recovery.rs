//! The check against an old disk (G8).
//!
//! A restarted replica may have forgotten votes and acknowledged entries. Every quorum that relied
//! on them had another member, so the replica stays passive until it has a report from one member of
//! every such quorum. It then abstains through the highest reported term, and votes for no log
//! below the reported ones until its own log has caught up.
//!
//! Any minority of the disks may be old or lost. So it needs either the reports of all other voters, or
//! that of a leader and of enough voters that have passed this check themselves.
//!
//! A report request also makes its receiver discard this replica's earlier responses. During a
//! transfer, a replica that is not asked can lead or campaign, and could still complete a quorum with
//! such a response. The voters then first enter a higher term, and report again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_model::{NodeId, ReplicaId};

use super::{Election, HardState, Raft};
use crate::{Body, Configuration, LogId, Member, Report, configuration::is_majority};

const POLL_INTERVAL_TICKS: u32 = 4;
/// Exceeds the number of consecutive campaigns in which a candidate wins the pre-vote, and no
/// reporter receives its vote request: at one campaign per tick, they would take years.
const TERM_GAP: u64 = 1 << 32;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Recovery {
    /// The term and the latest report of each replica that has answered since this start.
    reports: BTreeMap<Member, (u64, Report)>,
    /// The term and the last id of each replica whose node has answered on its behalf.
    stored_logs: BTreeMap<Member, (u64, LogId)>,
    waived_nodes: BTreeSet<NodeId>,
    /// Once set, reports of lower terms only name the voters to ask.
    min_report_term: Option<u64>,
    /// The waivers rely on the reports of these replicas, even if a decision removes them.
    required_ids: BTreeSet<ReplicaId>,
    ignores_passive_logs: bool,
    /// Any log that ends at or above this id has every committed entry that this replica may have
    /// forgotten. `None` while reports are missing.
    vote_floor: Option<LogId>,
    tick_count: u32,
}

impl Recovery {
    pub fn new(vote_floor: Option<LogId>) -> Self {
        Self {
            vote_floor,
            ..Self::default()
        }
    }

    fn has_report(&self, member: Member) -> bool {
        (self.reports.get(&member)).is_some_and(|(term, _)| Some(*term) >= self.min_report_term)
    }

    /// Whether `voter` has reported a term that is at least that of each quorum which it has joined.
    fn has_active_report(&self, voter: Member) -> bool {
        self.has_report(voter) && !self.reports[&voter].1.is_passive()
    }

    fn lacks_report(&self, voter: Member) -> bool {
        !self.has_report(voter) && !self.waived_nodes.contains(&voter.node_id)
    }
}

impl Raft {
    /// Returns whether the replica neither votes, accepts entries nor confirms reads.
    pub fn is_recovering(&self) -> bool {
        self.recovery
            .as_ref()
            .is_some_and(|recovery| recovery.vote_floor.is_none())
    }

    /// Returns whether this voter has passed the check, and the other live voters are no quorum.
    pub fn is_required_voter(&self) -> bool {
        !self.is_recovering()
            && self.configuration.has_voter(self.member)
            && !(self.configuration).is_quorum(|voter| voter != self.member && self.is_live(voter))
    }

    /// Returns the least last id that this replica votes for, besides its own. It is `None` while
    /// the replica is recovering, and the default id once its log has caught up.
    pub fn get_vote_floor(&self) -> Option<LogId> {
        self.recovery
            .as_ref()
            .map_or(Some(LogId::default()), |recovery| recovery.vote_floor)
    }

    /// Returns the voters that can block the recovery: those that are down or have not reported.
    /// A sole voter has nobody to ask, and awaits itself.
    pub fn list_awaited_voters(&self) -> Vec<Member> {
        let Some(recovery) = &self.recovery else {
            return Vec::new();
        };
        let configuration = self.get_newest_configuration();
        configuration
            .list_voters()
            .filter(|voter| self.is_report_required(configuration, *voter))
            .filter(|voter| !self.is_live(*voter) || !recovery.has_report(*voter))
            .collect()
    }

    /// Returns the other voters that keep this replica passive, or from voting for any live log.
    pub fn list_blocking_voters(&self) -> Vec<Member> {
        let Some(recovery) = &self.recovery else {
            return Vec::new();
        };
        let (can_vote, is_restriction_insufficient) =
            (self.can_vote(recovery), self.is_blocked_by_former_voter());
        let mut voters = self.list_awaited_voters();
        voters.retain(|voter| {
            *voter != self.member
                && match self.is_recovering() {
                    true => recovery.lacks_report(*voter),
                    false => {
                        is_restriction_insufficient
                            || (!can_vote && !recovery.waived_nodes.contains(&voter.node_id))
                    }
                }
        });
        voters
    }

    fn can_vote(&self, recovery: &Recovery) -> bool {
        self.get_leader().is_some()
            || (recovery.reports.iter()).any(|(member, (_, report))| {
                // A learner cannot be elected.
                report.configuration.has_voter(*member)
                    && self.is_live(*member)
                    && self.is_above_vote_floor(report.last_id)
            })
    }

    /// Returns whether no live voter reaches the vote floor, but a required replica that a decision
    /// has removed does. No leader can supply its last entries, which may have committed.
    pub fn is_blocked_by_former_voter(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| {
            !self.can_vote(recovery)
                && (recovery.reports.iter()).any(|(member, (_, report))| {
                    recovery.required_ids.contains(&member.replica_id)
                        && !self.get_newest_configuration().has_voter(*member)
                        && self.is_above_vote_floor(report.last_id)
                })
        })
    }

    /// Counts the stored log of `voter` as its report, if a known log is at least as up to date and
    /// so has the newest configuration. The caller has established that no voter is unknown: a
    /// replica that has handed over to a successor stores no log.
    pub fn accept_stored_log(&mut self, voter: Member) {
        let configuration = Arc::new(self.get_newest_configuration().clone());
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        let known_ids = recovery.reports.values().map(|(_, report)| report.last_id);
        if let Some(&(term, last_id)) = recovery.stored_logs.get(&voter)
            && !recovery.has_report(voter)
            && last_id <= known_ids.fold(self.log.get_last_id(), LogId::max)
        {
            let report = Report {
                last_id,
                leader_commit_id: Report::PASSIVE_MARKER,
                configuration,
            };
            // A replica that is not running responds to no leader of an earlier term.
            let term = term.max(recovery.min_report_term.unwrap_or(0));
            recovery.reports.insert(voter, (term, report));
        }
    }

    /// Returns the replicas that have reported since this start.
    pub fn list_reported_replicas(&self) -> BTreeSet<ReplicaId> {
        (self.recovery.iter())
            .flat_map(|recovery| (recovery.reports.keys()).filter(|key| recovery.has_report(**key)))
            .map(|member| member.replica_id)
            .collect()
    }

    /// Ends all waivers. Later ones rely on the reports of `required_ids`.
    pub fn reset_waivers(&mut self, required_ids: BTreeSet<ReplicaId>) {
        if let Some(recovery) = &mut self.recovery {
            recovery.waived_nodes.clear();
            recovery.required_ids = required_ids;
            recovery.ignores_passive_logs = false;
        }
    }

    /// Recovers without `node_id`, as [`crate::list_waived_voters`] allows.
    pub fn waive_node(&mut self, node_id: NodeId) {
        if let Some(recovery) = &mut self.recovery {
            recovery.waived_nodes.insert(node_id);
        }
    }

    /// Omits the logs of passive voters from the vote floor, until the waivers are reset. Those voters
    /// cannot be elected, and may wait for a leader. The disk must be known to be current.
    pub fn ignore_passive_logs(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.ignores_passive_logs = true;
        }
    }

    pub(super) fn is_above_vote_floor(&self, last_id: LogId) -> bool {
        self.get_vote_floor().is_some_and(|floor| last_id >= floor)
    }

    /// Also announces this replica, so that a leader or a candidate contacts it at once.
    pub(super) fn request_reports(&mut self) {
        let reporters = self
            .recovery
            .iter()
            .flat_map(|recovery| recovery.reports.keys().copied());
        let mut members: BTreeSet<_> = self
            .get_newest_configuration()
            .list_voters()
            .chain(reporters)
            .collect();
        members.remove(&self.member);
        members
            .into_iter()
            .for_each(|member| self.request_report(member));
    }

    pub(super) fn request_report(&mut self, member: Member) {
        let report = (self.recovery.as_ref()).and_then(|recovery| recovery.reports.get(&member));
        if self.is_recovering() && report.is_some_and(|(term, _)| *term < self.get_term()) {
            // Unlike the request, this makes the receiver adopt the term, also in release 0.1.0.
            self.send_message(member, Body::Resign);
        }
        self.send_message(member, Body::ReportRequest { nonce: self.nonce });
    }

    /// The replica itself asks only the voters, and the replicas that have reported before.
    pub fn request_missing_report(&mut self, member: Member) {
        if self
            .recovery
            .as_ref()
            .is_some_and(|recovery| !recovery.has_report(member))
        {
            self.request_report(member);
        }
    }

    pub(super) fn handle_report_request(&mut self, from: Member, nonce: u64) {
        self.clear_leader(from);
        // From here on, no entry above the reported commit id commits on an earlier acknowledgement.
        if let Some(progress) = self.find_progress(from) {
            progress.restart_probing();
        }
        let is_established_leader = self.is_leader() && self.has_committed_in_term();
        let report = Report {
            last_id: self.log.get_last_id(),
            leader_commit_id: match self.is_recovering() {
                true => Report::PASSIVE_MARKER,
                false => is_established_leader.then(|| self.log.get_commit_id()),
            },
            configuration: self.configuration.clone(),
        };
        self.send_message(from, Body::Report { nonce, report });
        self.request_missing_report(from);
        self.repeat_requests_to_node(from.node_id);
    }

    pub(super) fn handle_report(&mut self, from: Member, term: u64, report: Report) {
        if term >= self.get_term() && report.get_leader_commit_id().is_none() {
            self.clear_leader(from);
        }
        if let Some(recovery) = &mut self.recovery
            && (Some(term) >= recovery.min_report_term || !recovery.has_report(from))
        {
            recovery.reports.insert(from, (term, report));
        }
    }

    pub(super) fn handle_stored_log(&mut self, from: Member, term: u64, last_id: LogId) {
        if let Some(recovery) = &mut self.recovery {
            recovery.stored_logs.insert(from, (term, last_id));
        }
    }

    /// Polling continues below the floor, because a reporter can crash and lose the unsynced
    /// entries that define it.
    pub(super) fn tick_recovery(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.tick_count = (recovery.tick_count + 1) % POLL_INTERVAL_TICKS;
            if recovery.tick_count == 0 {
                self.request_reports();
            }
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        if let Some((term, floor)) = self.compute_floors() {
            if self.is_recovering() {
                if self
                    .recovery
                    .iter()
                    .all(|recovery| recovery.min_report_term.is_none())
                    && self.may_non_voter_lead(term)
                {
                    return self.repeat_reports_in_term(term + TERM_GAP);
                }
                self.observe_term(term);
                // A vote for itself, without a candidacy, replaces the possibly forgotten vote.
                let voted_for = self.hard_state.voted_for.or(Some(self.member));
                self.write_hard_state(HardState { term, voted_for });
                self.election = Election::default();
                self.request_reports();
            }
            // Each computed floor is sufficient by itself, so the lowest one holds.
            let recovery = self.recovery.as_mut().expect("floors come from a recovery");
            recovery.vote_floor = Some(
                recovery
                    .vote_floor
                    .map_or(floor, |previous| previous.min(floor)),
            );
        }
        if self.recovery.is_some() && self.is_above_vote_floor(self.log.get_last_id()) {
            self.recovery = None;
        }
    }

    /// Returns whether a replica that is a voter only in a joint configuration may lead `term` or a
    /// later one. A leader of `term` that has committed its configuration excludes that. With two
    /// voters, every quorum has the one that reports.
    fn may_non_voter_lead(&self, term: u64) -> bool {
        let configuration = self.get_newest_configuration();
        let logged = self.log.get_last_configuration();
        let is_committed = |report: &Report, commit_id: LogId| {
            commit_id == report.last_id
                || (*logged.configuration == *configuration
                    && (!self.log.has_uncommitted_configuration()
                        || (logged.id.term == term && logged.id <= commit_id)))
        };
        let mut reports = (self.recovery.iter()).flat_map(|recovery| recovery.reports.values());
        configuration.origin.is_some()
            && !configuration.is_joint()
            && configuration.voters.len() > 2
            && configuration.has_voter(self.member)
            && !reports.any(|(_, report)| {
                *report.configuration == *configuration
                    && (report.get_leader_commit_id())
                        .is_some_and(|id| id.term == term && is_committed(report, id))
            })
    }

    fn repeat_reports_in_term(&mut self, term: u64) {
        self.observe_term(term);
        let recovery = self.recovery.as_mut().expect("the replica is recovering");
        recovery.min_report_term = Some(term);
        self.request_reports();
    }

    /// Returns the highest term and the vote floor, once enough voters have reported.
    fn compute_floors(&self) -> Option<(u64, LogId)> {
        let recovery = self.recovery.as_ref()?;
        let (reports, configuration) = (&recovery.reports, self.get_newest_configuration());
        let is_waived = |voter: Member| recovery.waived_nodes.contains(&voter.node_id);
        let is_missing =
            |voter| self.is_report_required(configuration, voter) && recovery.lacks_report(voter);
        let term = reports
            .values()
            .map(|(term, _)| *term)
            .fold(self.get_term(), u64::max);

        // A lost leader that a decision has removed can never supply the entries that it reported.
        let commit_ids = reports
            .iter()
            .filter(|(member, _)| self.is_live(**member) || configuration.has_voter(**member))
            .filter_map(|(_, (_, report))| report.get_leader_commit_id());
        if let Some(commit_id) = commit_ids.max().filter(|commit_id| commit_id.term == term) {
            // A later term has left no trace if its quorum had only missing voters and those that may
            // have forgotten it: this replica, passive ones and removed ones. Without a missing voter,
            // that takes a majority of old or lost disks.
            let may_have_elected = |voters: &[Member]| {
                voters.iter().any(|voter| is_missing(*voter))
                    && is_majority(voters, |voter| !recovery.has_active_report(voter))
            };
            return (!configuration.list_voter_sets().any(may_have_elected))
                .then_some((term, commit_id));
        }
        if configuration.list_voters().any(is_missing) {
            return None;
        }
        let last_ids = configuration
            .list_voters()
            .filter(|voter| self.is_live(*voter) || !is_waived(*voter))
            .chain(
                (reports.keys().copied())
                    .filter(|member| recovery.required_ids.contains(&member.replica_id)),
            )
            .filter_map(|voter| reports.get(&voter))
            .filter(|(_, report)| !(recovery.ignores_passive_logs && report.is_passive()))
            .map(|(_, report)| report.last_id);
        Some((term, last_ids.max().unwrap_or_default()))
    }

    fn is_report_required(&self, configuration: &Configuration, voter: Member) -> bool {
        voter != self.member || configuration.list_voters().count() == 1
    }

    /// Returns the configuration of the most up-to-date known log.
    pub fn get_newest_configuration(&self) -> &Configuration {
        let reports = self
            .recovery
            .iter()
            .flat_map(|recovery| recovery.reports.values());
        let newest_report = reports
            .map(|(_, report)| report)
            .filter(|report| report.last_id >= self.log.get_last_id())
            .max_by_key(|report| report.last_id);
        self.apply_decision(
            newest_report.map_or(&self.configuration, |report| &report.configuration),
        )
    }
}
