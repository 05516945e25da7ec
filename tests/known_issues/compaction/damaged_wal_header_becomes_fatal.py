"""A node accepts a damaged header in its spare WAL file, writes to it, and deletes all intact ones.

After a crash before the next spare file exists, it never starts again. The control flips no bit.
"""

from __future__ import annotations

import signal
from pathlib import Path

from sample_data import COLLECTION, create_collection, flip_bit, upsert_points
from storage_cluster import Cluster, Node, log_message, require_condition, run_scenario, wait_until

ATTEMPT_COUNT = 25


def list_wal_files(node: Node) -> list[Path]:
    return sorted(node.data_directory.glob("wal/*.log"))


def has_intact_header(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(8) == b"LSHD-WAL"


def start_node(node: Node) -> bool:
    node.start_process()
    wait_until(lambda: node.is_ready() or not node.is_running(), 30, interval=0.005)
    return node.is_ready()


def check_restart(binary: str, is_control: bool) -> list[str]:
    with Cluster(binary, 1) as cluster:
        cluster.start_nodes()
        node, point_count = cluster.nodes[0], 200
        create_collection(node)
        for _ in range(ATTEMPT_COUNT):
            upsert_points(node, range(200), padding_bytes=50_000)
            node.stop_process(signal.SIGTERM)
            *older_paths, spare_path = list_wal_files(node)
            is_intact = all(has_intact_header(path) for path in list_wal_files(node))
            if older_paths and is_intact and not is_control:
                flip_bit(spare_path, 0)
            require_condition(start_node(node), "the node accepts one damaged header")
            upsert_points(node, [point_count])
            point_count += 1
            wait_until(lambda path=spare_path: list_wal_files(node) == [path], 0.5, interval=0)
            node.stop_process()
            log_message(f"spare {spare_path.name}, files {[p.name for p in list_wal_files(node)]}")
            if not start_node(node):
                return [line for line in node.read_log().splitlines() if line.startswith("Error")]
            count = node.get_result("POST", f"{COLLECTION}/points/count", {"exact": True})["count"]
            if count != point_count:
                return [f"{count} points, expected {point_count}"]
        return []


if __name__ == "__main__":
    run_scenario(check_restart, __doc__)
