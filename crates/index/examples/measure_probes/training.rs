//! Trains the codebook of the whole collection.

use std::{convert::Infallible, sync::Arc};

use futures::StreamExt;
use liveshard_index::{Codebook, JobRunner, TrainingSample, train_codebook, train_split_codebook};

use crate::collection::{Collection, PARAMS};
use crate::support::{TokioRunner, split_range};

/// Vectors are independent of each other, so any range of ids is a uniform sample.
pub async fn train_on_ids(
    collection: &Arc<Collection>,
    point_count: usize,
    is_split: bool,
    first_id: usize,
) -> Codebook {
    let mut sample = TrainingSample::new(PARAMS, point_count as u64, 1);
    if is_split {
        sample = sample.for_splitting();
    }
    let next_id = std::cell::Cell::new(first_id);
    let stream_vectors = |count| {
        let start = next_id.replace(next_id.get() + count);
        let jobs = split_range(start..start + count, 2048).map(|ids| {
            let collection = collection.clone();
            TokioRunner.run_job(move || Ok::<_, Infallible>(collection.generate_vectors(ids)))
        });
        futures::stream::iter(jobs).buffered(4)
    };
    let mut batches = stream_vectors(sample.get_target_count());
    while let Some(Ok(batch)) = batches.next().await {
        sample.push_vectors(&batch);
    }
    if !is_split {
        return train_codebook(sample, &TokioRunner).await;
    }
    let Ok(codebook) = train_split_codebook(sample, usize::MAX, stream_vectors, &TokioRunner).await;
    codebook
}
