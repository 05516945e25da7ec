"""After one start without the flag, --rejoin-if-wal-corrupt is refused beside an only survivor.

The control omits the first start.
"""

import time

from release_harness import Cluster, log_message, require_within, run_scenario, wait_until


def check_rejoin(cluster: Cluster, is_control: bool) -> str | None:
    *holders, survivor = cluster.start_nodes(3)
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
    holder = holders[0]
    if not is_control:
        holder.start_process()
        holder.process.wait(60)
    holder.start_process("--rejoin-if-wal-corrupt")
    wait_until(lambda: holder.is_ready() or not holder.is_running(), 45)
    for line in holder.log_path.read_text().splitlines():
        if line.startswith("Error:"):
            log_message(line)
    return None if holder.is_ready() else "the removed node cannot rejoin"


if __name__ == "__main__":
    run_scenario(check_rejoin)
