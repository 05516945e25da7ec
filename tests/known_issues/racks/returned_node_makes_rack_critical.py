"""The failure of a rack with fewer than half of the nodes stops all writes, after two nodes of other racks have returned."""

from __future__ import annotations

import time

from cluster import Cluster, JsonValue, Node, run_reproduction, wait_until

RACKS = "abcabcabcaa"
REBUILD_DELAY_SECONDS = 2
RESTARTED_NODE_INDEXES = (7, 8)
POINTS = {"points": [{"id": point_id, "vector": [1, point_id]} for point_id in range(100)]}


class RackCluster(Cluster):
    def start_node(self, node: Node) -> None:
        self.flags = [f"--rebuild-delay={REBUILD_DELAY_SECONDS}s", f"--rack={RACKS[node.index]}"]
        super().start_node(node)


def reproduce_outage(binary: str, is_control: bool) -> str | None:
    with RackCluster(binary, len(RACKS)) as cluster:
        coordinator = cluster.nodes[1]

        def get_overview() -> JsonValue:
            return coordinator.get_result("GET", "/cluster/overview")

        def is_healthy(unreachable_count: int) -> bool:
            overview = get_overview()
            return (
                sum(not peer["is_reachable"] for peer in overview["nodes"]) == unreachable_count
                and all(shard["health"] == "healthy" for shard in overview["shards"])
                and not overview["transfers"]
            )

        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 10}
        coordinator.get_result("PUT", "/collections/items", config)
        coordinator.get_result("PUT", "/collections/items/points", POINTS)
        for node_index in () if is_control else RESTARTED_NODE_INDEXES:
            node = cluster.nodes[node_index]
            node.kill_process()
            wait_until(lambda: is_healthy(1), 30, f"the replicas of node {node_index} are rebuilt")
            cluster.start_node(node)
            wait_until(lambda: is_healthy(0), 30, f"node {node_index} is reachable")
        time.sleep(3 * REBUILD_DELAY_SECONDS)
        wait_until(lambda: is_healthy(0), 30, "all shards are healthy")
        overview = get_overview()
        print("Replica counts:", sorted((p["rack"], p["replica_count"]) for p in overview["nodes"]))
        print("Critical racks:", {key: value for key, value in overview.items() if "rack" in key})

        for node in cluster.nodes:
            if RACKS[node.index] == "a":
                node.kill_process()
        time.sleep(5 * REBUILD_DELAY_SECONDS)
        coordinator.get_result("POST", "/collections/items/points/count", {})
        status, response = coordinator.send_request("PUT", "/collections/items/points", POINTS)
        if status != 200:
            return f"With 6 of 11 nodes running, a write returned {status}: {response}"
        return None


if __name__ == "__main__":
    run_reproduction(reproduce_outage)
