"""The allocator keeps the trees that an `update_filter` parses one at a time, which ends the node."""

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
        payload: Any = 1
        for _ in range(NESTING_DEPTH):
            payload = {"x": payload}
        for id in range(POINT_COUNT):
            point = {"id": id, "vector": [1, 1], "payload": {"offers": [{}] * ELEMENT_COUNT}}
            node.require_result("PUT", "/collections/c/points", {"points": [point]})
            merge = {"points": [id], "key": "offers[]", "payload": payload}
            node.require_result("POST", "/collections/c/points/payload", merge)
        # The tree of one such payload fits.
        points = [{"id": id, "vector": [2, 2]} for id in range(1 if is_control else POINT_COUNT)]
        condition = {"key": "version", "match": {"value": 1}}
        body = {"points": points, "update_filter": {"must": [condition]}}
        status, response = node.send_request("PUT", "/collections/c/points", body)
        print(f"upsert: {status} {str(response)[:200]}; peak MiB {node.get_memory_mib()}")
        if wait_until(lambda: not node.is_running(), 5):
            return f"the node exited with status {node.process.poll()}"
        return None


if __name__ == "__main__":
    run_check(find_violation)
