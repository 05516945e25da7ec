"""After an upgrade, a shard that has lost no write refuses its own backup from release 0.3.0.

A point was deleted after the backup, and the node has restarted. The control deletes no point.
"""

import signal

from harness import Cluster, get_release_binary, run_scenario, wait_until

SHARD = "/collections/products/shards/0"


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store_directory, old_binary = cluster.directory / "store", get_release_binary("0.3.0")
    store_argument = f"--backup-store={store_directory}"
    (node,) = cluster.start_nodes(1, store_argument, binary=old_binary)
    node.create_collection("products", shard_number=1, replication_factor=1)
    node.upsert_ids("products", range(10))
    name = node.fetch_result("POST", "/collections/products/backups")["name"]
    for point_id, binary in enumerate([old_binary, cluster.binary]):
        if not is_control:
            node.fetch_result("POST", "/collections/products/points/delete", {"points": [point_id]})
        node.stop_process(signal.SIGTERM)
        node.start_process(binary=binary)
        node.wait_until_ready()
        wait_until(lambda: node.try_count_points("products"), 60, "a serving shard")
    body = {"location": f"file://{store_directory}/{name}"}
    status, response = node.send_request("PUT", f"{SHARD}/snapshots/recover", body)
    return None if status == 200 else f"the restore returned {status}: {response}"


if __name__ == "__main__":
    run_scenario(check_promise)
