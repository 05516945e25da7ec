# A Manhattan search for one result stopped too early

**Found by** a model's measurements in [vector-error-bounds.md](../../decisions/vector-error-bounds.md), which gave a recall@1 of 0.94 under a stale codebook.

**Symptom.** With 300 queries instead of 50, `recall_holds_for_copies_of_anisotropic_vectors` had a recall@1 of 0.937.

**Causes.** Limits below 5 were tested like 5, on too few vectors. A search also stopped when a deeper round added no
distinct vector, although the previous round may already have returned more candidates than the new depth.

**Fix.** Limits below 10 are searched like 10, and cost as much. The second rule needs a depth of twice the previous
candidates. The two changes were measured only together: the four tests of `manhattan.rs` have a recall@1 of 0.997 or more.
