//! Conversions between the benchmark's operations and gRPC messages.

use std::ops::Range;

use qdrant_client::qdrant::point_id::PointIdOptions;
use qdrant_client::qdrant::{
    DeletePoints, Fusion, GetPoints, NamedVectors, PointId, PointStruct, PointsOperationResponse,
    PrefetchQuery, QuantizationSearchParams, QueryPoints, QueryResponse, ReadConsistency,
    ReadConsistencyType, SearchParams, SetPayloadPoints, UpdateStatus, UpsertPoints, VectorInput,
    Vectors, WriteOrdering, WriteOrderingType, read_consistency,
};
use serde::Serialize;
use tonic::{Response, Status};

use crate::COLLECTION_NAME;
use crate::catalog::{
    Catalog, Product, SPARSE_VECTOR_NAME, generate_point_terms, generate_query_terms,
};
use crate::options::TrafficOptions;
use crate::queries::{QueryKey, QuerySet};

/// Search parameters; `None` leaves the server's default.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SearchEffort {
    pub limit: usize,
    pub hnsw_ef: Option<u64>,
    pub oversampling: Option<f64>,
}

impl SearchEffort {
    pub fn from_options(traffic: &TrafficOptions) -> Self {
        Self {
            limit: traffic.limit.get(),
            hnsw_ef: traffic.hnsw_ef,
            oversampling: traffic.oversampling,
        }
    }
}

/// Builds the same requests for both systems. Writes wait until they are applied.
pub struct RequestBuilder {
    pub(crate) collection_name: &'static str,
    read_consistency: Option<ReadConsistency>,
    ordering: Option<WriteOrdering>,
}

impl RequestBuilder {
    pub fn new(is_strongly_consistent: bool) -> Self {
        let quorum = read_consistency::Value::Type(ReadConsistencyType::Quorum.into());
        Self {
            collection_name: COLLECTION_NAME,
            read_consistency: is_strongly_consistent.then_some(ReadConsistency {
                value: Some(quorum),
            }),
            ordering: is_strongly_consistent.then_some(WriteOrdering {
                r#type: WriteOrderingType::Strong.into(),
            }),
        }
    }

    pub fn build_search(
        &self,
        queries: &QuerySet,
        key: QueryKey,
        effort: SearchEffort,
    ) -> QueryPoints {
        let search = QueryPoints {
            collection_name: self.collection_name.into(),
            query: Some(queries.get_vector(key.row).to_vec().into()),
            filter: queries.get_query(key).filter.to_grpc_filter(),
            params: Some(SearchParams {
                hnsw_ef: effort.hnsw_ef,
                // Scores must be exact.
                quantization: Some(QuantizationSearchParams {
                    ignore: None,
                    rescore: Some(true),
                    oversampling: effort.oversampling,
                }),
                ..SearchParams::default()
            }),
            limit: Some(key.limit as u64),
            with_payload: Some(true.into()),
            read_consistency: self.read_consistency,
            ..QueryPoints::default()
        };
        match queries.is_hybrid(key) {
            true => add_sparse_prefetch(search, queries, key),
            false => search,
        }
    }

    pub fn build_retrieve(&self, ids: Range<u64>) -> GetPoints {
        GetPoints {
            collection_name: self.collection_name.into(),
            ids: ids.map(PointId::from).collect(),
            with_payload: Some(true.into()),
            with_vectors: Some(true.into()),
            read_consistency: self.read_consistency,
            ..GetPoints::default()
        }
    }

    pub fn build_upsert(&self, catalog: &Catalog, ids: Range<u64>, version: u32) -> UpsertPoints {
        let build_point = |id: u64| PointStruct {
            id: Some(id.into()),
            vectors: Some(build_vectors(catalog, id, version)),
            payload: Product::new(id, version).to_payload(),
        };
        UpsertPoints {
            collection_name: self.collection_name.into(),
            wait: Some(true),
            points: ids.map(build_point).collect(),
            ordering: self.ordering,
            ..UpsertPoints::default()
        }
    }

    pub fn build_set_payload(&self, id: u64, version: u32) -> SetPayloadPoints {
        SetPayloadPoints {
            collection_name: self.collection_name.into(),
            wait: Some(true),
            payload: Product::new(id, version).to_payload_update(),
            points_selector: Some(vec![PointId::from(id)].into()),
            ordering: self.ordering,
            ..SetPayloadPoints::default()
        }
    }

    pub fn build_delete(&self, id: u64) -> DeletePoints {
        DeletePoints {
            collection_name: self.collection_name.into(),
            wait: Some(true),
            points: Some(vec![PointId::from(id)].into()),
            ordering: self.ordering,
            ..DeletePoints::default()
        }
    }
}

/// Returns the reciprocal rank fusion of `search` and a sparse search with the same filter.
fn add_sparse_prefetch(mut search: QueryPoints, queries: &QuerySet, key: QueryKey) -> QueryPoints {
    let terms = generate_query_terms(key.row, queries.get_query(key).get_sparse_target_id());
    let sparse_prefetch = PrefetchQuery {
        query: Some(VectorInput::new_sparse(terms.indices, terms.values).into()),
        using: Some(SPARSE_VECTOR_NAME.into()),
        filter: search.filter.clone(),
        limit: search.limit.map(|limit| 2 * limit),
        ..PrefetchQuery::default()
    };
    let dense_prefetch = PrefetchQuery {
        query: search.query.replace(Fusion::Rrf.into()),
        params: search.params.take(),
        filter: search.filter.take(),
        limit: sparse_prefetch.limit,
        ..PrefetchQuery::default()
    };
    search.prefetch = vec![dense_prefetch, sparse_prefetch];
    search
}

fn build_vectors(catalog: &Catalog, id: u64, version: u32) -> Vectors {
    let dense_vector = catalog.generate_vector(id, version).to_vec();
    match catalog.is_hybrid {
        true => (NamedVectors::default().add_vector("", dense_vector))
            .add_vector(SPARSE_VECTOR_NAME, generate_point_terms(id, version))
            .into(),
        false => dense_vector.into(),
    }
}

/// Maps a missing id or a UUID to `u64::MAX`, which is outside every catalog.
pub fn parse_point_id(id: Option<&PointId>) -> u64 {
    match id.and_then(|id| id.point_id_options.as_ref()) {
        Some(&PointIdOptions::Num(id)) => id,
        _ => u64::MAX,
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Hit {
    pub id: u64,
    pub score: f32,
    /// `None` if the returned payload is not that of any version of the point.
    pub version: Option<u32>,
}

pub fn parse_hits(response: QueryResponse) -> Vec<Hit> {
    let hits = response.result.iter().map(|point| {
        let id = parse_point_id(point.id.as_ref());
        Hit {
            id,
            score: point.score,
            version: Product::identify_version(id, &point.payload),
        }
    });
    hits.collect()
}

/// A response with another status, such as `WaitTimeout`, does not acknowledge the write.
pub fn require_completed_update(
    response: Response<PointsOperationResponse>,
) -> Result<Response<PointsOperationResponse>, Status> {
    match response.get_ref().result.map(|result| result.status()) {
        Some(UpdateStatus::Completed) => Ok(response),
        status => Err(Status::unknown(format!(
            "update status is {status:?}, expected Completed"
        ))),
    }
}
