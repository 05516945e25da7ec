"""After the automatic replacement of a lost disk, a node keeps its retired replicas for good.

One of six nodes is down, and its replicas are rebuilt. The others reboot, and one of them returns
with an empty disk. No operator removes or recovers anything. The control loses no disk.
"""

from __future__ import annotations

import shutil
import time

from cluster import Cluster, JsonValue, Node, run_reproduction, wait_until


def get_overview(node: Node) -> JsonValue:
    status, response = node.send_request("GET", "/cluster/overview")
    return response["result"] if status == 200 else {"nodes": [], "shards": [], "transfers": []}


def reproduce_orphans(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 6, ["--rebuild-delay=3s"]) as cluster:
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 6}
        cluster.nodes[0].get_result("PUT", "/collections/items", config)
        points = [{"id": point_id, "vector": [1, 1]} for point_id in range(100)]
        cluster.nodes[0].get_result("PUT", "/collections/items/points", {"points": points})
        peer = next(
            p for p in get_overview(cluster.nodes[0])["nodes"] if not p["is_metadata_voter"]
        )
        late_node = next(n for n in cluster.nodes if n.peer_address == peer["peer_address"])
        voters = [node for node in cluster.nodes if node is not late_node]

        def is_rebuilt() -> bool:
            overview = get_overview(voters[0])
            return not overview["transfers"] and config["shard_number"] == sum(
                shard["health"] == "healthy" and peer["peer_id"] not in shard["peer_ids"]
                for shard in overview["shards"]
            )

        time.sleep(1)
        late_node.kill_process()
        wait_until(is_rebuilt, 60, "the replicas of the stopped node are rebuilt")
        for node in voters:
            node.kill_process()
            node.delete_boot_record()
        if not is_control:
            shutil.rmtree(voters[-1].data_directory)
        for node in voters:
            cluster.start_node(node)
        wait_until(is_rebuilt, 60, "all shards are healthy after the reboot")
        cluster.start_node(late_node)
        wait_until(lambda: late_node.send_request("GET", "/readyz")[0] == 200, 30, "it is ready")
        time.sleep(5)
        print("Map version:", get_overview(voters[0])["map_version"])
        names = sorted(path.name for path in late_node.data_directory.glob("orphaned/*"))
        return f"The retired replicas {names} remain in orphaned/" if names else None


if __name__ == "__main__":
    run_reproduction(reproduce_orphans)
