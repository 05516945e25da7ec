//! Stalls of a part of the traffic between two hosts. Unless heartbeats are affected, no failure
//! detector reports them, so a leader keeps its role and the responses that it has received.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use liveshard_runtime::Failpoint;
use liveshard_shard_map::{Replica, Shard};
use liveshard_transport::{TrafficClass, parse_traffic_class};
use tokio::time::sleep;

use super::{COLLECTION_NAME, Run, operator::Operation, partitions::Link};
use crate::Host;

const TRAFFIC_CLASSES: [TrafficClass; 5] = [
    TrafficClass::Control,
    TrafficClass::Replication,
    TrafficClass::Query,
    TrafficClass::Bulk,
    TrafficClass::Transfer,
];
/// The longest time until the replicas of a group notice that it has stalled.
const MAX_DETECTION_DELAY_MS: u64 = 3000;
/// About the duration of a transfer without faults.
const MAX_START_DELAY_MS: u64 = 100;

impl Run {
    pub(super) async fn stall_random_class(&self, host: &Host) {
        let class = self.choose_element(&TRAFFIC_CLASSES);
        self.stall_class(self.choose_links(host), class).await;
    }

    /// Stalls a shard between its leader and the other voters, preferably during a transfer. The
    /// transfer's target follows the leader at first, and then its successor.
    pub(super) async fn stall_group(&self) {
        let result = self.run_operation(Operation::Move).await;
        tracing::info!(?result, "requested a move before the stall");
        self.sleep_uniform_duration(MAX_START_DELAY_MS).await;
        let shards = &self.cluster.get_collection(COLLECTION_NAME).shards;
        let transferring_shards = shards.iter().filter(|shard| shard.transfer.is_some());
        let shard = self
            .cluster
            .choose_item(transferring_shards)
            .unwrap_or(&shards[0]);
        let Some(leader) = shard.iter_members().find(|member| {
            let replica = self
                .cluster
                .find_host(member.node_id)
                .and_then(|host| host.find_replica(shard.key));
            replica.is_some_and(|replica| replica.get_group().get_status().is_leader)
        }) else {
            return;
        };
        let target = shard.transfer.as_ref().and_then(|transfer| transfer.added);
        let failpoints =
            self.hold_messages(shard, |member| member == leader || Some(member) == target);
        self.sleep_uniform_duration(MAX_DETECTION_DELAY_MS).await;
        drop(failpoints);
        let _failpoints = self.hold_messages(shard, |member| member == leader);
        // The target's latest answers to the leader's reads then stay those of the old term.
        let is_on_host = |member: Replica, index| {
            self.cluster.get_host(index).find_node_id() == Some(member.node_id)
        };
        let links = self.list_links(|from, to| {
            target.is_some_and(|target| is_on_host(target, from)) && is_on_host(leader, to)
        });
        tokio::join!(
            self.stall_class(links, TrafficClass::Query),
            self.sleep_uniform_duration(2 * MAX_DETECTION_DELAY_MS),
        );
    }

    /// Each link resumes at its own time.
    async fn stall_class(&self, links: Vec<Link>, class: TrafficClass) {
        let (network, hosts) = (self.simulation.get_network(), self.cluster.list_hosts());
        tracing::info!(?links, ?class, "stalling");
        join_all(links.into_iter().map(|(source, target)| {
            network.stall_connections(
                &hosts[source].machine,
                &hosts[target].machine,
                move |frame| parse_traffic_class(frame) == Some(class),
                self.sleep_fault_duration(),
            )
        }))
        .await;
    }

    /// Holds the messages between the members of `shard` that satisfy `is_included` and the others.
    fn hold_messages(
        &self,
        shard: &Shard,
        is_included: impl Fn(Replica) -> bool,
    ) -> Vec<Failpoint> {
        let members = shard.iter_members().collect_vec();
        let pairs = members.iter().cartesian_product(&members);
        pairs
            .filter(|(from, to)| is_included(**from) != is_included(**to))
            .filter_map(|(from, to)| {
                let name = format!("replication.send.{}.{}", from.replica_id, to.node_id);
                let machine = self.cluster.find_host(from.node_id)?.machine;
                let failpoints = machine.get_failpoints();
                tracing::info!(name, "stalling");
                (!failpoints.is_held(&name)).then(|| failpoints.hold_failpoint(&name))
            })
            .collect()
    }

    async fn sleep_uniform_duration(&self, max_duration_ms: u64) {
        sleep(Duration::from_millis(
            self.simulation.generate_in_range(0..=max_duration_ms),
        ))
        .await;
    }
}
