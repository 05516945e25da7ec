//! The problems of a `ClusterOverview`, which `liveshard status` and the console both show.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde::Serialize;

use crate::{
    ClusterOverview, DiskWait, MajorityLoss, NodeId, Remedy, ReplicaCondition, ScheduleOverview,
};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Warning {
    pub label: &'static str,
    pub message: String,
    pub advice: Option<String>,
    pub remedy: Option<Remedy>,
}

impl Warning {
    fn new(label: &'static str, message: String) -> Self {
        Self {
            label,
            message,
            advice: None,
            remedy: None,
        }
    }

    fn with_advice(self, advice: &str, remedy: &Option<Remedy>) -> Self {
        Self {
            advice: Some(advice.into()),
            remedy: remedy.clone(),
            ..self
        }
    }

    fn from_loss(label: &'static str, effect: &str, loss: &MajorityLoss) -> Self {
        let peer_ids = loss.unreachable_peer_ids.iter().join(", ");
        Self::new(label, format!("{effect} without peers [{peer_ids}]"))
            .with_advice(&loss.advice, &loss.remedy)
    }

    fn from_disk_wait(wait: &DiskWait) -> Self {
        let cause = match (wait.awaited_peer_id, wait.awaited_address.as_deref()) {
            (None, None) => "have a damaged log".into(),
            (peer_id, address) => format!(
                "need {} at {} to confirm that their disks are current",
                peer_id.map_or("the node".to_owned(), |id| format!("peer {id}")),
                address.unwrap_or("an unknown address")
            ),
        };
        let peer_ids = wait.waiting_peer_ids.iter().join(", ");
        Self::new("Waiting", format!("peers [{peer_ids}] {cause}"))
            .with_advice(&wait.advice, &wait.remedy)
    }
}

impl ClusterOverview {
    /// Returns the peers that support a lower cluster version than another peer.
    pub fn list_outdated_peers(&self) -> Vec<NodeId> {
        let nodes = self.nodes.iter();
        let versions =
            nodes.filter_map(|node| Some((node.peer_id, node.supported_cluster_version?)));
        let max_version = versions.clone().map(|(_, version)| version).max();
        versions
            .filter(|&(_, version)| Some(version) < max_version)
            .map(|(peer_id, _)| peer_id)
            .collect()
    }

    pub fn list_hung_disk_peers(&self) -> Vec<NodeId> {
        (self.nodes.iter())
            .filter(|node| node.is_disk_hung)
            .map(|node| node.peer_id)
            .collect()
    }

    /// Returns the reachable peers that have a replica in each condition other than `Healthy`.
    pub fn group_impaired_peers(&self) -> BTreeMap<ReplicaCondition, BTreeSet<NodeId>> {
        let mut peer_ids = BTreeMap::<_, BTreeSet<_>>::new();
        for replica in (self.shards.iter()).flat_map(|shard| &shard.impaired_replicas) {
            (peer_ids.entry(replica.condition).or_default()).insert(replica.peer_id);
        }
        peer_ids.remove(&ReplicaCondition::Unreachable);
        peer_ids
    }

    /// Returns the number of shards that have each rack as their `critical_rack`.
    pub fn count_rack_dependent_shards(&self) -> BTreeMap<String, usize> {
        let racks = (self.shards.iter()).filter_map(|shard| shard.critical_rack.clone());
        BTreeMap::from_iter(racks.counts())
    }

    /// Omits `placement_problems`, which other commands print too.
    pub fn list_warnings(&self) -> Vec<Warning> {
        let mut warnings = Vec::new();
        let mut add_warning = |label, message| warnings.push(Warning::new(label, message));
        let hung_ids = self.list_hung_disk_peers();
        if !hung_ids.is_empty() {
            add_warning(
                "Hung disks",
                format!("peers {}", hung_ids.iter().join(", ")),
            );
        }
        let full_nodes = self.nodes.iter().filter(|node| node.is_memory_full);
        let full_ids = full_nodes.map(|node| node.peer_id).join(", ");
        if !full_ids.is_empty() {
            let message = format!("full on peers {full_ids}, whose shards refuse new points");
            add_warning("Memory", message);
        }
        for (condition, peer_ids) in self.group_impaired_peers() {
            let (name, peer_ids) = (condition.get_name(), peer_ids.iter().join(", "));
            add_warning("Replicas", format!("{name} on peers {peer_ids}"));
        }
        for conflict in &self.cluster_conflicts {
            add_warning("Conflict", conflict.clone());
        }
        for rack in &self.critical_racks {
            let effect = "stops all writes: the other racks have no node majority";
            add_warning("Racks", format!("a failure of rack `{rack}` {effect}"));
        }
        for (rack, shard_count) in self.count_rack_dependent_shards() {
            let effect = format!(
                "makes {shard_count} shards unavailable, until their replicas are separated"
            );
            add_warning("Racks", format!("a failure of rack `{rack}` {effect}"));
        }
        for problem in (self.backup_schedules.iter()).filter_map(ScheduleOverview::find_problem) {
            add_warning("Archive", problem);
        }
        warnings.extend(self.majority_loss.iter().map(|loss| {
            Warning::from_loss("Writes", "refused, because there is no node majority", loss)
        }));
        warnings.extend(
            (self.quorum_loss.iter()).map(|loss| Warning::from_loss("Quorum", "lost", loss)),
        );
        warnings.extend(self.disk_waits.iter().map(Warning::from_disk_wait));
        warnings
    }
}
