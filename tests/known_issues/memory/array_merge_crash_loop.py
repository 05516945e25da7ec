"""A `set_payload` of 100 bytes into an indexed array ends the node, and again at every start."""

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
    for point_id in range(POINT_COUNT):
        point = {"id": point_id, "vector": [1, 1], "payload": {"offers": [{}] * ELEMENT_COUNT}}
        node.fetch_result("PUT", "/collections/c/points", {"points": [point]})
    index = {"field_name": "offers[].x", "field_schema": "integer"}
    node.fetch_result("PUT", "/collections/c/index", index)
    payload: Any = 1
    for _ in range(NESTING_DEPTH):
        payload = {"x": payload}
    # One such point fits.
    ids = list(range(1 if is_control else POINT_COUNT))
    body = {"points": ids, "key": "offers[]", "payload": payload}
    status, response = node.send_request("POST", "/collections/c/points/payload", body, 60)
    print(f"set_payload: {status} {str(response)[:200]}; peak MiB {get_memory_mib(node)}")
    if not poll_until(lambda: not node.is_running(), 5):
        return None
    exit_statuses = [node.get_exit_status()]
    node.start_process("--bootstrap")
    poll_until(lambda: not node.is_running(), 40)
    exit_statuses.append(node.get_exit_status())
    return f"exit statuses after the write and after a restart: {exit_statuses}"


if __name__ == "__main__":
    run_scenario(find_violation)
