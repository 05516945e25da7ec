//! Resolves collection names and detects replaced groups, so that a stale map cannot break G2.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use liveshard_model::{Error, MapVersion, Result};
use liveshard_replica::ShardReplica;
use liveshard_shard_map::{Collection, ShardMap};
use tokio::time::timeout;

use crate::{context::Context, descriptions::confirm_parameters, read::check_map_version};

const MAP_DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, a request that can do without the metadata group tries to.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The collection that a name was bound to in `map_version`.
#[derive(Clone)]
pub(crate) struct Target {
    pub collection: Arc<Collection>,
    pub map_version: MapVersion,
}

/// Why a request on a [`Target`] did not complete.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum TargetError {
    #[error("the collection name must be resolved again by map version {minimum_version} or later")]
    StaleMap { minimum_version: MapVersion },
    #[error(transparent)]
    Failed(#[from] Error),
}

pub(crate) type TargetResult<T> = Result<T, TargetError>;

impl Target {
    /// For work that identifies its collection by id, and is therefore unaffected by rebinds.
    pub(crate) fn from_collection(collection: Arc<Collection>) -> Self {
        Self {
            collection,
            map_version: MapVersion(u64::MAX),
        }
    }

    fn from_name(map: &ShardMap, name: &str) -> Result<Self> {
        Ok(Self {
            collection: require_collection(map, name)?.clone(),
            map_version: map.version,
        })
    }
}

pub(crate) fn require_collection<'a>(map: &'a ShardMap, name: &str) -> Result<&'a Arc<Collection>> {
    map.resolve_name(name)
        .ok_or_else(|| Error::NotFound(format!("Not found: Collection `{name}` doesn't exist!")))
}

impl Context {
    /// Uses the local map where shards can detect that it is stale, and the metadata group
    /// otherwise: for an unknown name, and during a rebind.
    pub(crate) async fn resolve_target(&self, name: &str) -> Result<Target> {
        match self.find_local_target(name) {
            Some(target) => Ok(target),
            None => self.resolve_current_target(name).await,
        }
    }

    fn find_local_target(&self, name: &str) -> Option<Target> {
        let map = self.cluster.load_map();
        (Target::from_name(&map, name).ok())
            .filter(|target| !map.is_rebind_pending(target.collection.id))
    }

    pub(crate) async fn resolve_current_target(&self, name: &str) -> Result<Target> {
        Target::from_name(&*self.cluster.read_linearizable_map().await?, name)
    }

    /// Returns the target on which to repeat a request that failed on `target`, or its final error.
    pub(crate) async fn refresh_target(
        &self,
        name: &str,
        target: &Target,
        error: TargetError,
    ) -> Result<Target> {
        match error {
            TargetError::StaleMap { minimum_version } => {
                timeout(MAP_DELIVERY_TIMEOUT, self.cluster.wait_for_version(minimum_version)).await.map_err(|_| {
                    Error::Unavailable(format!("The peer did not receive map version {minimum_version} within {MAP_DELIVERY_TIMEOUT:?}"))
                })?;
                self.resolve_target(name).await
            }
            // Validation reaches no shard, so it may have used a former binding or payload schema.
            TargetError::Failed(error @ Error::InvalidInput(_)) => {
                let current = self.resolve_confirmed_target(name).await?;
                if current.collection.id == target.collection.id
                    && current.collection.config.payload_schema
                        == target.collection.config.payload_schema
                {
                    return Err(error);
                }
                self.resolve_target(name).await
            }
            TargetError::Failed(error) => Err(error),
        }
    }

    /// The other side of a split can remove this node, and then rebind a name without the fence of a
    /// shard that has its quorum here. So a read needs the node majority or the current map.
    async fn require_recent_membership(&self) -> Result<()> {
        let confirmation = async {
            tokio::select! {
                biased;
                true = self.cluster.wait_for_node_majority(MAP_READ_TIMEOUT) => {}
                Ok(_) = self.cluster.read_linearizable_map() => {}
                else => std::future::pending().await,
            }
        };
        timeout(MAP_READ_TIMEOUT, confirmation).await.map_err(|_| {
            Error::Unavailable(format!(
                "Peer {} refuses reads: it cannot reach a majority of the cluster's peers, or a metadata quorum",
                self.cluster.get_node_id()
            ))
        })
    }

    /// Runs the read `operation` on the collection that `name` is bound to, again after each rebind.
    pub(crate) async fn run_on_target<T, F>(
        &self,
        name: &str,
        operation: impl Fn(Target) -> F,
    ) -> Result<T>
    where
        F: Future<Output = TargetResult<T>>,
    {
        if !self.cluster.has_node_majority() {
            // Boxed, so that this rare path does not enlarge the future of every read.
            Box::pin(self.require_recent_membership()).await?;
        }
        let mut target = self.resolve_target(name).await?;
        loop {
            match operation(target.clone()).await {
                Ok(output) => return Ok(output),
                Err(error) => target = self.refresh_target(name, &target, error).await?,
            }
        }
    }

    /// Returns the collection of `target` with its latest known replica sets.
    pub(crate) fn get_placement(&self, target: &Target) -> TargetResult<Arc<Collection>> {
        let map = self.cluster.load_map();
        let collection = map.collections.get(&target.collection.id).cloned();
        collection.ok_or(TargetError::StaleMap {
            minimum_version: map.version,
        })
    }

    /// Like `resolve_current_target`, but without a metadata quorum any shard can confirm the local
    /// map. Clients read a collection's description before they search it, and the data path must
    /// outlive that group.
    pub(crate) async fn resolve_confirmed_target(&self, name: &str) -> Result<Target> {
        let mut current_map = Box::pin(self.cluster.read_linearizable_map());
        let early_result = timeout(MAP_READ_TIMEOUT, &mut current_map).await;
        if let Ok(Ok(map)) = &early_result {
            return Target::from_name(map, name);
        }
        if let Some(target) = Box::pin(self.confirm_local_target(name)).await {
            return Ok(target);
        }
        let map = match early_result {
            Ok(result) => result?,
            Err(_) => current_map.await?,
        };
        Target::from_name(&map, name)
    }

    /// An acknowledged change of a name or an index has fenced all shards, so one that accepts the
    /// local map proves that there has been none, unless this node may have been removed.
    async fn confirm_local_target(&self, name: &str) -> Option<Target> {
        let target = (self.find_local_target(name)).filter(|_| {
            self.cluster.has_node_majority() && !self.cluster.may_have_rolled_back_map()
        })?;
        let reads = (target.collection.shards.iter())
            .map(|shard| check_map_version(self, &target, shard.key.shard_id).boxed());
        select_ok(reads).await.ok()?;
        confirm_parameters(self, &target).await.then_some(target)
    }

    /// Looks up something that operators need even without a metadata quorum. Only the current map
    /// can make `find_item` fail.
    pub(crate) async fn find_in_recent_map<T>(
        &self,
        find_item: impl Fn(&Arc<ShardMap>) -> Result<T>,
    ) -> Result<T> {
        match find_item(&self.read_recent_map().await?) {
            Ok(item) => Ok(item),
            Err(_) => find_item(&self.cluster.read_linearizable_map().await?),
        }
    }

    /// Returns the current map, or the local one if the metadata group has no quorum.
    async fn read_recent_map(&self) -> Result<Arc<ShardMap>> {
        match timeout(MAP_READ_TIMEOUT, self.cluster.read_linearizable_map()).await {
            Ok(Ok(map)) => Ok(map),
            _ if self.cluster.may_have_rolled_back_map() => Err(self.create_unread_map_error()),
            _ => Ok(self.cluster.load_map()),
        }
    }

    /// A linearizable map read, whose error tells if the node's disk may be old.
    pub(crate) async fn read_current_map(&self) -> Result<Arc<ShardMap>> {
        match self.cluster.read_linearizable_map().await {
            Err(_) if self.cluster.may_have_rolled_back_map() => {
                Err(self.create_unread_map_error())
            }
            result => result,
        }
    }

    fn create_unread_map_error(&self) -> Error {
        Error::Unavailable(format!(
            "Peer {} has not read the current shard map since its start",
            self.cluster.get_node_id()
        ))
    }

    /// A sealed group keeps running on nodes with a stale map after a restore has replaced it. So
    /// its read barriers and responses count only if this returns false afterwards (G2).
    pub(crate) async fn may_be_replaced(&self, replica: &ShardReplica) -> bool {
        if replica.get_seal().is_none() {
            return false;
        }
        // Boxed, so that this rare path does not enlarge the future of every read.
        let map = Box::pin(self.cluster.read_linearizable_map()).await;
        !map.is_ok_and(|map| {
            (map.get_shard(replica.get_key())).is_some_and(|shard| shard.restored_version.is_none())
        })
    }
}
