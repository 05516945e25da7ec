# An alias was reported as red while its former collection was deleted

**Found by** an independent, model-run test of the core.

**Symptom.** A description that overlapped an alias swap and the deletion of the old collection had `status: red`.

**Cause.** Every failure of the statistics read meant `red`, also the one that says that the collection is gone.

**Fix.** That failure resolves the name again. Only an unavailable or faulty shard means `red`; an overload is returned as such.

**Test.** `collection_that_is_deleted_during_its_description_is_not_red`, which failed before the fix.

**Cost.** A description can get status 429.
