//! Keeps a write that needs a corrupt record out of the log of an only replica.

use bytes::Bytes;
use liveshard_model::Result;

use crate::{
    ShardCommand, ShardReplica, growth::count_upserted_points,
    state_machine::DECODING_COST_NS_PER_BYTE,
};

/// With other voters there is no check: they apply `command`, and provide the record for a repair.
pub(crate) async fn check_command_inputs(replica: &ShardReplica, command: &Bytes) -> Result<()> {
    // An upsert reads no record.
    if count_upserted_points(command).is_some() || !is_sole_voter(replica) {
        return Ok(());
    }
    let (store, command) = (replica.get_store(), command.clone());
    let cost_ns = command.len() * DECODING_COST_NS_PER_BYTE;
    let decode_command = move || postcard::from_bytes(&command);
    match store
        .get_runtime()
        .run_apply_job(cost_ns, decode_command)
        .await
    {
        Ok(
            ShardCommand::Write { map_version, write }
            | ShardCommand::TryWrite { map_version, write },
        ) if map_version >= replica.get_minimum_map_version() => {
            store.check_write_inputs(write).await
        }
        _ => Ok(()),
    }
}

fn is_sole_voter(replica: &ShardReplica) -> bool {
    let (group, status) = (replica.get_group(), replica.get_group().get_status());
    (status.applied_configuration.list_voters()).eq([group.get_member()])
}

#[cfg(test)]
mod tests {
    use liveshard_model::MapVersion;
    use liveshard_storage::ShardWrite;

    use super::*;

    #[test]
    fn prefix_identifies_an_upsert() {
        let map_version = MapVersion(300);
        let encode_write = |write| ShardCommand::Write { map_version, write }.to_bytes();
        let count_points = |write| count_upserted_points(&encode_write(write));
        assert_eq!(count_points(ShardWrite::Upsert(Vec::new())), Some(0));
        assert_eq!(count_points(ShardWrite::Batch(Vec::new())), None);
    }
}
