//! Estimates a part of a container's size in constant time.

const MAX_SAMPLE_COUNT: usize = 32;

/// `element_count` elements of equal size have `total_bytes`. Returns the size of those whose index
/// `is_selected`, which is called for evenly spaced ones.
pub fn estimate_selected_bytes(
    total_bytes: usize,
    element_count: usize,
    is_selected: impl Fn(usize) -> bool,
) -> usize {
    let sample_count = element_count.min(MAX_SAMPLE_COUNT);
    let selected_count = (0..sample_count)
        .filter(|index| is_selected((2 * index + 1) * element_count / (2 * sample_count)))
        .count();
    total_bytes * selected_count / sample_count.max(1)
}
