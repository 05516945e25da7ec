# Under a prefix tokenizer, a phrase matched and deleted too many points

**Found by** an independent, model-run comparison of answers with Qdrant.

**Symptom.** A delete by the phrase "car seat" also removed "cardboard seating".

**Cause.** Every word of the phrase was compared as a prefix. Qdrant expands both texts to all their prefixes and
searches one sequence in the other, so only the last word can be incomplete. `tools/compare_filters.py` had no text
that distinguishes the rules.

**Fix.** All tokens but the last must be equal. Replicas evaluate logged filters, so the old rule keeps its variant,
as `TextMode::PhraseV1`, and coordinators send the new one from cluster version 3. Older nodes cannot decode it, and
their predicates cannot express it. Below that version, reads therefore keep the old rule on all shards, and a write
by a phrase for which the rules differ is refused.

**Tests.** `crates/model/tests/phrases.rs`; the tests of the new rule and of the refusal failed before the fix. The
comparison with Qdrant has five more texts.

**Cost.** Such writes get status 400 during an upgrade. A coordinator of an earlier release still executes them.
