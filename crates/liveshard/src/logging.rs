//! The server's log on standard error. A log that cannot be written never stops the node.

use std::{
    io::{self, Write},
    sync::Mutex,
};

use anyhow::Result;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
    pipe::PIPE_BUF,
};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// How long a record waits for the reader of a full pipe, unless the previous one was dropped.
const WRITE_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn install_logger(format: LogFormat) -> Result<()> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env()?;
    let writer = LossyStderr {
        format,
        dropped_count: 0,
    };
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(Mutex::new(writer));
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder
            .json()
            .flatten_event(true)
            .with_span_list(false)
            .init(),
    }
    Ok(())
}

/// Drops the records that standard error does not accept, and logs their number once it recovers.
struct LossyStderr {
    format: LogFormat,
    dropped_count: u64,
}

impl LossyStderr {
    fn write_record(&mut self, record: &[u8]) -> io::Result<()> {
        if self.dropped_count > 0 {
            let message = format!("{} log records could not be written", self.dropped_count);
            let notice = match self.format {
                LogFormat::Text => format!("WARN {message}\n"),
                LogFormat::Json => format!("{{\"level\":\"WARN\",\"message\":\"{message}\"}}\n"),
            };
            write_with_timeout(notice.as_bytes(), &Timespec::default())?;
            self.dropped_count = 0;
        }
        write_with_timeout(record, &WRITE_TIMEOUT)
    }
}

impl Write for LossyStderr {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        if self.write_record(record).is_err() {
            self.dropped_count += 1;
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// `O_NONBLOCK` would also affect the other processes that share standard error.
fn write_with_timeout(content: &[u8], timeout: &Timespec) -> io::Result<()> {
    let mut stderr = io::stderr();
    // A writable pipe accepts `PIPE_BUF` bytes without blocking.
    for chunk in content.chunks(PIPE_BUF) {
        let mut descriptors = [PollFd::new(&stderr, PollFlags::OUT)];
        if retry_on_intr(|| poll(&mut descriptors, Some(timeout)))? == 0 {
            return Err(io::ErrorKind::TimedOut.into());
        }
        stderr.write_all(chunk)?;
    }
    Ok(())
}
