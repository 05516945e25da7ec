"""A `set_payload` of 100 bytes into an indexed array ends the node, and again at every start."""

from typing import Any

from local_cluster import Cluster, run_check, wait_until

MEMORY_BYTES = 1 << 30
POINT_COUNT = 12
ELEMENT_COUNT = 100_000
NESTING_DEPTH = 9


def find_violation(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 1, memory_bytes=MEMORY_BYTES) as cluster:
        node = cluster.nodes[0]
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
        node.require_result("PUT", "/collections/c", config)
        for id in range(POINT_COUNT):
            point = {"id": id, "vector": [1, 1], "payload": {"offers": [{}] * ELEMENT_COUNT}}
            node.require_result("PUT", "/collections/c/points", {"points": [point]})
        index = {"field_name": "offers[].x", "field_schema": "integer"}
        node.require_result("PUT", "/collections/c/index", index)
        payload: Any = 1
        for _ in range(NESTING_DEPTH):
            payload = {"x": payload}
        # One such point fits.
        ids = list(range(1 if is_control else POINT_COUNT))
        body = {"points": ids, "key": "offers[]", "payload": payload}
        status, response = node.send_request("POST", "/collections/c/points/payload", body)
        print(f"set_payload: {status} {str(response)[:200]}; peak MiB {node.get_memory_mib()}")
        if not wait_until(lambda: not node.is_running(), 5):
            return None
        exit_statuses = [node.process.poll()]
        node.start_process()
        wait_until(lambda: not node.is_running(), 40)
        exit_statuses.append(node.process.poll())
        return f"exit statuses after the write and after a restart: {exit_statuses}"


if __name__ == "__main__":
    run_check(find_violation)
