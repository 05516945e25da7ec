//! Network faults.

use itertools::Itertools;

use super::{Run, faults::NORMAL_LATENCY_MS};
use crate::{Host, checkers::check_minority_refuses_writes};

/// The indexes of the source and the target host.
pub(super) type Link = (usize, usize);

impl Run {
    pub(super) fn list_links(&self, is_included: impl Fn(usize, usize) -> bool) -> Vec<Link> {
        let indexes = 0..self.scenario.host_count;
        let links = indexes.clone().cartesian_product(indexes);
        links
            .filter(|&(source, target)| source != target && is_included(source, target))
            .collect()
    }

    /// Returns the links from `host`, those to `host`, or arbitrary ones.
    pub(super) fn choose_links(&self, host: &Host) -> Vec<Link> {
        match self.simulation.generate_in_range(0..3) {
            0 => self.list_links(|source, _| source == host.index),
            1 => self.list_links(|_, target| target == host.index),
            _ => self.list_links(|_, _| self.simulation.generate_bool(0.25)),
        }
    }

    /// Blocks `links` until `period` completes. A link stays blocked while another fault blocks it.
    pub(super) async fn block_links(&self, links: Vec<Link>, period: impl Future<Output = ()>) {
        let (network, hosts) = (self.simulation.get_network(), self.cluster.list_hosts());
        tracing::info!(?links, "blocking");
        for &(source, target) in &links {
            *self
                .link_block_counts
                .borrow_mut()
                .entry((source, target))
                .or_default() += 1;
            network.block_link(&hosts[source].machine, &hosts[target].machine);
        }
        period.await;
        for (source, target) in links {
            let mut counts = self.link_block_counts.borrow_mut();
            let count = counts.entry((source, target)).or_default();
            *count -= 1;
            if *count == 0 {
                network.unblock_link(&hosts[source].machine, &hosts[target].machine);
            }
        }
    }

    pub(super) async fn split_network(&self) {
        let hosts = (0..self.scenario.host_count / 2).map(|_| self.cluster.choose_host());
        let hosts = hosts.unique_by(|host| host.index).collect_vec();
        let is_included = |index| hosts.iter().any(|host| host.index == index);
        let period = async {
            if self.simulation.generate_bool(0.5) {
                check_minority_refuses_writes(&self.cluster, &self.workload, &hosts).await;
            }
            self.sleep_fault_duration().await;
        };
        self.block_links(
            self.list_links(|source, target| is_included(source) != is_included(target)),
            period,
        )
        .await;
    }

    pub(super) async fn delay_messages(&self, host: &Host) {
        let (links, hosts) = (self.choose_links(host), self.cluster.list_hosts());
        let set_latency = |latency_ms: std::ops::RangeInclusive<u64>| {
            for &(source, target) in &links {
                self.simulation.get_network().set_link_latency_ms(
                    &hosts[source].machine,
                    &hosts[target].machine,
                    latency_ms.clone(),
                );
            }
        };
        set_latency(0..=self.choose_element(&[30, 300, 1500]));
        self.sleep_fault_duration().await;
        set_latency(NORMAL_LATENCY_MS);
    }

    pub(super) async fn reset_connections(&self, host: &Host) {
        for _ in 0..self.simulation.generate_in_range(1..60) {
            self.simulation
                .get_network()
                .reset_connections(&host.machine, &self.cluster.choose_host().machine);
            self.cluster.sleep_random_duration(100).await;
        }
    }
}
