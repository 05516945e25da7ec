"""After a metadata recovery by release 0.2.0, a rejoin deletes the last copies of a lost collection.

The control omits the first start, which lacks the flag.
"""

import time

from release_harness import Cluster, get_binary, log_message, require_within, run_scenario


def check_last_copy(cluster: Cluster, is_control: bool) -> str | None:
    *holders, survivor = cluster.start_nodes(3, binary=get_binary("LIVESHARD_0_2_0_BINARY"))
    time.sleep(3)
    survivor.stop_process()
    time.sleep(5)
    body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1, "replication_factor": 2}
    holders[0].fetch_result("PUT", "/collections/c", body)
    holders[0].upsert_points("c", [{"id": id_, "vector": [id_, 1]} for id_ in range(300)])
    time.sleep(5)
    replica_paths = {}
    for holder in holders:
        holder.stop_process()
        directory = holder.data_directory
        replica_paths[directory] = next(directory.glob("replicas/[0-9]*")).relative_to(directory)
        for path in directory.glob("wal/*"):
            with path.open("r+b") as file:
                file.seek(16)
                file.write(b"corrupt")
    survivor.start_process()
    time.sleep(5)
    command = ["recover", "metadata", "--accept-data-loss"]
    require_within(lambda: survivor.run_command(*command)[0] == 0, 40, "the metadata is recovered")
    survivor.stop_process(15)
    survivor.start_process(binary=cluster.binary)
    for _ in range(2):
        node = cluster.create_node()
        node.start_process()
        node.wait_until_ready()
    time.sleep(4)
    log_message(f"cluster version: {survivor.get_cluster_version()}")
    for holder in holders:
        if not is_control:
            holder.start_process(binary=cluster.binary)
            holder.process.wait(60)
        holder.start_process("--rejoin-if-wal-corrupt", binary=cluster.binary)
        holder.wait_until_ready()
    time.sleep(15)
    log_message(holders[0].read_log_tail(15))
    kept_paths = [
        kept for directory, path in replica_paths.items() for kept in directory.glob(f"**/{path}")
    ]
    log_message(f"kept: {kept_paths}")
    return None if kept_paths else "both copies of the collection were deleted"


if __name__ == "__main__":
    run_scenario(check_last_copy)
