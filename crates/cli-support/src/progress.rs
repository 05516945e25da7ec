//! The progress of commands, with the rate and the time left.

use std::time::{Duration, Instant};

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressStyle};

use crate::terminal::format_bytes;

/// The interval between progress lines if standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub enum Unit {
    Bytes,
    Points,
}

impl Unit {
    fn format_amount(self, amount: u64) -> String {
        match self {
            Self::Bytes => format_bytes(amount),
            Self::Points => format!("{} points", HumanCount(amount)),
        }
    }
}

/// A progress bar on standard error, or periodic lines if that is not a terminal.
pub struct Progress {
    bar: ProgressBar,
    unit: Unit,
    log_time: Instant,
}

impl Progress {
    pub fn new(unit: Unit) -> Self {
        let style = ProgressStyle::with_template("{bar:24} {msg}").expect("the template is valid");
        Self {
            bar: ProgressBar::no_length().with_style(style),
            unit,
            log_time: Instant::now(),
        }
    }

    /// `details` follow the figures. The caller has escaped all names in them.
    pub fn show_progress(&mut self, done_amount: u64, total_amount: u64, details: &str) {
        let is_first_update = self.bar.length().is_none();
        self.bar.set_length(total_amount);
        self.bar.set_position(done_amount);
        if is_first_update {
            // Work that was done before the command started says nothing about the rate.
            self.bar.reset_eta();
        }
        let rate = self.bar.per_sec() as u64;
        let time_left = match rate {
            0 => "unknown time".to_owned(),
            _ => HumanDuration(self.bar.eta()).to_string(),
        };
        let [done, total, rate] =
            [done_amount, total_amount, rate].map(|amount| self.unit.format_amount(amount));
        let message = format!("{done} of {total}, {rate}/s, {time_left} left{details}");
        if self.bar.is_hidden() && self.log_time.elapsed() >= LOG_INTERVAL {
            self.log_time = Instant::now();
            eprintln!("{message}");
        }
        self.bar.set_message(message);
    }
}
