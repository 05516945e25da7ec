//! Log output with virtual timestamps.

use std::{cell::Cell, fmt};

use tokio::time::Instant;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

thread_local! {
    /// When the simulation of this thread started.
    static START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Logs nothing unless `RUST_LOG` is set.
pub(crate) fn initialize_logging(start_time: Instant) {
    START_TIME.set(Some(start_time));
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        // Fails if an earlier simulation of this process has installed the subscriber.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_timer(write_virtual_time as fn(&mut Writer<'_>) -> fmt::Result)
            .with_ansi(false)
            .with_test_writer()
            .try_init();
    }
}

fn write_virtual_time(writer: &mut Writer<'_>) -> fmt::Result {
    let elapsed = START_TIME
        .get()
        .map(|time| time.elapsed())
        .unwrap_or_default();
    write!(writer, "{:8.3}", elapsed.as_secs_f64())
}
