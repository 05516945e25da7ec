"""After the orderly reboot of one of three racks, the cluster waits for a node that died meanwhile (P79)."""

from __future__ import annotations

import signal
import time

from cluster_harness import (
    Cluster,
    SetupError,
    count_points,
    create_collection,
    log_message,
    require_upsert,
    require_within,
    run_scenario,
    upsert_points,
    wait_until,
)

POINT_COUNT = 100
RECOVERY_TIMEOUT_SECONDS = 25


def reboot_rack(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(["a", "b", "c"] * 3, "--rebuild-delay", "10s")
    observer = nodes[2]
    create_collection(observer, "items", shard_count=9)
    require_upsert(observer, "items", range(POINT_COUNT))
    voter_ids = cluster.list_voter_ids(observer)
    rebooted_nodes = [node for node in nodes if node.rack == "a"]
    if sum(node.number in voter_ids for node in rebooted_nodes) != 2:
        raise SetupError(f"the metadata voters are {voter_ids}, expected two in rack a")
    # The control kills a node of the same rack that is not a metadata voter.
    dead_node = next(
        node for node in nodes if node.rack == "b" and (node.number in voter_ids) != is_control
    )
    exit_status, output = observer.run_command("maintenance", "start", "--rack", "a")
    if exit_status != 0:
        raise SetupError(f"maintenance start exited with {exit_status}: {output}")
    time.sleep(2)

    for node in rebooted_nodes:
        node.stop_process(signal.SIGTERM)
        node.clear_boot_record()
    time.sleep(3)
    dead_node.stop_process(signal.SIGKILL)
    time.sleep(1)
    for node in rebooted_nodes:
        node.start_process()

    def count_reachable_nodes() -> int:
        members = observer.fetch_result("GET", "/cluster/overview")["nodes"]
        return sum(member["is_reachable"] for member in members)

    def is_serving() -> bool:
        return (
            all(node.is_ready() for node in rebooted_nodes)
            and count_points(observer, "items") == POINT_COUNT
            and upsert_points(observer, "items", range(POINT_COUNT))[0] == 200
        )

    require_within(lambda: count_reachable_nodes() == 8, 20, "8 of the 9 nodes are reachable")
    if wait_until(is_serving, RECOVERY_TIMEOUT_SECONDS):
        return None
    log_message(observer.run_command("status")[1])
    status, response = observer.send_request("POST", "/collections/items/points/count", {})
    ready_count = sum(node.is_ready() for node in rebooted_nodes)
    return (
        f"{RECOVERY_TIMEOUT_SECONDS} s after rack a returned, with only peer {dead_node.number} down, "
        f"{ready_count} of its 3 nodes are ready, and a count returns {status}: {response}"
    )


if __name__ == "__main__":
    run_scenario(reboot_rack)
