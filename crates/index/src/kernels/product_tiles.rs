//! The dot products of several 16-bit vectors with consecutive 8-bit vectors. A tile shares each
//! load and each widening between several products, so it is bound by the multiplications.

/// The number of 16-bit vectors in a tile.
pub const TILE_LEN: usize = 4;

pub fn sum_product_tiles(levels: [&[i16]; TILE_LEN], vectors: &[i8], sums: &mut [[i32; TILE_LEN]]) {
    for (vector, sums) in vectors.chunks_exact(levels[0].len()).zip(sums) {
        *sums = levels.map(|levels| {
            (levels.iter().zip(vector)).fold(0_i32, |sum, (&level, &value)| {
                sum.wrapping_add(i32::from(level) * i32::from(value))
            })
        });
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_product_tiles_avx2(
    levels: [&[i16]; TILE_LEN],
    vectors: &[i8],
    sums: &mut [[i32; TILE_LEN]],
) {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    let dimension = levels[0].len();
    let [first, second, third, fourth] = levels.map(|levels| levels.as_chunks::<16>().0);
    for (pair, sums) in vectors.chunks(2 * dimension).zip(sums.chunks_mut(2)) {
        // A single last vector is summed twice.
        let last_blocks = pair[pair.len() - dimension..].as_chunks::<16>().0;
        let rows = pair.as_chunks::<16>().0.iter().zip(last_blocks);
        let columns = first.iter().zip(second).zip(third.iter().zip(fourth));
        let mut tile = [[_mm256_setzero_si256(); TILE_LEN]; 2];
        for ((upper, lower), ((first, second), (third, fourth))) in rows.zip(columns) {
            let values = [
                _mm256_cvtepi8_epi16(cast(*upper)),
                _mm256_cvtepi8_epi16(cast(*lower)),
            ];
            let levels: [__m256i; TILE_LEN] = cast([*first, *second, *third, *fourth]);
            for column in 0..TILE_LEN {
                for row in 0..2 {
                    let products = _mm256_madd_epi16(values[row], levels[column]);
                    tile[row][column] = _mm256_add_epi32(tile[row][column], products);
                }
            }
        }
        for (sums, row) in sums.iter_mut().zip(tile) {
            *sums = super::x86::reduce_group(row);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::kernels::{RecordBatch, detect_instruction_sets, sum_products};

    #[test]
    fn tiles_equal_the_products_of_single_vectors() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for (dimension, count) in [(64, 1), (384, 6), (1984, 7)] {
            let vectors = Vec::from_iter((0..count * dimension).map(|_| random.random::<i8>()));
            let levels: [Vec<i16>; TILE_LEN] = std::array::from_fn(|_| {
                Vec::from_iter((0..dimension).map(|_| random.random_range(-8000..8000)))
            });
            let mut batch = RecordBatch::new(dimension, count);
            batch.push_records(bytemuck::cast_slice(&vectors), 0..count);
            for set in detect_instruction_sets() {
                let mut sums = vec![[0; TILE_LEN]; count];
                set.sum_product_tiles(levels.each_ref().map(Vec::as_slice), &vectors, &mut sums);
                for (column, levels) in levels.iter().enumerate() {
                    let mut expected = vec![0; count];
                    sum_products(levels, &batch, &mut expected);
                    let actual = Vec::from_iter(sums.iter().map(|sums| sums[column]));
                    assert_eq!(actual, expected, "{set:?}");
                }
            }
        }
    }
}
