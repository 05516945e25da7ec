"""The original cluster adopts the recovered map of a copy, through a node that has joined that copy.

The control runs the same steps, but stops the added node before the isolation ends, and keeps the copy running.
"""

from __future__ import annotations

import shutil
import time

from cluster import Cluster, run_reproduction, wait_until
from recovered_copies_replace_original_map import ClusterWithCopies
from steps import (
    VECTOR_CONFIG,
    count_points,
    is_ready,
    print_logs,
    split_network,
    upsert_points,
)

NODE_COUNT = 4
POINT_COUNT = 50


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with ClusterWithCopies(binary, NODE_COUNT, ["--rebuild-delay=1h"]) as cluster:
        originals = list(cluster.nodes)
        first = originals[0]
        first.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 4})
        assert upsert_points(first, "items", range(POINT_COUNT)) == 200
        time.sleep(4)
        copy, added = cluster.add_copy(first), cluster.add_copy(first)
        shutil.rmtree(added.data_directory)
        split_network(cluster, originals, [copy, added])
        Cluster.start_node(cluster, copy)
        time.sleep(8)
        path = "/cluster/metadata/recover?accept_data_loss=true"
        wait_until(lambda: copy.send_request("POST", path)[0] == 200, 40, "the recovery")
        time.sleep(3)
        # Its `--join` has the addresses of the originals and of the copy.
        Cluster.start_node(cluster, added)
        wait_until(lambda: is_ready(added), 40, "the added node is ready")
        time.sleep(4)
        config = VECTOR_CONFIG | {"shard_number": 4, "replication_factor": 1}
        first.get_result("PUT", "/collections/later", config)
        assert upsert_points(first, "later", range(POINT_COUNT)) == 200

        (added if is_control else copy).kill_process()
        cluster.set_blocked_links([])
        time.sleep(25)
        exit_codes = [node.process.poll() for node in originals]
        counts = [count_points(node, "later") for node in originals]
        if counts == [POINT_COUNT] * NODE_COUNT:
            return None
        print_logs(originals, 4)
        for node in cluster.nodes:
            node.kill_process()
        for node in originals:
            cluster.start_node(node)
        time.sleep(15)
        for node in originals:
            print(
                f"node {node.index} after a restart without the copies:",
                node.process.poll(),
                count_points(node, "later"),
                sorted(path.name for path in node.data_directory.iterdir()),
            )
        return f"the originals have exit codes {exit_codes} and counts {counts} of {POINT_COUNT}"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
