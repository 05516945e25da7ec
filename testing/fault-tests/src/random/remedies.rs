//! An operator who runs only the commands that `liveshard status` names. All faults have ended, and
//! each node whose disk is not lost is running.

use std::{path::Path, time::Duration};

use liveshard_history::Write;
use liveshard_model::{
    ClusterOperation, ClusterOverview, NodeId, OperatorService, Result, Service, ShardId,
    TransferId,
};
use tokio::time::sleep;

use super::Run;
use crate::{Host, REBUILD_DELAY};

/// Lets the cluster do all that it does without an operator.
const ROUND_INTERVAL: Duration = REBUILD_DELAY.saturating_mul(2);
/// Exceeds one command for each node, each shard and the metadata group.
const MAX_ROUND_COUNT: usize = 40;

impl Run {
    /// Returns once a member serves. Panics if the status hides an outage or names no remedy for it, or
    /// if the remedies do not end it.
    pub(super) async fn run_proposed_remedies(&self) {
        for _ in 0..MAX_ROUND_COUNT {
            sleep(ROUND_INTERVAL).await;
            let mut hosts = self.cluster.list_running_hosts();
            hosts.retain(|host| self.has_intact_disk(host));
            let host = self.choose_element(&hosts);
            let service = self.probe_service(&host).await;
            let overview = host.run_request(async |node| node.get_overview().await);
            let mut overview = overview.await.expect("a member has an overview");
            if overview.is_available() {
                // The outage may have ended in between.
                if service.is_err()
                    && let Err(error) = self.probe_service(&host).await
                {
                    panic!("the status hides `{error}`: {overview:?}");
                }
                return;
            }
            let commands = overview
                .iter_remedies_mut()
                .map(|remedy| remedy.command.clone());
            let command = match self.scenario.runs_first_remedy {
                true => Vec::from_iter(commands).into_iter().next(),
                false => self.cluster.choose_item(commands),
            };
            let command =
                command.unwrap_or_else(|| panic!("the status names no remedy: {overview:?}"));
            let result = self.run_remedy(&host, &overview, &command).await;
            tracing::info!(host = host.index, command, ?result, "ran a remedy");
        }
        panic!("the remedies have not ended the outage after {MAX_ROUND_COUNT} commands");
    }

    fn has_intact_disk(&self, host: &Host) -> bool {
        host.find_node_id()
            .is_some_and(|id| !self.monitor.has_lost_disk(id))
    }

    async fn probe_service(&self, host: &Host) -> Result<()> {
        self.workload.count_keys(host, None).await?;
        let write = Write::Upsert(self.workload.allocate_write_id());
        self.workload.write_keys(host, &[0], write).await.map(drop)
    }

    async fn run_remedy(
        &self,
        host: &Host,
        overview: &ClusterOverview,
        command: &str,
    ) -> Result<()> {
        let waiting_hosts = (overview.disk_waits.iter())
            .filter(|wait| wait.remedy.iter().any(|remedy| remedy.command == command))
            .flat_map(|wait| &wait.waiting_peer_ids)
            .filter_map(|&node_id| self.cluster.find_host(node_id));
        let parse_lost_id = |text: &str| {
            let node_id = NodeId(text.parse().unwrap());
            assert!(
                self.monitor.has_lost_disk(node_id),
                "`{command}` names an intact node"
            );
            node_id
        };
        match Vec::from_iter(command.split(' '))[..] {
            ["liveshard", "remove", node_id, "--force"] => {
                let node_id = parse_lost_id(node_id);
                host.run_request(async move |node| node.remove_node(node_id, true).await)
                    .await
            }
            ["liveshard", "recover", "without-peer", node_id] => {
                let node_id = parse_lost_id(node_id);
                host.run_request(async move |node| node.recover_without_node(node_id, true).await)
                    .await
            }
            ["liveshard", "recover", "metadata"] => {
                host.run_request(async |node| node.recover_metadata(true).await.map(drop))
                    .await
            }
            ["liveshard", "recover", "shard", name, shard_id] => {
                let (name, shard_id) = (name.to_owned(), ShardId(shard_id.parse().unwrap()));
                let shard = &self.cluster.get_collection(&name).shards[shard_id.0 as usize];
                assert!(
                    !self.has_intact_majority(&shard.replicas, None),
                    "`{command}` names a shard with an intact majority"
                );
                let recovery = host.run_request(async move |node| {
                    node.recover_shard(&name, shard_id, None, true)
                        .await
                        .map(drop)
                });
                self.monitor.run_shard_recovery(shard.key, recovery).await
            }
            ["liveshard", "serve", "--join", addresses] => {
                for host in waiting_hosts.filter(|host| self.has_intact_disk(host)) {
                    host.update_options(|options| {
                        options.cluster.join_addresses =
                            addresses.split(',').map(Into::into).collect();
                    });
                    host.restart_process();
                }
                Ok(())
            }
            ["liveshard", "transfers", "cancel", transfer_id] => {
                let operation = ClusterOperation::CancelTransfers {
                    transfer_ids: [TransferId(transfer_id.parse().unwrap())].into(),
                };
                host.run_request(async |node| node.run_operation(operation, false).await.map(drop))
                    .await
            }
            ["rm", path] => {
                for host in waiting_hosts {
                    let (runtime, path) = (host.machine.get_runtime(), Path::new(path).to_owned());
                    host.run_request(async move |_| {
                        Ok(runtime.get_disk().remove_file(&path).await?)
                    })
                    .await?;
                }
                Ok(())
            }
            _ => panic!("`{command}` is not a known remedy"),
        }
    }
}
