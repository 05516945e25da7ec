# Lowering the cost of a write

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Packets

On six machines with a state machine that does nothing, a write of 6 kB cost 10 packets and 1.6 ms of process time over its
three replicas. These nodes were otherwise idle, so every step woke a thread. Under a backlog in one process, the same
code takes 0.07 ms. At 15,000 writes/s on 120 nodes, that is at most 0.2 cores and 1,250 packets/s per node.

Four of the packets are TCP acknowledgements, because each direction has its own connection. Clearing `TCP_QUICKACK` before
each read (added in `fc84519`, removed in `0bf03da`) was expected to save them. It gave 1,460, 1,440 and 1,420 packets/s
against 1,610, 1,640 and 1,540, and no CPU time. Presumably Linux still acknowledges each large append at once.

Under writes, each node also announced its WAL stamp to every peer once a second, and each answered on another connection. By
arithmetic, that is 476 packets/s per node on 120 nodes, beside 600 for heartbeats. The stamp now shares the packet of a
heartbeat and gets no answer. Peers thus also have a stamp that is at most 0.6 s old instead of 1 s. This was not measured.

Not built: one heartbeat exchange per pair instead of two. It would save 300 packets/s, but the answering side would
learn of a round trip one interval later, and G7's window has no room for that.
