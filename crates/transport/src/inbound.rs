//! Accepts connections and runs the handlers of their frames.

use std::{collections::VecDeque, io, sync::Arc};

use liveshard_model::NodeId;
use liveshard_runtime::{Backoff, Connection, Executor, Listener, Task};
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, timeout},
};

use crate::{
    TrafficClass,
    frame::{FrameReader, Header, encode_error_response},
    handlers::JoinHandlers,
    handshake::{
        HANDSHAKE_TIMEOUT, Hello, HelloReply, PROBE_PADDING, decode_hello, has_diverged_lineage,
        read_handshake, report_mismatch, write_handshake, write_with_versions,
    },
    process_token::{ProcessToken, admit_process},
    relay::start_forwarding,
    removed_peers::accept_outdated_hello,
    request_memory::RequestMemory,
    running_calls::RunningCalls,
    send_queue::{FrameSender, create_send_queue},
    transport::Shared,
};

/// At this count, the oldest connections that have not shown the cluster secret are closed.
const MAX_PENDING_HANDSHAKES: usize = 1024;

pub(crate) struct Acceptor {
    pub shared: Arc<Shared>,
    pub listener: Box<dyn Listener>,
}

impl Acceptor {
    pub(crate) async fn accept_connections(mut self) {
        let mut backoff = Backoff::for_background();
        let mut handshakes = VecDeque::<Task<()>>::new();
        loop {
            match self.listener.accept().await {
                Ok(connection) => {
                    backoff.record_success();
                    let handshake =
                        authenticate_peer(self.shared.clone(), connection, Instant::now());
                    if handshakes.len() == MAX_PENDING_HANDSHAKES {
                        handshakes.retain(|task| !task.is_finished());
                        // Dropping a task closes its connection.
                        handshakes.truncate(MAX_PENDING_HANDSHAKES * 7 / 8);
                    }
                    let runtime = &self.shared.runtime;
                    handshakes.push_front(runtime.spawn_task_on(Executor::Handshake, handshake));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    backoff.wait_for_retry().await;
                }
            }
        }
    }
}

/// The acceptor is dropped only when its node stops.
impl Drop for Acceptor {
    fn drop(&mut self) {
        self.shared.handlers.remove_all();
    }
}

async fn authenticate_peer(
    shared: Arc<Shared>,
    mut connection: Box<dyn Connection>,
    accept_time: Instant,
) {
    // The caller has timed out. Without this check, a saturated executor would run only such handshakes.
    if accept_time.elapsed() > HANDSHAKE_TIMEOUT {
        return;
    }
    // The first operation on an encrypted connection runs its TLS handshake.
    let result = timeout(HANDSHAKE_TIMEOUT, connection.flush()).await;
    if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        return report_failed_handshake(&shared, &error);
    }
    let runtime = shared.runtime.clone();
    let admission = async move {
        if let Err(error) = admit_connection(shared.clone(), connection).await {
            report_failed_handshake(&shared, &error);
        }
    };
    runtime.spawn_task_on(Executor::Control, admission).detach();
}

fn report_failed_handshake(shared: &Shared, error: &io::Error) {
    report_mismatch(shared, "a connecting node", error);
    tracing::debug!(%error, "peer handshake failed");
}

async fn admit_connection(
    shared: Arc<Shared>,
    mut connection: Box<dyn Connection>,
) -> io::Result<()> {
    let frame = timeout(HANDSHAKE_TIMEOUT, read_handshake(&mut connection)).await?;
    let has_diverged = (frame.as_ref()).is_ok_and(|frame| has_diverged_lineage(&shared, frame));
    if let Ok(frame) = &frame
        && let Some(version) = accept_outdated_hello(&shared, frame)
    {
        write_with_versions(&mut connection, version.0..=version.0, &HelloReply::Ok(())).await?;
        return serve_join_call(&shared.handlers.outdated_requests, connection).await;
    }
    let (hello, token) = match frame.and_then(|frame| decode_hello(&shared, &frame)) {
        Ok(decoded) => decoded,
        Err(error) => {
            // The format of the reply lets the other side name the mismatch too.
            let _ = write_handshake(
                &shared,
                &mut connection,
                &HelloReply::Err(error.to_string()),
            )
            .await;
            return Err(error);
        }
    };
    let reply: HelloReply = match &hello {
        Hello::Member { to, .. } | Hello::Probe(to) if shared.identity.get() != Some(to) => {
            Err(format!(
                "this is not node {} of cluster {}",
                to.node_id, to.cluster_id
            ))
        }
        Hello::Relay { to, .. }
            if (shared.identity.get())
                .is_none_or(|identity| identity.cluster_id != to.cluster_id) =>
        {
            Err(format!("this is not a node of cluster {}", to.cluster_id))
        }
        Hello::Member { from, .. } | Hello::Relay { from, .. } if has_diverged => Err(format!(
            "the shard map of node {from} descends from another metadata recovery or an old disk"
        )),
        Hello::Member { from, .. } | Hello::Relay { from, .. } if shared.is_node_removed(*from) => {
            Err(format!("node {from} has been removed from the cluster"))
        }
        Hello::Member { from, .. } | Hello::Relay { from, .. }
            if !admit_process(&shared, *from, token).await =>
        {
            Err(format!("another process runs as node {from}"))
        }
        _ => Ok(()),
    };
    if let (Hello::Relay { from, to, class }, Ok(())) = (&hello, &reply) {
        return start_forwarding(&shared, connection, *from, *to, *class).await;
    }
    if let (Hello::Probe(_), Ok(())) = (&hello, &reply) {
        let content = (reply, None::<ProcessToken>, PROBE_PADDING);
        return write_handshake(&shared, &mut connection, &content).await;
    }
    write_handshake(&shared, &mut connection, &reply).await?;
    reply.map_err(io::Error::other)?;
    let (from, to, class) = match hello {
        Hello::Member { from, to, class } => (from, to, class),
        Hello::Join if has_diverged => {
            return serve_join_call(&shared.handlers.diverged_requests, connection).await;
        }
        Hello::Join => return serve_join_call(&shared.handlers.join_requests, connection).await,
        Hello::Relay { .. } | Hello::Probe(_) => return Ok(()),
    };
    if let Some(peer) = shared.get_peer(from) {
        peer.reconnect_requested.notify_one();
    }
    let task = shared.runtime.spawn_task_on(
        class.get_connection_executor(),
        serve_member(shared.clone(), connection, from, class),
    );
    shared.insert_inbound_connection(from, to.node_id, class, task);
    Ok(())
}

async fn serve_join_call(
    handlers: &JoinHandlers,
    connection: Box<dyn Connection>,
) -> io::Result<()> {
    let (read_half, mut write_half) = connection.into_halves()?;
    let mut reader = FrameReader::new(read_half, TrafficClass::Control);
    let (header, body) = timeout(HANDSHAKE_TIMEOUT, reader.read_frame()).await??;
    let Header::Request { method_id, call_id } = header else {
        return Err(io::Error::other(format!(
            "expected a request, received {header:?}"
        )));
    };
    let handler = handlers.get_handler(method_id);
    let frame = match handler.and_then(|handler| handler((), call_id, &body)) {
        Ok(response) => response.await,
        Err(error) => encode_error_response(call_id, error),
    };
    write_half.write_all(&frame).await?;
    write_half.flush().await
}

async fn serve_member(
    shared: Arc<Shared>,
    connection: Box<dyn Connection>,
    from: NodeId,
    class: TrafficClass,
) {
    let result = async {
        let (read_half, write_half) = class.split_inbound_connection(connection)?;
        let (sender, writer) = create_send_queue(shared.runtime.get_memory_account(), class);
        tokio::select! {
            biased;
            result = writer.write_frames(write_half) => result,
            result = dispatch_frames(&shared, FrameReader::new(read_half, class), sender, from, class) => result,
        }
    }
    .await;
    tracing::debug!(peer = %from, ?class, ?result, "inbound peer connection closed");
}

async fn dispatch_frames(
    shared: &Shared,
    reader: FrameReader,
    sender: FrameSender,
    from: NodeId,
    class: TrafficClass,
) -> io::Result<()> {
    let calls = RunningCalls::new(shared, sender.clone(), from);
    let account = shared.runtime.get_memory_account().clone();
    let mut reader = reader.with_request_memory(RequestMemory::new(account, sender.clone()));
    loop {
        // A peer that reads its responses slowly gets no further ones.
        sender.wait_for_capacity().await;
        let (header, body) = reader.read_frame().await?;
        match header {
            Header::Message { method_id } => {
                (shared.handlers).handle_message(from, method_id, &body, &sender)?
            }
            Header::Request { method_id, call_id } => {
                calls.start_call(class.get_executor(), method_id, call_id, &body)
            }
            Header::Batch { max_response_delay } => {
                let requests = postcard::from_bytes(&body).map_err(io::Error::other)?;
                calls.start_batch(requests, max_response_delay)
            }
            Header::Cancel { call_id } => calls.cancel_call(call_id),
            Header::Response { .. } | Header::Fragment { .. } => {
                return Err(io::Error::other(format!(
                    "received {header:?} on an inbound connection"
                )));
            }
        }
    }
}
