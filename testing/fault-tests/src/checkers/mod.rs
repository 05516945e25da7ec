//! The checkers that need more than a client history. Each panics with the id of its guarantee.
//!
//! | Guarantee | Checker |
//! | --- | --- |
//! | G1 | The history, [`LogMonitor`], and the equality of replicas |
//! | G2 | The history, also across alias swaps and recreated collections |
//! | G3, G4 | [`check_transfer_isolation`] |
//! | G5, G8 | [`LogMonitor`] |
//! | G6 | Convergence: every transfer ends and leaves no file |
//! | G7 | [`check_minority_refuses_writes`] |
//! | G9 | The history: scrolls, exact searches and counts cover every key once |

mod isolation;
mod log_monitor;
mod minority;
mod reboot;
mod service;

pub use isolation::check_transfer_isolation;
pub use log_monitor::LogMonitor;
pub use minority::check_minority_refuses_writes;
pub use reboot::{REBOOT_TIMEOUT, check_reboot_beside_dead_host, check_service_returns};
pub use service::check_service;
