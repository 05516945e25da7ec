"""If the first two of three nodes lack the mount of the store, the schedule continues on a local disk.

The control unmounts only the first.
"""

import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Cluster, Node, log_message, run_program, run_scenario

POLICY = {"interval_seconds": 10, "retention_seconds": 3600}
BATCH_COUNT, BATCH_SIZE = 40, 10


def get_mount_point(node: Node) -> Path:
    return node.cluster.directory / f"{node.name}-store"


def check_store(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.directory / "store"
    store.mkdir()

    def mount_store(node: Node) -> None:
        run_program("mount", "--mkdir", "--bind", store, get_mount_point(node))
        node.environment["LIVESHARD_BACKUP_STORE"] = str(get_mount_point(node))

    def unmount_store(node: Node) -> None:
        run_program("umount", "--lazy", get_mount_point(node))

    nodes = cluster.start_nodes(3, prepare_node=mount_store)
    for node in nodes:
        cluster.exit_stack.callback(unmount_store, node)
    nodes[2].create_collection("products", shard_number=1)
    nodes[2].fetch_result("PUT", "/collections/products/backups/schedule", POLICY)
    unmounted_nodes = nodes[: 1 if is_control else 2]
    for node in unmounted_nodes:
        unmount_store(node)
    for index in range(BATCH_COUNT):
        nodes[2].upsert_ids("products", range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE))
        time.sleep(1)
    restore_time = datetime.now(UTC).isoformat()
    time.sleep(12)
    log_message(nodes[2].run_command("status").output)
    for node in nodes:
        paths = [path for path in get_mount_point(node).rglob("*") if path.is_file()]
        names = [path.relative_to(get_mount_point(node)).parts[0] for path in paths]
        log_message(f"{node.name}: { {name: names.count(name) for name in set(names)} }")
    for node in unmounted_nodes:
        mount_store(node)

    cluster.stop_nodes()
    (standby,) = cluster.start_nodes(1, f"--backup-store={store}")
    violations = []
    for name, target_time in (("latest", "latest"), ("timed", restore_time)):
        result = standby.run_command("restore", "products", name, "--to-time", target_time)
        if result.exit_status != 0:
            violations.append(result.output.partition("Stack")[0].strip())
        elif (point_count := standby.count_points(name)) != BATCH_COUNT * BATCH_SIZE:
            violations.append(f"`{name}` has {point_count} of {BATCH_COUNT * BATCH_SIZE} points")
    return "; ".join(violations) or None


if __name__ == "__main__":
    run_scenario(check_store)
