# The duration of CI

CI took 2,127 s: five compilations ran in series, and each of three test jobs had a third of the CPUs.

The builds now overlap, and nextest runs all Rust tests from one queue, the longest first. Simulated tests have idle priority,
so that tests with real timeouts get the CPUs.

| Run, on 32 CPUs | Rust tests | Time |
| --- | --- | --- |
| A fresh machine; two tests failed | 1,369 | 687 s, of which the tests took 380 s |
| Cached builds, beside other work; all passed, with 210 Python tests, 12 browser tests and 53 scripts | 1,519 | 692 s, of which the tests took 550 s |

One test, `under_a_memory_limit_each_request_succeeds_or_is_refused_with_its_limit`, takes 372 s and so bounds the test phase. On 2 CPUs of a minimal
Debian 12, an ordinary user's `tools/run-tests` took 1,493 s for 1,348 Rust tests. The same two failed, and one that needs root, which is now marked so.

At first, the Python tests failed because their port reservation held a UDP port that `liveshard dev` locks too. It now holds an unused one.
