//! Derives events and gauges from the node's shard map and failure detector.
//!
//! A node may skip map versions, so events are differences of states, not a complete history.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_api::{Event, EventLevel, NodeStatus, Server, quote_name};
use liveshard_model::{ClusterVersion, CollectionId, NodeId, ShardHealth, TransferId};
use liveshard_node::Node;
use liveshard_shard_map::{NodeState, ShardMap, Transfer, TransferOutcome, TransferStage};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Node(NodeId),
    Collection(CollectionId),
    CollectionHealth(CollectionId),
    /// Has the id of the parent.
    Split(CollectionId),
    Alias(String),
    Transfer(TransferId),
}

struct SubjectState {
    /// The ids of the subject, and its description as the message.
    template: Event,
    level: EventLevel,
    state: String,
}

impl SubjectState {
    fn new(template: Event, level: EventLevel, state: impl Into<String>) -> Self {
        Self {
            template,
            level,
            state: state.into(),
        }
    }

    fn build_event(&self, level: EventLevel, state: &str) -> Event {
        Event {
            level,
            message: format!("{} {state}", self.template.message),
            ..self.template.clone()
        }
    }
}

type ClusterState = BTreeMap<Subject, SubjectState>;

pub async fn monitor_cluster(node: Arc<Node>, server: Arc<Server>, max_version: ClusterVersion) {
    let cluster = loop {
        match node.get_cluster() {
            Some(cluster) => break cluster,
            None => tokio::time::sleep(crate::serve::READINESS_POLL_INTERVAL).await,
        }
    };
    let mut maps = cluster.subscribe_map();
    let version = maps.borrow().cluster_version;
    if version > max_version {
        tracing::warn!(
            "--max-cluster-version {} cannot lower the cluster version, which is {}; this node \
             cannot return to a release without that version",
            max_version.0,
            version.0
        );
    }
    let (mut previous_inputs, mut previous_state) = (None, None);
    loop {
        let map = maps.borrow_and_update().clone();
        let unreachable_ids: Vec<_> = (map.nodes.keys().copied())
            .filter(|&node_id| !cluster.is_node_reachable(node_id))
            .collect();
        let hung_ids = Vec::from_iter(map.nodes.keys().copied().filter(|&node_id| {
            (node.get_transport()).is_some_and(|transport| {
                transport
                    .get_peer_status(node_id)
                    .gauges
                    .disk_stall
                    .is_hung()
            })
        }));
        let inputs = Some((map.version, unreachable_ids.clone(), hung_ids.clone()));
        if inputs != previous_inputs {
            server.metrics.set_status(NodeStatus {
                map_version: map.version,
                replica_count: map.iter_node_members(cluster.get_node_id()).count(),
                unreachable_peer_count: unreachable_ids.len(),
            });
            (server.metrics).retain_collections(|name| map.collection_names.contains_key(name));
            let healths = cluster.estimate_collection_healths(map.clone()).await;
            let state = describe_cluster(&map, &unreachable_ids, &hung_ids, &healths);
            if let Some(previous_state) = &mut previous_state {
                follow_splits(&map, previous_state);
            }
            for event in list_changes(&map, previous_state.as_ref().unwrap_or(&state), &state) {
                tracing::info!(
                    map_version = map.version.0,
                    peer_id = event.peer_id.map(|id| id.0),
                    collection_name = event.collection_name,
                    shard_id = event.shard_id.map(|id| id.0),
                    transfer_id = event.transfer_id.map(|id| id.0),
                    "{}",
                    event.message
                );
                server.events.record_event(map.version, event);
            }
            (previous_inputs, previous_state) = (inputs, Some(state));
        }
        drop(map);
        let _ = tokio::time::timeout(POLL_INTERVAL, maps.changed()).await;
    }
}

/// A split gives its collection a new id, which is neither a deletion nor a creation.
fn follow_splits(map: &ShardMap, state: &mut ClusterState) {
    for split in map.splits.values() {
        for create_subject in [Subject::Collection, Subject::CollectionHealth] {
            if let Some(subject_state) = state.remove(&create_subject(split.parent_id)) {
                state.insert(create_subject(split.get_visible_id()), subject_state);
            }
        }
    }
}

fn list_changes(map: &ShardMap, old_state: &ClusterState, new_state: &ClusterState) -> Vec<Event> {
    let mut events = Vec::new();
    for (subject, old) in old_state {
        if !new_state.contains_key(subject) {
            let state = match subject {
                Subject::Node(_) => "left the cluster",
                Subject::Collection(_) | Subject::Alias(_) => "was deleted",
                Subject::Transfer(_) => "was retired",
                Subject::Split(id) => match map.find_cancelled_split(*id) {
                    Some(split) => &format!("was cancelled: {}", split.reason),
                    None => "has ended",
                },
                Subject::CollectionHealth(_) => continue,
            };
            events.push(old.build_event(EventLevel::Info, state));
        }
    }
    for (subject, new) in new_state {
        match (subject, old_state.get(subject)) {
            // A new node is unreachable until its first heartbeat, which is not a failure.
            (Subject::Node(_), None) => {
                events.push(new.build_event(EventLevel::Info, "joined the cluster"))
            }
            (Subject::CollectionHealth(_), None) if new.level == EventLevel::Info => {}
            (_, Some(old)) if old.state == new.state => {}
            _ => events.push(new.build_event(new.level, &new.state)),
        }
    }
    events
}

/// Quotes names with `Debug`, so that none can add a line to the text log.
fn describe_cluster(
    map: &ShardMap,
    unreachable_ids: &[NodeId],
    hung_ids: &[NodeId],
    healths: &BTreeMap<CollectionId, ShardHealth>,
) -> ClusterState {
    let mut states = ClusterState::new();
    for node in map.nodes.values() {
        let state = describe_node(
            node,
            !unreachable_ids.contains(&node.id),
            hung_ids.contains(&node.id),
        );
        states.insert(Subject::Node(node.id), state);
    }
    let describe_name = |message, collection_name: &str, state: &str| {
        let template = Event {
            message,
            collection_name: Some(collection_name.into()),
            ..Event::default()
        };
        SubjectState::new(template, EventLevel::Info, state)
    };
    for (name, &collection_id) in &map.collection_names {
        let state = describe_name(
            format!("collection {}", quote_name(name)),
            name,
            "was created",
        );
        let (level, health) = match healths.get(&collection_id) {
            Some(ShardHealth::Unavailable) => (EventLevel::Warning, "has an unavailable shard"),
            Some(ShardHealth::Degraded) => (EventLevel::Warning, "has a degraded shard"),
            Some(ShardHealth::Healthy) | None => (EventLevel::Info, "is healthy"),
        };
        let health = SubjectState::new(state.template.clone(), level, health);
        states.insert(Subject::CollectionHealth(collection_id), health);
        states.insert(Subject::Collection(collection_id), state);
    }
    for split in map.splits.values() {
        let name = &map.collections[&split.get_visible_id()].name;
        let message = format!(
            "the split of {} into {} shards",
            quote_name(name),
            split.get_shard_count()
        );
        let state = match split.get_visible_id() == split.parent_id {
            true => "started",
            false => "switched to the new shards",
        };
        states.insert(
            Subject::Split(split.parent_id),
            describe_name(message, name, state),
        );
    }
    for alias in map.list_aliases() {
        let (name, target) = (alias.alias_name, alias.collection_name);
        let state = describe_name(
            format!("alias {}", quote_name(&name)),
            &target,
            &format!("refers to {}", quote_name(&target)),
        );
        states.insert(Subject::Alias(name), state);
    }
    for transfer in map.iter_transfers() {
        states.insert(
            Subject::Transfer(transfer.id),
            describe_transfer(map, transfer),
        );
    }
    states
}

fn describe_node(
    node: &liveshard_shard_map::Node,
    is_reachable: bool,
    is_disk_hung: bool,
) -> SubjectState {
    let template = Event {
        message: format!(
            "peer {} in rack {}",
            node.id,
            quote_name(&node.location.rack)
        ),
        peer_id: Some(node.id),
        ..Event::default()
    };
    let mut subject = match is_reachable {
        true if is_disk_hung => SubjectState::new(template, EventLevel::Warning, "has a hung disk"),
        true => SubjectState::new(template, EventLevel::Info, "is reachable"),
        false => SubjectState::new(template, EventLevel::Warning, "is unreachable"),
    };
    if node.state != NodeState::Active {
        subject.state += " and draining";
    }
    if node.max_maintenance_downtime.is_some() {
        subject.state += " and in maintenance";
    }
    subject
}

fn describe_transfer(map: &ShardMap, transfer: &Transfer) -> SubjectState {
    let (id, shard_id) = (transfer.id, transfer.global_shard_id.shard_id);
    let name = &map.collections[&transfer.global_shard_id.collection_id].name;
    let mut message = format!("transfer {id} of {} shard {shard_id}", quote_name(name));
    for (direction, replica) in [("from", transfer.removed), ("to", transfer.added)] {
        if let Some(replica) = replica {
            message += &format!(" {direction} peer {}", replica.node_id);
        }
    }
    let template = Event {
        message,
        peer_id: transfer
            .added
            .or(transfer.removed)
            .map(|replica| replica.node_id),
        collection_name: Some(name.clone()),
        shard_id: Some(shard_id),
        transfer_id: Some(id),
        ..Event::default()
    };
    let (level, state) = match &transfer.stage {
        TransferStage::Running => (EventLevel::Info, "started".into()),
        TransferStage::Finishing { outcome, .. } => match outcome {
            TransferOutcome::Completed => (EventLevel::Info, "completed".into()),
            TransferOutcome::Aborted { reason } => {
                (EventLevel::Warning, format!("was aborted: {reason}"))
            }
        },
    };
    SubjectState::new(template, level, state)
}
