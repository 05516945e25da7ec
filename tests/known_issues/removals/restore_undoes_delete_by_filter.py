"""The restore of a recreated shard undoes an acknowledged delete by filter.

The control deletes the same points by id.
"""

from collections.abc import Callable

from harness import Cluster, Node, log_message, run_scenario, wait_until

POINT_IDS = range(300)
TENANT_FILTER = {"must": [{"key": "tenant", "match": {"value": 0}}]}


def restore_after_write(cluster: Cluster, send_write: Callable[[Node], None]) -> int:
    """Recreates a lost shard, calls `send_write`, and returns the status of the shard's restore."""
    store = cluster.directory / "store"
    store.mkdir()
    node, _, lost_node = cluster.start_nodes(3, f"--backup-store={store}")
    node.create_collection("c", shard_number=3, replication_factor=1)
    points = [{"id": id_, "vector": [id_, 1], "payload": {"tenant": id_ % 2}} for id_ in POINT_IDS]
    node.upsert_points("c", points)
    backup_name = node.fetch_result("POST", "/collections/c/backups")["name"]
    shard = lost_node.list_local_shards("c")[0]
    lost_node.stop_process()
    command = ["recover", "shard", "c", str(shard["shard_id"]), "--accept-data-loss"]
    wait_until(lambda: node.run_command(*command).exit_status == 0, 40, "the shard is recovered")
    send_write(node)
    status, response = node.send_request(
        "PUT",
        f"/collections/c/shards/{shard['shard_id']}/snapshots/recover",
        {"location": f"file://{store}/{backup_name}"},
    )
    log_message(f"the restore returned {status} {response}")
    return status


def check_shard_restore(cluster: Cluster, is_control: bool) -> str | None:
    def delete_tenant(node: Node) -> None:
        selector = {"points": list(POINT_IDS[::2])} if is_control else {"filter": TENANT_FILTER}
        node.fetch_result("POST", "/collections/c/points/delete?wait=true", selector)

    restore_after_write(cluster, delete_tenant)
    point_count = cluster.nodes[0].count_points("c", TENANT_FILTER)
    return f"{point_count} points of the deleted tenant are back" if point_count else None


if __name__ == "__main__":
    run_scenario(check_shard_restore)
