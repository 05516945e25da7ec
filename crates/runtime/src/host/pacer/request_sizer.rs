//! Finds the request size that takes a given time on the device.

use super::update_geometric_mean;
use crate::BLOCK_BYTES;

const MIN_REQUEST_BYTES: f64 = (16 << 10) as f64;
const MAX_REQUEST_BYTES: f64 = (4 << 20) as f64;

/// One request in this many is a single block, which measures the fixed cost of a request.
const PROBE_INTERVAL: u64 = 32;

/// A request may last this multiple of the fixed cost, so that a high-latency disk still spends
/// most of its time transferring data.
const FIXED_COST_MULTIPLE: f64 = 4.0;

pub(super) struct RequestSizer {
    /// Size divided by latency of recent requests. It includes the fixed cost, so multiplying it by
    /// a duration converges on the size that takes that duration.
    bytes_per_second: f64,
    fixed_cost_seconds: f64,
    request_count: u64,
    last_chosen_bytes: usize,
}

impl Default for RequestSizer {
    fn default() -> Self {
        Self {
            bytes_per_second: 100e6,
            fixed_cost_seconds: 100e-6,
            request_count: 0,
            last_chosen_bytes: 0,
        }
    }
}

impl RequestSizer {
    pub fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    pub fn get_request_seconds(&self, target_seconds: f64) -> f64 {
        target_seconds.max(FIXED_COST_MULTIPLE * self.fixed_cost_seconds)
    }

    /// Returns a multiple of [`BLOCK_BYTES`].
    pub fn choose_bytes(&mut self, target_seconds: f64, max_bytes: f64) -> usize {
        self.request_count += 1;
        if self.request_count.is_multiple_of(PROBE_INTERVAL) {
            return BLOCK_BYTES;
        }
        let byte_count =
            max_bytes.min(self.bytes_per_second * self.get_request_seconds(target_seconds));
        self.last_chosen_bytes = (byte_count.clamp(MIN_REQUEST_BYTES, MAX_REQUEST_BYTES) as usize)
            .next_multiple_of(BLOCK_BYTES);
        self.last_chosen_bytes
    }

    pub fn record_request(&mut self, byte_count: usize, latency_seconds: f64) {
        if byte_count <= BLOCK_BYTES {
            // Queueing only adds latency, so a low sample is better evidence than a high one.
            let weight = if latency_seconds < self.fixed_cost_seconds {
                0.5
            } else {
                0.1
            };
            let sample = latency_seconds.min(4.0 * self.fixed_cost_seconds);
            update_geometric_mean(&mut self.fixed_cost_seconds, sample, weight);
        } else if byte_count >= self.last_chosen_bytes / 2
            || latency_seconds > self.get_request_seconds(0.0)
        {
            // The short last request of a job is skipped, because its fixed cost dominates.
            update_geometric_mean(
                &mut self.bytes_per_second,
                byte_count as f64 / latency_seconds.max(1e-9),
                0.2,
            );
        }
    }
}
