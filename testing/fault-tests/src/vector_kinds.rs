//! Every kind of vector, with values that a reader can verify.

use liveshard_history::{Key, WriteId};
use liveshard_model::*;

use crate::points::create_vector;

pub fn list_vector_kinds() -> [VectorParams; 6] {
    let create_params = |dimension, distance, datatype, is_multi| VectorParams {
        datatype,
        is_multi,
        ..VectorParams::from_dense(dimension, distance)
    };
    [
        VectorParams::from_dense(8, Distance::Dot),
        create_params(5, Distance::Cosine, Datatype::Float16, false),
        create_params(7, Distance::Cosine, Datatype::Uint8, false),
        create_params(2, Distance::Euclid, Datatype::Float32, true),
        create_params(1, Distance::Dot, Datatype::Float16, true),
        VectorParams::from_sparse(SparseParams { has_idf: true }),
    ]
}

/// Returns a vector in its stored form. All sparse vectors share an index, so a search finds each.
pub fn create_stored_vector(params: VectorParams, key: Key, write_id: WriteId) -> Vector {
    let (components, len) = (
        create_vector(key, write_id),
        1 + (key + write_id) as usize % 4,
    );
    let mut vector = match params.sparse {
        Some(_) => Vector::from_sorted_elements(&Vec::from_iter(
            (0..).zip(components[..len].iter().copied()),
        )),
        None if params.is_multi => {
            Vector::from_multi(components[..len * params.dimension].to_vec(), len)
                .expect("the length is a multiple of the dimension")
        }
        None => components[..params.dimension].into(),
    };
    (params.prepare_vector("", &mut vector, format_args!("key {key}")))
        .expect("the vector is valid");
    vector
}

/// `params` of `None` removes the name.
pub fn create_name_change(vector_name: &str, params: Option<VectorParams>) -> VectorNameChange {
    VectorNameChange {
        vector_name: vector_name.into(),
        params,
        tuning_patch: Payload::default(),
    }
}

/// An exact search that returns every point with the vector `vector_name`, and all its vectors.
pub fn create_complete_query(vector_name: &str, params: VectorParams) -> QueryRequest {
    let target = QueryTarget::from_vector(create_stored_vector(params, 0, 0));
    QueryRequest {
        vector_name: vector_name.into(),
        effort: SearchEffort::Exact,
        projection: crate::points::create_full_projection(),
        ..QueryRequest::new(target, 10_000)
    }
}
