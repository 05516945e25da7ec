"""After `recover shard` from a survivor that missed the writes, a shard restore returns 200 and restores nothing.

Node 3 is down while the collection is filled and backed up. Nodes 1 and 2 are then lost. With
`SURVIVOR_POINT_COUNT=N`, node 3 first receives N points. In the control, node 3 misses no write.
"""

import os
import time

from harness import Cluster, log_message, run_scenario, wait_until

POINT_COUNT = 1000
SURVIVOR_POINT_COUNT = int(os.environ.get("SURVIVOR_POINT_COUNT", "0"))


def check_shard_restore(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.directory / "store"
    store.mkdir()
    *lost_nodes, survivor = cluster.start_nodes(3, f"--backup-store={store}")
    survivor.create_collection("c", shard_number=1)
    points = [{"id": index, "vector": [index, 1]} for index in range(POINT_COUNT)]
    survivor.upsert_points("c", points[: POINT_COUNT if is_control else SURVIVOR_POINT_COUNT])
    time.sleep(2)
    survivor.stop_process()
    time.sleep(3)
    if not is_control:
        lost_nodes[0].upsert_points("c", points)
    backup = lost_nodes[0].fetch_result("POST", "/collections/c/backups")
    for node in lost_nodes:
        node.stop_process()
    survivor.start_process()

    def run_recovery(*group: str) -> bool:
        status, output = survivor.run_command("recover", *group, "--accept-data-loss")
        if status == 0:
            log_message(output)
        return status == 0

    time.sleep(5)
    wait_until(lambda: run_recovery("metadata"), 40, "the metadata is recovered")
    wait_until(lambda: run_recovery("shard", "c", "0"), 40, "the shard is recovered")
    status, response = survivor.send_request(
        "PUT",
        "/collections/c/shards/0/snapshots/recover",
        {"location": f"file://{store}/{backup['name']}"},
    )
    point_count = survivor.count_points("c")
    log_message(f"the restore returned {status} {response}; the shard has {point_count} points")
    if status == 200 and not is_control and SURVIVOR_POINT_COUNT >= POINT_COUNT:
        return "a restore returned 200 without the overwrites that the survivor missed"
    if status == 200 and point_count < POINT_COUNT:
        return f"a restore of {backup['points_count']} points returned 200 and left {point_count}"
    return None


if __name__ == "__main__":
    run_scenario(check_shard_restore)
