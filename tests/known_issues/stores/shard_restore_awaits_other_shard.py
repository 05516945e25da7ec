"""A shard restore that adds an index hangs while another shard has no quorum.

The control stops no node.
"""

import argparse
import time
from pathlib import Path

import httpx
from backup_harness import Cluster, run_scenario


def check_promise(arguments: argparse.Namespace, directory: Path) -> str | None:
    with Cluster(arguments.binary, directory, 3) as cluster:
        node = cluster.nodes[0]
        node.create_collection("source", 4, 3)
        node.upsert_points("source", range(90), 4)
        index = {"field_name": "tenant", "field_schema": "integer"}
        node.fetch_result("PUT", "/collections/source/index?wait=true", index)
        node.create_collection("target", 4, 3, 1)
        shards = node.fetch_result("GET", "/collections/target/cluster")["local_shards"]
        suffix = f"shards/{shards[0]['shard_id']}/snapshots"
        name = node.fetch_result("POST", f"/collections/source/{suffix}")["name"]
        files = {
            "snapshot": node.send_request("GET", f"/collections/source/{suffix}/{name}").content
        }
        if not arguments.control:
            cluster.nodes[2].stop_process()
        time.sleep(2)
        try:
            node.fetch_result(
                "POST", f"/collections/target/{suffix}/upload", timeout=25, files=files
            )
        except httpx.ReadTimeout:
            return f"no response within 25 s: {node.fetch_result('GET', '/restores')}"
        return None


if __name__ == "__main__":
    run_scenario(check_promise)
