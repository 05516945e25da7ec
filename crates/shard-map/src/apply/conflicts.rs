//! Decides which commands the long operations of a collection exclude. Logged commands keep their
//! outcomes, so a change of a pair needs a new command or a cluster version.

use itertools::Itertools;
use liveshard_model::{
    CollectionId, Error, MigrationLock, Result, ShardId, SnapshotScope, Tagged, TransferId,
};

use crate::{
    Collection, Command, MigrationCommand, OperationCommand, Restore, ShardMap, SnapshotCommand,
    Split, SplitCommand, SplitStage, TransferCause, TransferRequest, VectorAction,
};

/// What a command starts or changes in one collection.
#[derive(Clone, Copy)]
pub(super) enum OperationKind {
    Split,
    Restore {
        /// `None` selects all shards.
        shard_id: Option<ShardId>,
        is_guarded: bool,
    },
    /// Acquires or replaces a migration lock.
    Migration,
    /// A guarded request of an operator.
    OperatorTransfer(ShardId),
    Transfer,
    VectorNameChange,
    IndexChange,
    /// Any other change of the collection, its deletion, or a command of the holder of its lock.
    OtherChange,
}

#[derive(Clone, Copy)]
enum RunningOperation<'a> {
    Split(&'a Split),
    Migration(&'a MigrationLock),
    Restore(&'a Restore),
    /// Queued or undecided.
    OperatorTransfer(ShardId, TransferId),
}

pub(super) fn check_command_conflicts(map: &ShardMap, command: &Command) -> Result<()> {
    (classify_command(command, false).into_iter())
        .try_for_each(|(collection_id, kind)| map.check_conflict(collection_id, kind))
}

impl ShardMap {
    /// Fails if a running operation of the collection excludes `kind`. A missing collection has none.
    pub(super) fn check_conflict(
        &self,
        collection_id: CollectionId,
        kind: OperationKind,
    ) -> Result<()> {
        let Some(collection) = self.collections.get(&collection_id) else {
            return Ok(());
        };
        let conflict = (iterate_running_operations(self, collection))
            .find_map(|operation| find_conflict(collection, kind, operation));
        conflict.map_or(Ok(()), Err)
    }
}

fn iterate_running_operations<'a>(
    map: &'a ShardMap,
    collection: &'a Collection,
) -> impl Iterator<Item = RunningOperation<'a>> {
    let split = (map.find_split(collection.id)).map(|split| RunningOperation::Split(split));
    let migration = (map.get_migration_lock(collection.id)).map(RunningOperation::Migration);
    let restores = (map.restores.values())
        .filter(|restore| restore.collection_id == collection.id)
        .map(|restore| RunningOperation::Restore(restore));
    let started_transfers = (collection.shards.iter())
        .filter_map(|shard| shard.transfer.as_ref())
        .filter(|transfer| transfer.is_running())
        .map(|transfer| (transfer.id, transfer.to_request()));
    let transfers = (map.queued_transfers.iter())
        .map(|(&id, &request)| (id, request))
        .chain(started_transfers)
        .filter(|(_, request)| {
            request.global_shard_id.collection_id == collection.id
                && request.cause == TransferCause::Operator
        })
        .map(|(id, request)| {
            RunningOperation::OperatorTransfer(request.global_shard_id.shard_id, id)
        });
    (split.into_iter().chain(migration).chain(restores)).chain(transfers)
}

fn find_conflict(
    collection: &Collection,
    kind: OperationKind,
    operation: RunningOperation,
) -> Option<Error> {
    use OperationKind as Kind;

    let name = &collection.name;
    match operation {
        RunningOperation::Split(split) => {
            // Clients would not see a change of the side to which no name resolves.
            let is_hidden = split.get_visible_id() != collection.id;
            let is_excluded = match kind {
                Kind::Split if !is_hidden => {
                    return Some(Error::AlreadyExists(format!(
                        "Collection `{name}` is being split into {} shards",
                        split.get_shard_count()
                    )));
                }
                Kind::Split | Kind::Restore { .. } => true,
                // The children depend on the local replicas of their parent.
                Kind::OperatorTransfer(_) | Kind::Transfer => {
                    split.parent_id == collection.id && split.stage != SplitStage::Preparing
                }
                Kind::Migration | Kind::VectorNameChange | Kind::IndexChange | Kind::OtherChange => {
                    is_hidden
                }
            };
            is_excluded.then(|| {
                Error::Unavailable(format!(
                    "Collection `{name}` is being split. Repeat the request after the split"
                ))
            })
        }
        RunningOperation::Migration(lock) => match kind {
            Kind::Split | Kind::Restore { .. } | Kind::VectorNameChange | Kind::IndexChange => {
                Some(lock.to_error(name))
            }
            // `apply_migration_command` compares the sources and the tokens of two passes.
            Kind::Migration => None,
            Kind::OperatorTransfer(_) | Kind::Transfer | Kind::OtherChange => None,
        },
        RunningOperation::Restore(Restore {
            id,
            scope,
            replicas,
            ..
        }) => {
            let action = match kind {
                Kind::Split => format!("split collection `{name}`"),
                Kind::Migration => format!("migrate into collection `{name}`"),
                // A restore ends on the nodes on which it began, so it would revert the transfer.
                Kind::OperatorTransfer(shard_id) if replicas.contains_key(&shard_id) => {
                    format!("change the replicas of {scope}")
                }
                Kind::VectorNameChange => {
                    return Some(Error::Unavailable(format!(
                        "The vector names of {scope} cannot change during restore {id}. Retry after its end"
                    )));
                }
                // It aborts the running restores of the same shards.
                Kind::Restore { .. } => return None,
                Kind::OperatorTransfer(_) | Kind::Transfer | Kind::IndexChange | Kind::OtherChange => {
                    return None;
                }
            };
            Some(Error::InvalidInput(format!(
                "Cannot {action} during restore {id}. Wait for the restore, or abort it"
            )))
        }
        RunningOperation::OperatorTransfer(moved_shard_id, id) => match kind {
            Kind::Restore {
                shard_id,
                is_guarded,
            } => (is_guarded && shard_id.is_none_or(|shard_id| shard_id == moved_shard_id)).then(|| {
                let scope = SnapshotScope {
                    collection_name: name.clone(),
                    shard_id,
                };
                Error::InvalidInput(format!(
                    "Cannot restore into {scope} during transfer {id}. Wait for the transfer, or abort it"
                ))
            }),
            // The decision of a split waits for the transfer, and so does a queued transfer of its shard.
            Kind::Split | Kind::OperatorTransfer(_) | Kind::Transfer => None,
            Kind::Migration | Kind::VectorNameChange | Kind::IndexChange | Kind::OtherChange => None,
        },
    }
}

/// Omits the commands that only continue or end a running operation, and those without a collection.
fn classify_command(command: &Command, is_guarded: bool) -> Vec<(CollectionId, OperationKind)> {
    use OperationKind as Kind;

    let classify_transfer = |request: &TransferRequest, is_new_request: bool| {
        let key = request.global_shard_id;
        match is_new_request && is_guarded && request.cause == TransferCause::Operator {
            true => (key.collection_id, Kind::OperatorTransfer(key.shard_id)),
            false => (key.collection_id, Kind::Transfer),
        }
    };
    let operation = match command {
        Command::Guarded { command, .. } => return classify_command(command, true),
        Command::Split(Tagged(SplitCommand::Begin { collection_id, .. })) => {
            (*collection_id, Kind::Split)
        }
        &Command::Snapshot(SnapshotCommand::BeginRestore {
            collection_id,
            shard_id,
            ..
        }) => {
            let kind = Kind::Restore {
                shard_id,
                is_guarded,
            };
            (collection_id, kind)
        }
        Command::Migration(collection_id, command) => match command {
            MigrationCommand::AcquireLock(_) | MigrationCommand::ReplaceLock(..) => {
                (*collection_id, Kind::Migration)
            }
            MigrationCommand::ReleaseLock(_) | MigrationCommand::SetPayloadIndex { .. } => {
                (*collection_id, Kind::OtherChange)
            }
        },
        Command::QueueTransfer(request)
        | Command::Operation(OperationCommand::QueueExclusiveTransfer { request, .. }) => {
            classify_transfer(request, true)
        }
        Command::StartTransfer { request, .. } => classify_transfer(request, false),
        Command::Operation(OperationCommand::QueueRebalance { requests, .. }) => {
            let ids = (requests.iter()).map(|request| request.global_shard_id.collection_id);
            return Vec::from_iter(ids.dedup().map(|id| (id, Kind::Transfer)));
        }
        Command::Vector(collection_id, Tagged(command)) => match command.action {
            VectorAction::Prepare(_)
            | VectorAction::Publish { .. }
            | VectorAction::Remove { .. } => (*collection_id, Kind::VectorNameChange),
            VectorAction::SetCodebook { .. } | VectorAction::SetProbeBudgets(_) => {
                (*collection_id, Kind::OtherChange)
            }
        },
        Command::SetPayloadIndex { collection_id, .. } => (*collection_id, Kind::IndexChange),
        Command::UpdateCollection { collection_id, .. }
        | Command::SetCodebook { collection_id, .. }
        | Command::DeleteCollection { collection_id, .. }
        | Command::Schedule(collection_id, _) => (*collection_id, Kind::OtherChange),
        Command::Split(_)
        | Command::Snapshot(_)
        | Command::Operation(_)
        | Command::AdvanceTransfer { .. }
        | Command::RecoverShard { .. }
        | Command::CreateCollection { .. }
        | Command::BeginRebind { .. }
        | Command::AbortRebind { .. }
        | Command::UpdateAliases { .. }
        | Command::JoinNode(_)
        | Command::SetNodeLocation { .. }
        | Command::SetNodeDraining { .. }
        | Command::SetNodeCounted { .. }
        | Command::RemoveNode { .. }
        | Command::RemoveLostNodes(_)
        | Command::StartVoterChange { .. }
        | Command::AdvanceVoterChange { .. }
        | Command::SetRestrictions { .. }
        | Command::RecordCommittedVersion(_)
        | Command::SkipVersions(_)
        | Command::RaiseClusterVersion { .. } => return Vec::new(),
    };
    vec![operation]
}
