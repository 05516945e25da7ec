//! Tables, JSON and progress on a terminal.

use std::{
    io::Write,
    time::{Duration, Instant},
};

use anyhow::Result;
use comfy_table::{Table, presets::NOTHING};
use indicatif::{HumanBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use serde::Serialize;

/// The interval between progress lines if standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Escapes control and formatting characters, so that a name from a user cannot control the
/// terminal or imitate another line.
pub fn escape_text(text: &str) -> String {
    text.escape_debug()
        .to_string()
        .replace("\\\"", "\"")
        .replace("\\'", "'")
}

pub fn format_bytes(byte_count: u64) -> String {
    HumanBytes(byte_count).to_string()
}

/// Escapes every cell.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(NOTHING).set_header(header);
    table.add_rows(
        rows.into_iter()
            .map(|row| row.map(|cell| escape_text(&cell))),
    );
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

#[derive(Clone, Copy, clap::Args)]
pub struct OutputOptions {
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

impl OutputOptions {
    /// Prints `result` as JSON, or else `text`, in which the caller has escaped all names.
    pub fn print_result(self, result: &impl Serialize, text: String) -> Result<()> {
        let output = if self.json {
            format_json(result)?
        } else {
            text
        };
        Ok(writeln!(std::io::stdout(), "{output}")?)
    }
}

/// `serde_json` leaves the control characters from U+007F on unescaped.
fn format_json(value: &impl Serialize) -> Result<String> {
    let mut output = String::new();
    for character in serde_json::to_string_pretty(value)?.chars() {
        match character {
            '\u{7f}'..='\u{9f}' => output += &format!("\\u{:04x}", u32::from(character)),
            _ => output.push(character),
        }
    }
    Ok(output)
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped_and_other_text_is_unchanged() {
        assert_eq!(
            escape_text("a\x1b[2J\n\u{9b}\u{202e}"),
            r"a\u{1b}[2J\n\u{9b}\u{202e}"
        );
        assert_eq!(escape_text("商品 \"l'été\""), "商品 \"l'été\"");
        assert_eq!(format_json(&"\x1b\u{9b}é").unwrap(), r#""\u001b\u009bé""#);
    }
}
