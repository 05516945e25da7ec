//! Accounts for the CPU time and the memory of one request on one node.
//!
//! A request starts on the foreground executor, so an ordinary one never changes threads. Once it
//! proves expensive, its tasks and jobs continue on low-priority threads. The free functions apply
//! to the scope of the calling task or job, and have no effect outside a scope. See
//! `journal/decisions/request-isolation.md`.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::future::BoxFuture;
use liveshard_model::{ClusterVersion, Error, Result};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::{Executor, Pool, Runtime, StageMaxima, memory_budget::Reservation};

/// A request is expensive once it has run for this long, not counting its waits.
const MAX_ORDINARY_RUN_TIME_NS: u64 = 20_000_000;
/// A request is expensive once it holds this much memory.
const MAX_ORDINARY_BYTES: usize = 4 << 20;
/// Less temporary memory is not worth its accounting.
const MIN_TEMPORARY_BYTES: usize = 64 << 10;
/// The size of the read buffers that the concurrent scans of one client's request share.
const MAX_BUFFER_BYTES: usize = 3 << 20;

tokio::task_local!(static CURRENT_SCOPE: Arc<RequestScope>);

/// Decides whether a scope may grow to a large size, which it receives in bytes.
pub type AdmitMemory = Box<dyn Fn(usize) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// Dropping the last reference releases the request's memory.
pub struct RequestScope {
    runtime: Runtime,
    client_count: usize,
    admit_memory: Option<AdmitMemory>,
    reservation: Mutex<Reservation>,
    /// One permit per byte of a read buffer.
    buffer_permits: OnceLock<Arc<Semaphore>>,
    run_time_ns: AtomicU64,
    stage_maxima: StageMaxima,
    /// The running steps, unfinished jobs and waits for memory.
    activity_count: AtomicUsize,
    finished_activity_count: AtomicUsize,
    memory_wait_count: AtomicUsize,
    is_expensive: AtomicBool,
    is_cancelled: AtomicBool,
}

impl RequestScope {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        Self::from_parts(runtime, 1, None)
    }

    /// A scope for work on behalf of `client_count` requests that have scopes of their own.
    pub fn with_admission(
        runtime: &Runtime,
        client_count: usize,
        admit_memory: AdmitMemory,
    ) -> Arc<Self> {
        Self::from_parts(runtime, client_count, Some(admit_memory))
    }

    fn from_parts(
        runtime: &Runtime,
        client_count: usize,
        admit_memory: Option<AdmitMemory>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            client_count: client_count.max(1),
            admit_memory,
            reservation: Mutex::default(),
            buffer_permits: OnceLock::new(),
            run_time_ns: AtomicU64::default(),
            stage_maxima: StageMaxima::default(),
            activity_count: AtomicUsize::default(),
            finished_activity_count: AtomicUsize::default(),
            memory_wait_count: AtomicUsize::default(),
            is_expensive: AtomicBool::default(),
            is_cancelled: AtomicBool::default(),
        })
    }

    pub fn find_current() -> Option<Arc<Self>> {
        CURRENT_SCOPE.try_get().ok()
    }

    /// Runs the request `future` in this scope. Dropping the result cancels the request's jobs.
    pub fn run_request<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = T> {
        let future = Box::pin(future);
        async move {
            let guard = scopeguard::guard((), |()| self.is_cancelled.store(true, Relaxed));
            let output = self.run_at_priority(future).await;
            scopeguard::ScopeGuard::into_inner(guard);
            output
        }
    }

    /// Runs `future` in this scope. Only its subtasks and jobs can move to low-priority threads.
    pub async fn run_inline<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| self.poll_future(future.as_mut(), context)).await
    }

    pub(crate) async fn run_at_priority<T: Send + 'static>(
        self: &Arc<Self>,
        mut future: BoxFuture<'static, T>,
    ) -> T {
        let run_while_ordinary = poll_fn(|context| {
            if !self.is_expensive()
                && let Poll::Ready(output) = self.poll_future(future.as_mut(), context)
            {
                Poll::Ready(Some(output))
            } else if self.is_expensive() {
                Poll::Ready(None)
            } else {
                Poll::Pending
            }
        });
        if let Some(output) = run_while_ordinary.await {
            return output;
        }
        let scope = self.clone();
        let remainder = async move { scope.run_inline(future).await };
        (self.runtime.spawn_task_on(Executor::Expensive, remainder)).await
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (scope, _activity) = (self.clone(), self.track_activity());
        let pool = match self.is_expensive() {
            true => Pool::Expensive,
            false => Pool::Query,
        };
        self.runtime
            .run_on_pool(pool, move || scope.run_step(job))
            .await
    }

    fn poll_future<F: Future + ?Sized>(
        self: &Arc<Self>,
        future: Pin<&mut F>,
        context: &mut Context,
    ) -> Poll<F::Output> {
        self.run_step(|| future.poll(context))
    }

    fn run_step<T>(self: &Arc<Self>, step: impl FnOnce() -> T) -> T {
        let (start_time, _activity) = (Instant::now(), self.track_activity());
        let output = CURRENT_SCOPE.sync_scope(self.clone(), step);
        let step_time_ns = start_time.elapsed().as_nanos() as u64;
        self.check_run_time(self.run_time_ns.fetch_add(step_time_ns, Relaxed) + step_time_ns);
        output
    }

    /// Returns whether `run_time_ns` makes the request expensive.
    fn check_run_time(&self, run_time_ns: u64) -> bool {
        let is_long = run_time_ns > MAX_ORDINARY_RUN_TIME_NS * self.client_count as u64;
        if is_long {
            self.set_expensive();
        }
        is_long
    }

    fn track_activity(&self) -> impl Sized {
        self.activity_count.fetch_add(1, Relaxed);
        scopeguard::guard((), |()| {
            self.finished_activity_count.fetch_add(1, Relaxed);
            self.activity_count.fetch_sub(1, Relaxed);
        })
    }

    /// Returns false if the request has waited only for disks or peers since the previous call.
    /// The steps that make these calls do not count.
    pub fn take_progress(self: &Arc<Self>) -> bool {
        let own_count =
            usize::from(CURRENT_SCOPE.try_with(|scope| Arc::ptr_eq(scope, self)) == Ok(true));
        let activity_count = self.activity_count.load(Relaxed);
        activity_count.max(self.finished_activity_count.swap(0, Relaxed)) > own_count
    }

    /// Returns the duration of the request's steps and jobs, without its waits.
    pub fn get_run_time(&self) -> Duration {
        Duration::from_nanos(self.run_time_ns.load(Relaxed))
    }

    pub fn get_stage_maxima(&self) -> &StageMaxima {
        &self.stage_maxima
    }

    pub fn is_expensive(&self) -> bool {
        self.is_expensive.load(Relaxed)
    }

    pub fn set_expensive(&self) {
        self.is_expensive.store(true, Relaxed);
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.lock().get_byte_count()
    }

    /// Whether the request has been admitted to the pool of large reservations.
    pub fn is_large(&self) -> bool {
        self.reservation.lock().is_large()
    }

    pub fn is_waiting_for_memory(&self) -> bool {
        self.memory_wait_count.load(Relaxed) > 0
    }

    fn is_ordinary_size(&self, byte_count: usize) -> bool {
        byte_count <= MAX_ORDINARY_BYTES * self.client_count
    }

    /// Accounts for memory that is already allocated. Never waits.
    pub fn charge_memory(&self, byte_count: usize) -> Result<()> {
        let (budget, mut reservation) = (self.runtime.get_memory_budget(), self.reservation.lock());
        budget.try_add_bytes(&mut reservation, byte_count, self.client_count)?;
        if !self.is_ordinary_size(reservation.get_byte_count()) {
            self.set_expensive();
        }
        Ok(())
    }

    fn try_reserve_small_memory(&self, byte_count: usize) -> bool {
        let (budget, mut reservation) = (self.runtime.get_memory_budget(), self.reservation.lock());
        if reservation.is_large() {
            return byte_count == 0;
        }
        self.is_ordinary_size(reservation.get_byte_count() + byte_count)
            && (byte_count == 0
                || (budget.try_add_bytes(&mut reservation, byte_count, self.client_count)).is_ok())
    }

    /// Like [`reserve_memory`], for a caller outside this scope. The request becomes expensive.
    pub async fn reserve_large_memory(&self, byte_count: usize) -> Result<()> {
        let _activity = self.track_activity();
        if !self.is_large() {
            self.set_expensive();
            tokio::task::yield_now().await;
        }
        self.memory_wait_count.fetch_add(1, Relaxed);
        scopeguard::defer! { self.memory_wait_count.fetch_sub(1, Relaxed); }
        if let Some(admit_memory) = &self.admit_memory {
            admit_memory(self.get_reserved_bytes() + byte_count).await?;
        }
        let budget = self.runtime.get_memory_budget();
        (budget.wait_for_bytes(&self.reservation, byte_count, self.admit_memory.is_some())).await
    }

    /// A buffer of more than `MAX_BUFFER_BYTES` takes the permits of one client.
    async fn admit_buffer(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_BUFFER_BYTES * self.client_count));
        let permits = self.buffer_permits.get_or_init(create_permits).clone();
        let permit_count = byte_count.min(MAX_BUFFER_BYTES) as u32;
        permits.acquire_many_owned(permit_count).await.ok()
    }

    pub fn release_memory(&self, byte_count: usize) {
        let (budget, mut reservation) = (self.runtime.get_memory_budget(), self.reservation.lock());
        let retained_bytes = reservation.get_byte_count().saturating_sub(byte_count);
        budget.truncate_reservation(&mut reservation, retained_bytes, false);
    }

    /// States that the request holds at most `byte_count` bytes, and reserves no more.
    pub fn finish_reservation(&self, byte_count: usize) {
        let budget = self.runtime.get_memory_budget();
        budget.truncate_reservation(&mut self.reservation.lock(), byte_count, true);
    }
}

impl Drop for RequestScope {
    fn drop(&mut self) {
        self.finish_reservation(0);
    }
}

/// Waits until the request may allocate `byte_count` more bytes. Fails with `Error::OutOfRange` if
/// the request alone exceeds the node's budget, and with `Error::Overloaded` after a long wait.
pub async fn reserve_memory(byte_count: usize) -> Result<()> {
    let large_scope = CURRENT_SCOPE
        .try_with(|scope| (!scope.try_reserve_small_memory(byte_count)).then(|| scope.clone()));
    match large_scope {
        // Boxed, so that this rare path does not enlarge the future of every request.
        Ok(Some(scope)) => Box::pin(scope.reserve_large_memory(byte_count)).await,
        _ => Ok(()),
    }
}

/// Releases its bytes when dropped.
#[derive(Default)]
pub struct TemporaryMemory(Option<(Arc<RequestScope>, usize)>);

impl TemporaryMemory {
    /// Takes ownership of `byte_count` bytes that the current scope has already reserved.
    pub fn from_reserved_bytes(byte_count: usize) -> Self {
        let scope = (byte_count >= MIN_TEMPORARY_BYTES).then(RequestScope::find_current);
        Self(scope.flatten().zip(Some(byte_count)))
    }

    /// Leaves the bytes reserved in their scope.
    pub fn retain_bytes(mut self) {
        self.0 = None;
    }

    /// Like [`reserve_memory`] for the difference to `byte_count`, or releases the surplus.
    pub async fn resize_to(&mut self, byte_count: usize) -> Result<()> {
        let reserved_bytes = self.0.as_ref().map_or(0, |(_, byte_count)| *byte_count);
        if let Some((scope, reserved_bytes)) = &mut self.0
            && byte_count < *reserved_bytes
        {
            scope.release_memory(std::mem::replace(reserved_bytes, byte_count) - byte_count);
        } else if byte_count >= MIN_TEMPORARY_BYTES && byte_count > reserved_bytes {
            reserve_memory(byte_count - reserved_bytes).await?;
            self.0 = RequestScope::find_current().zip(Some(byte_count));
        }
        Ok(())
    }
}

impl Drop for TemporaryMemory {
    fn drop(&mut self) {
        if let Some((scope, byte_count)) = &self.0 {
            scope.release_memory(*byte_count);
        }
    }
}

/// Like [`reserve_memory`], until the result is dropped.
pub async fn reserve_temporary_memory(byte_count: usize) -> Result<TemporaryMemory> {
    let mut memory = TemporaryMemory::default();
    memory.resize_to(byte_count).await?;
    Ok(memory)
}

/// The reservation of one read buffer.
#[derive(Default)]
pub struct BufferMemory {
    _memory: TemporaryMemory,
    _permit: Option<OwnedSemaphorePermit>,
}

/// Like [`reserve_temporary_memory`], but first waits for other buffers of the request, so that its
/// size does not grow with the number of its scans. The caller must hold no other buffer.
pub async fn reserve_buffer_memory(byte_count: usize) -> Result<BufferMemory> {
    if byte_count >= MIN_TEMPORARY_BYTES
        && let Some(scope) = RequestScope::find_current()
    {
        // Boxed, so that this does not enlarge the future of every read.
        let _permit = Box::pin(scope.admit_buffer(byte_count)).await;
        let _memory = reserve_temporary_memory(byte_count).await?;
        return Ok(BufferMemory { _memory, _permit });
    }
    Ok(BufferMemory::default())
}

/// Like [`reserve_memory`], for memory that is already allocated and must count during the wait.
pub async fn charge_memory(byte_count: usize) -> Result<()> {
    let charge_small_scope = |scope: &Arc<RequestScope>| match scope.is_large() {
        true => Ok(byte_count),
        false => scope.charge_memory(byte_count).map(|()| 0),
    };
    reserve_memory(
        CURRENT_SCOPE
            .try_with(charge_small_scope)
            .unwrap_or(Ok(0))?,
    )
    .await
}

/// Returns `byte_count` bytes to the budget before the request ends.
pub fn release_memory(byte_count: usize) {
    if byte_count > 0 {
        let _ = CURRENT_SCOPE.try_with(|scope| scope.release_memory(byte_count));
    }
}

/// Makes `job` run in the current scope on any thread. Its time does not make the request expensive.
pub fn bind_to_scope<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let scope = RequestScope::find_current();
    move || match scope {
        Some(scope) => CURRENT_SCOPE.sync_scope(scope, job),
        None => job(),
    }
}

/// Returns the cluster version of the request's node, or the latest one outside a scope.
pub fn get_cluster_version() -> ClusterVersion {
    (CURRENT_SCOPE.try_with(|scope| scope.runtime.get_cluster_version()))
        .unwrap_or(ClusterVersion::LATEST)
}

pub fn get_reserved_bytes() -> usize {
    (CURRENT_SCOPE.try_with(|scope| scope.get_reserved_bytes())).unwrap_or(0)
}

/// Precedes a computation that takes about `cost_ns` without yielding. If that makes the request
/// expensive, returns on a low-priority thread.
pub async fn announce_cost(cost_ns: f64) {
    if CURRENT_SCOPE.try_with(|scope| scope.check_run_time(cost_ns as u64)) == Ok(true) {
        tokio::task::yield_now().await;
    }
}

pub fn is_request_expensive() -> bool {
    CURRENT_SCOPE.try_with(|scope| scope.is_expensive()) == Ok(true)
}

/// Whether the scope serves the requests of several clients.
pub fn is_scope_shared() -> bool {
    CURRENT_SCOPE.try_with(|scope| scope.client_count > 1) == Ok(true)
}

/// Fails once nothing waits for the request. A long job calls it between its steps.
pub fn check_cancellation() -> Result<()> {
    match CURRENT_SCOPE.try_with(|scope| scope.is_cancelled.load(Relaxed)) {
        Ok(true) => Err(Error::Unavailable("the request was cancelled".into())),
        _ => Ok(()),
    }
}
