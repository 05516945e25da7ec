"""After two metadata recoveries, a disk of the first removes the survivor of the second.

That disk returns at the address of a current member. The control keeps the member's current disk.
"""

import shutil
import time

from harness import Cluster, Node, run_scenario, wait_until

from .metadata_recovery import start_and_recover
from .second_recovery_reuses_ids import CONFIG, POINT_COUNT


def join_with_empty_disk(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    node.start_process()
    wait_until(node.is_ready, 30, "the added node is ready")
    time.sleep(3)


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    second, first, added = cluster.start_nodes_concurrently(3, "--rebuild-delay=1h")
    time.sleep(3)
    for node in cluster.nodes:
        node.stop_process()
    start_and_recover(first)
    join_with_empty_disk(added)
    first.stop_process()
    added.stop_process()
    added.save_image()

    start_and_recover(second)
    second.fetch_result("PUT", "/collections/later", CONFIG)
    assert second.try_upsert_ids("later", range(POINT_COUNT))
    join_with_empty_disk(added)
    added.stop_process()
    if not is_control:
        added.restore_image()
    added.clear_boot_record()
    added.start_process()
    time.sleep(12)
    point_count = second.try_count_points("later")
    if point_count == POINT_COUNT:
        return None
    return f"the survivor counts {point_count} of {POINT_COUNT} points"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
