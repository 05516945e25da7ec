//! Request ids, and the replicated table that applies each of them at most once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use liveshard_model::NodeId;
use liveshard_raft::Payload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::ProposeError;

/// Beyond this count, a coordinator's oldest response is dropped and its retry is rejected.
const MAX_RESPONSE_COUNT: usize = 1 << 16;

/// Identifies a write across retries. A group applies each id at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    node_id: NodeId,
    process_id: u64,
    sequence: u64,
    /// The coordinator retries no lower sequence.
    low_watermark: u64,
}

/// A request with the index at which a group applied it. It sorts by that index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AppliedRequest {
    pub index: u64,
    pub node_id: NodeId,
    process_id: u64,
    sequence: u64,
}

impl RequestId {
    pub(crate) fn to_applied_request(self, index: u64) -> AppliedRequest {
        AppliedRequest {
            index,
            node_id: self.node_id,
            process_id: self.process_id,
            sequence: self.sequence,
        }
    }
}

/// The outcome of a command. A duplicate gets the outcome of the first application.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub index: u64,
    pub response: Bytes,
}

#[derive(Debug, Default)]
struct Sequences {
    last: u64,
    leased: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RequestIdAllocator(Arc<Mutex<Sequences>>);

impl RequestIdAllocator {
    pub fn allocate_id(&self, node_id: NodeId, process_id: u64) -> RequestLease {
        let mut sequences = self.0.lock();
        sequences.last += 1;
        let sequence = sequences.last;
        let low_watermark = sequences.leased.first().copied().unwrap_or(sequence);
        sequences.leased.insert(sequence);
        RequestLease {
            id: RequestId {
                node_id,
                process_id,
                sequence,
                low_watermark,
            },
            allocator: self.clone(),
        }
    }
}

/// Dropping the lease lets groups forget the response and reject late duplicates.
#[derive(Debug)]
pub struct RequestLease {
    id: RequestId,
    allocator: RequestIdAllocator,
}

impl RequestLease {
    pub fn get_id(&self) -> RequestId {
        self.id
    }
}

impl Drop for RequestLease {
    fn drop(&mut self) {
        self.allocator.0.lock().leased.remove(&self.id.sequence);
    }
}

pub(crate) fn encode_command(
    request_id: Option<RequestId>,
    command: &[u8],
    is_deferred: bool,
) -> Payload {
    let mut buffer = [0; 2 * size_of::<RequestId>()];
    let header =
        postcard::to_slice(&request_id, &mut buffer).expect("a varint at most doubles a size");
    match is_deferred {
        true => Payload::from_deferred_command(header, command),
        false => Payload::from_command(header, command),
    }
}

pub(crate) fn decode_command(encoded: &Bytes) -> (Option<RequestId>, Bytes) {
    let (request_id, command) =
        postcard::take_from_bytes(encoded).expect("a leader encoded the command");
    (request_id, encoded.slice_ref(command))
}

/// One session per node that has ever coordinated a write to the group. It is part of every
/// checkpoint and changes only with applied entries, so all replicas decide alike.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeduplicationTable(BTreeMap<NodeId, Session>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Session {
    process_id: u64,
    low_watermark: u64,
    responses: BTreeMap<u64, Applied>,
}

impl DeduplicationTable {
    /// Returns the requests whose responses are retained. They include the last applied one.
    pub fn iter_requests(&self) -> impl Iterator<Item = AppliedRequest> {
        self.0.iter().flat_map(|(&node_id, session)| {
            (session.responses.iter()).map(move |(&sequence, applied)| AppliedRequest {
                index: applied.index,
                node_id,
                process_id: session.process_id,
                sequence,
            })
        })
    }

    pub fn has_process_of(&self, request: AppliedRequest) -> bool {
        (self.0.get(&request.node_id))
            .is_some_and(|session| session.process_id == request.process_id)
    }

    /// Returns the last request of the session that `record_outcome` would replace for `id`.
    pub fn find_replaced_request(&self, id: RequestId) -> Option<AppliedRequest> {
        (self.0.get(&id.node_id)).filter(|session| session.process_id != id.process_id)?;
        (self
            .iter_requests()
            .filter(|request| request.node_id == id.node_id))
        .max()
    }

    /// Returns the outcome of a request that must not be applied.
    pub fn find_outcome(&self, id: RequestId) -> Option<Result<Applied, ProposeError>> {
        let session = self
            .0
            .get(&id.node_id)
            .filter(|session| session.process_id >= id.process_id)?;
        if id.process_id < session.process_id {
            return Some(Err(ProposeError::ProcessIdTooLow {
                process_id: session.process_id,
            }));
        }
        if id.sequence < session.low_watermark {
            return Some(Err(ProposeError::Superseded));
        }
        session.responses.get(&id.sequence).cloned().map(Ok)
    }

    pub fn record_outcome(&mut self, id: RequestId, applied: Applied) {
        let session = self.0.entry(id.node_id).or_default();
        if session.process_id != id.process_id {
            *session = Session {
                process_id: id.process_id,
                ..Session::default()
            };
        }
        session.responses.insert(id.sequence, applied);
        session.low_watermark = session.low_watermark.max(id.low_watermark);
        while let Some((&sequence, _)) = session.responses.first_key_value()
            && (sequence < session.low_watermark || session.responses.len() > MAX_RESPONSE_COUNT)
        {
            session.responses.pop_first();
            session.low_watermark = session.low_watermark.max(sequence + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_ID: NodeId = NodeId(1);
    const SUPERSEDED: Option<Result<Applied, ProposeError>> = Some(Err(ProposeError::Superseded));

    fn build_outcome(index: u64) -> Applied {
        Applied {
            index,
            response: Bytes::new(),
        }
    }

    #[test]
    fn a_response_is_retained_until_its_lease_is_dropped() {
        let (allocator, mut table) = (RequestIdAllocator::default(), DeduplicationTable::default());
        let lease = allocator.allocate_id(NODE_ID, 1);
        let first_id = lease.get_id();
        let unapplied_id = allocator.allocate_id(NODE_ID, 1).get_id();
        table.record_outcome(first_id, build_outcome(1));
        table.record_outcome(allocator.allocate_id(NODE_ID, 1).get_id(), build_outcome(2));
        assert_eq!(table.find_outcome(first_id), Some(Ok(build_outcome(1))));
        assert_eq!(table.find_outcome(unapplied_id), None);

        drop(lease);
        table.record_outcome(allocator.allocate_id(NODE_ID, 1).get_id(), build_outcome(3));
        assert_eq!(table.find_outcome(first_id), SUPERSEDED);
        assert_eq!(table.find_outcome(unapplied_id), SUPERSEDED);
        assert_eq!(table.0[&NODE_ID].responses.len(), 1);
    }

    #[test]
    fn a_new_process_supersedes_the_ids_of_the_previous_one() {
        let mut table = DeduplicationTable::default();
        let [old_id, new_id] = [1, 2].map(|process_id| {
            RequestIdAllocator::default()
                .allocate_id(NODE_ID, process_id)
                .get_id()
        });
        table.record_outcome(old_id, build_outcome(1));
        assert_eq!(table.find_outcome(new_id), None);
        table.record_outcome(new_id, build_outcome(2));
        assert_eq!(
            table.find_outcome(old_id),
            Some(Err(ProposeError::ProcessIdTooLow { process_id: 2 }))
        );
    }

    #[test]
    fn a_leaked_lease_does_not_grow_the_table_without_limit() {
        let (allocator, mut table) = (RequestIdAllocator::default(), DeduplicationTable::default());
        let leaked_lease = allocator.allocate_id(NODE_ID, 1);
        table.record_outcome(leaked_lease.get_id(), build_outcome(0));
        for index in 1..=MAX_RESPONSE_COUNT as u64 {
            table.record_outcome(
                allocator.allocate_id(NODE_ID, 1).get_id(),
                build_outcome(index),
            );
        }
        assert_eq!(table.0[&NODE_ID].responses.len(), MAX_RESPONSE_COUNT);
        assert_eq!(table.find_outcome(leaked_lease.get_id()), SUPERSEDED);
    }
}
