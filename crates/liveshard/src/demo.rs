//! `liveshard demo`: a node failure under load, at a size that fits two cores.

use anyhow::Result;
use clap::Parser;
use liveshard_load_generator::demo::{DemoOptions, measure_node_kill};
use liveshard_load_generator::run::block_until_signal;
use liveshard_local_cluster::LiveshardLauncher;

const NODE_COUNT: usize = 5;
const POINT_COUNT: usize = 100_000;
const SEARCHES_PER_SECOND: usize = 200;
/// Without a cap, these small replicas would be rebuilt too quickly to watch.
const TRANSFER_BYTES_PER_SECOND: usize = 1 << 20;

pub fn run_demo() -> Result<()> {
    let options = build_demo_options()?;
    println!(
        "This demo starts {NODE_COUNT} server processes, loads {POINT_COUNT} products, sends \
         {SEARCHES_PER_SECOND} searches per second\nwith catalog writes, kills a node, and checks \
         every answer while its replicas are rebuilt.\nTransfers are capped at {} MiB/s per node \
         to make the rebuild visible. All data is temporary.\n",
        TRANSFER_BYTES_PER_SECOND >> 20
    );
    let launcher = LiveshardLauncher {
        binary_path: std::env::current_exe()?,
        extra_arguments: vec![
            "--rebuild-delay=2s".into(),
            format!("--max-transfer-rate={TRANSFER_BYTES_PER_SECOND}"),
        ],
    };
    let report = block_until_signal(measure_node_kill(launcher, &options))?;
    println!("\n{report}");
    report.check_success()?;
    println!("\nNo request failed, no read was stale, and no acknowledged write was lost.");
    Ok(())
}

fn build_demo_options() -> Result<DemoOptions> {
    let command_line = format!(
        "demo --nodes={NODE_COUNT} --shards=10 --points={POINT_COUNT} --dimension=256 \
         --queries=1000 --search-rate={SEARCHES_PER_SECOND} --steady-duration=20s"
    );
    Ok(DemoOptions::try_parse_from(command_line.split(' '))?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn demo_arguments_are_valid_options() {
        super::build_demo_options().unwrap();
    }
}
