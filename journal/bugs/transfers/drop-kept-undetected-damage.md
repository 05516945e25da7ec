# A drop kept a replica with undetected damage

**Found by** the fix in [impaired-replicas-counted-as-healthy.md](impaired-replicas-counted-as-healthy.md), which listed it as a limit.

**How it showed.** One replica's record files were damaged, and no read or scrub had met that. `replication_factor: 1` kept this
replica and deleted the two that could have repaired it.

**Cause.** A replica counted as working until a read failed. Nothing read the kept replicas before a drop.

**Fix.** While a drop runs, each kept replica verifies its manifest and all its files on the device. The leader enters the joint
configuration once a majority of them has finished. A failed read starts the usual repair, and makes the replica `corrupt`. The
controller then aborts the drop, and selects that replica unless its repair ends first. A move needs no check: its target verifies
what it copies.

| Rejected by reasoning | Why |
| --- | --- |
| Verifying before the completion | The joint configuration would be held for the whole read. |
| A request that verifies | Each new leader would start again, so a large shard might never finish. |
| Waiting for all kept replicas | One dead node would block the drop. One intact copy suffices for a repair. |

**Test.** `lower_replication_factor_keeps_no_replica_with_undetected_damage` fails without the fix.

The script that first showed a drop beside damage no longer runs. It corrupts the largest file that one replica does not share
with another, and waits for the install that repairs it. That file now has 23 kB and no payload, so no install starts.

**Cost.** A drop reads each kept replica once, under the transfer throttle, where it took milliseconds. `drop_replica` on a large
shard therefore gets 504 and continues. One new peer request, from cluster version 3. The WAL is not verified.
