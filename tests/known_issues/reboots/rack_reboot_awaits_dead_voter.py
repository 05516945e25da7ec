"""After the orderly reboot of one of three racks, the cluster waits for a node that died meanwhile."""

import signal
import time

from harness import Cluster, SetupError, log_message, poll_until, run_scenario, wait_until

POINT_COUNT = 100
RECOVERY_TIMEOUT_SECONDS = 25


def reboot_rack(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(9, "--rebuild-delay=10s", racks=["a", "b", "c"])
    time.sleep(1)
    observer = nodes[2]
    observer.create_collection("items", shard_number=9, replication_factor=3)
    wait_until(observer.is_cluster_healthy, 30, "the cluster is healthy")
    observer.upsert_ids("items", range(POINT_COUNT))
    voter_ids = observer.list_voter_ids()
    rebooted_nodes = [node for node in nodes if node.rack == "a"]
    if sum(node.number in voter_ids for node in rebooted_nodes) < 2:
        raise SetupError(f"the metadata voters are {voter_ids}, expected two or more in rack a")
    dead_node = next(node for node in nodes if node.rack == "b" and node.number in voter_ids)
    exit_status, output = observer.run_command("maintenance", "start", "--rack", "a")
    if exit_status != 0:
        raise SetupError(f"maintenance start exited with {exit_status}: {output}")
    time.sleep(2)

    for node in rebooted_nodes:
        node.stop_process(signal.SIGTERM)
        node.clear_boot_record()
    time.sleep(3)
    if not is_control:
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
            and observer.try_count_points("items", 20) == POINT_COUNT
            and observer.try_upsert_ids("items", range(POINT_COUNT), 20, wait=True)
        )

    wait_until(
        lambda: count_reachable_nodes() == 8 + is_control, 20, "the live nodes are reachable"
    )
    if poll_until(is_serving, RECOVERY_TIMEOUT_SECONDS):
        return None
    log_message(observer.run_command("status").output)
    status, response = observer.send_request("POST", "/collections/items/points/count", {})
    ready_count = sum(node.is_ready() for node in rebooted_nodes)
    return (
        f"{RECOVERY_TIMEOUT_SECONDS} s after rack a returned, with only peer {dead_node.number} down, "
        f"{ready_count} of its 3 nodes are ready, and a count returns {status}: {response}"
    )


if __name__ == "__main__":
    run_scenario(reboot_rack)
