//! The reads that a node executes on the views of its replicas.

use std::ops::Bound;

use liveshard_model::{
    Condition, Distance, FieldType, Filter, JsonPath, NodeId, PointId, Predicate, Projection,
    Record, Result, ScoredRecord, ScrollRequest, Statistics, limits::ResultSize,
};
use liveshard_query::{
    self as query, ExampleRequest, FacetCounts, GroupedViews, OrderRequest, PartialFacets,
    PartialPage, PartialSample, SampleRequest, ValueRules,
};
use liveshard_runtime::Runtime;
use liveshard_transport::TrafficClass;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Clients read the point count of a payload index right after creating it. Up to this many points,
/// a payload scan supplies that count while the index is being built.
const MAX_SCANNED_POINT_COUNT: u64 = 10_000;

pub trait ReadOperation: Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    const CLASS: TrafficClass = TrafficClass::Query;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    fn is_exact_search(&self) -> bool {
        false
    }

    /// Whether the operation is normally so short that a slow attempt indicates a slow node.
    fn is_hedged(&self) -> bool {
        false
    }

    /// The node whose views an earlier phase of the same request has read. It serves the operation if
    /// it can, and without a read barrier, so the operation must check the `ViewOrigin`.
    fn get_pinned_node(&self) -> Option<NodeId> {
        None
    }

    /// The number of client requests that share the operation.
    fn count_clients(&self) -> usize {
        1
    }

    /// Adds the records of `output`, if it has any, to `size`.
    fn measure_output(_output: &Self::Output, _size: &ResultSize) -> Result<()> {
        Ok(())
    }

    fn read_views(
        &self,
        runtime: &Runtime,
        views: &GroupedViews,
    ) -> impl Future<Output = Result<Self::Output>> + Send;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Retrieve {
    pub ids: Vec<PointId>,
    pub projection: Projection,
}

impl ReadOperation for Retrieve {
    const NAME: &'static str = "node.retrieve";
    type Output = Vec<Record>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_records(output)
    }

    async fn read_views(&self, _: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::retrieve_points(views, &self.ids, &self.projection).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Scroll(pub ScrollRequest);

impl ReadOperation for Scroll {
    const NAME: &'static str = "node.scroll";
    type Output = PartialPage;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_records(&output.records)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::scroll_points(runtime, views, &self.0).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Count(pub Filter);

impl ReadOperation for Count {
    const NAME: &'static str = "node.count";
    type Output = u64;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::count_points(runtime, views, &self.0).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OrderPoints(pub OrderRequest);

impl ReadOperation for OrderPoints {
    const NAME: &'static str = "node.order_points";
    type Output = Vec<Record>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_records(output)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::order_points(runtime, views, &self.0).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CountFacets {
    pub filter: Filter,
    pub key: JsonPath,
    pub field_type: FieldType,
}

impl ReadOperation for CountFacets {
    const NAME: &'static str = "node.count_facets";
    type Output = FacetCounts;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_memory_bytes(output.keys().map(query::estimate_facet_bytes).sum());
        Ok(())
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::count_facet_values(
            runtime,
            views,
            &self.filter,
            &self.key,
            self.field_type.clone(),
            ValueRules::V1,
        )
        .await
    }
}

/// A node with some of the shards reads the values of at least this many terms of a facet, which takes about 1 ms.
const MIN_FACET_READ_COUNT: usize = 512;

/// Needs cluster version 4. See `query::count_frequent_values`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountFrequentFacets {
    pub facets: CountFacets,
    pub limit: usize,
    pub shard_count: usize,
}

impl ReadOperation for CountFrequentFacets {
    const NAME: &'static str = "node.count_frequent_facets";
    type Output = PartialFacets;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        // The merge copies them.
        size.add_memory_bytes(2 * size_of_val(&*output.term_counts));
        CountFacets::measure_output(&output.counts, size)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let CountFacets {
            filter,
            key,
            field_type,
        } = &self.facets;
        let max_count = (2 * self.limit).max(MIN_FACET_READ_COUNT);
        // Only the counts of all shards show which terms are hits.
        let min_count = match views.len() == self.shard_count {
            true => self.limit,
            false => max_count,
        };
        query::count_frequent_values(
            runtime,
            views,
            filter,
            key,
            field_type.clone(),
            ValueRules::V2,
            min_count..=max_count,
        )
        .await
    }
}

/// Counts all spellings of a UUID together, whereas `CountFacets` counts each as written. The
/// counts of other types do not depend on the rules.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountUuidFacets(pub CountFacets);

impl ReadOperation for CountUuidFacets {
    const NAME: &'static str = "node.count_uuid_facets";
    type Output = FacetCounts;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        CountFacets::measure_output(output, size)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let CountFacets { filter, key, .. } = &self.0;
        query::count_facet_values(runtime, views, filter, key, FieldType::Uuid, ValueRules::V2)
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sample(pub SampleRequest);

impl ReadOperation for Sample {
    const NAME: &'static str = "node.sample_points";
    type Output = PartialSample;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_records(&output.records)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::sample_points(runtime, views, &self.0).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchByExamples(pub ExampleRequest);

impl ReadOperation for SearchByExamples {
    const NAME: &'static str = "node.search_by_examples";
    type Output = Vec<ScoredRecord>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        size.add_scored_records(output)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let mut results = Vec::new();
        for group in views.get_groups(self.0.effort) {
            results.push(query::search_by_examples(runtime, group, &self.0).await?);
        }
        Ok(query::merge_search_results(
            results,
            Distance::Dot,
            0,
            self.0.limit,
        ))
    }
}

/// Finds the lowest `limit` matching ids from `start`.
#[derive(Serialize, Deserialize)]
pub struct FindIds {
    pub filter: Filter,
    pub start: Bound<PointId>,
    pub limit: usize,
}

impl ReadOperation for FindIds {
    const NAME: &'static str = "node.find_ids";
    type Output = Vec<PointId>;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        query::find_matching_ids(runtime, views, &self.filter, self.start, self.limit).await
    }
}

/// Also returns the version of each match, and the log index of its view.
#[derive(Serialize, Deserialize)]
pub struct FindVersions(pub FindIds);

impl ReadOperation for FindVersions {
    const NAME: &'static str = "node.find_versions";
    type Output = Vec<(PointId, (u64, u64))>;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let ids = self.0.read_views(runtime, views).await?;
        let find_version = |id| {
            (views.iter()).find_map(|view| {
                let version = view.get_version(view.find_row(id)?);
                Some((id, (version, view.get_log_index())))
            })
        };
        Ok(ids.into_iter().filter_map(find_version).collect())
    }
}

/// Holds the keys of the collection's payload indexes.
#[derive(Serialize, Deserialize)]
pub struct CollectStatistics(pub Vec<JsonPath>);

impl ReadOperation for CollectStatistics {
    const NAME: &'static str = "node.collect_statistics";
    type Output = Statistics;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let mut statistics = query::collect_statistics(views);
        for key in &self.0 {
            if statistics.point_count <= MAX_SCANNED_POINT_COUNT
                && views.iter().any(|view| view.get_field_index(key).is_none())
            {
                let is_empty = Condition::Field {
                    key: key.clone(),
                    predicate: Predicate::IsEmpty,
                };
                let filter = Filter {
                    must_not: vec![is_empty],
                    ..Filter::default()
                };
                let point_count = query::count_points(runtime, views, &filter).await?;
                statistics
                    .indexed_point_counts
                    .insert(key.clone(), point_count);
            }
        }
        Ok(statistics)
    }
}
