//! The definition of a score.

use liveshard_model::SparseVector;

/// Returns the dot product, or `None` if the vectors have no index in common. The products are
/// added in index order, here and in a search, so a score does not depend on where it is computed.
pub fn compute_score(query: SparseVector, vector: SparseVector) -> Option<f32> {
    iterate_common_positions(query.indexes, vector.indexes)
        .map(|(left, right)| multiply_values(query.values[left], vector.values[right]))
        .reduce(|sum, product| sum + product)
}

/// Never returns -0.0, and so no sum of products does.
#[inline(always)]
pub(crate) fn multiply_values(left: f32, right: f32) -> f32 {
    left * right + 0.0
}

/// Returns the position in both ascending lists of each common element. The cost is linear only in
/// the shorter list.
pub fn iterate_common_positions<'a>(
    left: &'a [u32],
    right: &'a [u32],
) -> impl Iterator<Item = (usize, usize)> {
    let is_left_shorter = left.len() <= right.len();
    let (short, long) = match is_left_shorter {
        true => (left, right),
        false => (right, left),
    };
    let mut long_position = 0;
    (short.iter().enumerate()).filter_map(move |(short_position, element)| {
        long_position += count_lower_elements(&long[long_position..], *element);
        (long.get(long_position) == Some(element)).then_some(match is_left_shorter {
            true => (short_position, long_position),
            false => (long_position, short_position),
        })
    })
}

/// An exponential search, whose cost is logarithmic in its result.
#[inline]
fn count_lower_elements(elements: &[u32], bound: u32) -> usize {
    let (mut start, mut step) = (0, 8);
    while start + step < elements.len() && elements[start + step] < bound {
        start += step;
        step *= 2;
    }
    let end = elements.len().min(start + step);
    start + elements[start..end].partition_point(|&element| element < bound)
}

/// The inverse document frequency of BM25, for an index that `frequency` of `vector_count` vectors have.
pub fn compute_idf(frequency: u64, vector_count: u64) -> f32 {
    let (frequency, vector_count) = (frequency as f64, vector_count as f64);
    libm::log1p((vector_count - frequency + 0.5) / (frequency + 0.5)) as f32
}
