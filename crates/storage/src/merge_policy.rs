//! Chooses the runs to merge, for segments and for files.

/// Returns how many of `sizes`, which start with the smallest or newest run, to merge with new
/// data of `initial_size`. Within `max_size`, each remaining run is more than `ratio` times as
/// large as all runs before it together, so the number of runs is logarithmic.
pub(crate) fn count_merge_inputs(
    sizes: impl IntoIterator<Item = u64>,
    initial_size: u64,
    ratio: u64,
    max_size: u64,
) -> usize {
    let mut total_size = initial_size;
    let mut input_count = 0;
    for (index, size) in sizes.into_iter().enumerate() {
        if total_size + size > max_size {
            break;
        }
        if size <= total_size.saturating_mul(ratio) {
            input_count = index + 1;
        }
        total_size += size;
    }
    input_count
}
