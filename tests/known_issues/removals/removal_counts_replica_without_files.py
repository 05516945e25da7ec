"""During an upgrade, `remove --force` counts a waiting replica of 0.3.0 that has no files.

The control upgrades that node too.
"""

import os
import shutil
import time

from harness import Cluster, get_release_binary, poll_until, run_scenario, wait_until

POINT_COUNT = 100


def check_removal(cluster: Cluster, is_control: bool) -> str | None:
    previous_binary = get_release_binary("0.3.0")
    lagging, damaged, intact = cluster.start_nodes(3, binary=previous_binary)
    intact_id = intact.get_peer_id()
    lagging.create_collection("items", shard_number=1, replication_factor=3)
    time.sleep(3)
    lagging.stop_process()
    intact.upsert_ids("items", range(POINT_COUNT))
    # These writes exceed the log that is retained for the lagging replica.
    filler = [{"id": 0, "vector": [0, 1], "payload": {"text": os.urandom(2**19).hex()}}]
    for _ in range(300):
        intact.fetch_result("PUT", "/collections/items/points?wait=true", {"points": filler})
    # A snapshot makes a checkpoint, after which the log of its replica is purged.
    damaged.fetch_result("POST", "/collections/items/shards/0/snapshots")
    time.sleep(5)
    for node in cluster.nodes:
        node.stop_process()
        node.clear_boot_record()
    for path in (damaged.data_directory / "replicas").iterdir():
        shutil.rmtree(path)
    lagging.start_process(binary=cluster.binary)
    damaged.start_process(binary=cluster.binary if is_control else previous_binary)
    wait_until(lambda: "Command:" in lagging.run_command("status")[1], 60, "status has a remedy")
    time.sleep(3)

    exit_status, output = lagging.run_command("remove", str(intact_id), "--force")
    print(output)
    intact.start_process(binary=cluster.binary)
    if poll_until(lambda: lagging.try_count_points("items", 10) == POINT_COUNT, 60):
        return None
    return f"the points are unreadable after remove --force, which exited with {exit_status}"


if __name__ == "__main__":
    run_scenario(check_removal)
