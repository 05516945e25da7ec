//! The background jobs of a replica. Each works on an immutable view and installs its result
//! with one short update, so writes continue meanwhile.

mod compaction_plan;
mod field_conversion;
mod field_indexing;
mod full_compaction;
mod posting_merge;
mod posting_plan;
mod posting_purge;
mod record_files;
mod sparse_indexing;
mod vector_indexing;

use std::{sync::Arc, time::Duration};

pub use full_compaction::FullCompaction;
use itertools::izip;
use liveshard_model::{Error, Result};
use liveshard_runtime::{Backoff, Executor, Task};
pub(crate) use posting_merge::is_due as is_posting_merge_due;
pub(crate) use sparse_indexing::build_segment;
pub(crate) use vector_indexing::encode_rows;

use crate::{checkpoint::save_checkpoint, replica::Replica, state::State};

/// Different jobs run concurrently, but each job runs at most once at a time.
#[derive(Clone, Copy)]
enum Job {
    Flush,
    Checkpoint,
    Compaction,
    PostingMerge,
    VectorIndexing,
    FieldIndexing,
    FieldConversion,
    PostingPurge,
    SparseIndexing,
}

impl Job {
    const ALL: [Self; 9] = [
        Self::Flush,
        Self::Checkpoint,
        Self::Compaction,
        Self::PostingMerge,
        Self::VectorIndexing,
        Self::FieldIndexing,
        Self::FieldConversion,
        Self::PostingPurge,
        Self::SparseIndexing,
    ];

    /// `idle_time` is the time since the last write.
    fn is_due(self, state: &State, idle_time: Duration) -> bool {
        match self {
            Self::Flush => state
                .view
                .iterate_logs()
                .any(|log| !log.sealed_buffers.is_empty()),
            Self::Checkpoint => {
                state.checkpoints.request.is_some()
                    || state.checkpoints.has_writes_after_deferral()
                    || state.checkpoints.has_only_index_changes() && !state.view.is_indexing()
            }
            Self::Compaction => state.is_compaction_due && !state.is_compaction_paused,
            Self::PostingMerge => posting_merge::is_due(state, idle_time),
            Self::VectorIndexing => vector_indexing::is_due(state),
            Self::FieldIndexing => state.view.iterate_missing_fields().next().is_some(),
            Self::FieldConversion => state.view.iterate_outdated_fields().next().is_some(),
            Self::PostingPurge => posting_purge::is_due(state),
            Self::SparseIndexing => sparse_indexing::is_due(state),
        }
    }

    async fn run_job(self, replica: &Arc<Replica>) -> Result<()> {
        match self {
            Self::Flush => record_files::flush_buffers(replica).await?,
            Self::Checkpoint => save_checkpoint(replica).await,
            Self::Compaction => record_files::compact_logs(replica).await?,
            Self::PostingMerge => posting_merge::merge_postings(replica).await,
            Self::VectorIndexing => vector_indexing::index_vectors(replica).await?,
            Self::FieldIndexing => field_indexing::index_fields(replica).await?,
            Self::FieldConversion => field_conversion::convert_fields(replica).await?,
            Self::PostingPurge => posting_purge::purge_postings(replica).await,
            Self::SparseIndexing => sparse_indexing::index_sparse_vectors(replica).await?,
        }
        Ok(())
    }
}

/// Starts each job that is due. It sets no timer while there is nothing to do. Dropping the
/// future cancels the running jobs.
pub(crate) async fn run_scheduler(replica: Arc<Replica>) {
    let mut tasks: [Option<Task<Backoff>>; Job::ALL.len()] = Default::default();
    let mut backoffs = Job::ALL.map(|_| Backoff::for_background());
    loop {
        let (due_flags, has_future_work) = {
            let state = replica.state.lock();
            let idle_time = state.last_write_time.elapsed();
            let has_future_work =
                state.view.is_indexing() || Job::PostingMerge.is_due(&state, Duration::MAX);
            (
                Job::ALL.map(|job| job.is_due(&state, idle_time)),
                has_future_work,
            )
        };
        for (job, task, backoff, is_due) in izip!(Job::ALL, &mut tasks, &mut backoffs, due_flags) {
            if let Some(task) = task.take_if(|task| task.is_finished()) {
                *backoff = task.await;
            }
            if is_due && task.is_none() {
                let (job_replica, mut backoff) = (replica.clone(), backoff.clone());
                *task = Some(
                    replica
                        .get_runtime()
                        .spawn_task_on(Executor::Bulk, async move {
                            match job.run_job(&job_replica).await {
                                Ok(()) => backoff.record_success(),
                                Err(error) => {
                                    wait_before_retry(&job_replica, &mut backoff, &error).await
                                }
                            }
                            backoff
                        }),
                );
            }
        }
        let is_quiescent = !has_future_work && tasks.iter().all(Option::is_none);
        let wait_for_work = async {
            if is_quiescent {
                replica.work_signal.notified().await;
            }
            replica
                .sleep_random_delay(replica.get_options().stagger_delay)
                .await;
        };
        tokio::select! {
            biased;
            () = replica.urgent_work_signal.notified() => {}
            () = wait_for_work => {}
        }
    }
}

pub(crate) async fn wait_before_retry(replica: &Replica, backoff: &mut Backoff, error: &Error) {
    tracing::warn!(directory = %replica.directory.path.display(), %error, "background storage job failed and will be retried");
    if let Error::DiskFull(_) = error {
        replica
            .checkpoint
            .load_full()
            .release_unshared_files()
            .await;
    }
    replica.get_runtime().pass_failpoint("storage.retry").await;
    backoff.wait_for_retry().await;
}
