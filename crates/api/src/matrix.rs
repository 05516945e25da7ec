//! Distance matrices: the nearest neighbors within a random sample of points.

use liveshard_model::{
    Condition, Filter, PointId, Projection, QueryRequest, QueryTarget, Result, SearchEffort,
    Service, VectorName, limits::Limit,
};
use liveshard_runtime::request_scope::{get_reserved_bytes, release_memory, reserve_memory};

use crate::{
    reads::run_with_stable_names,
    strict_mode::{Request, admit_request},
};

const DEFAULT_SAMPLE_COUNT: usize = 10;
const DEFAULT_NEIGHBOR_COUNT: usize = 3;

/// The cost is quadratic.
const SAMPLE_COUNT: Limit = Limit {
    name: "sample",
    min: 2,
    max: 4_096,
};
const NEIGHBOR_COUNT: Limit = Limit {
    name: "limit",
    min: 1,
    max: usize::MAX,
};

/// Each query of a batch has the ids of the whole sample.
const QUERIES_PER_BATCH: usize = 16;
/// An entry with its encoded forms.
const ENTRY_BYTES: usize = 256;

pub struct MatrixRequest {
    pub filter: Filter,
    pub vector_name: VectorName,
    pub sample_count: Option<usize>,
    pub neighbor_count: Option<usize>,
}

#[derive(Default)]
pub struct Matrix {
    /// Sorted.
    pub ids: Vec<PointId>,
    /// The indexes in `ids` of a point and of its neighbor, and their score. Best first for each point.
    pub entries: Vec<(usize, usize, f32)>,
}

pub async fn compute_matrix(
    service: &dyn Service,
    name: &str,
    request: MatrixRequest,
) -> Result<Matrix> {
    let sample_count = request.sample_count.unwrap_or(DEFAULT_SAMPLE_COUNT);
    let neighbor_count = request.neighbor_count.unwrap_or(DEFAULT_NEIGHBOR_COUNT);
    SAMPLE_COUNT.check_value(sample_count)?;
    NEIGHBOR_COUNT.check_value(neighbor_count)?;
    let admission = Request::Matrix {
        filter: &request.filter,
        sample_count,
        neighbor_count,
    };
    admit_request(service, name, admission).await?;
    let mut sampling = QueryRequest {
        filter: request.filter,
        projection: Projection::from_vector_name(&request.vector_name),
        ..QueryRequest::new(QueryTarget::RandomOrder, sample_count)
    };
    let vector_name = &request.vector_name;
    (sampling.filter.must).push(Condition::HasVector(vector_name.clone()));
    let read = |sampling, _| async move {
        let hits = service.query_points(name, vec![sampling]).await?.remove(0);
        let mut sample = Vec::from_iter(
            hits.iter()
                .filter_map(|hit| Some((hit.record.id, hit.record.find_vector(vector_name)?))),
        );
        if sample.len() < 2 {
            return Ok(Matrix::default());
        }
        sample.sort_unstable_by_key(|&(id, _)| id);
        let ids = Vec::from_iter(sample.iter().map(|&(id, _)| id));
        let limit = neighbor_count.min(ids.len() - 1);
        reserve_memory(ids.len() * limit * ENTRY_BYTES).await?;
        let (mut entries, retained_bytes) = (Vec::new(), get_reserved_bytes());
        for (first_index, points) in (0..)
            .step_by(QUERIES_PER_BATCH)
            .zip(sample.chunks(QUERIES_PER_BATCH))
        {
            let queries = points.iter().map(|&(own_id, vector)| {
                let other_ids = ids.iter().copied().filter(|&id| id != own_id);
                QueryRequest {
                    vector_name: vector_name.clone(),
                    filter: Condition::HasId(other_ids.collect()).into(),
                    effort: SearchEffort::Exact,
                    ..QueryRequest::new(QueryTarget::from_vector(vector.clone()), limit)
                }
            });
            for (index, neighbors) in
                (first_index..).zip(service.query_points(name, queries.collect()).await?)
            {
                entries.extend(neighbors.iter().map(|hit| {
                    (
                        index,
                        ids.partition_point(|&id| id < hit.record.id),
                        hit.score,
                    )
                }));
            }
            release_memory(get_reserved_bytes().saturating_sub(retained_bytes));
        }
        Ok(Matrix { ids, entries })
    };
    run_with_stable_names(service, name, [name.to_owned()].into(), sampling, read).await
}
