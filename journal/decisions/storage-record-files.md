# Record files: the same vector files on every replica

## Problem

Vectors are most of the bytes. If replicas hold identical files, a transfer can change its source
and a backup uploads only what changed. But replicas checkpoint at different log indexes, restart,
and compact at different speeds.

## Decision

A record keeps its sequence number for life. Applying a write updates a layout of *extents*, which
says which sequences each file should hold. An extent is cut by size. It is reduced to its live
records, together with neighbors that fit, when more than a quarter of it is dead. Background work
makes the files match the layout, whenever it runs. A checkpoint between two cuts writes a tail
file, which the next cut replaces. Payloads use the same code.

These alternatives were rejected by arithmetic and not built:

| Alternative | Objection |
| --- | --- |
| Rows hold a file and an offset | Garbage collection must update rows while the writer changes them. |
| One file size | 128 MiB buffers 8 GiB for 64 replicas; 4 MiB gives a 192 GB replica 46,000 files. Files are 1/16 of the live size between those bounds. |
| Append to the tail file at each checkpoint | Files would no longer be immutable. Instead, a checkpoint becomes due just after a cut, when the tail is short. |
| A checksum beside each record | A 1024-d vector would span two pages instead of one. Checksums are in the footer and take 4 bytes of memory each. |

## Evidence

- In simulation, a replica with random checkpoints and power losses ends with every complete file of
  a replica that had none.
- With 5,000 384-d points and a minimum file size of 64 KiB, ten successive replacements of 1% of the
  points made 0.9% to 5.7% of a checkpoint's bytes new, with a median of 1.1%.

## Limits

- Under memory pressure, buffers are flushed as tail files, so their vectors are written twice.
- A corrupt live record makes the job that reads it fail and retry indefinitely. If that job is
  a flush, writes stall at the memory budget.
- Garbage collection writes before it frees, so it cannot relieve a completely full disk.
