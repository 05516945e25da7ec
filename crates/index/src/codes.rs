//! RaBitQ codes of a residual `r = x - c`, where `c` is a centroid.
//!
//! A code is a vector `v` of small odd integers with `scale = |r|² / <r, v>`. Under the random
//! rotation, `scale * <v, y>` is an unbiased estimate of `<r, y>` whose error is proportional to
//! `|y|`. For any anchor `a` near the likely queries,
//!
//! ```text
//! <r, q> = <r, a> + <r, q - a> ≈ scale * <v, q> + (<r, a> - scale * <v, a>)
//! ```
//!
//! The last term does not depend on the query and is stored in `bias`. So the error is that of
//! the short vector `q - a`, although the scan uses the same quantized `q` for every list.

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};
use liveshard_rows::{Row, run_vectorized};

use crate::centroids::ListId;
use crate::kernels::compute_dot;

/// The error variance of a sign code is this times `scale² * |q - a|²`.
pub const SIGN_CODE_VARIANCE: f32 = 1.0 - std::f32::consts::FRAC_2_PI;

/// Refinement planes use what the two sign codes of a vector leave of this many bits.
const CODE_BUDGET_BITS: usize = 3072;

/// The optimal step of a uniform quantizer for a unit Gaussian, at 2, 3 and 4 bits.
const GAUSSIAN_STEPS: [f32; 3] = [0.9957, 0.5860, 0.3352];

/// More lists require the wide `CodeLayout`, and so cluster version 4.
pub const MAX_NARROW_LIST_COUNT: usize = u16::MAX as usize;
pub const MAX_WIDE_LIST_COUNT: usize = 1 << 24;

/// An entry is the sign bits of a residual followed by this trailer.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct EntryTrailer {
    /// In the wide layout, its lowest byte is the third byte of the list id. That changes it by
    /// less than 2^-15 of its value, and keeps an entry of 384 dimensions in one cache line.
    pub scale: f32,
    pub bias: f32,
    low_list_bits: u16,
    /// The upper half of the `f32` length of the tail that the projection removed.
    tail_length_bits: u16,
    /// Set when the entry is copied into a segment.
    pub row: Row,
}

impl EntryTrailer {
    #[inline(always)]
    pub fn get_list(&self, layout: CodeLayout) -> ListId {
        (self.scale.to_bits() & layout.get_scale_list_mask()) << 16
            | ListId::from(self.low_list_bits)
    }

    #[inline(always)]
    pub fn get_tail_length(&self) -> f32 {
        f32::from_bits(u32::from(self.tail_length_bits) << 16)
    }
}

/// A refinement extends a row's primary entry to several bits per dimension. It is the lower bit
/// planes, most significant first, followed by this trailer.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct RefinementTrailer {
    pub scale: f32,
    pub bias: f32,
    /// The error variance is this times `|q - a|²`.
    pub variance: f32,
}

#[inline(always)]
pub fn read_trailer<T: Pod>(record: &[u8]) -> T {
    pod_read_unaligned(&record[record.len() - size_of::<T>()..])
}

/// The sizes of the codes of one vector, and the width of its list ids: 16 bits in the narrow
/// layout, and 24 in the wide one.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct CodeLayout {
    /// The padded dimension, plus `WIDE_FLAG` in the wide layout.
    bits: u32,
}

impl CodeLayout {
    const WIDE_FLAG: u32 = 1 << 31;

    pub fn new(padded_dimension: usize, list_count: usize) -> Self {
        let is_wide = list_count > MAX_NARROW_LIST_COUNT;
        Self {
            bits: padded_dimension as u32 | (u32::from(is_wide) * Self::WIDE_FLAG),
        }
    }

    #[inline(always)]
    pub fn is_wide(self) -> bool {
        self.bits & Self::WIDE_FLAG != 0
    }

    /// The bits of `EntryTrailer::scale` that belong to the list id.
    #[inline(always)]
    fn get_scale_list_mask(self) -> u32 {
        u32::from(self.is_wide()) * 0xff
    }

    pub fn get_padded_dimension(self) -> usize {
        (self.bits & !Self::WIDE_FLAG) as usize
    }

    pub fn get_plane_bytes(self) -> usize {
        self.get_padded_dimension() / 8
    }

    pub fn get_entry_bytes(self) -> usize {
        self.get_plane_bytes() + size_of::<EntryTrailer>()
    }

    pub fn get_refinement_plane_count(self) -> usize {
        let plane_count = CODE_BUDGET_BITS.checked_div(self.get_padded_dimension());
        plane_count
            .unwrap_or(0)
            .saturating_sub(2)
            .min(GAUSSIAN_STEPS.len())
    }

    pub fn get_refinement_bytes(self) -> usize {
        match self.get_refinement_plane_count() {
            0 => 0,
            plane_count => plane_count * self.get_plane_bytes() + size_of::<RefinementTrailer>(),
        }
    }
}

/// A residual to encode. Its codes estimate the score of the point minus that of the centroid.
pub struct Residual {
    pub values: Vec<f32>,
    pub squared_norm: f32,
    pub anchor: Vec<f32>,
    /// The exact score difference for a query equal to `anchor`.
    pub anchor_score: f32,
}

impl Residual {
    /// A residual for Euclidean queries, anchored at the centroid.
    pub fn new(point: &[f32], centroid: Vec<f32>) -> Self {
        let values = crate::space::subtract_vectors(point, &centroid);
        let squared_norm = compute_dot(&values, &values);
        Self {
            values,
            squared_norm,
            anchor: centroid,
            anchor_score: -0.5 * squared_norm,
        }
    }

    /// Appends the sign bits, and returns their factors.
    pub fn append_sign_code(&self, output: &mut Vec<u8>) -> RefinementTrailer {
        let levels: Vec<u8> = self
            .values
            .iter()
            .map(|&value| u8::from(value >= 0.0))
            .collect();
        append_plane(&levels, 0, output);
        self.compute_factors(&levels, 1)
    }

    pub fn append_entry(
        &self,
        layout: CodeLayout,
        list: ListId,
        tail_length: f32,
        output: &mut Vec<u8>,
    ) {
        let RefinementTrailer { scale, bias, .. } = self.append_sign_code(output);
        output.extend_from_slice(bytes_of(&EntryTrailer {
            scale: f32::from_bits(scale.to_bits() & !layout.get_scale_list_mask() | list >> 16),
            bias,
            low_list_bits: list as u16,
            tail_length_bits: (tail_length.to_bits() >> 16) as u16,
            row: 0,
        }));
    }

    pub fn append_refinement(&self, plane_count: usize, output: &mut Vec<u8>) {
        /// Adding 2^23 leaves the rounded integer in the low mantissa bits.
        const ROUNDING_OFFSET: f32 = 8_388_608.0;
        let deviation = (self.squared_norm / self.values.len() as f32).sqrt();
        let factor = (deviation * GAUSSIAN_STEPS[plane_count - 1]).recip();
        let sign_bit = 1_u8 << plane_count;
        let max_magnitude = f32::from(sign_bit - 1);
        let quantize_value = |&value: &f32| {
            let magnitude = (value.abs() * factor - 0.5).max(0.0).min(max_magnitude);
            let magnitude = (magnitude + ROUNDING_OFFSET).to_bits() as u8;
            // The top bit must equal the bit in the entry.
            magnitude ^ if value >= 0.0 { sign_bit } else { sign_bit - 1 }
        };
        let levels: Vec<u8> = self.values.iter().map(quantize_value).collect();
        for bit in (0..plane_count).rev() {
            append_plane(&levels, bit, output);
        }
        output.extend_from_slice(bytes_of(&self.compute_factors(&levels, 2 * sign_bit - 1)));
    }

    fn compute_factors(&self, levels: &[u8], max_level: u8) -> RefinementTrailer {
        let code: Vec<f32> = levels
            .iter()
            .map(|&level| 2.0 * f32::from(level) - f32::from(max_level))
            .collect();
        let scale = self.squared_norm / compute_dot(&self.values, &code).max(f32::MIN_POSITIVE);
        let squared_error = scale * scale * compute_dot(&code, &code) - self.squared_norm;
        RefinementTrailer {
            scale,
            bias: self.anchor_score - scale * compute_dot(&code, &self.anchor),
            variance: squared_error.max(0.0) / code.len() as f32,
        }
    }
}

/// Returns a vector with the direction of a row's code, and about the length of its residual.
pub fn decode_residual(layout: CodeLayout, primary_entry: &[u8], refinement: &[u8]) -> Vec<f32> {
    let sign_plane = &primary_entry[..layout.get_plane_bytes()];
    if layout.get_refinement_plane_count() > 0 {
        return decode_refined_code(sign_plane, refinement);
    }
    let scale = read_trailer::<EntryTrailer>(primary_entry).scale;
    decode_planes(sign_plane, &[], scale * (1.0 - SIGN_CODE_VARIANCE).sqrt())
}

/// Decodes the outputs of `Residual::append_sign_code` and `Residual::append_refinement`.
pub fn decode_refined_code(sign_plane: &[u8], refinement: &[u8]) -> Vec<f32> {
    let lower_planes = &refinement[..refinement.len() - size_of::<RefinementTrailer>()];
    let scale = read_trailer::<RefinementTrailer>(refinement).scale;
    decode_planes(sign_plane, lower_planes, scale)
}

fn decode_planes(sign_plane: &[u8], lower_planes: &[u8], scale: f32) -> Vec<f32> {
    run_vectorized(
        #[inline(always)]
        || decode_planes_inline(sign_plane, lower_planes, scale),
    )
}

#[inline(always)]
fn decode_planes_inline(sign_plane: &[u8], lower_planes: &[u8], scale: f32) -> Vec<f32> {
    let mut levels = vec![[0_u64; 8]; sign_plane.len() / 8];
    let lower_planes = lower_planes.chunks_exact(sign_plane.len());
    let max_level = f32::from((2_u8 << lower_planes.len()) - 1);
    for plane in [sign_plane].into_iter().chain(lower_planes) {
        for (words, &bytes) in levels.iter_mut().zip(plane.as_chunks().0) {
            for (shift, word) in words.iter_mut().enumerate() {
                *word = *word << 1 | u64::from_le_bytes(bytes) >> shift & 0x0101_0101_0101_0101;
            }
        }
    }
    let levels: &[u8] = bytemuck::cast_slice(&levels);
    let mut values = vec![0.0; levels.len()];
    for (value, &level) in values.iter_mut().zip(levels) {
        *value = scale * (2.0 * f32::from(level) - max_level);
    }
    values
}

/// Appends bit `bit` of each level, in the order that `sum_selected` expects.
fn append_plane(levels: &[u8], bit: usize, output: &mut Vec<u8>) {
    for block in levels.as_chunks::<64>().0 {
        let words = bytemuck::cast::<_, [u64; 8]>(*block).into_iter().zip(0..8);
        let bits = words.fold(0, |bits, (word, shift)| {
            bits | (word >> bit & 0x0101_0101_0101_0101) << shift
        });
        output.extend_from_slice(&bits.to_le_bytes());
    }
}
