# Transfers ignored a quota below one CPU, and the Kubernetes example had no quota

**Found by** model-run reviews of the code's assumptions.

## A fractional quota

**How it showed.** Two nodes with quotas of 0.3 CPUs moved a replica of 200 MB back and forth, beside 40 counts per second. The kernel stopped their processes in many periods of 100 ms.

| Build | Throttled periods | Seconds per move | p90 of the counts, ms |
| --- | --- | --- | --- |
| 0.4.0 | 34 of 113 | 1.8 to 2.0 | 28 to 50 |
| Before | 31 of 182 | 1.7 to 3.8 | 10 to 23 |
| After, at optimization level 1 | 21 of 432 | 2.7 to 5.2 | 8 to 14 |

The machine was busy, and the last row has six moves instead of three.

**Cause.** The bulk class took the quota from `available_parallelism`, which rounds down, but not below 1. A quota of 1.9 also counted as 1.

**Fix.** It reads the lowest quota of the process's cgroups. **Tests:** those of `host/cgroups.rs`.

**Cost.** Copies are slower under such a quota.

## A CPU request without a limit

**Cause.** A request is only a weight, so the example's pods sized their pools for the whole host. On a full host they would always have idle threads, report a low utilization, and never pause bulk work.
This was read, and not run.

**Fix.** The example's limits equal its requests. Deriving a size from the weight was rejected: outside Kubernetes every process has one, and it means no number of CPUs.

**Test.** `tests/python/test_packaging.py`. **Cost.** The example's pods no longer use the idle CPUs of their host.

## What remains

A saturated network is bounded only by the short send buffer, and a limit on disk requests only if `disk_iops` states it. Neither was measured.
