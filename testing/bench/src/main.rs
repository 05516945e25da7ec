//! The `liveshard-bench` command line.

use clap::Parser;
use liveshard_bench::{
    DistributedOptions, InterferenceOptions, RebuildOptions, SplitOptions, SteadyOptions,
    measure_distributed_load, measure_interference, measure_rebuild, measure_split,
    measure_steady_state, run_scenario,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Scenario {
    /// Measure latency, recall and searches per CPU-second without faults
    Steady(SteadyOptions),
    /// Kill a node under load and measure until redundancy is restored
    Rebuild(RebuildOptions),
    /// Split the shards under load, and measure the pause of writes
    Split(SplitOptions),
    /// Measure searches beside each of several extreme requests
    Interference(InterferenceOptions),
    /// Send load from several machines to a running cluster, while something else injects faults
    Distributed(DistributedOptions),
}

fn main() -> anyhow::Result<()> {
    match Scenario::parse() {
        Scenario::Steady(options) => {
            run_scenario(&options.common, measure_steady_state(&options)).map(drop)
        }
        Scenario::Distributed(options) => {
            run_scenario(&options.common, measure_distributed_load(&options)).map(drop)
        }
        Scenario::Interference(options) => {
            run_scenario(&options.common, measure_interference(&options)).map(drop)
        }
        Scenario::Split(options) => {
            run_scenario(&options.common, measure_split(&options)).map(drop)
        }
        Scenario::Rebuild(options) => {
            run_scenario(&options.common, measure_rebuild(&options)).map(drop)
        }
    }
}
