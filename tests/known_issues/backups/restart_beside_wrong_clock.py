"""A restore to a time before a restart has a write from after that restart.

One clock of three is 45 s behind. All nodes restart: that one first, and the third only after a
write. The control has no wrong clock. Requires libfaketime.
"""

import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Cluster, Node, SetupError, log_message, run_scenario, wait_until

COLLECTION = "/collections/products"
POINT_COUNT = 30


def set_clock_offset(node: Node, offset_seconds: int) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    node.environment |= {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{offset_seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def restore_and_count(node: Node, target: str, restore_time: datetime) -> int | None:
    """Returns `None` if the time is in a gap."""
    body = {"collection_name": target, "time": restore_time.isoformat()}
    status, response = node.send_request("POST", f"{COLLECTION}/backups/restore", body, 120)
    log_message(f"the restore to {restore_time} returned {status}: {response}")
    if status == 400 and "the store covers only" in response["status"]["error"]:
        return None
    if status != 200:
        raise SetupError(f"the restore to {restore_time} returned {status}: {response}")
    return node.count_points(target)


def has_window_after(node: Node, min_time: datetime) -> bool:
    status, response = node.send_request("GET", f"{COLLECTION}/backups/windows")
    return status == 200 and datetime.fromisoformat(response["result"][-1]["end_time"]) > min_time


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(3, f"--backup-store={cluster.directory / 'store'}")
    wrong_node, coordinator, late_node = nodes
    coordinator.create_collection("products", shard_number=4, replication_factor=3)
    coordinator.upsert_ids("products", range(POINT_COUNT))
    schedule = {"interval_seconds": 3600, "retention_seconds": 3600}
    coordinator.fetch_result("PUT", f"{COLLECTION}/backups/schedule", schedule)
    shutdown_time = datetime.now(UTC)
    cluster.stop_nodes()
    if not is_control:
        set_clock_offset(wrong_node, -45)
    wrong_node.start_process()
    time.sleep(1)
    coordinator.start_process()
    coordinator.wait_until_ready()
    coordinator.upsert_ids("products", range(POINT_COUNT, 2 * POINT_COUNT))
    late_node.start_process()
    wait_until(coordinator.is_cluster_healthy, 60, "healthy shards")
    recovery_time = datetime.now(UTC)
    wait_until(lambda: has_window_after(coordinator, recovery_time), 60, "an open window")

    count = restore_and_count(coordinator, "earlier", shutdown_time)
    if count != POINT_COUNT and (is_control or count is not None):
        return f"the restore to the shutdown has {count} points, expected {POINT_COUNT}"
    if (count := restore_and_count(coordinator, "later", datetime.now(UTC))) != 2 * POINT_COUNT:
        return f"the restore to the present has {count} points, expected {2 * POINT_COUNT}"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
