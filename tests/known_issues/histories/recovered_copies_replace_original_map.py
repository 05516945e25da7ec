"""The original cluster adopts the map that `recover metadata` has created on copies of two of its nodes.

The control runs the same steps, but keeps the copies isolated.
"""

from __future__ import annotations

import shutil
import signal
import time

from cluster import Cluster, Node, run_command, run_reproduction, wait_until
from steps import (
    VECTOR_CONFIG,
    count_points,
    partition_by_vote,
    poll_until,
    print_logs,
    split_network,
    upsert_points,
)

NODE_COUNT = 4
POINT_COUNT = 50


class ClusterWithCopies(Cluster):
    def start_node(self, node: Node) -> None:
        """Lists only the original nodes in `--join`."""
        all_nodes, self.nodes = self.nodes, self.nodes[:NODE_COUNT]
        super().start_node(node)
        self.nodes = all_nodes

    def add_copy(self, source: Node) -> Node:
        index = len(self.nodes)
        copy = Node(index, self.directory / f"node{index}")
        self.nodes.append(copy)
        source.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(source.data_directory, copy.data_directory)
        source.send_signal(signal.SIGCONT)
        table = 1000 + index
        commands = (
            f"route replace local 127.0.1.0/24 dev lo src {copy.peer_host} table {table}\n"
            f"rule add pref 10 uidrange {copy.user_id}-{copy.user_id} table {table}\n"
        )
        run_command("ip", "-batch", "-", input_text=commands)
        return copy


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with ClusterWithCopies(binary, NODE_COUNT, ["--rebuild-delay=1h"]) as cluster:
        originals = list(cluster.nodes)
        (first, second, third), (non_voter,) = partition_by_vote(cluster)
        first.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 4})
        assert upsert_points(first, "items", range(POINT_COUNT)) == 200
        time.sleep(4)
        copies = [cluster.add_copy(third), cluster.add_copy(non_voter)]
        split_network(cluster, originals, copies)
        for copy in copies:
            # The copies find each other through `--join`.
            Cluster.start_node(cluster, copy)
        time.sleep(8)
        path = "/cluster/metadata/recover?accept_data_loss=true"
        wait_until(lambda: copies[0].send_request("POST", path)[0] == 200, 40, "the recovery")
        time.sleep(8)
        print("peers of the copies:", list(copies[0].get_result("GET", "/cluster")["peers"]))
        first.get_result("PUT", "/collections/later", VECTOR_CONFIG | {"shard_number": 4})
        assert upsert_points(first, "later", range(POINT_COUNT)) == 200

        copies[1].kill_process()
        if not is_control:
            cluster.set_blocked_links([])
        time.sleep(5)
        third.kill_process()
        time.sleep(15)
        cluster.start_node(third)
        time.sleep(10)
        poll_until(lambda: count_points(first, "later") == POINT_COUNT, 20)
        exit_codes = [node.process.poll() for node in originals]
        counts = [count_points(node, "later") for node in originals]
        if counts == [POINT_COUNT] * NODE_COUNT:
            return None
        print_logs([first, second, third, non_voter], 5)
        for node in originals:
            print(f"node {node.index}:", node.send_request("GET", "/collections"))
        return f"the originals have exit codes {exit_codes} and counts {counts} of {POINT_COUNT}"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
