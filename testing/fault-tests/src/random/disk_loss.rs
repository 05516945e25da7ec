//! Old and empty disks. They are injected only where every Raft group keeps an intact majority; any
//! other loss needs an operator who accepts it.

use std::{sync::Arc, time::Duration};

use liveshard_model::{Error, NodeId};
use liveshard_node::Node;
use liveshard_shard_map::{Replica, ShardMap};
use liveshard_simulator::DiskImage;
use tokio::time::sleep;

use super::{COLLECTION_NAME, Run};
use crate::Host;

const LAG_DURATION: Duration = Duration::from_millis(1200);

impl Run {
    /// Restarts `host` with `image` as its disk, or with an empty disk.
    pub(super) async fn replace_disk(&self, host: &Host, image: Option<&DiskImage>) {
        let Some(node_id) = host.find_node_id().filter(|&id| self.is_loss_tolerated(id)) else {
            return;
        };
        tracing::info!(host = host.index, %node_id, is_empty = image.is_none(), "replacing the disk");
        self.monitor.record_disk_loss(node_id);
        let latest_id = self.get_latest_node_id(host);
        self.displaced_node_ids
            .borrow_mut()
            .insert(host.index, latest_id);
        host.machine.cut_power();
        match image {
            Some(image) => host.machine.get_disk().restore_image(image),
            None => host.machine.get_disk().wipe_content(),
        }
        self.cluster.sleep_random_duration(1000).await;
        self.start_stopped_process(host);
    }

    /// Exceeds the id of the process if `host` has the disk of an earlier incarnation.
    pub(super) fn get_latest_node_id(&self, host: &Host) -> NodeId {
        let node_id = host.get_node_id();
        (self.displaced_node_ids.borrow().get(&host.index)).map_or(node_id, |&id| id.max(node_id))
    }

    pub(super) async fn roll_back_disk(&self, host: &Host) {
        let recent_image = host.machine.get_disk().save_image();
        self.cluster.sleep_random_duration(4000).await;
        let image = self.choose_element(&[&recent_image, &self.initial_images[host.index]]);
        self.replace_disk(host, Some(image)).await;
    }

    /// Two of three voters commit writes. Then one of them forgets these writes while the other is
    /// cut off, so that no reachable voter has them.
    pub(super) async fn roll_back_disk_with_lagging_voter(&self) {
        let [lagging_host, rolled_back_host, intact_host] = &self.choose_shard_hosts()[..] else {
            return;
        };
        let image = rolled_back_host.machine.get_disk().save_image();
        self.block_links(self.list_host_links(lagging_host), sleep(LAG_DURATION))
            .await;
        let period = async {
            self.simulation
                .get_network()
                .reset_connections(&lagging_host.machine, &rolled_back_host.machine);
            self.replace_disk(rolled_back_host, Some(&image)).await;
            sleep(LAG_DURATION).await;
        };
        self.block_links(self.list_host_links(intact_host), period)
            .await;
    }

    /// Returns the hosts of a random shard, in random order.
    pub(super) fn choose_shard_hosts(&self) -> Vec<Host> {
        let shard = self.choose_element(&self.cluster.get_collection(COLLECTION_NAME).shards);
        let mut hosts: Vec<_> = shard
            .replicas
            .iter()
            .filter_map(|replica| self.cluster.find_host(replica.node_id))
            .collect();
        hosts.sort_by_cached_key(|_| self.simulation.generate_in_range(0..u32::MAX));
        hosts
    }

    pub(super) fn list_host_links(&self, host: &Host) -> Vec<(usize, usize)> {
        self.list_links(|source, target| source == host.index || target == host.index)
    }

    pub(super) fn is_loss_tolerated(&self, node_id: NodeId) -> bool {
        let map = self.cluster.load_latest_map();
        let mut voter_sets = vec![map.metadata_group.voters.clone()];
        voter_sets.extend(
            map.metadata_group
                .change
                .iter()
                .flat_map(|change| [change.old_voters.clone(), change.compute_new_voters()]),
        );
        voter_sets.extend(map.iter_shards().map(|shard| shard.replicas.clone()));
        voter_sets.extend(map.iter_transfers().flat_map(|transfer| {
            [
                transfer.old_replicas.clone(),
                transfer.compute_new_replicas(),
            ]
        }));
        voter_sets.extend(
            map.restores
                .values()
                .flat_map(|restore| restore.replicas.values().cloned()),
        );
        (voter_sets.iter()).all(|voters| self.has_intact_majority(voters, Some(node_id)))
    }

    pub(super) fn has_intact_majority(
        &self,
        voters: &[Replica],
        next_lost_id: Option<NodeId>,
    ) -> bool {
        let map = self.cluster.load_latest_map();
        let is_lost = |&id: &NodeId| {
            Some(id) == next_lost_id
                || self.unmounted_node_ids.borrow().contains(&id)
                || self.monitor.has_lost_disk(id)
                || map.is_node_removed(id)
        };
        2 * voters
            .iter()
            .map(|voter| voter.node_id)
            .filter(is_lost)
            .count()
            < voters.len()
    }

    /// A collection that is created on fewer than three nodes, after one of them has lost its disk and
    /// before the cluster knows, never has a majority. Only then does the operator act.
    pub(super) async fn recover_shards_founded_on_lost_disks(&self) {
        let lacks_majority = |map: &ShardMap| {
            (map.collections.values())
                .filter(|collection| collection.name != COLLECTION_NAME)
                .flat_map(|collection| &collection.shards)
                .any(|shard| {
                    shard.replicas == shard.founding_replicas
                        && !self.has_intact_majority(&shard.replicas, None)
                })
        };
        // Rebooted metadata voters keep waiting for a node with a lost disk if their map refuses the
        // join of its successor. Five voters must tolerate one such node.
        let map = self.cluster.load_latest_map();
        let lost_count = (map.nodes.keys())
            .filter(|&&id| self.monitor.has_lost_disk(id))
            .count();
        if lacks_majority(&map) && (map.metadata_group.voters.len() < 5 || lost_count > 1) {
            self.run_proposed_remedies().await;
        }
        // A creation with an unknown outcome can commit once the metadata group has a leader again.
        let read_map = async |node: Arc<Node>| match node.get_cluster() {
            Some(cluster) => cluster.read_linearizable_map().await,
            None => Err(Error::Unavailable("the node has not joined".into())),
        };
        if lacks_majority(&*self.cluster.retry_request(read_map).await) {
            self.run_proposed_remedies().await;
        }
    }
}
