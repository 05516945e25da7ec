"""A node with a corrupt WAL is never rebuilt on a half-full disk, although no shard was recovered.

A collection is deleted while the node is down, and another node has an only replica.
The control deletes no collection.
"""

import os
import shutil
import subprocess
import time

from release_harness import Cluster, log_message, run_scenario, wait_until


def check_rebuild(cluster: Cluster, is_control: bool) -> str | None:
    directory = cluster.directory / "node-3-data"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory], check=True)
    try:
        return run_rejoin(cluster, is_control)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def run_rejoin(cluster: Cluster, is_control: bool) -> str | None:
    first, _, node = cluster.start_nodes(3)
    directory = node.data_directory
    for name, replica_count in [("single", 1), ("deleted", 3), ("c", 3)]:
        body = {
            "vectors": {"size": 1024, "distance": "Dot"},
            "shard_number": 1,
            "replication_factor": replica_count,
        }
        first.fetch_result("PUT", f"/collections/{name}", body)
    assert not node.fetch_result("GET", "/collections/single/cluster")["local_shards"]
    vector = list(range(1024))
    first.upsert_points("c", [{"id": id_, "vector": vector} for id_ in range(20000)])
    time.sleep(10)
    node.stop_process(15)
    paths = list(directory.glob("wal/*"))
    for path in paths:
        with path.open("r+b") as file:
            file.seek(16)
            file.write(b"corrupt")
    usage = os.statvfs(directory)
    size_bytes = int((usage.f_blocks - usage.f_bfree) * usage.f_frsize * 1.4)
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", directory], check=True)
    time.sleep(4)
    if not is_control:
        first.fetch_result("DELETE", "/collections/deleted")
        # In a race, the start stores this map before it rejoins.
        time.sleep(3)
        shutil.copyfile(first.data_directory / "shard-map", directory / "shard-map")
    node.start_process()
    is_rebuilt = wait_until(lambda: node.is_ready() and first.is_cluster_healthy(), 90)
    log_message(f"disk: {size_bytes} bytes; kept: {list(directory.glob('o*/*'))}")
    log_message(first.run_command("status")[1])
    log_message(node.read_log_tail(4))
    if not is_rebuilt:
        shutil.rmtree(directory / "outdated")
        log_message(f"rebuilt after deleting outdated/: {wait_until(first.is_cluster_healthy, 30)}")
    return None if is_rebuilt else "the replica was not rebuilt within 90 s"


if __name__ == "__main__":
    run_scenario(check_rebuild)
