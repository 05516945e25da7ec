//! The memory that a query needs for each of its stages and searches.

use liveshard_model::{Filter, PayloadSelector, Projection, VectorSelector};
use liveshard_payload_index::{FilterSize, estimate_path_bytes};

/// Returns the memory of one copy of `filter` and `projection`.
pub fn estimate_copy_bytes(filter: &Filter, projection: &Projection) -> usize {
    let path_bytes = match &projection.payload {
        PayloadSelector::Include(paths) | PayloadSelector::Exclude(paths) => {
            paths.iter().map(estimate_path_bytes).sum()
        }
        PayloadSelector::None | PayloadSelector::All => 0,
    };
    let name_bytes = match &projection.vectors {
        VectorSelector::Include(names) => names
            .iter()
            .map(|name| size_of_val(name) + name.len())
            .sum(),
        VectorSelector::None | VectorSelector::All => 0,
    };
    FilterSize::from_filter(filter).decoded_bytes + path_bytes + name_bytes
}
