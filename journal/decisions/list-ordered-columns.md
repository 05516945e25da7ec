# Filter columns in list order

## Problem

A filter was applied in one of two ways. A bitset of all matches took time in proportion to the shard. A lazy test scored every code of
the probed lists first, so a filter of 6% cost more than no filter. After one deletion, every entry also cost a random read of the live rows.

## Design

Each segment, and each part of a [base](partitioned-postings.md), has one byte per entry and indexed field, and one bit for liveness.

- **Codes.** A field's dictionary has its 126 quantiles. Each has a code, and so has each gap between them. A code thus decides the equality with any
  key that 0.8% of the rows have, and a range for all entries but those in two gaps. A byte shuffle tests 32 codes against any set of codes.
- **Several values.** Plane `i` has the code of a row's `i`-th key. A column has up to eight planes, and omits those that under 1 in 128 entries need.
- **Changes.** A write sets one bit for each of the row's two entries. A background job copies the columns once 1 in 256 entries has changed.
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
