//! Continues a shard that has lost its majority. See `journal/majority-loss.md`.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use liveshard_model::{Error, MapVersion, NodeId, RecoveryOutcome, Result, ShardKey};
use liveshard_shard_map::{Command, NodeState, RecoverySource, Replica, Shard, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    context::Context,
    peer::{Target, call_peer},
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

struct Plan {
    shard: Arc<Shard>,
    source: RecoverySource,
    lost_node_ids: Vec<NodeId>,
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    let handler = context.clone();
    context
        .transport
        .register_handler(move |_, request| inspect_replica(handler.clone(), request));
}

async fn inspect_replica(
    context: Arc<Context>,
    request: InspectReplica,
) -> Result<ReplicaCondition> {
    let Target {
        shard_key,
        replica_id,
    } = request.target;
    context.cluster.wait_for_version(request.map_version).await;
    if let Some(replica) = context.find_replica(shard_key)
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
    Ok(if has_files {
        ReplicaCondition::NotOpen
    } else {
        ReplicaCondition::NoFiles
    })
}

pub(crate) async fn recover_shard(
    context: &Context,
    shard_key: ShardKey,
    accepts_data_loss: bool,
) -> Result<RecoveryOutcome> {
    let cluster = &context.cluster;
    let first_plan = plan_recovery(context, shard_key).await?;
    if !accepts_data_loss {
        return Err(Error::from_unaccepted_data_loss(
            &first_plan.describe_effects(),
        ));
    }
    // The logs are compared again after the removal, when no lost node can change them any more.
    cluster
        .submit_command(Command::RemoveLostNodes(first_plan.lost_node_ids.clone()))
        .await?;
    let plan = plan_recovery(context, shard_key).await?;
    if !plan
        .lost_node_ids
        .iter()
        .all(|id| first_plan.lost_node_ids.contains(id))
    {
        return Err(Error::Unavailable(format!(
            "Another peer of shard {shard_key} became unreachable during the recovery"
        )));
    }

    tracing::warn!(%shard_key, "the recovery {}", plan.describe_effects());
    let source_node_id = match &plan.source {
        RecoverySource::Survivors(replicas) => Some(replicas[0].node_id),
        RecoverySource::Empty(_) => None,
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

async fn plan_recovery(context: &Context, shard_key: ShardKey) -> Result<Plan> {
    let map = context.cluster.prepare_planning().await.map_err(|error| {
        Error::Unavailable(format!(
            "{error}. If it has lost its majority, recover it first"
        ))
    })?;
    let (shard, shard_id) = (map.require_shard(shard_key)?.clone(), shard_key.shard_id);
    let (reachable_members, lost_members): (Vec<Replica>, Vec<Replica>) =
        shard.iter_members().partition(|member| {
            context
                .transport
                .get_peer_status(member.node_id)
                .is_reachable
        });

    let (mut survivors, mut is_leader_known) = (Vec::new(), false);
    for member @ Replica {
        replica_id,
        node_id,
    } in reachable_members
    {
        let request = InspectReplica {
            target: Target {
                shard_key,
                replica_id,
            },
            map_version: map.version,
        };
        match call_peer(&context.transport, node_id, &request, INSPECTION_TIMEOUT).await?? {
            ReplicaCondition::Running {
                last_term,
                last_index,
                has_leader,
            } => {
                survivors.push((
                    (last_term, last_index, shard.replicas.contains(&member)),
                    member,
                ));
                is_leader_known |= has_leader;
            }
            // A recovery deletes the replicas that it excludes, and this may be the best copy.
            ReplicaCondition::NotOpen => {
                return Err(Error::Unavailable(format!(
                    "Peer {node_id} has files of shard {shard_id} that are still loading or are corrupt. \
                     To recover without them, move replicas/{replica_id} out of its data directory"
                )));
            }
            ReplicaCondition::NoFiles => {}
        }
    }
    survivors.sort_by_key(|&(rank, _)| Reverse(rank));
    let running_count = (survivors.iter())
        .filter(|(_, member)| shard.replicas.contains(member))
        .count();
    // A leader without a quorum steps down, so a known leader has one that this node cannot reach.
    if is_leader_known || 2 * running_count > shard.replicas.len() {
        return Err(Error::InvalidInput(format!(
            "Shard {shard_id} has a majority or a leader; this peer reaches {running_count} of its {} replicas",
            shard.replicas.len()
        )));
    }

    let source = match survivors.split_first() {
        None => RecoverySource::Empty(select_founder(context, &map)),
        Some((&((best_term, ..), best), others)) => {
            // No voter may have applied an entry that the next leader lacks. Two further voters could
            // elect without `best`, and only a log that ends in the same term is a prefix of its log.
            let second = (others.iter())
                .find(|&&((last_term, _, is_voter), _)| is_voter && last_term == best_term)
                .map(|&(_, member)| member);
            RecoverySource::Survivors([best].into_iter().chain(second).collect())
        }
    };
    Ok(Plan {
        shard,
        source,
        lost_node_ids: lost_members.iter().map(|member| member.node_id).collect(),
    })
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
            RecoverySource::Empty(_) => {
                format!("recreates shard {shard_id} empty, loses all its points")
            }
        };
        let lost_ids: Vec<_> = self.lost_node_ids.iter().map(NodeId::to_string).collect();
        format!(
            "{loss}, and permanently removes the peers [{}]",
            lost_ids.join(", ")
        )
    }
}
