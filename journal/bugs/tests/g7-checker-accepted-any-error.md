# The G7 checker accepted any error

**Found by** a model's comparison of the checkers with the guarantees.

**How it showed.** It did not. G7 promises 503 within about 2 s, but the random simulation failed only if the minority acknowledged a
write. A 504 or a missing response passed, and the history then allowed that write to take effect.

**Fix.** Each of those writes must end in `Error::Unavailable` within 2.6 s of the split. The history records that as a refusal, so a later
read of the write fails the run. A node that stops is exempt, and so is one that a pending change makes the majority. A paused one
is exempt from the time limit only.

**Test.** Seeds 0 to 1,399 pass this check. Seed 851 fails that of G3, [as before](../search/search-saw-part-of-a-write.md).

**Cost.** None.
