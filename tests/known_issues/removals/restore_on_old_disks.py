"""All nodes start from old disks, and a shard restore of a later backup returns 200 without its points.

`REPLICA_COUNT` defaults to 3. The control keeps the current disks.
"""

import os
import signal
from collections.abc import Callable

from harness import Cluster, Node, log_message, run_scenario

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "3"))


def check_restore(cluster: Cluster, is_control: bool, restart_count: int = 0) -> str | None:
    store = cluster.directory / "store"
    store.mkdir()
    nodes = cluster.start_nodes(REPLICA_COUNT, f"--backup-store={store}")

    def reboot_nodes(change_disk: Callable[[Node], object]) -> None:
        for node in nodes:
            node.send_signal(signal.SIGTERM)
        for node in nodes:
            node.wait_for_exit()
            node.clear_boot_record()
            change_disk(node)
        for node in nodes:
            node.start_process()
        for node in nodes:
            node.wait_until_ready()

    nodes[0].create_collection("c", shard_number=1)
    points = [{"id": id_, "vector": [id_, 1]} for id_ in range(1000)]
    nodes[0].upsert_points("c", points[:100])
    reboot_nodes(Node.save_image)
    nodes[0].upsert_points("c", points)
    backup = nodes[0].fetch_result("POST", "/collections/c/backups")
    reboot_nodes((lambda _: None) if is_control else Node.restore_image)
    for _ in range(restart_count):
        nodes[0].count_points("c")
        reboot_nodes(lambda _: None)
    status, response = nodes[0].send_request(
        "PUT",
        "/collections/c/shards/0/snapshots/recover",
        {"location": f"file://{store}/{backup['name']}"},
    )
    point_count = nodes[0].count_points("c")
    log_message(f"the restore returned {status} {response}; the shard has {point_count} points")
    is_wrong = status == 200 and point_count < len(points)
    return f"a restore of 1000 points returned 200 and left {point_count}" if is_wrong else None


if __name__ == "__main__":
    run_scenario(check_restore)
