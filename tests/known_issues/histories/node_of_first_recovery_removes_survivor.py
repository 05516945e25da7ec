"""After two metadata recoveries, a disk of the first removes the survivor of the second.

That disk returns at the address of a current member. The control keeps the member's current disk.
"""

import shutil
import time

from cluster import Cluster, Node, run_reproduction, wait_until
from second_recovery_reuses_ids import CONFIG, POINT_COUNT, start_and_recover
from steps import count_points, is_ready, restore_image, save_image, upsert_points


def join_with_empty_disk(cluster: Cluster, node: Node) -> None:
    shutil.rmtree(node.data_directory)
    cluster.start_node(node)
    wait_until(lambda: is_ready(node), 30, "the added node is ready")
    time.sleep(3)


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, ["--rebuild-delay=1h"]) as cluster:
        second, first, added = cluster.nodes
        time.sleep(3)
        for node in cluster.nodes:
            node.kill_process()
        start_and_recover(cluster, first)
        join_with_empty_disk(cluster, added)
        first.kill_process()
        added.kill_process()
        save_image(added)

        start_and_recover(cluster, second)
        second.get_result("PUT", "/collections/later", CONFIG)
        assert upsert_points(second, "later", range(POINT_COUNT)) == 200
        join_with_empty_disk(cluster, added)
        added.kill_process()
        if not is_control:
            restore_image(added)
        added.delete_boot_record()
        cluster.start_node(added)
        time.sleep(12)
        point_count = count_points(second, "later")
        if point_count == POINT_COUNT:
            return None
        return f"the survivor counts {point_count} of {POINT_COUNT} points"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
