"""`recover metadata` on a node that missed an earlier recovery reuses its versions and ids.

A node that joined after the first recovery then removes the survivor of the second. The control
does not start that node again.
"""

import shutil
import time

from harness import VECTOR_CONFIG, Cluster, run_scenario, wait_until

from .metadata_recovery import start_and_recover

POINT_COUNT = 50
CONFIG = VECTOR_CONFIG | {"shard_number": 1, "replication_factor": 1}


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    second, first, added = cluster.start_nodes_concurrently(3, "--rebuild-delay=1h")
    time.sleep(3)
    for node in cluster.nodes:
        node.stop_process()
    start_and_recover(first)
    shutil.rmtree(added.data_directory)
    added.start_process()
    wait_until(added.is_ready, 30, "the added node is ready")
    for index in range(20):
        first.fetch_result("PUT", f"/collections/earlier{index}", CONFIG)
    time.sleep(3)
    first.stop_process()
    added.stop_process()

    start_and_recover(second)
    second.fetch_result("PUT", "/collections/later", CONFIG)
    assert second.try_upsert_ids("later", range(POINT_COUNT))
    if not is_control:
        added.start_process()
    time.sleep(12)
    point_count = second.try_count_points("later")
    if point_count == POINT_COUNT:
        return None
    print(second.read_log_tail(5))
    return f"the survivor counts {point_count} of {POINT_COUNT} points"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
