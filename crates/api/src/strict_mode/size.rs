//! The limits on the size of a collection. A node estimates it from its last measurement and its own writes.

use std::{
    array,
    sync::Arc,
    time::{Duration, Instant},
};

use liveshard_model::{CollectionSize, Result, Service};
use qdrant_client::qdrant::StrictModeConfig;
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

use super::build_violation;

/// A node learns of the writes through other nodes after this time.
const MAX_SIZE_AGE: Duration = Duration::from_secs(1);
/// Near a limit, a write waits this long for the earlier ones. Afterwards their whole growth counts.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// The name and the unit of each element of `Quantities`.
const QUANTITY_NAMES: [(&str, &str); 3] = [
    ("points count", ""),
    ("vector storage size", " bytes"),
    ("payload storage size", " bytes"),
];

type Quantities = [u64; 3];

fn list_quantities(size: CollectionSize) -> Quantities {
    [size.point_count, size.vector_bytes, size.payload_bytes]
}

fn add_quantities(total: &mut Quantities, addend: Quantities) {
    *total = array::from_fn(|index| total[index] + addend[index]);
}

/// The limits of the quantities to which a write adds.
#[derive(Clone, Copy)]
struct SizeLimits([Option<u64>; 3]);

impl SizeLimits {
    fn check_size(self, size: Quantities) -> Result<()> {
        for ((limit, value), (quantity, unit)) in self.0.into_iter().zip(size).zip(QUANTITY_NAMES) {
            if let Some(limit) = limit.filter(|&limit| value >= limit) {
                return Err(build_violation(
                    format_args!(
                        "Max {quantity} limit of {limit}{unit} reached! The collection has {value}"
                    ),
                    "Delete data, or raise the limit in `strict_mode_config`",
                ));
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct SizeState {
    measured: Quantities,
    /// The start of the measurement.
    measurement_time: Option<Instant>,
    /// The end of the last attempt to measure, and whether it failed.
    last_attempt: Option<(Instant, bool)>,
    /// The total growth of the writes that this node has admitted, of those among them that have
    /// finished, and of those that had finished at `measurement_time`.
    admitted_growth: Quantities,
    finished_growth: Quantities,
    measured_growth: Quantities,
}

impl SizeState {
    /// Too high after overwrites, deletions and failed writes.
    fn estimate_size(&self) -> Quantities {
        array::from_fn(|index| {
            self.measured[index] + self.admitted_growth[index] - self.measured_growth[index]
        })
    }

    fn is_outdated(&self) -> bool {
        (self.last_attempt).is_none_or(|(time, _)| time.elapsed() >= MAX_SIZE_AGE)
    }

    fn has_unfinished_writes(&self, limits: SizeLimits) -> bool {
        let size = self.estimate_size();
        (0..size.len()).any(|index| {
            limits.0[index].is_some_and(|limit| size[index] >= limit)
                && self.finished_growth[index] < self.admitted_growth[index]
        })
    }
}

/// Counts a write as unfinished until it is dropped.
pub(super) struct SizeReservation {
    state: Arc<watch::Sender<SizeState>>,
    growth: Quantities,
}

impl Drop for SizeReservation {
    fn drop(&mut self) {
        (self.state).send_modify(|state| add_quantities(&mut state.finished_growth, self.growth));
    }
}

pub(super) struct SizeTracker {
    state: Arc<watch::Sender<SizeState>>,
    /// Allows one measurement at a time.
    measurements: Semaphore,
}

impl Default for SizeTracker {
    fn default() -> Self {
        Self {
            state: Arc::default(),
            measurements: Semaphore::new(1),
        }
    }
}

impl SizeTracker {
    /// Fails if the collection has reached a limit to which `growth` adds. Only a write that the
    /// estimate does not admit depends on a measurement, and so on every shard.
    pub async fn reserve_growth(
        &self,
        service: &dyn Service,
        name: &str,
        limits: &StrictModeConfig,
        growth: CollectionSize,
    ) -> Result<Option<SizeReservation>> {
        let (growth, arrival_time) = (list_quantities(growth), Instant::now());
        let limits = [
            limits.max_points_count,
            limits.max_collection_vector_size_bytes,
            limits.max_collection_payload_size_bytes,
        ];
        let limits = SizeLimits(array::from_fn(|index| {
            limits[index].filter(|_| growth[index] > 0)
        }));
        if limits.0.iter().all(Option::is_none) {
            return Ok(None);
        }
        self.refresh_size(service, name).await;
        if let Ok(reservation) = self.try_reserve_growth(limits, growth) {
            return Ok(Some(reservation));
        }

        let _permit = self.measurements.acquire().await;
        if let Ok(reservation) = self.try_reserve_growth(limits, growth) {
            return Ok(Some(reservation));
        }
        if self.state.borrow().measurement_time > Some(arrival_time) {
            limits.check_size(self.state.borrow().measured)?;
        }
        let mut receiver = self.state.subscribe();
        let drain = receiver.wait_for(|state| !state.has_unfinished_writes(limits));
        drop(timeout(DRAIN_TIMEOUT, drain).await);
        self.measure_size(service, name).await?;
        self.try_reserve_growth(limits, growth).map(Some)
    }

    fn try_reserve_growth(
        &self,
        limits: SizeLimits,
        growth: Quantities,
    ) -> Result<SizeReservation> {
        let mut result = Ok(());
        self.state.send_modify(|state| {
            result = limits.check_size(state.estimate_size());
            if result.is_ok() {
                add_quantities(&mut state.admitted_growth, growth);
            }
        });
        result.map(|()| SizeReservation {
            state: self.state.clone(),
            growth,
        })
    }

    /// Keeps the estimate if a shard cannot be read. Only one write at a time then waits for it.
    async fn refresh_size(&self, service: &dyn Service, name: &str) {
        if !self.state.borrow().is_outdated() {
            return;
        }
        let has_failed = matches!(self.state.borrow().last_attempt, Some((_, true)));
        let permit = match has_failed {
            true => self.measurements.try_acquire().ok(),
            false => self.measurements.acquire().await.ok(),
        };
        if permit.is_some() && self.state.borrow().is_outdated() {
            drop(self.measure_size(service, name).await);
        }
    }

    /// The caller has the permit of `measurements`.
    async fn measure_size(&self, service: &dyn Service, name: &str) -> Result<()> {
        let (start_time, finished_growth) = (Instant::now(), self.state.borrow().finished_growth);
        let result = service.measure_collection(name).await;
        self.state.send_modify(|state| {
            state.last_attempt = Some((Instant::now(), result.is_err()));
            if let Ok(size) = &result {
                state.measured = list_quantities(*size);
                state.measurement_time = Some(start_time);
                state.measured_growth = finished_growth;
            }
        });
        result.map(drop)
    }
}
