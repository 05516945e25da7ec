"""An only metadata voter with a truncated WAL advises a forced removal that cannot succeed.

With --control, the WAL stays intact.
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
    flip_bits,
    format_marker,
    load_points,
    move_only_replica,
    require_marker,
)

POINT_COUNT = 100
MARKER_ID = 9999


def check_forced_removal(cluster: Cluster, is_control: bool) -> str | None:
    voter, peer = cluster.start_nodes(["default"] * 2)
    create_collection(voter, "items", shard_count=1, replication_factor=1)
    move_only_replica(voter, "items", voter.number)
    load_points(voter, "items", range(POINT_COUNT))
    time.sleep(2.5)
    alias = {"collection_name": "items", "alias_name": format_marker(MARKER_ID)}
    voter.fetch_result("POST", "/collections/aliases", {"actions": [{"create_alias": alias}]})
    time.sleep(0.3)
    voter.stop_process()
    voter.clear_boot_record()
    peer.stop_process()
    if not is_control:
        flip_bits(*require_marker(voter.data_directory / "wal", MARKER_ID))
    (voter.data_directory / "wal-summary").unlink(missing_ok=True)
    marker_path = voter.data_directory / "wal-truncated"
    voter.start_process()
    time.sleep(2)
    # This ends the voter's wait for the peer, after which it detects the outdated log.
    voter.run_command("remove", str(peer.number), "--force", timeout_seconds=6)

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
