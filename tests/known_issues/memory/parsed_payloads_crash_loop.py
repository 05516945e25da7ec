"""The allocator keeps the trees that an `update_filter` parses one at a time, which ends the node."""

from functools import partial
from typing import Any

from harness import Cluster, get_memory_mib, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 1 << 30
POINT_COUNT = 12
ELEMENT_COUNT = 100_000
NESTING_DEPTH = 9


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    node.create_collection("c", shard_number=1)
    payload: Any = 1
    for _ in range(NESTING_DEPTH):
        payload = {"x": payload}
    for point_id in range(POINT_COUNT):
        point = {"id": point_id, "vector": [1, 1], "payload": {"offers": [{}] * ELEMENT_COUNT}}
        node.fetch_result("PUT", "/collections/c/points", {"points": [point]})
        merge = {"points": [point_id], "key": "offers[]", "payload": payload}
        node.fetch_result("POST", "/collections/c/points/payload", merge)
    # The tree of one such payload fits.
    points = [
        {"id": point_id, "vector": [2, 2]} for point_id in range(1 if is_control else POINT_COUNT)
    ]
    condition = {"key": "version", "match": {"value": 1}}
    body = {"points": points, "update_filter": {"must": [condition]}}
    status, response = node.send_request("PUT", "/collections/c/points", body, 60)
    print(f"upsert: {status} {str(response)[:200]}; peak MiB {get_memory_mib(node)}")
    if poll_until(lambda: not node.is_running(), 5):
        return f"the node exited with status {node.get_exit_status()}"
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
