//! `liveshard demo`: the benchmark's rebuild scenario, at a size that fits two cores.

use std::ffi::OsString;

use anyhow::{Result, ensure};
use clap::Parser;
use liveshard_bench::{RebuildOptions, measure_rebuild, run_scenario};

const NODE_COUNT: usize = 5;
const POINT_COUNT: usize = 100_000;
const SEARCHES_PER_SECOND: usize = 200;
/// Without a cap, these small replicas would be rebuilt too quickly to watch.
const TRANSFER_BYTES_PER_SECOND: usize = 1 << 20;

pub fn run_demo() -> Result<()> {
    let options = build_rebuild_options()?;
    println!(
        "This demo starts {NODE_COUNT} server processes, loads {POINT_COUNT} products, sends \
         {SEARCHES_PER_SECOND} searches per second\nwith catalog writes, kills a node, and checks \
         every answer while its replicas are rebuilt.\nTransfers are capped at {} MiB/s per node \
         to make the rebuild visible. All data is temporary.\n",
        TRANSFER_BYTES_PER_SECOND >> 20
    );
    let report = run_scenario(&options.common, measure_rebuild(&options))?;
    let failed_request_count = report.get_failed_request_count();
    ensure!(
        failed_request_count == 0,
        "{failed_request_count} requests failed, expected 0"
    );
    println!("\nNo request failed, no read was stale, and no acknowledged write was lost.");
    Ok(())
}

fn build_rebuild_options() -> Result<RebuildOptions> {
    let command_line = format!(
        "rebuild --nodes={NODE_COUNT} --shards=10 --points={POINT_COUNT} --dimension=256 \
         --queries=1000 --search-rate={SEARCHES_PER_SECOND} --steady-duration=20s \
         --rebuild-delay=2s --rebuild-timeout=5m \
         --server-argument=--max-transfer-rate={TRANSFER_BYTES_PER_SECOND} --binary"
    );
    let arguments = command_line.split(' ').map(OsString::from);
    Ok(RebuildOptions::try_parse_from(
        arguments.chain([std::env::current_exe()?.into()]),
    )?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn demo_arguments_are_valid_benchmark_options() {
        super::build_rebuild_options().unwrap();
    }
}
