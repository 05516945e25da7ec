//! The table from method ids to type-erased handlers.

use std::{collections::BTreeMap, io, sync::Arc};

use arc_swap::ArcSwap;
use futures::{FutureExt, future::BoxFuture};
use liveshard_model::NodeId;

use crate::{
    Rpc, RpcError,
    frame::{decode_body, encode_response},
    protocol::compute_method_id,
    send_queue::FrameSender,
};

/// Resolves to the response frame.
pub(crate) type ResponseFuture = BoxFuture<'static, Vec<u8>>;
/// Takes the caller, the call id and the request body.
type RequestHandler<Caller> =
    dyn Fn(Caller, u64, &[u8]) -> Result<ResponseFuture, RpcError> + Send + Sync;
/// Takes the sender and the body. Returns the frame of the reply, if the message has one.
type MessageHandler = dyn Fn(NodeId, &[u8]) -> Result<Option<Vec<u8>>, RpcError> + Send + Sync;

pub(crate) type JoinHandlers = HandlerTable<RequestHandler<()>>;

#[derive(Default)]
pub(crate) struct Handlers {
    pub requests: HandlerTable<RequestHandler<NodeId>>,
    pub diverged_requests: JoinHandlers,
    pub join_requests: JoinHandlers,
    pub outdated_requests: JoinHandlers,
    pub messages: HandlerTable<MessageHandler>,
}

impl Handlers {
    /// After an error the caller closes the connection, which tells the peer that a message was lost.
    pub(crate) fn handle_message(
        &self,
        from: NodeId,
        method_id: u32,
        body: &[u8],
        reply_sender: &FrameSender,
    ) -> io::Result<()> {
        let handler = self.messages.get_handler(method_id);
        let reply = handler.and_then(|handler| handler(from, body));
        if let Some(frame) = reply.map_err(io::Error::other)? {
            if reply_sender.is_full() {
                return Err(io::Error::other(RpcError::Overloaded));
            }
            reply_sender.send_frame(frame);
        }
        Ok(())
    }

    /// Handlers own the components that own the transport; this breaks those reference cycles.
    pub(crate) fn remove_all(&self) {
        self.requests.0.store(Arc::default());
        self.diverged_requests.0.store(Arc::default());
        self.join_requests.0.store(Arc::default());
        self.outdated_requests.0.store(Arc::default());
        self.messages.0.store(Arc::default());
    }
}

pub(crate) struct HandlerTable<H: ?Sized>(ArcSwap<BTreeMap<u32, Arc<H>>>);

impl<H: ?Sized> Default for HandlerTable<H> {
    fn default() -> Self {
        Self(ArcSwap::default())
    }
}

impl<H: ?Sized> HandlerTable<H> {
    pub(crate) fn insert_handler(&self, name: &str, handler: Arc<H>) {
        self.0.rcu(|table| {
            let mut table = BTreeMap::clone(table);
            let previous = table.insert(compute_method_id(name), handler.clone());
            assert!(
                previous.is_none(),
                "the method id of {name} is already registered"
            );
            table
        });
    }

    pub(crate) fn get_handler(&self, method_id: u32) -> Result<Arc<H>, RpcError> {
        self.0
            .load()
            .get(&method_id)
            .cloned()
            .ok_or(RpcError::NoHandler)
    }
}

pub(crate) fn erase_request_handler<Caller, R: Rpc, F>(
    handler: impl Fn(Caller, R) -> F + Send + Sync + 'static,
) -> Arc<RequestHandler<Caller>>
where
    F: Future<Output = R::Response> + Send + 'static,
{
    Arc::new(move |caller, call_id, body| {
        let response = handler(caller, decode_body(body)?);
        Ok(response
            .map(move |response| encode_response(call_id, &response))
            .boxed())
    })
}
