"""A shard restore that adds an index hangs while another shard has no quorum.

The control stops no node.
"""

import time

import httpx
from backups.sample_collection import create_collection, upsert_points
from harness import Cluster, SetupError, run_scenario


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(3)
    node = cluster.nodes[0]
    create_collection(node, "source", 4, 3)
    upsert_points(node, "source", 90, 4)
    index = {"field_name": "tenant", "field_schema": "integer"}
    node.fetch_result("PUT", "/collections/source/index?wait=true", index)
    create_collection(node, "target", 4, 3, 1)
    shards = node.list_local_shards("target")
    suffix = f"shards/{shards[0]['shard_id']}/snapshots"
    name = node.fetch_result("POST", f"/collections/source/{suffix}")["name"]
    files = {"snapshot": node.send_request("GET", f"/collections/source/{suffix}/{name}").body}
    if not is_control:
        cluster.nodes[2].stop_process()
    time.sleep(2)
    path = f"/collections/target/{suffix}/upload"
    status, response = node.send_request("POST", path, timeout_seconds=60, files=files)
    if isinstance(response, httpx.ReadTimeout):
        return f"no response within 60 s: {node.fetch_result('GET', '/restores')}"
    if status != 200:
        raise SetupError(f"the upload returned {status}: {response!r}")
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
