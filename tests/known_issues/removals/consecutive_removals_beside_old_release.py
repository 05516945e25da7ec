"""Five nodes of release 0.2.0 lose power. One returns upgraded, two return on 0.2.0, and two are lost.

The operator removes the lost nodes one after another. In the control, all three return upgraded.
"""

import time

from release_harness import Cluster, get_binary, run_scenario, wait_until

POINT_COUNT = 100


def check_removals(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(5, binary=get_binary("LIVESHARD_0_2_0_BINARY"))
    upgraded_node, survivors = nodes[0], nodes[:3]
    config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1, "replication_factor": 5}
    upgraded_node.fetch_result("PUT", "/collections/c", config)
    points = [{"id": id_, "vector": [1, id_]} for id_ in range(POINT_COUNT)]
    upgraded_node.upsert_points("c", points)
    time.sleep(4)
    for node in nodes:
        node.stop_process()
        node.clear_boot_record()
    for node in survivors:
        node.start_process(binary=cluster.binary if is_control or node is upgraded_node else None)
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
