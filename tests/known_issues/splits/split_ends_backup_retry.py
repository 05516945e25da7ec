"""A backup that began before a split is not repeated after a node failure.

The control does not split.
"""

import signal

from harness import (
    Cluster,
    freeze_file_system,
    log_message,
    mount_ext4,
    poll_until,
    run_scenario,
)

from .split_steps import COLLECTION, create_collection, start_split, wait_for_split

POINT_COUNT = 2000
BACKUP_TIMEOUT_SECONDS = 120


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.directory / "store"
    mount_ext4(cluster, store, 256)
    coordinator, *other_nodes = cluster.start_nodes(3, f"--backup-store={store}")
    create_collection(coordinator, POINT_COUNT, shard_count=3, replica_count=3)
    coordinator.fetch_result("POST", f"{COLLECTION}/backups?wait=false")
    # The freeze makes the upload outlast the split.
    with freeze_file_system(store):
        sources = [node for node in other_nodes if any(node.data_directory.glob("snapshots/*/*"))]
        if not sources:
            log_message("only the coordinator uploads, so the trigger is omitted")
            return None
        if not is_control:
            start_split(coordinator, 6)
            wait_for_split(coordinator)
        sources[0].send_signal(signal.SIGKILL)

    def has_complete_backup() -> bool:
        status, response = coordinator.send_request("GET", "/backups")
        return status == 200 and any(item["status"] == "complete" for item in response["result"])

    if poll_until(has_complete_backup, BACKUP_TIMEOUT_SECONDS):
        return None
    backups = coordinator.send_request("GET", "/backups").body
    return f"no backup is complete {BACKUP_TIMEOUT_SECONDS} s after the failure: {backups}"


if __name__ == "__main__":
    run_scenario(check_promise)
