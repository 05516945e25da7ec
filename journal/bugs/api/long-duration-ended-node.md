# A very long `--header-timeout` ended the node

**Found by** a model-run reading of the settings, and confirmed on a release build.

**Symptom.** With `--header-timeout=18446744073709551615s`, the first HTTP connection ended the node with
`overflow when adding duration to instant`.

**Cause.** hyper adds the timeout to the current `Instant`.

**Fix.** All durations of `serve` share a parser that reduces them to 100 years. A refusal would have stopped nodes that use a
longer `--rebuild-delay` to mean "never".

**Not affected.** Three nodes ran without a panic with the largest value of each of the four other durations and the four
counts and sizes. Zero was either refused at the start or worked.

**Test.** `node_serves_with_the_longest_durations`. The fix has no cost.
