//! Postings laid out as on a node, shared with `examples/measure_search.rs`.

use liveshard_index::{
    AllowedRows, Candidate, CandidateRequest, Codebook, EncodedVector, PostingBuffer,
    PostingSegment, Postings, SearchScope, ShardPostings, choose_next_round, get_row_as_id,
    try_find_candidates,
};
use liveshard_rows::{Bitset, Row, RowSet};

/// Vector `id` is row `id / shard_count` of shard `id % shard_count`.
pub struct ShardedIndex {
    pub shards: Vec<(Vec<PostingSegment>, PostingBuffer)>,
}

impl ShardedIndex {
    /// Each shard gets `segment_count` equal segments, and a buffer with its last rows.
    pub fn new(
        vectors: &[EncodedVector],
        shard_count: usize,
        segment_count: usize,
        buffered_row_count: usize,
    ) -> Self {
        let build_shard = |shard_index: usize| {
            let mut rows: Vec<_> = (0..)
                .zip(vectors[shard_index..].iter().step_by(shard_count))
                .collect();
            let mut buffer = PostingBuffer::default();
            buffer.push_vectors(rows.drain(rows.len() - buffered_row_count..));
            let chunks = rows.chunks(rows.len().div_ceil(segment_count));
            (
                chunks
                    .map(|rows| PostingSegment::from_vectors(rows.iter().copied()))
                    .collect(),
                buffer,
            )
        };
        Self {
            shards: (0..shard_count).map(build_shard).collect(),
        }
    }

    pub fn to_row_sets(&self, ids: &[usize]) -> Vec<Bitset> {
        let mut row_sets = vec![RowSet::default(); self.shards.len()];
        for id in ids {
            row_sets[id % self.shards.len()].insert((id / self.shards.len()) as Row);
        }
        row_sets.iter().map(Bitset::from_row_set).collect()
    }

    pub fn to_ids(&self, candidates: &[Candidate]) -> Vec<usize> {
        candidates
            .iter()
            .map(|candidate| candidate.row as usize * self.shards.len() + candidate.shard_index)
            .collect()
    }

    pub fn list_postings<'a>(&'a self, row_sets: &'a [Bitset]) -> Vec<ShardPostings<'a>> {
        let shards = self.shards.iter().zip(row_sets);
        shards
            .map(|((segments, buffer), allowed_rows)| ShardPostings {
                postings: segments
                    .iter()
                    .map(Postings::Segment)
                    .chain([Postings::Buffer(buffer)])
                    .collect(),
                allowed_rows: AllowedRows::Flat(allowed_rows),
                live_row_count: usize::MAX,
            })
            .collect()
    }
}

/// Searches `node_count` equal parts of `shards` separately, and returns the candidates of all.
pub fn find_candidates_on_nodes(
    codebook: &Codebook,
    mut request: CandidateRequest,
    shards: &[ShardPostings],
    node_count: usize,
) -> Vec<Candidate> {
    request.scope = Some(SearchScope {
        shard_count: shards.len(),
        limit: request.limit,
    });
    let part_len = shards.len().div_ceil(node_count);
    loop {
        let (mut candidates, mut estimates) = (Vec::new(), Vec::new());
        for (part_index, part) in shards.chunks(part_len).enumerate() {
            let found =
                try_find_candidates(codebook, &request, part, &get_row_as_id, None, u64::MAX);
            for (mut candidate, estimate) in found.expect("the search has no cost limit") {
                candidate.shard_index += part_index * part_len;
                candidates.push(candidate);
                estimates.extend(estimate);
            }
        }
        let round = request.effort.get_round();
        match round.and_then(|round| {
            choose_next_round(
                round,
                estimates.into_iter(),
                request.limit,
                request.cluster_version,
            )
        }) {
            Some(round) => request.effort.set_round(round),
            None => return candidates,
        }
    }
}
