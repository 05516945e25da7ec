//! A host that is short of CPU time and of network capacity while the other faults occur.

use std::time::Duration;

use tokio::time::sleep;

use super::{Run, faults::NORMAL_LATENCY_MS};

/// Each period has one pause, as under a CPU quota. The longest pauses make heartbeats late.
const PERIODS_MS: [u64; 3] = [100, 100, 1000];
const MAX_PAUSE_PERCENT: u64 = 70;
const MAX_LATENCIES_MS: [u64; 3] = [10, 30, 200];
const BYTES_PER_SECOND: [Option<u64>; 2] = [None, Some(100_000)];

impl Run {
    /// Returns once the faults end.
    pub(super) async fn starve_host(&self) {
        if !self.scenario.starves_host {
            return;
        }
        let (network, machine) = (
            self.simulation.get_network(),
            self.cluster.choose_host().machine,
        );
        let set_latency = |latency_ms: std::ops::RangeInclusive<u64>| {
            for host in self.cluster.list_hosts() {
                network.set_link_latency_ms(&machine, &host.machine, latency_ms.clone());
                network.set_link_latency_ms(&host.machine, &machine, latency_ms.clone());
            }
        };
        let (period_ms, latency_ms, bytes_per_second) = (
            self.choose_element(&PERIODS_MS),
            self.choose_element(&MAX_LATENCIES_MS),
            self.choose_element(&BYTES_PER_SECOND),
        );
        let name = machine.get_name();
        tracing::info!(name, period_ms, latency_ms, bytes_per_second, "starving");
        set_latency(latency_ms / 2..=latency_ms);
        network.set_bandwidth(&machine, bytes_per_second);
        while self.is_active() {
            let pause_percent = self.simulation.generate_in_range(0..=MAX_PAUSE_PERCENT);
            let pause = Duration::from_millis(period_ms * pause_percent / 100);
            // A longer pause of another fault must not end here.
            if !machine.is_paused() {
                machine.pause_process();
                sleep(pause).await;
                machine.resume_process();
            }
            sleep(Duration::from_millis(period_ms) - pause).await;
        }
        set_latency(NORMAL_LATENCY_MS);
        network.set_bandwidth(&machine, None);
    }
}
