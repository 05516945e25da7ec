"""`recover metadata` on a node that missed a version skip reuses the skipped versions and ids.

A lost node that returns then replaces the recovered map. The control replaces the same disk
without a power loss, so no versions are skipped.
"""

from __future__ import annotations

import shutil
import time

from cluster import Cluster, Node, run_reproduction, wait_until
from steps import (
    VECTOR_CONFIG,
    count_points,
    get_peer_id,
    is_ready,
    partition_by_vote,
    print_logs,
    upsert_points,
)

POINT_COUNT = 50
CONFIG = VECTOR_CONFIG | {"shard_number": 1, "replication_factor": 1}


def get_map_version(node: Node) -> int:
    return node.get_result("GET", "/cluster/overview")["map_version"]


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 4, ["--rebuild-delay=1h"]) as cluster:
        voters, (survivor,) = partition_by_vote(cluster)
        replaced = voters[-1]
        time.sleep(3)
        survivor.kill_process()
        restarted_nodes = [replaced] if is_control else voters
        for node in restarted_nodes:
            node.kill_process()
            node.delete_boot_record()
        shutil.rmtree(replaced.data_directory)
        for node in restarted_nodes:
            cluster.start_node(node)
        wait_until(lambda: all(map(is_ready, voters)), 60, "the voters are ready")
        time.sleep(5)
        for index in range(20):
            voters[0].get_result("PUT", f"/collections/earlier{index}", CONFIG)
        print("lost group:", get_map_version(replaced), "replacement:", get_peer_id(replaced))
        time.sleep(3)
        for node in voters:
            node.kill_process()

        cluster.start_node(survivor)
        time.sleep(6)
        path = "/cluster/metadata/recover?accept_data_loss=true"
        wait_until(lambda: survivor.send_request("POST", path)[0] == 200, 40, "the recovery")
        wait_until(lambda: is_ready(survivor), 30, "the survivor is ready")
        survivor.get_result("PUT", "/collections/later", CONFIG)
        assert upsert_points(survivor, "later", range(POINT_COUNT)) == 200
        print("recovered group:", get_map_version(survivor))

        cluster.start_node(replaced)
        time.sleep(12)
        exit_codes = [node.process.poll() for node in (survivor, replaced)]
        point_count = count_points(survivor, "later")
        print("exit codes of the survivor and the lost node:", exit_codes)
        if point_count == POINT_COUNT:
            return None
        print_logs([survivor], 10)
        replaced.kill_process()
        survivor.kill_process()
        cluster.start_node(survivor)
        time.sleep(8)
        response = survivor.send_request("POST", "/collections/later/points/count", {}, 15)
        orphans = [path.name for path in survivor.data_directory.glob("orphaned/*")]
        print_logs([survivor], 5)
        return (
            f"the survivor counts {point_count} of {POINT_COUNT} points; after a restart without "
            f"the lost node it answers {response}, and orphaned/ has {orphans}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
