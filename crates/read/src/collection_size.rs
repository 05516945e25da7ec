//! The size of a collection, for the limits of strict mode.

use liveshard_model::{CollectionSize, Result};
use liveshard_query::GroupedViews;
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::{ReadOperation, ShardReader, fan_out::read_all_shards};

/// The byte counts of a shard are extrapolated from about this many evenly spaced rows.
const SAMPLE_ROW_COUNT: usize = 1_024;

/// Only a collection of cluster version 4 has strict mode.
#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureSize;

impl ReadOperation for MeasureSize {
    const NAME: &'static str = "node.measure_size";
    type Output = CollectionSize;

    async fn read_views(&self, _: &Runtime, views: &GroupedViews) -> Result<CollectionSize> {
        let mut total = CollectionSize::default();
        for view in views.iter() {
            let rows = view.get_live_rows();
            let step = rows.len().div_ceil(SAMPLE_ROW_COUNT).max(1);
            total.point_count += rows.len() as u64;
            for row in rows.iter().step_by(step) {
                let columns = (view.iterate_vector_columns())
                    .filter(|column| column.get_rows().contains(row));
                let vector_bytes: usize = columns.map(|column| column.get_vector_bytes(row)).sum();
                total.vector_bytes += (step * vector_bytes) as u64;
                total.payload_bytes += (step * view.get_payload_len(row)) as u64;
            }
            tokio::task::yield_now().await;
        }
        Ok(total)
    }
}

pub async fn measure_collection(
    reader: &ShardReader,
    resolved: ResolvedCollection,
) -> CollectionResult<CollectionSize> {
    let mut total = CollectionSize::default();
    for size in read_all_shards(reader, &resolved, MeasureSize).await? {
        total += size;
    }
    Ok(total)
}
