# The duration of CI

CI took 2,127 s: five compilations ran in series, and each of three test jobs had a third of the CPUs.

The builds now overlap, and nextest runs all Rust tests from one queue, the longest first. Simulated tests have idle priority,
so that tests with real timeouts get the CPUs. On 16 busy CPUs, with cached dependencies and previous release, the builds took
475 s and the tests 463 s; four Rust tests of that run failed, and most Python tests did not start. The longest test took 393 s.

The Python tests failed because their port reservation held a UDP port that `liveshard dev` locks too. It now holds an unused one.
