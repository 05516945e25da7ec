//! Compares every kernel, on every instruction set of this CPU, with a scalar reference.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const PADDED_DIMENSIONS: [usize; 7] = [64, 192, 384, 512, 576, 1024, 1984];

fn generate_vector(dimension: usize, seed: u64) -> Vec<f32> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    (0..dimension)
        .map(|_| random.random_range(-127.0..127.0))
        .collect()
}

#[test]
fn float_kernels_match_scalar_reference_and_each_other() {
    for dimension in [1, 3, 63, 64, 65, 100, 384, 1536] {
        let left = generate_vector(dimension, 1);
        let right = generate_vector(dimension, 2);
        let check_kernel = |run_kernel: &dyn Fn(InstructionSet) -> f32,
                            compute_term: fn(f64, f64) -> f64| {
            let terms = left
                .iter()
                .zip(&right)
                .map(|(&left, &right)| compute_term(left.into(), right.into()));
            let expected: f64 = terms.clone().sum();
            let tolerance = 1e-6 * terms.map(f64::abs).sum::<f64>();
            for set in detect_instruction_sets() {
                let actual = run_kernel(set);
                assert!(
                    (f64::from(actual) - expected).abs() <= tolerance,
                    "{set:?}: {actual}, expected {expected}"
                );
                assert_eq!(actual, run_kernel(*FASTEST), "{set:?}");
            }
        };
        check_kernel(&|set| set.compute_dot(&left, &right), |x, y| x * y);
        check_kernel(
            &|set| set.compute_squared_distance(&left, &right),
            |x, y| (x - y).powi(2),
        );
        check_kernel(
            &|set| set.compute_manhattan_distance(&left, &right),
            |x, y| (x - y).abs(),
        );
    }
}

#[test]
fn code_scan_matches_scalar_reference() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for dimension in PADDED_DIMENSIONS {
        let code_len = dimension / 8 + 12;
        let mut codes = vec![vec![0; code_len], vec![u8::MAX; code_len]];
        codes.extend((0..203).map(|_| (0..code_len).map(|_| random.random()).collect()));
        let array = codes.concat();
        let mut batch = RecordBatch::new(code_len, 0);
        batch.push_record(&array, 0);
        batch.push_records(&array, 1..codes.len());
        let random_levels = (0..dimension).map(|_| random.random()).collect();
        for levels in [
            random_levels,
            vec![i8::MIN; dimension],
            vec![i8::MAX; dimension],
        ] {
            let sum_code = |code: &Vec<u8>| -> i32 {
                (0..dimension)
                    .filter(|index| code[index / 64 * 8 + index % 8] >> (index / 8 % 8) & 1 == 1)
                    .map(|index| i32::from(levels[index]))
                    .sum()
            };
            let expected: Vec<i32> = codes.iter().map(sum_code).collect();
            for set in detect_instruction_sets() {
                let mut sums = vec![0; codes.len()];
                set.sum_selected(&levels, &batch, 0, &mut sums[..7]);
                set.sum_selected(&levels, &batch, 7, &mut sums[7..]);
                assert_eq!(sums, expected, "{set:?}, dimension {dimension}");
            }
        }
    }
}

#[test]
fn integer_dot_products_match_scalar_reference_without_overflow() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    for dimension in PADDED_DIMENSIONS.into_iter().chain([65_536]) {
        let mut array = [vec![127_i8; dimension], vec![-127; dimension]].concat();
        array.extend((0..9 * dimension).map(|_| random.random_range(-127..=127_i8)));
        let mut batch = RecordBatch::new(dimension, 0);
        batch.push_records(bytemuck::cast_slice(&array), 0..11);
        for vector in [generate_vector(dimension, 8), vec![1.0; dimension]] {
            for set in detect_instruction_sets() {
                let mut levels = vec![0; dimension];
                let step = set.quantize_finely(&vector, &mut levels);
                for (&level, value) in levels.iter().zip(&vector) {
                    assert!((f32::from(level) - value / step).abs() <= 0.51, "{set:?}");
                }
                let expected = array.chunks(dimension).map(|values| {
                    let pairs = values.iter().zip(&levels);
                    pairs
                        .map(|(&value, &level)| i64::from(value) * i64::from(level))
                        .sum::<i64>()
                });
                let mut sums = [0; 11];
                set.sum_products(&levels, &batch, &mut sums);
                assert!(
                    expected.eq(sums.map(i64::from)),
                    "{set:?}, dimension {dimension}"
                );
            }
        }
    }
}

#[test]
fn quantization_rounds_to_the_nearest_level() {
    for set in detect_instruction_sets() {
        for vector in [generate_vector(333, 4), vec![0.0; 5], vec![-3e30, 1.0]] {
            let mut levels = vec![0; vector.len()];
            let step = set.quantize_vector(&vector, &mut levels);
            let expected: Vec<i8> = vector
                .iter()
                .map(|value| (value / step).round() as i8)
                .collect();
            assert_eq!(levels, expected, "{set:?}");
            assert!(vector[0] == 0.0 || levels.iter().any(|level| level.abs() == 127));
        }
    }
}

#[test]
fn rotation_round_matches_the_hadamard_matrix() {
    let vector = generate_vector(256, 5);
    for set in detect_instruction_sets() {
        let mut rotated = vector.clone();
        set.rotate_vector(&mut rotated, &[1.0; 256]);
        for (row, actual) in rotated.iter().enumerate() {
            let expected: f32 = (0..256)
                .map(|column| {
                    vector[column] * (-1.0_f32).powi((row & column).count_ones() as i32) / 16.0
                })
                .sum();
            assert!(
                (actual - expected).abs() < 1e-3,
                "{set:?}: {actual}, expected {expected}"
            );
        }
    }
}

#[test]
fn rotation_preserves_length_and_spreads_a_basis_vector() {
    for dimension in PADDED_DIMENSIONS {
        let signs: Vec<f32> = generate_vector(4 * dimension, 6)
            .into_iter()
            .map(f32::signum)
            .collect();
        for set in detect_instruction_sets() {
            for axis in [0, dimension / 2, dimension - 1] {
                let mut vector = vec![0.0; dimension];
                vector[axis] = 1.0;
                set.rotate_vector(&mut vector, &signs);
                assert!((compute_dot(&vector, &vector) - 1.0).abs() < 1e-5);
                // The error model of the codes assumes the Gaussian value, sqrt(2 / pi).
                let spread =
                    vector.iter().map(|value| value.abs()).sum::<f32>() / (dimension as f32).sqrt();
                assert!(
                    (0.72..0.88).contains(&spread),
                    "{set:?}, dimension {dimension}: {spread}"
                );
            }
        }
    }
}

#[test]
fn normalization_handles_extreme_magnitudes_and_is_idempotent() {
    for magnitude in [1e-30, 1.0, 1e30] {
        let mut vector = [3.0 * magnitude, 4.0 * magnitude];
        normalize_vector(&mut vector);
        assert!(compute_score(Distance::Euclid, &vector, &[0.6, 0.8]) < 1e-6);
        let expected = vector;
        normalize_vector(&mut vector);
        assert_eq!(vector, expected);
    }
    let mut zero_vector = [0.0; 3];
    normalize_vector(&mut zero_vector);
    assert_eq!(zero_vector, [0.0; 3]);
}

#[test]
fn max_sim_matches_scalar_reference_on_every_instruction_set() {
    type Term = fn(f64, f64) -> f64;
    let terms: [(Distance, Term); 3] = [
        (Distance::Dot, |x, y| x * y),
        (Distance::Euclid, |x, y| -(x - y).powi(2)),
        (Distance::Manhattan, |x, y| -(x - y).abs()),
    ];
    for (dimension, query_len, member_count) in [(1, 1, 1), (3, 32, 5), (128, 33, 6), (65, 70, 13)]
    {
        let query = liveshard_model::Vector::from_multi(
            generate_vector(dimension * query_len, 1),
            query_len,
        )
        .unwrap();
        let members = generate_vector(dimension * member_count, 2);
        for (distance, compute_term) in terms {
            let find_maximum = |left: &[f32]| {
                let similarities = members.chunks(dimension).map(|right| {
                    (left.iter().zip(right))
                        .map(|(&x, &y)| compute_term(x.into(), y.into()))
                        .sum()
                });
                similarities.fold(f64::MIN, f64::max)
            };
            let expected: f64 = query.iterate_members().map(find_maximum).sum();
            let query = MultiQuery::new(distance, &query);
            for set in detect_instruction_sets() {
                let actual = set.compute_max_sim(&query, &members);
                assert!(
                    (f64::from(actual) / expected - 1.0).abs() < 1e-5,
                    "{set:?}: {actual}, expected {expected}"
                );
                assert_eq!(actual, compute_max_sim(&query, &members), "{set:?}");
            }
        }
    }
}

#[test]
fn key_kernels_match_a_stable_sort() {
    let mut random = ChaCha8Rng::seed_from_u64(9);
    let key_ranges = [0..=0, -3..=3, -500..=500, i32::MIN..=i32::MAX];
    for (len, key_range) in [1, 2, 15, 16, 17, 32, 33, 100, 256]
        .into_iter()
        .flat_map(|len| key_ranges.clone().map(|key_range| (len, key_range)))
    {
        let mut keys = Vec::from_iter((0..len).map(|_| random.random_range(key_range.clone())));
        (keys[0], keys[len - 1]) = (*key_range.end(), *key_range.start());
        let mut sorted_indexes = Vec::from_iter(0..len);
        sorted_indexes.sort_by_key(|&index| keys[index]);
        for set in detect_instruction_sets() {
            let mut ranks = vec![0; len];
            set.rank_keys(&keys, &mut ranks);
            for (rank, &index) in sorted_indexes.iter().enumerate() {
                let key = keys[index];
                assert_eq!(ranks[index] as usize, rank, "{set:?}");
                assert_eq!(set.bisect_keys(&keys, len - rank), key, "{set:?}");
                let mut expected = vec![7];
                expected.extend((0..len as u32).filter(|&other| keys[other as usize] >= key));
                let mut actual = vec![7];
                set.select_keys(&keys, key, &mut actual);
                assert_eq!(actual, expected, "{set:?}");
                assert_eq!(set.count_keys(&keys, key), expected.len() - 1, "{set:?}");
            }
        }
    }
}
