"""The removed witness of a former cluster of three confirms an old disk, and writes are lost.

The control takes the image after a crash instead of an orderly stop, so it has no witnessed stop.
"""

from __future__ import annotations

import time

from cluster import Cluster, Node, run_command, run_reproduction, wait_until
from steps import (
    VECTOR_CONFIG,
    count_points,
    get_peer_id,
    is_ready,
    poll_until,
    print_logs,
    restore_image,
    save_image,
    split_network,
    stop_process,
    upsert_points,
)

POINT_COUNT = 50


def add_stopped_node(cluster: Cluster) -> Node:
    index = len(cluster.nodes)
    node = Node(index, cluster.directory / f"node{index}")
    cluster.nodes.append(node)
    node.mount_directory.mkdir(parents=True)
    table = 1000 + index
    commands = (
        f"route replace local 127.0.1.0/24 dev lo src {node.peer_host} table {table}\n"
        f"rule add pref 10 uidrange {node.user_id}-{node.user_id} table {table}\n"
    )
    run_command("ip", "-batch", "-", input_text=commands)
    return node


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, ["--shutdown-delay=0s", "--rebuild-delay=3s"]) as cluster:
        restarted, returning, witness = cluster.nodes
        witness_id = get_peer_id(witness)
        replacement = add_stopped_node(cluster)
        members = [restarted, returning, replacement]
        restarted.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 1})
        assert upsert_points(restarted, "items", range(POINT_COUNT)) == 200
        time.sleep(4)

        returning.kill_process()
        time.sleep(8)
        if is_control:
            restarted.kill_process()
        else:
            stop_process(restarted)
        save_image(restarted)

        split_network(cluster, members, [witness])
        cluster.start_node(returning)
        cluster.start_node(restarted)
        time.sleep(6)
        returning.get_result("DELETE", f"/cluster/peer/{witness_id}?force=true")
        cluster.start_node(replacement)
        wait_until(lambda: is_ready(replacement), 40, "the replacement is ready")

        def is_rebuilt() -> bool:
            overview = returning.get_result("GET", "/cluster/overview")
            holder_ids = set(overview["shards"][0]["peer_ids"])
            return not overview["transfers"] and holder_ids == set(map(get_peer_id, members))

        wait_until(is_rebuilt, 60, "the rebuild completes")
        new_ids = range(POINT_COUNT, 2 * POINT_COUNT)
        wait_until(
            lambda: upsert_points(returning, "items", new_ids) == 200, 30, "an upsert gets 200"
        )
        time.sleep(4)

        restarted.kill_process()
        restarted.delete_boot_record()
        restore_image(restarted)
        split_network(cluster, [restarted, witness], [returning, replacement])
        cluster.start_node(restarted)
        poll_until(lambda: count_points(restarted, "items") is not None, 20)
        minority_count = count_points(restarted, "items")
        status = upsert_points(restarted, "items", range(2 * POINT_COUNT, 3 * POINT_COUNT))

        cluster.set_blocked_links([])
        time.sleep(15)
        final_count = count_points(returning, "items")
        print("exit codes:", [node.process.poll() for node in cluster.nodes])
        if minority_count is None and status != 200:
            assert final_count == 2 * POINT_COUNT
            return None
        print_logs([restarted], 8)
        return (
            f"the minority counts {minority_count} of {2 * POINT_COUNT} points, an upsert of "
            f"{POINT_COUNT} more gets {status} there, and the final count is {final_count}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
