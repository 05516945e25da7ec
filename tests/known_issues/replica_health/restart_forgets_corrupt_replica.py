"""A restart during a repair makes a corrupt replica `healthy`, and a lower `replication_factor` then keeps only it."""

from __future__ import annotations

import signal
import time

from cluster_harness import (
    Cluster,
    Node,
    log_message,
    poll_until,
    run_script,
    wait_until,
)

POINT_COUNT = 2000
PAYLOAD_BYTES = 30_000
LIVE_IDS = [index for index in range(POINT_COUNT) if index % 10 >= 4]


def list_unreadable_ids(node: Node) -> list[int]:
    return [
        index
        for index in LIVE_IDS
        if node.send_request("GET", f"/collections/products/points/{index}")[0] != 200
    ]


def check_decrease(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, ["--shutdown-delay=0s"]) as cluster:
        node, coordinator, _ = cluster.add_nodes("abc")
        node.create_collection("products", shard_count=1, replication_factor=3)
        node.load_points("products", POINT_COUNT, PAYLOAD_BYTES)
        # The node compacts later than the others, so its payload files differ from theirs.
        node.stop_process(signal.SIGTERM)
        for remainders in ({0, 1, 2}, {3}):
            point_ids = [index for index in range(POINT_COUNT) if index % 10 in remainders]
            coordinator.get_result(
                "POST", "/collections/products/points/delete", {"points": point_ids}
            )
            time.sleep(4)
        node.start_process()
        node.wait_until_ready()
        time.sleep(10)
        # The checkpoint of another restart deletes the inputs of the compaction.
        node.stop_process(signal.SIGTERM)
        node.start_process()
        node.wait_until_ready()
        time.sleep(2)
        # The throttle models the duration of the repair of a large shard.
        node.run_command("transfers", "throttle", "1MiB")
        other_names = {path.name for path in coordinator.data_directory.glob("replicas/*/*")}
        paths = [
            path
            for path in node.data_directory.glob("replicas/*/*")
            if path.name not in other_names
        ]
        path = max(paths, key=lambda path: path.stat().st_size)
        log_message(f"the file to corrupt has {path.stat().st_size} bytes")
        with path.open("r+b") as data_file:
            data_file.seek(path.stat().st_size // 2)
            # Five consecutive records include a live one.
            data_file.write(bytes(5 * PAYLOAD_BYTES))
        log_message("unreadable ids after the corruption:", list_unreadable_ids(node))
        wait_until(lambda: "corrupt" in node.run_command("shards")[1], "the replica is corrupt", 25)
        log_message(node.run_command("shards")[1])
        if not is_control:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            node.wait_until_ready()
            time.sleep(5)
            log_message("after the restart:", node.run_command("shards")[1])
        node.send_request("PATCH", "/collections/products", {"params": {"replication_factor": 1}})
        poll_until(lambda: len(node.get_placement("products")[0]) == 1, 10)
        time.sleep(5)
        node.run_command("transfers", "throttle", "off")
        time.sleep(8)
        log_message(node.run_command("shards")[1])
        if unreadable_ids := list_unreadable_ids(node):
            log_message(
                node.send_request("GET", f"/collections/products/points/{unreadable_ids[0]}")
            )
            return f"the intact replicas were deleted, and points {unreadable_ids} are lost"
        return None


if __name__ == "__main__":
    run_script(check_decrease)
