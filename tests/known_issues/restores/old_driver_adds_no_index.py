"""During an upgrade from 0.2.0, a shard restore through an upgraded node adds no index.

The control upgrades no node, and starts all with `--binary`. Requires LIVESHARD_0_2_0_BINARY.
"""

import time

from release_harness import Cluster, get_binary, log_message, run_scenario

PARAMETERS = {"vectors": {"size": 4, "distance": "Dot"}, "shard_number": 2}
INDEX = {"field_name": "title", "field_schema": {"type": "text", "tokenizer": "prefix"}}
FILTER = {"must": [{"key": "title", "match": {"text": "car"}}]}
POINTS = [
    {"id": id_, "vector": [id_, 1, 2, 3], "payload": {"title": "Cardboard"}} for id_ in range(400)
]


def check_restore(cluster: Cluster, is_control: bool) -> str | None:
    initial_binary = None if is_control else get_binary("LIVESHARD_0_2_0_BINARY")
    node = cluster.start_nodes(3, binary=initial_binary)[2]
    node.stop_process()
    node.start_process(binary=cluster.binary)
    node.wait_until_ready()
    for collection in ("source", "target"):
        node.fetch_result("PUT", f"/collections/{collection}", PARAMETERS)
    node.fetch_result("PUT", "/collections/source/index", INDEX)
    node.upsert_points("source", POINTS)
    name = node.fetch_result("POST", "/collections/source/shards/0/snapshots")["name"]
    body = {"location": f"{node.url}/collections/source/shards/0/snapshots/{name}"}
    path = "/collections/target/shards/0/snapshots/recover"
    status, response = node.send_request("PUT", path, body)
    log_message(f"the restore returned {status}: {response}")
    time.sleep(3)
    point_count, match_count = node.count_points("target"), node.count_points("target", FILTER)
    summary = f"the filter matches {match_count} of {point_count} points"
    log_message(summary)
    return summary if status in (200, 202) and match_count == 0 else None


if __name__ == "__main__":
    run_scenario(check_restore)
