"""No write is refused for the memory of its points, so accepted upserts end the node."""

from local_cluster import Cluster, run_check, wait_until

MEMORY_BYTES = 384 << 20
POINT_COUNT = 500_000
BATCH_SIZE = 2_000
# An index defers only the terms of points with over 32 values.
VALUE_COUNT = 30


def find_violation(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 1, memory_bytes=MEMORY_BYTES * (5 if is_control else 1)) as cluster:
        node = cluster.nodes[0]
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 2}
        node.require_result("PUT", "/collections/c", config)
        index = {"field_name": "v", "field_schema": "integer"}
        node.require_result("PUT", "/collections/c/index?wait=true", index)
        for start_id in range(0, POINT_COUNT, BATCH_SIZE):
            points = [
                {
                    "id": id,
                    "vector": [id % 97, id % 89],
                    "payload": {"v": list(range(id * VALUE_COUNT, (id + 1) * VALUE_COUNT))},
                }
                for id in range(start_id, start_id + BATCH_SIZE)
            ]
            status, response = node.send_request("PUT", "/collections/c/points", {"points": points})
            if status in (429, 507):
                print(f"refused after {start_id} points: {response}")
                break
            if status != 200:
                if wait_until(lambda: not node.is_running(), 60):
                    return f"the node exited with {node.process.poll()} after {start_id} points"
                raise RuntimeError(f"the upsert returned {status}: {response}")
        node.require_result("POST", "/collections/c/points/delete", {"points": [0]})
        node.require_result("GET", "/collections/c/points/1")
        node.kill_process()
        node.start_process()
        if not wait_until(
            lambda: node.send_request("GET", "/collections/c/points/1")[0] == 200, 120
        ):
            return "the node serves no read after a restart"
        return None


if __name__ == "__main__":
    run_check(find_violation)
