"""Beside a scheduled backup of another cluster, release 0.3.0 cannot delete its own backup.

The control takes a manual backup.
"""

from harness import Cluster, get_release_binary, run_scenario, wait_until


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store_argument = f"--backup-store={cluster.directory / 'store'}"
    (old_node,) = cluster.start_nodes(1, store_argument, binary=get_release_binary("0.3.0"))
    (new_node,) = cluster.start_nodes(1, store_argument)
    wait_until(lambda: (new_node.get_cluster_version() or 0) >= 4, 60, "cluster version 4")
    for node, collection in [(old_node, "production"), (new_node, "staging")]:
        node.create_collection(collection, shard_number=1)
        node.upsert_ids(collection, range(10))
    name = old_node.fetch_result("POST", "/collections/production/backups")["name"]
    if is_control:
        new_node.fetch_result("POST", "/collections/staging/backups")
    else:
        schedule = {"interval_seconds": 3600, "retention_seconds": 3600}
        new_node.fetch_result("PUT", "/collections/staging/backups/schedule", schedule)
    status, response = old_node.send_request("DELETE", f"/backups/{name}", timeout_seconds=60)
    return None if status == 200 else f"the deletion returned {status}: {response}"


if __name__ == "__main__":
    run_scenario(check_promise)
