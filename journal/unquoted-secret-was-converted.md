# A secret without quotes became another secret

**Found by** a model-run test of [malformed configuration lines](errors-printed-secrets.md).

**Symptom.** The node accepted `api_key = 0x1F` and `api_key = 1e5`, which set the keys `31` and `100000`. `api_key = false` set the key `false`.

**Cause.** Every TOML scalar was formatted as the value of a flag.

**Fix.** A secret must be a string, and the error says so.

**Cost.** A file with a decimal API key without quotes used to work, and now stops the start.

**Test.** `unquoted_secret_is_neither_converted_nor_printed`.
