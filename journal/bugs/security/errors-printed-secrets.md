# Errors of the command line printed misplaced secrets

**Found by** a model-run reading of the settings, and confirmed on a release build.

**Symptom.** `--api-key= KEY`, `"--api-key KEY"` as one argument, and an empty variable in `--api-key $KEY --cluster-secret SECRET`
wrote the secret to standard error, which a service manager logs. So did a refused URL with a password, and a secret of 30 digits without
quotes in the configuration file.

**Cause.** clap and toml quote the input that they refuse.

**Fix.** For all commands, an unexpected argument that is not shaped like a flag, an unknown subcommand without a similar name, and a refused
value with `@` appear as `<argument N>` or `<redacted>`. A number that is too large is reported by its line.

**Cost.** These errors no longer quote a harmless stray argument either.

**Limits.** A secret that is given as the value of another setting, or as a TOML key, is still printed.

**Tests.** `misplaced_secret_is_not_printed` and `unquoted_secret_is_neither_converted_nor_printed`.

## No input is quoted

Guessing which input looks like a secret missed values of other settings, TOML keys and `--api-keySECRET`. Every clap error now has the position
instead of the input, and an unknown key has its line. The causes needed the same: `humantime` quotes the letters after a leading digit, and the
errors about addresses and rack names quoted their values. `--join` refuses a value without a colon, which the log would repeat.
Paths are still printed, because an error about a file is of little use without its name.
