# The random whole-cluster fault test

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## A seed on which the checker does not finish

At `ee3c2a5`, seed 14707 stayed in the linearizability check for minutes. A shard accepted no write for 2.9 s, so one key had
21 concurrent writes. The recorded log indexes contradicted the real-time order, which left only the exponential search.
With a temporary second hint, which ordered the writes of over 0.5 s by their return times, the seed passed every check.
A hint only restricts the search, so the history is linearizable. The hint was not kept: the log indexes should be corrected instead.
