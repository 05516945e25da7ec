"""`recover metadata` on a node that missed a version skip reuses the skipped versions and ids.

A lost node that returns then replaces the recovered map. The control replaces the same disk
without a power loss, so no versions are skipped.
"""

import shutil
import time

from harness import VECTOR_CONFIG, Cluster, Node, run_scenario, wait_until

from .metadata_recovery import start_and_recover

POINT_COUNT = 50
CONFIG = VECTOR_CONFIG | {"shard_number": 1, "replication_factor": 1}


def get_map_version(node: Node) -> int:
    return int(node.fetch_result("GET", "/cluster/overview")["map_version"])


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(4, "--rebuild-delay=1h")
    voters, (survivor,) = cluster.partition_by_vote()
    replaced = voters[-1]
    time.sleep(3)
    survivor.stop_process()
    restarted_nodes = [replaced] if is_control else voters
    for node in restarted_nodes:
        node.stop_process()
        node.clear_boot_record()
    shutil.rmtree(replaced.data_directory)
    for node in restarted_nodes:
        node.start_process()
    wait_until(lambda: all(map(Node.is_ready, voters)), 60, "the voters are ready")
    time.sleep(5)
    for index in range(20):
        voters[0].fetch_result("PUT", f"/collections/earlier{index}", CONFIG)
    print("lost group:", get_map_version(replaced), "replacement:", replaced.get_peer_id())
    time.sleep(3)
    for node in voters:
        node.stop_process()

    start_and_recover(survivor)
    survivor.fetch_result("PUT", "/collections/later", CONFIG)
    assert survivor.try_upsert_ids("later", range(POINT_COUNT))
    print("recovered group:", get_map_version(survivor))

    replaced.start_process()
    time.sleep(12)
    exit_codes = [node.get_exit_status() for node in (survivor, replaced)]
    point_count = survivor.try_count_points("later")
    print("exit codes of the survivor and the lost node:", exit_codes)
    if point_count == POINT_COUNT:
        return None
    print(survivor.read_log_tail(10))
    replaced.stop_process()
    survivor.stop_process()
    survivor.start_process()
    time.sleep(8)
    response = survivor.send_request("POST", "/collections/later/points/count", {}, 15)
    orphans = [path.name for path in survivor.data_directory.glob("orphaned/*")]
    print(survivor.read_log_tail(5))
    return (
        f"the survivor counts {point_count} of {POINT_COUNT} points; after a restart without "
        f"the lost node it answers {response}, and orphaned/ has {orphans}"
    )


if __name__ == "__main__":
    run_scenario(reproduce_bug)
