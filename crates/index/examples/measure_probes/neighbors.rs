//! The exact results of the queries, in the slice and in the whole collection.

use std::ops::Range;

use ndarray::ArrayView2;

use crate::collection::{Collection, FILTER_BOUNDS, PARAMS};
use crate::support::{map_in_parallel, split_range};

/// A search whose lists miss some of the best 10 points returns the next ones.
const NEIGHBOR_COUNT: usize = 30;

/// For each filter, the scores and ids of a query's nearest points, best first.
pub type Neighbors = [Vec<(f32, usize)>; FILTER_BOUNDS.len()];

fn insert_neighbor(best: &mut Vec<(f32, usize)>, score: f32, id: usize) {
    if best
        .get(NEIGHBOR_COUNT - 1)
        .is_none_or(|last| score > last.0)
    {
        best.truncate(NEIGHBOR_COUNT - 1);
        best.insert(best.partition_point(|other| other.0 >= score), (score, id));
    }
}

/// Searches `ids` exactly. `queries` are concatenated.
pub fn find_neighbors(
    collection: &Collection,
    queries: &[f32],
    ids: Range<usize>,
) -> Vec<Neighbors> {
    let queries = to_matrix(queries);
    let parts = map_in_parallel(ids.len(), |part| {
        let mut neighbors = vec![Neighbors::default(); queries.nrows()];
        for block in split_range(ids.start + part.start..ids.start + part.end, 256) {
            let scores = to_matrix(&collection.generate_vectors(block.clone())).dot(&queries.t());
            for (id, scores) in block.zip(scores.rows()) {
                let value = collection.generate_filter_value(id);
                let match_count = FILTER_BOUNDS.partition_point(|&bound| value < bound);
                for (best, &score) in neighbors.iter_mut().zip(scores) {
                    for best in &mut best[..match_count] {
                        insert_neighbor(best, score, id);
                    }
                }
            }
        }
        vec![neighbors]
    });
    merge_neighbors(parts)
}

/// Searches the other shards: all their points that match the two selective filters, and all of each
/// query's cluster. So it omits the neighbors in other clusters that match only the other filters.
pub fn find_remote_neighbors(
    collection: &Collection,
    query_ids: Range<usize>,
    remote_count: usize,
) -> Vec<Neighbors> {
    let queries = collection.generate_vectors(query_ids.clone());
    let selective_ids = Collection::list_selective_ids(remote_count);
    let selective_neighbors = find_neighbors(collection, &queries, selective_ids);
    let mut neighbors = vec![Neighbors::default(); query_ids.len()];
    let mut clusters = Vec::from_iter(query_ids.map(|id| collection.find_cluster(id)).zip(0..));
    clusters.sort_unstable();
    for members in clusters.chunk_by(|left, right| left.0 == right.0) {
        let get_query = |&(_, index)| &queries[index * PARAMS.dimension..][..PARAMS.dimension];
        let queries = Vec::from_iter(members.iter().map(get_query)).concat();
        let ids = collection.list_cluster_ids(members[0].0, remote_count);
        for (&(_, index), best) in members
            .iter()
            .zip(find_neighbors(collection, &queries, ids))
        {
            neighbors[index] = best;
        }
    }
    merge_neighbors(vec![selective_neighbors, neighbors])
}

/// Combines the results for several ranges of ids.
pub fn merge_neighbors(parts: Vec<Vec<Neighbors>>) -> Vec<Neighbors> {
    let merge_parts = |mut merged: Vec<Neighbors>, part: Vec<Neighbors>| {
        for (best, others) in merged.iter_mut().flatten().zip(part.into_iter().flatten()) {
            for (score, id) in others {
                insert_neighbor(best, score, id);
            }
        }
        merged
    };
    parts.into_iter().reduce(merge_parts).unwrap_or_default()
}

fn to_matrix(vectors: &[f32]) -> ArrayView2<'_, f32> {
    ArrayView2::from_shape(
        (vectors.len() / PARAMS.dimension, PARAMS.dimension),
        vectors,
    )
    .expect("the vectors are concatenated")
}
