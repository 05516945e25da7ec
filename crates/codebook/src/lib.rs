//! The lifecycle of shared codebooks. See `journal/decisions/codebook-lifecycle.md`.
//!
//! A codebook is derived data. Wherever it is missing, vectors are scanned exactly, so no step
//! here affects the correctness of a result.

mod calibration;
mod distribution;
mod encoding;
mod manager;
mod miss_counts;
mod pending_budgets;
mod recall;
mod recall_curve;
mod residual_sampling;
mod sampling;
mod schedule;
mod stored_filters;
mod tasks;
mod training;

pub use encoding::encode_points;
pub use manager::{CodebookManager, CodebookOptions};
pub use pending_budgets::publish_offered_budgets;
pub use recall::collect_estimated_recalls;
pub use tasks::start_codebook_tasks;
pub use training::requires_resized_codebook;
