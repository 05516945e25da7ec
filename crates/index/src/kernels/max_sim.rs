//! The `max_sim` score of multi-vectors, as a matrix product that is never stored.
//!
//! Each lane holds one member of the query, and adds the terms of one pair of members in index order.
//! The tile size therefore changes no bit of a result.

use std::array;

use liveshard_model::{Distance, Vector};

/// Late-interaction models commonly pad a query to this many members.
const LANE_COUNT: usize = 32;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Lanes([f32; LANE_COUNT]);

/// A transposed multi-vector.
pub struct MultiQuery {
    distance: Distance,
    dimension: usize,
    member_count: usize,
    /// For each group of `LANE_COUNT` members, one element per dimension.
    blocks: Vec<Lanes>,
}

impl MultiQuery {
    pub fn new(distance: Distance, query: &Vector) -> Self {
        let (dimension, member_count) = (query.get_dimension(), query.iterate_members().len());
        let mut blocks = vec![Lanes([0.0; LANE_COUNT]); Self::count_elements(query)];
        for (index, member) in query.iterate_members().enumerate() {
            let block = &mut blocks[index / LANE_COUNT * dimension..];
            for (lanes, &component) in block.iter_mut().zip(member) {
                lanes.0[index % LANE_COUNT] = component;
            }
        }
        Self {
            distance,
            dimension,
            member_count,
            blocks,
        }
    }

    /// The size of the result of [`Self::new`].
    pub fn count_bytes(query: &Vector) -> usize {
        Self::count_elements(query) * size_of::<Lanes>()
    }

    fn count_elements(query: &Vector) -> usize {
        query.iterate_members().len().div_ceil(LANE_COUNT) * query.get_dimension()
    }

    /// The number of multiplications per component of a scored multi-vector.
    pub fn count_lanes(&self) -> usize {
        self.member_count.next_multiple_of(LANE_COUNT)
    }
}

/// A tile of 12 accumulator registers hides the latency of a fused multiply-add.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn compute_with_wide_tiles(query: &MultiQuery, members: &[f32]) -> f32 {
    compute_with_tiles::<6>(query, members)
}

#[inline(always)]
pub fn compute_with_narrow_tiles(query: &MultiQuery, members: &[f32]) -> f32 {
    compute_with_tiles::<3>(query, members)
}

#[inline(always)]
fn compute_with_tiles<const ROWS: usize>(query: &MultiQuery, members: &[f32]) -> f32 {
    let mut total = 0.0;
    for (index, block) in query.blocks.chunks_exact(query.dimension).enumerate() {
        let maxima = match query.distance {
            Distance::Cosine | Distance::Dot => {
                find_maxima::<ROWS>(block, members, |sum, left, right| left.mul_add(right, sum))
            }
            Distance::Euclid => find_maxima::<ROWS>(block, members, |sum, left, right| {
                (right - left).mul_add(left - right, sum)
            }),
            Distance::Manhattan => find_maxima::<ROWS>(block, members, |sum, left, right| {
                sum - (left - right).abs()
            }),
        };
        for &maximum in maxima
            .0
            .iter()
            .take(query.member_count - index * LANE_COUNT)
        {
            total += f64::from(maximum);
        }
    }
    (total as f32).clamp(f32::MIN, f32::MAX)
}

/// Returns the highest similarity of each lane of `block` to one of `members`.
#[inline(always)]
fn find_maxima<const ROWS: usize>(
    block: &[Lanes],
    members: &[f32],
    add_term: impl Fn(f32, f32, f32) -> f32,
) -> Lanes {
    let dimension = block.len();
    let mut maxima = Lanes([f32::MIN; LANE_COUNT]);
    for tile in members.chunks(ROWS * dimension) {
        // A repetition of the last member changes no maximum.
        let rows: [&[f32]; ROWS] = array::from_fn(|row| {
            &tile[(row * dimension).min(tile.len() - dimension)..][..dimension]
        });
        let mut sums = [[0.0; LANE_COUNT]; ROWS];
        for (index, lanes) in block.iter().enumerate() {
            for row in 0..ROWS {
                let component = rows[row][index];
                for (sum, &value) in sums[row].iter_mut().zip(&lanes.0) {
                    *sum = add_term(*sum, value, component);
                }
            }
        }
        for sums in sums {
            for (maximum, sum) in maxima.0.iter_mut().zip(sums) {
                *maximum = if sum > *maximum { sum } else { *maximum };
            }
        }
    }
    maxima
}
