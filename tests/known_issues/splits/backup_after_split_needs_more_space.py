"""A backup from the end of a split by 8 does not fit on a disk of five times its size.

The control takes the backup after the compaction.
"""

import time

from harness import Cluster, mount_tmpfs, run_scenario, wait_until

from .split_steps import COLLECTION, create_collection, start_split, wait_for_split

POINT_COUNT = 2000
DISK_MIB = 200


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store_argument = f"--backup-store={cluster.directory / 'store'}"
    (target,) = cluster.start_nodes(
        1,
        store_argument,
        prepare_node=lambda node: mount_tmpfs(cluster, node.data_directory, DISK_MIB),
    )
    (source,) = cluster.start_nodes(1, store_argument)
    create_collection(source, POINT_COUNT)
    start_split(source, 8)

    def has_cut_over() -> bool:
        split = source.fetch_result("GET", f"{COLLECTION}/split")
        return split is None or split["state"] == "finishing"

    wait_until(has_cut_over, 90, "the cutover of the split")
    if is_control:
        wait_for_split(source)
        time.sleep(20)
    backup = source.fetch_result("POST", f"{COLLECTION}/backups")
    path, body = f"/backups/{backup['name']}/restore", {"collection_name": "products"}
    status, response = target.send_request("POST", path, body, 90)
    if status == 200:
        return None
    return f"the restore of {backup['size_bytes']} bytes on {DISK_MIB} MiB got {status}: {response}"


if __name__ == "__main__":
    run_scenario(check_promise)
