"""After release 0.4.0 has run on disk images, a restore to a time of the lost history has their data.

The control runs only the current release.
"""

import datetime
import signal
import time

from harness import Cluster, get_release_binary, run_scenario, wait_until

# Exceeds the interval between two segments.
ARCHIVE_DELAY_SECONDS = 6


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    old_binary = cluster.binary if is_control else get_release_binary("0.4.0")
    store_argument = f"--backup-store={cluster.directory / 'store'}"
    (node,) = cluster.start_nodes(1, store_argument, binary=old_binary)

    def start_current_release() -> None:
        node.start_process(binary=cluster.binary)
        node.wait_until_ready()
        wait_until(lambda: (node.get_cluster_version() or 0) >= 5, 60, "cluster version 5")

    node.create_collection("products", shard_number=1)
    schedule = {"interval_seconds": 3600, "retention_seconds": 86_400}
    node.fetch_result("PUT", "/collections/products/backups/schedule", schedule)
    node.upsert_ids("products", range(100))
    time.sleep(ARCHIVE_DELAY_SECONDS)
    node.stop_process(signal.SIGTERM)
    node.save_image()

    start_current_release()
    node.upsert_ids("products", range(100, 200))
    time.sleep(ARCHIVE_DELAY_SECONDS)
    restore_time = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
    node.upsert_ids("products", range(200, 300))
    time.sleep(ARCHIVE_DELAY_SECONDS)
    node.stop_process()

    node.restore_image()
    node.clear_boot_record()
    node.start_process(binary=old_binary)
    node.wait_until_ready()
    time.sleep(ARCHIVE_DELAY_SECONDS)
    cluster.stop_nodes()
    (node,) = cluster.start_nodes(1, store_argument)
    restore = node.run_command("restore", "products", "restored", f"--to-time={restore_time}")
    if restore.exit_status == 0 and (point_count := node.count_points("restored")) != 200:
        return f"the restore has {point_count} points, expected 200 or a refusal"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
