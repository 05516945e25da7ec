# A rejoin discarded SIGTERM

**Found by** an independent, model-run test with random faults.

**How it showed.** A node that detected its old disk during `shutdown_delay` executed itself again, became ready and never exited.

**Cause.** The signal was recorded only in the state of a future, which the rejoin dropped.

**Fix.** After a signal, a rejoin exits with 0. The new identity is already stored, so the next start completes it.

**Test.** `tests/known_issues/histories/rejoin_discards_sigterm.py`, on real processes.

**Cost.** None. A signal in the instant between that decision and the `exec` is still lost.
