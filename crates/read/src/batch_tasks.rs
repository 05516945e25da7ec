//! Spreads the searches of one request over a node's threads.

use std::time::Duration;

use futures::future::try_join_all;
use liveshard_model::Result;
use liveshard_runtime::Runtime;
use tokio::time::Instant;

const MAX_TASK_COUNT: usize = 8;
/// How long a task searches before it yields. Each yield and each further task wakes a thread.
const TIME_SLICE: Duration = Duration::from_micros(1500);

/// Returns the output of `run_search` for each of `searches`. If they `are_short`, the first runs on
/// the calling task, and shows how many fit in a time slice.
pub(crate) async fn run_in_tasks<S, T, F>(
    runtime: &Runtime,
    mut searches: &[S],
    are_short: bool,
    run_search: impl Fn(S) -> F + Clone + Send + 'static,
) -> Result<Vec<T>>
where
    S: Clone + Send + 'static,
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send,
{
    let (mut outputs, mut min_chunk_len) = (Vec::new(), 1);
    if are_short && let Some(search) = searches.split_off_first() {
        let start_time = Instant::now();
        outputs.push(run_search(search.clone()).await?);
        min_chunk_len = TIME_SLICE.div_duration_f64(start_time.elapsed()).ceil() as usize;
    }
    let chunks = searches.chunks(min_chunk_len.max(searches.len().div_ceil(MAX_TASK_COUNT)));
    let tasks = Vec::from_iter(chunks.map(|searches| {
        let (searches, run_search) = (searches.to_vec(), run_search.clone());
        runtime.spawn_subtask(async move {
            let mut outputs = Vec::with_capacity(searches.len());
            let mut slice_start_time = Instant::now();
            for search in searches {
                if slice_start_time.elapsed() >= TIME_SLICE {
                    tokio::task::yield_now().await;
                    slice_start_time = Instant::now();
                }
                outputs.push(run_search(search).await?);
            }
            Result::<_>::Ok(outputs)
        })
    }));
    outputs.extend(try_join_all(tasks).await?.into_iter().flatten());
    Ok(outputs)
}
