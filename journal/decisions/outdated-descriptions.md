# A description had outdated parameters

**Problem.** A node that cannot read the current map describes a collection once one shard accepts its own map version. Parameter updates
did not fence the shards, so `stale_node_describes_no_outdated_parameter` read a replication factor that an acknowledged update had replaced.

| Option | Result |
| --- | --- |
| End every update with the fence of index changes | Built first. It passed that test, and failed `f02_twenty_transfers_complete_with_delayed_metadata`: after a routine update, nodes with a delayed map failed clients' requests after 10 s. An update also needed a quorum in every shard. |
| A second fence that only descriptions read | Not built. It needs a shard command and a checkpoint field, and also a quorum in every shard. |
| No description without a metadata quorum | Not built. Clients read a description before they search. |
| Two node majorities | Chosen. Both tests pass, and no stored format changes. |

**Design.** An update is acknowledged once a node majority has stored its map version. A description without the metadata group needs a
node majority whose maps are not newer, or have the same parameters. The two majorities share a node. A change of the counted nodes is itself
stored by the old majority, so a responder whose newer map defines the majority differently does not count. Neither does one whose disk may be old.

**Cost.** An update waits for a disk write on half of the nodes, and gets 504 after 20 s. Such a description sends one message to each
node. The description was not timed. That message needs cluster version 4, so parameters can still be outdated at version 3.

The write is two serial syncs, of the map's file and of its directory. That is why an update takes longer than in 0.3.0 on throttled disks. These are medians
of 24 updates on six nodes, with a debug build of 0.3.0:

| Disk | 0.3.0 | `27618b2` |
| --- | --- | --- |
| Memory | 6.4 ms | 6.4 ms |
| ext4 on a virtual disk | 6.5 ms | 9.2 ms |
| Memory, with 10 ms added to each sync by `strace` | 13 ms | 33 ms |

Overwriting one of two files in place would save one sync, but changes a stored format. It was not built.
