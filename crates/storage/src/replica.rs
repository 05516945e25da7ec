//! The state that a store shares with its background jobs.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use arc_swap::ArcSwap;
use liveshard_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use crate::{Checkpoint, StorageContext, StorageOptions, View, files::FileDirectory, state::State};

pub(crate) struct Replica {
    pub context: Arc<StorageContext>,
    pub directory: FileDirectory,
    /// Held only for in-memory changes. Readers never take it.
    pub state: Mutex<State>,
    /// A write can update the field indexes outside the lock. Adding or changing one needs this permit.
    pub field_index_permit: Semaphore,
    /// Stored while `state` is locked, so that it never moves backwards.
    pub published_view: ArcSwap<View>,
    /// The checkpoint of the manifest on disk. Its references keep that manifest's files.
    pub checkpoint: ArcSwap<Checkpoint>,
    /// Signalled when a sealed buffer has been flushed.
    pub flush_events: watch::Sender<()>,
    /// Makes the scheduler look for work after its random delay.
    pub work_signal: Notify,
    /// Makes the scheduler look for work at once.
    pub urgent_work_signal: Notify,
    /// See `ReplicaStore::set_replaying`.
    pub is_replaying: AtomicBool,
    pub flush_claim: FlushClaim,
}

/// While one exists, the flushes of its replica leave no headroom on the disk.
#[derive(Clone, Default)]
pub struct FlushClaim(Arc<()>);

impl FlushClaim {
    pub(crate) fn is_held(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Replica {
    pub fn new(directory: FileDirectory, state: State, checkpoint: Checkpoint) -> Arc<Self> {
        Arc::new(Self {
            context: state.context.clone(),
            directory,
            published_view: ArcSwap::new(state.view.clone()),
            state: Mutex::new(state),
            field_index_permit: Semaphore::new(1),
            checkpoint: ArcSwap::from_pointee(checkpoint),
            flush_events: watch::Sender::new(()),
            work_signal: Notify::new(),
            urgent_work_signal: Notify::new(),
            is_replaying: false.into(),
            flush_claim: FlushClaim::default(),
        })
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.context.runtime
    }

    pub fn get_options(&self) -> &StorageOptions {
        &self.context.options
    }

    /// Runs `update` and publishes the resulting view, unless it has a partial or deferred write.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state);
        state.update_memory_usage();
        let previous_view = state
            .can_publish_view()
            .then(|| self.published_view.swap(state.view.clone()));
        drop(state);
        drop(previous_view);
        self.work_signal.notify_one();
        output
    }

    /// `update_state` for background jobs. It runs on a foreground thread, because a low-priority
    /// thread that is descheduled while it holds the lock would stall the shard's writes.
    pub async fn submit_update<T: Send + 'static>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let replica = self.clone();
        self.get_runtime()
            .spawn_task(async move { replica.update_state(update) })
            .await
    }

    /// Returns the newest view. During a long write, the published one can have rows that have
    /// since been reused.
    pub async fn fetch_applied_view(self: &Arc<Self>) -> Arc<View> {
        self.submit_update(|state| state.view.clone()).await
    }

    pub fn make_checkpoint_due(&self) {
        self.state.lock().checkpoints.is_interval_reached = true;
    }

    pub async fn run_in_background<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.get_runtime().run_blocking(Pool::Background, job).await
    }

    pub async fn sleep_random_delay(&self, max_delay: Duration) {
        let permille = (self.get_runtime().generate_random_u64() % 1000 + 1) as u32;
        tokio::time::sleep(max_delay * permille / 1000).await;
    }
}
