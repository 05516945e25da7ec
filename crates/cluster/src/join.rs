//! How a node without an identity founds a cluster or joins one (G8).

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_model::{ClusterId, Error, Result};
use liveshard_runtime::{Backoff, Runtime, retry_on_full_disk};
use liveshard_shard_map::{JoinNode, ShardMap};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{
    ClusterOptions, InitReceiver,
    discovery::{Announcement, PROBE_INTERVAL, Probe, ProbeResponse, probe_address},
    identity::{Identity, JoinIntent},
    init::refuse_init,
    metadata::Checkpoint,
};

/// How long a node that has no other peer to ask waits for the probes of former members.
pub(crate) const FORMER_MEMBER_TIMEOUT: Duration = PROBE_INTERVAL.saturating_mul(4);
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// How long an init request waits for the peers of `join_addresses`.
const INIT_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Asks a member to submit `join`. The response is a map that contains the new node.
#[derive(Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub cluster_id: ClusterId,
    pub join: JoinNode,
}

impl Rpc for JoinRequest {
    const NAME: &'static str = "cluster.join";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<Arc<ShardMap>>;
}

pub(crate) struct Joiner {
    options: ClusterOptions,
    transport: Transport,
    intent: JoinIntent,
    /// The addresses at which members have been seen. Once there is one, the node never founds
    /// a cluster.
    member_addresses: Mutex<BTreeSet<String>>,
    has_init_request: AtomicBool,
}

enum RoundOutcome {
    Joined(Arc<ShardMap>),
    /// Every probed peer is uninitialized, and none has precedence as the founder.
    NoCluster {
        /// Whether one of them is another process. An address list can name this node by any alias.
        has_other_peer: bool,
    },
}

impl Joiner {
    pub fn new(options: ClusterOptions, transport: Transport, intent: JoinIntent) -> Self {
        let member_addresses =
            (intent.predecessor.iter()).flat_map(|predecessor| predecessor.peer_addresses.clone());
        Self {
            options,
            transport,
            member_addresses: Mutex::new(member_addresses.collect()),
            has_init_request: AtomicBool::new(false),
            intent,
        }
    }

    fn is_founder_candidate(&self) -> bool {
        self.options.bootstrap || self.has_init_request.load(Ordering::SeqCst)
    }

    pub fn answer_probe(&self, Probe(sender): Probe) -> ProbeResponse {
        let mut member_addresses = self.member_addresses.lock();
        // A forked or outdated map of the predecessor may have had the address of no current member.
        let is_former_peer = (self.intent.predecessor.as_ref().zip(sender.as_ref()))
            .is_some_and(|(predecessor, sender)| predecessor.cluster_id == sender.cluster_id);
        // Any other node that cannot found a cluster joins only the one that the operator has named.
        if is_former_peer || self.is_founder_candidate() || self.options.join_addresses.is_empty() {
            member_addresses.extend(sender.map(|sender| sender.peer_address));
        }
        if member_addresses.is_empty() {
            let bootstrap_token = self
                .is_founder_candidate()
                .then_some(self.intent.join_token);
            ProbeResponse::Uninitialized { bootstrap_token }
        } else {
            ProbeResponse::Joining
        }
    }

    /// Returns a map that contains this node. It waits for its peers without a deadline, because
    /// nodes start in any order.
    pub async fn obtain_membership(
        &self,
        runtime: &Runtime,
        mut init_receiver: InitReceiver,
    ) -> Result<Arc<ShardMap>> {
        let ClusterOptions {
            bootstrap,
            is_loopback_only,
            join_addresses,
            ..
        } = &self.options;
        let mut start_time = Instant::now();
        let mut log_time = start_time;
        let mut init_request = None;
        let mut backoff = Backoff::for_foreground();
        loop {
            self.check_identity_file().await?;
            if init_request.is_none()
                && let Ok(request) = init_receiver.0.try_recv()
            {
                (init_request, start_time) = (Some(request), Instant::now());
            }
            init_request.take_if(|request| request.is_closed());
            self.has_init_request
                .store(init_request.is_some(), Ordering::SeqCst);
            let is_wait_over = start_time.elapsed() >= FORMER_MEMBER_TIMEOUT;
            let reason = match self.run_round().await {
                Ok(RoundOutcome::Joined(map)) => return Ok(map),
                // A new cluster would delete the predecessor's replicas instead of rebuilding them.
                Ok(RoundOutcome::NoCluster { .. }) if self.intent.predecessor.is_some() => {
                    refuse_init(init_request.take())
                }
                Ok(RoundOutcome::NoCluster { .. }) if !is_wait_over => {
                    "A former peer may yet contact this node".into()
                }
                Ok(RoundOutcome::NoCluster { has_other_peer })
                    if init_request.is_some()
                        || (*bootstrap && (has_other_peer || *is_loopback_only)) =>
                {
                    let map = self.found_cluster(runtime).await?;
                    if let Some(request) = init_request {
                        drop(request.send(Ok(())));
                    }
                    return Ok(map);
                }
                Ok(RoundOutcome::NoCluster { .. })
                    if *is_loopback_only && join_addresses.is_empty() =>
                {
                    return Err(Error::InvalidInput(
                        "The data directory belongs to no cluster. Pass --bootstrap to found one, \
                         or --join with the peer address of a member"
                            .into(),
                    ));
                }
                Ok(RoundOutcome::NoCluster { .. }) if *bootstrap => {
                    "With a peer address other than loopback, --bootstrap needs other nodes in \
                     --join. To found a new cluster without them, run `liveshard init` once"
                        .into()
                }
                Ok(RoundOutcome::NoCluster { .. }) => {
                    "--join lists no cluster member. To found a new cluster, run `liveshard init` \
                     once"
                        .into()
                }
                Err(error) => error.to_string(),
            };
            if let Some(request) = init_request.take_if(|_| start_time.elapsed() >= INIT_TIMEOUT) {
                let message = format!("No cluster was founded within {INIT_TIMEOUT:?}. {reason}");
                drop(request.send(Err(Error::Unavailable(message))));
            }
            if log_time.elapsed() >= LOG_INTERVAL {
                log_time = Instant::now();
                tracing::warn!(reason, "waiting to join a cluster");
            }
            backoff.wait_for_retry().await;
        }
    }

    /// Fails if the identity file is no longer the one that this process has read, as after a mount.
    pub async fn check_identity_file(&self) -> Result<()> {
        let peer_address = &self.options.location.peer_address;
        if let Some(Identity::Joining(stored)) =
            Identity::read_file(self.transport.get_runtime()).await?
            && stored.bind_to_address(peer_address).join_token == self.intent.join_token
        {
            return (self.intent.check_member_files(self.transport.get_runtime())).await;
        }
        Err(Error::InvalidInput(
            "The data directory was replaced while the node waited to join. Start the node again"
                .into(),
        ))
    }

    async fn found_cluster(&self, runtime: &Runtime) -> Result<Arc<ShardMap>> {
        let cluster_id = ClusterId(runtime.generate_random_u64());
        tracing::info!(%cluster_id, "founding a cluster");
        let location = self.options.location.clone();
        let mut map = ShardMap::new(cluster_id, self.intent.join_token, location);
        map.cluster_version = self.options.max_cluster_version;
        let map = Arc::new(map);
        let checkpoint = Checkpoint::from_founding_map(map.clone());
        retry_on_full_disk("found a cluster", || async {
            self.check_identity_file().await?;
            Ok::<_, Error>(checkpoint.write_file(runtime).await?)
        })
        .await?;
        Ok(map)
    }

    async fn run_round(&self) -> Result<RoundOutcome> {
        let mut addresses = self.member_addresses.lock().clone();
        addresses.extend(self.options.join_addresses.iter().cloned());
        let mut responses: FuturesUnordered<_> = (addresses.into_iter())
            .map(|address| async move {
                (
                    probe_address(&self.transport, &address, &Probe(None)).await,
                    address,
                )
            })
            .collect();

        let (mut reasons, mut has_other_peer) = (Vec::new(), false);
        while let Some((response, address)) = responses.next().await {
            let reason = match response {
                Some(ProbeResponse::Member { announcement, .. }) => {
                    if (self.intent.predecessor.iter())
                        .all(|old| old.cluster_id == announcement.cluster_id)
                    {
                        self.member_addresses.lock().insert(address.clone());
                        return self
                            .request_join(&address, &announcement)
                            .await
                            .map(RoundOutcome::Joined);
                    }
                    "belongs to another cluster"
                }
                Some(ProbeResponse::Uninitialized { bootstrap_token }) => match bootstrap_token {
                    Some(token) if token == self.intent.join_token => continue,
                    // The other candidate may have probed this node before the request arrived,
                    // so the order of their tokens cannot decide.
                    Some(_) if self.has_init_request.load(Ordering::SeqCst) => {
                        "has --bootstrap or a running `liveshard init`, so it must be the founder"
                    }
                    Some(token) if token.0 < self.intent.join_token.0 => {
                        "has precedence as the founder"
                    }
                    _ => {
                        has_other_peer = true;
                        continue;
                    }
                },
                Some(ProbeResponse::Diverged(_)) => "belongs to another cluster",
                Some(ProbeResponse::Joining) => "is joining a cluster",
                None => "does not answer",
            };
            reasons.push(format!("Peer {address} {reason}"));
        }
        if reasons.is_empty() && self.member_addresses.lock().is_empty() {
            return Ok(RoundOutcome::NoCluster { has_other_peer });
        }
        reasons.push("No cluster member is reachable".into());
        Err(Error::Unavailable(reasons.join(". ")))
    }

    async fn request_join(&self, address: &str, member: &Announcement) -> Result<Arc<ShardMap>> {
        self.check_identity_file().await?;
        let request = JoinRequest {
            cluster_id: member.cluster_id,
            join: JoinNode {
                join_token: self.intent.join_token,
                location: self.options.location.clone(),
                predecessor_id: self
                    .intent
                    .predecessor
                    .as_ref()
                    .map(|predecessor| predecessor.node_id),
                observed_version: member.map_version,
            },
        };
        let reason =
            match timeout(JOIN_TIMEOUT, self.transport.call_address(address, &request)).await {
                Ok(Ok(Ok(map))) if map.find_node_by_token(self.intent.join_token).is_some() => {
                    return Ok(map);
                }
                Ok(Ok(Ok(_))) => "another node has joined with the same address".into(),
                Ok(Ok(Err(error))) => error.to_string(),
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            };
        Err(Error::Unavailable(format!(
            "The join through {address} failed: {reason}"
        )))
    }
}
