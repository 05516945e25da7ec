//! Forwards the connections of a peer whose link to another peer has failed.

use std::{io, sync::Arc};

use liveshard_model::NodeId;
use liveshard_runtime::Connection;
use serde::{Deserialize, Serialize};
use tokio::io::{copy_bidirectional_with_sizes, join};

use crate::{
    Rpc, TrafficClass,
    handshake::{Hello, HelloReply, Identity, open_connection, write_handshake},
    heartbeat::send_heartbeat,
    transport::Shared,
};

/// Asks whether a heartbeat completes on the direct link from the receiver to the given node.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckLink(pub NodeId);

impl Rpc for CheckLink {
    const NAME: &'static str = "transport.check_link";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

pub(crate) async fn check_link(shared: Arc<Shared>, node_id: NodeId) -> bool {
    shared.runtime.pass_failpoint("transport.check_link").await;
    let peer = (shared.get_peer(node_id)).filter(|peer| peer.has_direct_link());
    match peer.and_then(|peer| (peer.get_connection(&shared, TrafficClass::Control, false)).ok()) {
        Some(connection) => send_heartbeat(&shared, &connection).await.is_ok(),
        None => false,
    }
}

/// Answers a [`Hello::Relay`]. The onward connection is always direct, so routes cannot form a loop.
pub(crate) async fn start_forwarding(
    shared: &Shared,
    mut caller: Box<dyn Connection>,
    from: NodeId,
    to: Identity,
    class: TrafficClass,
) -> io::Result<()> {
    let peer = (shared.get_peer(to.node_id)).ok_or(io::ErrorKind::NotFound)?;
    let address = peer.state.lock().address.clone();
    let (callee, _) = open_connection(shared, &address, Hello::Member { from, to, class })
        .await
        .inspect_err(|_| peer.report_connection_failure(None))?;
    write_handshake(shared, &mut caller, &HelloReply::Ok(())).await?;
    let forward = async move {
        let result = copy_streams(caller, callee, class).await;
        let result = result.inspect_err(|error| peer.report_socket_error(None, error));
        tracing::debug!(%from, to = %to.node_id, ?class, ?result, "relayed connection closed");
    };
    let task = shared
        .runtime
        .spawn_task_on(class.get_connection_executor(), forward);
    shared.insert_inbound_connection(from, to.node_id, class, task);
    Ok(())
}

async fn copy_streams(
    caller: Box<dyn Connection>,
    callee: Box<dyn Connection>,
    class: TrafficClass,
) -> io::Result<(u64, u64)> {
    let [mut caller, mut callee] = [
        class.split_inbound_connection(caller)?,
        callee.into_halves()?,
    ]
    .map(|(reader, writer)| join(reader, writer));
    let buffer_bytes = class.get_buffer_bytes();
    copy_bidirectional_with_sizes(&mut caller, &mut callee, buffer_bytes, buffer_bytes).await
}
