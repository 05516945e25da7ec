//! Tells operators which Raft group has no reachable majority, and how to continue without it.

use liveshard_model::{MajorityLoss, NodeId, Remedy};
use liveshard_shard_map::ShardMap;

use crate::metadata::find_absent_majority;

/// Describes the metadata group, which a shard's recovery needs, or else the first such shard.
/// `metadata_voter_sets` is `None` if the metadata group has a leader.
pub(super) fn describe_loss(
    map: &ShardMap,
    metadata_voter_sets: Option<&[Vec<NodeId>]>,
    is_reachable: impl Fn(NodeId) -> bool,
) -> Option<MajorityLoss> {
    let (unreachable_peer_ids, group, command, risk) = if let Some(sets) = metadata_voter_sets {
        (
            find_absent_majority(sets, is_reachable)?,
            "The metadata group".into(),
            METADATA_RECOVERY.0.into(),
            METADATA_RECOVERY.1,
        )
    } else {
        let (shard, node_ids) = (map.iter_visible_shards()).find_map(|shard| {
            Some((
                shard,
                find_absent_majority(&[shard.list_node_ids()], &is_reachable)?,
            ))
        })?;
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
