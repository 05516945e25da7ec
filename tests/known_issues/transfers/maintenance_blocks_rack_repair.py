"""Nodes in maintenance keep the majority of a shard in their rack, although a third rack has joined.

The control ends the maintenance before that rack joins.
"""

from harness import Cluster, Node, SetupError, poll_until, run_scenario, wait_until

REPAIR_TIMEOUT_SECONDS = 90


def set_maintenance(node: Node, action: str) -> None:
    result = node.run_command("maintenance", action, "--rack", "a")
    if result.exit_status != 0:
        raise SetupError(f"`maintenance {action}` failed: {result}")


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    founder, *_ = cluster.start_nodes(3, "--rebuild-delay=3s", racks="aba")
    founder.create_collection("products", shard_number=1, replication_factor=3)
    founder.upsert_ids("products", range(10))
    wait_until(founder.is_cluster_healthy, 60, "a healthy cluster")
    set_maintenance(founder, "start")
    if is_control:
        set_maintenance(founder, "end")
    new_node = cluster.create_node("c")
    new_node.start_process()
    new_node.wait_until_ready()
    peer_id = new_node.get_peer_id()

    def has_replica_in_new_rack() -> bool:
        overview = founder.try_fetch_overview()
        return overview is not None and peer_id in overview["shards"][0]["peer_ids"]

    if poll_until(has_replica_in_new_rack, REPAIR_TIMEOUT_SECONDS):
        return None
    return f"rack a has two of three replicas {REPAIR_TIMEOUT_SECONDS} s after rack c has joined"


if __name__ == "__main__":
    run_scenario(check_promise)
