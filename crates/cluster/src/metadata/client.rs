//! Finds the metadata leader and retries requests to it.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{Error, NodeId, Result};
use liveshard_replication::Replication;
use liveshard_runtime::Backoff;
use liveshard_shard_map::Command;
use liveshard_transport::{Rpc, RpcError};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce},
    time::{Instant, timeout},
};

use super::{
    leader::{ConfirmedVersion, ReadVersion, Refusal, SubmitCommand},
    state_machine::CommandOutcome,
};
use crate::{Membership, map_store::wait_for_map};

/// The limit on the retries of one request.
pub(crate) const METADATA_TIMEOUT: Duration = Duration::from_secs(10);
/// The same limit while no majority of the voters is reachable.
const NO_QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends an attempt on a leader that answers heartbeats but makes no progress.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Metadata requests are rare, so they can poll for a new leader more often than other requests.
const LEADER_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(20));

type ReadBatch = Arc<SetOnce<Result<ConfirmedVersion>>>;

pub(crate) struct Client {
    pub membership: Arc<Membership>,
    pub replication: Replication,
    leader_hint: Mutex<Option<NodeId>>,
    /// The reads whose request has not been sent.
    open_read_batch: Mutex<Option<ReadBatch>>,
    read_requested: Notify,
}

impl Client {
    pub fn new(membership: Arc<Membership>, replication: Replication) -> Self {
        Self {
            membership,
            replication,
            leader_hint: Mutex::default(),
            open_read_batch: Mutex::default(),
            read_requested: Notify::new(),
        }
    }

    pub async fn submit_command(&self, command: Command) -> Result<CommandOutcome> {
        command.check_encoding(self.membership.store.load_received_map().cluster_version)?;
        let lease = self.replication.allocate_request_id();
        let request_id = lease.get_id();
        self.call_leader(&SubmitCommand {
            request_id,
            command,
        })
        .await
    }

    /// Concurrent calls share one request, which is sent after all of them have begun.
    pub async fn read_version(&self) -> Result<ConfirmedVersion> {
        let batch = self.open_read_batch.lock().get_or_insert_default().clone();
        self.read_requested.notify_one();
        batch.wait().await.clone()
    }

    pub async fn serve_read_batches(self: Arc<Self>) {
        loop {
            self.read_requested.notified().await;
            let batch = self.open_read_batch.lock().take();
            if let Some(batch) = batch {
                let result = self.call_leader(&ReadVersion).await;
                assert!(batch.set(result).is_ok(), "a batch is served once");
            }
        }
    }

    pub(super) async fn call_leader<R, T>(&self, request: &R) -> Result<T>
    where
        R: Rpc<Response = Result<T, Refusal>>,
    {
        let start_time = Instant::now();
        let mut quorum_time = start_time;
        let mut is_outcome_unknown = false;
        let mut reason = String::new();
        let mut backoff = LEADER_BACKOFF;
        for attempt_index in 0.. {
            let map = self.membership.store.load_received_map();
            let voters = &map.metadata_group.voters;
            let reachable_ids = (voters.iter().map(|voter| voter.node_id))
                .filter(|&node_id| self.membership.is_reachable(node_id))
                .collect_vec();
            if 2 * reachable_ids.len() > voters.len() {
                quorum_time = Instant::now();
            } else if quorum_time.elapsed() >= NO_QUORUM_TIMEOUT {
                reason = format!(
                    "{} of its {} voters are reachable",
                    reachable_ids.len(),
                    voters.len()
                );
                break;
            }
            let next_voter_id = reachable_ids.iter().copied().cycle().nth(attempt_index);
            let target_id = self.leader_hint.lock().or(next_voter_id);
            if let Some(target_id) = target_id {
                match self.call_voter(target_id, request).await {
                    Ok(response) => return Ok(response),
                    Err(refusal) => {
                        is_outcome_unknown |= refusal.is_outcome_unknown;
                        reason = format!("peer {target_id}: {}", refusal.reason);
                        if let Some(process_id) = refusal.used_process_id {
                            self.replication.exceed_process_id(process_id);
                            break;
                        }
                    }
                }
            }
            if start_time.elapsed() >= METADATA_TIMEOUT {
                break;
            }
            if attempt_index > 0 {
                backoff.wait_for_retry().await;
            }
        }
        let message = format!("The metadata group is unavailable: {reason}");
        Err(if is_outcome_unknown && R::NAME == SubmitCommand::NAME {
            Error::UnknownOutcome(format!("{message}. The change may still take effect"))
        } else {
            Error::Unavailable(message)
        })
    }

    /// Makes one attempt and updates the leader hint.
    async fn call_voter<R, T>(&self, node_id: NodeId, request: &R) -> R::Response
    where
        R: Rpc<Response = Result<T, Refusal>>,
    {
        let call = self.membership.transport.call(node_id, request);
        let response = match timeout(ATTEMPT_TIMEOUT, call).await {
            Ok(Ok(response)) => response,
            Ok(Err(error)) => Err(Refusal {
                is_outcome_unknown: matches!(error, RpcError::Disconnected | RpcError::Protocol(_)),
                ..Refusal::new(error)
            }),
            Err(_) => Err(Refusal {
                is_outcome_unknown: true,
                ..Refusal::new(format!("no response within {ATTEMPT_TIMEOUT:?}"))
            }),
        };
        *self.leader_hint.lock() = match &response {
            Ok(_) => Some(node_id),
            Err(refusal) => refusal.leader,
        };
        response
    }
}

impl Membership {
    /// Returns whether a quorum confirms that `node_id` leads a metadata group whose log has its map.
    pub(crate) async fn confirm_leadership(&self, node_id: NodeId) -> bool {
        let call = self.transport.call(node_id, &ReadVersion);
        matches!(timeout(ATTEMPT_TIMEOUT, call).await, Ok(Ok(Ok(_))))
    }

    /// Makes one attempt at a linearizable read, for a node that has no WAL and so no `Client`.
    /// Returns whether `load_map` includes every change committed before this call.
    pub(crate) async fn refresh_map_from_voters(&self) -> bool {
        let map = self.load_map();
        let mut responses: FuturesUnordered<_> = (map.metadata_group.iter_members())
            .map(|member| self.transport.call(member.node_id, &ReadVersion))
            .collect();
        let read_map = async {
            while let Some(response) = responses.next().await {
                if let Ok(Ok(ConfirmedVersion { version, .. })) = response {
                    let mut maps = self.store.subscribe_map();
                    wait_for_map(&mut maps, |map| map.version >= version).await;
                    return true;
                }
            }
            false
        };
        timeout(ATTEMPT_TIMEOUT, read_map).await.unwrap_or(false)
    }
}
