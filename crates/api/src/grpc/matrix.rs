//! Handlers for distance matrices.

use liveshard_model::{Result, Service};
use qdrant_client::qdrant as proto;

use super::{filters::decode_optional_filter, values::encode_id};
use crate::{
    errors::{SHARD_KEYS, reject_feature},
    matrix::{Matrix, MatrixRequest, compute_matrix},
};

async fn read_matrix(service: &dyn Service, message: proto::SearchMatrixPoints) -> Result<Matrix> {
    reject_feature(message.shard_key_selector.is_some(), SHARD_KEYS)?;
    let request = MatrixRequest {
        filter: decode_optional_filter(message.filter)?,
        vector_name: message.using.unwrap_or_default(),
        sample_count: message.sample.map(|count| count as usize),
        neighbor_count: message.limit.map(|count| count as usize),
    };
    compute_matrix(service, &message.collection_name, request).await
}

pub async fn list_pairs(
    service: &dyn Service,
    message: proto::SearchMatrixPoints,
) -> Result<proto::SearchMatrixPairsResponse> {
    let Matrix { ids, entries } = read_matrix(service, message).await?;
    let pairs = entries
        .into_iter()
        .map(|(row, column, score)| proto::SearchMatrixPair {
            a: Some(encode_id(ids[row])),
            b: Some(encode_id(ids[column])),
            score,
        });
    Ok(proto::SearchMatrixPairsResponse {
        result: Some(proto::SearchMatrixPairs {
            pairs: pairs.collect(),
        }),
        ..Default::default()
    })
}

pub async fn list_offsets(
    service: &dyn Service,
    message: proto::SearchMatrixPoints,
) -> Result<proto::SearchMatrixOffsetsResponse> {
    let Matrix { ids, entries } = read_matrix(service, message).await?;
    let entries =
        (entries.into_iter()).map(|(row, column, score)| (row as u64, column as u64, score));
    let (offsets_row, offsets_col, scores) = entries.collect();
    let ids = ids.into_iter().map(encode_id).collect();
    Ok(proto::SearchMatrixOffsetsResponse {
        result: Some(proto::SearchMatrixOffsets {
            offsets_row,
            offsets_col,
            scores,
            ids,
        }),
        ..Default::default()
    })
}
