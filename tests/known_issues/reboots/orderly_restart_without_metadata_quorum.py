"""An orderly restart without a metadata quorum stops the writes of a shard that has its own majority.

The control ends the process with SIGKILL, which records no stop.
"""

from __future__ import annotations

import signal
import time

from cluster_harness import (
    Cluster,
    create_collection,
    require_upsert,
    run_scenario,
    upsert_points,
    wait_until,
)

POINT_COUNT = 100
RECOVERY_TIMEOUT_SECONDS = 20


def restart_replica(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(["default"] * 9, "--rebuild-delay", "1h")
    create_collection(nodes[0], "others", shard_count=9)
    create_collection(nodes[0], "items", shard_count=1)
    require_upsert(nodes[0], "items", range(POINT_COUNT))
    dead_node, running_node, restarted_node = (
        node
        for node in nodes
        if node.fetch_result("GET", "/collections/items/cluster")["local_shards"]
    )
    voter_ids = cluster.list_voter_ids(running_node)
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
    if wait_until(
        lambda: upsert_points(running_node, "items", [0])[0] == 200, RECOVERY_TIMEOUT_SECONDS
    ):
        return None
    return (
        f"the shard refuses writes {RECOVERY_TIMEOUT_SECONDS} s after the restart of peer "
        f"{restarted_node.number}, although peer {running_node.number} runs too"
    )


if __name__ == "__main__":
    run_scenario(restart_replica)
