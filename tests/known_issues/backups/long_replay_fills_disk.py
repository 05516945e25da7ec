"""The replay of many overwrites fills a disk that has room for its result.

The control restores a backup of the same points.
"""

import random

from harness import Cluster, mount_tmpfs, run_scenario

POINT_COUNT, PAYLOAD_BYTES, OVERWRITE_COUNT = 50, 40_000, 100
DISK_MIB = 64
COLLECTION = "/collections/products"


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store_argument = f"--backup-store={cluster.directory / 'store'}"
    (target,) = cluster.start_nodes(
        1,
        store_argument,
        prepare_node=lambda node: mount_tmpfs(cluster, node.data_directory, DISK_MIB),
    )
    (source,) = cluster.start_nodes(1, store_argument)
    source.create_collection("products", shard_number=1)
    schedule = {"interval_seconds": 3600, "retention_seconds": 3600}
    source.fetch_result("PUT", f"{COLLECTION}/backups/schedule", schedule)
    generator = random.Random(0)
    for _ in range(OVERWRITE_COUNT):
        payload = {"text": generator.randbytes(PAYLOAD_BYTES // 2).hex()}
        fields = {"vector": [1, 1], "payload": payload}
        source.upsert_points("products", [{"id": index} | fields for index in range(POINT_COUNT)])
    if is_control:
        arguments = [source.fetch_result("POST", f"{COLLECTION}/backups")["name"], "restored"]
    else:
        source.fetch_result("DELETE", COLLECTION)
        arguments = ["products", "restored", "--to-time=latest"]
    result = target.run_command("restore", *arguments)
    if result.exit_status == 0:
        return None
    errors = [line for line in result.output.splitlines() if line.startswith("Error")]
    return f"the restore on {DISK_MIB} MiB exited with {result.exit_status}: {errors}"


if __name__ == "__main__":
    run_scenario(check_promise)
