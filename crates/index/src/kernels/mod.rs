//! SIMD kernels, selected by runtime CPU detection.
//!
//! All instruction sets give bit-identical results, so replicas on different hardware agree.

mod batch;
mod keys;
mod max_sim;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;
mod product_tiles;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use liveshard_model::Distance;

pub use batch::RecordBatch;
pub use max_sim::MultiQuery;
pub use product_tiles::TILE_LEN;

/// Rotated vectors are padded to a multiple of this many dimensions.
pub const BLOCK_DIMENSION: usize = 64;

/// Invariant: only `detect_instruction_sets` creates values, so the CPU supports each of them.
#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// The target's baseline, which includes NEON on AArch64.
    Baseline,
}

/// The supported instruction sets, fastest first.
fn detect_instruction_sets() -> Vec<InstructionSet> {
    #[cfg(target_arch = "x86_64")]
    use std::arch::is_x86_feature_detected as has_feature;
    [
        #[cfg(target_arch = "x86_64")]
        (has_feature!("avx512bw")
            && has_feature!("avx512vl")
            && has_feature!("avx512vnni")
            && has_feature!("popcnt"))
        .then_some(InstructionSet::Avx512)
        // For measuring the AVX2 kernels on a CPU that has both.
        .filter(|_| std::env::var_os("LIVESHARD_DISABLE_AVX512").is_none()),
        #[cfg(target_arch = "x86_64")]
        (has_feature!("avx2")
            && has_feature!("fma")
            && has_feature!("bmi1")
            && has_feature!("popcnt"))
        .then_some(InstructionSet::Avx2),
        Some(InstructionSet::Baseline),
    ]
    .into_iter()
    .flatten()
    .collect()
}

static FASTEST: LazyLock<InstructionSet> = LazyLock::new(|| detect_instruction_sets()[0]);

/// Defines a method of `InstructionSet`, and a function that calls it on the fastest one. The
/// implementations are inlined into functions that enable the CPU features.
macro_rules! define_kernel {
    ($(#[$doc:meta])* $name:ident($($argument:ident: $kind:ty),*) $(-> $output:ty)?) => {
        define_kernel!(
            $(#[$doc])* $name($($argument: $kind),*) $(-> $output)?;
            portable::$name, portable::$name, portable::$name
        );
    };
    (
        $(#[$doc:meta])* $name:ident($($argument:ident: $kind:ty),*) $(-> $output:ty)?;
        $avx512:path, $avx2:path, $baseline:path
    ) => {
        impl InstructionSet {
            #[inline]
            fn $name(self, $($argument: $kind),*) $(-> $output)? {
                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx512bw,avx512vl,avx512vnni,popcnt")]
                fn run_avx512($($argument: $kind),*) $(-> $output)? {
                    $avx512($($argument),*)
                }
                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx2,fma,bmi1,popcnt")]
                fn run_avx2($($argument: $kind),*) $(-> $output)? {
                    $avx2($($argument),*)
                }
                match self {
                    #[cfg(target_arch = "x86_64")]
                    // SAFETY: this variant exists only if its features were detected.
                    Self::Avx512 => unsafe { run_avx512($($argument),*) },
                    #[cfg(target_arch = "x86_64")]
                    // SAFETY: this variant exists only if its features were detected.
                    Self::Avx2 => unsafe { run_avx2($($argument),*) },
                    Self::Baseline => $baseline($($argument),*),
                }
            }
        }

        $(#[$doc])*
        #[inline]
        pub fn $name($($argument: $kind),*) $(-> $output)? {
            FASTEST.$name($($argument),*)
        }
    };
}

#[cfg(target_arch = "aarch64")]
use neon::sum_selected as sum_selected_baseline;
#[cfg(not(target_arch = "aarch64"))]
use portable::sum_selected as sum_selected_baseline;

define_kernel!(compute_dot(left: &[f32], right: &[f32]) -> f32);
define_kernel!(compute_squared_distance(left: &[f32], right: &[f32]) -> f32);
define_kernel!(compute_manhattan_distance(left: &[f32], right: &[f32]) -> f32);
define_kernel!(
    /// Rounds `vector` to multiples of the returned step.
    quantize_vector(vector: &[f32], levels: &mut [i8]) -> f32
);
define_kernel!(
    /// Applies an orthogonal transform: one Hadamard round per `vector.len()` values of `signs`.
    rotate_vector(vector: &mut [f32], signs: &[f32])
);
define_kernel!(
    /// Like `quantize_vector`, with as many levels as `sum_products` allows without overflow.
    quantize_finely(vector: &[f32], levels: &mut [i16]) -> f32
);
define_kernel!(
    /// For each code from index `start`, sums the `levels` whose bit is set. In each block of
    /// `BLOCK_DIMENSION` levels, level `8 * j + i` has bit `j` of byte `i`. Bytes after the first
    /// `levels.len()` bits of a code are only prefetched.
    sum_selected(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]);
    x86::sum_selected_avx512, x86::sum_selected_avx2, sum_selected_baseline
);
define_kernel!(
    /// The dot product of `levels` with each of `vectors`, which consist of `i8` values.
    sum_products(levels: &[i16], vectors: &RecordBatch, sums: &mut [i32]);
    x86::sum_products_avx512, x86::sum_products_avx2, portable::sum_products
);
define_kernel!(
    /// Like `sum_products`, for each of `levels`, and for concatenated `vectors`.
    sum_product_tiles(levels: [&[i16]; TILE_LEN], vectors: &[i8], sums: &mut [[i32; TILE_LEN]]);
    product_tiles::sum_product_tiles_avx2, product_tiles::sum_product_tiles_avx2, product_tiles::sum_product_tiles
);
define_kernel!(
    /// The number of `keys` that are at least `min_key`.
    count_keys(keys: &[i32], min_key: i32) -> usize;
    x86::count_keys_avx512, keys::count_keys, keys::count_keys
);
define_kernel!(
    /// Appends the index of each of `keys` that is at least `min_key`, in ascending order.
    select_keys(keys: &[i32], min_key: i32, indexes: &mut Vec<u32>);
    x86::select_keys_avx512, x86::select_keys_avx2, keys::select_keys
);
define_kernel!(
    /// The `rank`-th highest of `keys`. `rank` is in `1..=keys.len()`.
    bisect_keys(keys: &[i32], rank: usize) -> i32;
    x86::bisect_keys_avx512, keys::bisect_keys, keys::bisect_keys
);
define_kernel!(
    /// Stores the position of each of `keys` in their stable ascending order. Takes quadratic time.
    rank_keys(keys: &[i32], ranks: &mut [u32]);
    keys::rank_keys, keys::rank_keys, keys::rank_keys
);
define_kernel!(
    /// Sums the highest similarity of each member of `query` to one of the concatenated `members`.
    /// A similarity is a dot product, or a negated squared Euclidean or Manhattan distance.
    compute_max_sim(query: &MultiQuery, members: &[f32]) -> f32;
    max_sim::compute_with_wide_tiles, max_sim::compute_with_narrow_tiles, max_sim::compute_with_narrow_tiles
);

/// The exact score that clients see: dot product, Euclidean distance or Manhattan distance.
pub fn compute_score(distance: Distance, left: &[f32], right: &[f32]) -> f32 {
    match distance {
        Distance::Cosine | Distance::Dot => compute_dot(left, right),
        Distance::Euclid => compute_squared_distance(left, right).sqrt(),
        Distance::Manhattan => compute_manhattan_distance(left, right),
    }
}

/// Scales `vector` to unit length. A zero vector is unchanged, and so is a normalized one.
pub fn normalize_vector(vector: &mut [f32]) {
    let mut squared_norm = f64::from(compute_dot(vector, vector));
    if !(1e-30..1e30).contains(&squared_norm) {
        // The f32 sum may have overflowed or underflowed.
        squared_norm = vector.iter().map(|&value| f64::from(value).powi(2)).sum();
    }
    if squared_norm == 0.0 || (squared_norm - 1.0).abs() <= 1e-6 {
        return;
    }
    let factor = squared_norm.sqrt().recip();
    for value in vector {
        *value = (f64::from(*value) * factor) as f32;
    }
}
