"""A restore to a time in a machine's pause has writes from after that pause.

One machine of three is paused for 15 s, and both of its clocks stop. It then coordinates writes to
shards of which it has the only replica. In the control, its clocks continue. Requires libfaketime.
"""

import signal
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Cluster, Node, SetupError, run_scenario, wait_until

COLLECTION = "/collections/products"
POINT_COUNT = 30


def set_clock_offset(node: Node, offset_seconds: float) -> Path:
    path = node.cluster.directory / f"{node.name}.faketime"
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(f"{offset_seconds:+.3f}\n")
    return temporary_path.rename(path)


def preload_faketime(node: Node) -> None:
    if node.number == 3:
        node.environment |= {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(set_clock_offset(node, 0)),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }


def check_promise(cluster: Cluster, is_control: bool, has_dead_node: bool = False) -> str | None:
    store_flag = f"--backup-store={cluster.directory / 'store'}"
    node, other_node, paused_node = cluster.start_nodes(
        3, store_flag, prepare_node=preload_faketime
    )
    replication_factor = 3 if has_dead_node else 1
    node.create_collection("products", shard_number=3, replication_factor=replication_factor)
    schedule = {"interval_seconds": 3600, "retention_seconds": 3600}
    node.fetch_result("PUT", f"{COLLECTION}/backups/schedule", schedule)
    paused_node.upsert_ids("products", range(POINT_COUNT))
    if has_dead_node:
        other_node.stop_process()
    paused_node.send_signal(signal.SIGSTOP)
    pause_time = time.monotonic()
    time.sleep(5)
    restore_time = datetime.now(UTC)
    time.sleep(10)
    if not is_control:
        set_clock_offset(paused_node, pause_time + 0.01 - time.monotonic())
    paused_node.send_signal(signal.SIGCONT)
    paused_node.try_upsert_ids("products", range(POINT_COUNT, 2 * POINT_COUNT), 20)
    if has_dead_node:
        other_node.start_process()
    wait_until(node.is_cluster_healthy, 60, "healthy shards")

    body = {"collection_name": "restored", "time": restore_time.isoformat()}
    status, response = node.send_request("POST", f"{COLLECTION}/backups/restore", body, 120)
    # Two running clocks that differ can be tied, which leaves a gap.
    if has_dead_node and status == 400 and "the store covers only" in response["status"]["error"]:
        return None
    if status != 200:
        raise SetupError(f"the restore to {restore_time} returned {status}: {response}")
    if (count := node.count_points("restored")) != POINT_COUNT:
        return f"the restore to the pause has {count} points, expected {POINT_COUNT}"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
