"""A deferred row needs more memory to be read than the deferral leaves, so its field is unusable."""

import time
from functools import partial

from harness import Cluster, SetupError, get_memory_mib, limit_memory, run_scenario

MEMORY_BYTES = 1 << 30
POINT_COUNT = 42
VALUE_COUNT = 1_000_000
ROUND_COUNT = 6


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(
        1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES * (3 if is_control else 1))
    )
    node.create_collection("c", shard_number=2)
    for point_id in range(POINT_COUNT + 1):
        values = list(range(VALUE_COUNT)) if point_id else -1
        body = {"points": [{"id": point_id, "vector": [1, 1], "payload": {"v": values}}]}
        node.fetch_result("PUT", "/collections/c/points", body)
    index = {"field_name": "v", "field_schema": "integer"}
    node.fetch_result("PUT", "/collections/c/index?wait=true", index)
    point_filter = {"must": [{"key": "v", "match": {"value": -1}}]}
    requests = {
        "count": {"filter": point_filter},
        "query": {"filter": point_filter, "query": [1, 1]},
        "scroll": {"order_by": "v", "limit": 1, "with_payload": False},
        "payload": {"filter": point_filter, "payload": {"flag": True}},
    }
    for _ in range(ROUND_COUNT):
        time.sleep(12)
        responses = {
            name: node.send_request("POST", f"/collections/c/points/{name}", body, 60)
            for name, body in requests.items()
        }
        statuses = {name: status for name, (status, _) in responses.items()}
        print(statuses, "anonymous MiB:", get_memory_mib(node, "RssAnon"))
        if set(statuses.values()) == {200}:
            return None
    if not node.is_running():
        raise SetupError(f"the node exited with status {node.get_exit_status()}")
    print("collection:", node.fetch_result("GET", "/collections/c")["status"])
    print("deferral warnings:", node.read_log().count("too little memory"))
    return f"an idle node refuses requests on an indexed field: {responses['count']}"


if __name__ == "__main__":
    run_scenario(find_violation)
