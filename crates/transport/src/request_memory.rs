//! Charges the large requests of peers while their fragments arrive. Each connection has few, but
//! their sum grows with the cluster.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_runtime::{MemoryAccount, MemoryCharge, MemoryConsumer};

use crate::{
    MAX_FRAME_BYTES, RpcError,
    frame::{Header, encode_error_response},
    send_queue::FrameSender,
    streams::StreamId,
};

/// Belongs to one inbound connection.
pub(crate) struct RequestMemory {
    account: Arc<MemoryAccount>,
    sender: FrameSender,
    /// The charge of the current request of each size class, or the call id of a refused one.
    requests: BTreeMap<u32, Result<MemoryCharge, u64>>,
}

impl RequestMemory {
    pub fn new(account: Arc<MemoryAccount>, sender: FrameSender) -> Self {
        Self {
            account,
            sender,
            requests: BTreeMap::new(),
        }
    }

    /// Returns false if the caller must discard `fragment`. A refused request gets `RpcError::Overloaded`
    /// after its last fragment, so that its retry does not queue behind it.
    pub fn admit_fragment(
        &mut self,
        stream_id: StreamId,
        fragment: &[u8],
        is_last: bool,
    ) -> Result<bool, RpcError> {
        let StreamId::Requests { size_class } = stream_id else {
            return Ok(true);
        };
        let request = match self.requests.remove(&size_class) {
            Some(request) => request,
            None if is_last => return Ok(true),
            None => {
                let (Header::Request { call_id, .. }, _) = postcard::take_from_bytes(fragment)?
                else {
                    return Err(RpcError::Protocol(
                        "a stream of requests has another frame".into(),
                    ));
                };
                let max_bytes = 2 << size_class.min(MAX_FRAME_BYTES.ilog2());
                let consumer = MemoryConsumer::IncompleteRequests;
                (self.account.try_charge_consumer(consumer, max_bytes)).map_err(|_| call_id)
            }
        };
        let is_admitted = request.is_ok();
        if !is_last {
            self.requests.insert(size_class, request);
        } else if let Err(call_id) = request {
            (self.sender).send_frame(encode_error_response(call_id, RpcError::Overloaded));
        }
        Ok(is_admitted)
    }
}
