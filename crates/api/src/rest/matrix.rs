//! Handlers for distance matrices.

use std::collections::BTreeMap;

use liveshard_model::{Filter, PointId, Result};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{
    call::Call,
    values::{Wire, unwrap_optional},
};
use crate::{
    errors::{SHARD_KEYS, reject_feature},
    matrix::{Matrix, MatrixRequest, compute_matrix},
};

async fn read_matrix(mut call: Call) -> Result<Matrix> {
    #[derive(Deserialize)]
    struct MatrixBody {
        filter: Option<Wire<Filter>>,
        using: Option<String>,
        sample: Option<usize>,
        limit: Option<usize>,
        shard_key: Option<IgnoredAny>,
    }

    let body: MatrixBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let request = MatrixRequest {
        filter: unwrap_optional(body.filter),
        vector_name: body.using.unwrap_or_default(),
        sample_count: body.sample,
        neighbor_count: body.limit,
    };
    compute_matrix(&*call.service, call.get_collection_name(), request).await
}

pub async fn list_pairs(call: Call) -> Result<impl Serialize> {
    #[derive(Serialize)]
    struct PairBody {
        a: Wire<PointId>,
        b: Wire<PointId>,
        score: f32,
    }

    let Matrix { ids, entries } = read_matrix(call).await?;
    let pairs = (entries.into_iter()).map(|(row, column, score)| PairBody {
        a: Wire(ids[row]),
        b: Wire(ids[column]),
        score,
    });
    Ok(BTreeMap::from([("pairs", Vec::from_iter(pairs))]))
}

pub async fn list_offsets(call: Call) -> Result<impl Serialize> {
    #[derive(Serialize)]
    struct OffsetsBody {
        offsets_row: Vec<usize>,
        offsets_col: Vec<usize>,
        scores: Vec<f32>,
        ids: Vec<Wire<PointId>>,
    }

    let Matrix { ids, entries } = read_matrix(call).await?;
    let (offsets_row, offsets_col, scores) = entries.into_iter().collect();
    Ok(OffsetsBody {
        offsets_row,
        offsets_col,
        scores,
        ids: ids.into_iter().map(Wire).collect(),
    })
}
