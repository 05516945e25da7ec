"""A node with a corrupt WAL rejoins after its shard was recreated, and deletes the last copy.

With `REPLICA_COUNT=3`, the shard is recovered from a survivor.
The control does not start the node again.
"""

import os
import time

from release_harness import Cluster, require_within, run_scenario

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "2"))


def check_last_copy(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(5)
    body = {
        "vectors": {"size": 2, "distance": "Dot"},
        "shard_number": 1,
        "replication_factor": REPLICA_COUNT,
    }
    nodes[0].fetch_result("PUT", "/collections/c", body)
    nodes[0].upsert_points("c", [{"id": id_, "vector": [id_, 1]} for id_ in range(300)])
    time.sleep(10)
    holders = [
        node for node in nodes if node.fetch_result("GET", "/collections/c/cluster")["local_shards"]
    ]
    for holder in holders[:2]:
        holder.stop_process()
        for path in holder.data_directory.glob("wal/*"):
            with path.open("r+b") as file:
                file.seek(16)
                file.write(b"corrupt")
    directory = holders[0].data_directory
    replica_path = next(directory.glob("replicas/[0-9]*")).relative_to(directory)
    survivor = next(node for node in nodes if node not in holders)
    command = ["recover", "shard", "c", "0", "--accept-data-loss"]
    require_within(lambda: survivor.run_command(*command)[0] == 0, 40, "the shard is recovered")
    if not is_control:
        holders[0].start_process("--rejoin-if-wal-corrupt")
        holders[0].wait_until_ready()
    require_within(lambda: not (directory / "outdated").exists(), 30, "outdated/ is released")
    patterns = [str(replica_path), f"orphaned/*/*/{replica_path}"]
    is_kept = any(list(directory.glob(pattern)) for pattern in patterns)
    return None if is_kept else f"{replica_path} was deleted"


if __name__ == "__main__":
    run_scenario(check_last_copy)
