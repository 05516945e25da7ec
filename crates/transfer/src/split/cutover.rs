//! The steps of a running replica after the map has switched the names of its split.

use std::convert::Infallible;

use liveshard_model::Tagged;
use liveshard_replica::{Cutover, ShardCommand, ShardReplica};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{ShardMap, SplitStage};

use crate::context::Context;

/// Makes a child durable, and commits the cutover of a parent.
pub(crate) async fn complete_cutover(context: &Context, replica: &ShardReplica) -> Infallible {
    let (group, collection_id) = (replica.get_group(), replica.get_key().collection_id);
    if !replica.has_own_checkpoint() {
        context.runtime.pass_failpoint("split.save_child").await;
        group.create_checkpoint().await;
    }
    let find_missing_cutover = |map: &ShardMap| {
        let split =
            (map.find_split(collection_id)).filter(|split| split.parent_id == collection_id)?;
        let SplitStage::Finishing { switched_version } = split.stage else {
            return None;
        };
        let parent = &map.collections[&collection_id];
        (replica
            .get_cutover()
            .is_none_or(|cutover| cutover.split_id != split.id))
        .then_some(Cutover {
            split_id: split.id,
            switched_version,
            child_count: match parent.backup_schedule {
                Some(_) => split.get_shard_count() / parent.config.shard_count,
                None => 0,
            },
        })
    };
    let (mut statuses, mut backoff) = (group.subscribe_status(), Backoff::for_foreground());
    loop {
        let map = (context.cluster)
            .wait_for_map(|map| find_missing_cutover(map).is_some())
            .await;
        drop(statuses.wait_for(|status| status.is_leader).await);
        if let Some(cutover) = find_missing_cutover(&map) {
            context.runtime.pass_failpoint("split.cutover").await;
            let time = (context.cluster).read_confirmed_stamp_time(&map, collection_id);
            let Ok(time) = time.await else {
                continue;
            };
            let command =
                ShardCommand::Split(Tagged(cutover)).to_stamped_bytes(time, &map, collection_id);
            if group.propose_command(None, command).await.is_err() {
                backoff.wait_for_retry().await;
            }
        }
    }
}
