//! Makes each flag of `serve` also an environment variable and a key of the configuration file.
//! A flag overrides the environment, which overrides the file.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{
    Arg, ArgAction, ArgMatches, Command, Parser,
    builder::BoolishValueParser,
    error::{ContextKind, ContextValue, ErrorKind},
    parser::ValueSource,
};
use liveshard_model::trim_setting;
use toml::{Table, Value, de::DeTable};

const SUBCOMMAND_NAME: &str = "serve";
const CONFIG_FLAG: &str = "config";

/// Like `Parser::parse`, with the settings of the environment and the configuration file.
/// Call it before the process starts a thread, because it changes the environment.
pub fn parse_command<T: Parser>() -> Result<T> {
    trim_environment();
    let command = T::command().mut_subcommand(SUBCOMMAND_NAME, |serve| {
        let config = Arg::new(CONFIG_FLAG)
            .long(CONFIG_FLAG)
            .value_name("FILE")
            .value_parser(clap::value_parser!(PathBuf))
            .help_heading(None)
            .help(
                "TOML file with any of these settings, such as data_dir = \"/var/lib/liveshard\"",
            );
        serve.arg(config).mut_args(bind_environment_variable)
    });
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    trim_arguments(&mut arguments);
    let argument_count = arguments.len();
    // The file may hold required settings, so errors are reported only by the second pass.
    let first_pass = command.clone().ignore_errors(true);
    if let Ok(matches) = first_pass.try_get_matches_from(&arguments)
        && let Some(matches) = matches.subcommand_matches(SUBCOMMAND_NAME)
        && let Some(path) = matches.get_one::<PathBuf>(CONFIG_FLAG)
    {
        let serve = command
            .find_subcommand(SUBCOMMAND_NAME)
            .expect("the subcommand matched");
        let flags = read_flags(path, serve, matches)
            .with_context(|| format!("cannot load --config {}", path.display()))?;
        // Appending lets the second pass report an invalid flag before any of its consequences.
        arguments.extend(flags.into_iter().map(OsString::from));
    }
    let matches = (command.try_get_matches_from(&arguments))
        .unwrap_or_else(|error| redact_error(error, &arguments[..argument_count]).exit());
    Ok(T::from_arg_matches(&matches)?)
}

/// Replaces the quoted input, which may be a misplaced secret, with its position in `arguments`.
fn redact_error(mut error: clap::Error, arguments: &[OsString]) -> clap::Error {
    let context_kind = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        _ => ContextKind::InvalidValue,
    };
    if let Some(ContextValue::String(text)) = error.get(context_kind)
        && !text.is_empty()
    {
        let has_text = |argument: &OsString| {
            let argument = argument.to_string_lossy();
            argument == **text
                || (argument.split_once('='))
                    .is_some_and(|(flag, value)| flag == text || value == text)
        };
        let replacement = match arguments.iter().rposition(has_text) {
            Some(index) => format!("<argument {index}>"),
            None => "<redacted>".to_owned(),
        };
        error.insert(context_kind, ContextValue::String(replacement));
        error.remove(ContextKind::Suggested);
    }
    error
}

/// `name` is a flag or an environment variable.
fn is_secret_setting(name: &str) -> bool {
    let name = name.to_lowercase().replace('_', "-");
    name.ends_with("api-key") || name.ends_with("-secret")
}

/// `name` is a flag or an environment variable. A secret is never changed, because
/// `validate_secret` reports its faults. Neither is an existing path, which may hold data.
fn trim_value<'a>(name: &str, value: &'a str) -> &'a str {
    let path = Path::new(value.strip_prefix("file://").unwrap_or(value));
    match trim_setting(value) {
        trimmed if trimmed != value && !is_secret_setting(name) && !path.exists() => trimmed,
        _ => value,
    }
}

#[allow(
    unsafe_code,
    reason = "clap and object_store read the environment themselves"
)]
fn trim_environment() {
    for (name, value) in std::env::vars_os() {
        // The first name in an environment file includes the byte order mark.
        if let (Some(name), Some(value)) = (name.to_str().map(trim_setting), value.to_str())
            && (name.starts_with("LIVESHARD_") || name.starts_with("AWS_"))
        {
            // SAFETY: The process has only one thread.
            unsafe { std::env::set_var(name, trim_value(name, value)) };
        }
    }
}

/// Other subcommands take collection names, in which white space is significant.
fn trim_arguments(arguments: &mut [OsString]) {
    if arguments
        .get(1)
        .and_then(|name| name.to_str())
        .map(trim_setting)
        != Some(SUBCOMMAND_NAME)
    {
        return;
    }
    let mut previous = String::new();
    for argument in &mut arguments[1..] {
        let Some(text) = argument.to_str() else {
            continue;
        };
        let is_value = previous.starts_with("--") && !previous.contains('=');
        let text = match text.split_once('=') {
            Some((flag, value)) if flag.starts_with("--") => {
                format!("{flag}={}", trim_value(flag, value))
            }
            _ => trim_value(if is_value { &previous } else { "" }, text).to_owned(),
        };
        (*argument, previous) = (text.clone().into(), text);
    }
}

fn bind_environment_variable(argument: Arg) -> Arg {
    let flag = argument.get_long().expect("every setting has a flag");
    let variable = format!("LIVESHARD_{}", flag.to_uppercase().replace('-', "_"));
    let argument = argument.env(variable).hide_env_values(true);
    match argument.get_action() {
        ArgAction::SetTrue => argument.value_parser(BoolishValueParser::new()),
        _ => argument,
    }
}

/// Returns the file's settings as flags, except those that `matches` already has.
fn read_flags(path: &Path, serve: &Command, matches: &ArgMatches) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(path)?;
    let get_line_number = |offset| {
        1 + (text.bytes().take(offset))
            .filter(|&byte| byte == b'\n')
            .count()
    };
    // The error's `Display` quotes the line, which may hold a secret.
    let table = text.parse::<Table>().map_err(|error| {
        let line_number = get_line_number(error.span().unwrap_or_default().start);
        let message = match error.message() {
            // This message quotes the number.
            text if text.starts_with("invalid type: integer") => {
                "the number is too large; write a secret in quotes"
            }
            text => text,
        };
        anyhow!("invalid TOML in line {line_number}: {message}")
    })?;
    let source_table = DeTable::parse(&text).expect("the text is valid TOML");
    let mut flags = Vec::new();
    for (key, value) in table {
        let flag = key.replace('_', "-");
        let argument = serve
            .get_arguments()
            .find(|argument| argument.get_long() == Some(&flag) && flag != CONFIG_FLAG)
            .with_context(|| {
                let (source_key, _) = (source_table.get_ref().get_key_value(key.as_str()))
                    .expect("both tables have the same keys");
                let line_number = get_line_number(source_key.span().start);
                format!("unknown setting in line {line_number}; expected a top-level key named like a flag in `liveshard serve --help`")
            })?;
        let converted = convert_setting(&flag, argument.get_action(), &value)
            .with_context(|| format!("invalid setting `{key}`"))?;
        if is_secret_setting(&flag) && !value.is_str() {
            let source_text = &text[source_table.get_ref()[key.as_str()].span()];
            ensure!(
                converted == [format!("--{flag}={source_text}")],
                "invalid setting `{key}`: TOML reads it as a number with another spelling; write it in quotes"
            );
        }
        let source = matches.value_source(argument.get_id().as_str());
        if source.is_none_or(|source| source == ValueSource::DefaultValue) {
            flags.extend(converted);
        }
    }
    Ok(flags)
}

fn convert_setting(flag: &str, action: &ArgAction, value: &Value) -> Result<Vec<String>> {
    let convert_scalar = |value: &Value| match value {
        Value::String(text) => Ok(format!("--{flag}={}", trim_value(flag, text))),
        Value::Integer(number) => Ok(format!("--{flag}={number}")),
        Value::Float(number) => Ok(format!("--{flag}={number}")),
        Value::Boolean(is_set) => Ok(format!("--{flag}={is_set}")),
        _ => bail!(
            "expected a string or a number, got type {}",
            value.type_str()
        ),
    };
    match (action, value) {
        (ArgAction::SetTrue, Value::Boolean(true)) => Ok(vec![format!("--{flag}")]),
        (ArgAction::SetTrue, Value::Boolean(false)) => Ok(Vec::new()),
        (ArgAction::SetTrue, _) => bail!("expected true or false, got type {}", value.type_str()),
        (ArgAction::Append, Value::Array(values)) => values.iter().map(convert_scalar).collect(),
        _ => Ok(vec![convert_scalar(value)?]),
    }
}
