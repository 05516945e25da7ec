//! Tests of the log on a simulated disk.

mod crashes;
mod mirrors;
mod relocation;
mod salvage;
mod scenarios;
mod summary;

use liveshard_simulator::SimulatedNode;
use liveshard_wal::{Wal, WalError, WalOptions};

/// Small enough that a few commits rotate and recycle files.
const OPTIONS: WalOptions = WalOptions {
    min_file_bytes: 16 << 10,
    max_file_bytes: 64 << 10,
    target_total_bytes: 512 << 10,
};

async fn open_wal(node: &SimulatedNode) -> Result<Wal, WalError> {
    Wal::open(&node.restart_process(), OPTIONS).await
}
