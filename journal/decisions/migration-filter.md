# A migration pass with a filter

**Problem.** Writes paused for one comparison of all points: 16 s for 300,000, and so about 30 hours for 2 billion.

**Difficulty.** A pass must not revert another client's write in the target. It proved that with a checksum of all points, which a short pass cannot compute.

| Option | Assessment |
| --- | --- |
| Skip the check | A filtered pass that is repeated after the cutover would overwrite newer writes. |
| A checksum that the server maintains | Not built. Every write of every collection would pay for it. |
| Keep the [lock](migration-lock.md) between passes | Chosen. A successful full pass records its token. A filtered pass replaces only a lock with a recorded token, in one command of the map. |

**Deletions.** No filter selects a deleted point. Once the matches are copied, the target has every id of the source, so equal counts rule out a deletion.
Otherwise all ids are listed. A missing point that the filter does not select is not copied: the pass fails, or a repetition would hide that its filter is too narrow.

**Wrong guess.** The first version recorded the token of any full pass that reached its end. After one that then failed for a stale source, a filtered
pass succeeded without the missed writes. Test: `full_pass_of_a_stale_source_allows_no_filter`.

**Time.** Qdrant 1.18.3 and one node shared four CPUs of a busy machine, with 300,000 points of 384 dimensions. Each figure is one run.

| Pass | Seconds |
| --- | --- |
| First copy | 26.9 |
| `--update` without changes | 16.1 |
| `--filter`, 1,000 changes | 0.7 |
| `--filter`, the same 1,000 matches and two deletions | 1.1 |
| `--verify` afterwards, which passed | 18.2 |

**Remaining.** Batches are compared concurrently, but one scroll lists their ids. At this rate, the list of 2 billion ids takes about an hour, so deletions must wait during the pause.

## The last pass

**Wrong guess.** "Once the matches are copied, the target has every id of the source" assumes the filter that it was meant to check. An unselected
insertion [hid a deletion](../bugs/migration/filtered-pass-unlocked-an-unequal-copy.md).

Two sources that differ only in one unselected point give the same answer to every request that does not read that point. Qdrant offers neither a checksum
nor a change feed, so no pass can prove equality without reading all points. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Always list the ids | Finds insertions and deletions, but no changed point. |
| Compare a random sample | Finds a filter that misses a large share, but not one slow writer. |
| Unlock at once, and then compare the paused source with the target's checksum | Keeps the pause short, but reports the loss when the application already writes, and cannot name the points. |
| Refuse `--filter` without `--keep-lock` | Fails the documented last step in the middle of a pause. |
| **A pass that unlocks compares all points** | Its success means an equal copy. It costs what `--update` without changes does, 16.1 s instead of 0.7 s above, and says so at its start. An operator who trusts the filter keeps the lock, and releases it with `--unlock --accept-data-loss`. |
