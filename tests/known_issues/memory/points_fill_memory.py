"""Upserts must be refused before their points end the node."""

from functools import partial

from harness import Cluster, SetupError, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 384 << 20
POINT_COUNT = 500_000
BATCH_SIZE = 2_000
# An index defers only the terms of points with over 32 values.
VALUE_COUNT = 30


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(
        1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES * (5 if is_control else 1))
    )
    node.create_collection("c", shard_number=2)
    index = {"field_name": "v", "field_schema": "integer"}
    node.fetch_result("PUT", "/collections/c/index?wait=true", index)
    for start_id in range(0, POINT_COUNT, BATCH_SIZE):
        points = [
            {
                "id": point_id,
                "vector": [point_id % 97, point_id % 89],
                "payload": {"v": list(range(point_id * VALUE_COUNT, (point_id + 1) * VALUE_COUNT))},
            }
            for point_id in range(start_id, start_id + BATCH_SIZE)
        ]
        status, response = node.send_request("PUT", "/collections/c/points", {"points": points}, 60)
        if status in (429, 507):
            print(f"refused after {start_id} points: {response}")
            break
        if status != 200:
            if poll_until(lambda: not node.is_running(), 60):
                return f"the node exited with {node.get_exit_status()} after {start_id} points"
            raise SetupError(f"the upsert returned {status}: {response}")
    node.fetch_result("POST", "/collections/c/points/delete", {"points": [0]})
    node.fetch_result("GET", "/collections/c/points/1")
    node.stop_process()
    node.start_process("--bootstrap")
    if not poll_until(
        lambda: node.send_request("GET", "/collections/c/points/1", None, 60).status == 200, 120
    ):
        return "the node serves no read after a restart"
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
