# Splitting the `node` crate

## Problem

`node` held reads, writes, snapshots and codebooks. Its `Context` had 18 fields and appeared in 56 of 69 files.
It contained the state of each subsystem, and each subsystem took it as a parameter, so all formed one import cycle.

## Decision

Each crate depends only on those below it. `start_components` passes each type its dependencies, and no field of
these types is visible outside its crate.

| Crate | Types | State |
| --- | --- | --- |
| `snapshot` | `SnapshotCoordinator`, `RestoreCoordinator`, `SnapshotServer` | Leased names, served restores |
| `write` | `WriteCoordinator`, `Proposer`, `ProposalServer` | Leader hints |
| `codebook` | `CodebookManager` | Measured recalls |
| `read` | `QueryExecutor`, `ShardReader` | Search batches, delegation, pending calls, the read queue |
| `routing` | `ReadRouter` | Loads and latencies of peers |

`node` keeps what combines several of them: catalog changes, descriptions, readiness, admission and the monitors.
Its `Components` lists the entry points, and only `Node` reads it.

## Options

- **A shared context in a low crate**, with one extension per subsystem, needs fewer edits. Every function could still
  reach every handle, so it was not built.
- **All name resolution in `routing`.** Without a metadata quorum, a shard read confirms a name, so `routing` would need
  a trait that `read` implements. Those four functions are in `read` instead.
- **Prefetches and queries** are mutually recursive. `combine_prefetches` now takes the function that executes its stages.

The effect on build time and request latency was not measured.
