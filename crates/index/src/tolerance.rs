//! Compares the stored values of a codebook with recomputed ones.

/// Exceeds the relative rounding error of a sum, whose order depends on the CPU.
const RELATIVE_TOLERANCE: f32 = 1e-3;

/// `magnitude` bounds the terms from which `expected` was computed. False for a NaN.
pub fn is_within_tolerance(actual: f32, expected: f32, magnitude: f32) -> bool {
    (actual - expected).abs() <= RELATIVE_TOLERANCE * magnitude + f32::MIN_POSITIVE
}
