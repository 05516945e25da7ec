"""An orderly restart without a metadata quorum stops the writes of a shard that has its own majority.

The control ends the process with SIGKILL, which records no stop.
"""

import signal
import time

from harness import Cluster, poll_until, run_scenario, wait_until

POINT_COUNT = 100
RECOVERY_TIMEOUT_SECONDS = 20


def restart_replica(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(9, "--rebuild-delay=1h")
    time.sleep(1)
    nodes[0].create_collection("others", shard_number=9, replication_factor=3)
    wait_until(nodes[0].is_cluster_healthy, 30, "the cluster is healthy")
    nodes[0].create_collection("items", shard_number=1, replication_factor=3)
    wait_until(nodes[0].is_cluster_healthy, 30, "the cluster is healthy")
    nodes[0].upsert_ids("items", range(POINT_COUNT))
    dead_node, running_node, restarted_node = (
        node for node in nodes if node.list_local_shards("items")
    )
    voter_ids = running_node.list_voter_ids()
    other_voters = [
        node
        for node in nodes
        if node.number in voter_ids and node not in (running_node, restarted_node)
    ]
    time.sleep(2)

    restarted_node.stop_process(signal.SIGKILL if is_control else signal.SIGTERM)
    for node in [dead_node, *other_voters[:3]]:
        node.stop_process(signal.SIGKILL)
    restarted_node.start_process()
    if poll_until(
        lambda: running_node.try_upsert_ids("items", [0], 20, wait=True), RECOVERY_TIMEOUT_SECONDS
    ):
        return None
    return (
        f"the shard refuses writes {RECOVERY_TIMEOUT_SECONDS} s after the restart of peer "
        f"{restarted_node.number}, although peer {running_node.number} runs too"
    )


if __name__ == "__main__":
    run_scenario(restart_replica)
