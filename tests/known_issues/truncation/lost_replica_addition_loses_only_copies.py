"""A node gives up all its only replicas if its truncated WAL lacks another shard's new voters.

With --control, the replication factor changes before the part of the WAL that is lost.
"""

from __future__ import annotations

import time

from cluster_harness import (
    Cluster,
    Node,
    count_points,
    create_collection,
    is_healthy,
    log_message,
    require_within,
    run_scenario,
    wait_until,
)
from scenario_steps import get_shard, load_points, require_marker

INITIAL_REPLICA_COUNT = 1
FINAL_REPLICA_COUNT = 2
CHECKED_COLLECTION = "single"
POINT_COUNT = 100
MARKER_ID = 9999
BLOCK_BYTES = 4096


def change_replication_factor(node: Node) -> None:
    parameters = {"params": {"replication_factor": FINAL_REPLICA_COUNT}}
    node.fetch_result("PATCH", "/collections/items", parameters)
    require_within(
        lambda: len(get_shard(node)["peer_ids"]) == FINAL_REPLICA_COUNT and is_healthy(node),
        40,
        f"the shard has {FINAL_REPLICA_COUNT} replicas",
    )


def check_accepted_truncation(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(["default"] * 3)
    create_collection(nodes[0], "items", 1, INITIAL_REPLICA_COUNT)
    create_collection(nodes[0], "single", shard_count=6, replication_factor=1)
    create_collection(nodes[0], "replicated", shard_count=1)
    for name in ("items", "single"):
        load_points(nodes[0], name, range(POINT_COUNT))
    if is_control:
        change_replication_factor(nodes[0])
    time.sleep(2)
    for point_id in (0, MARKER_ID):
        load_points(nodes[0], "replicated", range(point_id, point_id + 1), 2 * BLOCK_BYTES)
    if not is_control:
        change_replication_factor(nodes[0])
    time.sleep(2)
    holder = nodes[get_shard(nodes[0])["peer_ids"][0] - 1]
    coordinator = next(node for node in nodes if node is not holder)
    holder.stop_process()
    path, offset = require_marker(holder.data_directory / "wal", MARKER_ID)
    content = path.read_bytes()
    path.write_bytes(content[: offset - offset % BLOCK_BYTES].ljust(len(content), b"\0"))
    # With the file, the node exits after 30 s and advises this deletion.
    (holder.data_directory / "wal-summary").unlink(missing_ok=True)
    holder.start_process()

    def is_readable() -> bool:
        (holder.data_directory / "wal-truncated").unlink(missing_ok=True)
        return count_points(coordinator, CHECKED_COLLECTION) == POINT_COUNT

    time.sleep(2)
    if wait_until(is_readable, 20):
        return None
    log_message(coordinator.run_command("status")[1])
    last_line = holder.log_path.read_text().splitlines()[-1]
    return f"`{CHECKED_COLLECTION}` lost no write, but stays unreadable: {last_line}"


if __name__ == "__main__":
    run_scenario(check_accepted_truncation)
