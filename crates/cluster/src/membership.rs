//! A node's identity, its map and its view of the other members. None of them needs the metadata
//! group, so a restarted node serves while that group has no quorum.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use liveshard_model::{Error, NodeId, Result};
use liveshard_runtime::{Runtime, retry_on_full_disk};
use liveshard_shard_map::ShardMap;
use liveshard_transport::{Lineage, Transport};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{
    ClusterOptions, InitReceiver,
    conflicts::Conflicts,
    discovery::{Discovery, ProbeResponse},
    distribution,
    duplicates::check_recorded_address,
    identity::Identity,
    join::Joiner,
    log_damage::LogDamage,
    lost_nodes::is_removal_committed,
    majority_changes,
    majority_probes::{MajorityProbes, register_majority_handler},
    map_forks,
    map_store::MapStore,
    outdated_data,
    stopped_upgrade::StoppedUpgrade,
};

/// How long a heartbeat counts toward `has_node_majority`.
pub const MAJORITY_WINDOW: Duration = Duration::from_millis(1900);

/// The result of `join_cluster`, which `Cluster::start` consumes.
pub struct Membership {
    pub(crate) node_id: NodeId,
    pub(crate) options: ClusterOptions,
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) store: Arc<MapStore>,
    pub(crate) conflicts: Arc<Conflicts>,
    /// The map with which this incarnation joined.
    pub(crate) join_map: Arc<ShardMap>,
    /// See `Cluster::is_predecessor`.
    pub(crate) predecessor_ids: BTreeSet<NodeId>,
    /// Whether this process has completed a linearizable read of the map.
    pub(crate) has_read_current_map: AtomicBool,
    /// Whether the node, if it is the only metadata voter, can have forgotten no member (G8).
    pub(crate) knows_all_members: AtomicBool,
    /// Why the current metadata replica of this node cannot serve.
    pub(crate) metadata_damage: watch::Sender<Option<LogDamage>>,
    pub(crate) majority_probes: MajorityProbes,
    majority_expiry_time: Mutex<Instant>,
}

/// Loads the node's identity. If it has none, founds or joins a cluster first. From then on, and
/// until the node stops, the map and the peers of `transport` are kept up to date.
///
/// Call it before anything else opens the data directory: after `Exit::Rejoin`, it moves the WAL
/// and the replicas of the previous incarnation away.
pub async fn join_cluster(
    options: &ClusterOptions,
    runtime: &Runtime,
    transport: &Transport,
    init_receiver: InitReceiver,
) -> Result<Membership> {
    // Each attempt reads the identity file again, because a volume may have been mounted meanwhile.
    let identity = retry_on_full_disk("store the identity", || async {
        Ok::<_, Error>(match Identity::read_file(runtime).await? {
            Some(identity) => identity,
            None => Identity::begin_incarnation(runtime, None).await?,
        })
    })
    .await?;
    let responders = Arc::new(ProbeResponders::default());
    responders.clone().register_handler(transport);
    let is_new_member = matches!(identity, Identity::Joining(_));
    let (node_id, initial_map) = match identity {
        Identity::Member {
            node_id,
            initial_map,
        } => (node_id, initial_map),
        Identity::Joining(intent) => {
            let intent = intent.bind_to_address(&options.location.peer_address);
            let joiner = (responders.joiner)
                .get_or_init(|| Joiner::new(options.clone(), transport.clone(), intent.clone()));
            let map = joiner.obtain_membership(runtime, init_receiver).await?;
            let node_id = map
                .find_node_by_token(intent.join_token)
                .expect("the node has joined")
                .id;
            let identity = Identity::Member {
                node_id,
                initial_map: map.clone(),
            };
            retry_on_full_disk("store the identity", || async {
                joiner.check_identity_file().await?;
                if let Some(predecessor) = &intent.predecessor {
                    outdated_data::quarantine_files(runtime, predecessor.node_id).await?;
                }
                Ok::<_, Error>(identity.write_file(runtime).await?)
            })
            .await?;
            tracing::info!(%node_id, cluster_id = %map.cluster_id, "joined the cluster");
            (node_id, map)
        }
    };

    let predecessor_ids = (initial_map.iter_shards().flat_map(|shard| &shard.replicas))
        .chain(&initial_map.metadata_group.voters)
        .map(|replica| replica.node_id)
        .filter(|&id| is_removal_committed(&initial_map, id))
        .collect();
    let store = Arc::new(MapStore::open_store(runtime, initial_map.clone()).await);
    let map = store.load_map();
    let check = check_recorded_address(transport, &map, node_id, None);
    check.await.map_err(Error::InvalidInput)?;
    (responders
        .stopped_upgrade
        .upgrade_data_directory(options, transport, node_id, &map))
    .await?;
    distribution::register_handlers(transport, &store);
    register_majority_handler(transport, store.clone());
    majority_changes::register_handler(transport, store.clone());
    map_forks::register_handler(runtime, transport, &store);
    transport.set_map_version(map.version);
    transport.set_lineage(create_lineage(&map));
    transport.set_identity(map.cluster_id, node_id);
    let membership = Membership {
        node_id,
        options: options.clone(),
        runtime: runtime.clone(),
        transport: transport.clone(),
        store,
        conflicts: Arc::default(),
        join_map: initial_map,
        predecessor_ids,
        has_read_current_map: AtomicBool::new(false),
        knows_all_members: AtomicBool::new(is_new_member),
        metadata_damage: watch::Sender::new(None),
        majority_probes: MajorityProbes::default(),
        majority_expiry_time: Mutex::new(Instant::now()),
    };
    responders
        .discovery
        .get_or_init(|| membership.spawn_tasks());
    membership.check_founder_settings().await?;
    Ok(membership)
}

/// The transport has one probe handler for all phases of a start.
#[derive(Default)]
struct ProbeResponders {
    joiner: OnceLock<Joiner>,
    stopped_upgrade: StoppedUpgrade,
    discovery: OnceLock<Arc<Discovery>>,
}

impl ProbeResponders {
    fn register_handler(self: Arc<Self>, transport: &Transport) {
        let responders = self.clone();
        transport.register_outdated_handler(move |probe| {
            (responders.discovery.get())
                .and_then(|discovery| discovery.answer_outdated_probe(probe))
                .unwrap_or(ProbeResponse::Joining)
        });
        let responders = self.clone();
        transport.register_diverged_handler(move |probe| {
            std::future::ready(match responders.discovery.get() {
                Some(discovery) => discovery.answer_diverged_probe(probe),
                None => ProbeResponse::Joining,
            })
        });
        transport.register_join_handler(move |probe| {
            std::future::ready(match (self.discovery.get(), self.joiner.get()) {
                (Some(discovery), _) => discovery.answer_probe(probe),
                (None, Some(joiner)) => joiner.answer_probe(probe),
                (None, None) => self.stopped_upgrade.answer_probe(probe),
            })
        });
    }
}

impl Membership {
    pub fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    pub fn load_map(&self) -> Arc<ShardMap> {
        self.store.load_map()
    }

    fn spawn_tasks(&self) -> Arc<Discovery> {
        let (runtime, transport, store) = (
            self.runtime.clone(),
            self.transport.clone(),
            self.store.clone(),
        );
        let discovery = Arc::new(Discovery::new(
            self.node_id,
            self.options.clone(),
            transport.clone(),
            store.clone(),
            self.conflicts.clone(),
        ));
        let responder = discovery.clone();
        let maintain_map = async move {
            tokio::join!(
                store.publish_maps(&runtime, |map| {
                    transport.set_lineage(create_lineage(map));
                    discovery.set_map(map);
                    transport.set_map_version(map.version);
                }),
                store.persist_maps(&runtime),
                distribution::fetch_missed_versions(&runtime, &transport, &store),
                discovery.clone().probe_peers(runtime.clone()),
            )
        };
        self.runtime.spawn_task(maintain_map).detach();
        responder
    }

    pub(crate) fn is_reachable(&self, node_id: NodeId) -> bool {
        self.transport.get_peer_status(node_id).is_reachable
    }

    pub(crate) fn list_reachable_nodes(&self) -> Vec<NodeId> {
        (self.load_map().nodes.keys().copied())
            .filter(|&node_id| self.is_reachable(node_id))
            .collect()
    }

    pub(crate) fn is_healthy(&self, node_id: NodeId) -> bool {
        self.transport.get_peer_status(node_id).is_healthy()
    }

    /// A majority that was heard in the last half window stays valid for another half, so most
    /// calls do not visit the members.
    pub(crate) fn has_node_majority(&self) -> bool {
        let now = Instant::now();
        if now < *self.majority_expiry_time.lock() {
            return true;
        }
        let map = self.load_map();
        let is_majority_heard_within = |window| {
            map.has_node_majority(|node_id| {
                let last_heard = self.transport.get_peer_status(node_id).last_heard;
                last_heard.is_some_and(|time| now < time + window)
            })
        };
        if is_majority_heard_within(MAJORITY_WINDOW / 2) {
            *self.majority_expiry_time.lock() = now + MAJORITY_WINDOW / 2;
            return true;
        }
        is_majority_heard_within(MAJORITY_WINDOW)
    }
}

fn create_lineage(map: &ShardMap) -> Lineage {
    Lineage {
        recovery_history: map.recovery_history.clone(),
        join_tokens: (map.nodes.values().map(|node| (node.id, node.join_token.0))).collect(),
    }
}
