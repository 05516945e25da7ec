# Steps that ran alone took the memory of four

**Found by** an independent, model-run test of clients and extreme requests.

**Symptom.** On a node of 1 GiB, a `set_payload` of 100 bytes into the indexed `offers[]` of 12 points ended the node, and again
at every start. One point peaked at 385 MiB, and eight points of one shard at 1,183 MiB. An `update_filter` on those points did the same.

**Cause.** The index parsed each result into a tree of 300 MB, although objects give no term. The steps did run one at a time, but
on different threads, and each of jemalloc's four arenas kept its freed tree for the decay time of 10 s.

**Fix.**

- An index visits one element at a time. Of an object it parses only `lat` and `lon`, and of an inner array nothing. The first case peaks at 138 MiB.
- A filter still needs the tree. After a job of 50 ms or more on any pool, a node with under 4 GiB available purges all arenas.
  The second case peaks at 442 MiB.

**Rejected, without measurements.** A decay time of 0 or a single arena would slow every allocation on every node.

**Cost.** On such a node, the work after a long job faults its pages in again. An indexed array is scanned once more. Neither was measured.
Work on the executors' threads causes no purge, and one tree must still fit.

**Tests.** `objects_and_inner_arrays_at_the_indexed_path_are_not_parsed`, `text_has_the_values_of_its_tree`, and on real processes
`tests/known_issues/memory/array_merge_crash_loop.py` and `parsed_payloads_crash_loop.py`.
