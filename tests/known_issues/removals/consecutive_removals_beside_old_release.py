"""Five nodes at cluster version 2 lose power. One returns upgraded, two unchanged, two never.

The operator follows the upgraded node's log, and then removes the lost nodes one after another.
In the control, all three return upgraded.
"""

import time

from release_harness import Cluster, get_binary, require_within, run_scenario, wait_until

POINT_COUNT = 100


def check_removals(cluster: Cluster, is_control: bool) -> str | None:
    previous_binary = get_binary("LIVESHARD_PREVIOUS_BINARY")
    nodes = cluster.start_nodes(5, "--max-cluster-version=2", binary=previous_binary)
    cluster.serve_arguments = ()
    upgraded_node, survivors = nodes[0], nodes[:3]
    config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1, "replication_factor": 5}
    upgraded_node.fetch_result("PUT", "/collections/c", config)
    points = [{"id": id_, "vector": [1, id_]} for id_ in range(POINT_COUNT)]
    upgraded_node.upsert_points("c", points)
    time.sleep(4)
    for node in nodes:
        node.stop_process()
        node.clear_boot_record()
    upgraded_node.start_process(binary=cluster.binary)
    require_within(upgraded_node.fetch_overview, 30, "the upgraded node has started")
    for node in survivors[1:]:
        node.start_process(binary=cluster.binary if is_control else None)
    if wait_until(lambda: "Stop all nodes" in upgraded_node.log_path.read_text(), 15):
        status, response = upgraded_node.send_request("GET", "/collections/c/cluster")
        if "to raise the cluster version" not in str(response):
            return f"a request at cluster version 2 got {status}: {response}"
        for node in survivors[1:]:
            node.stop_process()
        for node in survivors[1:]:
            node.start_process(binary=cluster.binary)
        time.sleep(5)
    results = [
        survivors[1].run_command("remove", "4", "--force"),
        upgraded_node.run_command("remove", "5", "--force"),
    ]

    def is_shard_readable() -> bool:
        status, response = upgraded_node.send_request("POST", "/collections/c/points/count", {})
        return status == 200 and response["result"]["count"] == POINT_COUNT

    if wait_until(is_shard_readable, 30):
        return None
    return f"the shard is unreadable after both removals, which returned {results}"


if __name__ == "__main__":
    run_scenario(check_removals)
