"""After 4,096 snapshots of one collection, no other gets a backup. The control creates 100."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, log_message, mount_tmpfs, run_scenario

MAX_SNAPSHOT_COUNT = 4096
CREATION_TIMEOUT_SECONDS = 100


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(
        1,
        f"--backup-store={cluster.directory / 'store'}",
        prepare_node=lambda node: mount_tmpfs(cluster, node.data_directory, 1024),
    )
    for collection in ("products", "sandbox"):
        node.create_collection(collection, shard_number=1)

    deadline = time.monotonic() + CREATION_TIMEOUT_SECONDS

    def try_create_snapshot(_index: int) -> bool:
        """A loaded machine may not reach the limit before `deadline`."""
        path = "/collections/sandbox/snapshots"
        return time.monotonic() < deadline and node.send_request("POST", path).status == 200

    with ThreadPoolExecutor(16) as executor:
        indexes = range(100 if is_control else MAX_SNAPSHOT_COUNT)
        snapshot_count = sum(executor.map(try_create_snapshot, indexes))
    log_message(f"created {snapshot_count} snapshots")
    status, response = node.send_request("POST", "/collections/products/backups")
    if status == 200:
        return None
    return f"after {snapshot_count} snapshots of `sandbox`, a backup gets {status}: {response}"


if __name__ == "__main__":
    run_scenario(check_promise)
