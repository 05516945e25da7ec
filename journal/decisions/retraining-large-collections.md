# Retraining a large collection

## What it costs

A collection is trained again when it has doubled or drifted, and each replica then encodes all its vectors. For 2 billion 1536-d points in 80 shards with three replicas:

| Step | Cost | Source |
| --- | --- | --- |
| Training, on one node | 21 to 25 CPU minutes | Measured at 384 dimensions, with the generation of the sample |
| Its sample | 32 million reads, 197 GB | Calculated |
| Encoding, per replica | 21 to 31 CPU minutes | 51 to 75 µs per vector, measured without a projection |
| Reading, per node | 307 GB, or 40 minutes at 130 MB/s | Calculated |
| Encoding and reading, in all | 85 to 125 CPU hours, and 37 TB | Calculated |
| Memory | Under 1.25 times that of the points | Measured in the simulator, on 4,000 points |

The nodes have since taken over the work on the sample, and send 4 GB; see [training-time.md](training-time.md).

Searches meanwhile scan both codebooks, rank the lists of the previous one in each part, and use no filter columns. That was not measured. Before the columns, a filter took 5 to 19 ms per shard.
All replicas do this at once, so **a collection of that size needs several times its CPUs during a retraining.**

## Two fixes

- **The indexing job held one view of its column until its end,** and with it all previous postings, each copy that a merge made of them, and every vector file. That explains why a node of
  768 MiB reached 651 MiB at an estimate of 273, though that node was not run again. The job now takes a view without postings for each 256 batches. In the test, the peak of the charged memory fell from 1.63 times to under 1.25.
  Its reads reserve indexing memory, and rows count in both groups until a merge frees them.
- **A bulk load had to add 1% in 2 s.** No load does that from about 50 million points, so each doubling would have started a training during the load. 100,000 vectors in 2 s now count too. Only the rule has a test.

## The design that was not built

| Option | Assessment |
| --- | --- |
| Split and merge single lists, and keep the codes of the others | It saves little after a doubling, which splits most lists. Codes would also depend on the history of the codebooks. Today they are a function of the vector and one codebook, on which equal results of replicas and the check of imports rely. |
| Derive new codes from the refinements in memory | It reads no vector, but adds the error of a 4-bit code at each retraining, and has the same dependence on history. |
| **Encode once per shard, beside the old postings, and copy the result** | Chosen for later. It keeps that function, and takes a third of the CPU time and of the reads. |

1. The map gets a *pending* codebook. Coordinators encode written vectors under both, and searches use only the current one.
2. One replica of each shard encodes its vectors in disk order, into posting files keyed by the vector's sequence, which all replicas share. Rows are local, so they cannot be the key. No memory is needed beyond a batch.
3. The other replicas fetch those files: 7.4 GB instead of 154 GB of vectors.
4. One rack at a time leaves the covers, replaces its postings range by range, and returns. That takes as long as opening a replica.
5. Each cover has replicas of one codebook, so a search needs one plan and keeps its columns. Once all racks have switched, the pending codebook becomes the current one.

Pages can shift during steps 4 and 5, as they do during a retraining today.

## A retraining under load

An [earlier release](earlier-rebuild-figures.md) failed 6,821 requests in the `retrain` scenario. One run of `b215bfc1` failed none, with six nodes of one CPU, a collection that grew from 100,000 to 201,000 points, and
60% of the capacity. The search p50 was 4.0 ms before, 10.5 during the retraining and 7.0 after it, and the p99 was 16, 36 and 26 ms. Other work loaded the machine, so the measured capacity of 376 searches/s was
low, and an idle machine may still fail requests at its higher rate. Nothing was changed.

Using the columns during a change was examined, and not built. Each moved row is marked as changed in the old group, which makes its test 200 times as expensive until the columns are encoded again. And a search
that falls back to a bitset of the shard's matches would admit a moved row in both groups.
