# The server binary links no test code

## Problem

`dev` used `testkit`, and `demo` ran the benchmark's `rebuild` scenario. The server therefore depended on about 9,000 lines
of test code, including a FUSE file system, cgroup and `nft` management, and a launcher for Qdrant. Both commands must work
after `cargo install`, which installs one binary.

## Options

| Option | Outcome |
| --- | --- |
| A Cargo feature for fault injection | Not built. Cargo unifies features, so `cargo build -p liveshard -p liveshard-bench` would link it into the server again. |
| `demo` starts `liveshard-bench` | Not built: it would need a second installed binary. |
| Move what both commands need into product crates | Chosen: `local-cluster` and `load-generator`. |

`LocalCluster` is generic over a `NodeEnvironment`. The product uses `()`, and `testkit` supplies the one with a throttled disk,
a cgroup and a packet filter. The node owns its environment, so a process still exits before its disk is unmounted.

`demo` has its own short scenario, which shares ingestion, load, checks and report lines with the benchmark. It no longer prints
the phases before and during the transfers, the number of concurrent transfers, or each target's rate.

`migrate` became a crate unchanged. The code that it shared with the operator commands is in `cli-support`.

## Failpoints stay

No flag, variable or endpoint arms a failpoint, and no regression script uses one: only tests that hold a `Runtime` in their own
process can. An unarmed failpoint costs one atomic load. Compiling them out would need a feature, with the unification problem
above, and the simulator would then test other code than a release runs.

## Check

`crates/liveshard/tests/dependencies.rs` fails if `cargo tree` lists `fuser` or a crate of `testing/` for the server. Its second
test requires the same function to find both in the benchmark's tree.
