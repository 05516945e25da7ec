//! Runs the random fault test for one seed or for a range of seeds.

use std::{
    env,
    process::{Command, ExitCode},
};

use clap::Parser;
use itertools::Itertools;
use rayon::iter::{ParallelBridge, ParallelIterator};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Whole-cluster fault tests in deterministic simulation.
#[derive(Parser)]
enum Arguments {
    /// Runs one seed. RUST_LOG=info prints the faults and the logs of all nodes.
    Replay { seed: u64 },
    /// Runs consecutive seeds in parallel, and prints those that fail.
    Sweep {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// The default is the number of cores.
        #[arg(long)]
        thread_count: Option<usize>,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        cfg!(panic = "unwind"),
        "the simulator requires unwinding; build with `--profile simulation`"
    );
    match Arguments::parse() {
        Arguments::Replay { seed } => {
            println!("{:?}", liveshard_fault_tests::run_random_faults(seed))
        }
        Arguments::Sweep {
            first_seed,
            seed_count,
            thread_count,
        } => {
            rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count.unwrap_or(0))
                .build_global()?;
            let outcomes = (first_seed..first_seed + seed_count)
                .par_bridge()
                .map(run_seed_in_subprocess);
            let passed_count = outcomes
                .map(|outcome| outcome.map(u64::from))
                .sum::<anyhow::Result<u64>>()?;
            println!("{passed_count} of {seed_count} seeds passed");
            if passed_count < seed_count {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns whether `seed` passed. A node frees its memory only when its process ends, so each
/// seed needs a process.
fn run_seed_in_subprocess(seed: u64) -> anyhow::Result<bool> {
    let output = Command::new(env::current_exe()?)
        .args(["replay", &seed.to_string()])
        .output()?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        println!(
            "seed {seed} ({}): {}",
            output.status,
            message.trim().lines().take(2).join(" ")
        );
    }
    Ok(output.status.success())
}
