//! Runs many nodes on one thread with a virtual clock, simulated disks and a simulated network.
//! The same seed reproduces the same execution.
//!
//! ```
//! use std::path::Path;
//!
//! liveshard_simulator::run_simulation(7, async |simulation| {
//!     let node = simulation.add_node("a");
//!     let path = Path::new("file");
//!     let runtime = node.get_runtime();
//!     runtime.get_disk().write_atomically(path, "content".into()).await.unwrap();
//!     node.cut_power();
//!     let runtime = node.restart_process();
//!     assert_eq!(runtime.get_disk().read_file(path).await.unwrap(), "content");
//! });
//! ```
//!
//! The clock advances only when every task is waiting, in steps of at least one millisecond.

mod disk;
mod environment;
mod network;
mod node;
mod process;
mod simulation;
mod volatile_file;

pub use disk::{DiskImage, DiskOperation, SimulatedDisk};
pub use network::SimulatedNetwork;
pub use node::SimulatedNode;
pub use simulation::{Simulation, run_simulation, run_simulation_with_timeout, wait_until};
