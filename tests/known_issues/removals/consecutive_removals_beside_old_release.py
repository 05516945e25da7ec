"""Five nodes at cluster version 2 lose power. One returns upgraded, two unchanged, two never.

The operator confirms that the four others have stopped, follows the upgraded node's log, and then
removes the lost nodes one after another.
In the control, all three return upgraded.
"""

import time

from harness import Cluster, get_release_binary, poll_until, run_scenario, wait_until

POINT_COUNT = 100


def check_removals(cluster: Cluster, is_control: bool) -> str | None:
    previous_binary = get_release_binary("0.3.0")
    nodes = cluster.start_nodes(5, "--max-cluster-version=2", binary=previous_binary)
    cluster.serve_arguments = ()
    upgraded_node, survivors = nodes[0], nodes[:3]
    upgraded_node.create_collection("c", shard_number=1, replication_factor=5)
    upgraded_node.upsert_ids("c", range(POINT_COUNT))
    time.sleep(4)
    for node in nodes:
        node.stop_process()
        node.clear_boot_record()
    upgraded_node.start_process("--stopped-peers=2,3,4,5", binary=cluster.binary)
    wait_until(upgraded_node.try_fetch_overview, 30, "the upgraded node has started")
    for node in survivors[1:]:
        node.start_process(binary=cluster.binary if is_control else None)
    if poll_until(lambda: "Stop all nodes" in upgraded_node.read_log(), 15):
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

    if poll_until(lambda: upgraded_node.try_count_points("c", 30) == POINT_COUNT, 30):
        return None
    return f"the shard is unreadable after both removals, which returned {results}"


if __name__ == "__main__":
    run_scenario(check_removals)
