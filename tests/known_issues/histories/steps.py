"""Scenario steps on top of `cluster.py`."""

from __future__ import annotations

import shutil
import signal
import time
from collections.abc import Callable, Iterable

from cluster import Cluster, Node, wait_until

VECTOR_CONFIG = {"vectors": {"size": 2, "distance": "Dot"}}


def get_peer_id(node: Node) -> int:
    return node.get_result("GET", "/cluster")["peer_id"]


def partition_by_vote(cluster: Cluster) -> tuple[list[Node], list[Node]]:
    """Returns the metadata voters and the other nodes."""
    peers = cluster.nodes[0].get_result("GET", "/cluster")["peers"]
    voters = [node for node in cluster.nodes if peers[str(get_peer_id(node))]["is_voter"]]
    return voters, [node for node in cluster.nodes if node not in voters]


def upsert_points(node: Node, name: str, point_ids: Iterable[int]) -> int:
    points = [{"id": point_id, "vector": [point_id, 1]} for point_id in point_ids]
    return node.send_request("PUT", f"/collections/{name}/points", {"points": points}, 10)[0]


def count_points(node: Node, name: str) -> int | None:
    status, response = node.send_request("POST", f"/collections/{name}/points/count", {}, 5)
    return response["result"]["count"] if status == 200 else None


def is_ready(node: Node) -> bool:
    return node.send_request("GET", "/readyz", None, 3)[0] == 200


def poll_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    try:
        wait_until(condition, timeout_seconds, "condition")
    except TimeoutError:
        return False
    return True


def stop_process(node: Node) -> None:
    node.send_signal(signal.SIGTERM)
    node.process.wait(60)
    node.process = None


def save_image(node: Node) -> None:
    shutil.copytree(node.data_directory, node.directory / "image")


def restore_image(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    shutil.copytree(node.directory / "image", node.data_directory)


def split_network(cluster: Cluster, first: list[Node], second: list[Node]) -> None:
    links = [(source.index, target.index) for source in first for target in second]
    cluster.set_blocked_links(links + [(target, source) for source, target in links])
    time.sleep(2)


def print_logs(nodes: Iterable[Node], line_count: int = 12) -> None:
    for node in nodes:
        lines = node.log_path.read_text().splitlines()[-line_count:]
        print(f"Log of node {node.index}:", *(line[:260] for line in lines), sep="\n  ")
