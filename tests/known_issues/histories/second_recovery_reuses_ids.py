"""`recover metadata` on a node that missed an earlier recovery reuses its versions and ids.

A node that joined after the first recovery then removes the survivor of the second. The control
does not start that node again.
"""

import shutil
import time

from cluster import Cluster, Node, run_reproduction, wait_until
from steps import VECTOR_CONFIG, count_points, is_ready, print_logs, upsert_points

POINT_COUNT = 50
CONFIG = VECTOR_CONFIG | {"shard_number": 1, "replication_factor": 1}


def start_and_recover(cluster: Cluster, node: Node) -> None:
    cluster.start_node(node)
    time.sleep(6)
    path = "/cluster/metadata/recover?accept_data_loss=true"
    wait_until(lambda: node.send_request("POST", path)[0] == 200, 40, "the recovery")
    wait_until(lambda: is_ready(node), 30, "the survivor is ready")


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, ["--rebuild-delay=1h"]) as cluster:
        second, first, added = cluster.nodes
        time.sleep(3)
        for node in cluster.nodes:
            node.kill_process()
        start_and_recover(cluster, first)
        shutil.rmtree(added.data_directory)
        cluster.start_node(added)
        wait_until(lambda: is_ready(added), 30, "the added node is ready")
        for index in range(20):
            first.get_result("PUT", f"/collections/earlier{index}", CONFIG)
        time.sleep(3)
        first.kill_process()
        added.kill_process()

        start_and_recover(cluster, second)
        second.get_result("PUT", "/collections/later", CONFIG)
        assert upsert_points(second, "later", range(POINT_COUNT)) == 200
        if not is_control:
            cluster.start_node(added)
        time.sleep(12)
        point_count = count_points(second, "later")
        if point_count == POINT_COUNT:
            return None
        print_logs([second], 5)
        return f"the survivor counts {point_count} of {POINT_COUNT} points"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
