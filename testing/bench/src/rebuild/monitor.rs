//! Polls the placement of replicas, records the transfers, and injects the transfer fault.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use liveshard_load_generator::admin::{AdminClient, POLL_INTERVAL, Transfer, list_placements};
use liveshard_load_generator::changes::CollectionChanger;

use super::alternation::TransferAlternation;
use super::options::{Fault, RebuildOptions, TransferFault};
use crate::deployment::Deployment;
use crate::options::System;
use crate::qdrant;

pub const DISK_SLOWDOWN_FACTOR: u32 = 10;
/// Progress reports lag, so above this share the target may already be loading the replica's index.
const MAX_STAGING_SHARE: f64 = 0.75;

/// The transfers to one node.
#[derive(Default)]
pub struct TargetHistory {
    pub replica_bytes_by_shard: BTreeMap<u32, u64>,
    /// The time during which the node had at least one transfer.
    pub transfer_duration: Duration,
    /// The resident set size at each poll, until the first replica is nearly staged.
    pub resident_bytes: Vec<u64>,
    pub has_slowed_disk: bool,
    has_staged_replica: bool,
}

pub struct RebuildMonitor<'a> {
    options: &'a RebuildOptions,
    pub changer: &'a CollectionChanger,
    status: &'a RefCell<String>,
    /// By node index.
    peer_ids: Vec<u64>,
    /// The peers whose replicas do not count toward redundancy.
    excluded_peer_ids: Vec<u64>,
    failed_node_indexes: Vec<usize>,
    /// When the previous poll began, and the shards that had a transfer.
    previous_poll: Option<(Instant, BTreeSet<u32>)>,
    pub first_transfer_at: Option<Instant>,
    pub pending_fault: Option<TransferFault>,
    /// By node index.
    pub targets: BTreeMap<usize, TargetHistory>,
    /// Intervals in which a transfer ended.
    pub cutover_intervals: Vec<Range<Instant>>,
    pub alternation: TransferAlternation,
    pub max_transfer_count: usize,
}

impl<'a> RebuildMonitor<'a> {
    pub async fn new(
        options: &'a RebuildOptions,
        deployment: &Deployment,
        changer: &'a CollectionChanger,
        status: &'a RefCell<String>,
    ) -> Result<Self> {
        let placements = list_placements(&deployment.admins).await?;
        Ok(Self {
            options,
            changer,
            status,
            peer_ids: placements
                .iter()
                .map(|placement| placement.peer_id)
                .collect(),
            excluded_peer_ids: Vec::new(),
            failed_node_indexes: Vec::new(),
            previous_poll: None,
            first_transfer_at: None,
            pending_fault: options.transfer_fault,
            targets: BTreeMap::new(),
            cutover_intervals: Vec::new(),
            alternation: TransferAlternation::default(),
            max_transfer_count: 0,
        })
    }

    /// Stops counting the node's replicas toward redundancy, and returns its peer id.
    pub fn exclude_replicas(&mut self, node_index: usize) -> u64 {
        self.excluded_peer_ids.push(self.peer_ids[node_index]);
        self.peer_ids[node_index]
    }

    pub async fn exclude_failed_node(&mut self, node_index: usize) {
        self.changer.live_admins.lock().await.remove(&node_index);
        self.failed_node_indexes.push(node_index);
        self.exclude_replicas(node_index);
    }

    pub async fn kill_node(&mut self, deployment: &mut Deployment, node_index: usize) {
        self.exclude_failed_node(node_index).await;
        eprintln!("Killing node {node_index} with SIGKILL");
        deployment.get_node_mut(node_index).kill_process();
    }

    pub async fn wait_for_redundancy(&mut self, deployment: &mut Deployment) -> Result<()> {
        self.poll_until(deployment, |is_redundant| is_redundant)
            .await
    }

    /// Polls until `is_done` accepts the result of a poll: whether the collection has full
    /// redundancy and no transfer.
    pub async fn poll_until(
        &mut self,
        deployment: &mut Deployment,
        is_done: fn(bool) -> bool,
    ) -> Result<()> {
        let rebuild_at = Instant::now() + self.options.rebuild_delay;
        loop {
            deployment.check_processes()?;
            match self.poll_redundancy(deployment, rebuild_at).await {
                Ok(is_redundant) if is_done(is_redundant) => return Ok(()),
                Ok(_) => {}
                Err(error) => eprintln!("{error:#}"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll_redundancy(
        &mut self,
        deployment: &mut Deployment,
        rebuild_at: Instant,
    ) -> Result<bool> {
        let common = &self.options.common;
        let replication_factor = common.collection.replication_factor.get();
        let live_index =
            (0..self.peer_ids.len()).find(|index| !self.failed_node_indexes.contains(index));
        let admin = &deployment.admins[live_index.expect("a node survives")].clone();
        let polled_at = Instant::now();
        let placement = admin.get_placement().await?;
        let transfers = &placement.shard_transfers;
        self.record_transfers(deployment, transfers, polled_at)?;
        if let Some(transfer) = transfers.first() {
            self.changer.work_started.notify_one();
            if self.first_transfer_at.get_or_insert(polled_at).elapsed()
                >= self.options.transfer_fault_delay
            {
                self.inject_transfer_fault(deployment, admin, transfer)
                    .await?;
            }
        }
        // The placement does not show the restore of another collection.
        let has_started =
            self.first_transfer_at.is_some() || self.options.fault == Fault::RestoreBackup;
        if self.options.has_alternation && has_started {
            self.alternation.switch_if_due(admin).await?;
        }

        let missing_count =
            placement.count_missing_replicas(&common.collection, &self.excluded_peer_ids);
        self.status
            .replace(placement.format_progress(missing_count));
        if common.deployment.system == System::Qdrant && polled_at >= rebuild_at {
            qdrant::advance_repair(
                admin,
                &placement,
                &self.excluded_peer_ids,
                replication_factor,
            )
            .await?;
        }
        Ok(missing_count == 0 && transfers.is_empty())
    }

    fn record_transfers(
        &mut self,
        deployment: &mut Deployment,
        transfers: &[Transfer],
        polled_at: Instant,
    ) -> Result<()> {
        let running = transfers.iter().filter(|transfer| !transfer.is_queued());
        let shard_ids: BTreeSet<_> = running.clone().map(|transfer| transfer.shard_id).collect();
        self.max_transfer_count = self.max_transfer_count.max(shard_ids.len());
        let (previous_at, previous_ids) =
            (self.previous_poll.replace((polled_at, shard_ids.clone())))
                .unwrap_or((polled_at, BTreeSet::new()));
        if !previous_ids.is_subset(&shard_ids) {
            self.cutover_intervals
                .push(previous_at - POLL_INTERVAL..Instant::now());
        }
        for (peer_id, transfers) in running.into_group_map_by(|transfer| transfer.to) {
            let node_index = self.get_node_index(peer_id);
            let target = self.targets.entry(node_index).or_default();
            target.transfer_duration += polled_at - previous_at;
            for transfer in transfers {
                let replica_bytes = target
                    .replica_bytes_by_shard
                    .entry(transfer.shard_id)
                    .or_default();
                *replica_bytes = transfer.total_bytes.max(*replica_bytes);
                target.has_staged_replica |=
                    transfer.staged_bytes as f64 > MAX_STAGING_SHARE * transfer.total_bytes as f64;
            }
            if !target.has_staged_replica
                && let Some(process) = deployment.get_node_mut(node_index).get_process()
            {
                target
                    .resident_bytes
                    .push(process.read_resource_usage()?.resident_bytes);
            }
        }
        self.targets
            .retain(|index, _| !self.failed_node_indexes.contains(index));
        Ok(())
    }

    async fn inject_transfer_fault(
        &mut self,
        deployment: &mut Deployment,
        admin: &AdminClient,
        transfer: &Transfer,
    ) -> Result<()> {
        let Some(fault) = self.pending_fault else {
            return Ok(());
        };
        let node_index = self.get_node_index(match fault {
            TransferFault::KillSource | TransferFault::SlowSource => transfer.from,
            TransferFault::KillTarget | TransferFault::SlowTarget => transfer.to,
            TransferFault::KillMetadataLeader => admin.get_metadata_leader_id().await?,
        });
        if matches!(fault, TransferFault::SlowSource | TransferFault::SlowTarget) {
            eprintln!("Making the disk of node {node_index} {DISK_SLOWDOWN_FACTOR} times slower");
            deployment.slow_disk(node_index, DISK_SLOWDOWN_FACTOR);
            self.targets
                .entry(node_index)
                .and_modify(|target| target.has_slowed_disk = true);
        } else {
            self.kill_node(deployment, node_index).await;
        }
        self.pending_fault = None;
        Ok(())
    }

    fn get_node_index(&self, peer_id: u64) -> usize {
        let index = self.peer_ids.iter().position(|&id| id == peer_id);
        index.expect("peers do not change their ids")
    }
}
