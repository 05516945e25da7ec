//! Assigns written vectors to their lists once, at the coordinator, instead of once per replica.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use liveshard_model::{Point, VectorName};
use liveshard_routing::get_codebook;
use liveshard_runtime::{Pool, Runtime};
use liveshard_shard_map::Collection;
use liveshard_storage::{PointWrite, StorageContext, StoredCodebook};

/// Up to this many points cost less than a handoff to another thread and back.
const MAX_INLINE_POINT_COUNT: usize = 4;
const JOB_POINT_COUNT: usize = 64;

type Codebooks = BTreeMap<VectorName, Arc<StoredCodebook>>;

/// Keeps the order of `points`.
pub async fn encode_points(
    runtime: &Runtime,
    storage: &StorageContext,
    collection: &Collection,
    points: Vec<Point>,
) -> Vec<PointWrite> {
    let codebooks: Codebooks = (collection.codebooks.keys())
        .filter_map(|name| Some((name.clone(), get_codebook(storage, collection, name)?)))
        .collect();
    if codebooks.is_empty() || points.len() <= MAX_INLINE_POINT_COUNT {
        return encode_batch(&codebooks, points);
    }
    let job_count = points.len().div_ceil(JOB_POINT_COUNT);
    let mut points = points.into_iter();
    let jobs = (0..job_count).map(|_| {
        let (codebooks, batch) = (
            codebooks.clone(),
            points.by_ref().take(JOB_POINT_COUNT).collect(),
        );
        runtime.run_blocking(Pool::Query, move || encode_batch(&codebooks, batch))
    });
    join_all(jobs).await.into_iter().flatten().collect()
}

fn encode_batch(codebooks: &Codebooks, points: Vec<Point>) -> Vec<PointWrite> {
    let mut points: Vec<_> = points.into_iter().map(PointWrite::from).collect();
    for (name, write) in points.iter_mut().flat_map(|point| &mut point.vectors) {
        write.encoding = codebooks.get(name).map(|codebook| {
            let (hash, codebook) = (codebook.get_hash(), codebook.get_codebook());
            let vector = codebook.get_params().to_scoring_form(&write.vector);
            (hash, codebook.encode_vector(&vector))
        });
    }
    points
}
