//! Stages a checkpoint from the shard's other replicas, and defines the retry policy of installs.

use std::{sync::Arc, time::Duration};

use liveshard_model::{ClusterVersion, Error, NodeId, Result, SpaceLevel, compute_reserve_bytes};
use liveshard_runtime::{Backoff, MemoryCharge, SpacePurpose};

use liveshard_shard_map::{ShardMap, Transfer};
use liveshard_storage::{Manifest, SpaceClaim, StoredCodebook};
use tokio::time::{Instant, sleep};

use crate::{
    archive_wait::wait_for_archive,
    codebooks::copy_codebooks,
    context::Context,
    peer::{PeerCheckpoint, Target, is_source_throttled},
    snapshot_sources::prepend_seed,
    staging::Staging,
    stalls::request_abort,
};

/// A transfer is aborted after this many errors other than `Error::Unavailable`, with no progress
/// between them.
const MAX_FAILURE_COUNT: u32 = 6;
/// A transfer is aborted once its sources have been unavailable for this long without progress.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(600);
/// `MAX_FAILURE_COUNT` failures abort a transfer only if they span this time.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(6);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Installer {
    context: Arc<Context>,
    target: Target,
    staging: Arc<Staging>,
    /// Keeps the codebooks of the staged manifest until the replica references them.
    codebooks: Vec<Arc<StoredCodebook>>,
    /// Keeps new points and other transfers from the memory that the staged manifest needs.
    point_memory: Option<MemoryCharge>,
    /// Selects the source of the next manifest.
    attempt_count: usize,
    /// The source of a copy that ended through no fault of it. Only its next checkpoint has the same
    /// row and index files.
    resumed_source_id: Option<NodeId>,
    /// By how much the latest manifest exceeds the files of the running replica, if one was running.
    growth_bytes: Option<u64>,
    /// Held by a voter from a checkpoint that did not fit until it has caught up.
    space_claim: Option<SpaceClaim>,
    failure_count: u32,
    backoff: Backoff,
    /// The fewest bytes that a failed attempt has left to stage.
    min_missing_bytes: u64,
    /// When the sources became unavailable, and the copied byte count at that time.
    outage: Option<(Instant, u64)>,
}

/// Returns the running transfer that adds `target`.
pub(crate) fn find_running_transfer(map: &ShardMap, target: Target) -> Option<&Transfer> {
    let transfer = map.get_shard(target.global_shard_id)?.transfer.as_ref()?;
    (transfer.is_running() && transfer.added?.replica_id == target.replica_id).then_some(transfer)
}

impl Installer {
    pub fn new(context: Arc<Context>, target: Target, staging: Arc<Staging>) -> Self {
        Self {
            context,
            target,
            staging,
            codebooks: Vec::new(),
            point_memory: None,
            attempt_count: 0,
            resumed_source_id: None,
            growth_bytes: None,
            space_claim: None,
            failure_count: 0,
            backoff: Backoff::for_bulk_io().with_timeout(FAILURE_TIMEOUT),
            min_missing_bytes: u64::MAX,
            outage: None,
        }
    }

    pub fn get_target(&self) -> Target {
        self.target
    }

    pub fn is_transfer_target(&self) -> bool {
        find_running_transfer(&self.context.cluster.load_map(), self.target).is_some()
    }

    /// The `transfer_id` field of log records.
    fn find_transfer_id(&self) -> Option<u64> {
        Some(
            find_running_transfer(&self.context.cluster.load_map(), self.target)?
                .id
                .0,
        )
    }

    /// Makes one attempt to stage a checkpoint at `min_log_index` or later. Cancel safe.
    pub async fn stage_checkpoint(&mut self, min_log_index: u64) -> Result<Manifest> {
        let context = self.context.clone();
        let _permit = match self.is_transfer_target() {
            true => None,
            false => Some(context.reinstall_permits.acquire().await),
        };
        // A learner that has missed the log would need as long to verify its files as to copy them.
        let is_behind =
            (context.find_replica(self.target.global_shard_id)).is_some_and(|replica| {
                replica
                    .get_group()
                    .get_status()
                    .required_checkpoint_index
                    .is_some()
            });
        if !(is_behind && self.is_transfer_target()) {
            self.staging.clear_verified_files();
        }
        self.attempt_count += 1;
        self.adopt_requeued_files().await?;
        let target = self.target;
        let is_suspended = |map: &ShardMap| {
            find_running_transfer(map, target)
                .is_some_and(|transfer| map.is_transfer_suspended(transfer))
        };
        loop {
            tokio::select! {
                biased;
                _ = context.cluster.wait_for_map(is_suspended) => {
                    tracing::info!(transfer_id = self.find_transfer_id(), "suspended the copy for a rebuild");
                    context.cluster.wait_for_map(|map| !is_suspended(map)).await;
                    self.outage = None;
                }
                result = self.stage_latest_checkpoint(min_log_index) => {
                    if let Some(manifest) = result? {
                        return Ok(manifest);
                    }
                }
            }
        }
    }

    async fn adopt_requeued_files(&self) -> Result<()> {
        let map = self.context.cluster.load_map();
        if let Some(requeued) = map.find_requeued_transfer(self.target.global_shard_id) {
            let replica_id = requeued.staged_replica.replica_id;
            // The supervisor of the retired replica may still be stopping.
            while self.context.stagings.lock().contains_key(&replica_id) {
                sleep(STOP_POLL_INTERVAL).await;
            }
            let previous = Staging::new(self.context.runtime.clone(), replica_id);
            self.staging.adopt_files(&previous).await?;
        }
        Ok(())
    }

    /// Returns `None` if the copy has made progress, but the log that follows its checkpoint has
    /// been purged. The next checkpoint reuses the staged files.
    async fn stage_latest_checkpoint(&mut self, min_log_index: u64) -> Result<Option<Manifest>> {
        let context = &*self.context;
        context
            .runtime
            .pass_failpoint("transfer.fetch_manifest")
            .await;
        let node_ids = self.list_sources();
        let source_id = self.select_source(&node_ids)?;
        self.resumed_source_id = None;
        let (checkpoint, manifest) =
            PeerCheckpoint::acquire_lease(context, source_id, self.target, min_log_index).await?;
        let (log_index, size_bytes) = (manifest.get_log_index(), manifest.get_size_bytes());
        self.growth_bytes = None;
        if context.find_replica(self.target.global_shard_id).is_some() {
            let local_bytes = self.staging.measure_replica_bytes().await?;
            self.growth_bytes = Some(size_bytes.saturating_sub(local_bytes));
        }
        let (budget, growth_bytes) = (
            context.runtime.get_space_budget(),
            self.growth_bytes.unwrap_or(0),
        );
        if !budget.can_log_backlog(growth_bytes, 0) {
            return Err(Error::DiskFull(format!(
                "the disk is too full for the replica to grow to {size_bytes} bytes"
            )));
        }
        let transfer_id = self.find_transfer_id();
        self.point_memory = None;
        // The shard may have grown while this voter was away. A running replica is charged already.
        let byte_count =
            (manifest.estimate_point_memory()).max(checkpoint.fetch_point_memory().await?);
        let charged_bytes = (context.find_replica(self.target.global_shard_id))
            .map(|replica| replica.get_store().estimate_copy_memory());
        let added_bytes = byte_count.saturating_sub(charged_bytes.unwrap_or(0));
        self.point_memory = Some(
            context
                .storage
                .reserve_point_bytes(added_bytes, charged_bytes.is_none())?,
        );
        tracing::info!(transfer_id, %source_id, log_index, size_bytes, "staging a checkpoint");

        let transfer_count = self.count_incoming_transfers().max(1);
        let is_cache_short = self.exceeds_page_cache(size_bytes * transfer_count as u64);
        (self.staging).set_transfer_count(if is_cache_short { transfer_count } else { 1 });
        let has_hints =
            is_cache_short && context.runtime.get_cluster_version() >= ClusterVersion::V4;
        let hinted_hashes = manifest
            .iter_record_hashes()
            .filter(|_| has_hints)
            .collect();

        let start_time = Instant::now();
        let initial_byte_count = self.staging.get_copied_byte_count();
        let activity = self.staging.get_activity().clone();
        let initial_received_bytes = activity.get_received_byte_count();
        let peers = checkpoint.create_source(&node_ids, hinted_hashes);
        let peers = Arc::new(peers.with_activity(activity.clone()));
        let download = async {
            let source = prepend_seed(
                &*context.snapshot_sources,
                self.target.global_shard_id,
                peers,
            )
            .await;
            self.codebooks =
                copy_codebooks(context, &context.peer_permits, &source, &manifest).await?;
            self.staging
                .stage_files(&source, manifest.get_files(), SpacePurpose::Replacement)
                .await
        };
        let detect_overrun = async {
            let error = checkpoint.renew_until_obsolete(&node_ids).await;
            if self.staging.get_copied_byte_count() == initial_byte_count
                && !context.runtime.get_bulk_io().has_transfer_backlog()
                && !is_source_throttled(&context.transport, source_id).await
            {
                return error;
            }
            tracing::warn!(transfer_id, %error, "continuing with a newer checkpoint");
            // Cancelling the started files could lose all that one checkpoint has gained.
            self.staging.set_manifest_obsolete(true);
            loop {
                checkpoint.renew_until_obsolete(&node_ids).await;
            }
        };
        self.staging.set_manifest_obsolete(false);
        self.resumed_source_id = Some(source_id);
        let is_complete = tokio::select! {
            result = download => match result {
                Ok(()) => true,
                Err(Error::Overloaded(_)) => false,
                Err(error) => {
                    self.resumed_source_id = None;
                    return Err(error);
                }
            },
            error = detect_overrun => return Err(error),
        };
        let progress = self.staging.get_progress();
        activity.record_round(
            activity.get_received_byte_count() - initial_received_bytes,
            (progress.total_byte_count).saturating_sub(progress.staged_byte_count),
            start_time.elapsed(),
        );
        if !is_complete {
            self.failure_count = 0;
            self.backoff.record_success();
            return Ok(None);
        }
        budget.record_backlog(growth_bytes);
        tracing::info!(transfer_id, duration = ?start_time.elapsed(), "staged the checkpoint");
        wait_for_archive(context, &node_ids, self.target.global_shard_id, log_index).await;
        Ok(Some(manifest))
    }

    /// Whether the latest manifest would fit on the disk without the running replica's files and log.
    /// Like a follower that receives entries, the replica may grow until `SpaceLevel::Exhausted`.
    pub async fn fits_without_old_files(&self) -> bool {
        let space = self.context.runtime.get_disk().get_space().await;
        let (Ok(space), Some(growth_bytes)) = (space, self.growth_bytes) else {
            return false;
        };
        // Without room for a checkpoint, only the deletion of the files lets the log be purged.
        let log_bytes = match self.context.storage.get_space_level() {
            SpaceLevel::Exhausted => self.context.replication.get_wal_bytes(),
            _ => 0,
        };
        let min_free_bytes = compute_reserve_bytes(space.total_bytes) / 4;
        growth_bytes <= (space.free_bytes + log_bytes).saturating_sub(min_free_bytes)
    }

    pub fn release_space_claim(&mut self) {
        if self.space_claim.take().is_some() {
            (self.context.space_errors.lock()).remove(&self.target.replica_id);
        }
    }

    /// Reports that the replica is open. A transfer keeps its failure count until it is decided.
    pub fn record_start(&mut self) {
        self.codebooks.clear();
        self.point_memory = None;
        self.outage = None;
        if !self.is_transfer_target() {
            self.failure_count = 0;
            self.backoff.record_success();
        }
    }

    /// Waits before the next attempt, and aborts a transfer that has exhausted its retries. A voter
    /// has no transfer to abort, so it retries until the map removes it.
    pub async fn handle_failure(&mut self, error: Error) {
        let transfer_id = self.find_transfer_id();
        if matches!(error, Error::DiskFull(_)) && transfer_id.is_none() {
            self.space_claim = Some(self.context.storage.claim_space());
            (self.context.space_errors.lock()).insert(self.target.replica_id, error.clone());
        }
        // The files of an install that cannot finish must not keep the disk full.
        if let Error::DiskFull(_) = error
            && let Err(error) = self.staging.discard_files().await
        {
            tracing::warn!(transfer_id, %error, "cannot delete the staged files");
        }
        if let Error::Internal(_) = error {
            self.resumed_source_id = None;
        }
        let progress = self.staging.get_progress();
        let missing_bytes = progress
            .total_byte_count
            .saturating_sub(progress.staged_byte_count);
        if progress.total_byte_count > 0 && missing_bytes < self.min_missing_bytes {
            (self.min_missing_bytes, self.failure_count) = (missing_bytes, 0);
            self.backoff.record_success();
        }
        let mut outage_duration = Duration::ZERO;
        if let Error::Unavailable(_) = error {
            let copied_byte_count = self.staging.get_copied_byte_count();
            self.outage
                .take_if(|(_, byte_count)| copied_byte_count > *byte_count);
            let (start_time, _) = self.outage.get_or_insert_with(|| {
                tracing::info!(transfer_id, %error, "waiting for a source");
                self.backoff.record_success();
                (Instant::now(), copied_byte_count)
            });
            outage_duration = start_time.elapsed();
        } else {
            self.failure_count = self.failure_count.saturating_add(1);
            tracing::warn!(transfer_id, %error, failure_count = self.failure_count, "cannot open or install the replica");
        }

        let cluster = &self.context.cluster;
        let transfer_id =
            find_running_transfer(&cluster.load_map(), self.target).map(|transfer| transfer.id);
        if let Some(transfer_id) = transfer_id
            && ((self.failure_count >= MAX_FAILURE_COUNT && self.backoff.is_expired())
                || outage_duration >= UNAVAILABILITY_TIMEOUT)
        {
            let reason = format!(
                "Peer {} did not install the replica in {} attempts: {error}",
                cluster.get_node_id(),
                self.attempt_count
            );
            request_abort(
                &self.context,
                self.target.global_shard_id,
                transfer_id,
                &reason,
            )
            .await;
        }
        self.backoff.wait_for_retry().await;
    }

    /// Whether the running replicas of this node and `added_bytes` do not fit in its available memory.
    fn exceeds_page_cache(&self, added_bytes: u64) -> bool {
        let table = self.context.table.load();
        let checkpoints = table
            .values()
            .map(|replica| replica.get_store().get_checkpoint());
        let byte_counts = checkpoints.map(|checkpoint| checkpoint.get_manifest().get_size_bytes());
        byte_counts.sum::<u64>() + added_bytes > self.context.runtime.get_available_memory_bytes()
    }

    fn count_incoming_transfers(&self) -> usize {
        let (map, own_id) = (
            self.context.cluster.load_map(),
            self.context.cluster.get_node_id(),
        );
        (map.iter_transfers())
            .filter(|transfer| transfer.added.is_some_and(|added| added.node_id == own_id))
            .filter(|transfer| transfer.is_running() && !map.is_transfer_suspended(transfer))
            .count()
    }

    /// Returns the other nodes with authoritative replicas, the transfer's preferred source first.
    /// The preferred leader, which has the most foreground work, is otherwise last.
    fn list_sources(&self) -> Vec<NodeId> {
        let map = self.context.cluster.load_map();
        let mut node_ids = self
            .context
            .list_peer_ids(&map, self.target.global_shard_id);
        node_ids.reverse();
        let preferred_id =
            find_running_transfer(&map, self.target).and_then(|transfer| transfer.source_node_id);
        node_ids.sort_by_key(|&node_id| Some(node_id) != preferred_id);
        node_ids
    }

    /// Consecutive attempts use different sources, in case one has a corrupt file (F11).
    fn select_source(&self, node_ids: &[NodeId]) -> Result<NodeId> {
        let mut reachable_ids = node_ids.to_vec();
        reachable_ids
            .retain(|&node_id| self.context.transport.get_peer_status(node_id).is_reachable);
        if reachable_ids.is_empty() {
            let global_shard_id = self.target.global_shard_id;
            return Err(Error::Unavailable(format!(
                "no other replica of shard {global_shard_id} is reachable"
            )));
        }
        let resumed_id = self
            .resumed_source_id
            .filter(|id| reachable_ids.contains(id));
        Ok(resumed_id.unwrap_or(reachable_ids[(self.attempt_count - 1) % reachable_ids.len()]))
    }
}
