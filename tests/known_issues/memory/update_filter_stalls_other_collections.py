"""One upsert with a large `update_filter` occupies all apply threads, so other searches fail."""

import os
import threading
import time

from harness import Cluster, JsonValue, run_scenario

CORE_COUNT = 2
POINT_COUNT = 48
VALUE_COUNT = 100_000
CONDITION_COUNT = 3_500
DIMENSION = 768


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORE_COUNT:])
    (node,) = cluster.start_nodes(1)
    config = {"vectors": {"size": DIMENSION, "distance": "Dot"}}
    node.fetch_result("PUT", "/collections/other", config)
    index = {"field_name": "title", "field_schema": "text"}
    node.fetch_result("PUT", "/collections/other/index", index)
    node.create_collection("c", shard_number=16)
    points = [{"id": point_id, "vector": [1, 1]} for point_id in range(POINT_COUNT)]
    payload: JsonValue = {"stores": list(range(VALUE_COUNT))}
    body: JsonValue = {"points": [{**point, "payload": payload} for point in points]}
    node.fetch_result("PUT", "/collections/c/points", body)

    values = range(1, 2 if is_control else CONDITION_COUNT)
    conditions = [{"key": "stores", "match": {"value": -value}} for value in values]
    body = {"points": points, "update_filter": {"should": conditions}}
    print("conditional upsert:", node.send_request("PUT", "/collections/c/points", body, 8))

    vector, payload = [0.5] * DIMENSION, {"title": "red cotton shirt with long sleeves"}
    body = {
        "points": [
            {"id": point_id, "vector": vector, "payload": payload} for point_id in range(256)
        ]
    }
    arguments = ("PUT", "/collections/other/points", body, 20)
    upsert = threading.Thread(target=node.send_request, args=arguments)
    upsert.start()
    time.sleep(2)
    path = "/collections/other/points/query"
    status, response = node.send_request("POST", path, {"query": vector}, 20)
    upsert.join()
    if status == 200:
        return None
    return f"a search of another collection got {status}: {str(response)[:200]}"


if __name__ == "__main__":
    run_scenario(find_violation)
