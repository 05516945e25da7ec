"""A deferred row needs more memory to be read than the deferral leaves, so its field is unusable."""

import time

from local_cluster import Cluster, run_check

MEMORY_BYTES = 1 << 30
POINT_COUNT = 42
VALUE_COUNT = 1_000_000
ROUND_COUNT = 6


def find_violation(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 1, memory_bytes=MEMORY_BYTES * (3 if is_control else 1)) as cluster:
        node = cluster.nodes[0]
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 2}
        node.require_result("PUT", "/collections/c", config)
        for id in range(POINT_COUNT + 1):
            values = list(range(VALUE_COUNT)) if id else -1
            body = {"points": [{"id": id, "vector": [1, 1], "payload": {"v": values}}]}
            node.require_result("PUT", "/collections/c/points", body)
        index = {"field_name": "v", "field_schema": "integer"}
        node.require_result("PUT", "/collections/c/index?wait=true", index)
        filter = {"must": [{"key": "v", "match": {"value": -1}}]}
        requests = {
            "count": {"filter": filter},
            "query": {"filter": filter, "query": [1, 1]},
            "scroll": {"order_by": "v", "limit": 1, "with_payload": False},
            "payload": {"filter": filter, "payload": {"flag": True}},
        }
        for _ in range(ROUND_COUNT):
            time.sleep(12)
            responses = {
                name: node.send_request("POST", f"/collections/c/points/{name}", body)
                for name, body in requests.items()
            }
            statuses = {name: status for name, (status, _) in responses.items()}
            print(statuses, "anonymous MiB:", node.get_memory_mib("RssAnon"))
            if set(statuses.values()) == {200}:
                return None
        if not node.is_running():
            raise RuntimeError(f"the node exited with status {node.process.poll()}")
        print("collection:", node.require_result("GET", "/collections/c")["status"])
        print("deferral warnings:", node.log_path.read_text().count("too little memory"))
        return f"an idle node refuses requests on an indexed field: {responses['count']}"


if __name__ == "__main__":
    run_check(find_violation)
