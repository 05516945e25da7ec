//! The call by which a coordinator runs one part of a read on another node.
//!
//! An ordinary part is one request and one response. During an expensive one, the serving node
//! calls back: it reports its progress, so that the part is not hedged; it obtains the coordinator's
//! memory before it reserves its own; and it sends a large output in chunks, beside the connection
//! of ordinary reads. See `journal/decisions/request-isolation.md`.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use liveshard_model::{ClusterVersion, Error, NodeId, Result, limits::ResultSize};
use liveshard_routing::register_handler;
use liveshard_runtime::{
    RequestScope, Runtime, Stage,
    request_scope::{charge_memory, release_memory, reserve_memory, reserve_temporary_memory},
};
use liveshard_transport::{CallGroup, FrameBudget, Rpc, RpcError, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    operations::ReadOperation,
    serving::{
        LoadedViews, ReadRefusal, ReadServer, ReadShards, TimedOutput, join_view_load,
        read_local_shards, run_operation,
    },
};

pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A larger output per client would delay the responses behind it.
const CHUNK_BYTES: usize = 1 << 20;
/// Bounds the output of a batch that arrives before its coordinator has reserved memory for it.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// After a random count in this range, a part gives up its wait for memory. The unit is
/// `PROGRESS_INTERVAL`.
const MEMORY_WAIT_INTERVAL_COUNTS: Range<u64> = 10..30;
/// The memory of a decoded filter: per encoded byte, and at
/// `limits::FILTER_TERM_COUNT`.
const DECODED_FILTER_FACTOR: usize = 16;
const MAX_DECODED_FILTER_BYTES: usize = 128 << 20;

/// `IS_BULK` selects only the connection.
#[derive(Serialize, Deserialize)]
struct ReadPart<O, const IS_BULK: bool> {
    part_id: u64,
    is_expensive: bool,
    request: ReadShards<O>,
}

impl<O, const IS_BULK: bool> ReadPart<O, IS_BULK> {
    fn new(part_id: u64, request: ReadShards<O>) -> Self {
        Self {
            part_id,
            is_expensive: IS_BULK,
            request,
        }
    }
}

impl<O: ReadOperation, const IS_BULK: bool> Rpc for ReadPart<O, IS_BULK> {
    /// Release 0.3.0 expects the name without its prefix.
    const NAME: &'static str = O::NAME.split_at("node.".len()).1;
    const CLASS: TrafficClass = if IS_BULK {
        TrafficClass::Bulk
    } else {
        O::CLASS
    };
    type Response = PartResponse<O::Output>;

    fn is_failure(encoded_response: &[u8]) -> bool {
        encoded_response.first() == Some(&REFUSAL_VARIANT_INDEX)
    }
}

/// The first byte of an encoded `PartResponse::Refusal`.
const REFUSAL_VARIANT_INDEX: u8 = 1;

/// An output is `None` if it was sent in chunks. The first two variants encode like a `Result`.
#[derive(Serialize, Deserialize)]
enum PartResponse<T> {
    Output(Option<T>),
    Refusal(ReadRefusal),
    /// Replaces `Output` from cluster version 5 on.
    TimedOutput(TimedOutput<Option<T>>),
}

#[derive(Serialize, Deserialize)]
struct UpdatePart<const IS_BULK: bool>(u64, PartUpdate);

#[derive(Serialize, Deserialize)]
enum PartUpdate {
    Progress,
    /// Raises the coordinator's reservation for the part to this many bytes.
    Reservation(usize),
    Chunk(Bytes),
}

impl<const IS_BULK: bool> Rpc for UpdatePart<IS_BULK> {
    const NAME: &'static str = "node.update_read_part";
    const CLASS: TrafficClass = if IS_BULK {
        TrafficClass::Bulk
    } else {
        TrafficClass::Query
    };
    /// `None` if the coordinator no longer waits for the part.
    type Response = Option<Result<()>>;
}

/// The coordinator's state of one call.
pub(crate) struct RemotePart {
    scope: Option<Arc<RequestScope>>,
    has_progress: AtomicBool,
    reserved_bytes: AtomicUsize,
    encoded_output: Mutex<Vec<u8>>,
}

/// The coordinator's pending calls.
pub(crate) struct RemoteParts {
    transport: Transport,
    /// Starts at a random value, so that no update for an earlier process finds a part.
    next_part_id: AtomicU64,
    parts: Mutex<BTreeMap<u64, Arc<RemotePart>>>,
}

impl RemoteParts {
    /// Registers the handler of the serving nodes' updates.
    pub(crate) fn start(runtime: &Runtime, transport: &Transport) -> Arc<Self> {
        let remote_parts = Arc::new(Self {
            transport: transport.clone(),
            next_part_id: runtime.generate_random_u64().into(),
            parts: Mutex::default(),
        });
        register_handler(transport, &remote_parts, Self::serve_update);
        remote_parts
    }

    async fn serve_update(
        self: Arc<Self>,
        UpdatePart(part_id, update): UpdatePart<false>,
    ) -> Option<Result<()>> {
        let part = self.parts.lock().get(&part_id)?.clone();
        Some(part.apply_update(update).await)
    }
}

impl RemotePart {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            scope: RequestScope::find_current(),
            has_progress: AtomicBool::default(),
            reserved_bytes: AtomicUsize::default(),
            encoded_output: Mutex::default(),
        })
    }

    /// Returns whether the serving node has reported progress since the previous call.
    pub fn take_progress(&self) -> bool {
        self.has_progress.swap(false, Relaxed)
    }

    /// With a `frame_budget`, the call may wait for a batch, and its return for `call_group`. On success,
    /// the caller's scope holds the memory of the output, and the result has the time of its arrival.
    pub async fn read_shards<O: ReadOperation>(
        self: &Arc<Self>,
        remote_parts: &RemoteParts,
        node_id: NodeId,
        request: ReadShards<O>,
        frame_budget: Option<FrameBudget>,
        call_group: Option<&CallGroup>,
    ) -> Result<(TimedOutput<O::Output>, Instant), ReadRefusal> {
        // A hedge, or the failure of another part, cancels this call.
        scopeguard::defer! { self.release_reservation(); }
        let result = self
            .call_node(remote_parts, node_id, request, frame_budget, call_group)
            .await;
        let size = ResultSize::default();
        if let Ok(((output, _), _)) = &result {
            O::measure_output(output, &size)?;
        }
        let output_bytes = size.get_memory_bytes();
        charge_memory(output_bytes.saturating_sub(self.reserved_bytes.load(Relaxed))).await?;
        let reserved_bytes = self.reserved_bytes.swap(0, Relaxed);
        release_memory(reserved_bytes.saturating_sub(output_bytes));
        result
    }

    fn release_reservation(&self) {
        let byte_count = self.reserved_bytes.swap(0, Relaxed);
        if let Some(scope) = self.scope.as_ref().filter(|_| byte_count > 0) {
            scope.release_memory(byte_count);
        }
    }

    async fn call_node<O: ReadOperation>(
        self: &Arc<Self>,
        remote_parts: &RemoteParts,
        node_id: NodeId,
        request: ReadShards<O>,
        frame_budget: Option<FrameBudget>,
        call_group: Option<&CallGroup>,
    ) -> Result<(TimedOutput<O::Output>, Instant), ReadRefusal> {
        let RemoteParts {
            transport,
            next_part_id,
            parts,
        } = remote_parts;
        let part_id = next_part_id.fetch_add(1, Relaxed);
        parts.lock().insert(part_id, self.clone());
        scopeguard::defer! { parts.lock().remove(&part_id); }
        let (response, arrival_time) = if self
            .scope
            .as_ref()
            .is_some_and(|scope| scope.is_expensive())
        {
            let _frame = reserve_temporary_memory(measure_encoding(&request)?).await?;
            let part = ReadPart::<O, true>::new(part_id, request);
            (transport.call(node_id, &part).await?, Instant::now())
        } else {
            let part = ReadPart::<O, false>::new(part_id, request);
            match frame_budget {
                Some(budget) => {
                    (transport.call_in_batch(node_id, &part, budget, call_group)).await?
                }
                None => (transport.call(node_id, &part).await?, Instant::now()),
            }
        };
        let (output, barrier_duration) = match response {
            PartResponse::Output(output) => (output, Duration::ZERO),
            PartResponse::Refusal(refusal) => return Err(refusal),
            PartResponse::TimedOutput(output) => output,
        };
        if let Some(output) = output {
            return Ok(((output, barrier_duration), arrival_time));
        }
        let encoded_output = std::mem::take(&mut *self.encoded_output.lock());
        let output = postcard::from_bytes(&encoded_output).map_err(RpcError::from)?;
        Ok(((output, barrier_duration), arrival_time))
    }

    async fn apply_update(&self, update: PartUpdate) -> Result<()> {
        self.has_progress.store(true, Relaxed);
        match (update, &self.scope) {
            (PartUpdate::Chunk(chunk), _) => {
                let byte_count = self.encoded_output.lock().len() + chunk.len();
                self.charge_output(byte_count).await?;
                let mut output = self.encoded_output.lock();
                // Growing a large buffer would copy it.
                if output.is_empty() {
                    output.reserve(self.reserved_bytes.load(Relaxed));
                }
                output.extend_from_slice(&chunk);
            }
            (PartUpdate::Reservation(byte_count), Some(scope)) => {
                let added_bytes = byte_count.saturating_sub(self.reserved_bytes.load(Relaxed));
                scope.reserve_large_memory(added_bytes).await?;
                self.reserved_bytes.fetch_add(added_bytes, Relaxed);
            }
            (PartUpdate::Progress, Some(scope)) => scope.set_expensive(),
            (_, None) => {}
        }
        Ok(())
    }

    /// A part of ordinary size sends its chunks without a reservation.
    async fn charge_output(&self, byte_count: usize) -> Result<()> {
        let added_bytes = byte_count.saturating_sub(self.reserved_bytes.load(Relaxed));
        if let Some(scope) = self.scope.as_ref().filter(|_| added_bytes > 0) {
            if scope.is_large() || scope.charge_memory(added_bytes).is_err() {
                scope.reserve_large_memory(added_bytes).await?;
            }
            self.reserved_bytes.fetch_add(added_bytes, Relaxed);
        }
        Ok(())
    }
}

impl Drop for RemotePart {
    /// An update can obtain memory after the call has ended.
    fn drop(&mut self) {
        self.release_reservation();
    }
}

pub(crate) fn measure_encoding(value: &impl Serialize) -> Result<usize, RpcError> {
    Ok(postcard::serialize_with_flavor(
        value,
        postcard::ser_flavors::Size::default(),
    )?)
}

pub(crate) fn register_part_handler<O: ReadOperation>(
    transport: &Transport,
    server: Arc<ReadServer>,
) {
    let callback_transport = transport.clone();
    transport.register_handler(move |node_id, part: ReadPart<O, false>| {
        let coordinator = Coordinator {
            transport: callback_transport.clone(),
            server: server.clone(),
            node_id,
            part_id: part.part_id,
            reserved_bytes: AtomicUsize::default(),
        };
        // An expensive part must not hold its views while it waits for memory.
        let views = (!part.is_expensive).then(|| join_view_load(&server, &part.request));
        let arrival_time = Instant::now();
        async move {
            let views = match OptionFuture::from(views).await.transpose() {
                Ok(views) => views,
                Err(refusal) => return PartResponse::Refusal(refusal),
            };
            let coordinator = Arc::new(coordinator);
            let result = coordinator.clone().serve_part(part, views).await;
            let runtime = &coordinator.server.runtime;
            (runtime.get_stage_timings())
                .record_duration(Stage::PartService, arrival_time.elapsed());
            match result {
                Ok((output, _)) if runtime.get_cluster_version() < ClusterVersion::V5 => {
                    PartResponse::Output(output)
                }
                Ok(output) => PartResponse::TimedOutput(output),
                Err(refusal) => PartResponse::Refusal(refusal),
            }
        }
    });
}

/// The serving node's handle to the caller of one part.
struct Coordinator {
    transport: Transport,
    server: Arc<ReadServer>,
    node_id: NodeId,
    part_id: u64,
    reserved_bytes: AtomicUsize,
}

impl Coordinator {
    async fn serve_part<O: ReadOperation>(
        self: Arc<Self>,
        part: ReadPart<O, false>,
        views: Option<LoadedViews>,
    ) -> Result<TimedOutput<Option<O::Output>>, ReadRefusal> {
        let coordinator = self.clone();
        let scope = RequestScope::with_admission(
            &self.server.runtime,
            part.request.operation.count_clients(),
            Box::new(move |byte_count| coordinator.clone().reserve_memory(byte_count).boxed()),
        );
        if part.is_expensive {
            scope.set_expensive();
        }
        tokio::select! {
            biased;
            result = scope.run_request(self.clone().execute_part(part, views, scope.clone())) => result,
            error = self.report_progress(&scope) => Err(error.into()),
            () = self.detect_memory_wait(&scope) => Err(ReadRefusal::MemoryTimeout),
        }
    }

    async fn execute_part<O: ReadOperation>(
        self: Arc<Self>,
        part: ReadPart<O, false>,
        views: Option<LoadedViews>,
        scope: Arc<RequestScope>,
    ) -> Result<TimedOutput<Option<O::Output>>, ReadRefusal> {
        if part.is_expensive {
            let byte_count = measure_encoding(&part.request)?;
            let filter_bytes = MAX_DECODED_FILTER_BYTES.min(DECODED_FILTER_FACTOR * byte_count);
            reserve_memory(2 * byte_count + filter_bytes).await?;
        }
        let (output, barrier_duration) = match views {
            Some(views) => run_operation(&self.server, &part.request, views).await?,
            // Boxed, so that this rare path does not enlarge the future of every read.
            None => Box::pin(read_local_shards(&self.server, &part.request)).await?,
        };
        let client_count = part.request.operation.count_clients();
        if scope.get_reserved_bytes() <= MAX_RESPONSE_BYTES.min(CHUNK_BYTES * client_count) {
            return Ok((Some(output), barrier_duration));
        }
        let byte_count = measure_encoding(&output)?;
        reserve_memory(byte_count).await?;
        let encoded_output = postcard::to_io(&output, Vec::with_capacity(byte_count));
        let encoded_output = Bytes::from(encoded_output.map_err(RpcError::from)?);
        drop(output);
        scope.finish_reservation(byte_count);
        for chunk in encoded_output.chunks(CHUNK_BYTES) {
            self.send_update::<true>(PartUpdate::Chunk(encoded_output.slice_ref(chunk)))
                .await?;
        }
        Ok((None, barrier_duration))
    }

    async fn reserve_memory(self: Arc<Self>, byte_count: usize) -> Result<()> {
        let reserved_bytes = self.reserved_bytes.load(Relaxed);
        if byte_count > reserved_bytes {
            // The surplus bounds the round trips of a part that grows in small steps.
            let byte_count = byte_count.max(reserved_bytes + reserved_bytes / 8);
            self.send_update::<true>(PartUpdate::Reservation(byte_count))
                .await?;
            self.reserved_bytes.fetch_max(byte_count, Relaxed);
        }
        Ok(())
    }

    /// Returns if the part may be in a circular wait: it waits for memory, on either node, while
    /// requests wait for the memory of this node. See `journal/bugs/memory/circular-memory-waits.md`.
    async fn detect_memory_wait(&self, scope: &RequestScope) {
        let (runtime, Range { start, end }) = (&self.server.runtime, MEMORY_WAIT_INTERVAL_COUNTS);
        let mut interval_count = 0;
        while interval_count < start
            || !runtime
                .generate_random_u64()
                .is_multiple_of(end - interval_count)
        {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let is_blocked = scope.is_waiting_for_memory() && runtime.has_memory_waiters();
            // Before its first admission, a part only waits in its coordinator's queue.
            let is_admitted = self.reserved_bytes.load(Relaxed) > 0;
            interval_count = if is_blocked && is_admitted {
                interval_count + 1
            } else {
                0
            };
        }
    }

    /// Returns once the coordinator is lost, since it can then cancel nothing.
    async fn report_progress(&self, scope: &Arc<RequestScope>) -> Error {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            if scope.is_expensive()
                && scope.take_progress()
                && let Err(error) = self.send_update::<false>(PartUpdate::Progress).await
            {
                return error;
            }
        }
    }

    async fn send_update<const IS_BULK: bool>(&self, update: PartUpdate) -> Result<()> {
        let (node_id, update) = (self.node_id, UpdatePart::<IS_BULK>(self.part_id, update));
        // Boxed, so that this rare path does not enlarge the future of every read.
        match Box::pin(self.transport.call(node_id, &update)).await {
            Ok(Some(result)) => result,
            Ok(None) => Err(Error::Unavailable(format!(
                "peer {node_id} has abandoned the read"
            ))),
            Err(error) => Err(Error::Unavailable(format!(
                "cannot call the coordinator, peer {node_id}: {error}"
            ))),
        }
    }
}
