//! The reads that a node executes on the views of its replicas.

use std::{ops::Bound, sync::Arc};

use futures::future::try_join_all;
use liveshard_model::{
    Condition, FieldType, Filter, JsonPath, PointId, Predicate, Projection, Record, Result,
    ScoredRecord, ScrollRequest, Statistics, limits::ResultSize,
};
use liveshard_query::{
    self as query, FacetCounts, OrderRequest, PartialPage, SearchRequest, Views,
};
use liveshard_runtime::Runtime;
use liveshard_transport::TrafficClass;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The number of tasks over which a node spreads one batch of searches.
const MAX_BATCH_TASKS: usize = 8;
/// Clients read the point count of a payload index right after creating it. Up to this many points,
/// a payload scan supplies that count while the index is being built.
const MAX_SCANNED_POINT_COUNT: u64 = 10_000;

pub(crate) trait ReadOperation:
    Serialize + DeserializeOwned + Send + Sync + 'static
{
    const NAME: &'static str;
    const CLASS: TrafficClass = TrafficClass::Query;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Whether the operation is normally so short that a slow attempt indicates a slow node.
    fn is_hedged(&self) -> bool {
        false
    }

    /// Adds the records of `output`, if it has any, to `size`.
    fn measure_output(_output: &Self::Output, _size: &ResultSize) -> Result<()> {
        Ok(())
    }

    fn read_views(
        &self,
        runtime: &Runtime,
        views: &Views,
    ) -> impl Future<Output = Result<Self::Output>> + Send;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Search(pub Vec<SearchRequest>);

impl ReadOperation for Search {
    const NAME: &'static str = "node.search";
    type Output = Vec<Vec<ScoredRecord>>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        output
            .iter()
            .try_for_each(|records| size.add_scored_records(records))
    }

    fn is_hedged(&self) -> bool {
        matches!(&self.0[..], [request] if request.effort != liveshard_model::SearchEffort::Exact)
    }

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        if let [request] = &self.0[..] {
            return Ok(vec![
                query::search_points(runtime, views, request.clone()).await?,
            ]);
        }
        let result_size = Arc::<ResultSize>::default();
        let tasks = self
            .0
            .chunks(self.0.len().div_ceil(MAX_BATCH_TASKS))
            .map(|requests| {
                runtime.spawn_task(search_sequentially(
                    runtime.clone(),
                    views.clone(),
                    requests.to_vec(),
                    result_size.clone(),
                ))
            });
        Ok(try_join_all(tasks).await?.into_iter().flatten().collect())
    }
}

async fn search_sequentially(
    runtime: Runtime,
    views: Views,
    requests: Vec<SearchRequest>,
    result_size: Arc<ResultSize>,
) -> Result<Vec<Vec<ScoredRecord>>> {
    let mut results = Vec::with_capacity(requests.len());
    for request in requests {
        let records = query::search_points(&runtime, &views, request).await?;
        result_size.add_scored_records(&records)?;
        results.push(records);
        tokio::task::yield_now().await;
    }
    Ok(results)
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

    async fn read_views(&self, _: &Runtime, views: &Views) -> Result<Self::Output> {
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

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        query::scroll_points(runtime, views, &self.0).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Count(pub Filter);

impl ReadOperation for Count {
    const NAME: &'static str = "node.count";
    type Output = u64;

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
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

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        query::order_points(runtime, views, &self.0).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CountFacets {
    pub filter: Filter,
    pub key: JsonPath,
    pub field_type: FieldType,
}

impl ReadOperation for CountFacets {
    const NAME: &'static str = "node.count_facets";
    type Output = FacetCounts;

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        query::count_facet_values(runtime, views, &self.filter, &self.key, self.field_type).await
    }
}

/// Finds the lowest `limit` matching ids from `start`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindIds {
    pub filter: Filter,
    pub start: Bound<PointId>,
    pub limit: usize,
}

impl ReadOperation for FindIds {
    const NAME: &'static str = "node.find_ids";
    type Output = Vec<PointId>;

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        query::find_matching_ids(runtime, views, &self.filter, self.start, self.limit).await
    }
}

/// Holds the keys of the collection's payload indexes.
#[derive(Serialize, Deserialize)]
pub(crate) struct CollectStatistics(pub Vec<JsonPath>);

impl ReadOperation for CollectStatistics {
    const NAME: &'static str = "node.collect_statistics";
    type Output = Statistics;

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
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
