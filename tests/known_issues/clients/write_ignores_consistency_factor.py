"""A write succeeds on two of three replicas, although `write_consistency_factor` is 3.

In the control, all three replicas run.
"""

from harness import Cluster, poll_until, run_scenario, wait_until

WRITE_TIMEOUT_SECONDS = 60


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    node, *other_nodes = cluster.start_nodes(3)
    node.create_collection(
        "products", shard_number=1, replication_factor=3, write_consistency_factor=3
    )
    wait_until(node.is_cluster_healthy, 60, "a healthy cluster")
    if not is_control:
        other_nodes[-1].stop_process()
    is_acknowledged = poll_until(
        lambda: node.try_upsert_ids("products", [0], wait=True), WRITE_TIMEOUT_SECONDS
    )
    running_count = sum(node.is_running() for node in cluster.nodes)
    if is_acknowledged and running_count < 3:
        return f"{running_count} replicas acknowledged a write, expected 3"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
