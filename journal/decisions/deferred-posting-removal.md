# A deletion under a text index failed all searches of its collection

**Found by** an independent, model-run test of suspected bugs.

**Symptom.** Deleting 15,000 documents under a prefix index took 60 s, and five consecutive searches got 503.

**Cause.** The entry removed every posting of its rows, and reads wait for every committed entry.

**Fix.** Beyond an estimated 100 ms of indexing, an entry leaves a text index's former postings in place and marks their rows. Filters
test a marked row against its current keys. A background job, or the row's next change, removes the postings.

**Cost.** Until then they take memory and inflate estimates. Files hold only current keys, so no format changed. Adding postings is not deferred.

**Test.** `large_write_leaves_text_postings_to_a_background_job`.
