//! The faults of the random schedule.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_raft::{Condition, Entry, LoggedConfiguration, Member, Raft};
use rand::Rng;

use super::{Group, NO_VOTE_FLOOR};
use crate::network::{Stall, TrafficClass};

impl Group {
    /// Stalls the links between the leader's side and the other replicas. Replicas then change sides,
    /// so that their earlier responses remain with a leader or a candidate that hears no later ones.
    pub(super) fn inject_stall(&mut self, member: Member) {
        let Some(stall) = &mut self.network.stall else {
            if self.replicas[&member].raft.is_leader() {
                let peers = self
                    .replicas
                    .keys()
                    .filter(|_| self.random.random_bool(0.3));
                self.network.stall = Some(Stall {
                    leader: member,
                    followers: peers.copied().collect(),
                    is_leader_resigning: self.random.random(),
                    classes: TrafficClass::ALL
                        .into_iter()
                        .filter(|class| self.random.random_bool(class.get_stall_probability()))
                        .collect(),
                });
            }
            return;
        };
        let stalled_leader = stall.leader;
        match self.random.random_range(0..150) {
            0 => self.network.end_stall(),
            1..20 => drop(stall.followers.remove(&member)),
            20..60 if stall.is_leader_resigning => self.step_raft(stalled_leader, |raft| {
                if raft.is_leader() && raft.get_configuration().is_joint() {
                    raft.resign_leadership()
                } else {
                    raft.handle_tick()
                }
            }),
            20..90 => self.start_read(stalled_leader),
            _ => {
                let leader = self.replicas[&member].raft.get_leader();
                if leader.is_some_and(|leader| stall.has_link(leader, member)) {
                    self.step_raft(member, Raft::suspect_leader);
                }
            }
        }
    }

    pub(super) fn inject_fault(&mut self, member: Member) {
        let other_member = self.choose_member();
        match self.random.random_range(0..20) {
            0..2 => self.start_replica(member, self.replicas[&member].disk.clone(), None),
            2..4 => self.network.drop_first_packet(),
            4..6 => self.network.duplicate_first_packet(),
            6..8 => self.isolated_members = BTreeSet::from([member, other_member]),
            8..10 => {
                let mut live_nodes = BTreeSet::clone(&self.all_nodes);
                live_nodes.remove(&other_member.node_id);
                self.step_raft(member, |raft| raft.set_live_nodes(Arc::new(live_nodes)));
            }
            10 => self.step_raft(member, |raft| raft.start_handover(None)),
            11 => {
                let condition = Condition {
                    avoids_leadership: self.random.random(),
                    is_log_full: self.random.random(),
                    ..Condition::default()
                };
                self.step_raft(member, |raft| raft.set_condition(condition));
            }
            12 => self.step_replica(member, |replica| {
                replica.disk.checkpoint = replica.build_checkpoint();
                replica.raft.purge_log(replica.disk.checkpoint.id.index);
            }),
            13..16 => self.swap_disk_image(member),
            _ => {
                self.isolated_members.clear();
                self.report_liveness();
            }
        }
    }

    pub(super) fn refresh_outdated_members(&mut self) {
        let commit_id = self
            .checker
            .committed_entries
            .last()
            .map(|entry| entry.id)
            .unwrap_or_default();
        self.outdated_members.retain(|member| {
            self.replicas.get(member).is_some_and(|replica| {
                replica.raft.get_vote_floor() != NO_VOTE_FLOOR
                    || !replica.disk.has_committed_id(commit_id)
            })
        });
    }

    /// Saves an image of the disk, or restarts from the saved image. As with TCP, the peers see the
    /// connections close, and receive nothing more from the old process.
    fn swap_disk_image(&mut self, member: Member) {
        self.refresh_outdated_members();
        let Some(images) = &mut self.disk_images else {
            return;
        };
        let Some(image) = images.remove(&member) else {
            images.insert(member, self.replicas[&member].disk.clone());
            return;
        };
        // A voter set of one has no other voter to ask. Only the WAL watermarks detect its old disk.
        let later_entries = &self.replicas[&member].entries[image.checkpoint.id.index as usize..];
        let mut configurations = later_entries
            .iter()
            .filter_map(Entry::to_configuration)
            .chain([image.checkpoint.configuration.clone()]);
        let was_sole_voter = configurations.any(|LoggedConfiguration { configuration, .. }| {
            configuration.voters == [member] || configuration.incoming_voters == [member]
        });
        if self.outdated_members.is_empty() && !was_sole_voter {
            self.checker.record_event("old disk");
            self.outdated_members.insert(member);
            self.network.drop_packets_from(member);
            for peer in self
                .replicas
                .keys()
                .copied()
                .filter(|peer| *peer != member)
                .collect::<Vec<_>>()
            {
                self.step_raft(peer, |raft| raft.handle_reconnection(member.node_id));
            }
            self.start_replica(member, image, None);
        }
    }
}
