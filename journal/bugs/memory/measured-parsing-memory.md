# Steps with large texts ran one at a time

**Found by** an independent, model-run check of [node-wide-working-memory.md](../../decisions/node-wide-working-memory.md).

**Symptom.** Setting 3 MB of indexed text on 128 points took 59 s instead of 14 to 21, and searches failed meanwhile.

**Cause.** A step reserved 64 times its largest payload, which only very many small values need.

**Fix.** A payload of 16 KiB or more is measured by its values. A step that reads stored payloads first assumes a factor of 4,
and starts again with a larger reservation if that was too low.

**Cost.** Such a step is evaluated once more. A point with several operations under a filter still counts 64 times.

**Test.** `steps_with_long_texts_run_concurrently_unlike_those_with_many_values`.
