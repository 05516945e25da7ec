//! A uniform sample of the searches that this node coordinates, on which probe budgets are calibrated.

use std::collections::BTreeMap;

use liveshard_model::{CollectionId, Filter, Projection, Vector, VectorName};
use liveshard_query::{SearchRequest, estimate_copy_bytes};
use liveshard_runtime::Runtime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Per vector name, for searches with a filter and for those without.
const MAX_SAMPLE_COUNT: usize = 128;
/// A search with a larger filter is not sampled.
const MAX_FILTER_BYTES: usize = 8 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct SampledQuery {
    pub vector: Vector,
    pub filter: Filter,
}

#[derive(Default)]
struct Reservoir {
    queries: Vec<SampledQuery>,
    search_count: u64,
}

/// The reservoirs of unfiltered and of filtered searches.
type Reservoirs = [Reservoir; 2];

#[derive(Default)]
pub struct QuerySamples(Mutex<BTreeMap<CollectionId, BTreeMap<VectorName, Reservoirs>>>);

impl QuerySamples {
    pub(crate) fn record_search(
        &self,
        runtime: &Runtime,
        collection_id: CollectionId,
        request: &SearchRequest,
    ) {
        let random_value = runtime.generate_random_u64();
        let mut collections = self.0.lock();
        let names = collections.entry(collection_id).or_default();
        let reservoirs = names.entry(request.vector_name.clone()).or_default();
        let reservoir = &mut reservoirs[usize::from(!request.filter.is_empty())];
        reservoir.search_count += 1;
        let index = (random_value % reservoir.search_count) as usize;
        if index >= MAX_SAMPLE_COUNT
            || estimate_copy_bytes(&request.filter, &Projection::default()) > MAX_FILTER_BYTES
        {
            return;
        }
        // Each prefix is then a uniform sample too.
        let queries = &mut reservoir.queries;
        queries.push(SampledQuery {
            // A copy, since the vector can share the buffer of a whole request.
            vector: request.vector.to_vec().into(),
            filter: request.filter.clone(),
        });
        let last_index = queries.len() - 1;
        queries.swap(index.min(last_index), last_index);
        queries.truncate(MAX_SAMPLE_COUNT);
    }

    /// Returns up to `count` searches of each kind since the previous call.
    pub fn take_queries(
        &self,
        collection_id: CollectionId,
        vector_name: &str,
        count: usize,
    ) -> Vec<SampledQuery> {
        let reservoirs =
            (self.0.lock().get_mut(&collection_id)).and_then(|names| names.remove(vector_name));
        let reservoirs = reservoirs.into_iter().flatten();
        Vec::from_iter(reservoirs.flat_map(|reservoir| reservoir.queries.into_iter().take(count)))
    }

    pub fn retain_vectors(&self, is_retained: impl Fn(CollectionId, &str) -> bool) {
        self.0.lock().retain(|&collection_id, names| {
            names.retain(|name, _| is_retained(collection_id, name));
            !names.is_empty()
        });
    }
}
