# A filtered pass unlocked an unequal copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A writer with a slow clock changed one point and added another, and a third was deleted. The last pass exited with 0, unlocked
the target and claimed to have copied the deletions. All three points differed.

**Cause.** The pass compared only the matches, and the ids only if the counts differed. The unselected insertion and the deletion cancelled out.

**Fix.** A pass that unlocks the target compares all points, whatever its filter. One with `--keep-lock` no longer claims the deletions.
[The decision](../../decisions/migration-filter.md#the-last-pass) has the options.

**Test.** `pass_that_unlocks_copies_the_changes_that_its_filter_misses`, which fails with release 0.4.0.

**Cost.** That pass reads all points once. A short pause now ends with `--keep-lock` and an explicit `--unlock`.

**The plain `--unlock`** then still gave up those changes with exit status 0. It now fails after a filtered pass, until a pass has compared all points or the operator adds
`--accept-data-loss`. Test: `unlock_after_a_filtered_pass_needs_consent_or_a_comparison_of_all_points`.

**Not fixable.** With that flag, the changes are lost: no pass [can find them](../../decisions/migration-filter.md#the-last-pass) without reading all points.
