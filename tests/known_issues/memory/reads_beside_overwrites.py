"""Slow reads beside scattered overwrites must not end a node whose points are below their limit.

The control omits the overwrites.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import Cluster, JsonValue, limit_memory, run_scenario

MEMORY_BYTES = 384 << 20
POINT_COUNT, BATCH_SIZE, VALUE_COUNT = 200_000, 1_000, 20
READER_COUNT, WRITER_COUNT, DURATION_SECONDS = 8, 2, 30
POINTS_PATH = "/collections/c/points"


def build_upsert(point_ids: range | list[int]) -> JsonValue:
    points = [
        {
            "id": point_id,
            "vector": [point_id % 97, point_id % 89],
            "payload": {
                "v": list(range(point_id * VALUE_COUNT, (point_id + 1) * VALUE_COUNT)),
                "sku": f"sku-{point_id}",
            },
        }
        for point_id in point_ids
    ]
    return {"points": points}


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    node.create_collection("c", shard_number=2)
    index = {"field_name": "v", "field_schema": "integer"}
    node.fetch_result("PUT", "/collections/c/index?wait=true", index)
    for start_id in range(0, POINT_COUNT, BATCH_SIZE):
        body = build_upsert(range(start_id, start_id + BATCH_SIZE))
        if node.send_request("PUT", POINTS_PATH, body, 60).status != 200:
            break
    deadline = time.monotonic() + DURATION_SECONDS

    def send_requests(is_reader: bool, delay_seconds: int) -> None:
        # Each reader then holds another view.
        time.sleep(delay_seconds)
        # `sku` has no index, so a count reads all payloads.
        count = {"filter": {"must": [{"key": "sku", "match": {"value": "sku-1"}}]}}
        while node.is_running() and time.monotonic() < deadline:
            if is_reader:
                response = node.send_request("POST", f"{POINTS_PATH}/count", count, 60)
            else:
                point_ids = random.sample(range(start_id + BATCH_SIZE), BATCH_SIZE)
                response = node.send_request("PUT", POINTS_PATH, build_upsert(point_ids), 60)
            time.sleep(0 if response.status == 200 else 0.5)

    roles = [True] * READER_COUNT + [False] * (0 if is_control else WRITER_COUNT)
    delays = [*range(READER_COUNT), *[0] * WRITER_COUNT]
    with ThreadPoolExecutor(len(roles)) as executor:
        list(executor.map(send_requests, roles, delays))
    return None if node.is_running() else f"the node exited with {node.get_exit_status()}"


if __name__ == "__main__":
    run_scenario(find_violation)
