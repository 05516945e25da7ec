"""`backup verify` reports no error if the last segments of a shard that was split are missing.

The control keeps the last segment, whose missing predecessors are reported.
"""

import datetime
import time

from harness import Cluster, run_scenario, wait_until
from splits.split_steps import COLLECTION, start_split, wait_for_split


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.directory / "store"
    (node,) = cluster.start_nodes(1, f"--backup-store={store}")
    node.create_collection("products", shard_number=1)
    schedule = {"interval_seconds": 3600, "retention_seconds": 86_400}
    node.fetch_result("PUT", f"{COLLECTION}/backups/schedule", schedule)
    wait_until(lambda: any(store.glob("logs/*/*/*")), 60, "the first segment")
    (chain_directory,) = store.glob("logs/*/*")
    initial_paths = set(chain_directory.iterdir())
    for point_id in range(3):
        node.upsert_ids("products", [point_id])
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(5)
    start_split(node, 2)
    wait_for_split(node)

    def list_backup_names() -> list[str]:
        backups = node.fetch_result("GET", "/backups")
        return [backup["name"] for backup in backups if backup["status"] == "complete"]

    wait_until(lambda: len(list_backup_names()) >= 2, 60, "a backup of the new shards")
    for path in set(chain_directory.iterdir()) - initial_paths:
        if not (is_control and ".split" in path.name):
            path.unlink()
    results = [node.run_command("backup", "verify", name) for name in list_backup_names()]
    restore = node.run_command("restore", "products", "restored", f"--to-time={restore_time}")
    if restore.exit_status != 0 and all(result.exit_status == 0 for result in results):
        return "all backups are valid, but the log from the first one to the split is missing"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
