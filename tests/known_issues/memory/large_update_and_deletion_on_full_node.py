"""Large payload updates and deletions beside two readers end a node whose indexed points fill its memory.

The control changes the same points in requests of 200.
"""

import random
import threading
from functools import partial

from harness import Cluster, JsonValue, limit_memory, run_scenario

MEMORY_BYTES = 256 << 20
BATCH_SIZE, MAX_POINT_COUNT, ROUND_COUNT = 1000, 1_000_000, 8
PATH = "/collections/products"
SCHEMAS = {
    "brand": "keyword",
    "code": "keyword",
    "price": "integer",
    "values": "integer",
    "title": "text",
}


def create_title() -> str:
    return " ".join(f"w{random.randrange(5000)}" for _ in range(5))


def create_point(point_id: int) -> JsonValue:
    payload = {
        "brand": f"k{random.getrandbits(8)}",
        "code": f"k{random.getrandbits(20)}",
        "price": random.getrandbits(16),
        "values": [random.getrandbits(31) for _ in range(10)],
        "title": create_title(),
    }
    vector = [random.getrandbits(8), random.getrandbits(8)]
    return {"id": point_id, "vector": vector, "payload": payload}


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    node.create_collection("products", shard_number=1)
    for name, schema in SCHEMAS.items():
        node.fetch_result("PUT", f"{PATH}/index", {"field_name": name, "field_schema": schema})
    for point_count in range(0, MAX_POINT_COUNT, BATCH_SIZE):
        points = [create_point(point_count + offset) for offset in range(BATCH_SIZE)]
        if node.send_request("PUT", f"{PATH}/points", {"points": points}, 60).status != 200:
            break
    stop_event = threading.Event()

    def count_points() -> None:
        while not stop_event.wait(0.02):
            condition = {"key": "values", "range": {"gte": random.getrandbits(31)}}
            body = {"filter": {"must": [condition]}, "exact": True}
            node.send_request("POST", f"{PATH}/points/count", body, 60)

    def send_writes(operation: str, body: dict[str, JsonValue], ids: list[int]) -> None:
        id_count = 200 if is_control else len(ids)
        for start in range(0, len(ids), id_count):
            request = body | {"points": ids[start:][:id_count]}
            node.send_request("POST", f"{PATH}/points/{operation}?wait=true", request, 60)

    for _ in range(2):
        threading.Thread(target=count_points, daemon=True).start()
    try:
        for _ in range(ROUND_COUNT):
            for name, value in create_point(0)["payload"].items():
                ids = random.sample(range(point_count), point_count // 10)
                send_writes("payload", {"payload": {name: value}}, ids)
            ids = random.sample(range(point_count), point_count // 10)
            send_writes("delete", {}, ids)
            if not node.is_running():
                return f"the node exited with {node.get_exit_status()}"
            for start in range(0, len(ids), BATCH_SIZE):
                points = [create_point(point_id) for point_id in ids[start:][:BATCH_SIZE]]
                node.send_request("PUT", f"{PATH}/points", {"points": points}, 60)
    finally:
        stop_event.set()
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
