"""After `recover metadata` from a survivor that missed a collection, a rejoin deletes its last copies.

The control does not start the nodes again.
"""

import time

from harness import Cluster, log_message, run_scenario

from .wal_corruption import lose_collection_by_recovery


def check_last_copy(cluster: Cluster, is_control: bool) -> str | None:
    replica_paths = lose_collection_by_recovery(cluster)
    holders = list(replica_paths)
    if not is_control:
        for holder in holders:
            holder.start_process("--rejoin-if-wal-corrupt")
            holder.wait_until_ready()
    time.sleep(15)
    log_message(holders[0].read_log_tail(15))
    kept_paths = [
        kept
        for holder, path in replica_paths.items()
        for kept in holder.data_directory.glob(f"**/{path}")
    ]
    log_message(f"kept: {kept_paths}")
    return None if kept_paths else "both copies of the collection were deleted"


if __name__ == "__main__":
    run_scenario(check_last_copy)
