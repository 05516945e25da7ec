"""Steps that the scenarios with corrupt WALs share."""

import time
from pathlib import Path

from harness import Cluster, Node, overwrite_bytes, wait_until


def corrupt_wal(node: Node) -> None:
    for path in node.data_directory.glob("wal/*"):
        overwrite_bytes(path, 16)


def find_replica_path(node: Node) -> Path:
    """Returns the directory of the node's first replica, relative to its data directory."""
    return next(node.data_directory.glob("replicas/[0-9]*")).relative_to(node.data_directory)


def lose_collection_by_recovery(cluster: Cluster) -> dict[Node, Path]:
    """Recovers the metadata from a survivor that missed a collection, whose holders' WALs are corrupt.

    Returns the replica path of each holder, which is stopped.
    """
    *holders, survivor = cluster.start_nodes(3)
    time.sleep(3)
    survivor.stop_process()
    time.sleep(5)
    holders[0].create_collection("c", shard_number=1, replication_factor=2)
    holders[0].upsert_ids("c", range(300))
    time.sleep(5)
    for holder in holders:
        holder.stop_process()
        corrupt_wal(holder)
    survivor.start_process()
    time.sleep(5)
    command = ["recover", "metadata", "--accept-data-loss"]
    wait_until(
        lambda: survivor.run_command(*command).exit_status == 0, 40, "the metadata is recovered"
    )
    return {holder: find_replica_path(holder) for holder in holders}
