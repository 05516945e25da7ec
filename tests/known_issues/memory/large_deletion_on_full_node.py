"""One deletion of every tenth point ends a node whose indexed points fill its memory.

The upserts that fill the node must not end it either. The control deletes the same points in
requests of 100.
"""

import random
from functools import partial

from harness import Cluster, JsonValue, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 384 << 20
BATCH_SIZE, MAX_POINT_COUNT, VALUE_COUNT = 1000, 1_000_000, 30
PATH = "/collections/products"


def create_point(point_id: int) -> JsonValue:
    values = [random.getrandbits(40) for _ in range(VALUE_COUNT)]
    return {"id": point_id, "vector": [1, point_id], "payload": {"values": values}}


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    node.create_collection("products", shard_number=1)
    node.fetch_result("PUT", f"{PATH}/index", {"field_name": "values", "field_schema": "integer"})
    for point_count in range(0, MAX_POINT_COUNT, BATCH_SIZE):
        points = [create_point(point_count + offset) for offset in range(BATCH_SIZE)]
        if node.send_request("PUT", f"{PATH}/points", {"points": points}, 60).status != 200:
            break
    if poll_until(lambda: not node.is_running(), 3):
        return f"the upserts ended the node at {point_count} points"
    ids = list(range(0, point_count, 10))
    id_count = 100 if is_control else max(len(ids), 1)
    for start in range(0, len(ids), id_count):
        node.send_request("POST", f"{PATH}/points/delete", {"points": ids[start:][:id_count]}, 60)
    if poll_until(lambda: not node.is_running(), 5):
        return f"the node exited with {node.get_exit_status()} in the deletion"
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
