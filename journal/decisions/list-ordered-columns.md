# Filter columns in list order

## Problem

A filter was applied in one of two ways. A bitset of all matches took time in proportion to the shard. A lazy test scored every code of
the probed lists first, so a filter of 6% cost more than no filter. After one deletion, every entry also cost a random read of the live rows.

## Design

Each segment, and each part of a [base](partitioned-postings.md), has one byte per entry and indexed field, and one bit for liveness.

- **Codes.** A field's dictionary has its 126 quantiles. Each has a code, and so has each gap between them. A code thus decides the equality with any
  key that 0.8% of the rows have, and a range for all entries but those in two gaps. A byte shuffle tests 32 codes against any set of codes.
- **Several values.** Plane `i` has the code of a row's `i`-th key. A column has up to eight planes, and omits those that under 1 in 128 entries need.
- **Changes.** A write sets one bit for each of the row's two entries. A background job copies the columns once 1 in 256 entries has changed, or 1 in 2,048 if the last copy is 30 s old.
- **Exactness.** Changed and undecided entries are tested in the field indexes *before* they are queued. The scanner thus receives exactly the live matches,
  and no result depends on a dictionary, a merge or a missing column. `results_do_not_depend_on_merges_or_columns` checks that.

Columns are not stored. A replica encodes them after it opens, and tests every entry exactly until then.

## Options

| Option | Outcome |
| --- | --- |
| Test lossy matches and deletions only for the best candidates | Not built. The queue would differ between replicas, and with it the batches and the stop rule. Testing the undecided entries first costs under 1% of the entries per bound. |
| Copy-on-write leaves of 1 KiB, updated by each write | Not built. A prototype took 10 µs more per search for the dependent load, and a price update would copy four leaves and their branches. |
| Bits that views share, set in place | Chosen. A bit that a later write has set costs an older view one exact test, and changes no result. |
| List-ordered postings for tags and rare keys | Not built. They take 9.5 bytes per value against 2 for a plane, and need a second update path. A rare key shares its gap with 0.8% of the entries, and a very rare one is enumerated from the field index. |
| Columns for every shard size | Lost with 32 shards of 7,800 points: a filter of 6% took 662 µs against 475, and one of 1% 290 against 185. A run has two entries there. The planner now counts runs, and keeps bitsets for such shards. |

## Result

`measure_slice`, patched to probe a fixed number of lists. Cells are mean CPU µs for 200 and for 1,600 lists, before and after. The machine had a load of
40 to 130 on 32 CPUs, and equal runs differed by up to 2x. Both columns have the same recall. They include [partitioned postings](partitioned-postings.md),
whose own gain is about that of the first row.

| Filter | 25 million points, a million lists: before | After | Two shards of 2.5 million: before | After |
| --- | --- | --- | --- | --- |
| None | 1,132 and 6,473 | 201 and 1,263 | 332 and 2,194 | 313 and 1,635 |
| 35% | 1,196 and 5,752 | 233 and 1,349 | 454 and 2,277 | 248 and 1,241 |
| 6% | 1,153 and 5,941 | 81 and 441 | 539 and 2,837 | 94 and 467 |
| 1% | 969 and 1,967 | 70 and 285 | 330 and 918 | 92 and 347 |
| 0.1% | 6,767 and 11,263 | 68 and 457 | 762 and 1,261 | 64 and 358 |

The old code had one pass at the full size. Other cells are the better of two passes. Small collections ran with their own stop rule, both versions at
once on one CPU. Cells are the median of at least five means, before and after:

| Points | None | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| One shard of 200,000 | 242, 211 | 345, 220 | 321, 266 | 218, 222 | 90, 93 |
| 32 shards of 7,800 | 376, 361 | 802, 774 | 515, 540 | 249, 289 | 173, 176 |

**Roofline.** A list of that shard has about 69 entries. At 5.3 ns per cache line, they take 0.37 µs, against a measured 0.75 µs. A list under a filter
of 1% needs about four random lines, or 0.04 µs, against 0.12 µs.

## Wrong guesses

- **That a filter of 35% would cost half as much as none.** It costs the same per list. In a profile, a third of it was exact tests, whose three
  dependent loads per field did not overlap. They now run one condition at a time over a batch. With 0.3% of 2.5 million points changed, that took the
  filters of 35%, 1% and 0.1% from 404, 384 and 1,195 µs to 364, 289 and 572. The full size was not measured again.
- **That the flags were cheap.** Loading them for every word was 14% of a search by brand. One bit per word now tells whether it has a changed
  entry, and the flags are read only for those words and for possible matches. The gain was within the noise.
- **That simultaneous runs on two CPUs are comparable.** One CPU was up to 1.6 times as slow as the other for seconds at a time.
