//! Admits one process per node id: the one that answers this node's heartbeats. See
//! `journal/bugs/membership/duplicate-node-ids.md`.

use std::sync::Arc;

use liveshard_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Rpc, RpcError, TrafficClass, Transport, handshake::HANDSHAKE_TIMEOUT, transport::Shared,
};

/// Chosen at random by each process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessToken(pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchProcessToken;

impl Rpc for FetchProcessToken {
    const NAME: &'static str = "transport.fetch_process_token";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ProcessToken;
}

/// Returns false if `node_id` is reachable, and is not the process with `token`.
pub(crate) async fn admit_process(
    shared: &Arc<Shared>,
    node_id: NodeId,
    token: Option<ProcessToken>,
) -> bool {
    let Some((peer, token)) = shared.get_peer(node_id).zip(token) else {
        return true;
    };
    // Only a change is verified. Otherwise two nodes that reconnect together would wait for each other.
    let is_changed = (peer.state.lock().process_token).is_some_and(|last| last != token);
    if is_changed && peer.get_status().is_reachable {
        let transport = Transport(shared.clone());
        let call = transport.call(node_id, &FetchProcessToken);
        match timeout(HANDSHAKE_TIMEOUT, call).await {
            Ok(Ok(reachable_token)) if reachable_token == token => {}
            // The previous process has ended.
            Ok(Err(RpcError::Unreachable | RpcError::Disconnected)) => {}
            _ => return false,
        }
    }
    peer.record_process(token);
    true
}
