# Independent check of the promises

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## After the search phases and the early elections

A new checker by a non-author ran ten scenarios five times on `6cd7872`, seven of them on 15 to 18 nodes: 478,090 acknowledged
writes and 793,112 reads, without a lost write or a wrong answer. It detected all 20 kinds of planted violation. It omits the timing
of G3 and G4, power loss and disk faults. It missed a G9 fault after an in-place restore, which a reading of the code found (`821fc5a`).

- A saturated node reset connections in a burst of 2,000. The listen backlog was 128, and is now the kernel's limit.
- 2,000 closed-loop clients of a one-CPU node never got 429. This was not compared with the earlier limiter under equal conditions.
- Open: restoring a snapshot into a live shard leaves four replicas, two in one rack. The loss of that rack then fails reads.
