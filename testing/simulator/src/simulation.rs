//! The entry point of a simulated test.

use std::{sync::Arc, time::Duration};

use rand::distr::uniform::{SampleRange, SampleUniform};
use tokio::{
    runtime::{Builder, RngSeed, UnhandledPanic},
    time::Instant,
};

use crate::{SimulatedNetwork, SimulatedNode, environment::Environment};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3600);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs `test` to completion. Panics if any task panics, or after one hour of virtual time.
pub fn run_simulation<T>(seed: u64, test: impl AsyncFnOnce(Simulation) -> T) -> T {
    run_simulation_with_timeout(seed, DEFAULT_TIMEOUT, test)
}

/// Like [`run_simulation`], with a virtual `timeout` other than one hour.
pub fn run_simulation_with_timeout<T>(
    seed: u64,
    timeout: Duration,
    test: impl AsyncFnOnce(Simulation) -> T,
) -> T {
    let _seed_reporter = SeedReporter(seed);
    let executor = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without an I/O driver needs no system resources");
    executor.block_on(async {
        let environment = Arc::new(Environment::new(seed));
        let network = SimulatedNetwork::new(environment.clone());
        tokio::time::timeout(
            timeout,
            Box::pin(test(Simulation {
                environment,
                network,
            })),
        )
        .await
        .unwrap_or_else(|_| panic!("test did not finish within {timeout:?} of virtual time"))
    })
}

/// Polls `condition` every 10 virtual milliseconds. Panics if it is still false after `timeout`.
#[track_caller]
pub fn wait_until(
    timeout: Duration,
    mut condition: impl FnMut() -> bool,
) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move {
        let deadline = Instant::now() + timeout;
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "condition at {caller} is false after {timeout:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

struct SeedReporter(u64);

impl Drop for SeedReporter {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("simulation failed with seed {}", self.0);
        }
    }
}

/// A running simulation. Clones share all state.
#[derive(Clone)]
pub struct Simulation {
    environment: Arc<Environment>,
    network: SimulatedNetwork,
}

impl Simulation {
    /// Adds a machine with an empty disk and a running process. `name` is its unique host name:
    /// it listens on `name:PORT`.
    pub fn add_node(&self, name: &str) -> SimulatedNode {
        SimulatedNode::new(name, self.environment.clone(), self.network.clone())
    }

    pub fn get_network(&self) -> &SimulatedNetwork {
        &self.network
    }

    pub fn generate_in_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.environment.generate_in_range(range)
    }

    pub fn generate_bool(&self, probability: f64) -> bool {
        self.environment.generate_bool(probability)
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.environment.get_elapsed_time()
    }

    /// Returns a hash of the time, order and size of all disk and network operations so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.environment.get_trace_hash()
    }
}
