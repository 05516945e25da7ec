//! Coalesces the Raft messages of all groups into batches per peer.

use std::collections::BTreeMap;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Body, Member};
use liveshard_transport::{Message, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::watermarks::{WalWatermark, WatermarkTracker};

/// A receiver handles nothing of a batch until all of it has arrived.
const TARGET_BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub message: liveshard_raft::Message,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RaftBatch {
    pub watermark: WalWatermark,
    pub envelopes: Vec<Envelope>,
}

impl Message for RaftBatch {
    const NAME: &'static str = "replication.raft";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

/// Bounded by the groups' flow control. Keeps the order of the messages to each peer.
#[derive(Default)]
pub(crate) struct Outbox {
    queues: Mutex<BTreeMap<NodeId, Vec<Envelope>>>,
    message_queued: Notify,
}

impl Outbox {
    pub fn queue_message(&self, from: ReplicaId, to: Member, message: liveshard_raft::Message) {
        let mut queues = self.queues.lock();
        let was_empty = queues.is_empty();
        queues.entry(to.node_id).or_default().push(Envelope {
            from,
            to: to.replica_id,
            message,
        });
        drop(queues);
        if was_empty {
            self.message_queued.notify_one();
        }
    }

    pub async fn send_batches(&self, transport: &Transport, watermarks: &WatermarkTracker) {
        let failpoints = transport.get_runtime().get_failpoints();
        let mut stalled_queues = BTreeMap::<NodeId, Vec<Envelope>>::new();
        loop {
            self.message_queued.notified().await;
            let queues = std::mem::take(&mut *self.queues.lock());
            // Taken after the messages, so it covers every write that they acknowledge.
            let watermark = watermarks.get_own_watermark();
            for (node_id, mut queue) in queues {
                // A test can stall one group on one link. Its messages then join a later batch.
                if let Some(stalled_queue) = stalled_queues.remove(&node_id) {
                    queue.splice(..0, stalled_queue);
                }
                let is_stalled = |Envelope { from, .. }: &mut Envelope| {
                    failpoints.is_held(format_args!("replication.send.{from}.{node_id}"))
                };
                for envelope in queue.extract_if(.., is_stalled) {
                    stalled_queues.entry(node_id).or_default().push(envelope);
                }
                // Each receiving replica has its own stream, so a large entry delays no other group.
                let mut backlog = transport.get_backlog(node_id, RaftBatch::CLASS);
                let streamed_envelopes = Vec::from_iter(queue.extract_if(.., |envelope| {
                    (backlog.as_mut()).is_some_and(|backlog| {
                        backlog.add_message(envelope.to.0, count_entry_bytes(envelope))
                    })
                }));
                let mut queue = queue.into_iter();
                while queue.len() > 0 {
                    let envelope_count = count_batch_envelopes(queue.as_slice());
                    let envelopes = queue.by_ref().take(envelope_count).collect();
                    transport.send_message(
                        node_id,
                        &RaftBatch {
                            watermark,
                            envelopes,
                        },
                    );
                }
                for envelope in streamed_envelopes {
                    let (stream_id, envelopes) = (Some(envelope.to.0), vec![envelope]);
                    transport.send_in_stream(
                        node_id,
                        stream_id,
                        &RaftBatch {
                            watermark,
                            envelopes,
                        },
                    );
                }
            }
        }
    }
}

fn count_batch_envelopes(envelopes: &[Envelope]) -> usize {
    let mut byte_count = 0;
    let last_position = envelopes.iter().position(|envelope| {
        byte_count += count_entry_bytes(envelope);
        byte_count >= TARGET_BATCH_BYTES
    });
    last_position.map_or(envelopes.len(), |position| position + 1)
}

fn count_entry_bytes(envelope: &Envelope) -> usize {
    match &envelope.message.body {
        Body::Append(append) => append
            .entries
            .iter()
            .map(|entry| entry.payload.0.len())
            .sum(),
        _ => 0,
    }
}
