//! The faults that affect only the log archive: those of the backup store, and one wrong clock.

use std::time::Duration;

use super::{CoveredPath, Run};
use crate::faulty_store::Fault;

const MAX_FAULT_GAP_MS: u64 = 3000;
const MAX_CLOCK_OFFSET_MS: i64 = 3_600_000;
/// Those of a store that fails or is slow, but returns no wrong result.
const STORE_FAULTS: [Fault; 7] = [
    Fault::LostWriteResponse,
    Fault::RefusedWrite,
    Fault::HungWrite,
    Fault::UnreadableContent,
    Fault::InterruptedRead(100),
    Fault::SlowRead(Duration::from_millis(300)),
    Fault::SlowWrite(Duration::from_millis(300)),
];

impl Run {
    /// Each fault affects the connection of one host, or those of all.
    pub(super) async fn inject_store_faults(&self) {
        while self.scenario.has_store_faults && self.is_active() {
            let fault = self.choose_element(&STORE_FAULTS);
            let host_index = (self.simulation.generate_bool(0.5))
                .then(|| self.simulation.generate_in_range(0..self.stores.len()));
            let stores = host_index.map_or(&self.stores[..], |index| &self.stores[index..=index]);
            tracing::info!(?fault, host_index, "store fault starts");
            self.coverage.record_path(CoveredPath::StoreFault);
            stores.iter().for_each(|store| store.set_fault(fault, ""));
            self.sleep_fault_duration().await;
            stores.iter().for_each(|store| store.clear_fault());
            tracing::info!(?fault, host_index, "store fault ends");
            self.cluster.sleep_random_duration(MAX_FAULT_GAP_MS).await;
        }
    }

    /// Only one clock jumps, because a restore to a time is as exact as the majority of the clocks.
    pub(super) async fn inject_clock_jumps(&self) {
        if !self.scenario.has_wrong_clock {
            return;
        }
        let host = self.cluster.choose_host();
        while self.is_active() {
            self.cluster.sleep_random_duration(MAX_FAULT_GAP_MS).await;
            let max_offset_ms = MAX_CLOCK_OFFSET_MS >> self.simulation.generate_in_range(0..12);
            let offset_ms = (self.simulation).generate_in_range(-max_offset_ms..=max_offset_ms);
            tracing::info!(host = host.index, offset_ms, "the clock jumps");
            self.coverage.record_path(CoveredPath::ClockJump);
            host.machine.set_clock_offset_ms(offset_ms);
            self.sleep_fault_duration().await;
            tracing::info!(host = host.index, "the clock is corrected");
            host.machine.set_clock_offset_ms(0);
        }
    }
}
