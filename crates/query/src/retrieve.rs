//! Retrieval by id, and the projection of rows to records.

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{
    NamedVectors, PayloadSelector, PointId, Projection, Record, Result, VectorSelector,
    limits::{RESULT_BYTE_COUNT, ResultSize, estimate_record_overhead},
};
use liveshard_runtime::request_scope::{announce_cost, reserve_memory, reserve_temporary_memory};
use liveshard_storage::VectorColumn;

use crate::{
    Views,
    batch_reader::{Batches, get_payload_len, read_payloads},
};

/// Bounds the id lookups between two yields.
const MAX_LOOKUP_COUNT: usize = 4_096;

/// The approximate memory of one id during the lookups.
const LOOKUP_BYTES: usize = 96;

/// The approximate cost of comparing one path of a payload selector with one byte of a payload.
const PATH_COST_NS: f64 = 0.3;

/// Returns the records of the distinct `ids` that exist in `views`, in the order of `ids`.
pub async fn retrieve_points(
    views: &Views,
    ids: &[PointId],
    projection: &Projection,
) -> Result<Vec<Record>> {
    let mut memory = reserve_temporary_memory(ids.len() * LOOKUP_BYTES).await?;
    let mut candidates = Vec::new();
    let mut seen_ids = BTreeSet::new();
    for (chunk_index, chunk) in ids
        .chunks(MAX_LOOKUP_COUNT.div_ceil(views.len().max(1)))
        .enumerate()
    {
        if chunk_index > 0 {
            tokio::task::yield_now().await;
        }
        candidates.extend(
            chunk
                .iter()
                .filter(|&&id| seen_ids.insert(id))
                .filter_map(|&id| find_point(views, id)),
        );
    }
    drop(seen_ids);
    memory.resize_to(size_of_val(&*candidates)).await?;
    read_records(views, &candidates, projection).await
}

pub(crate) fn find_point(views: &Views, id: PointId) -> Option<Candidate> {
    views.iter().enumerate().find_map(|(shard_index, view)| {
        Some(Candidate {
            shard_index,
            row: view.find_row(id)?,
        })
    })
}

/// Returns one record per candidate, in the same order.
pub(crate) async fn read_records(
    views: &Views,
    candidates: &[Candidate],
    projection: &Projection,
) -> Result<Vec<Record>> {
    // During a change of the vector names, the shards have different columns.
    let iterate_columns = |shard_index: usize| {
        let columns = views[shard_index].iterate_vector_columns();
        columns.filter(|column| projection.vectors.is_selected(column.get_name()))
    };
    let has_vectors = projection.vectors != VectorSelector::None;
    let mut vector_names = BTreeSet::new();
    for candidate in candidates.iter().filter(|_| has_vectors) {
        vector_names.extend(iterate_columns(candidate.shard_index).map(VectorColumn::get_name));
    }
    let has_payload = projection.payload != PayloadSelector::None;
    let get_vector_bytes = |Candidate { shard_index, row }| match has_vectors {
        true => iterate_columns(shard_index)
            .map(|column| column.get_vector_bytes(row))
            .sum(),
        false => 0,
    };
    let get_byte_count = |candidate| {
        get_vector_bytes(candidate)
            + if has_payload {
                get_payload_len(views, candidate)
            } else {
                0
            }
    };

    let path_count = match &projection.payload {
        PayloadSelector::Include(paths) | PayloadSelector::Exclude(paths) => Some(paths.len()),
        PayloadSelector::None | PayloadSelector::All => None,
    };

    // The size of a partial payload is known only after its projection.
    let content_bytes = match path_count {
        Some(_) => candidates
            .iter()
            .copied()
            .map(get_vector_bytes)
            .sum::<usize>(),
        None => candidates.iter().copied().map(get_byte_count).sum(),
    };
    let mut reserved_bytes = content_bytes.min(RESULT_BYTE_COUNT.max)
        + candidates.len() * estimate_record_overhead(vector_names.len());
    reserve_memory(reserved_bytes).await?;

    let result_size = ResultSize::default();
    let mut records = Vec::with_capacity(candidates.len());
    let mut batches = Batches::new(candidates.iter().copied());
    while let Some(batch) = batches.take_batch(get_byte_count).await {
        let batch_offset = records.len();
        records.extend(batch.iter().map(|&Candidate { shard_index, row }| Record {
            id: views[shard_index].get_id(row),
            version: views[shard_index].get_version(row),
            payload: None,
            order_value: None,
            vectors: has_vectors.then(NamedVectors::new),
        }));
        let records = &mut records[batch_offset..];
        if has_payload {
            let payloads = match path_count {
                Some(path_count) => {
                    let byte_count: usize =
                        batch.iter().map(|&row| get_payload_len(views, row)).sum();
                    announce_cost((path_count * byte_count) as f64 * PATH_COST_NS).await;
                    batches.read_payloads_for_parsing(views, &batch).await?
                }
                None => read_payloads(views, &batch).await?,
            };
            for (record, payload) in records.iter_mut().zip_eq(payloads) {
                record.payload = projection.payload.project_payload(&payload);
            }
        }
        for name in &vector_names {
            attach_vectors(views, name, &batch, records).await?;
        }
        result_size.add_records(&*records)?;
        if result_size.get_memory_bytes() > reserved_bytes {
            reserve_memory(result_size.get_memory_bytes() - reserved_bytes).await?;
            reserved_bytes = result_size.get_memory_bytes();
        }
    }
    Ok(records)
}

async fn attach_vectors(
    views: &Views,
    name: &str,
    batch: &[Candidate],
    records: &mut [Record],
) -> Result<()> {
    let find_column = |(candidate, record): (&Candidate, _)| {
        let column = views[candidate.shard_index].get_vector_column(name)?;
        (column.get_rows().contains(candidate.row)).then_some(((column, candidate.row), record))
    };
    let (rows, records): (Vec<_>, Vec<&mut Record>) =
        batch.iter().zip_eq(records).filter_map(find_column).unzip();
    let vectors = VectorColumn::copy_vectors(rows).await?;
    for (record, vector) in records.into_iter().zip_eq(vectors) {
        (record.vectors.get_or_insert_default()).insert(name.to_owned(), vector);
    }
    Ok(())
}
