//! The serialized form of a prepared query, at two bytes per coded dimension.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FineVector, Query, Space};
use crate::projection::TailWeights;

/// Restores every field of a `Query` exactly, except that `values` are rounded like `fine_vector`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedQuery {
    fine_levels: Bytes,
    fine_step: f32,
    step: f32,
    /// The indexes and values of the few 8-bit levels that differ from their `predict_levels`.
    level_corrections: Vec<(u32, i8)>,
    squared_norm: f32,
    zero_score: f32,
    negligible_score: f32,
    tail_length: f32,
}

impl PackedQuery {
    pub fn has_valid_sizes(&self, dimension: usize) -> bool {
        self.fine_levels.len() == dimension * size_of::<i16>()
            && (self.level_corrections.iter()).all(|&(index, _)| (index as usize) < dimension)
    }
}

/// Rounds `fine_vector` to multiples of `step`.
fn predict_levels(fine_vector: &FineVector, step: f32) -> Vec<i8> {
    const FRACTION_BITS: u32 = 22;
    let factor = (fine_vector.step / step * (1 << FRACTION_BITS) as f32) as i32;
    let round_level = |&level: &i16| {
        let product = i32::from(level).wrapping_mul(factor);
        (product.wrapping_add(1 << (FRACTION_BITS - 1)) >> FRACTION_BITS) as i8
    };
    fine_vector.levels.iter().map(round_level).collect()
}

impl Query {
    pub fn to_packed(&self) -> PackedQuery {
        let predictions = predict_levels(&self.fine_vector, self.step);
        PackedQuery {
            fine_levels: Bytes::copy_from_slice(bytemuck::cast_slice(&self.fine_vector.levels)),
            fine_step: self.fine_vector.step,
            step: self.step,
            level_corrections: ((0..).zip(self.levels.iter().copied()))
                .filter(|&(index, level)| level != predictions[index as usize])
                .collect(),
            squared_norm: self.squared_norm,
            zero_score: self.zero_score,
            negligible_score: self.negligible_score,
            tail_length: self.tail_length,
        }
    }
}

impl Space {
    /// The inverse of `Query::to_packed`, for a result of `prepare_query`.
    pub fn unpack_query(&self, packed: &PackedQuery) -> Query {
        let fine_vector = FineVector {
            levels: bytemuck::pod_collect_to_vec(&packed.fine_levels),
            step: packed.fine_step,
        };
        let mut levels = predict_levels(&fine_vector, packed.step);
        for &(index, level) in &packed.level_corrections {
            levels[index as usize] = level;
        }
        self.complete_query(Query {
            values: (fine_vector.levels.iter())
                .map(|&level| f32::from(level) * fine_vector.step)
                .collect(),
            squared_norm: packed.squared_norm,
            is_dot: self.has_dot_scores(),
            is_angular: false,
            has_similar_lengths: false,
            zero_score: packed.zero_score,
            negligible_score: packed.negligible_score,
            tail_length: packed.tail_length,
            tail_weights: TailWeights::default(),
            fine_vector,
            step: packed.step,
            level_sum: levels.iter().map(|&level| i32::from(level)).sum(),
            levels,
        })
    }
}
