"""After a restart of the source, `latest` in a standby cluster of 0.4.0 omits all later writes.

The control omits the restart.
"""

import signal

from harness import Cluster, SetupError, get_release_binary, run_scenario


def check_latest(cluster: Cluster, is_control: bool) -> str | None:
    store_argument = f"--backup-store={cluster.directory}/store"
    standby = cluster.start_nodes(1, store_argument, binary=get_release_binary("0.4.0"))[0]
    source = cluster.start_nodes(1, store_argument)[0]
    source.create_collection("products", shard_number=2)
    policy = {"interval_seconds": 86400, "retention_seconds": 7 * 86400}
    source.fetch_result("PUT", "/collections/products/backups/schedule", policy)
    source.upsert_ids("products", range(100))
    if not is_control:
        source.stop_process(signal.SIGTERM)
        source.start_process()
        source.wait_until_ready()
    source.upsert_ids("products", range(100, 200))
    # The request returns once the archive has the last writes.
    source.fetch_result("DELETE", "/collections/products/backups/schedule")
    source.stop_process()
    result = standby.run_command("restore", "products", "restored", "--to-time", "latest")
    if result.exit_status != 0:
        raise SetupError(f"the restore failed: {result}")
    point_count = standby.count_points("restored")
    return None if point_count == 200 else f"`latest` succeeded with {point_count} of 200 points"


if __name__ == "__main__":
    run_scenario(check_latest)
