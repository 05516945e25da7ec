"""A write to another shard aborts a shard restore that has been accepted with status 202.

The control omits the writes.
"""

import time

from release_harness import Cluster, log_message, run_scenario

PARAMETERS = {"vectors": {"size": 4, "distance": "Dot"}, "shard_number": 2}
INDEX = {"field_name": "title", "field_schema": {"type": "text", "tokenizer": "prefix"}}
FILTER = {"must": [{"key": "title", "match": {"text": "car"}}]}
POINTS = [
    {"id": id_, "vector": [id_, 1, 2, 3], "payload": {"title": "Cardboard"}} for id_ in range(400)
]


def check_restore(cluster: Cluster, is_control: bool) -> str | None:
    node = cluster.start_nodes(3)[0]
    for collection in ("source", "target"):
        node.fetch_result("PUT", f"/collections/{collection}", PARAMETERS)
    node.fetch_result("PUT", "/collections/source/index", INDEX)
    node.upsert_points("source", POINTS)
    name = node.fetch_result("POST", "/collections/source/shards/0/snapshots")["name"]
    body = {"location": f"{node.url}/collections/source/shards/0/snapshots/{name}"}
    path = "/collections/target/shards/0/snapshots/recover"
    status, response = node.send_request("PUT", f"{path}?wait=false", body)
    log_message(f"the restore returned {status}: {response}")
    for id_ in range(1000, 1000 if is_control else 1006):
        points = [{"id": id_, "vector": [1, 1, 1, 1]}]
        node.send_request("PUT", "/collections/target/points", {"points": points})
    time.sleep(3)
    point_count, match_count = node.count_points("target"), node.count_points("target", FILTER)
    summary = f"the filter matches {match_count} of {point_count} points"
    log_message(summary)
    return summary if status in (200, 202) and point_count <= 6 else None


if __name__ == "__main__":
    run_scenario(check_restore)
