//! Keeps reads away from lagging replicas. See `journal/decisions/replica-lag.md`.

use liveshard_model::{NodeId, ReplicaLag};
use liveshard_shard_map::Replica;
use liveshard_transport::Transport;

/// Returns the nodes of the `replicas` that should get reads. These include the lagging ones if no
/// other is responsive, as during a long command, which delays all replicas alike.
pub(crate) fn omit_lagging_replicas<'a>(
    transport: &'a Transport,
    replicas: impl Iterator<Item = &'a Replica> + Clone,
) -> impl Iterator<Item = NodeId> + Clone {
    let is_current =
        |replica: &&Replica| transport.get_replica_lag(replica.replica_id) < ReplicaLag::ANNOUNCED;
    let is_responsive =
        |replica: &Replica| transport.get_peer_status(replica.node_id).is_responsive();
    let omits_replicas = !replicas.clone().all(|replica| is_current(&replica))
        && replicas.clone().filter(is_current).any(is_responsive);
    replicas
        .filter(move |replica| !omits_replicas || is_current(replica))
        .map(|replica| replica.node_id)
}
