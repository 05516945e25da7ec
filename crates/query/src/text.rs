//! Exact BM25 ranking by a scored text index. The payloads supply the rows that an index lacks.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_index::Candidate;
use liveshard_model::{
    FieldType, Filter, JsonPath, Projection, Result, ScoredRecord, Tagged, TextParams, TextQuery,
};
use liveshard_payload_index::{FieldIndex, Term, TextStatistics};
use liveshard_runtime::{
    Runtime,
    request_scope::{reserve_memory, reserve_temporary_memory},
};
use liveshard_sparse_index::{Collector, compute_idf};
use liveshard_storage::View;
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::{Batches, iterate_shard_rows},
    best_hits::{Ranking, ShardCollector},
    selection::Selection,
};

/// The approximate costs of scoring one posting, and of finding the lists of one term.
const POSTING_COST_NS: f64 = 20.0;
const TERM_COST_NS: f64 = 2_000.0;
/// A posting, and its copy in a sort.
const POSTING_BYTES: usize = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextRequest {
    pub key: JsonPath,
    pub params: Tagged<TextParams>,
    pub query: TextQuery,
    pub filter: Filter,
    pub limit: usize,
    /// Exclusive.
    pub score_threshold: Option<f32>,
    pub projection: Projection,
}

/// A request, with the tokens of its query.
pub struct TextSearch {
    request: Arc<TextRequest>,
    /// Sorted.
    tokens: Vec<String>,
    terms: Vec<Term>,
}

impl TextSearch {
    pub fn new(request: Arc<TextRequest>) -> Arc<Self> {
        let tokens = Vec::from_iter(request.params.0.tokenize_query(&request.query.text));
        let terms = Vec::from_iter(tokens.iter().map(|token| Term::from_string(token)));
        Arc::new(Self {
            request,
            tokens,
            terms,
        })
    }

    /// Counts all points of `views`. The filter has no effect.
    pub async fn count_statistics(
        self: &Arc<Self>,
        runtime: &Runtime,
        views: &Views,
    ) -> Result<TextStatistics> {
        let selection = Selection::new(runtime, views, Filter::default()).await?;
        let partial_counts = (views.iter().filter_map(|view| self.find_index(view)))
            .map(|index| index.get_partial_rows().len());
        let lookup_count = self.terms.len() * (views.len() + partial_counts.sum::<usize>());
        let search = self.clone();
        let count_indexed = move |selection: &Selection| {
            let mut statistics = TextStatistics {
                term_counts: vec![0; search.terms.len()],
                ..Default::default()
            };
            for index in (selection.views.iter()).filter_map(|view| search.find_index(view)) {
                statistics += index.count_text_statistics(&search.terms);
            }
            statistics
        };
        let cost_ns = lookup_count as f64 * TERM_COST_NS + selection.row_count as f64;
        let mut statistics = selection.run_job(cost_ns, count_indexed).await;
        let add_document = |_, length: u32, frequencies: &[(usize, u32)]| {
            statistics.document_count += u64::from(length > 0);
            statistics.token_count += u64::from(length);
            (frequencies.iter())
                .for_each(|&(term_index, _)| statistics.term_counts[term_index] += 1);
        };
        self.visit_unindexed_documents(views, add_document).await?;
        Ok(statistics)
    }

    /// Returns the best matching points that have a token of the query, best first. `statistics` are
    /// those of all shards.
    pub async fn search_points(
        self: &Arc<Self>,
        runtime: &Runtime,
        views: &Views,
        statistics: &TextStatistics,
    ) -> Result<Vec<ScoredRecord>> {
        let selection = Selection::new(runtime, views, self.request.filter.clone()).await?;
        let (scorer, mut scanned_hits) = (Scorer::new(&self.request.query, statistics), Vec::new());
        let add_document = |candidate, length, frequencies: &[(usize, u32)]| {
            if !frequencies.is_empty() {
                scanned_hits.push((
                    candidate,
                    scorer.compute_score(length, frequencies.iter().copied()),
                ));
            }
        };
        self.visit_unindexed_documents(views, add_document).await?;
        let search = self.clone();
        let count_postings = move |selection: &Selection| {
            let indexes = (selection.views.iter()).filter_map(|view| search.find_index(view));
            Vec::<usize>::from_iter(indexes.map(|index| {
                search
                    .terms
                    .iter()
                    .map(|&term| index.count_postings(term))
                    .sum()
            }))
        };
        let lookup_cost_ns = (self.terms.len() * views.len()) as f64 * TERM_COST_NS;
        let posting_counts = selection.run_job(lookup_cost_ns, count_postings).await;
        let max_count = posting_counts.iter().max().unwrap_or(&0);
        let _postings = reserve_temporary_memory(max_count * POSTING_BYTES).await?;
        let search = self.clone();
        let search_shard = move |view: &View, collector: &mut ShardCollector| {
            let Some(index) = search.find_index(view) else {
                return;
            };
            let postings = index.list_term_frequencies(&search.terms);
            for postings in postings.chunk_by(|left, right| left.row == right.row) {
                let frequencies = (postings.iter())
                    .map(|posting| (posting.term_index as usize, posting.frequency));
                // The length costs cache misses, and is at least the sum of the frequencies.
                let min_length =
                    (postings.iter()).fold(0, |sum, posting| posting.frequency.saturating_add(sum));
                if scorer.compute_score(min_length, frequencies.clone())
                    >= collector.get_min_score()
                {
                    let row = postings[0].row;
                    let score = scorer.compute_score(index.get_document_length(row), frequencies);
                    if score >= collector.get_min_score() {
                        collector.add_hit(row, score);
                    }
                }
            }
        };
        let ranking = Ranking {
            limit: self.request.limit,
            score_threshold: self.request.score_threshold,
            projection: &self.request.projection,
            scanned_hits,
            index_cost_ns: lookup_cost_ns
                + posting_counts.iter().sum::<usize>() as f64 * POSTING_COST_NS,
        };
        ranking.read_best_hits(&selection, search_shard).await
    }

    fn find_index<'a>(&self, view: &'a View) -> Option<&'a FieldIndex> {
        view.get_field_index(&self.request.key).filter(|index| {
            matches!(index.get_field_type(), FieldType::Text(params) if params == self.request.params.0)
        })
    }

    /// Calls `visit_document` with the length of each row that no index represents, and with the
    /// index and the frequency of each term that the row has. Reserves the memory of a hit for each.
    async fn visit_unindexed_documents(
        &self,
        views: &Views,
        mut visit_document: impl FnMut(Candidate, u32, &[(usize, u32)]),
    ) -> Result<()> {
        let shard_rows = Vec::from_iter(views.iter().map(|view| {
            (self.find_index(view)).map_or(view.get_live_rows(), FieldIndex::get_partial_rows)
        }));
        let row_count: usize = shard_rows.iter().map(|rows| rows.len()).sum();
        reserve_memory(row_count * size_of::<(Candidate, f32)>()).await?;
        let mut batches = Batches::new(
            (0..views.len())
                .flat_map(|shard_index| iterate_shard_rows(shard_index, shard_rows[shard_index])),
        );
        while let Some(batch) = batches.read_next_payloads(views).await? {
            for (candidate, payload) in batch {
                let (mut length, mut frequencies) = (0, BTreeMap::new());
                for element in self.request.key.iterate_elements(&payload) {
                    let text = element.as_str().unwrap_or_default();
                    self.request.params.0.visit_document_tokens(text, |token| {
                        length += 1;
                        if let Ok(index) =
                            self.tokens.binary_search_by(|other| (**other).cmp(token))
                        {
                            *frequencies.entry(index).or_default() += 1;
                        }
                    });
                }
                visit_document(candidate, length, &Vec::from_iter(frequencies));
            }
        }
        Ok(())
    }
}

struct Scorer {
    /// The inverse document frequency of each term, times `k + 1`.
    weights: Vec<f64>,
    /// The denominator of a term is its frequency, plus `offset`, plus `slope` times the length.
    offset: f64,
    slope: f64,
}

impl Scorer {
    fn new(query: &TextQuery, statistics: &TextStatistics) -> Self {
        let (k, b) = (f64::from(query.k), f64::from(query.b));
        let document_count = statistics.document_count;
        // Points may have been written since an empty collection was counted.
        let mean_length = statistics.token_count.max(1) as f64 / document_count.max(1) as f64;
        let weights = (statistics.term_counts.iter())
            .map(|&count| f64::from(compute_idf(count, document_count)) * (k + 1.0));
        Self {
            weights: weights.collect(),
            offset: k * (1.0 - b),
            slope: k * b / mean_length,
        }
    }

    /// Never increases with `length`.
    fn compute_score(&self, length: u32, frequencies: impl Iterator<Item = (usize, u32)>) -> f32 {
        let addend = self.offset + self.slope * f64::from(length);
        let scores = frequencies.map(|(term_index, frequency)| {
            self.weights[term_index] * f64::from(frequency) / (f64::from(frequency) + addend)
        });
        scores.sum::<f64>() as f32
    }
}
