"""Deleting `wal-truncated` has no effect if the peer that rejected the stamp has died.

With --control, the peer dies after the acceptance.
"""

from __future__ import annotations

import time

from cluster_harness import (
    Cluster,
    count_points,
    create_collection,
    log_message,
    run_scenario,
    wait_until,
)
from scenario_steps import (
    load_points,
    move_only_replica,
    require_marker,
)

POINT_COUNT = 100
MARKER_ID = 9999
BLOCK_BYTES = 4096


def check_forced_removal(cluster: Cluster, is_control: bool) -> str | None:
    voter, peer = cluster.start_nodes(["default"] * 2)
    create_collection(voter, "items", shard_count=1, replication_factor=1)
    move_only_replica(voter, "items", voter.number)
    load_points(voter, "items", range(POINT_COUNT))
    time.sleep(2.5)
    load_points(voter, "items", range(MARKER_ID, MARKER_ID + 1))
    time.sleep(1.5)
    voter.stop_process()
    voter.clear_boot_record()
    path, offset = require_marker(voter.data_directory / "wal", MARKER_ID)
    content = path.read_bytes()
    path.write_bytes(content[: offset - offset % BLOCK_BYTES].ljust(len(content), b"\0"))
    (voter.data_directory / "wal-summary").unlink(missing_ok=True)
    marker_path = voter.data_directory / "wal-truncated"
    voter.start_process()
    wait_until(marker_path.exists, 5)
    if not is_control:
        peer.stop_process()
    marker_path.unlink(missing_ok=True)
    time.sleep(8)
    peer.stop_process()
    time.sleep(2)

    def is_readable() -> bool:
        marker_path.unlink(missing_ok=True)
        return count_points(voter, "items") == POINT_COUNT

    marker_path.unlink(missing_ok=True)
    log_message(f"remove: {voter.run_command('remove', str(peer.number), '--force')}")
    if wait_until(is_readable, 7):
        return None
    log_message(f"recover: {voter.run_command('recover', 'metadata', '--accept-data-loss')}")
    return f"the collection stays unreadable: {voter.log_path.read_text().splitlines()[-1]}"


if __name__ == "__main__":
    run_scenario(check_forced_removal)
