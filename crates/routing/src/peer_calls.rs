//! Registers the handlers of peer calls, and sends one call to several peers.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use liveshard_model::NodeId;
use liveshard_transport::{Rpc, Transport};
use tokio::time::timeout;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls `handler` with a clone of `state` for each request of type `R`.
pub fn register_handler<S, R: Rpc, F>(transport: &Transport, state: &S, handler: fn(S, R) -> F)
where
    S: Clone + Send + Sync + 'static,
    F: Future<Output = R::Response> + Send + 'static,
{
    let state = state.clone();
    transport.register_handler(move |_, request| handler(state.clone(), request));
}

/// Returns the responses of the nodes that respond within `REPORT_TIMEOUT`.
pub async fn collect_reports<R: Rpc>(
    transport: &Transport,
    node_ids: BTreeSet<NodeId>,
    request: R,
) -> Vec<R::Response> {
    let calls = node_ids
        .into_iter()
        .map(|node_id| timeout(REPORT_TIMEOUT, transport.call(node_id, &request)));
    join_all(calls)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}
