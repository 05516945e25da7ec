//! The results of commands as tables or JSON.

use std::io::Write;

use anyhow::Result;
use comfy_table::{Table, presets::NOTHING};
use indicatif::HumanBytes;
use serde::Serialize;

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
