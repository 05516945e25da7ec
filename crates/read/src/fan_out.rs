//! The coordinator's side of a read.
//!
//! Every step returns outputs that together cover its shards exactly once, or fails. A retry or a
//! hedge replaces a whole step, so no combination of them can omit or repeat a shard (G9).

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Either, select, try_join_all},
};
use liveshard_model::{Error, NodeId, ShardId, limits::ResultSize};
use liveshard_routing::{
    Assignment, CollectionError, CollectionResult, ResolvedCollection, ShardBackoff, get_placement,
};
use liveshard_runtime::{
    RequestScope, Stage,
    request_scope::{TemporaryMemory, is_request_expensive},
};
use liveshard_transport::{CallGroup, FrameBudget, RpcError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    memory_retry::MemoryRetry,
    operations::ReadOperation,
    remote_part::{PROGRESS_INTERVAL, RemotePart, measure_encoding},
    serving::{ReadRefusal, ReadShards, ReplicaFailure, read_local_shards},
    shard_reader::ShardReader,
};

/// Multiplies the stall delay of an expensive read, whose low-priority threads may wait for a CPU.
const EXPENSIVE_STALL_FACTOR: u32 = 3;
/// Ends a read without progress that no other replica can serve. Exceeds the wait for memory.
const STALLED_READ_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn read_all_shards<O: ReadOperation>(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    operation: O,
) -> CollectionResult<Vec<O::Output>> {
    let shard_ids: Vec<_> = (0..resolved.collection.config.shard_count)
        .map(ShardId)
        .collect();
    read_shards(reader, resolved, &shard_ids, operation).await
}

/// Runs `operation` on one replica of each of `shard_ids`, and returns one output per call.
pub async fn read_shards<O: ReadOperation>(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    shard_ids: &[ShardId],
    operation: O,
) -> CollectionResult<Vec<O::Output>> {
    read_shards_in_group(
        reader,
        resolved,
        shard_ids,
        operation,
        &CallGroup::default(),
    )
    .await
}

/// Like `read_shards`, for a caller that needs the outputs of all reads in `call_group`.
pub(crate) async fn read_shards_in_group<O: ReadOperation>(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    shard_ids: &[ShardId],
    operation: O,
    call_group: &CallGroup,
) -> CollectionResult<Vec<O::Output>> {
    let _timer = reader.runtime.start_stage(Stage::FanOut);
    let fan_out = FanOut {
        reader,
        resolved,
        operation: Arc::new(operation),
        frame_budget: reader.get_frame_budget(&resolved.collection.config),
        call_group,
        hedged_node_ids: Mutex::default(),
    };
    let (mut backoff, memory_retry) = (ShardBackoff::default(), MemoryRetry::new());
    let mut is_retry = false;
    loop {
        let result = fan_out.attempt_read(shard_ids).await;
        let hedged_node_ids = std::mem::take(&mut *fan_out.hedged_node_ids.lock());
        let has_repeated_parts = std::mem::take(&mut is_retry) || !hedged_node_ids.is_empty();
        let (shard_id, cause) = match result {
            Ok(outputs) => {
                let outputs = outputs.into_iter().map(|(output, memory)| {
                    memory.retain_bytes();
                    output
                });
                return Ok(outputs.collect());
            }
            // Only an attempt that reads each shard once proves that the request is too large.
            Err(StepError::Collection(CollectionError::Failed(Error::OutOfRange(_))))
                if has_repeated_parts
                    && RequestScope::find_current().is_some_and(|scope| scope.is_large()) =>
            {
                let cause = "the repeated reads of slow replicas have exceeded the memory budget";
                memory_retry.prepare_retry(cause).await?;
                for node_id in hedged_node_ids {
                    reader.read_router.penalize_node(node_id);
                }
                continue;
            }
            Err(StepError::Collection(error)) => return Err(error),
            Err(StepError::MemoryTimeout(node_id)) => {
                let cause = format!(
                    "other requests, or writes to the points that this request reads, have kept the \
                     memory budget of peer {node_id} at its limit"
                );
                memory_retry.prepare_retry(&cause).await?;
                continue;
            }
            Err(StepError::NoReplica { shard_id, cause }) => (shard_id, cause),
        };
        is_retry = true;
        let shard = get_placement(&reader.cluster, resolved)?.shards[shard_id.0 as usize].clone();
        let create_error = match cause {
            // The failed reads have started repairs.
            ReplicaFailure::Read(_)
                if shard.replicas.len() > 1
                    && backoff.wait_for_retry(&reader.transport, &shard).await =>
            {
                continue;
            }
            ReplicaFailure::Read(Error::Unavailable(_)) => Error::Unavailable,
            ReplicaFailure::Read(_) | ReplicaFailure::Rpc(RpcError::Protocol(_)) => Error::Internal,
            ReplicaFailure::Rpc(RpcError::Overloaded) => Error::Overloaded,
            _ if backoff.wait_for_retry(&reader.transport, &shard).await => continue,
            _ => Error::Unavailable,
        };
        let name = &resolved.collection.name;
        return Err(create_error(format!(
            "No replica of shard {shard_id} of collection `{name}` can be read: {cause}"
        ))
        .into());
    }
}

enum StepError {
    Collection(CollectionError),
    MemoryTimeout(NodeId),
    /// Every replica of the shard is down or has failed.
    NoReplica {
        shard_id: ShardId,
        cause: ReplicaFailure,
    },
}

impl StepError {
    /// Whether another attempt at the same step may succeed.
    fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::NoReplica { .. }
                | Self::Collection(CollectionError::Failed(
                    Error::Overloaded(_) | Error::Unavailable(_)
                ))
        )
    }
}

/// An output that a hedge or a retry discards releases its memory.
type StepResult<T> = Result<Vec<(T, TemporaryMemory)>, StepError>;

/// A replica that this attempt must not use again.
#[derive(Clone)]
struct Exclusion {
    node_id: NodeId,
    /// `None` stands for all shards.
    shard_id: Option<ShardId>,
    /// `None` if the node is only slow.
    cause: Option<ReplicaFailure>,
}

impl Exclusion {
    fn covers_shard(&self, shard_id: ShardId) -> bool {
        self.shard_id
            .is_none_or(|excluded_id| excluded_id == shard_id)
    }
}

/// One node's attempt at its assignment.
struct Attempt {
    /// `None` on the coordinator's own node.
    remote_part: Option<Arc<RemotePart>>,
    /// `None` for a hedge or a retry, which waits for no batch.
    frame_budget: Option<FrameBudget>,
    has_failed: AtomicBool,
}

impl Attempt {
    /// Returns whether the read is slow by nature, and has advanced since the previous call. The
    /// successors of a failed attempt detect their own stalls.
    fn take_progress(&self) -> bool {
        let scope = RequestScope::find_current().filter(|scope| scope.is_expensive());
        match &self.remote_part {
            _ if self.has_failed.load(Relaxed) => scope.is_some(),
            Some(part) => part.take_progress(),
            None => scope.is_some_and(|scope| scope.take_progress()),
        }
    }
}

struct FanOut<'a, O> {
    reader: &'a ShardReader,
    resolved: &'a ResolvedCollection,
    operation: Arc<O>,
    /// `None` unless the collection's reads are wide.
    frame_budget: Option<FrameBudget>,
    /// Holds the first attempts of a short wide read.
    call_group: &'a CallGroup,
    /// The slow nodes whose shards the current attempt has also requested from other nodes.
    hedged_node_ids: Mutex<BTreeSet<NodeId>>,
}

impl<O: ReadOperation> FanOut<'_, O> {
    async fn attempt_read(&self, shard_ids: &[ShardId]) -> StepResult<O::Output> {
        let read = self.cover_shards(shard_ids, &[]);
        let Some(budget) = self.frame_budget.filter(|_| self.is_hedged()) else {
            return read.await;
        };
        // A later phase is small, and must not wait behind the requests that have arrived since.
        if self.operation.get_pinned_node().is_some() {
            return read.await;
        }
        let part_count = shard_ids.len().min(budget.peer_count as usize);
        // The calls report a failure to encode.
        let request_bytes = measure_encoding(&self.operation).unwrap_or_default();
        let start_time = Instant::now();
        scopeguard::defer! { self.reader.flush_interval.record_read(start_time.elapsed()); }
        let timer = self.reader.runtime.start_stage(Stage::InFlightWait);
        let read = async {
            drop(timer);
            read.await
        };
        (self.reader.in_flight_limit)
            .run_read(part_count, request_bytes, read)
            .await
    }

    /// The recursion ends because each level adds an exclusion.
    fn cover_shards<'a>(
        &'a self,
        shard_ids: &'a [ShardId],
        exclusions: &'a [Exclusion],
    ) -> BoxFuture<'a, StepResult<O::Output>> {
        async move {
            let mut assignments = self.assign_shards(shard_ids, exclusions)?;
            for exclusion in exclusions.iter().filter(|node| node.cause.is_none()) {
                self.hedged_node_ids.lock().insert(exclusion.node_id);
            }
            // A local read occupies this thread, so the remote requests must be sent first.
            let own_id = self.reader.transport.get_node_id();
            assignments.sort_by_key(|assignment| assignment.node_id == own_id);
            let result_size = &ResultSize::default();
            let steps = assignments.iter().map(|assignment| async move {
                let outputs = self.read_with_hedge(assignment, exclusions).await?;
                for (output, _) in &outputs {
                    O::measure_output(output, result_size)
                        .map_err(|error| StepError::Collection(error.into()))?;
                }
                Ok(outputs)
            });
            Ok(try_join_all(steps).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn assign_shards(
        &self,
        shard_ids: &[ShardId],
        exclusions: &[Exclusion],
    ) -> Result<Vec<Assignment>, StepError> {
        if let Some(node_id) = self.operation.get_pinned_node()
            && exclusions.is_empty()
        {
            let shard_ids = shard_ids.to_vec();
            return Ok(vec![Assignment { node_id, shard_ids }]);
        }
        let collection =
            get_placement(&self.reader.cluster, self.resolved).map_err(StepError::Collection)?;
        let find_exclusions = |shard_id| {
            exclusions
                .iter()
                .filter(move |exclusion| exclusion.covers_shard(shard_id))
        };
        let is_excluded = |node_id, shard_id| {
            find_exclusions(shard_id).any(|exclusion| exclusion.node_id == node_id)
        };
        self.reader
            .read_router
            .assign_shards(&collection, shard_ids, self.is_hedged(), is_excluded)
            .map_err(|shard_id| {
                let cause = find_exclusions(shard_id).find_map(|exclusion| exclusion.cause.clone());
                StepError::NoReplica {
                    shard_id,
                    cause: cause.unwrap_or(ReplicaFailure::Rpc(RpcError::Unreachable)),
                }
            })
    }

    async fn read_with_hedge(
        &self,
        assignment: &Assignment,
        exclusions: &[Exclusion],
    ) -> StepResult<O::Output> {
        let router = &self.reader.read_router;
        let is_remote = assignment.node_id != self.reader.transport.get_node_id();
        let attempt = Attempt {
            remote_part: is_remote.then(RemotePart::new),
            frame_budget: self.frame_budget.filter(|_| exclusions.is_empty()),
            has_failed: AtomicBool::new(false),
        };
        let mut primary = pin!(self.read_with_failover(assignment, exclusions, &attempt));
        if self.is_hedged() {
            let flush_interval = attempt.frame_budget.map(|budget| budget.flush_interval);
            let (start_time, delay) = (Instant::now(), router.get_hedge_delay());
            let wait_for_hedge_time = async {
                sleep_until(start_time + delay + flush_interval.unwrap_or_default()).await;
                if let Ok(collection) = get_placement(&self.reader.cluster, self.resolved) {
                    let duration = router.estimate_hedge_duration(&collection, assignment);
                    sleep_until(start_time + duration).await;
                }
            };
            tokio::select! {
                biased;
                result = &mut primary => return result,
                () = wait_for_hedge_time => {}
            }
            if self.is_hedged() && router.try_spend_hedge_tokens() {
                let wait_for_progress = async {
                    while !attempt.take_progress() {
                        sleep(PROGRESS_INTERVAL).await;
                    }
                };
                tokio::select! {
                    biased;
                    result = self.race_hedge(&mut primary, assignment, exclusions) => {
                        if let Some(result) = result {
                            return result;
                        }
                    }
                    () = wait_for_progress => {}
                }
            }
        }
        // A node with a stalled disk still sends heartbeats, so nothing else ends the attempt.
        let mut progress_time = Instant::now();
        while progress_time.elapsed() < STALLED_READ_TIMEOUT {
            let slow_nodes = exclusions.iter().filter(|node| node.cause.is_none());
            let factor = if is_request_expensive() {
                EXPENSIVE_STALL_FACTOR
            } else {
                1
            };
            match timeout(
                factor * router.get_stall_delay(slow_nodes.count()),
                &mut primary,
            )
            .await
            {
                Ok(result) => return result,
                Err(_) if attempt.take_progress() => progress_time = Instant::now(),
                Err(_) => match self.race_hedge(&mut primary, assignment, exclusions).await {
                    Some(result) => return result,
                    None if attempt.take_progress() => progress_time = Instant::now(),
                    None => {}
                },
            }
        }
        let message = format!(
            "Peer {} has made no progress on a read of collection `{}` for {STALLED_READ_TIMEOUT:?}, \
             and no other replica can serve it",
            assignment.node_id, self.resolved.collection.name
        );
        Err(StepError::Collection(Error::Unavailable(message).into()))
    }

    fn is_hedged(&self) -> bool {
        self.operation.is_hedged() && !is_request_expensive()
    }

    /// Returns `None` if the hedge has failed, and `primary` or another hedge may still succeed.
    /// A node that loses is avoided by the next reads.
    async fn race_hedge(
        &self,
        primary: impl Future<Output = StepResult<O::Output>> + Unpin,
        assignment: &Assignment,
        exclusions: &[Exclusion],
    ) -> Option<StepResult<O::Output>> {
        let exclusions = [
            exclusions,
            &[Exclusion {
                node_id: assignment.node_id,
                shard_id: None,
                cause: None,
            }],
        ]
        .concat();
        let _timer = self.reader.runtime.start_stage(Stage::Hedge);
        // The response of `primary` must cancel the hedge at once.
        self.call_group.stop_deferring_wakeups();
        match select(
            primary,
            self.cover_shards(&assignment.shard_ids, &exclusions),
        )
        .await
        {
            Either::Right((Err(error), _)) if error.is_transient() => None,
            Either::Left((result, _)) | Either::Right((result @ Err(_), _)) => Some(result),
            Either::Right((Ok(outputs), _)) => {
                self.reader.read_router.penalize_node(assignment.node_id);
                Some(Ok(outputs))
            }
        }
    }

    async fn read_with_failover(
        &self,
        assignment: &Assignment,
        exclusions: &[Exclusion],
        attempt: &Attempt,
    ) -> StepResult<O::Output> {
        let node_id = assignment.node_id;
        let exclude = |shard_id, cause| Exclusion {
            node_id,
            shard_id,
            cause: Some(cause),
        };
        let new_exclusions = match self.call_node(assignment, attempt).await {
            Ok(output) => return Ok(vec![output]),
            Err(ReadRefusal::StaleMap { minimum_version }) => {
                return Err(StepError::Collection(CollectionError::StaleMap {
                    minimum_version,
                }));
            }
            Err(ReadRefusal::Node(ReplicaFailure::Rpc(error @ RpcError::TooLarge { .. }))) => {
                let message = format!("The result is too large, so request fewer points: {error}");
                return Err(StepError::Collection(Error::OutOfRange(message).into()));
            }
            // Every replica would exceed the limit, or the read has already waited for memory.
            Err(ReadRefusal::Node(ReplicaFailure::Read(
                error @ (Error::OutOfRange(_) | Error::Overloaded(_)),
            ))) => {
                return Err(StepError::Collection(error.into()));
            }
            Err(ReadRefusal::MemoryTimeout) => return Err(StepError::MemoryTimeout(node_id)),
            Err(ReadRefusal::Node(cause)) => vec![exclude(None, cause)],
            Err(ReadRefusal::Shards(failures)) => failures
                .into_iter()
                .map(|(shard_id, cause)| exclude(Some(shard_id), cause))
                .collect(),
        };
        attempt.has_failed.store(true, Relaxed);
        self.reader.read_router.penalize_node(node_id);
        self.cover_shards(
            &assignment.shard_ids,
            &[exclusions, &new_exclusions].concat(),
        )
        .await
    }

    async fn call_node(
        &self,
        assignment: &Assignment,
        attempt: &Attempt,
    ) -> Result<(O::Output, TemporaryMemory), ReadRefusal> {
        let read_router = &self.reader.read_router;
        let request = ReadShards {
            collection_id: self.resolved.collection.id,
            map_version: self.resolved.map_version,
            shard_ids: assignment.shard_ids.clone(),
            operation: self.operation.clone(),
        };
        let (start_time, _pending_read) =
            (Instant::now(), read_router.track_read(assignment.node_id));
        let ((output, barrier_duration), end_time) = match &attempt.remote_part {
            Some(part) => {
                let (parts, node_id) = (&self.reader.remote_parts, assignment.node_id);
                let timer = self.reader.runtime.start_stage(Stage::PartCall);
                // The router counts a long read until its response.
                let call_group = self.is_hedged().then_some(self.call_group);
                let call =
                    part.read_shards(parts, node_id, request, attempt.frame_budget, call_group);
                let (output, arrival_time) = call.await?;
                timer.stop_at(arrival_time);
                (output, arrival_time)
            }
            None => {
                // Boxed, so that it does not enlarge the future of every remote part.
                let read = Box::pin(read_local_shards(&self.reader.server, &request));
                (read.await?, Instant::now())
            }
        };
        if self.is_hedged() {
            read_router.record_latency(assignment.node_id, end_time - start_time, barrier_duration);
        }
        let size = ResultSize::default();
        O::measure_output(&output, &size)?;
        let memory = TemporaryMemory::from_reserved_bytes(size.get_memory_bytes());
        Ok((output, memory))
    }
}
