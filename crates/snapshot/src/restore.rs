//! Validates a restore request and begins it. From then on, `restore_driver` needs only the map.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_backup::{ArchiveReader, SnapshotIndex};
use liveshard_model::{
    ClusterVersion, CollectionId, Error, GlobalShardId, NodeId, PayloadSchema, ReplicaCondition,
    RestoreId, RestoreInput, RestoreOptions, Result, ShardId, SnapshotScope,
    check_strict_mode_support, validate_name,
};
use liveshard_read::{CollectStatistics, read_shards};
use liveshard_routing::{ResolvedCollection, read_current_map};
use liveshard_shard_map::{Collection, Command, Shard, SnapshotCommand, SnapshotContents};

use crate::{
    catalog::resolve_scope,
    history::is_history_proven,
    lease::SnapshotLease,
    location::{ResolvedInput, resolve_input},
    restore_config::{check_indexes, select_restored_indexes},
    restore_coordinator::RestoreCoordinator,
    restore_driver::wait_for_seals,
    restore_progress::wait_for_restore,
    seeding::seed_local_replica,
    upload::distribute_archive,
    validation::validate_upload,
};

enum Destination {
    /// The command is submitted only after the input has proved valid.
    NewCollection(Box<Command>),
    UnwrittenCollection {
        collection: Arc<Collection>,
        required_indexes: PayloadSchema,
    },
    LiveShard(GlobalShardId),
}

/// The nodes that will have a replica of each restored shard.
type Placement = BTreeMap<ShardId, Vec<NodeId>>;

pub async fn restore_snapshot(
    restores: Arc<RestoreCoordinator>,
    scope: SnapshotScope,
    input: RestoreInput,
    options: RestoreOptions,
) -> Result<Option<RestoreId>> {
    let input = resolve_input(&restores.snapshots, input).await?;
    restore_input(restores, scope, input, options).await
}

/// Fails if a restore of `contents` would be refused before it begins.
pub(crate) async fn check_destination(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    contents: &SnapshotContents,
    options: &RestoreOptions,
) -> Result<()> {
    let index = SnapshotIndex::from_bytes(&contents.index)?;
    (plan_destination(restores, scope, &index, options).await).map(drop)
}

pub(crate) async fn restore_input(
    restores: Arc<RestoreCoordinator>,
    scope: SnapshotScope,
    input: ResolvedInput,
    options: RestoreOptions,
) -> Result<Option<RestoreId>> {
    let (destination, contents, checksum, lease) = match input {
        ResolvedInput::Stored { contents, checksum } => {
            let index = SnapshotIndex::from_bytes(&contents.index)?;
            let (destination, _) = plan_destination(&restores, &scope, &index, &options).await?;
            (destination, contents, checksum, None)
        }
        ResolvedInput::Archive(input) => {
            let mut archive = ArchiveReader::new(input);
            let index = archive.read_index().await?;
            if index.replay.is_some() {
                return Err(Error::InvalidInput(
                    "The snapshot refers to a log archive, which no valid snapshot does".into(),
                ));
            }
            let (destination, placement) =
                plan_destination(&restores, &scope, &index, &options).await?;
            let (lease, holder_ids) = (
                SnapshotLease::begin_snapshot(&restores.snapshots, None).await?,
                select_holders(&restores, placement),
            );
            let checksum =
                distribute_archive(&restores, archive, &index, lease.id, &holder_ids).await?;
            let contents = validate_upload(&restores, index, lease.id, holder_ids).await?;
            (destination, contents, Some(checksum), Some(lease))
        }
    };
    let checksum = checksum.as_deref().unwrap_or("none");
    if let Some(expected) = options
        .checksum
        .filter(|expected| !expected.eq_ignore_ascii_case(checksum))
    {
        return Err(Error::InvalidInput(format!(
            "The snapshot has checksum {checksum}, expected {expected}"
        )));
    }

    let destination = match destination {
        Destination::LiveShard(key) => plan_own_shard(&restores, &scope, key, &contents).await?,
        destination => destination,
    };
    restores.runtime.pass_failpoint("restore.begin").await;
    let id = match destination {
        Destination::LiveShard(global_shard_id) => {
            seed_local_replica(
                restores,
                global_shard_id,
                contents,
                lease,
                options.is_asynchronous,
            )
            .await?;
            return Ok(None);
        }
        Destination::UnwrittenCollection {
            collection,
            required_indexes,
        } => {
            // The indexes may have changed during an upload.
            let current = (read_current_map(&restores.cluster)
                .await?
                .collections
                .get(&collection.id))
            .cloned();
            let collection = current.ok_or_else(create_deletion_error)?;
            check_indexes(&restores, &scope, &collection, &required_indexes).await?;
            begin_restore(&restores, collection.id, scope.shard_id, contents).await?
        }
        Destination::NewCollection(command) => {
            begin_restore_into_new_collection(&restores, *command, contents).await?
        }
    };
    drop(lease);
    if options.is_asynchronous {
        wait_for_seals(&restores, id).await?;
    } else {
        wait_for_restore(&restores, id).await?;
    }
    Ok(Some(id))
}

async fn plan_destination(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    index: &SnapshotIndex,
    options: &RestoreOptions,
) -> Result<(Destination, Placement)> {
    let shard_ids: Vec<_> = match scope.shard_id {
        Some(shard_id) => vec![shard_id],
        None => (0..index.config.shard_count).map(ShardId).collect(),
    };
    if let Some(shard_id) = shard_ids
        .iter()
        .find(|id| !index.manifests.contains_key(id))
    {
        return Err(Error::InvalidInput(format!(
            "Cannot restore into {scope}: the snapshot does not contain shard {shard_id}"
        )));
    }
    let (map, name) = (
        restores.cluster.read_linearizable_map().await?,
        &scope.collection_name,
    );
    for (key, schema) in &index.config.payload_schema {
        let min_version = schema.get_min_cluster_version();
        if min_version > map.cluster_version.max(ClusterVersion::MINIMUM) {
            return Err(Error::InvalidInput(format!(
                "Cannot restore into {scope}: the snapshot's payload index of `{key}` needs cluster \
                 version {min_version}, but the cluster has version {}. Finish the upgrade first",
                map.cluster_version
            )));
        }
    }
    if scope.shard_id.is_none() && map.resolve_name(name).is_none() {
        validate_name(name)?;
        let mut request = index.to_create_request();
        request.replication_factor = options.replication_factor.or(request.replication_factor);
        request.validate_for_restore()?;
        check_strict_mode_support(&request.tuning, map.cluster_version)?;
        let command = restores.cluster.plan_collection(name, request).await?;
        let Command::CreateCollection { placement, .. } = &command else {
            unreachable!("the planner returned {command:?}, expected CreateCollection");
        };
        let placement = shard_ids.into_iter().zip(placement.clone()).collect();
        return Ok((Destination::NewCollection(command.into()), placement));
    }

    let collection = resolve_scope(&map, scope)?;
    let (expected, actual) = (&collection.config, &index.config);
    if (actual.shard_count, &actual.vectors) != (expected.shard_count, &expected.vectors) {
        return Err(Error::InvalidInput(format!(
            "Cannot restore into {scope}: the snapshot has {} shards and vectors {:?}, expected {} \
             shards and vectors {:?}",
            actual.shard_count, actual.vectors, expected.shard_count, expected.vectors
        )));
    }
    let is_own_snapshot =
        (index.cluster_id, index.collection_id) == (map.cluster_id, collection.id);
    if let Some(shard_id) = scope.shard_id
        && is_own_snapshot
        && !options.requires_snapshot_contents
    {
        let global_shard_id = GlobalShardId {
            collection_id: collection.id,
            shard_id,
        };
        return Ok((
            Destination::LiveShard(global_shard_id),
            [(shard_id, vec![restores.cluster.get_node_id()])].into(),
        ));
    }
    check_emptiness(restores, scope, &collection, &shard_ids).await?;
    let required_indexes = select_restored_indexes(&map, collection.id, scope, index);
    check_indexes(restores, scope, &collection, &required_indexes).await?;
    let placement = shard_ids
        .into_iter()
        .map(|id| (id, collection.shards[id.0 as usize].list_node_ids()));
    Ok((
        Destination::UnwrittenCollection {
            collection: collection.clone(),
            required_indexes,
        },
        placement.collect(),
    ))
}

/// A snapshot seeds a replica only if the shard is known to have applied its writes. Any other shard may
/// have lost them in a recovery, so it must take the contents, or refuse them if it has been written.
async fn plan_own_shard(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    key: GlobalShardId,
    contents: &SnapshotContents,
) -> Result<Destination> {
    let collection = restores
        .cluster
        .load_map()
        .collections
        .get(&key.collection_id)
        .cloned();
    let collection = collection.ok_or_else(create_deletion_error)?;
    count_target_points(restores, scope, &collection, &[key.shard_id]).await?;
    let shard = &collection.shards[key.shard_id.0 as usize];
    check_intact_replica(restores, scope, shard).await?;
    if is_history_proven(restores, &collection, shard, contents).await? {
        return Ok(Destination::LiveShard(key));
    }
    (check_emptiness(restores, scope, &collection, &[key.shard_id]).await).map_err(|error| match error {
        Error::InvalidInput(message) => Error::InvalidInput(format!(
            "{message}. The shard is not known to have the writes of this snapshot; to only add a \
             replica, use replicate_shard or a new snapshot"
        )),
        error => error,
    })?;
    Ok(Destination::UnwrittenCollection {
        collection,
        required_indexes: PayloadSchema::new(),
    })
}

/// Fails if `shard` has a corrupt replica and no intact one, because a seed repairs no existing replica.
async fn check_intact_replica(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    shard: &Shard,
) -> Result<()> {
    let (cluster, key, node_ids) = (&restores.cluster, shard.key, shard.list_node_ids());
    let is_corrupt = cluster.observe_and_plan(cluster.load_map(), move |planner| {
        let observations = planner.observations;
        (node_ids.iter()).any(|&id| {
            (observations.find_condition(id, key)).is_some_and(ReplicaCondition::is_corrupt)
        }) && !(node_ids.iter()).any(|&id| observations.is_reported_intact(id, key))
    });
    match is_corrupt.await {
        true => Err(Error::Unavailable(format!(
            "Cannot restore into {scope}: it has corrupt files and no intact replica. Retry after \
             their repair, or restore into a new collection"
        ))),
        false => Ok(()),
    }
}

/// The seals decide. This check spares a live target, whose writes fail until they have.
async fn check_emptiness(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    collection: &Arc<Collection>,
    shard_ids: &[ShardId],
) -> Result<()> {
    match count_target_points(restores, scope, collection, shard_ids).await? {
        0 => Ok(()),
        _ => Err(Error::from_written_target(scope)),
    }
}

/// Fails if a shard has no serving quorum, without which it can be neither sealed nor copied.
async fn count_target_points(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    collection: &Arc<Collection>,
    shard_ids: &[ShardId],
) -> Result<u64> {
    let resolved = ResolvedCollection::from_collection(collection.clone());
    let outputs = read_shards(
        &restores.reader,
        &resolved,
        shard_ids,
        CollectStatistics(Vec::new()),
    )
    .await;
    let outputs = outputs.map_err(|error| {
        Error::Unavailable(format!(
            "Cannot restore into {scope}. Retry once it can be read, or restore into a new collection. {error}"
        ))
    })?;
    Ok(outputs
        .iter()
        .map(|statistics| statistics.point_count)
        .sum())
}

fn select_holders(
    restores: &RestoreCoordinator,
    placement: Placement,
) -> BTreeMap<ShardId, NodeId> {
    let get_cost = |&node_id: &NodeId| {
        (
            node_id != restores.cluster.get_node_id(),
            !restores.transport.get_peer_status(node_id).is_healthy(),
        )
    };
    let holders = placement.into_iter().map(|(shard_id, node_ids)| {
        (
            shard_id,
            node_ids
                .into_iter()
                .min_by_key(get_cost)
                .expect("a shard has a replica"),
        )
    });
    holders.collect()
}

async fn begin_restore(
    restores: &RestoreCoordinator,
    collection_id: CollectionId,
    shard_id: Option<ShardId>,
    contents: SnapshotContents,
) -> Result<RestoreId> {
    let command = SnapshotCommand::BeginRestore {
        collection_id,
        shard_id,
        contents,
    };
    restores.cluster.submit_command(command.into()).await
}

async fn begin_restore_into_new_collection(
    restores: &RestoreCoordinator,
    creation: Command,
    contents: SnapshotContents,
) -> Result<RestoreId> {
    let Command::CreateCollection {
        name,
        config,
        placement,
    } = creation
    else {
        unreachable!("plan_collection returns a CreateCollection, got {creation:?}");
    };
    let command = SnapshotCommand::BeginRestoreIntoNewCollection {
        name,
        config,
        placement,
        contents,
    };
    restores.cluster.submit_command(command.into()).await
}

fn create_deletion_error() -> Error {
    Error::NotFound("The collection was deleted during the restore".into())
}
