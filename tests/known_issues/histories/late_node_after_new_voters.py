"""A member that missed a version skip and the replacement of all voters never rejoins.

The control replaces the same disk without a power loss, so no versions are skipped.
"""

from __future__ import annotations

import shutil
import time

from cluster import Cluster, Node, run_reproduction, wait_until
from steps import get_peer_id, is_ready, partition_by_vote, poll_until, print_logs


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 4, ["--rebuild-delay=3s"]) as cluster:
        voters, (late,) = partition_by_vote(cluster)
        time.sleep(2)
        late.kill_process()
        restarted_nodes = voters[-1:] if is_control else voters
        for node in restarted_nodes:
            node.kill_process()
            node.delete_boot_record()
        shutil.rmtree(voters[-1].data_directory)
        for node in restarted_nodes:
            cluster.start_node(node)
        wait_until(lambda: all(map(is_ready, voters)), 40, "the voters are ready")
        added_nodes = [Node(index, cluster.directory / f"node{index}") for index in (4, 5, 6)]
        for node in added_nodes:
            cluster.nodes.append(node)
            node.mount_directory.mkdir(parents=True)
            cluster.start_node(node)
        wait_until(lambda: all(map(is_ready, added_nodes)), 40, "the added nodes are ready")
        for node in voters:
            peer_id = get_peer_id(node)
            wait_until(
                lambda peer_id=peer_id: (
                    added_nodes[0].send_request("DELETE", f"/cluster/peer/{peer_id}")[0]
                    in (200, 404)
                ),
                30,
                "the removal",
            )
            node.process.wait(40)
        cluster.start_node(late)
        if poll_until(lambda: is_ready(late), 25):
            return None
        print_logs([late], 6)
        return "the late member is not ready after 25 s"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
