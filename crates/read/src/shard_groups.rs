//! Shards whose replicas are on the same nodes form a group. The router assigns all of a group to
//! one node, whichever nodes it chooses. See `journal/decisions/stable-pages.md`.

use std::sync::Arc;

use liveshard_model::NodeId;
use liveshard_query::{GroupedViews, ShardOrigin, ViewOrigin, Views};
use liveshard_replica::ShardReplica;
use liveshard_shard_map::{Collection, Shard};

/// Whether `collection` has at least `group_count` groups.
pub(crate) fn has_group_count(collection: &Collection, group_count: usize) -> bool {
    let mut first_shards: Vec<&Shard> = Vec::new();
    collection.shards.iter().any(|shard| {
        if !first_shards.iter().any(|first| first.has_same_nodes(shard)) {
            first_shards.push(shard);
        }
        first_shards.len() >= group_count
    })
}

/// Loads a view of each of `replicas`. They form one group if the map has no `collection`.
pub(crate) fn load_grouped_views(
    node_id: NodeId,
    collection: Option<&Arc<Collection>>,
    replicas: Vec<Arc<ShardReplica>>,
) -> GroupedViews {
    let mut groups: Vec<(Option<&Arc<Shard>>, Vec<_>)> = Vec::new();
    let replica_count = replicas.len();
    for replica in replicas {
        let shard =
            collection.and_then(|collection| collection.get_shard(replica.get_key().shard_id));
        let group = (groups.iter_mut()).rfind(|(first, _)| {
            first
                .zip(shard)
                .is_none_or(|(first, shard)| first.has_same_nodes(shard))
        });
        match group {
            Some((_, members)) => members.push(replica),
            None => groups.push((shard, vec![replica])),
        }
    }
    let mut shards = Vec::with_capacity(replica_count);
    let mut load_view = |replica: &Arc<ShardReplica>| {
        let view = replica.get_store().load_view();
        shards.push(ShardOrigin {
            shard_id: replica.get_key().shard_id,
            replica_id: replica.get_group().get_member().replica_id,
            log_index: view.get_log_index(),
        });
        view
    };
    let groups = (groups.iter())
        .map(|(_, members)| Views::from_iter(members.iter().map(&mut load_view)))
        .collect();
    GroupedViews::new(groups, ViewOrigin { node_id, shards })
}
