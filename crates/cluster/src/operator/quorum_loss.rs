//! Tells operators which Raft group has no reachable majority, and how to continue without it.

use itertools::Itertools;
use liveshard_model::{MajorityLoss, NodeId, Remedy};
use liveshard_shard_map::{Replica, ShardMap};

/// Describes the metadata group, which a shard's recovery needs, or else the first such shard.
pub(super) fn describe_loss(
    map: &ShardMap,
    has_metadata_leader: bool,
    is_reachable: impl Fn(NodeId) -> bool,
) -> Option<MajorityLoss> {
    let find_absent_majority = |voters: &[Replica]| {
        let node_ids = (voters.iter().map(|voter| voter.node_id))
            .filter(|&id| !is_reachable(id))
            .collect_vec();
        (2 * node_ids.len() >= voters.len()).then_some(node_ids)
    };
    let (unreachable_peer_ids, group, command, risk) = if has_metadata_leader {
        let (shard, node_ids) = (map.iter_shards())
            .find_map(|shard| Some((shard, find_absent_majority(&shard.replicas)?)))?;
        let (name, shard_id) = (
            &map.collections[&shard.key.collection_id].name,
            shard.key.shard_id,
        );
        let argument = shlex::try_quote(name).unwrap_or_default();
        (
            node_ids,
            format!("Shard {shard_id} of collection `{name}`"),
            format!("liveshard recover shard {argument} {shard_id}"),
            "With --accept-data-loss, it removes the shard's unreachable peers, and loses the writes \
             that no reachable replica has",
        )
    } else {
        (
            (map.metadata_group.iter_voter_sets())
                .find_map(|voters| find_absent_majority(&voters))?,
            "The metadata group".into(),
            METADATA_RECOVERY.0.into(),
            METADATA_RECOVERY.1,
        )
    };
    Some(MajorityLoss {
        unreachable_peer_ids,
        advice: format!(
            "{group} has no majority. Start or reconnect those peers, which loses nothing. If they \
             are lost, make sure that they are stopped, and recover it"
        ),
        remedy: Some(Remedy {
            command,
            risk: risk.into(),
        }),
    })
}

/// The command and its risk.
pub(super) const METADATA_RECOVERY: (&str, &str) = (
    "liveshard recover metadata",
    "With --accept-data-loss, it removes all unreachable peers, and loses the metadata changes that \
     no reachable peer has stored",
);
