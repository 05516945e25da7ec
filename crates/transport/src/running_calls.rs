//! The handlers that run for the requests of one inbound connection.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{Either, select},
};
use liveshard_model::NodeId;
use liveshard_runtime::{Executor, Task};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    RpcError,
    batch_execution::BatchExecutor,
    frame::{BatchedRequest, encode_error_response},
    handlers::ResponseFuture,
    send_queue::FrameSender,
    transport::Shared,
};

/// The limit on running handlers per connection.
const MAX_RUNNING_REQUESTS: usize = 8192;

/// Dropping it aborts the handler.
enum CallHandle {
    Single(Task<()>),
    Batched {
        _sender: oneshot::Sender<Infallible>,
    },
}

type CallHandles = Mutex<BTreeMap<u64, CallHandle>>;

pub(crate) struct RunningCalls<'a> {
    shared: &'a Shared,
    sender: FrameSender,
    from: NodeId,
    /// Handlers hold weak references, so closing the connection aborts them all.
    handles: Arc<CallHandles>,
}

impl<'a> RunningCalls<'a> {
    pub(crate) fn new(shared: &'a Shared, sender: FrameSender, from: NodeId) -> Self {
        Self {
            shared,
            sender,
            from,
            handles: Arc::default(),
        }
    }

    /// Returns `None` after it has sent an error response.
    fn call_handler(&self, method_id: u32, call_id: u64, body: &[u8]) -> Option<ResponseFuture> {
        let handler = if self.sender.is_full() || self.handles.lock().len() >= MAX_RUNNING_REQUESTS
        {
            Err(RpcError::Overloaded)
        } else {
            self.shared.handlers.requests.get_handler(method_id)
        };
        (handler.and_then(|handler| handler(self.from, call_id, body)))
            .map_err(|error| {
                self.sender
                    .send_frame(encode_error_response(call_id, error))
            })
            .ok()
    }

    pub(crate) fn start_call(&self, executor: Executor, method_id: u32, call_id: u64, body: &[u8]) {
        let Some(response) = self.call_handler(method_id, call_id, body) else {
            return;
        };
        let (sender, weak_handles) = (self.sender.clone(), Arc::downgrade(&self.handles));
        // The lock spans the spawn, so the task cannot remove its entry before it exists.
        let mut handles = self.handles.lock();
        let task = self.shared.runtime.spawn_task_on(executor, async move {
            sender.send_frame(response.await);
            remove_finished_call(&weak_handles, call_id);
        });
        handles.insert(call_id, CallHandle::Single(task));
    }

    /// Calls all handlers before it polls the future of any, so that they can share work.
    pub(crate) fn start_batch(
        &self,
        requests: Vec<BatchedRequest<&[u8]>>,
        max_response_delay: Duration,
    ) {
        let calls = requests.into_iter().filter_map(|request| {
            let call_id = request.call_id;
            let response = self.call_handler(request.method_id, call_id, request.body)?;
            let (_sender, cancellation) = oneshot::channel();
            (self.handles.lock()).insert(call_id, CallHandle::Batched { _sender });
            let weak_handles = Arc::downgrade(&self.handles);
            let call = select(cancellation, response).map(move |outcome| match outcome {
                Either::Left(_) => Vec::new(),
                Either::Right((frame, cancellation)) => {
                    drop(cancellation);
                    remove_finished_call(&weak_handles, call_id);
                    frame
                }
            });
            Some(call.boxed())
        });
        let executor = BatchExecutor {
            runtime: self.shared.runtime.clone(),
            sender: self.sender.clone(),
            response_deadline: Instant::now() + max_response_delay,
            max_run_time: max_response_delay / 2,
        };
        executor.spawn_calls(calls.collect());
    }

    pub(crate) fn cancel_call(&self, call_id: u64) {
        let handle = self.handles.lock().remove(&call_id);
        drop(handle);
    }
}

fn remove_finished_call(handles: &Weak<CallHandles>, call_id: u64) {
    let handle = (handles.upgrade()).and_then(|handles| handles.lock().remove(&call_id));
    if let Some(CallHandle::Single(task)) = handle {
        task.detach();
    }
}
