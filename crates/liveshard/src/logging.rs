//! The server's log on standard error. A log that cannot be written never stops the node.

use std::{
    io::{self, Write},
    sync::{
        Mutex,
        mpsc::{self, Receiver, SyncSender},
    },
    time::Duration,
};

use anyhow::Result;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// How long the emitter of a record waits for its write, unless an earlier one is still unwritten.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_QUEUED_RECORD_COUNT: usize = 1024;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn install_logger(format: LogFormat) -> Result<()> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env()?;
    let writer = LossyLog::start(format, io::stderr())?;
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

/// Drops the records that its output does not accept, and logs their number once it recovers. A
/// separate thread writes them, because a write to a regular file cannot have a timeout.
struct LossyLog {
    /// Each record, with the number of those that were dropped just before it.
    records: SyncSender<(u64, Vec<u8>)>,
    completions: Receiver<()>,
    queued_count: usize,
    dropped_count: u64,
}

impl LossyLog {
    fn start(format: LogFormat, mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (records, queue) = mpsc::sync_channel::<(u64, Vec<u8>)>(MAX_QUEUED_RECORD_COUNT);
        let (completion_sender, completions) = mpsc::channel();
        let write_records = move || {
            let mut lost_count = 0;
            for (dropped_count, record) in queue {
                lost_count += dropped_count;
                let content = [format_loss_notice(format, lost_count).as_bytes(), &record].concat();
                lost_count = output.write_all(&content).map_or(lost_count + 1, |()| 0);
                let _ = completion_sender.send(());
            }
        };
        std::thread::Builder::new()
            .name("log".into())
            .spawn(write_records)?;
        Ok(Self {
            records,
            completions,
            queued_count: 0,
            dropped_count: 0,
        })
    }
}

fn format_loss_notice(format: LogFormat, lost_count: u64) -> String {
    let message = format!("{lost_count} log records could not be written");
    match format {
        _ if lost_count == 0 => String::new(),
        LogFormat::Text => format!("WARN {message}\n"),
        LogFormat::Json => format!("{{\"level\":\"WARN\",\"message\":\"{message}\"}}\n"),
    }
}

impl Write for LossyLog {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.queued_count -= self.completions.try_iter().count();
        if self
            .records
            .try_send((self.dropped_count, record.to_vec()))
            .is_err()
        {
            self.dropped_count += 1;
            return Ok(record.len());
        }
        self.dropped_count = 0;
        // Without the wait, the last records before an abort or an `exec` would be lost.
        if self.queued_count > 0 || self.completions.recv_timeout(WRITE_TIMEOUT).is_err() {
            self.queued_count += 1;
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn blocked_output_drops_records_and_reports_their_number() -> io::Result<()> {
        const RECORD_COUNT: usize = 3 * MAX_QUEUED_RECORD_COUNT;
        let (reader, writer) = io::pipe()?;
        let mut log = LossyLog::start(LogFormat::Text, writer)?;
        let record = "x".repeat(1000) + "\n";
        for _ in 0..RECORD_COUNT {
            log.write_all(record.as_bytes())?;
        }
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        let mut written_count = lines.by_ref().take(2 * MAX_QUEUED_RECORD_COUNT / 3).count();
        log.write_all(record.as_bytes())?;
        drop(log);
        let mut lost_count = 0;
        for line in lines {
            match line.split(' ').nth(1) {
                Some(count) => lost_count += count.parse::<usize>().unwrap(),
                None => written_count += 1,
            }
        }
        assert!(lost_count > 0);
        assert_eq!(written_count + lost_count, RECORD_COUNT + 1);
        Ok(())
    }
}
