//! Continues a shard that has lost its majority. See `journal/decisions/majority-loss.md`.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use liveshard_model::{Error, GlobalShardId, MapVersion, NodeId, RecoveryOutcome, Result};
use liveshard_replication::{LogId, LogSummary};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, NodeState, RecoverySource, Replica, Shard, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    context::Context,
    peer::{Target, call_peer},
    retired_copies::{
        self, RetiredCopy, check_pending_source, collect_retired_copies, set_recovery_source,
    },
    staging::Staging,
};

const INSPECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The node answers once it has published `map_version`, and so refuses the nodes removed by then.
#[derive(Serialize, Deserialize)]
struct InspectReplica {
    target: Target,
    map_version: MapVersion,
}

#[derive(Serialize, Deserialize)]
enum ReplicaCondition {
    Running {
        last_term: u64,
        last_index: u64,
        has_leader: bool,
    },
    /// The files exist, and are still loading or corrupt.
    NotOpen,
    NoFiles,
}

impl Rpc for InspectReplica {
    const NAME: &'static str = "transfer.inspect_replica";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<ReplicaCondition>;
}

#[derive(Serialize, Deserialize)]
struct SummarizeLog(Target);

impl Rpc for SummarizeLog {
    const NAME: &'static str = "transfer.summarize_log";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<LogSummary>;
}

struct Survivor {
    member: Replica,
    is_voter: bool,
    log: LogSummary,
}

struct Plan {
    shard: Arc<Shard>,
    source: RecoverySource,
    /// The files from which the founder of `RecoverySource::Empty` starts.
    retired_copy: Option<RetiredCopy>,
    lost_node_ids: Vec<NodeId>,
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    retired_copies::register_handlers(context);
    let handler = context.clone();
    context
        .transport
        .register_handler(move |_, request| inspect_replica(handler.clone(), request));
    let replication = context.replication.clone();
    context
        .transport
        .register_handler(move |_, SummarizeLog(Target { replica_id, .. })| {
            let group = (replication.find_group(replica_id)).ok_or_else(|| {
                Error::Unavailable(format!("Replica {replica_id} stopped during the recovery"))
            });
            async move { Ok(group?.summarize_log().await) }
        });
}

async fn inspect_replica(
    context: Arc<Context>,
    request: InspectReplica,
) -> Result<ReplicaCondition> {
    let Target {
        global_shard_id,
        replica_id,
    } = request.target;
    let map = context.cluster.wait_for_version(request.map_version).await;
    check_pending_source(&context, map.require_shard(global_shard_id)?).await?;
    if let Some(replica) = context.find_replica(global_shard_id)
        && replica.get_group().get_member().replica_id == replica_id
    {
        let progress = replica.get_group().get_progress();
        return Ok(ReplicaCondition::Running {
            last_term: progress.last_term,
            last_index: progress.last_index,
            has_leader: replica.get_group().get_status().leader.is_some(),
        });
    }
    let staging = Staging::new(context.runtime.clone(), replica_id);
    let has_files = context
        .runtime
        .get_disk()
        .has_path(staging.get_replica_directory())
        .await?;
    let is_derived = (context
        .cluster
        .load_map()
        .find_parent_shard(global_shard_id))
    .is_some_and(|(_, parent)| context.find_replica(parent.key).is_some());
    if is_derived {
        return Err(Error::Unavailable(format!(
            "Peer {} is still deriving shard {} from the shard that was split. Start or remove \
             each unreachable peer of the shard, and repeat the request",
            context.cluster.get_node_id(),
            global_shard_id.shard_id
        )));
    }
    Ok(if has_files {
        ReplicaCondition::NotOpen
    } else {
        ReplicaCondition::NoFiles
    })
}

/// The child of a running split needs the cutover of its parent, so that is recovered first.
pub(crate) async fn recover_shard(
    context: &Context,
    global_shard_id: GlobalShardId,
    source_node_id: Option<NodeId>,
    accepts_data_loss: bool,
) -> Result<RecoveryOutcome> {
    let map = context.cluster.load_map();
    let is_reachable = |node_id| context.cluster.is_node_reachable(node_id);
    let parent = (map
        .find_parent_shard(global_shard_id)
        .map(|(_, parent)| parent))
    .filter(|parent| map.lacks_majority(parent.key, is_reachable));
    let Some(parent) = parent else {
        return recover_group(context, global_shard_id, source_node_id, accepts_data_loss).await;
    };
    let parent_outcome =
        recover_group(context, parent.key, source_node_id, accepts_data_loss).await?;
    let mut backoff = Backoff::for_background().with_timeout(ELECTION_TIMEOUT);
    loop {
        match recover_group(context, global_shard_id, source_node_id, true).await {
            // The survivors are finishing their children.
            Err(Error::Unavailable(_)) if !backoff.is_expired() => backoff.wait_for_retry().await,
            result => {
                let mut outcome = result.map_err(|error| {
                    describe_partial_effect(error, "recovered the shard that was split")
                })?;
                outcome
                    .removed_node_ids
                    .extend(parent_outcome.removed_node_ids);
                outcome.removed_node_ids.sort();
                outcome.removed_node_ids.dedup();
                return Ok(outcome);
            }
        }
    }
}

/// Only a request without an effect may be refused.
fn describe_partial_effect(error: Error, effect: &str) -> Error {
    match error {
        Error::InvalidInput(cause) => {
            Error::UnknownOutcome(format!("{cause}. The request has already {effect}"))
        }
        error => error,
    }
}

async fn recover_group(
    context: &Context,
    global_shard_id: GlobalShardId,
    source_node_id: Option<NodeId>,
    accepts_data_loss: bool,
) -> Result<RecoveryOutcome> {
    let cluster = &context.cluster;
    let first_plan = plan_recovery(context, global_shard_id, source_node_id).await?;
    if let Some(node_id) = cluster.find_running_node(&first_plan.lost_node_ids).await? {
        return Err(Error::Unavailable(format!(
            "Peer {node_id} is running, but peer {} does not reach it. Repeat the request later, or \
             through another peer",
            cluster.get_node_id()
        )));
    }
    if !accepts_data_loss {
        return Err(Error::from_unaccepted_data_loss(
            &first_plan.describe_effects(),
        ));
    }
    // The logs are compared again after the removal, when no lost node can change them any more.
    cluster
        .submit_command(Command::RemoveLostNodes(first_plan.lost_node_ids.clone()))
        .await?;
    let plan =
        (plan_recovery(context, global_shard_id, source_node_id).await).map_err(|error| {
            describe_partial_effect(error, "removed the unreachable peers of the shard")
        })?;
    if !plan
        .lost_node_ids
        .iter()
        .all(|id| first_plan.lost_node_ids.contains(id))
    {
        return Err(Error::Unavailable(format!(
            "Another peer of shard {global_shard_id} became unreachable during the recovery"
        )));
    }

    tracing::warn!(shard_key = %global_shard_id, "the recovery {}", plan.describe_effects());
    let source_node_id = match &plan.source {
        RecoverySource::Survivors(replicas) => Some(replicas[0].node_id),
        &RecoverySource::Empty(node_id) => {
            set_recovery_source(context, node_id, global_shard_id, plan.retired_copy).await?;
            plan.retired_copy.map(|_| node_id)
        }
    };
    let command = Command::RecoverShard {
        expected_shard: plan.shard,
        source: plan.source,
    };
    let version = cluster.submit_command(command).await?;
    let retirement = cluster.wait_for_map(|map| {
        map.iter_transfers()
            .all(|transfer| transfer.started_version != version)
    });
    // After the timeout, a lagging survivor is still catching up. The recovery is committed.
    let _ = timeout(ELECTION_TIMEOUT, retirement).await;
    Ok(RecoveryOutcome {
        source_node_id,
        removed_node_ids: first_plan.lost_node_ids,
    })
}

async fn plan_recovery(
    context: &Context,
    global_shard_id: GlobalShardId,
    source_node_id: Option<NodeId>,
) -> Result<Plan> {
    let map = context.cluster.prepare_planning().await.map_err(|error| {
        Error::Unavailable(format!(
            "{error}. If it has lost its majority, recover it first"
        ))
    })?;
    let (shard, shard_id) = (
        map.require_shard(global_shard_id)?.clone(),
        global_shard_id.shard_id,
    );
    let (reachable_members, lost_members): (Vec<Replica>, Vec<Replica>) =
        shard.iter_members().partition(|member| {
            context
                .transport
                .get_peer_status(member.node_id)
                .is_reachable
        });

    let (mut survivors, mut unopened_members, mut is_leader_known) =
        (Vec::new(), Vec::new(), false);
    for member @ Replica {
        replica_id,
        node_id,
    } in reachable_members
    {
        let request = InspectReplica {
            target: Target {
                global_shard_id,
                replica_id,
            },
            map_version: map.version,
        };
        match call_peer(&context.transport, node_id, &request, INSPECTION_TIMEOUT).await?? {
            ReplicaCondition::Running { has_leader, .. } => {
                let request = SummarizeLog(request.target);
                let log =
                    call_peer(&context.transport, node_id, &request, INSPECTION_TIMEOUT).await??;
                let is_voter = shard.replicas.contains(&member);
                survivors.push(Survivor {
                    member,
                    is_voter,
                    log,
                });
                is_leader_known |= has_leader;
            }
            ReplicaCondition::NotOpen => unopened_members.push(member),
            ReplicaCondition::NoFiles => {}
        }
    }
    let retired_copies = match survivors.is_empty() {
        true => collect_retired_copies(context, &map, global_shard_id).await?,
        false => Vec::new(),
    };
    for Replica {
        replica_id,
        node_id,
    } in unopened_members
    {
        // This may be the best copy, unless its parent has the same points.
        if (retired_copies.iter()).all(|(copy, _)| copy.unfinished_child_id != Some(replica_id)) {
            return Err(Error::Unavailable(format!(
                "Peer {node_id} has files of shard {shard_id} that are still loading or are corrupt. \
                 To recover without them, move replicas/{replica_id} out of its data directory"
            )));
        }
    }
    survivors.sort_by_key(|survivor| Reverse((survivor.log.last_id, survivor.is_voter)));
    let source_node_id = match map.is_decided_split_parent(global_shard_id.collection_id) {
        true => select_parent_source(&survivors, source_node_id),
        false => source_node_id,
    };
    let running_count = survivors
        .iter()
        .filter(|survivor| survivor.is_voter)
        .count();
    // A leader without a quorum steps down, so a known leader has one that this node cannot reach.
    if is_leader_known || 2 * running_count > shard.replicas.len() {
        return Err(Error::InvalidInput(format!(
            "Shard {shard_id} has a majority or a leader; this peer reaches {running_count} of its {} replicas",
            shard.replicas.len()
        )));
    }

    let selected_copy = (retired_copies.into_iter())
        .filter(|&(_, node_id)| source_node_id.is_none_or(|id| id == node_id))
        .max();
    let source = match select_source(
        &survivors,
        source_node_id.filter(|_| selected_copy.is_none()),
    )? {
        None => RecoverySource::Empty(
            selected_copy.map_or_else(|| select_founder(context, &map), |(_, node_id)| node_id),
        ),
        Some(best) => {
            // No voter may have applied an entry that the next leader lacks. Two further voters could
            // elect without `best`, and only a log that ends in the same term is a prefix of its log.
            let second = survivors.iter().find(|other| {
                let (id, best_id) = (other.log.last_id, best.log.last_id);
                other.member != best.member
                    && other.is_voter
                    && id.term == best_id.term
                    && id <= best_id
            });
            let voters = [best].into_iter().chain(second);
            RecoverySource::Survivors(voters.map(|voter| voter.member).collect())
        }
    };
    Ok(Plan {
        shard,
        source,
        retired_copy: selected_copy.map(|(copy, _)| copy),
        lost_node_ids: lost_members.iter().map(|member| member.node_id).collect(),
    })
}

/// The operator has selected `source_node_id` for one child. All children start from the parent's
/// cutover, which another survivor may have applied, so the selection decides only a conflict.
fn select_parent_source(survivors: &[Survivor], source_node_id: Option<NodeId>) -> Option<NodeId> {
    source_node_id.filter(|_| {
        select_source(survivors, source_node_id).is_err() || select_source(survivors, None).is_err()
    })
}

/// Returns the survivor on `source_node_id`, or else the first that has the writes of all others.
fn select_source(
    survivors: &[Survivor],
    source_node_id: Option<NodeId>,
) -> Result<Option<&Survivor>> {
    let logs = Vec::from_iter(survivors.iter().map(|survivor| &survivor.log));
    let source = survivors.iter().find(|survivor| match source_node_id {
        Some(node_id) => survivor.member.node_id == node_id,
        None => survivor.log.has_all_commands(&logs),
    });
    match (source, source_node_id) {
        (None, Some(node_id)) => Err(Error::InvalidInput(format!(
            "The source peer {node_id} has no running replica of the shard"
        ))),
        (None, None) if !survivors.is_empty() => {
            let descriptions =
                Vec::from_iter(survivors.iter().map(|Survivor { member, log, .. }| {
                    let LogId { term, index } = log.last_command_id;
                    format!(
                        "peer {} has writes through index {index} of term {term}",
                        member.node_id
                    )
                }));
            let descriptions = descriptions.join("; ");
            Err(Error::InvalidInput(format!(
                "The survivors have conflicting writes, and only the lost replicas knew which were \
                     acknowledged: {descriptions}. Usually they are those of the highest term. Select a \
                     survivor with --source-peer-id (REST: source_peer_id)"
            )))
        }
        _ => Ok(source),
    }
}

fn select_founder(context: &Context, map: &ShardMap) -> NodeId {
    let nodes = map
        .nodes
        .values()
        .filter(|node| context.transport.get_peer_status(node.id).is_reachable);
    let founder = nodes.min_by_key(|node| {
        (
            node.state != NodeState::Active,
            map.iter_node_members(node.id).count(),
        )
    });
    founder.map_or(context.cluster.get_node_id(), |node| node.id)
}

impl Plan {
    fn describe_effects(&self) -> String {
        let shard_id = self.shard.key.shard_id;
        let loss = match &self.source {
            RecoverySource::Survivors(replicas) => format!(
                "continues shard {shard_id} from peer {}, loses the writes that this peer lacks",
                replicas[0].node_id
            ),
            RecoverySource::Empty(node_id) => match self.retired_copy {
                Some(copy) => format!(
                    "continues shard {shard_id} from the former replica {} on peer {node_id}, loses \
                     the writes that this replica lacks",
                    copy.replica_id
                ),
                None => format!("recreates shard {shard_id} empty, loses all its points"),
            },
        };
        let lost_ids: Vec<_> = self.lost_node_ids.iter().map(NodeId::to_string).collect();
        format!(
            "{loss}, and permanently removes the peers [{}]",
            lost_ids.join(", ")
        )
    }
}
