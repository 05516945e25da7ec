# A bad sector or a damaged header made an intact WAL unusable

**Found by** an independent, model-run check of WAL damage.

**Symptom.** The node did not start, so its only replicas stayed unserved, although no needed entry was damaged.

**Cause.** Recovery read each file with one request, and took the salt only from its header.

**Fix.** Recovery bisects a failed read, and treats up to 64 unreadable blocks like damaged ones. One that can hold the newest batch
remains an error, because it is no torn write. With a summary, the salt of a damaged header comes from the first batch.
Another header must be intact: it confirms the format version, and the tests of a corrupt WAL, which damage all headers, stay unchanged.

**Cost.** A start waits 10 s for each file with a bad sector. Damage to a retained entry still makes the whole WAL corrupt.

**Test.** `unreadable_block_or_damaged_file_header_is_an_error_only_if_an_entry_may_be_lost` fails without the fix.
