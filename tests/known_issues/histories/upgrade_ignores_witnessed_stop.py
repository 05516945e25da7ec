"""An upgraded node ignores the witnessed stop of release 0.2.0, so its image serves stale data.

The node is stopped beside a dead peer, imaged, upgraded, and later returns from the image with
release 0.2.0. The control takes the image after a crash.
"""

from __future__ import annotations

import os
import time

from cluster import Cluster, run_reproduction
from steps import (
    VECTOR_CONFIG,
    count_points,
    poll_until,
    print_logs,
    restore_image,
    save_image,
    split_network,
    stop_process,
    upsert_points,
)

POINT_COUNT = 50


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    old_binary = os.environ["LIVESHARD_0_2_0_BINARY"]
    with Cluster(old_binary, 3, ["--shutdown-delay=0s", "--rebuild-delay=3s"]) as cluster:
        upgraded, returning, witness = cluster.nodes
        upgraded.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 1})
        assert upsert_points(upgraded, "items", range(POINT_COUNT)) == 200
        time.sleep(4)
        returning.kill_process()
        time.sleep(8)
        if is_control:
            upgraded.kill_process()
        else:
            stop_process(upgraded)
        save_image(upgraded)

        split_network(cluster, [upgraded, returning], [witness])
        cluster.start_node(returning)
        cluster.binary = os.path.abspath(binary)
        cluster.start_node(upgraded)
        cluster.binary = old_binary
        new_ids = range(POINT_COUNT, 2 * POINT_COUNT)
        if not poll_until(lambda: upsert_points(returning, "items", new_ids) == 200, 25):
            print("no write was acknowledged without the witness")
            return None
        time.sleep(4)

        upgraded.kill_process()
        upgraded.delete_boot_record()
        restore_image(upgraded)
        split_network(cluster, [upgraded, witness], [returning])
        cluster.start_node(upgraded)
        poll_until(lambda: count_points(witness, "items") is not None, 20)
        stale_count = count_points(witness, "items")
        status = upsert_points(witness, "items", range(2 * POINT_COUNT, 3 * POINT_COUNT))
        cluster.set_blocked_links([])
        time.sleep(15)
        final_counts = [count_points(node, "items") for node in cluster.nodes]
        print("exit codes:", [node.process.poll() for node in cluster.nodes], final_counts)
        if stale_count is None and status != 200:
            return None
        print_logs(cluster.nodes, 5)
        return (
            f"the witness counts {stale_count} of {2 * POINT_COUNT} points, an upsert of "
            f"{POINT_COUNT} more gets {status}, and the final counts are {final_counts}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
