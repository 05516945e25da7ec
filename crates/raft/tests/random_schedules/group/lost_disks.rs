//! The faults of [`super::FaultMix::LostDisks`].

use std::{collections::BTreeSet, sync::Arc};

use liveshard_raft::{Member, Raft};
use rand::{Rng, seq::IteratorRandom};

use super::Group;

impl Group {
    /// Alternates between a partition in which a majority replaces its leader, and the loss of disks in
    /// that majority. Those of its other replicas that the next partition hides have the only trace of the new term.
    pub(super) fn lose_disks_or_isolate_leader(&mut self) {
        let minority_count = (self.map.voters.len() + self.removed_members.len() - 1) / 2;
        let images = self.disk_images.as_mut().expect("the run has old disks");
        if images.is_empty() {
            images.extend(
                (self.replicas.iter()).map(|(member, replica)| (*member, replica.disk.clone())),
            );
            let leader = (self.replicas.iter())
                .filter(|(_, replica)| replica.raft.is_leader())
                .max_by_key(|(_, replica)| replica.raft.get_term())
                .map(|(member, _)| *member);
            let followers = self
                .replicas
                .keys()
                .copied()
                .filter(|member| Some(*member) != leader);
            let follower_count = self.random.random_range(0..minority_count);
            let followers = followers.choose_multiple(&mut self.random, follower_count);
            return self.replace_partition(followers.into_iter().chain(leader).collect());
        }
        let mut hidden_members = BTreeSet::new();
        for (member, image) in std::mem::take(images) {
            self.refresh_outdated_members();
            let lost_count = self.outdated_members.len() + self.removed_members.len();
            match self.random.random_range(0..20) {
                _ if self.isolated_members.contains(&member) => {}
                0 if lost_count < minority_count => self.remove_voter(member),
                1..14 if lost_count < minority_count => {
                    self.outdated_members.insert(member);
                    self.network.drop_packets_from(member);
                    for peer in self.map.voters.clone() {
                        if !self.isolated_members.contains(&peer) {
                            self.step_raft(peer, |raft| raft.handle_reconnection(member.node_id));
                        }
                    }
                    self.start_replica(member, image, None);
                }
                19 => self.start_replica(member, self.replicas[&member].disk.clone(), None),
                _ => _ = hidden_members.insert(member),
            }
        }
        let (old_count, removed_count) = (self.outdated_members.len(), self.removed_members.len());
        let voter_count = self.map.voters.len() + removed_count;
        (self.checker).record_event(format!(
            "{old_count} old and {removed_count} removed of {voter_count}"
        ));
        self.replace_partition(hidden_members);
    }

    /// Both ends of each restored link see a reconnection, and followers notice the loss of their leader.
    fn replace_partition(&mut self, isolated_members: BTreeSet<Member>) {
        let previous_members = std::mem::replace(&mut self.isolated_members, isolated_members);
        let members = self.map.voters.clone();
        for &member in &members {
            for &peer in &members {
                let is_cut =
                    |side: &BTreeSet<Member>| side.contains(&member) != side.contains(&peer);
                if is_cut(&self.isolated_members) {
                    if self.replicas[&member].raft.get_leader() == Some(peer) {
                        self.step_raft(member, Raft::suspect_leader);
                    }
                } else if is_cut(&previous_members) {
                    self.step_raft(member, |raft| raft.handle_reconnection(peer.node_id));
                }
            }
        }
    }

    fn remove_voter(&mut self, member: Member) {
        self.replicas.remove(&member);
        self.map.voters.retain(|voter| *voter != member);
        self.removed_members.insert(member);
        self.network.drop_packets_from(member);
        Arc::make_mut(&mut self.all_nodes).remove(&member.node_id);
        for peer in self.map.voters.clone() {
            let live_nodes = self.all_nodes.clone();
            self.step_raft(peer, |raft| {
                raft.set_live_nodes(live_nodes);
                raft.waive_node(member.node_id);
            });
        }
    }
}
