"""A member that missed a version skip and the replacement of all voters never rejoins.

The control replaces the same disk without a power loss, so no versions are skipped.
"""

import shutil
import time
from functools import partial

from harness import Cluster, Node, poll_until, run_scenario, wait_until


def try_remove_peer(node: Node, peer_id: int) -> bool:
    return node.send_request("DELETE", f"/cluster/peer/{peer_id}").status in (200, 404)


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(4, "--rebuild-delay=3s")
    voters, (late,) = cluster.partition_by_vote()
    time.sleep(2)
    late.stop_process()
    restarted_nodes = voters[-1:] if is_control else voters
    for node in restarted_nodes:
        node.stop_process()
        node.clear_boot_record()
    shutil.rmtree(voters[-1].data_directory)
    for node in restarted_nodes:
        node.start_process()
    wait_until(lambda: all(map(Node.is_ready, voters)), 40, "the voters are ready")
    added_nodes = []
    for _ in range(3):
        node = cluster.create_node()
        added_nodes.append(node)
        node.start_process()
    wait_until(lambda: all(map(Node.is_ready, added_nodes)), 40, "the added nodes are ready")
    for node in voters:
        wait_until(partial(try_remove_peer, added_nodes[0], node.get_peer_id()), 30, "the removal")
        node.wait_for_exit(40)
    late.start_process()
    if poll_until(late.is_ready, 25):
        return None
    print(late.read_log_tail(6))
    return "the late member is not ready after 25 s"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
