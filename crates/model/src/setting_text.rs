//! Removes the characters that a setting gets from the file in which it was saved.

/// Removes surrounding white space, line endings, byte order marks and zero-width spaces.
pub fn trim_setting(text: &str) -> &str {
    text.trim_matches(|character: char| {
        character.is_whitespace() || matches!(character, '\u{feff}' | '\u{200b}')
    })
}

/// Also removes quotes, which `docker run --env-file` keeps. Names with equal results are one rack.
pub fn normalize_rack_name(name: &str) -> &str {
    trim_setting(trim_setting(name).trim_matches(['"', '\'']))
}
