//! Collects the request samples of all nodes in this node's history.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_api::{
    ClusterCounts, IntervalIndex, RequestSample, SAMPLE_INTERVAL, Server, get_unix_time,
};
use liveshard_model::{ClusterVersion, NodeId};
use liveshard_node::Node;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

/// The peers need this time after the end of an interval to take their samples.
const COLLECTION_DELAY: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ListSamples {
    first_index: IntervalIndex,
    current_index: IntervalIndex,
}

impl Rpc for ListSamples {
    const NAME: &'static str = "node.list_request_samples";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Vec<RequestSample>;
}

/// Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct ReadClusterCounts;

impl Rpc for ReadClusterCounts {
    const NAME: &'static str = "node.read_cluster_counts";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = ClusterCounts;
}

impl ListSamples {
    fn read_samples(&self, server: &Server) -> Vec<RequestSample> {
        (server.history).list_own_samples(self.first_index, self.current_index)
    }
}

pub async fn exchange_history(node: Arc<Node>, server: Arc<Server>) {
    // The first sample that this node lacks of each peer. `None` stands for this node.
    let mut first_indexes = BTreeMap::<Option<NodeId>, IntervalIndex>::new();
    let mut transport: Option<&Transport> = None;
    loop {
        let time = get_unix_time();
        let current_index = time.as_secs() / SAMPLE_INTERVAL.as_secs();
        sleep(Duration::from_secs((current_index + 1) * SAMPLE_INTERVAL.as_secs()) - time).await;
        server.sample_requests(current_index);
        if transport.is_none() {
            transport =
                (node.get_transport()).inspect(|transport| register_handler(transport, &server));
        }
        sleep(COLLECTION_DELAY).await;

        let create_request = |node_id| ListSamples {
            first_index: first_indexes.get(&node_id).copied().unwrap_or_default(),
            current_index,
        };
        let mut responses = vec![(None, create_request(None).read_samples(&server))];
        if let Some(transport) = transport
            && transport.get_runtime().get_cluster_version() >= ClusterVersion::V4
        {
            let peer_ids =
                (transport.list_peers().into_iter()).filter(|&id| id != transport.get_node_id());
            let calls = peer_ids.map(async |node_id| {
                let request = create_request(Some(node_id));
                if request.first_index == 0
                    && transport.get_peer_status(node_id).protocol_version
                        >= Some(ClusterVersion::V5)
                {
                    let counts = timeout(CALL_TIMEOUT, transport.call(node_id, &ReadClusterCounts));
                    server.history.inherit_counts(&counts.await.ok()?.ok()?);
                }
                let samples = timeout(CALL_TIMEOUT, transport.call(node_id, &request)).await;
                Some((Some(node_id), samples.ok()?.ok()?))
            });
            responses.extend(join_all(calls).await.into_iter().flatten());
        }
        for (node_id, samples) in responses {
            server.history.add_samples(&samples);
            first_indexes.extend(
                samples
                    .first()
                    .map(|sample| (node_id, sample.interval_index + 1)),
            );
        }
    }
}

fn register_handler(transport: &Transport, server: &Arc<Server>) {
    let receiver = server.clone();
    transport.register_handler(move |_, ReadClusterCounts| {
        ready(receiver.history.read_cluster_counts())
    });
    let server = server.clone();
    transport.register_handler(move |_, request: ListSamples| ready(request.read_samples(&server)));
}
