"""A node with a corrupt WAL rejoins after its shard was recreated, and deletes the last copy.

With `REPLICA_COUNT=3`, the shard is recovered from a survivor.
The control does not start the node again.
"""

import os
import time

from harness import Cluster, run_scenario, wait_until

from .wal_corruption import corrupt_wal, find_replica_path

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "2"))


def check_last_copy(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(5)
    nodes[0].create_collection("c", shard_number=1, replication_factor=REPLICA_COUNT)
    nodes[0].upsert_ids("c", range(300))
    time.sleep(10)
    holders = [node for node in nodes if node.list_local_shards("c")]
    for holder in holders[:2]:
        holder.stop_process()
        corrupt_wal(holder)
    directory = holders[0].data_directory
    replica_path = find_replica_path(holders[0])
    survivor = next(node for node in nodes if node not in holders)
    command = ["recover", "shard", "c", "0", "--accept-data-loss"]
    wait_until(
        lambda: survivor.run_command(*command).exit_status == 0, 40, "the shard is recovered"
    )
    if not is_control:
        holders[0].start_process("--rejoin-if-wal-corrupt")
        holders[0].wait_until_ready()
    wait_until(lambda: not (directory / "outdated").exists(), 30, "outdated/ is released")
    patterns = [str(replica_path), f"orphaned/*/*/{replica_path}"]
    is_kept = any(list(directory.glob(pattern)) for pattern in patterns)
    return None if is_kept else f"{replica_path} was deleted"


if __name__ == "__main__":
    run_scenario(check_last_copy)
