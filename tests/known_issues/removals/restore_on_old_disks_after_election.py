"""After old disks and one more restart, without a write, a shard restore returns 200 without its points.

`REPLICA_COUNT` defaults to 3. The control keeps the current disks.
"""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

from release_harness import Cluster, log_message, run_scenario

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "3"))


def check_restore(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.directory / "store"
    store.mkdir()
    nodes = cluster.start_nodes(REPLICA_COUNT, f"--backup-store={store}")

    def reboot_nodes(change_disk: Callable[[Path, str], object]) -> None:
        for node in nodes:
            node.send_signal(15)
        for node in nodes:
            node.process.wait(60)
            node.clear_boot_record()
            change_disk(node.data_directory, f"{node.data_directory}-image")
        for node in nodes:
            node.start_process()
        for node in nodes:
            node.wait_until_ready()

    def restore_image(directory: Path, image: str) -> None:
        if not is_control:
            shutil.rmtree(directory)
            shutil.copytree(image, directory)

    body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
    nodes[0].fetch_result("PUT", "/collections/c", body)
    points = [{"id": id_, "vector": [id_, 1]} for id_ in range(1000)]
    nodes[0].upsert_points("c", points[:100])
    reboot_nodes(shutil.copytree)
    nodes[0].upsert_points("c", points)
    backup = nodes[0].fetch_result("POST", "/collections/c/backups")
    reboot_nodes(restore_image)
    for _ in range(int(os.environ.get("RESTART_COUNT", "1"))):
        nodes[0].count_points("c")
        reboot_nodes(lambda *_: None)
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
