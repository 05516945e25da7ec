"""A node with a corrupt WAL is never rebuilt on a half-full disk, although no shard was recovered.

A collection is deleted while the node is down, and another node has an only replica.
The control deletes no collection.
"""

import os
import shutil
import signal
import time

from harness import Cluster, Node, log_message, mount_tmpfs, poll_until, run_program, run_scenario

from .wal_corruption import corrupt_wal


def check_rebuild(cluster: Cluster, is_control: bool) -> str | None:
    def mount_last_disk(node: Node) -> None:
        if node.number == 3:
            mount_tmpfs(cluster, node.data_directory, 1024)

    first, _, node = cluster.start_nodes(3, prepare_node=mount_last_disk)
    directory = node.data_directory
    for name, replica_count in [("single", 1), ("deleted", 3), ("c", 3)]:
        body = {
            "vectors": {"size": 1024, "distance": "Dot"},
            "shard_number": 1,
            "replication_factor": replica_count,
        }
        first.fetch_result("PUT", f"/collections/{name}", body)
    assert not node.list_local_shards("single")
    vector = list(range(1024))
    first.upsert_points("c", [{"id": id_, "vector": vector} for id_ in range(20000)])
    time.sleep(10)
    node.stop_process(signal.SIGTERM)
    corrupt_wal(node)
    usage = os.statvfs(directory)
    size_bytes = int((usage.f_blocks - usage.f_bfree) * usage.f_frsize * 1.4)
    run_program("mount", f"--options=remount,size={size_bytes}", directory)
    time.sleep(4)
    if not is_control:
        first.fetch_result("DELETE", "/collections/deleted")
        # In a race, the start stores this map before it rejoins.
        time.sleep(3)
        shutil.copyfile(first.data_directory / "shard-map", directory / "shard-map")
    node.start_process()
    is_rebuilt = poll_until(lambda: node.is_ready() and first.is_cluster_healthy(), 90)
    log_message(f"disk: {size_bytes} bytes; kept: {list(directory.glob('o*/*'))}")
    log_message(first.run_command("status").output)
    log_message(node.read_log_tail(4))
    if not is_rebuilt:
        shutil.rmtree(directory / "outdated")
        log_message(f"rebuilt after deleting outdated/: {poll_until(first.is_cluster_healthy, 30)}")
    return None if is_rebuilt else "the replica was not rebuilt within 90 s"


if __name__ == "__main__":
    run_scenario(check_rebuild)
