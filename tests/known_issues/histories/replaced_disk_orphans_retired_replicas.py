"""After the automatic replacement of a lost disk, a node keeps its retired replicas for good.

One of six nodes is down, and its replicas are rebuilt. The others reboot, and one of them returns
with an empty disk. No operator removes or recovers anything. The control loses no disk.
"""

import shutil
import time

from harness import Cluster, JsonValue, Node, run_scenario, wait_until


def get_overview(node: Node) -> JsonValue:
    status, response = node.send_request("GET", "/cluster/overview")
    return response["result"] if status == 200 else {"nodes": [], "shards": [], "transfers": []}


def reproduce_orphans(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(6, "--rebuild-delay=3s")
    config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 6}
    cluster.nodes[0].fetch_result("PUT", "/collections/items", config)
    points = [{"id": point_id, "vector": [1, 1]} for point_id in range(100)]
    cluster.nodes[0].fetch_result("PUT", "/collections/items/points", {"points": points})
    peer = next(p for p in get_overview(cluster.nodes[0])["nodes"] if not p["is_metadata_voter"])
    late_node = next(n for n in cluster.nodes if n.peer_address == peer["peer_address"])
    voters = [node for node in cluster.nodes if node is not late_node]

    def is_rebuilt() -> bool:
        overview = get_overview(voters[0])
        return not overview["transfers"] and config["shard_number"] == sum(
            shard["health"] == "healthy" and peer["peer_id"] not in shard["peer_ids"]
            for shard in overview["shards"]
        )

    time.sleep(1)
    late_node.stop_process()
    wait_until(is_rebuilt, 60, "the replicas of the stopped node are rebuilt")
    for node in voters:
        node.stop_process()
        node.clear_boot_record()
    if not is_control:
        shutil.rmtree(voters[-1].data_directory)
    for node in voters:
        node.start_process()
    wait_until(is_rebuilt, 60, "all shards are healthy after the reboot")
    late_node.start_process()
    wait_until(late_node.is_ready, 30, "it is ready")
    time.sleep(5)
    print("Map version:", get_overview(voters[0])["map_version"])
    names = sorted(path.name for path in late_node.data_directory.glob("orphaned/*"))
    return f"The retired replicas {names} remain in orphaned/" if names else None


if __name__ == "__main__":
    run_scenario(reproduce_orphans)
