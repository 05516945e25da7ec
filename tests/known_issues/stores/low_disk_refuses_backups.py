"""No backup and no snapshot can be created while the disks are just below their reserve.

`VARIANT=restore` fills one disk of three, and restores 6 kB. The control fills no disk.
"""

import os
import shutil
import time

from backups.sample_collection import create_collection, upsert_points
from harness import Cluster, JsonValue, mount_ext4, run_program, run_scenario

# The reserve of a disk of 256 MiB is about 30 MiB.
FREE_BYTES = 24 << 20


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes_concurrently(
        3,
        f"--backup-store={cluster.directory / 'store'}",
        prepare_node=lambda node: mount_ext4(cluster, node.data_directory, 256),
    )
    node, disks = nodes[0], [node.data_directory for node in nodes]
    create_collection(node, "source", 4, 2)
    upsert_points(node, "source", 100, 4)
    requests: list[tuple[str, JsonValue]] = [
        (f"/collections/source/{kind}", None) for kind in ("backups", "snapshots")
    ]
    if os.environ.get("VARIANT") == "restore":
        name = node.fetch_result("POST", "/collections/source/backups")["name"]
        requests = [(f"/backups/{name}/restore", {"collection_name": "target"})]
        disks = disks[2:]
    for disk in [] if is_control else disks:
        size_bytes = shutil.disk_usage(disk).free - FREE_BYTES
        run_program("fallocate", "-l", size_bytes, disk / "filler")
    time.sleep(3)
    responses = {path: node.send_request("POST", path, body, 120) for path, body in requests}
    errors = [
        f"{path}: {response}" for path, response in responses.items() if response.status != 200
    ]
    return "; ".join(errors) or None


if __name__ == "__main__":
    run_scenario(check_promise)
