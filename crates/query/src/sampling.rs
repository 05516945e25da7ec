//! Uniform random samples of the matching points.

use itertools::Itertools;
use liveshard_model::{Filter, Projection, Record, Result};
use liveshard_runtime::{Runtime, request_scope::reserve_temporary_memory};
use rand::{
    SeedableRng,
    rngs::SmallRng,
    seq::{SliceRandom, index},
};
use serde::{Deserialize, Serialize};

use crate::{Views, batch_reader::iterate_all_rows, retrieve::read_records, selection::Selection};

/// The approximate cost of skipping one matching row.
const SKIP_COST_NS: f64 = 2.0;
/// The approximate cost and memory of choosing one row.
const CHOICE_COST_NS: f64 = 60.0;
const CHOICE_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct SampleRequest {
    pub filter: Filter,
    pub limit: usize,
    pub projection: Projection,
}

/// A sample, in random order, of the `match_count` matches of one node.
#[derive(Serialize, Deserialize)]
pub struct PartialSample {
    pub records: Vec<Record>,
    match_count: usize,
}

fn create_generator(runtime: &Runtime) -> SmallRng {
    SmallRng::seed_from_u64(runtime.generate_random_u64())
}

pub async fn sample_points(
    runtime: &Runtime,
    views: &Views,
    request: &SampleRequest,
) -> Result<PartialSample> {
    let selection = Selection::new(runtime, views, request.filter.clone()).await?;
    let rows = selection.find_matching_rows().await?;
    let match_count = rows.iter().map(|rows| rows.len()).sum();
    let sample_size = request.limit.min(match_count);
    let mut memory = reserve_temporary_memory(sample_size * CHOICE_BYTES).await?;
    let mut generator = create_generator(runtime);
    let choose_rows = move |_: &Selection| {
        let mut matches = iterate_all_rows(&rows).enumerate();
        let mut candidates: Vec<_> = index::sample(&mut generator, match_count, sample_size)
            .into_iter()
            .sorted_unstable()
            .filter_map(|chosen_index| matches.find(|(index, _)| *index == chosen_index))
            .map(|(_, candidate)| candidate)
            .collect();
        candidates.shuffle(&mut generator);
        candidates
    };
    let cost_ns = match_count as f64 * SKIP_COST_NS + sample_size as f64 * CHOICE_COST_NS;
    let candidates = selection.run_job(cost_ns, choose_rows).await;
    memory.resize_to(size_of_val(&*candidates)).await?;
    Ok(PartialSample {
        records: read_records(views, &candidates, &request.projection).await?,
        match_count,
    })
}

/// Draws from each sample in proportion to its `match_count`. Each node must have sampled with the
/// same `limit`.
pub fn merge_samples(
    runtime: &Runtime,
    mut samples: Vec<PartialSample>,
    limit: usize,
) -> Vec<Record> {
    let mut total_count = 0;
    let end_indexes = Vec::from_iter(samples.iter().map(|sample| {
        total_count += sample.match_count;
        total_count
    }));
    index::sample(
        &mut create_generator(runtime),
        total_count,
        limit.min(total_count),
    )
    .into_iter()
    .filter_map(|index| {
        let sample_index = end_indexes.partition_point(|&end_index| end_index <= index);
        samples[sample_index].records.pop()
    })
    .collect()
}
