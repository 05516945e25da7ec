//! Contact by address, for the cases in which the map does not lead to a node: it has lost its
//! disk, its address has changed, or its own map is too old to name a live peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterId, ClusterVersion, MapVersion, NodeId};
use liveshard_runtime::Runtime;
use liveshard_shard_map::{JoinToken, ShardMap, spans_recovery};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ClusterOptions,
    conflicts::Conflicts,
    map_store::{MapStore, MapUpdate},
};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node repeats its announcement until the map has its address, so older ones can expire.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub peer_address: String,
    pub map_version: MapVersion,
}

/// Asks the process at an address for its membership. A member includes its own.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe(pub Option<Announcement>);

impl Rpc for Probe {
    const NAME: &'static str = "cluster.probe";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ProbeResponse;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ProbeResponse {
    /// The node knows of no cluster. `bootstrap_token` is set if it may found one.
    Uninitialized { bootstrap_token: Option<JoinToken> },
    /// The node knows of a cluster and is not a member yet.
    Joining,
    Member {
        announcement: Announcement,
        /// Announced addresses that the map does not have yet.
        changed_addresses: Vec<String>,
        map_update: Option<MapUpdate>,
    },
    /// The lineages of the two nodes diverge. Release 0.3.0 sends no lineage, so it never receives this.
    Diverged(Announcement),
}

pub(crate) async fn probe_address(
    transport: &Transport,
    address: &str,
    probe: &Probe,
) -> Option<ProbeResponse> {
    timeout(PROBE_TIMEOUT, transport.call_address(address, probe))
        .await
        .ok()?
        .ok()
}

/// Maintains the transport's peer addresses. Announced addresses override those of the map, so
/// that metadata voters that have all moved can still form the quorum that records the change.
pub(crate) struct Discovery {
    node_id: NodeId,
    options: ClusterOptions,
    transport: Transport,
    store: Arc<MapStore>,
    conflicts: Arc<Conflicts>,
    state: Mutex<State>,
}

struct State {
    map: Arc<ShardMap>,
    /// Each address with its expiry time.
    overrides: BTreeMap<NodeId, (String, Instant)>,
    /// Probed in the next round.
    learned_addresses: BTreeSet<String>,
    /// The `connection_generation` in which each peer last answered a probe.
    probed_generations: BTreeMap<NodeId, u64>,
}

impl State {
    /// Returns the address at which the transport contacts the member `node_id`.
    fn find_address(&self, node_id: NodeId) -> Option<&String> {
        let recorded_address = &self.map.nodes.get(&node_id)?.location.peer_address;
        Some((self.overrides.get(&node_id)).map_or(recorded_address, |(address, _)| address))
    }
}

impl Discovery {
    pub fn new(
        node_id: NodeId,
        options: ClusterOptions,
        transport: Transport,
        store: Arc<MapStore>,
        conflicts: Arc<Conflicts>,
    ) -> Self {
        let state = Mutex::new(State {
            map: store.load_map(),
            overrides: BTreeMap::new(),
            learned_addresses: BTreeSet::new(),
            probed_generations: BTreeMap::new(),
        });
        let discovery = Self {
            node_id,
            options,
            transport,
            store,
            conflicts,
            state,
        };
        discovery.update_peers(&discovery.state.lock());
        discovery
    }

    pub fn set_map(&self, map: &Arc<ShardMap>) {
        let mut state = self.state.lock();
        let previous_map = std::mem::replace(&mut state.map, map.clone());
        if !previous_map.nodes.ptr_eq(&map.nodes) {
            self.update_peers(&state);
        }
    }

    fn update_peers(&self, state: &State) {
        let addresses = (state.map.nodes.keys())
            .filter_map(|&node_id| Some((node_id, state.find_address(node_id)?.clone())));
        self.transport.set_peers(addresses.collect());
        self.transport
            .set_last_node_id(state.map.get_last_node_id());
    }

    fn create_announcement(&self) -> Announcement {
        Announcement {
            cluster_id: self.store.load_map().cluster_id,
            node_id: self.node_id,
            peer_address: self.options.location.peer_address.clone(),
            map_version: self.store.get_received_version(),
        }
    }

    /// Returns false for an announcement from another cluster, or from a second process with the id of
    /// this node or of a reachable peer. A new address with a recovered map may be such a copy too, or
    /// a node that has joined one.
    fn record_announcement(&self, announcement: &Announcement) -> bool {
        let Announcement {
            node_id,
            peer_address,
            ..
        } = announcement;
        let mut state = self.state.lock();
        if announcement.cluster_id != state.map.cluster_id {
            self.conflicts.record_contact(announcement);
            return false;
        }
        let has_moved =
            (state.find_address(*node_id)).is_some_and(|address| address != peer_address);
        if has_moved && self.transport.get_peer_status(*node_id).is_reachable {
            return false;
        }
        if announcement.map_version > self.store.get_received_version() {
            state.learned_addresses.insert(peer_address.clone());
        }
        let is_member_address =
            || (state.map.nodes.keys()).any(|&id| state.find_address(id) == Some(peer_address));
        if spans_recovery(state.map.version, announcement.map_version)
            && (has_moved || !is_member_address())
        {
            return false;
        }
        let is_changed = (state.map.nodes.get(node_id))
            .is_some_and(|node| node.location.peer_address != *peer_address);
        let previous_address = state.overrides.remove(node_id).map(|(address, _)| address);
        if is_changed {
            let expiry_time = Instant::now() + ANNOUNCEMENT_LIFETIME;
            state
                .overrides
                .insert(*node_id, (peer_address.clone(), expiry_time));
        }
        if previous_address.as_ref() != is_changed.then_some(peer_address) {
            self.update_peers(&state);
        }
        true
    }

    pub fn answer_probe(&self, Probe(sender): Probe) -> ProbeResponse {
        let map_update = sender
            .inspect(|sender| _ = self.record_announcement(sender))
            // The map tells a second process where the first one runs.
            .filter(|sender| sender.cluster_id == self.store.load_map().cluster_id)
            .filter(|sender| !self.store.detect_fork(sender.node_id, sender.map_version))
            .and_then(|sender| {
                // After a metadata recovery, the versions of a removed node may have other content.
                let map = self.store.load_received_map();
                match map.is_node_removed(sender.node_id) {
                    true => Some(MapUpdate::Snapshot(map)),
                    false => self.store.create_update(sender.map_version),
                }
            });
        let state = self.state.lock();
        ProbeResponse::Member {
            announcement: self.create_announcement(),
            changed_addresses: state
                .overrides
                .values()
                .map(|(address, _)| address.clone())
                .collect(),
            map_update,
        }
    }

    pub fn answer_diverged_probe(&self, Probe(sender): Probe) -> ProbeResponse {
        if let Some(sender) = &sender {
            self.conflicts.record_contact(sender);
        }
        ProbeResponse::Diverged(self.create_announcement())
    }

    /// Answers only a removed node, with a map that every release decodes and accepts as newer.
    pub fn answer_outdated_probe(&self, Probe(sender): Probe) -> Option<ProbeResponse> {
        let mut map = ShardMap::clone(&self.store.load_received_map());
        let sender = sender.filter(|sender| {
            sender.cluster_id == map.cluster_id && map.is_node_removed(sender.node_id)
        })?;
        map.cluster_version = ClusterVersion::V1;
        map.version.0 = map.version.0.max(sender.map_version.0.saturating_add(1));
        // Their errors may have variants of later versions.
        map.finished_restores.clear();
        Some(ProbeResponse::Member {
            announcement: self.create_announcement(),
            changed_addresses: Vec::new(),
            map_update: Some(MapUpdate::Snapshot(Arc::new(map))),
        })
    }

    pub async fn probe_peers(self: Arc<Self>, runtime: Runtime) {
        loop {
            let (previous_version, previous_time) = (self.store.load_map().version, Instant::now());
            sleep(PROBE_INTERVAL).await;
            let mut addresses = self.list_probe_addresses(previous_version, previous_time);
            addresses.append(&mut self.begin_round());
            addresses.remove(&self.options.location.peer_address);
            // A silent address must not delay the next round. `PROBE_TIMEOUT` bounds the tasks.
            for address in addresses {
                runtime
                    .spawn_task(self.clone().exchange_announcements(address))
                    .detach();
            }
        }
    }

    /// Removes the expired overrides and takes the learned addresses.
    fn begin_round(&self) -> BTreeSet<String> {
        let mut state = self.state.lock();
        let override_count = state.overrides.len();
        state
            .overrides
            .retain(|_, (_, expiry_time)| *expiry_time > Instant::now());
        if state.overrides.len() < override_count {
            self.update_peers(&state);
        }
        std::mem::take(&mut state.learned_addresses)
    }

    /// Returns no address while there are peers, and all are reachable and have `previous_version`.
    /// A down peer is probed only if a reconnection has failed since `previous_time`, so that the
    /// probes follow the transport's backoff. A reconnected peer is probed until it answers, because
    /// only that makes it detect a fork whose version equals that of this node.
    fn list_probe_addresses(
        &self,
        previous_version: MapVersion,
        previous_time: Instant,
    ) -> BTreeSet<String> {
        let map = self.store.load_map();
        let is_reachable = |node_id| self.transport.get_peer_status(node_id).is_reachable;
        let has_moved = (map.nodes.get(&self.node_id))
            .is_some_and(|node| node.location.peer_address != self.options.location.peer_address);
        let is_isolated = !(map.metadata_group.voters.iter())
            .any(|voter| voter.node_id != self.node_id && is_reachable(voter.node_id));
        let is_voter = map.metadata_group.find_member(self.node_id).is_some();

        let mut addresses = BTreeSet::new();
        if has_moved || is_isolated || is_voter {
            let state = self.state.lock();
            let nodes = map.nodes.values().filter(|node| {
                let status = self.transport.get_peer_status(node.id);
                let is_reconnected = node.id != self.node_id
                    && state.probed_generations.get(&node.id)
                        != Some(&status.connection_generation);
                has_moved
                    || match status.is_down {
                        true => status.last_failure_time >= Some(previous_time),
                        false => {
                            !status.is_reachable
                                || is_reconnected
                                || status.gauges.map_version < previous_version
                        }
                    }
            });
            addresses.extend(nodes.map(|node| node.location.peer_address.clone()));
        }
        // A founder that could never cache a later map knows no peer, and none contacts a removed node.
        if (has_moved || is_isolated) && (!addresses.is_empty() || map.nodes.len() == 1) {
            addresses.extend(self.options.join_addresses.iter().cloned());
        }
        addresses
    }

    async fn exchange_announcements(self: Arc<Self>, address: String) {
        let probe = Probe(Some(self.create_announcement()));
        let response = probe_address(&self.transport, &address, &probe).await;
        match &response {
            Some(ProbeResponse::Diverged(announcement)) => {
                self.conflicts.record_contact(announcement)
            }
            Some(ProbeResponse::Member { announcement, .. }) => {
                let node_id = announcement.node_id;
                let generation = self
                    .transport
                    .get_peer_status(node_id)
                    .connection_generation;
                (self.state.lock().probed_generations).insert(node_id, generation);
            }
            _ => {}
        }
        if let Some(ProbeResponse::Member {
            announcement,
            changed_addresses,
            map_update,
        }) = response
            && let map = self.store.load_received_map()
            && !(announcement.cluster_id == map.cluster_id
                && map.is_node_removed(announcement.node_id))
            && (self.record_announcement(&announcement)
                || matches!(&map_update, Some(MapUpdate::Snapshot(snapshot))
                    if is_continuation_after_skip(&map, snapshot)))
        {
            self.state
                .lock()
                .learned_addresses
                .extend(changed_addresses);
            let is_ignored = self.store.is_peer_ignored(announcement.node_id);
            match map_update {
                // The others may have continued from an earlier version than this removed node has.
                // The removal by an ignored peer may be a lost version, unless it follows a recovery.
                Some(MapUpdate::Snapshot(mut snapshot))
                    if snapshot.is_node_removed(self.node_id)
                        && (!is_ignored || snapshot.is_recovered_from(&map))
                        && !map.is_node_removed(self.node_id) =>
                {
                    let version = snapshot.version.max(MapVersion(map.version.0 + 1));
                    Arc::make_mut(&mut snapshot).version = version;
                    self.store.receive_snapshot(snapshot);
                }
                Some(update) if !is_ignored => {
                    self.store.receive_update(update);
                    // The commands can also apply to a forked map.
                    (self.store).detect_fork(announcement.node_id, announcement.map_version);
                }
                _ => {}
            }
        }
    }
}

/// Whether a gap of versions separates `snapshot` from `map`, but no recovery. That of an isolated
/// copy can also have the id of this node.
fn is_continuation_after_skip(map: &ShardMap, snapshot: &ShardMap) -> bool {
    snapshot.cluster_id == map.cluster_id
        && snapshot.has_recovery_after(map.version)
        && !snapshot.is_recovered_from(map)
}
