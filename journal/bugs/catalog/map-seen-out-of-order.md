# A waiter saw an older map after a newer one

**Found by** independent, model-run tests of extreme requests and of backups.

**Symptom.** On a healthy cluster, 1 of 63 restores got 504 after 5 ms and then completed. 4 of 2,880 drops of a replica got
"was aborted" and then completed.

**Cause.** A map was published in two steps: for loads, and then for subscribers. Between them a request could load the version of its own
command, and then borrow the one before it, in which "the restore is not running" is true as well.

**Fix.** Both steps happen under the subscribers' lock. Skipping older maps in `wait_for_map`, as the reports suggested, would have left
the same gap for every direct subscriber. Loads still take no lock, so it costs nothing.

**Test.** `subscription_is_never_older_than_a_loaded_map` races two threads, and failed without the fix. The simulator has one thread, and
could never have shown this.
