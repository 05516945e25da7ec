# A secret without quotes became another secret

**Found by** a model-run test of [malformed configuration lines](errors-printed-secrets.md).

**Symptom.** The node accepted `api_key = 0x1F` and `api_key = 1e5`, which set the keys `31` and `100000`.

**Cause.** Every TOML scalar was formatted as the value of a flag.

**Fix.** A secret without quotes is refused if the conversion would change its text.

**Failed attempt.** The first fix required quotes around every secret, which stopped working files of release 0.2.0 with a decimal key.

**Cost.** A node whose clients use the converted key does not start until that key is written in quotes.

**Tests.** `unquoted_secret_is_neither_converted_nor_printed` and `unquoted_secret_that_keeps_its_spelling_is_accepted`.
