//! Advances the archive cursors of the shards that this node leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_cluster::MAX_CLOCK_STEP;
use liveshard_model::{
    ArchiveCursor, ClusterVersion, ContentHash, Error, GlobalShardId, MAX_CLOCK_LEAD, NodeId,
    Result, Tagged, truncate_to_micros,
};
use liveshard_replica::{ArchiveChange, ShardCommand, ShardReplica};
use liveshard_replication::Group;
use liveshard_routing::get_local_replica;
use liveshard_runtime::Backoff;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    has_schedule,
    permits::KeyedPermits,
    uploader::{UploadOutcome, UploadResumeSegment, UploadSegment, Uploader, find_idle_key},
};
use crate::server::{SnapshotServer, create_replica_error, wait_for_current_replica};

/// With one failover, the store still covers the time 10 s ago.
const ROUND_INTERVAL: Duration = Duration::from_secs(4);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a chain waits for a replica that does not answer, if no other has its next entry.
const MISSING_ENTRY_TIMEOUT: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Makes the leader archive its shard through `min_time`, and returns the cursor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SyncShard {
    pub key: GlobalShardId,
    pub min_time: Duration,
    /// The archive must also have the entry that has recorded this hash.
    pub manifest_hash: Option<ContentHash>,
}

impl Rpc for SyncShard {
    const NAME: &'static str = "archive.sync_shard";
    const CLASS: TrafficClass = TrafficClass::Replication;
    /// `None` from a replica that does not lead.
    type Response = Result<Option<Tagged<ArchiveCursor>>>;
}

pub(super) struct Archiver {
    server: Arc<SnapshotServer>,
    transport: Transport,
    uploader: Arc<Uploader>,
    permits: KeyedPermits<GlobalShardId>,
}

/// What one round leaves for the next.
#[derive(Default)]
struct RoundState {
    /// The node that has uploaded the last segment.
    uploader_id: Option<NodeId>,
    /// Since when every replica that answers has lacked the next entry.
    missing_entry_time: Option<Instant>,
}

pub(super) async fn sync_shard(
    archiver: Arc<Archiver>,
    request: SyncShard,
) -> Result<Option<Tagged<ArchiveCursor>>> {
    let replica = get_local_replica(&archiver.server.reconciler, request.key);
    if !replica.is_some_and(|replica| replica.get_group().get_status().is_leader) {
        return Ok(None);
    }
    let (replica, mut cursor) = archiver.read_cursor(request.key).await?;
    if (request.manifest_hash).is_some_and(|hash| !replica.has_snapshot_hash(hash)) {
        return Err(create_replica_error());
    }
    drop(replica);
    if cursor.end_time < request.min_time || request.manifest_hash.is_some() {
        let chain_id = cursor.chain_id;
        cursor = (archiver.run_round(request.key, &mut RoundState::default())).await?;
        if cursor.chain_id != chain_id || cursor.cutover.is_some() {
            return Err(Error::Unavailable("its log archive has just ended".into()));
        }
    }
    match cursor.end_time >= request.min_time {
        true => Ok(Some(Tagged(cursor))),
        false => Err(Error::Unavailable(
            "the clock of the leader has not reached the time".into(),
        )),
    }
}

impl Archiver {
    pub fn new(
        server: Arc<SnapshotServer>,
        transport: Transport,
        uploader: Arc<Uploader>,
    ) -> Arc<Self> {
        Arc::new(Self {
            server,
            transport,
            uploader,
            permits: KeyedPermits::new(),
        })
    }

    pub async fn archive_shards(self: Arc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            // A cutover restarts the task, so that the parent's last segment does not wait for a round.
            let keys = BTreeSet::from_iter(
                (self.server.reconciler.load_table().iter()).filter_map(|(&key, replica)| {
                    let has_cutover = replica.get_archive_cursor()?.cutover.is_some();
                    (replica.get_group().get_status().is_leader).then_some((key, has_cutover))
                }),
            );
            tasks.retain(|key, _| keys.contains(key));
            for (key, has_cutover) in keys {
                let start_task =
                    || (self.server.runtime).spawn_task(self.clone().archive_shard(key));
                tasks.entry((key, has_cutover)).or_insert_with(start_task);
            }
            if tasks.is_empty() {
                self.server.cluster.wait_for_map(has_schedule).await;
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    async fn archive_shard(self: Arc<Self>, key: GlobalShardId) {
        let (mut state, mut backoff) = (RoundState::default(), Backoff::for_background());
        let mut warning_delay = ROUND_INTERVAL;
        loop {
            let start_time = Instant::now();
            match self.run_round(key, &mut state).await {
                Ok(_) => {
                    backoff.record_success();
                    warning_delay = ROUND_INTERVAL;
                    sleep_until(start_time + ROUND_INTERVAL).await;
                }
                Err(error) => {
                    if backoff.get_outage_duration() >= warning_delay {
                        warning_delay += WARNING_INTERVAL;
                        tracing::warn!(shard_key = %key, %error, "cannot archive the log");
                    }
                    backoff.wait_for_retry().await;
                }
            }
        }
    }

    /// Passes a read barrier.
    async fn read_cursor(&self, key: GlobalShardId) -> Result<(Arc<ShardReplica>, ArchiveCursor)> {
        let replica = wait_for_current_replica(&self.server, key).await?;
        let map = self.server.cluster.load_map();
        let cursor = (replica.get_archive_cursor())
            .filter(|cursor| !map.is_chain_obsolete(key, cursor))
            .ok_or_else(|| Error::Unavailable("the log archive has not started".into()))?;
        Ok((replica, cursor))
    }

    /// Archives every write that was acknowledged before the call.
    async fn run_round(&self, key: GlobalShardId, state: &mut RoundState) -> Result<ArchiveCursor> {
        let _permit = self.permits.acquire_permit(key).await;
        let time = self.server.cluster.get_clock().read_time().await?;
        let (now, instant) = (truncate_to_micros(time.unix_time), Instant::now());
        let (replica, mut cursor) = self.read_cursor(key).await?;
        let (last_index, end_time) = match cursor.cutover {
            // The children have the later writes.
            Some(cutover) if cursor.log_index >= cutover.log_index => {
                commit_change(replica.get_group(), ArchiveChange::End(cursor.chain_id)).await?;
                return Ok(cursor);
            }
            Some(cutover) => (cutover.log_index, cursor.end_time),
            None => (replica.get_group().get_applied_index(), now),
        };
        // A restart hides a jump from `has_jumped_since`.
        let max_lead = match self.server.runtime.get_cluster_version() >= ClusterVersion::V5 {
            true => MAX_CLOCK_STEP + instant.elapsed(),
            false => MAX_CLOCK_LEAD,
        };
        if cursor.end_time > now + max_lead {
            let cause = "an earlier leader had a later clock";
            return Err(end_chain(replica.get_group(), key, cursor, cause).await);
        }
        if time.has_jumped_since(cursor.end_time) {
            let cause = "the cluster's time has jumped";
            return Err(end_chain(replica.get_group(), key, cursor, cause).await);
        }
        // The disks may be old or copied, so another history may have continued the chain before this start.
        let mut start_time = Some(truncate_to_micros(now.saturating_sub(time.uptime)))
            .filter(|&start_time| start_time > cursor.end_time && cursor.cutover.is_none());
        loop {
            // Each uploader checks the cursor after `last_index` is applied, so no entry has ended the chain.
            let request = UploadSegment {
                key,
                cursor: Tagged(cursor),
                last_index,
                end_time,
            };
            let Some(next) = self
                .upload_from_any_replica(request, start_time, state)
                .await?
            else {
                let cause = "no replica has retained the next entry";
                return Err(end_chain(replica.get_group(), key, cursor, cause).await);
            };
            self.server.runtime.pass_failpoint("archive.advance").await;
            let change = ArchiveChange::Advance {
                previous: cursor,
                next,
            };
            commit_change(replica.get_group(), change).await?;
            if replica.get_archive_cursor() != Some(next) {
                return Err(create_replica_error());
            }
            self.delete_idle_segment(cursor);
            if start_time.take().is_none() && next.log_index >= last_index {
                return Ok(next);
            }
            cursor = next;
        }
    }

    /// Returns `None` if the chain cannot continue. With `start_time`, it uploads a `SegmentKind::Resume`.
    async fn upload_from_any_replica(
        &self,
        request: UploadSegment,
        start_time: Option<Duration>,
        state: &mut RoundState,
    ) -> Result<Option<ArchiveCursor>> {
        let (server, local_id) = (&self.server, self.server.cluster.get_node_id());
        let map = server.cluster.load_map();
        let mut node_ids = map.require_shard(request.key)?.list_node_ids();
        // The map may lag behind the shard's log.
        node_ids.extend((!node_ids.contains(&local_id)).then_some(local_id));
        node_ids.retain(|&id| !map.is_node_removed(id));
        drop(map);
        node_ids.sort_by_key(|&id| (Some(id) != state.uploader_id, id != local_id));
        let (mut last_error, mut is_entry_missing, mut is_entry_retained) = (None, false, false);
        for node_id in node_ids {
            let response = match start_time {
                _ if node_id == local_id => {
                    self.uploader
                        .clone()
                        .upload_segment(request, start_time)
                        .await
                }
                _ if self.transport.get_peer_status(node_id).is_down => {
                    Err(Error::Unavailable(format!("peer {node_id} is down")))
                }
                // Release 0.4.0 uploads only the other kinds.
                Some(start_time) if server.runtime.get_cluster_version() >= ClusterVersion::V5 => {
                    let request = UploadResumeSegment {
                        request,
                        start_time,
                    };
                    (server.repository.call_healthy_holder(node_id, &request))
                        .await
                        .flatten()
                }
                _ => (server.repository.call_healthy_holder(node_id, &request))
                    .await
                    .flatten(),
            };
            match response {
                Ok(UploadOutcome::Uploaded(Tagged(cursor))) => {
                    *state = RoundState {
                        uploader_id: Some(node_id),
                        missing_entry_time: None,
                    };
                    return Ok(Some(cursor));
                }
                Ok(UploadOutcome::EntryMissing) => is_entry_missing = true,
                Ok(UploadOutcome::StoreFailed(error)) => {
                    (last_error, is_entry_retained) = (Some(error), true);
                }
                Err(error) => drop(last_error.get_or_insert(error)),
            }
        }
        state.missing_entry_time = (is_entry_missing && !is_entry_retained)
            .then(|| state.missing_entry_time.unwrap_or_else(Instant::now));
        let has_timed_out = |time: Instant| time.elapsed() >= MISSING_ENTRY_TIMEOUT;
        match last_error {
            Some(error) if !state.missing_entry_time.is_some_and(has_timed_out) => Err(error),
            _ if is_entry_missing => Ok(None),
            _ => Err(create_replica_error()),
        }
    }

    /// A segment that remains expires with the others.
    fn delete_idle_segment(&self, cursor: ArchiveCursor) {
        if let Some(key) = find_idle_key(cursor) {
            let uploader = self.uploader.clone();
            (self.server.runtime.spawn_task(uploader.delete_segment(key))).detach();
        }
    }
}

/// The shard then starts another chain, for which the scheduler takes a backup.
async fn end_chain(group: &Group, key: GlobalShardId, cursor: ArchiveCursor, cause: &str) -> Error {
    tracing::warn!(shard_key = %key, "the log archive has a gap, because {cause}");
    let result = commit_change(group, ArchiveChange::End(cursor.chain_id)).await;
    (result.err())
        .unwrap_or_else(|| Error::Unavailable(format!("the log archive has a gap: {cause}")))
}

async fn commit_change(group: &Group, change: ArchiveChange) -> Result<()> {
    let command = ShardCommand::Archive(Tagged(change)).to_bytes();
    let cause = match timeout(COMMIT_TIMEOUT, group.propose_command(None, command)).await {
        Ok(Ok(_)) => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        Err(error) => error.to_string(),
    };
    Err(Error::Unavailable(format!(
        "cannot commit the cursor of the log archive: {cause}"
    )))
}
